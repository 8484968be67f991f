package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.logic.TextPattern;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Askers;
import org.peerquery.model.Deadline;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.scheduler.Worker;

/** The memory and time that long texts, functions and patterns take are charged to their task. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EvaluationLimitsTest {
  private static final Term BODY = new Term.Variable(0);

  @TempDir Path directory;
  private Catalog catalog;
  private long timeoutMillis = Subqueries.TIMEOUT_MILLIS;
  private long sliceNanos = WorkBudget.UNLIMITED;

  @Test
  void evaluatesCallsOfConstantsThatThePlannerLeaves() throws Exception {
    createTexts(1, 2);
    Term call = callFunction(OneWay.REPLACE, new Term.Constant("ab"), "b", "c");
    assertThat(Subqueries.formatRows(selectTerms(List.of(BODY, call))))
        .containsExactly("[001, ac]");
  }

  @Test
  void textThatExceedsTheHeapIsARowLimit() throws Exception {
    createTexts(1, 3_000_000);
    List<Term> parts = Collections.nCopies(1000, BODY);
    for (ValueFunction function :
        List.of(OneWay.CONCAT, new ValueFunction.FormatText(Collections.nCopies(1001, ",")))) {
      assertThat(selectTerms(List.of(new Term.Call(function, parts))).failure())
          .isEqualTo(UnreachedReason.ROW_LIMIT);
    }
  }

  @Test
  void intermediateTextsOfOneRowCountTogether() throws Exception {
    createTexts(1, 3_000_000);
    List<Term> prefixes =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    callFunction(
                        OneWay.SUBSTR, callFunction(OneWay.SUBSTR, BODY, index + 2L), 1L, 1L))
            .toList();
    assertThat(selectTerms(prefixes).failure()).isEqualTo(UnreachedReason.ROW_LIMIT);
  }

  @Test
  void longResultsOfEarlierRowsDoNotCount() throws Exception {
    createTexts(60, 50_000);
    Term text = new Term.Call(OneWay.CONCAT, Collections.nCopies(100, BODY));
    assertThat(
            Subqueries.formatRows(
                selectTerms(List.of(callFunction(OneWay.SUBSTR, text, 4_990_000L, 1L)))))
        .containsExactly("[0]");
  }

  @Test
  void deadlineStopsTheSearchInOneValue() throws Exception {
    createTexts(1, 4_000_000);
    timeoutMillis = 500;
    String target = "0".repeat(2_000_000) + "x";
    assertThat(selectMatches(new LikePattern("%" + target, true, false)).failure())
        .isEqualTo(UnreachedReason.TIMEOUT);
    for (Term term :
        List.of(
            callFunction(OneWay.REPLACE, BODY, target, ""),
            callFunction(OneWay.SPLIT_PART, BODY, target, 1L),
            callFunction(new ValueFunction.ParseText(List.of("", target, ""), 0), BODY))) {
      assertThat(selectTerms(List.of(term)).failure()).isEqualTo(UnreachedReason.TIMEOUT);
    }
  }

  @Test
  void fewLongRowsUseUpATimeSlice() throws Exception {
    createTexts(20, 400_000);
    sliceNanos = TimeUnit.MILLISECONDS.toNanos(10);
    assertThat(selectMatches(WordPattern.parsePattern("ode", false))).isNull();
    assertThat(selectTerms(List.of(callFunction(OneWay.PERIOD_YEAR, BODY)))).isNull();
  }

  @Test
  @ExpectedToFail("one peer's result is one message of at most 48 MiB, or a sixteenth of its heap")
  void wideRowsBelowTheRowLimitAreComplete() throws Exception {
    createTexts(1000, 56_000);
    assertThat(selectTerms(List.of(BODY)).failure()).isNull();
  }

  @Test
  void clientsTakeTurnsWithQuickSubqueries() throws Exception {
    createTexts(1, 2);
    BlockingQueue<String> servedAskers = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> submission = new CompletableFuture<>();
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (long index = 0; index <= 20; index++) {
        String asker = index < 20 ? "busy" : "other";
        var task = createTask(List.of(), List.of(BODY, new Term.Constant(index)));
        evaluator.submitBatch(
            List.of(Subqueries.withDeadline(task, asker, task.deadline())),
            _ -> {
              submission.join();
              servedAskers.add(asker);
            });
      }
      submission.complete(true);
      assertThat(List.of(servedAskers.take(), servedAskers.take(), servedAskers.take()))
          .contains("other");
    }
  }

  @Test
  void moreClientsGiveAnAskingPeerNoMoreTurns() throws Exception {
    createTexts(1, 2);
    BlockingQueue<String> servedAskers = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> submission = new CompletableFuture<>();
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (long index = 0; index <= 20; index++) {
        String asker = Askers.formatAsker(index < 20 ? "jena" : "bonn", index);
        var task = createTask(List.of(), List.of(BODY, new Term.Constant(index)));
        evaluator.submitBatch(
            List.of(Subqueries.withDeadline(task, asker, task.deadline())),
            _ -> {
              submission.join();
              servedAskers.add(Askers.getPeer(asker));
            });
      }
      submission.complete(true);
      assertThat(List.of(servedAskers.take(), servedAskers.take(), servedAskers.take()))
          .contains("bonn");
    }
  }

  @Test
  void clientsOfOneBatchTakeTurnsBehindABacklog() throws Exception {
    createTexts(1, 2);
    BlockingQueue<Long> servedIds = new LinkedBlockingQueue<>();
    CompletableFuture<Boolean> submission = new CompletableFuture<>();
    Task template = createTask(List.of(), List.of(BODY));
    LongFunction<Task> createOwnTask =
        id ->
            new Task(
                id,
                id < 0 ? "other" : "busy",
                template.subquery(),
                template.selection(),
                template.deadline());
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      // The first batch blocks the worker, so the last two find another in the queue.
      for (LongStream batchIds :
          List.of(
              LongStream.of(0),
              LongStream.of(1),
              LongStream.concat(LongStream.range(2, 42), LongStream.of(-1)),
              LongStream.of(-2))) {
        evaluator.submitBatch(
            batchIds.mapToObj(createOwnTask).toList(),
            completions -> {
              submission.join();
              completions.forEach(completion -> servedIds.add(completion.taskId()));
            });
      }
      submission.complete(true);
      List<Long> ids = new ArrayList<>();
      while (ids.size() < 44) {
        ids.add(servedIds.take());
      }
      assertThat(ids).doesNotHaveDuplicates();
      assertThat(ids.indexOf(-2L)).isBetween(0, 10);
    }
  }

  @Test
  void memoryThatOtherQueriesHoldIsAnOverload() throws Exception {
    createTexts(1, 2_000_000);
    List<Term> terms = List.of(new Term.Call(OneWay.CONCAT, List.of(BODY, BODY)));
    EvaluationMeter other = EvaluationMeter.ofListener(_ -> {});
    SubqueryResult result =
        other.callMetered(
            () -> {
              assertThatThrownBy(
                      () ->
                          LongStream.iterate(0, length -> length + 4096)
                              .forEach(other::reserveText))
                  .isInstanceOf(PeerQueryException.class);
              return selectTerms(terms);
            });
    assertThat(result.failure()).isEqualTo(UnreachedReason.OVERLOADED);
    assertThat(selectTerms(terms).failure()).isNull();
  }

  private void createTexts(int rowCount, int length) throws Exception {
    catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE page (body TEXT);
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
            INSERT INTO page SELECT hex(zeroblob(%d)) || i FROM n;
            """
                .formatted(rowCount, length / 2),
            "tables: all");
  }

  private static Term callFunction(ValueFunction function, Term first, Object... constants) {
    return new Term.Call(
        function,
        IntStream.rangeClosed(0, constants.length)
            .mapToObj(index -> index == 0 ? first : new Term.Constant(constants[index - 1]))
            .toList());
  }

  private SubqueryResult selectTerms(List<Term> terms) {
    return runGoal(List.of(), terms);
  }

  private SubqueryResult selectMatches(TextPattern pattern) {
    return runGoal(List.of(new Constraint.Member(BODY, Domain.ofPattern(pattern))), List.of(BODY));
  }

  private Task createTask(List<Constraint> constraints, List<Term> terms) {
    return Subqueries.createTask(
        catalog.getLayout(),
        Subqueries.selectAll(),
        Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), constraints, terms));
  }

  /** Returns null if the task needs more than {@code sliceNanos}. */
  private SubqueryResult runGoal(List<Constraint> constraints, List<Term> terms) {
    var task = createTask(constraints, terms);
    try (Worker worker = new Worker(catalog, new EvaluatorCounters(), 64 << 20)) {
      var completions =
          worker.runTasks(
              List.of(Subqueries.withDeadline(task, "asker", Deadline.afterMillis(timeoutMillis))),
              true,
              sliceNanos);
      return completions == null ? null : completions.getFirst().result();
    }
  }
}
