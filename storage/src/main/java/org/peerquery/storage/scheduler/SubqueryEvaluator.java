package org.peerquery.storage.scheduler;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;

/** Evaluates subqueries on the member's own database. */
public interface SubqueryEvaluator {
  /**
   * Starts {@code tasks} without waiting for a lock or a server; quick ones may run in this call.
   * Each runs on one snapshot taken after this call began, unless it names a held one.
   *
   * <p>{@code listener} receives each task exactly once, on any thread. Quick tasks complete in one
   * call, so that their replies share a message, and a slow task does not delay them.
   */
  void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener);

  /** Like {@link #submitBatch}, but may read a snapshot in this call for some milliseconds. */
  default void submitInlineBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    submitBatch(tasks, listener);
  }

  /**
   * Passes {@code listener} a summary of the database as it is at some time after this call began,
   * or null if there is none. An instance is passed again only if nothing was committed in between.
   * Does not block: for a database server, {@code listener} runs later and on another thread.
   */
  default void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
    listener.accept(null);
  }

  /**
   * Passes {@code listener} the change that has led to the latest summary, or null if that is
   * unknown. If the rows of a commit are being searched, it runs afterwards, on another thread.
   */
  default void awaitChange(Consumer<@Nullable StateChange> listener) {
    listener.accept(null);
  }

  /** Asks for the filter of {@code definition} in later summaries. Does not block. */
  default void requestFilter(FilterDefinition definition) {}

  /** A request for rows. Cancellation or expiry of {@code deadline} interrupts its SQL. */
  record Task(
      long id, String asker, EncodedSubquery subquery, Selection selection, Deadline deadline) {
    /** Returns whether the query has so much time left that it waits for a stalled member. */
    public boolean waitsForSlowPeers() {
      return QueryBudget.waitsForSlowPeers(deadline);
    }
  }

  /**
   * The end of one task.
   *
   * @param stateId names the committed state that {@code result} was read from, if any
   */
  record Completion(long taskId, SubqueryResult result, long stateId) {
    Completion withStateId(long newStateId) {
      return new Completion(taskId, result, newStateId);
    }

    public Completion(long taskId, SubqueryResult result) {
      this(taskId, result, result.stateId());
    }

    public static List<Completion> failTasks(List<Task> tasks, UnreachedReason reason) {
      return tasks.stream()
          .map(task -> new Completion(task.id(), SubqueryResult.ofFailure(reason)))
          .toList();
    }

    public SubqueryResult getResultWithState() {
      return result.withStateId(stateId);
    }
  }
}
