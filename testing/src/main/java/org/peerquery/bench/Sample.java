package org.peerquery.bench;

import org.peerquery.generate.QueryKind;

/**
 * One finished query.
 *
 * @param neverSent whether its peer had not sent its SQL text before in this run
 * @param offsetNanos its scheduled start, counted from the end of the warm-up
 * @param latencyNanos from the scheduled start to the last byte; at least the timeout for a failure
 */
record Sample(
    QueryKind kind,
    boolean neverSent,
    long offsetNanos,
    long latencyNanos,
    Verdict verdict,
    int rowCount,
    int responseBytes,
    boolean redirected) {}
