package org.peerquery.storage.scheduler;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;

/** The later tasks of one query for a snapshot that a queue keeps open. Thread-safe. */
final class HeldSnapshot {
  /** An open snapshot occupies a connection and can delay a writer, also if its query has died. */
  private static final long IDLE_TIMEOUT_MILLIS = 500;

  private final Queue<Batch> batches = new ArrayDeque<>();
  private boolean isReleased;

  /** Returns false if the snapshot takes no more tasks. */
  synchronized boolean offerBatch(Batch batch) {
    if (!isReleased) {
      batches.add(batch);
      notifyAll();
    }
    return !isReleased;
  }

  /** Returns null once the snapshot is released and has no task left. */
  synchronized @Nullable Batch takeBatch() {
    Deadline idleDeadline = Deadline.afterMillis(IDLE_TIMEOUT_MILLIS);
    try {
      while (batches.isEmpty() && !isReleased && !idleDeadline.isExpired()) {
        wait(idleDeadline.getRemainingMillis() + 1);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    isReleased |= batches.isEmpty();
    return batches.poll();
  }

  synchronized void releaseSnapshot() {
    isReleased = true;
    notifyAll();
  }

  synchronized boolean isReleased() {
    return isReleased;
  }
}
