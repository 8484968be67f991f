package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;
import static org.peerquery.storage.Subqueries.selectValue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Column;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueType;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ValueLimit;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

class ServerEnginesTest extends ServerEngineFixture {
  private String selectSeries(int count) {
    if (engine == Engine.MYSQL) {
      return "JSON_TABLE(concat('[0', repeat(',0', %d), ']'), '$[*]' COLUMNS (seq FOR ORDINALITY)) AS series"
          .formatted(count - 1);
    }
    return isPostgres() ? "generate_series(1, " + count + ") AS seq" : "seq_1_to_" + count;
  }

  @Test
  void refusedLoginNamesWhiteSpaceAroundThePassword() throws Exception {
    Path passwordFile = directory.resolve("password");
    String peerYaml =
        server
                .formatSettings(server.getSystemDatabase())
                .replaceFirst("password_file: .*", "password_file: password")
            + "tables: []";
    Files.writeString(passwordFile, "test password  \n");
    assertThatThrownBy(() -> SqliteFixture.openCatalog(directory, peerYaml))
        .hasMessageContaining("begins or ends with white space")
        .hasMessageNotContaining("test password");
    Files.writeString(passwordFile, "wrong password\n");
    assertThatThrownBy(() -> SqliteFixture.openCatalog(directory, peerYaml))
        .hasMessageNotContaining("white space");
  }

  @Test
  void equalsNestedLoopsOnRandomGoals() throws Exception {
    StringBuilder sql =
        new StringBuilder(
            isPostgres()
                ? """
        CREATE EXTENSION citext;
        CREATE TABLE plain (a TEXT, b CHAR(20), c BIGINT, d NUMERIC(20), e DOUBLE PRECISION, f TIMESTAMPTZ);
        CREATE TABLE keyed (a VARCHAR(20) COLLATE "de-x-icu", b CITEXT, c BIGINT, d BIGINT, e NUMERIC(12, 3), f DATE);
        """
                : """
        CREATE TABLE plain (a TEXT CHARACTER SET latin1, b CHAR(20) CHARACTER SET utf8mb3, c BIGINT, d DECIMAL(20), e DOUBLE, f DATETIME);
        CREATE TABLE keyed (a VARCHAR(20) COLLATE utf8mb4_unicode_ci, b VARCHAR(20) COLLATE utf8mb4_general_ci, c BIGINT, d BIGINT, e DECIMAL(12, 3), f DATE);
        """);
    for (String column : List.of("a", "b", "c", "e", "f")) {
      sql.append("CREATE INDEX keyed_%1$s ON keyed (%1$s);".formatted(column));
    }
    Catalog catalog =
        createCatalog(
            "random",
            sql.toString(),
            "tables: all\ntypes: {plain.d: integer, plain.f: date}\nviews: {part: 'SELECT * FROM keyed WHERE c < 2 -- comment'}");
    try (Connection connection = server.openConnection("random")) {
      Jdbc.executeSql(connection, isPostgres() ? "SET TIME ZONE 'UTC'" : "SET sql_mode = ''");
      RandomGoals.insertRows(connection, "plain", 25, 1);
      RandomGoals.insertRows(connection, "keyed", 50, 2);
    }
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      new RandomGoals(catalog, 7).checkSubqueries(evaluator, Integer.getInteger("goalCount", 120));
    }
  }

  @Test
  void readsAllDigitsOfSinglePrecisionAndZeroTimestampsAsNull() throws Exception {
    String definition =
        isPostgres()
            ? "CREATE TABLE item (weight REAL, changed TIMESTAMP);"
            : "SET sql_mode = ''; CREATE TABLE item (weight FLOAT, changed DATETIME DEFAULT '0000-00-00');";
    Catalog catalog =
        createCatalog(
            "single",
            definition + "INSERT INTO item (weight) VALUES (16777216), (0.1), (-1.2345678)",
            "tables: all");
    assertThat(SqliteFixture.scanRows(catalog, 0))
        .containsExactly("[16777216, null]", "[0.1, null]", "[-1.2345678, null]");
  }

  @Test
  void readsKeysTypesAndReservedNames() throws Exception {
    Catalog catalog =
        createCatalog(
            "typed",
            """
        CREATE TABLE "Order" ("key" INTEGER PRIMARY KEY, "a b" VARCHAR(9), gnd BIGINT UNIQUE, is_open BOOLEAN, price DECIMAL(30, 10), issued DATE, changed %s NULL, code UUID, scan %s);
        CREATE TABLE item (parent INTEGER, authority BIGINT, FOREIGN KEY (parent) REFERENCES "Order" ("key"), FOREIGN KEY (authority) REFERENCES "Order" (gnd));
        INSERT INTO "Order" VALUES (1, 'a ', 9223372036854775807, TRUE, 12345678901234567890.10, '1582-10-10', '2001-02-03 04:05:06.500%s', '123e4567-e89b-12d3-a456-426614174000', 'x'),
          (2, '', NULL, FALSE, 0, '%s', NULL, NULL, NULL);
        """
                .formatted(
                    isPostgres()
                        ? new Object[] {"TIMESTAMPTZ", "BYTEA", "+09", "0044-03-15 BC"}
                        : new Object[] {"TIMESTAMP(6)", "BLOB", "", "1830-00-00"})
                .replace("UUID", engine == Engine.MYSQL ? "CHAR(36)" : "UUID")
                .replace('"', isPostgres() ? '"' : '`')
                .replace(
                    "INSERT",
                    isPostgres() ? "INSERT" : "SET time_zone = '+09:00', sql_mode = ''; INSERT"),
            "tables: [order, item]");
    assertThat(SqliteFixture.listColumns(catalog, Column::local))
        .containsExactly("Order.key", "item.parent");
    assertThat(SqliteFixture.listColumns(catalog, Column::unique))
        .containsExactly("Order.key", "Order.gnd");
    assertThat(SqliteFixture.listColumns(catalog, column -> column.referencedTable() != null))
        .containsExactly("item.parent", "item.authority");
    assertThat(SqliteFixture.scanRows(catalog, 0))
        .containsExactly(
            "[1, a , 9223372036854775807, true, 12345678901234567890.1, 1582-10-10, 2001-02-02 19:05:06.5, 123e4567-e89b-12d3-a456-426614174000, null]",
            "[2, , null, false, 0, null, null, null, null]");
    Goal goal = createGoal(List.of(createAtom(0, 0, 1, 2, 3, 4, 5, 6, 7)), 0, 1, 2, 3, 4, 5, 6, 7);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      Row first =
          runTask(evaluator, createTask(catalog.getLayout(), selectValue(0, 1L), goal))
              .rows()
              .getFirst();
      for (int column = 0; column < first.size(); column++) {
        assertThat(
                runTask(
                        evaluator,
                        createTask(
                            catalog.getLayout(), selectValue(column, first.get(column)), goal))
                    .rows())
            .containsExactly(first);
      }
      for (Selection selection :
          List.of(
              selectValue(1, "a"),
              selectValue(1, "A "),
              selectValue(1, "a\0"),
              selectValue(7, "no uuid"),
              selectValue(0, Long.MAX_VALUE))) {
        assertThat(runTask(evaluator, createTask(catalog.getLayout(), selection, goal)))
            .isEqualTo(SubqueryResult.EMPTY);
      }
    }
  }

  @Test
  void usesTheIndexAndFindsEverySpelling() throws Exception {
    String name = isPostgres() ? "VARCHAR(40)" : "VARCHAR(40) COLLATE utf8mb4_unicode_ci";
    Catalog catalog =
        createCatalog(
            "indexed",
            """
        CREATE TABLE person (name %s, born INTEGER);
        INSERT INTO person SELECT concat('n', seq), seq FROM %s;
        INSERT INTO person VALUES ('Müller', 1), ('Mu\u0308ller', 2), ('MULLER', 3), ('Mü😀', 4), ('Mü\uFFFD', 5);
        CREATE INDEX person_name ON person (name); ANALYZE %s person;
        """
                .formatted(name, selectSeries(20_000), isPostgres() ? "" : "TABLE"),
            "tables: all");
    Goal goal = createGoal(List.of(createAtom(0, 0, 1)), 0, 1);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
        Connection connection = server.openConnection("indexed")) {
      assertThat(
              formatRows(
                  runTask(
                      evaluator, createTask(catalog.getLayout(), selectValue(0, "Müller"), goal))))
          .containsExactlyInAnyOrder("[Müller, 1]", "[Müller, 2]");
      Selection prefix =
          Subqueries.selectDomain(0, Domain.ofPattern(new LikePattern("Mü%", false, false)));
      assertThat(runTask(evaluator, createTask(catalog.getLayout(), prefix, goal)).rows())
          .extracting(row -> row.get(1))
          .containsExactlyInAnyOrder(1L, 2L, 4L, 5L);
      PublishedTable table =
          Catalog.readDatabase(catalog.getConfig(), catalog::resolveSchema).tables().getFirst();
      String sql =
          "EXPLAIN "
              + table.formatSelect(BitSet.valueOf(new long[] {0b11}))
              + new Probe(Probe.Kind.KEYS, 0, List.of()).formatClauses(table, 2);
      assertThat(
              Jdbc.queryRows(connection, sql, "a", "b").stream()
                  .flatMap(Arrays::stream)
                  .collect(Collectors.joining(" ")))
          .containsPattern(
              isPostgres()
                  ? "Index Scan"
                  : "range person_name|range scan on person using person_name");
    }
  }

  @Test
  void oversizedValueFailsOnlyTheSubqueriesThatReadIt() throws Exception {
    if (!isPostgres()) {
      // Otherwise repeat() itself returns NULL.
      server.executeSql(server.getSystemDatabase(), "SET GLOBAL max_allowed_packet = " + (1 << 30));
    }
    Catalog catalog =
        createCatalog(
            "oversized",
            "CREATE TABLE t (size INTEGER PRIMARY KEY); INSERT INTO t VALUES (0), (1), (1000000), (%d)"
                .formatted(ValueLimit.MAX_BYTES + 1),
            "tables: []\nviews:\n  v: SELECT size, repeat('-', size) AS body FROM t");
    Goal goal = createGoal(List.of(createAtom(0, 0, 1)), 0, 1);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(runTask(evaluator, createTask(catalog.getLayout(), selectAll(), goal)).failure())
          .isEqualTo(UnreachedReason.DATABASE_ERROR);
      for (int size : new int[] {0, 1, 1_000_000}) {
        assertThat(
                runTask(
                        evaluator,
                        createTask(catalog.getLayout(), selectValue(0, (long) size), goal))
                    .rows())
            .extracting(row -> row.get(1))
            .containsExactly("-".repeat(size));
      }
      Goal sizes = createGoal(List.of(createAtom(0, 0, UNUSED)), 0);
      assertThat(
              formatRows(runTask(evaluator, createTask(catalog.getLayout(), selectAll(), sizes))))
          .hasSize(4);
    }
  }

  @Test
  void valueOverThePacketLimitIsNotReadAsNull() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "packet",
            "CREATE TABLE t (body LONGTEXT); INSERT INTO t VALUES (repeat('x', 2000000)); SET GLOBAL max_allowed_packet = 1048576",
            "tables: all");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      Goal goal = createGoal(List.of(createAtom(0, 0)), 0);
      assertThat(runTask(evaluator, createTask(catalog.getLayout(), selectAll(), goal)).failure())
          .isEqualTo(UnreachedReason.DATABASE_ERROR);
    } finally {
      server.executeSql("packet", "SET GLOBAL max_allowed_packet = DEFAULT");
    }
  }

  @Test
  void probesDatabaseInLegacyEncoding() throws Exception {
    server.executeSql(
        server.getSystemDatabase(),
        "CREATE DATABASE legacy "
            + (isPostgres() ? "ENCODING 'LATIN1' TEMPLATE template0" : "CHARACTER SET latin1"));
    server.executeSql(
        "legacy", "CREATE TABLE person (name TEXT); INSERT INTO person VALUES ('Köhler'), ('?')");
    Catalog catalog =
        SqliteFixture.openCatalog(directory, server.formatSettings("legacy") + "tables: all");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      Selection selection = Subqueries.selectDomain(0, Domain.ofPoints(List.of("Köhler", "한")));
      assertThat(
              formatRows(
                  runTask(
                      evaluator,
                      createTask(
                          catalog.getLayout(),
                          selection,
                          createGoal(List.of(createAtom(0, 0)), 0)))))
          .containsExactly("[Köhler]");
    }
  }

  @Test
  void joinsWhileAResultStreams() throws Exception {
    Catalog catalog =
        createCatalog(
            "large",
            "CREATE TABLE letter (id INTEGER PRIMARY KEY, reply_id INTEGER, box INTEGER); INSERT INTO letter SELECT seq, seq + 1, MOD(seq, 1000) FROM "
                + selectSeries(20_000),
            "tables: all");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog, null, 1 << 20)) {
      Goal goal =
          createGoal(List.of(createAtom(0, UNUSED, 0, 1), createAtom(0, 0, UNUSED, 2)), 1, 2);
      assertThat(formatRows(runTask(evaluator, createTask(catalog.getLayout(), selectAll(), goal))))
          .hasSize(1000)
          .contains("[999, 0]");
    }
  }

  @Test
  void cancellationStopsTheStatementAndKeepsTheConnection() throws Exception {
    String sleep = isPostgres() ? "pg_sleep(600)::text = ''" : "sleep(600) = 0";
    Catalog catalog =
        createCatalog(
            "sleeping",
            "CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)",
            "tables: [t]\nviews:\n  u: SELECT a FROM t WHERE " + sleep);
    String activeSql =
        isPostgres()
            ? "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
            : "SELECT id FROM information_schema.processlist WHERE state = 'User sleep'";
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
        Connection connection = server.openConnection("sleeping")) {
      Task slow =
          createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(1, 0)), 0));
      CompletableFuture<SubqueryResult> result = Subqueries.submitTask(evaluator, slow);
      waitUntil(
          "the slow statement runs",
          () ->
              evaluator.getCounters().getTotal(EvaluatorCounters.Counter.DEMOTIONS) == 2
                  && hasRows(connection, activeSql));
      assertThat(
              formatRows(
                  runTask(
                      evaluator,
                      createTask(
                          catalog.getLayout(),
                          selectAll(),
                          createGoal(List.of(createAtom(0, 0)), 0)))))
          .containsExactly("[1]");
      String connectionId = Jdbc.queryColumn(connection, activeSql).getLast();
      slow.deadline().cancel();
      assertThat(result.join().failure()).isEqualTo(UnreachedReason.TIMEOUT);
      waitUntil("the statement has stopped", () -> !hasRows(connection, activeSql));
      assertThat(Jdbc.queryColumn(connection, activeSql.replaceFirst(" WHERE .*", "")))
          .contains(connectionId);
    }
  }

  @Test
  void noticesCommitsRestartsAndSchemaChanges() throws Exception {
    Catalog catalog = createCatalog("changing", "CREATE TABLE t (a INTEGER)", "tables: all");
    Task task =
        createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(runTask(evaluator, task)).isEqualTo(SubqueryResult.EMPTY);
      server.executeSql("changing", "INSERT INTO t VALUES (1)");
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[1]");
      server.stopProcess();
      SubqueryResult whileStopped = runTask(evaluator, task);
      server.startProcess();
      assertThat(whileStopped.failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[1]");
      server.executeSql(
          "changing",
          isPostgres() ? "ALTER TABLE t ALTER a TYPE TEXT" : "ALTER TABLE t MODIFY a TEXT");
      assertThat(runTask(evaluator, task).failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
      assertThat(catalog.getLayout().tables().getFirst().columns().getFirst().type())
          .isEqualTo(ValueType.TEXT);
    }
  }

  @Test
  void viewCannotWriteEvenAsAdministrator() throws Exception {
    server.createDatabase(
        "guarded",
        "CREATE TABLE t (a INTEGER); CREATE FUNCTION add_row() RETURNS INTEGER "
            + (isPostgres()
                ? "LANGUAGE SQL AS 'INSERT INTO t VALUES (1) RETURNING a'"
                : "BEGIN INSERT INTO t VALUES (1); RETURN 1; END"));
    String peerYaml =
        "database: %s\ndatabase_user: %s\ntables: []\nviews: {v: SELECT add_row() AS n}"
            .formatted(server.getUrl("guarded"), isPostgres() ? "postgres" : "root");
    assertThatThrownBy(
            () -> SqliteFixture.scanRows(SqliteFixture.openCatalog(directory, peerYaml), 0))
        .hasMessageFindingMatch("(?i)read.only transaction");
  }

  @Test
  void namesTheCauseOfAFailedConnection() throws Exception {
    String settings = server.createDatabase("refusing", "CREATE TABLE t (a INTEGER)");
    Files.writeString(directory.resolve("wrong"), "incorrect secret");
    assertThatThrownBy(
            () ->
                SqliteFixture.openCatalog(
                    directory, settings.replaceFirst("file: .*", "file: wrong") + "tables: all"))
        .hasMessageContaining("reader")
        .hasMessageNotContaining("incorrect secret");
    assertThatThrownBy(
            () ->
                SqliteFixture.openCatalog(
                    directory, settings + "tables: []\nviews: {v: SELECT b FROM t}"))
        .hasMessageContaining("line 5: the database cannot read `v`");
  }

  private static boolean hasRows(Connection connection, String sql) {
    try {
      return !Jdbc.queryRows(connection, sql).isEmpty();
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
