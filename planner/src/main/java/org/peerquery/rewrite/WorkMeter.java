package org.peerquery.rewrite;

/** Counts the elementary steps of one search, so that its budget bounds its time on any input. */
final class WorkMeter {
  private long spentWork;

  /** Counts one step, and returns the total. */
  long spendWork() {
    return ++spentWork;
  }

  long getSpentWork() {
    return spentWork;
  }
}
