package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.findSummary;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectValue;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.logic.Domain;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.server.ServerSession;
import org.peerquery.storage.connector.server.ServerWatch;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.scheduler.Worker;
import org.peerquery.storage.summary.DataSummary;

/** A server's change token names its state, and misses no commit. */
class ServerTokenTest extends ServerEngineFixture {
  private static final String PERSON =
      "CREATE TABLE person (name VARCHAR(30)); INSERT INTO person VALUES ('Goethe');";

  private static Task createLookup(Catalog catalog, int tableIndex, String name) {
    return createTask(
        catalog.getLayout(),
        selectValue(0, name),
        createGoal(List.of(createAtom(tableIndex, 0)), 0));
  }

  private static long readStateId(DatabaseEvaluator evaluator, Task task) {
    CompletableFuture<Long> stateId = new CompletableFuture<>();
    evaluator.submitBatch(
        List.of(task), completions -> stateId.complete(completions.getFirst().stateId()));
    return stateId.join();
  }

  /** Sends {@code absent} until it needs no SQL. */
  private static void waitForFilter(DatabaseEvaluator evaluator, Task absent) {
    long cachedCount = evaluator.getCounters().getTotal(Counter.CACHED_SUBQUERIES);
    waitUntil(
        "a filter answers the lookup",
        () -> {
          for (int count = 0; count < 10; count++) {
            assertThat(formatRows(runTask(evaluator, absent))).isEmpty();
          }
          return evaluator.getCounters().getTotal(Counter.CACHED_SUBQUERIES) > cachedCount;
        });
  }

  @Test
  void filterAnswersUntilTheNextCommit() throws Exception {
    assumeFalse(engine == Engine.MYSQL);
    Catalog catalog =
        createCatalog(
            "filtered",
            PERSON + "CREATE VIEW persons AS SELECT * FROM person",
            "tables: [person, persons]");
    Task present = createLookup(catalog, 0, "Goethe");
    Task absent = createLookup(catalog, 0, "Schiller");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
        Connection writer = server.openConnection("filtered")) {
      // The row is in the log, and its transaction has an id, before the filter is built.
      Jdbc.executeSql(writer, "BEGIN; INSERT INTO person VALUES ('Schiller')");
      server.executeSql("filtered", "INSERT INTO person VALUES ('Herder')");
      waitForFilter(evaluator, absent);
      waitUntil(
          "results have the state id of the summary",
          () -> {
            DataSummary summary = findSummary(evaluator);
            return summary != null && summary.getStateId() == readStateId(evaluator, present);
          });
      long stateId = readStateId(evaluator, present);
      Task viewLookup = createLookup(catalog, 1, "Goethe");
      assertThat(readStateId(evaluator, viewLookup))
          .isNotIn(stateId, readStateId(evaluator, viewLookup));

      Jdbc.executeSql(writer, "COMMIT");
      assertThat(formatRows(runTask(evaluator, absent))).containsExactly("[Schiller]");
      assertThat(readStateId(evaluator, present)).isNotEqualTo(stateId);
    }
  }

  @Test
  @ExpectedToFail("a change token names no table, so each commit on the server drops all filters")
  void filterSurvivesACommitInAnotherDatabase() throws Exception {
    assumeFalse(engine == Engine.MYSQL);
    server.createDatabase("unrelated", PERSON);
    Catalog catalog = createCatalog("unchanged", PERSON, "tables: all");
    Task absent = createLookup(catalog, 0, "Schiller");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      waitForFilter(evaluator, absent);
      server.executeSql("unrelated", "INSERT INTO person VALUES ('Herder')");
      long cachedCount = evaluator.getCounters().getTotal(Counter.CACHED_SUBQUERIES);
      assertThat(formatRows(runTask(evaluator, absent))).isEmpty();
      assertThat(evaluator.getCounters().getTotal(Counter.CACHED_SUBQUERIES))
          .isGreaterThan(cachedCount);
    }
  }

  @Test
  void wordSearchScansOnceForEachCommit() throws Exception {
    assumeFalse(engine == Engine.MYSQL);
    String otherNames =
        IntStream.range(0, 50)
            .mapToObj(index -> ", ('Name " + index + "')")
            .collect(Collectors.joining());
    Catalog catalog =
        createCatalog(
            "worded",
            PERSON
                + "CREATE INDEX person_name ON person (name);"
                + "INSERT INTO person VALUES ('Georg Forster'), ('Georg Forster'), ('GEORG FÖRSTER')"
                + otherNames,
            "tables: all");
    PublishedTable table = catalog.getSchema().tables().getFirst();
    Task search =
        createTask(
            catalog.getLayout(),
            Subqueries.selectDomain(
                0, Domain.ofPattern(WordPattern.parsePattern("forster", false))),
            createGoal(List.of(createAtom(0, 0)), 0));
    try (ServerWatch watch = new ServerWatch(catalog.getConfig())) {
      List<Probe> probes = new ArrayList<>();
      Session session = recordProbes(new ServerSession(catalog.getConfig(), watch), probes);
      List<String> expected = new ArrayList<>(List.of("[Georg Forster]", "[GEORG FÖRSTER]"));
      try (Worker worker = new Worker(catalog, new EvaluatorCounters(), 1 << 20, session)) {
        for (String name : List.of("georg forster", "Forster, Therese")) {
          server.executeSql("worded", "INSERT INTO person VALUES ('" + name + "')");
          expected.add("[" + name + "]");
          waitUntil(
              "the search uses only the index",
              () -> {
                probes.clear();
                var completions =
                    worker.runTasks(List.of(search), /* mayWait= */ true, WorkBudget.UNLIMITED);
                var _ = session.findVersion();
                worker.endBatch();
                assertThat(formatRows(completions.getFirst().result()))
                    .containsExactlyInAnyOrderElementsOf(expected);
                return probes.stream().allMatch(probe -> probe.usesIndex(table));
              });
        }
      }
    }
  }

  private static Session recordProbes(Session session, List<Probe> probes) {
    return (Session)
        Proxy.newProxyInstance(
            Session.class.getClassLoader(),
            new Class<?>[] {Session.class},
            (_, method, arguments) -> {
              if (method.getName().equals("openCursor")) {
                probes.add((Probe) arguments[2]);
              }
              return method.invoke(session, arguments);
            });
  }

  @Test
  void logPositionNamesNoStateWhileAnotherStatementRuns() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    Catalog catalog = createCatalog("occupied", PERSON, "tables: all");
    Task lookup = createLookup(catalog, 0, "Goethe");
    try (Connection holder = server.openConnection("occupied");
        Connection waiter = server.openConnection("occupied")) {
      Jdbc.executeSql(holder, "DO GET_LOCK('occupied', 0)");
      Thread.ofPlatform()
          .start(new FutureTask<>(() -> Jdbc.queryRows(waiter, "SELECT GET_LOCK('occupied', 60)")));
      waitUntil(
          "the statement waits",
          () ->
              !Jdbc.queryRows(
                      holder,
                      "SELECT 1 FROM information_schema.processlist WHERE state = 'User lock'")
                  .isEmpty());
      try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
        evaluator.runWarmUp();
        Thread.sleep(300);
        assertThat(readStateId(evaluator, lookup)).isNotEqualTo(readStateId(evaluator, lookup));
        Jdbc.executeSql(holder, "DO RELEASE_LOCK('occupied')");
        waitUntil(
            "two snapshots have one state id",
            () -> {
              long firstId = readStateId(evaluator, lookup);
              return readStateId(evaluator, lookup) == firstId;
            });
      }
    }
  }

  @Test
  void tablesThatChangeWithoutACommitAreVolatile() throws Exception {
    String definitions =
        isPostgres()
            ? """
              CREATE TABLE stable_partitioned (n INTEGER) PARTITION BY LIST (n);
              CREATE TABLE stored_part PARTITION OF stable_partitioned DEFAULT;
              CREATE TABLE partitioned (n INTEGER) PARTITION BY LIST (n);
              CREATE UNLOGGED TABLE unlogged_part PARTITION OF partitioned DEFAULT;
              CREATE TABLE embargoed (n INTEGER); ALTER TABLE embargoed ENABLE ROW LEVEL SECURITY;
              CREATE POLICY released ON embargoed USING (n < extract(year FROM now()));
              CREATE MATERIALIZED VIEW stable_materialized AS SELECT 1 AS n;
              CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
              CREATE FOREIGN TABLE exported (n INTEGER) SERVER files OPTIONS (filename '/dev/null');
              """
            : """
              CREATE TABLE unversioned (code VARCHAR(9) PRIMARY KEY) ENGINE = MyISAM;
              CREATE TABLE respelled (code VARCHAR(9));
              CREATE TABLE computed (n INTEGER, m INTEGER AS (n + 1) VIRTUAL);
              """;
    Catalog catalog =
        createCatalog(
            "volatile_tables",
            definitions
                + "CREATE TABLE stable_table (n INTEGER); CREATE VIEW stored_view AS SELECT 1 AS n",
            "tables: all\nviews: {own_view: SELECT * FROM stable_table}\n"
                + (isPostgres() ? "" : "references: {respelled.code: unversioned.code}"));
    assertThat(catalog.getSchema().tables())
        .hasSize(isPostgres() ? 8 : 6)
        .allSatisfy(
            table ->
                assertThat(table.isVolatile())
                    .as(table.fromSql())
                    .isEqualTo(!table.fromSql().startsWith("stable_", 1)));
  }

  @ParameterizedTest
  @CsvSource({"table_grant, person", "database_grant, *"})
  void revokeEndsTheSummaryAndTheReads(String database, String object) throws Exception {
    assumeFalse(isPostgres());
    String user = database + "@'127.0.0.1'";
    String settings =
        server.createDatabase(
            database,
            PERSON
                + "CREATE TABLE other (n INTEGER); CREATE USER %1$s IDENTIFIED BY 'test password'; GRANT SELECT ON other TO %1$s; GRANT SELECT ON %2$s TO %1$s"
                    .formatted(user, object));
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory, settings.replace("user: reader", "user: " + database) + "tables: [person]");
    Task lookup = createLookup(catalog, 0, "Goethe");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, lookup))).containsExactly("[Goethe]");
      waitUntil(
          "MariaDB has a summary", () -> engine == Engine.MYSQL || findSummary(evaluator) != null);
      DataSummary previous = findSummary(evaluator);
      server.executeSql(database, "REVOKE SELECT ON " + object + " FROM " + user);
      if (previous != null) {
        assertThat(findSummary(evaluator)).isNotSameAs(previous);
      }
      assertThat(runTask(evaluator, lookup).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
    }
  }
}
