package org.peerquery.registry.voter;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.registry.protocol.ChangeCommand;

/**
 * The requests that wait for the leader. Checking an edit of a mapping takes far longer than any
 * other change, so edits have a queue of their own, and batches take turns between the two.
 * Thread-safe.
 */
final class ChangeQueue {
  private static final int MAX_COUNT = 2_048;
  private static final double EDIT_TIME_WEIGHT = 0.25;

  /** A longer check has usually compiled the graph, or waited for one slow member. */
  private static final long MAX_EDIT_SAMPLE_MILLIS = 2_000;

  private final Deque<PendingChange> edits = new ArrayDeque<>();
  private final Deque<PendingChange> others = new ArrayDeque<>();
  private boolean servesEdits;
  private double meanEditMillis;

  static boolean isEdit(PendingChange change) {
    return change.getCommand() instanceof ChangeCommand.PutMappings;
  }

  synchronized int getSize() {
    return edits.size() + others.size();
  }

  /** Returns false if the queue for this kind of change is full. */
  synchronized boolean offerChange(PendingChange change) {
    Deque<PendingChange> queue = isEdit(change) ? edits : others;
    notifyAll();
    return queue.size() < MAX_COUNT && queue.add(change);
  }

  /**
   * Removes the edits whose turn would come too late for their deadline. It keeps a first load,
   * which is cheap, and a repeated request, whose earlier attempt may be saved.
   */
  synchronized List<PendingChange> removeLateEdits() {
    List<PendingChange> late = new ArrayList<>();
    // One edit may be running.
    int position = 1;
    for (Iterator<PendingChange> waiting = edits.iterator(); waiting.hasNext(); ) {
      PendingChange edit = waiting.next();
      if (position > 1
          && edit.getCommand() instanceof ChangeCommand.PutMappings put
          && put.reportsWarnings()
          && !edit.request().hasPendingAttempt()
          && (position + 1) * meanEditMillis > edit.message().deadline().getRemainingMillis()) {
        waiting.remove();
        late.add(edit);
      } else {
        position++;
      }
    }
    return late;
  }

  /** Records that a batch of {@code editCount} edits took {@code elapsedNanos}. */
  synchronized void recordEdits(int editCount, long elapsedNanos) {
    long sampleMillis =
        Math.min(MAX_EDIT_SAMPLE_MILLIS, TimeUnit.NANOSECONDS.toMillis(elapsedNanos / editCount));
    meanEditMillis += EDIT_TIME_WEIGHT * (sampleMillis - meanEditMillis);
  }

  /** Returns the first change of the next batch, or null after {@code timeoutMillis}. */
  synchronized @Nullable PendingChange startBatch(long timeoutMillis) throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    Deadline deadline = Deadline.afterMillis(timeoutMillis);
    while (getSize() == 0 && !deadline.isExpired()) {
      wait(deadline.getRemainingMillis() + 1);
    }
    servesEdits = others.isEmpty() || (!servesEdits && !edits.isEmpty());
    return (servesEdits ? edits : others).poll();
  }

  /** Removes the next change of the current batch's kind, if it meets {@code condition}. */
  synchronized @Nullable PendingChange extendBatch(Predicate<PendingChange> condition) {
    Deque<PendingChange> queue = servesEdits ? edits : others;
    return !queue.isEmpty() && condition.test(queue.getFirst()) ? queue.removeFirst() : null;
  }

  synchronized void clearChanges() {
    edits.clear();
    others.clear();
  }

  /** Returns whether {@code change} still waits, and removes it. */
  synchronized boolean removeChange(PendingChange change) {
    return edits.remove(change) || others.remove(change);
  }
}
