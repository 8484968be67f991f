package org.peerquery.publish;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;

/**
 * Evaluates the subqueries that name no snapshot, on the member's database, while the member is
 * live. Otherwise it fails them, and holds no connection. Thread-safe.
 */
public final class LiveEvaluator implements SubqueryEvaluator, AutoCloseable {
  private final Supplier<DatabaseEvaluator> factory;
  private volatile @Nullable DatabaseEvaluator evaluator;
  private volatile BooleanSupplier isMember = () -> true;
  private Supplier<CompletableFuture<Boolean>> admissionCheck =
      () -> CompletableFuture.completedFuture(true);
  private volatile @Nullable CompletableFuture<Boolean> admission;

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

  /**
   * Makes subqueries wait for the result of {@code check}, and fails them unless that is true. The
   * next subquery repeats a check that has failed. Call it before the first subquery.
   */
  void setAdmissionCheck(Supplier<CompletableFuture<Boolean>> check) {
    admissionCheck = check;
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
    CompletableFuture<Boolean> check = requestAdmission();
    if (check.isDone()) {
      runBatch(check, tasks, listener);
    } else {
      var _ = check.whenComplete((_, _) -> runBatch(check, tasks, listener));
    }
  }

  @Override
  public void submitInlineBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    DatabaseEvaluator current = findEvaluator(requestAdmission());
    if (current != null) {
      current.submitInlineBatch(tasks, listener);
    } else {
      submitBatch(tasks, listener);
    }
  }

  private void runBatch(
      CompletableFuture<Boolean> check, List<Task> tasks, Consumer<List<Completion>> listener) {
    DatabaseEvaluator current = findEvaluator(check);
    if (current != null) {
      current.submitBatch(tasks, listener);
    } else {
      listener.accept(Completion.failTasks(tasks, UnreachedReason.UNREACHABLE));
    }
  }

  @Override
  public void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
    DatabaseEvaluator current = findEvaluator(requestAdmission());
    if (current != null) {
      current.findCurrentSummary(listener);
    } else {
      listener.accept(null);
    }
  }

  @Override
  public void awaitChange(Consumer<@Nullable StateChange> listener) {
    DatabaseEvaluator current = findEvaluator(requestAdmission());
    if (current != null) {
      current.awaitChange(listener);
    } else {
      listener.accept(null);
    }
  }

  /** Concurrent callers may each start a check, which is harmless. */
  private CompletableFuture<Boolean> requestAdmission() {
    CompletableFuture<Boolean> current = admission;
    if (current == null || current.isCompletedExceptionally()) {
      current = admissionCheck.get();
      admission = current;
    }
    return current;
  }

  /** Returns null unless {@code check} has admitted subqueries, and the database is open. */
  private @Nullable DatabaseEvaluator findEvaluator(CompletableFuture<Boolean> check) {
    boolean isAdmitted = check.state() == Future.State.SUCCESS && check.resultNow();
    return isAdmitted && isMember.getAsBoolean() ? evaluator : null;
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
