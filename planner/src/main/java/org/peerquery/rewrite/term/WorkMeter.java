package org.peerquery.rewrite.term;

/** Counts the elementary steps of one search, so that its budget bounds its time on any input. */
public final class WorkMeter {
  private long spentWork;

  /** Counts one step, and returns the total. */
  public long spendWork() {
    return ++spentWork;
  }

  public void spendWork(int stepCount) {
    spentWork += stepCount;
  }

  public long getSpentWork() {
    return spentWork;
  }
}
