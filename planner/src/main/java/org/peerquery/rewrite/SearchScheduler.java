package org.peerquery.rewrite;

import java.util.function.Supplier;

/** Lets the planner's caller decide when the searches of one query run. */
public interface SearchScheduler {
  SearchScheduler IMMEDIATE = new SearchScheduler() {};

  /** Also runs background searches on the calling thread, so that a benchmark counts them. */
  SearchScheduler SYNCHRONOUS =
      new SearchScheduler() {
        @Override
        public void offerBackgroundSearch(Runnable search) {
          search.run();
        }
      };

  /** Runs before the query searches, or waits for another query's search of the same goal. */
  default void recordCacheMiss() {}

  /** Runs {@code search} on the calling thread. May block first, or throw {@code OVERLOADED}. */
  default <T> T runSearch(Supplier<T> search) {
    return search.get();
  }

  /** Starts a {@code search} that no query waits for on another thread, or drops it. */
  default void offerBackgroundSearch(Runnable search) {}
}
