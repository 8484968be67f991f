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
import static org.peerquery.storage.Subqueries.selectDomain;
import static org.peerquery.storage.Subqueries.selectValue;

import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Selection;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;

/** A snapshot of a server holds one committed state, with the values that a live read gives. */
class ServerExportTest extends ServerEngineFixture {
  private static final String MANY_VALUES =
      IntStream.range(0, 3000).mapToObj(id -> "(" + id + ")").collect(Collectors.joining(", "));

  @Test
  void snapshotEqualsNestedLoopsOnTheServer() throws Exception {
    Catalog catalog =
        createCatalog(
            "exported",
            "CREATE TABLE plain (a VARCHAR(80), b TEXT, c INTEGER, d BIGINT, e DECIMAL(30, 5), f DATE)",
            "tables: all\nviews: {mixed: SELECT * FROM plain WHERE c > 2}");
    server.executeSql(
        "exported",
        """
        INSERT INTO plain VALUES ('a', 'Sömmerring', 1, 3, 2.50, '1793-07-23'), ('A', NULL, 3, 1, -1, NULL),
        ('ab', 'a', 5, 9007199254740993, 0.00001, '1800-01-01'), (NULL, 'ä', 2, 2, 3, '0001-01-01')""");
    try (SnapshotStore store = openStore()) {
      new RandomGoals(catalog, 1)
          .checkSubqueries(store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED), 100);
    }
  }

  @Test
  void commitDuringTheExportIsInNoTable() throws Exception {
    Catalog catalog =
        createCatalog(
            "atomic_export",
            "CREATE TABLE a (n INTEGER); CREATE TABLE b (n INTEGER); CREATE TABLE code (n INTEGER); INSERT INTO a VALUES "
                + MANY_VALUES,
            "tables: all\ncode_tables: [code]");
    try (SnapshotStore store = openStore()) {
      Snapshot first =
          store.exportSnapshot(
              catalog,
              null,
              writeDuringExport(
                  "atomic_export", "INSERT INTO b VALUES (1); INSERT INTO code VALUES (1)", 1));
      assertThat(first.getRowCount()).isEqualTo(3000);
      assertThat(first.getLayout().tables().getLast().codeRows()).isEmpty();
      Snapshot second = store.exportSnapshot(catalog, first, SnapshotProgress.IGNORED);
      assertThat(second.getRowCount()).isEqualTo(3002);
      assertThat(second.getLayout().tables().getLast().codeRows()).hasSize(1);
    }
  }

  @Test
  void unsignedKeysAndCollatedForeignKeysJoin() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "exported_keys",
            """
            CREATE TABLE archive (id BIGINT UNSIGNED PRIMARY KEY, code VARCHAR(9) UNIQUE);
            CREATE TABLE letter (archive_id BIGINT UNSIGNED, code VARCHAR(9),
              FOREIGN KEY (archive_id) REFERENCES archive (id), FOREIGN KEY (code) REFERENCES archive (code));
            INSERT INTO archive VALUES (18446744073709551615, 'StA'), (1, 'x');
            INSERT INTO letter VALUES (18446744073709551615, 'STA')""",
            "tables: all");
    Goal join = createGoal(List.of(createAtom(0, 0, 1), createAtom(1, 0, 1)), 0, 1);
    Object key = new BigDecimal("18446744073709551615");
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      for (Selection selection :
          List.of(
              selectAll(),
              selectValue(0, key),
              selectDomain(0, Domain.ofIntervals(List.of(new Interval(2L, true, key, true)))))) {
        assertThat(formatRows(runTask(snapshot, createTask(snapshot.getLayout(), selection, join))))
            .containsExactly("[18446744073709551615, StA]");
      }
    }
  }

  @Test
  void storedViewIsExportedWhileItsTableIsWritten() throws Exception {
    Catalog catalog =
        createCatalog(
            "viewed",
            "CREATE TABLE a (n INTEGER); CREATE VIEW v AS SELECT n FROM a; INSERT INTO a VALUES "
                + MANY_VALUES,
            "tables: all");
    try (SnapshotStore store = openStore()) {
      SnapshotProgress writer =
          writeDuringExport("viewed", "INSERT INTO a SELECT max(n) + 1 FROM a", 1000);
      assertThat(store.exportSnapshot(catalog, null, writer).getRowCount()).isEqualTo(6000);
    }
  }

  @Test
  void writeToATableWithoutTransactionsRestartsTheExport() throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            "mixed_engines",
            "CREATE TABLE a (n INTEGER); CREATE TABLE b (n INTEGER) ENGINE = MyISAM; CREATE VIEW v AS SELECT n FROM b; INSERT INTO a VALUES "
                + MANY_VALUES,
            "tables: [a, v]");
    try (SnapshotStore store = openStore()) {
      SnapshotProgress writer =
          writeDuringExport(
              "mixed_engines", "INSERT INTO a VALUES (-1); INSERT INTO b VALUES (-1)", 1);
      assertThat(store.exportSnapshot(catalog, null, writer).getRowCount()).isEqualTo(3002);
    }
  }

  @ParameterizedTest
  @CsvSource({"one_table, letter", "two_tables, 'letter, other'"})
  void tableWithoutTransactionsIsExportedWithADecomposedKey(String database, String tableNames)
      throws Exception {
    assumeFalse(isPostgres());
    Catalog catalog =
        createCatalog(
            database,
            """
            CREATE TABLE letter (fonds INTEGER, code VARCHAR(9) COLLATE utf8mb4_bin, PRIMARY KEY (fonds, code)) ENGINE = MyISAM;
            CREATE TABLE other (n INTEGER); INSERT INTO letter VALUES (1, 'a\u0308'), (1, 'b')""",
            "tables: [" + tableNames + "]");
    try (SnapshotStore store = openStore()) {
      Snapshot first = store.exportSnapshot(catalog, null, (_, _, _) -> {});
      assertThat(first.getRowCount()).isEqualTo(2);
      assertThat(first.getLayout().tables().getFirst().primaryKey()).hasSize(2);
      server.executeSql(database, "INSERT INTO letter VALUES (1, '\u00e4')");
      Snapshot second = store.exportSnapshot(catalog, first, (_, _, _) -> {});
      assertThat(second.getRowCount()).isEqualTo(3);
      assertThat(second.getLayout().tables().getFirst().primaryKey()).isEmpty();
    }
  }

  /** A plain refresh must wait for the export, and gives up here. */
  @ParameterizedTest
  @CsvSource({"refreshed, ''", "concurrent, CONCURRENTLY"})
  void refreshesOfAMaterializedViewFailNoExport(String database, String option) throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            database,
            "CREATE TABLE a (n INTEGER); CREATE MATERIALIZED VIEW m AS SELECT 1 AS n; CREATE UNIQUE INDEX ON m (n); INSERT INTO a VALUES "
                + MANY_VALUES,
            "tables: all");
    String sql =
        "SET lock_timeout = 500; DO 'BEGIN REFRESH MATERIALIZED VIEW %s m; EXCEPTION WHEN lock_not_available THEN END'"
            .formatted(option);
    try (SnapshotStore store = openStore()) {
      SnapshotProgress writer = writeDuringExport(database, sql, 1000);
      assertThat(store.exportSnapshot(catalog, null, writer).getRowCount()).isEqualTo(3001);
    }
  }

  @Test
  void longTextsAfterShortOnesFailNoExport() throws Exception {
    assumeTrue(isPostgres());
    String settings =
        server
            .createDatabase(
                "long_texts",
                "CREATE TABLE a AS SELECT n, repeat('x', CASE WHEN n > 20 THEN 10000 ELSE 1 END) AS x FROM generate_series(1, 600) AS n")
            .replace("/long_texts", "/long_texts?maxResultBuffer=1M");
    Catalog catalog = SqliteFixture.openCatalog(directory, settings + "tables: all");
    try (SnapshotStore store = openStore()) {
      assertThat(store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED).getRowCount())
          .isEqualTo(600);
    }
  }

  /** Runs {@code sql} at each of the first {@code writeCount} progress reports. */
  private static SnapshotProgress writeDuringExport(String database, String sql, int writeCount) {
    AtomicInteger reportCount = new AtomicInteger();
    return (_, _, _) -> {
      try {
        if (reportCount.getAndIncrement() < writeCount) {
          server.executeSql(database, sql);
        }
      } catch (SQLException e) {
        throw new AssertionError(e);
      }
    };
  }

  private SnapshotStore openStore() throws IOException {
    return new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters());
  }
}
