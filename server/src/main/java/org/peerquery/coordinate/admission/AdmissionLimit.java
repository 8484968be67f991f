package org.peerquery.coordinate.admission;

import org.peerquery.coordinate.admission.ConcurrencyLimit.LoadSignal;

/** The adaptive bound that an {@link Admission} enforces. It is called under that one's lock. */
interface AdmissionLimit {
  /** Returns whether another query of an asker with {@code askerRunningCount} may start. */
  boolean allowsQuery(int runningCount, int askerRunningCount);

  /** Returns how many queries may wait during a lasting overload. */
  int getOverloadQueueLength();

  /** Records a query that began at {@code startNanos} and was one of {@code runningCount}. */
  void recordSignal(LoadSignal signal, long startNanos, int runningCount);
}
