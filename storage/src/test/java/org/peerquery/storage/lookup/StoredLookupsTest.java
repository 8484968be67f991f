package org.peerquery.storage.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.selectValue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.storage.RandomGoals;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.operator.StoredEvaluation;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.scheduler.Worker;
import org.peerquery.wire.ByteFuzzer;
import org.peerquery.wire.Messages;

/** A relay's evaluation on the lookups that a peer reports. */
class StoredLookupsTest {
  private static final String LETTERS =
      """
      CREATE TABLE letter (sender TEXT, title TEXT, body TEXT);
      CREATE INDEX letter_sender ON letter (sender);
      INSERT INTO letter VALUES
        ('Kant', 'first', 'private'), ('Kant', 'second', 'private'), ('Herder', 'third', 'private'),
        ('Goethe', 'long', hex(zeroblob(50000)));
      """;
  private static final Goal SENDERS = createGoal(List.of(createAtom(0, 0)), 0);
  private static final Goal TITLES = createGoal(List.of(createAtom(0, 0, 1)), 0, 1);
  private static final Goal BODIES = createGoal(List.of(createAtom(0, 0, UNUSED, 1)), 0, 1);

  @TempDir Path directory;
  private Catalog catalog;
  private Worker worker;
  private StoredLookups stored;

  @AfterEach
  void closeWorker() {
    worker.close();
  }

  @Test
  void storedAndDirectEvaluationEqualNestedLoopsOnRandomGoals() throws Exception {
    SqliteFixture.executeSql(
        directory,
        "CREATE TABLE keyed (a TEXT, b TEXT COLLATE NOCASE, c INTEGER, d BIGINT, e REAL, f DATE)");
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      connection.setAutoCommit(false);
      RandomGoals.insertRows(connection, "keyed", 30, 1);
      connection.commit();
    }
    openDatabase("abcef".replaceAll("[a-f]", "CREATE INDEX keyed_$0 ON keyed ($0);"));
    AtomicInteger hitCount = new AtomicInteger();
    int goalCount = Integer.getInteger("goalCount", 300);
    new RandomGoals(catalog, 1)
        .checkSubqueries(
            (tasks, listener) ->
                listener.accept(
                    tasks.stream().map(task -> evaluateAtRelay(task, hitCount)).toList()),
            goalCount);
    // Each subquery has four requests.
    assertThat(hitCount.get()).isBetween(goalCount, 4 * goalCount - goalCount / 10);
  }

  @Test
  void lookupServesOtherSubqueriesWhoseColumnsItHas() throws Exception {
    openDatabase(LETTERS);
    long stateId = askPeer(createTask("Kant", TITLES)).stateId();
    assertThat(evaluateStored(createTask("Kant", SENDERS)).stateId()).isEqualTo(stateId);
    assertThat(evaluateStored(createTask("Kant", BODIES))).isNull();
    assertThat(evaluateStored(createTask("Herder", TITLES))).isNull();
    askPeer(createTask("Herder", SENDERS));
    assertThat(formatRows(evaluateStored(createTask("Herder", TITLES))))
        .containsExactly("[Herder, third]");
  }

  @Test
  void largeColumnIsReportedNeitherNowNorWithLaterSubqueries() throws Exception {
    openDatabase(LETTERS);
    assertThat(askPeer(createTask("Goethe", BODIES)).lookups()).isNull();
    assertThat(askPeer(createTask("Goethe", TITLES)).lookups().getSerializedSize()).isLessThan(100);
  }

  @Test
  void reportHasOnlyPublishedValues() throws Exception {
    catalog =
        SqliteFixture.createCatalog(
            directory,
            LETTERS,
            """
            tables: []
            views: {open_letter: "SELECT sender, title FROM letter WHERE title <> 'second'"}
            types: {open_letter.sender: text, open_letter.title: text}
            """);
    worker = new Worker(catalog, new EvaluatorCounters(), 64 << 20);
    assertThat(
            askPeer(createTask("Kant", TITLES))
                .lookups()
                .toByteString()
                .toString(StandardCharsets.ISO_8859_1))
        .contains("first")
        .doesNotContain("second", "private");
  }

  @Test
  void probeOverflowsOnStoredLookupsAndOtherLimitsAreLeftToThePeer() throws Exception {
    openDatabase(LETTERS);
    askPeer(createTask("Kant", TITLES));
    List<Selection.Filter> filters = selectValue(0, "Kant").filters();
    Selection probe = new Selection(filters, null, 1, /* isProbe= */ true);
    assertThat(evaluateStored(Subqueries.createTask(catalog.getLayout(), probe, TITLES)))
        .isEqualTo(SubqueryResult.ofFailure(UnreachedReason.ROW_LIMIT));
    Selection limited = new Selection(filters, null, 1);
    assertThat(evaluateStored(Subqueries.createTask(catalog.getLayout(), limited, TITLES)))
        .isNull();
  }

  @Test
  void damagedReportIsRefusedOrMissed() throws Exception {
    openDatabase(LETTERS);
    Task task = createTask("Kant", TITLES);
    ByteFuzzer.fuzzMutations(
        askPeer(task).lookups().toByteArray(),
        bytes -> {
          var report = Messages.parseMessage(SubqueryProto.Lookups.parser(), bytes);
          stored = new StoredLookups(report);
          stored.addLookups(report);
          evaluateStored(task);
        });
  }

  private void openDatabase(String sql) throws Exception {
    catalog = SqliteFixture.createCatalog(directory, sql, "tables: all");
    worker = new Worker(catalog, new EvaluatorCounters(), 64 << 20);
  }

  private Task createTask(String sender, Goal goal) {
    return Subqueries.createTask(catalog.getLayout(), selectValue(0, sender), goal);
  }

  private Completion evaluateAtRelay(Task task, AtomicInteger hitCount) {
    SubqueryResult result = evaluateStored(task);
    hitCount.addAndGet(result == null ? 0 : 1);
    return result == null ? askPeer(task) : new Completion(task.id(), result);
  }

  /** The database does not change, so all reports are of the same rows. */
  private Completion askPeer(Task task) {
    Task reporting =
        new Task(
            task.id(),
            "",
            task.subquery(),
            task.selection(),
            task.deadline(),
            /* reportsLookups= */ true);
    Completion completion =
        worker.runTasks(List.of(reporting), /* mayWait= */ true, WorkBudget.UNLIMITED).getFirst();
    worker.endBatch();
    if (completion.lookups() != null) {
      stored = stored == null ? new StoredLookups(completion.lookups()) : stored;
      stored.addLookups(completion.lookups());
    }
    return completion;
  }

  private SubqueryResult evaluateStored(Task task) {
    return stored == null
        ? null
        : StoredEvaluation.evaluateSubquery(
            stored,
            task.subquery(),
            SelectionCodec.encodeSelection(task.selection()),
            task.deadline());
  }
}
