package org.peerquery.storage.scheduler;

import java.util.Collection;

/** Ends the threads that hold connections. */
public final class Threads {
  private static final long CLOSE_TIMEOUT_MILLIS = 1000;

  private Threads() {}

  /**
   * Waits for interrupted {@code threads}, up to a second for each. A lock that outlived the peer's
   * shutdown could keep an SQLite file's owner from deleting its log.
   */
  public static void joinThreads(Collection<Thread> threads) {
    try {
      for (Thread thread : threads) {
        thread.join(CLOSE_TIMEOUT_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
