package org.peerquery.coordinate.admission;

import org.peerquery.coordinate.admission.ConcurrencyLimit.LoadSignal;

/**
 * How many queries with many rows a coordinator runs at once. Each takes a core for up to seconds,
 * so one asker gets a quarter of the cores, and all together get half.
 */
public final class LargeQueryLimit implements AdmissionLimit {
  private static final int QUEUE_LENGTH = 16;

  private final int askerLimit;

  public LargeQueryLimit(int coreCount) {
    askerLimit = Math.max(1, coreCount / 4);
  }

  @Override
  public boolean allowsQuery(int runningCount, int askerRunningCount) {
    return askerRunningCount < askerLimit && runningCount < 2 * askerLimit;
  }

  @Override
  public int getOverloadQueueLength() {
    return QUEUE_LENGTH;
  }

  @Override
  public void recordSignal(LoadSignal signal, long startNanos, int runningCount) {}
}
