package org.peerquery.execute;

/** The admission of one query, as its execution sees it. Called on the query's thread. */
public interface ExecutionPermit {
  /** Runs whenever the query is about to work on many rows. May block, or throw to end it. */
  void acquireLargePermit();

  /** Sets whether the query waits only for stragglers, and so puts no load on the network. */
  default void setSuspended(boolean suspends) {}

  /** Frees the permit of {@link #acquireLargePermit} until the query is no longer suspended. */
  default void suspendLargePermit() {}

  /** Counts the {@code byteCount} of an answer's rows until the query has written them. */
  default void retainRows(long byteCount) {}
}
