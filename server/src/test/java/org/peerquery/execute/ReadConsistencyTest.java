package org.peerquery.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.execute.FakeNetwork.createComponent;
import static org.peerquery.execute.FakeNetwork.createFilter;
import static org.peerquery.execute.FakeNetwork.createJoin;
import static org.peerquery.execute.FakeNetwork.createQuery;
import static org.peerquery.execute.FakeNetwork.createRow;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Goal;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Query;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;
import org.peerquery.storage.DatabaseServer;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.sqlite.SQLiteErrorCode;

/** A query reads one state of a real database, although a writer commits between its rounds. */
final class ReadConsistencyTest implements Dispatcher {
  private static final String TABLES =
      """
      CREATE TABLE letter (title VARCHAR(20), code INTEGER) %1$s;
      CREATE TABLE person (code INTEGER, name VARCHAR(20)) %1$s;
      CREATE TABLE visit (page_count INTEGER) %1$s;
      INSERT INTO letter VALUES ('ode', 1), ('note', 2);
      INSERT INTO person VALUES (1, 'Goethe'), (2, 'Schiller');
      """;
  private static final String PUBLISHED = "tables: [letter, person]";
  private static final String UNRELATED = "INSERT INTO visit VALUES (1)";
  private static final List<String> RENUMBERING =
      List.of("UPDATE letter SET code = code + 1", "UPDATE person SET code = code + 1");

  private final List<Selection> selections = new ArrayList<>();
  private final Map<RootGoal, GoalPlan> goalPlans = new LinkedHashMap<>();
  @TempDir Path directory;
  private DatabaseServer server;
  private Catalog catalog;
  private DatabaseEvaluator evaluator;
  private Connection writer;
  private List<String> transaction = List.of();

  /** Whether the writer commits before the dispatch with an index. */
  private IntPredicate commitsBefore = _ -> true;

  private boolean failsRepetitions;

  @AfterEach
  void closeDatabase() throws Exception {
    if (evaluator != null) {
      evaluator.close();
      writer.close();
      // A held snapshot ends on its own thread.
      waitUntil("the log is deleted", () -> Files.notExists(directory.resolve("catalog.db-wal")));
    }
    if (server != null) {
      server.close();
    }
  }

  @Test
  void queryWithoutACommitRepeatsNothing() throws Exception {
    openSqlite("WAL");
    assertRightJoin();
    assertThat(selections).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"WAL", "DELETE"})
  void joinReadsOneStateOfAFile(String journalMode) throws Exception {
    openSqlite(journalMode);
    checkWriters();
  }

  @ParameterizedTest
  @EnumSource(DatabaseServer.Engine.class)
  void joinReadsOneStateOfAServer(DatabaseServer.Engine engine) throws Exception {
    openServer(engine, "");
    checkWriters();
  }

  @Test
  void tablesWithoutSnapshotsAreUnreachedOnlyIfTheyNeverRest() throws Exception {
    openServer(DatabaseServer.Engine.MARIADB, "ENGINE = MyISAM");
    transaction = List.of(UNRELATED);
    assertRightJoin();
    transaction = RENUMBERING;
    commitsBefore = index -> index < 6;
    assertRightJoin();
    commitsBefore = _ -> true;
    Answer answer = executeJoin();
    assertThat(answer.unreached()).isEqualTo(Map.of("weimar", UnreachedReason.DATABASE_ERROR));
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void peerThatFailsBeforeItsRepetitionGivesNoMixedRow() throws Exception {
    openSqlite("WAL");
    transaction = RENUMBERING.stream().map(sql -> sql.replace("code + 1", "3 - code")).toList();
    failsRepetitions = true;
    Answer answer = executeJoin();
    assertThat(answer.unreached()).isEqualTo(Map.of("weimar", UnreachedReason.UNREACHABLE));
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void pagesReadOneState() throws Exception {
    openSqlite("WAL");
    Jdbc.executeSql(
        writer,
        "WITH RECURSIVE n (i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 99) INSERT INTO letter SELECT 'p' || i, 0 FROM n");
    Jdbc.executeSql(writer, "INSERT INTO letter VALUES ('z', 1)");
    writer.commit();
    // Each state has one letter by Goethe besides the ode, on the first page or on the last.
    transaction =
        List.of(
            "UPDATE letter SET title = CASE title WHEN 'z' THEN 'a' ELSE 'z' END WHERE title IN ('a', 'z')");
    for (int commitIndex = 1; commitIndex < 6; commitIndex++) {
      commitsBefore = Integer.valueOf(commitIndex)::equals;
      Answer answer =
          executeJoin(
              createQuery(List.of(new SortKey(0, false)), OptionalLong.of(4), 0), List.of());
      assertThat(answer.isComplete()).isTrue();
      assertThat(answer.rows()).hasSize(3);
    }
  }

  private void checkWriters() {
    transaction = List.of(UNRELATED);
    assertRightJoin();
    assertThat(selections).as("two rounds and their repetition").hasSize(4);
    transaction = RENUMBERING;
    commitsBefore = index -> index == 1;
    assertRightJoin();
    assertThat(selections).noneMatch(ReadConsistencyTest::isHeld);
    commitsBefore = _ -> true;
    assertRightJoin();
    assertThat(selections).anyMatch(ReadConsistencyTest::isHeld);
    assertThat(selections.getLast().snapshot())
        .matches(last -> last.groupSize() == 0 && !last.isHeld());
  }

  private static boolean isHeld(Selection selection) {
    return selection.snapshot() != null && selection.snapshot().isHeld();
  }

  private void assertRightJoin() {
    Answer answer = executeJoin();
    assertThat(answer.unreached()).isEmpty();
    assertThat(answer.rows()).containsExactly(createRow("ode", "Goethe"));
  }

  private Answer executeJoin() {
    return executeJoin(
        createQuery(List.of(), OptionalLong.empty(), 0), List.of(createFilter(0, "ode")));
  }

  private Answer executeJoin(Query query, List<Constraint> constraints) {
    selections.clear();
    JoinPlan join =
        createJoin(
            List.of(createComponent(addRoot(0), 0, 1), createComponent(addRoot(1), 1, 2)),
            constraints,
            0,
            2);
    return new QueryExecutor(this)
        .executeQuery(
            "weimar",
            query,
            new QueryPlan(List.of(join), goalPlans),
            Deadline.afterMillis(Subqueries.TIMEOUT_MILLIS));
  }

  private RootGoal addRoot(int tableIndex) {
    Goal goal = Subqueries.createGoal(List.of(Subqueries.createAtom(tableIndex, 0, 1)), 0, 1);
    PeerSubquery subquery =
        new PeerSubquery(
            "weimar",
            Subqueries.createTask(catalog.getLayout(), Subqueries.selectAll(), goal).subquery(),
            List.of(MappingPath.Empty.INSTANCE));
    RootGoal root = new RootGoal("weimar", goal);
    goalPlans.put(root, FakeNetwork.createGoalPlan(List.of(subquery)));
    return root;
  }

  private void openSqlite(String journalMode) throws Exception {
    SqliteFixture.assumeWatchable(directory);
    String sql = "PRAGMA journal_mode = " + journalMode + ";" + TABLES.formatted("");
    catalog = SqliteFixture.createCatalog(directory, sql, PUBLISHED);
    writer = SqliteFixture.openWriter(directory);
    Jdbc.executeSql(writer, "PRAGMA busy_timeout = 50");
    startEvaluator();
  }

  private void openServer(DatabaseServer.Engine engine, String tableOptions) throws Exception {
    server = DatabaseServer.startServer(engine);
    String settings = server.createDatabase("archive", TABLES.formatted(tableOptions));
    catalog = SqliteFixture.openCatalog(directory, settings + PUBLISHED);
    writer = server.openConnection("archive");
    startEvaluator();
  }

  private void startEvaluator() throws SQLException {
    writer.setAutoCommit(false);
    evaluator = new DatabaseEvaluator(catalog);
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    if (commitsBefore.test(selections.size())) {
      commitTransaction();
    }
    selections.add(selection);
    if (failsRepetitions && selection.snapshot() != null) {
      return CompletableFuture.completedFuture(
          List.of(SubqueryResult.ofFailure(UnreachedReason.UNREACHABLE)));
    }
    CompletableFuture<List<SubqueryResult>> results = new CompletableFuture<>();
    evaluator.submitBatch(
        List.of(new Task(0, asker, subqueries.getFirst().subquery(), selection, deadline)),
        completions -> results.complete(List.of(completions.getFirst().getResultWithState())));
    return results;
  }

  /** Outside WAL mode, a held snapshot of an SQLite file keeps the writer from committing. */
  private void commitTransaction() {
    try {
      try {
        for (String sql : transaction) {
          Jdbc.executeSql(writer, sql);
        }
        writer.commit();
      } catch (SQLException e) {
        assertThat(e.getErrorCode()).isEqualTo(SQLiteErrorCode.SQLITE_BUSY.code);
        writer.rollback();
      }
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
