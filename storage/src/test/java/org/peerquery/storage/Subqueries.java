package org.peerquery.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.summary.DataSummary;

/** Builds goals and runs them. */
public final class Subqueries {
  public static final int UNUSED = Atom.UNUSED;
  public static final long TIMEOUT_MILLIS = 60_000;

  private Subqueries() {}

  public static Atom createAtom(int tableIndex, int... variables) {
    return new Atom(tableIndex, variables, false);
  }

  /** Returns a goal without groups that outputs {@code outputVariables} in order. */
  public static Goal createGoal(List<Atom> atoms, int... outputVariables) {
    List<Term> terms = Arrays.stream(outputVariables).<Term>mapToObj(Term.Variable::new).toList();
    return createGoal(atoms, List.of(), terms);
  }

  public static Goal createGoal(List<Atom> atoms, List<Constraint> constraints, List<Term> terms) {
    List<Output> outputs =
        IntStream.range(0, terms.size())
            .mapToObj(column -> new Output(column, terms.get(column), List.of()))
            .toList();
    return new Goal(16, terms.size(), new Conjunction(atoms, constraints, outputs), List.of());
  }

  public static Selection selectAll() {
    return new Selection(List.of(), null, 1_000_000);
  }

  public static Selection selectDomain(int column, Domain domain) {
    return new Selection(List.of(new Selection.Filter(column, domain)), null, 1_000_000);
  }

  public static Selection selectValue(int column, Object value) {
    return selectDomain(column, Domain.ofPoints(List.of(value)));
  }

  public static Task createTask(Layout layout, Selection selection, Goal... goals) {
    return new Task(
        0,
        "asker",
        GoalCodec.encodeSubquery(new Subquery(layout.computeFingerprint(), List.of(goals))),
        selection,
        Deadline.afterMillis(TIMEOUT_MILLIS));
  }

  public static Task withDeadline(Task task, String asker, Deadline deadline) {
    return new Task(task.id(), asker, task.subquery(), task.selection(), deadline);
  }

  public static CompletableFuture<SubqueryResult> submitTask(
      SubqueryEvaluator evaluator, Task task) {
    CompletableFuture<SubqueryResult> result = new CompletableFuture<>();
    evaluator.submitBatch(
        List.of(task), completions -> result.complete(completions.getFirst().result()));
    return result.orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  public static SubqueryResult runTask(SubqueryEvaluator evaluator, Task task) {
    return submitTask(evaluator, task).join();
  }

  /**
   * Submits {@code tasks} together, with their indexes as ids, and returns the results in order.
   */
  public static List<SubqueryResult> runBatch(SubqueryEvaluator evaluator, List<Task> tasks) {
    List<Task> numbered = new ArrayList<>();
    List<CompletableFuture<SubqueryResult>> results = new ArrayList<>();
    for (Task task : tasks) {
      numbered.add(
          new Task(
              numbered.size(), task.asker(), task.subquery(), task.selection(), task.deadline()));
      results.add(
          new CompletableFuture<SubqueryResult>().orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    }
    evaluator.submitBatch(
        numbered,
        completions ->
            completions.forEach(done -> results.get((int) done.taskId()).complete(done.result())));
    return results.stream().map(CompletableFuture::join).toList();
  }

  /** Returns null if {@code evaluator} has no current summary. */
  public static DataSummary findSummary(SubqueryEvaluator evaluator) {
    CompletableFuture<DataSummary> summary = new CompletableFuture<>();
    evaluator.findCurrentSummary(summary::complete);
    return summary.orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  public static List<String> formatRows(SubqueryResult result) {
    if (result.failure() != null) {
      throw new AssertionError("the subquery failed: " + result.failure());
    }
    return result.rows().stream().map(Row::toString).toList();
  }
}
