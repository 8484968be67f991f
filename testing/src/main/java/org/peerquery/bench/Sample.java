package org.peerquery.bench;

/**
 * One finished query.
 *
 * @param neverSent whether its peer had not sent its SQL text before in this run
 * @param offsetNanos its scheduled start, counted from the end of the warm-up
 * @param latencyNanos from the scheduled start to the last byte; at least the timeout for a failure
 */
record Sample(
    String kind,
    boolean neverSent,
    long offsetNanos,
    long latencyNanos,
    Verdict verdict,
    int rowCount,
    int responseBytes,
    boolean redirected) {
  /** Returns this query as one that a later check has found wrong. */
  Sample markWrong(Verdict violation, long timeoutNanos) {
    return new Sample(
        kind,
        neverSent,
        offsetNanos,
        Math.max(latencyNanos, timeoutNanos),
        violation,
        rowCount,
        responseBytes,
        redirected);
  }
}
