package org.peerquery.publish;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;

/**
 * Evaluates the subqueries that name no snapshot, on the member's database, while the member is
 * live. Otherwise it fails them, and holds no connection. Thread-safe.
 */
public final class LiveEvaluator implements SubqueryEvaluator, AutoCloseable {
  private final Supplier<DatabaseEvaluator> factory;
  private volatile @Nullable DatabaseEvaluator evaluator;
  private volatile BooleanSupplier isMember = () -> true;

  public LiveEvaluator(Supplier<DatabaseEvaluator> factory) {
    this.factory = factory;
  }

  /**
   * Fails all subqueries while {@code check} returns false. A relay with an older directory can ask
   * this process in place of a member that has joined under its name.
   */
  public void setMembershipCheck(BooleanSupplier check) {
    isMember = check;
  }

  public synchronized DatabaseEvaluator openDatabase() {
    DatabaseEvaluator current = evaluator;
    if (current == null) {
      current = factory.get();
      evaluator = current;
    }
    return current;
  }

  @Override
  public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    DatabaseEvaluator current = evaluator;
    if (current != null && isMember.getAsBoolean()) {
      current.submitBatch(tasks, listener);
    } else {
      listener.accept(Completion.failTasks(tasks, UnreachedReason.UNREACHABLE));
    }
  }

  @Override
  public void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
    DatabaseEvaluator current = evaluator;
    if (current != null && isMember.getAsBoolean()) {
      current.findCurrentSummary(listener);
    } else {
      listener.accept(null);
    }
  }

  /** Fails all subqueries until the next {@link #openDatabase}. */
  @Override
  public synchronized void close() {
    DatabaseEvaluator closing = evaluator;
    evaluator = null;
    if (closing != null) {
      closing.close();
    }
  }
}
