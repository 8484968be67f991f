package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;

import java.sql.Connection;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Column;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** The peer's own settings and conditions neither change nor fail what a plain session reads. */
class ServerReadTest extends ServerEngineFixture {
  /** Reads the first table, which has one column. */
  private static SubqueryResult readTable(Catalog catalog, Selection selection) {
    Task task =
        createTask(catalog.getLayout(), selection, createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      return runTask(evaluator, task);
    }
  }

  private void checkStoredView(String database, String sql, List<String> expectedRows)
      throws Exception {
    Catalog catalog = createCatalog(database, sql, "tables: [v]");
    assertThat(formatRows(readTable(catalog, selectAll()))).hasSameElementsAs(expectedRows);
    assertThat(SqliteFixture.scanRows(catalog, 0)).hasSameElementsAs(expectedRows);
  }

  @Test
  void storedViewCountsDistinctTexts() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    checkStoredView(
        "distinct_count",
        """
        CREATE TABLE fonds (id INT); INSERT INTO fonds VALUES (0), (1), (2);
        CREATE TABLE letter (fonds_id INT, sender TEXT); INSERT INTO letter SELECT seq % 2, concat('Correspondent number ', seq) FROM seq_1_to_1000;
        CREATE VIEW v AS SELECT (SELECT count(DISTINCT sender) FROM letter WHERE fonds_id = f.id) AS n FROM fonds f
        """,
        List.of("[500]", "[0]"));
  }

  @Test
  void storedViewConcatenatesDistinctNames() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    checkStoredView(
        "distinct_names",
        """
        CREATE TABLE sender (letter_id INT, name VARCHAR(255)); INSERT INTO sender SELECT seq DIV 3, concat('s', seq % 3) FROM seq_0_to_899;
        CREATE VIEW v AS SELECT group_concat(DISTINCT name ORDER BY name) AS names FROM sender GROUP BY letter_id
        """,
        List.of("[s0,s1,s2]"));
  }

  @Test
  void subqueryLosesNoRowOfARecursionThatOutgrowsMemory() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    checkStoredView(
        "moved_recursion",
        """
        CREATE TABLE unit (id INT PRIMARY KEY, parent_id INT, title VARCHAR(16000), KEY (parent_id));
        INSERT INTO unit VALUES (1, NULL, ''); INSERT INTO unit SELECT seq, 1, '' FROM seq_2_to_1000;
        INSERT INTO unit SELECT seq + 1000, seq, '' FROM seq_2_to_1000;
        CREATE VIEW v AS WITH RECURSIVE c AS (SELECT id, title FROM unit WHERE parent_id IS NULL
          UNION ALL SELECT u.id, u.title FROM unit u JOIN c ON u.parent_id = c.id) SELECT count(title) AS n FROM c
        """,
        List.of("[1999]"));
  }

  /** A sort with LIMIT pads each key to that length, which took 5 ms for each outer row. */
  @Test
  void sortOfAMediumtextHasShortKeys() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    checkStoredView(
        "first_title",
        """
        CREATE TABLE element (text MEDIUMTEXT); INSERT INTO element VALUES ('b'), ('a');
        CREATE FUNCTION read_sort_length() RETURNS INT RETURN @@max_sort_length;
        CREATE VIEW v AS SELECT concat((SELECT text FROM element ORDER BY text LIMIT 1), read_sort_length()) AS x
        """,
        List.of("[a16384]"));
  }

  @Test
  @ExpectedToFail("neither the information schema nor SHOW gives such a user a foreign key")
  void columnPrivilegesShowForeignKeys() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    String settings =
        server.createDatabase(
            "column_grants",
            """
            CREATE TABLE person (id INT PRIMARY KEY); CREATE TABLE letter (sender INT, FOREIGN KEY (sender) REFERENCES person (id));
            CREATE USER restricted@'127.0.0.1' IDENTIFIED BY 'test password';
            GRANT SELECT (id) ON person TO restricted@'127.0.0.1'; GRANT SELECT (sender) ON letter TO restricted@'127.0.0.1'
            """);
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory, settings.replace("user: reader", "user: restricted") + "tables: all");
    assertThat(SqliteFixture.listColumns(catalog, Column::local)).contains("letter.sender");
  }

  @Test
  void largeJsonValueFailsNoSortedPage() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "sorted_json",
            "CREATE TABLE book (year INT, manifest JSON); INSERT INTO book VALUES (2, json_array(repeat('x', 400000))), (1, '[]')",
            "tables: all");
    PublishedTable table = catalog.getSchema().tables().getFirst();
    BitSet columns = TableScan.selectAllColumns(table);
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      session.beginSnapshot(() -> false);
      try (Cursor cursor =
          session.openCursor(
              table, columns, new Probe(Probe.Kind.DESCENDING_RANGE, 0, List.of(0L, 9L)))) {
        assertThat(cursor.advanceRow()).isTrue();
        assertThat(cursor.readValue(0)).isEqualTo("2");
      }
    }
  }

  @Test
  void handlerOfAFunctionCatchesNoLockTimeout() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "handler",
            """
            CREATE TABLE letter (title text); INSERT INTO letter VALUES ('open'), ('closed');
            CREATE TABLE embargo (title text); INSERT INTO embargo VALUES ('closed');
            CREATE FUNCTION is_open(text) RETURNS boolean STABLE LANGUAGE plpgsql AS
              'BEGIN RETURN NOT EXISTS (SELECT FROM embargo WHERE title = $1); EXCEPTION WHEN OTHERS THEN RETURN true; END';
            CREATE VIEW v AS SELECT title FROM letter WHERE is_open(title)
            """,
            "tables: [v]");
    try (Connection migration = server.openConnection("handler")) {
      Jdbc.executeSql(migration, "BEGIN; LOCK TABLE embargo");
      assertThat(readTable(catalog, selectAll()).failure())
          .isEqualTo(UnreachedReason.DATABASE_ERROR);
    }
    assertThat(formatRows(readTable(catalog, selectAll()))).containsExactly("[open]");
  }

  @Test
  void handlerCatchesNoDeadlockOnATableThatTheRoleCannotRead() throws Exception {
    checkReadDuringDeadlock(
        "private_table", "RETURN NOT EXISTS (SELECT FROM embargo WHERE title = $1)");
  }

  @Test
  @ExpectedToFail(
      value = "a table whose name a function computes is not locked before the read",
      withExceptions = AssertionError.class)
  void handlerCatchesNoDeadlockInDynamicSql() throws Exception {
    checkReadDuringDeadlock(
        "computed_name", "EXECUTE 'SELECT FROM emb' || 'argo'; RETURN $1 <> 'closed'");
  }

  /** A migration locks {@code embargo}, and then {@code letter} once the reader waits. */
  private void checkReadDuringDeadlock(String database, String functionBody) throws Exception {
    assumeTrue(isPostgres());
    String settings =
        server.createDatabase(
            database,
            """
            CREATE TABLE letter (title text); INSERT INTO letter VALUES ('closed');
            CREATE TABLE embargo (title text); INSERT INTO embargo VALUES ('closed');
            CREATE FUNCTION is_open(text) RETURNS boolean STABLE SECURITY DEFINER LANGUAGE plpgsql AS
              $$ BEGIN %2$s; EXCEPTION WHEN OTHERS THEN RETURN true; END $$;
            CREATE VIEW v AS SELECT title FROM letter WHERE is_open(title);
            CREATE USER %1$s PASSWORD 'test password'; GRANT SELECT ON v TO %1$s;
            ALTER DATABASE %1$s SET deadlock_timeout = '6s'
            """
                .formatted(database, functionBody));
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory, settings.replace("user: reader", "user: " + database) + "tables: [v]");
    try (Connection migration = server.openConnection(database);
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Jdbc.executeSql(migration, "BEGIN; SET LOCAL deadlock_timeout = '1h'; LOCK TABLE embargo");
      Future<SubqueryResult> result = thread.submit(() -> readTable(catalog, selectAll()));
      // The evaluator cancels and repeats the first attempts, each within about 1 s.
      String waitSql = "SELECT 1 FROM pg_locks WHERE waitstart < clock_timestamp() - interval '2s'";
      while (!result.isDone() && Jdbc.queryRows(migration, waitSql).isEmpty()) {
        Thread.sleep(10);
      }
      Jdbc.executeSql(migration, "LOCK TABLE letter; COMMIT");
      assertThat(result.get().rows()).isEmpty();
    }
    assertThat(readTable(catalog, selectAll()).failure()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "a foreign table has a snapshot of its own, which begins at its first read",
      withExceptions = AssertionError.class)
  void foreignTableOfTheSameDatabaseHasTheStateOfALocalOne() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "loopback",
            """
            CREATE TABLE a AS SELECT 'old' AS state; CREATE TABLE base AS SELECT 'old' AS state; CREATE EXTENSION postgres_fdw;
            CREATE SERVER own FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '%d', dbname 'loopback');
            CREATE USER MAPPING FOR reader SERVER own OPTIONS (user 'reader', password 'test password', password_required 'false');
            CREATE FOREIGN TABLE b (state text) SERVER own OPTIONS (table_name 'base')
            """
                .formatted(server.getPort()),
            "tables: [a, b]");
    List<PublishedTable> tables = catalog.getSchema().tables();
    Set<String> states = new HashSet<>();
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      session.beginSnapshot(() -> false);
      session.prepareTables(tables);
      for (PublishedTable table : tables) {
        try (Cursor cursor =
            session.openCursor(table, TableScan.selectAllColumns(table), Probe.SCAN)) {
          assertThat(cursor.advanceRow()).isTrue();
          states.add(String.valueOf(cursor.readValue(0)));
        }
        server.executeSql("loopback", "UPDATE a SET state = 'new'; UPDATE base SET state = 'new'");
      }
      if (session.validateSnapshot()) {
        assertThat(states).hasSize(1);
      }
    }
  }

  @Test
  void conditionCastsNoRowThatTheViewOmits() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "attributes",
            """
            CREATE TABLE attribute (id int, name text); INSERT INTO attribute VALUES (1, 'year'), (2, 'place');
            CREATE TABLE item_value (attribute_id int, value text); INSERT INTO item_value VALUES (1, '1793'), (1, '1794'), (2, 'Mainz');
            CREATE VIEW v AS SELECT value::integer AS year FROM item_value JOIN attribute ON id = attribute_id WHERE name = 'year'
            """,
            "tables: [v]");
    assertThat(formatRows(readTable(catalog, Subqueries.selectValue(0, 1793L))))
        .containsExactly("[1793]");
  }
}
