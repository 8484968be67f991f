package org.peerquery.storage.scheduler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.ValueType;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/**
 * Sends lookups that load the classes of the subquery path, so that the first real request does
 * not.
 */
final class SubqueryWarmUp {
  private static final long TIMEOUT_MILLIS = 1000;
  private static final int MAX_TABLES = 4;
  private static final int REPETITION_COUNT = 30;
  private static final long REPETITION_TIMEOUT_MILLIS = 2000;

  private SubqueryWarmUp() {}

  static void repeatLookups(Layout layout, SubqueryEvaluator evaluator) {
    Deadline deadline = Deadline.afterMillis(REPETITION_TIMEOUT_MILLIS);
    for (int count = 0; count < REPETITION_COUNT && !deadline.isExpired(); count++) {
      runLookups(layout, /* hasWordIndexes= */ false, evaluator);
    }
  }

  static void runLookups(Layout layout, boolean hasWordIndexes, SubqueryEvaluator evaluator) {
    Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
    long fingerprint = layout.computeFingerprint();
    List<Task> tasks = new ArrayList<>();
    Map<ValueType, Integer> countsByType = new EnumMap<>(ValueType.class);
    for (int tableIndex = 0; tableIndex < layout.tables().size(); tableIndex++) {
      List<Column> columns = layout.tables().get(tableIndex).columns();
      for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
        Column column = columns.get(columnIndex);
        List<Domain> domains = column.indexed() ? listDomains(column, hasWordIndexes) : List.of();
        if (domains.isEmpty() || countsByType.merge(column.type(), 1, Integer::sum) > MAX_TABLES) {
          continue;
        }
        EncodedSubquery subquery =
            GoalCodec.encodeSubquery(
                new Subquery(
                    fingerprint, List.of(createSelfJoin(tableIndex, columnIndex, columns.size()))));
        EncodedSubquery fetch =
            GoalCodec.encodeFetch(
                new Subquery(fingerprint, createFetch(tableIndex, columnIndex, columns.size())),
                layout,
                /* locatorColumnCount= */ 1);
        for (Domain domain : domains) {
          tasks.add(createTask(tasks.size(), subquery, columnIndex, domain, deadline));
          tasks.add(createTask(tasks.size(), fetch, 0, domain, deadline));
        }
      }
    }
    CountDownLatch pending = new CountDownLatch(tasks.size());
    evaluator.submitBatch(tasks, completions -> completions.forEach(_ -> pending.countDown()));
    try {
      if (!pending.await(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        deadline.cancel();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static Task createTask(
      long taskId, EncodedSubquery subquery, int column, Domain domain, Deadline deadline) {
    Selection selection = new Selection(List.of(new Selection.Filter(column, domain)), null, 1);
    return new Task(taskId, "", subquery, selection, deadline);
  }

  /** Returns values that match no more than one row. */
  private static List<Domain> listDomains(Column column, boolean hasWordIndex) {
    if (column.type() == ValueType.TEXT) {
      return List.of(
          Domain.ofPoints(List.of("Kü warm-up")),
          Domain.ofPattern(
              hasWordIndex
                  ? WordPattern.parsePattern("küwarmup", false)
                  : new LikePattern("warm-up ü%", false, false)));
    }
    return column.type() == ValueType.INTEGER && column.unique()
        ? List.of(Domain.ofPoints(List.of(1L)))
        : List.of();
  }

  /** Returns the goals that fetch the record cell of a row, by itself and joined with itself. */
  private static List<Goal> createFetch(int tableIndex, int keyColumn, int columnCount) {
    List<Atom> atoms = new ArrayList<>();
    List<Goal> goals = new ArrayList<>();
    Term key = new Term.Variable(0);
    for (int record = 1; record <= 2; record++) {
      int[] variables = new int[columnCount + 1];
      Arrays.fill(variables, Atom.UNUSED);
      variables[keyColumn] = 0;
      variables[columnCount] = record;
      atoms.add(new Atom(tableIndex, variables, false));
      List<Output> outputs =
          List.of(
              new Output(0, key, List.of()),
              new Output(1, key, List.of()),
              new Output(2, new Term.Variable(record), List.of()));
      List<Constraint> notNull = List.of(new Constraint.Member(key, Domain.VALUES));
      goals.add(
          new Goal(
              record + 1,
              outputs.size(),
              new Conjunction(List.copyOf(atoms), notNull, outputs),
              List.of()));
    }
    return goals;
  }

  private static Goal createSelfJoin(int tableIndex, int keyColumn, int columnCount) {
    int[] keyOnly = new int[keyColumn + 1];
    Arrays.fill(keyOnly, Atom.UNUSED);
    keyOnly[keyColumn] = keyColumn;
    List<Output> outputs =
        IntStream.range(0, columnCount)
            .mapToObj(column -> new Output(column, new Term.Variable(column), List.of()))
            .toList();
    Constraint notNull = new Constraint.Member(new Term.Variable(keyColumn), Domain.NOT_NULL);
    Conjunction required =
        new Conjunction(
            List.of(new Atom(tableIndex, IntStream.range(0, columnCount).toArray(), false)),
            List.of(notNull),
            outputs);
    Conjunction optional =
        new Conjunction(List.of(new Atom(tableIndex, keyOnly, false)), List.of(), List.of());
    return new Goal(columnCount, columnCount, required, List.of(List.of(optional)));
  }
}
