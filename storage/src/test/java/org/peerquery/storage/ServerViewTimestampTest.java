package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.Connection;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Jdbc;

/**
 * A view's {@code TIMESTAMP} is in UTC on MariaDB, and the local time that the server shows on
 * MySQL. In the zone {@code Seasonal}, the hour from 02:00 on 2023-10-29 repeats.
 */
class ServerViewTimestampTest extends ServerEngineFixture {
  private static final String SETUP_SQL =
      """
      REPLACE INTO mysql.time_zone VALUES (1, 'N'); REPLACE INTO mysql.time_zone_name VALUES ('Seasonal', 1);
      REPLACE INTO mysql.time_zone_transition_type VALUES (1, 0, 3600, 0, 'CET'), (1, 1, 7200, 1, 'CEST');
      REPLACE INTO mysql.time_zone_transition VALUES (1, 1679792400, 1), (1, 1698541200, 0);
      SET GLOBAL time_zone = 'Seasonal'; SET time_zone = '+00:00';
      CREATE TABLE t (id INT PRIMARY KEY, taken TIMESTAMP(1) NULL);
      INSERT INTO t VALUES (1, '2023-10-28 23:59:59'), (2, '2023-10-29 00:30:00.5'), (3, '2023-10-29 01:30:00'), (4, '2023-10-29 02:00:00');
      """;
  private static final List<String> UTC_ROWS =
      List.of(
          "[2023-10-28 23:59:59]",
          "[2023-10-29 00:30:00.5]",
          "[2023-10-29 01:30:00]",
          "[2023-10-29 02:00:00]");
  private static final List<String> LOCAL_ROWS =
      List.of(
          "[2023-10-29 01:59:59]",
          "[2023-10-29 02:30:00.5]",
          "[2023-10-29 02:30:00]",
          "[2023-10-29 03:00:00]");

  /** These give a TIMESTAMP, a DATETIME or text. */
  private static final List<String> EXPRESSIONS =
      List.of(
          "coalesce(%s, taken)",
          "IF(id > 2, %s, taken)",
          "CASE WHEN id > 0 THEN %s END",
          "greatest(%s, taken)",
          "NULLIF(%s, '1999-01-01 09:00:00')",
          "(SELECT %s FROM t other WHERE other.id = t.id)",
          "%s + INTERVAL 1 HOUR");

  private static final List<String> VIEW_FORMS =
      List.of(
          "SELECT id, %s AS taken FROM t",
          "SELECT DISTINCT id, %s AS taken FROM t",
          "SELECT id, %s AS taken FROM t UNION ALL SELECT id, taken FROM t",
          "SELECT * FROM (SELECT id, %s AS taken FROM t LIMIT 9) AS limited");

  @BeforeEach
  void skipPostgres() {
    assumeFalse(isPostgres());
  }

  @Test
  void tableReadsInUtcAndViewAsTheEngineAllows() throws Exception {
    Catalog catalog =
        createCatalog(
            "repeated_hour",
            SETUP_SQL
                + """
                CREATE TABLE scan AS SELECT taken FROM t;
                CREATE VIEW stored_computed AS SELECT coalesce(taken, taken) AS taken FROM t
                """,
            """
            tables: [scan, stored_computed]
            views:
              view_aliased: SELECT x.taken AS other FROM t x
              view_computed: SELECT coalesce(taken, taken) AS taken FROM t
              view_united: SELECT taken FROM t WHERE id < 3 UNION ALL SELECT taken FROM t WHERE id >= 3
            """);
    assertThat(SqliteFixture.scanRows(catalog, 0)).isEqualTo(UTC_ROWS);
    for (int tableIndex = 1; tableIndex <= 4; tableIndex++) {
      assertThat(SqliteFixture.scanRows(catalog, tableIndex))
          .isEqualTo(engine == Engine.MYSQL ? LOCAL_ROWS : UTC_ROWS);
    }
  }

  @Test
  void nullIfReadsAlikeWithAndWithoutAnAliasAndInAStoredView() throws Exception {
    String selectSql = "SELECT NULLIF(taken, '2023-10-29 03:00:00')%s FROM t ORDER BY id";
    Catalog catalog =
        createCatalog(
            "null_if",
            SETUP_SQL + "CREATE VIEW stored_view AS " + selectSql.formatted(" AS taken"),
            "tables: [stored_view]\nviews:\n  with_alias: %s\n  without_alias: %s"
                .formatted(selectSql.formatted(" AS taken"), selectSql.formatted("")));
    for (int tableIndex = 0; tableIndex < 3; tableIndex++) {
      assertThat(SqliteFixture.scanRows(catalog, tableIndex))
          .isEqualTo(
              engine == Engine.MYSQL
                  ? List.of(
                      "[2023-10-29 01:59:59.0]",
                      "[2023-10-29 02:30:00.5]",
                      "[2023-10-29 02:30:00.0]",
                      "[null]")
                  : List.of(UTC_ROWS.get(0), UTC_ROWS.get(1), UTC_ROWS.get(2), "[null]"));
    }
  }

  @Test
  void viewLooksUpARepeatedLocalTimeWithoutAScan() throws Exception {
    Catalog catalog =
        createCatalog(
            "time_lookup",
            SETUP_SQL
                + """
                INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 5 UNION ALL SELECT i + 1 FROM n WHERE i < 900)
                SELECT i, '2023-10-29 00:30:00' + INTERVAL i DAY FROM n
                """,
            "tables: []\nviews: {v: 'SELECT id, taken FROM t'}");
    PublishedTable view = catalog.getSchema().tables().getFirst();
    String sql = view.formatSelect(TableScan.selectAllColumns(view)) + " WHERE id = 2";
    try (Connection connection = server.openConnection("time_lookup")) {
      assertThat(Jdbc.queryRows(connection, sql).getFirst()[1])
          .isEqualTo(engine == Engine.MYSQL ? "2023-10-29 02:30:00.5" : "2023-10-29 00:30:00.5");
      String[] scannedRowCount =
          Jdbc.queryRows(connection, "SHOW SESSION STATUS LIKE 'Handler_read_rnd_next'").getFirst();
      assertThat(Long.parseLong(scannedRowCount[1])).isLessThan(900);
    }
  }

  @Test
  void randomMySqlViewReadsAsInAPlainSession() throws Exception {
    assumeTrue(engine == Engine.MYSQL);
    String settings = server.createDatabase("random_times", SETUP_SQL);
    for (int seed = 0; seed < Integer.getInteger("seedCount", 20); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String zone = pickItem(random, List.of("Seasonal", "Seasonal", "+00:00", "-09:30"));
      String expression = "t.taken";
      for (int depth = random.nextInt(3); depth > 0; depth--) {
        expression = pickItem(random, EXPRESSIONS).formatted(expression);
      }
      String viewSql = pickItem(random, VIEW_FORMS).formatted(expression);
      server.executeSql(
          "random_times",
          "SET GLOBAL time_zone = '%s'; CREATE OR REPLACE VIEW stored_view AS %s"
              .formatted(zone, viewSql));
      Catalog catalog =
          SqliteFixture.openCatalog(
              directory, settings + "tables: [stored_view]\nviews:\n  v: " + viewSql);
      try (Connection plain = server.openConnection("random_times")) {
        List<String> expectedRows =
            Jdbc.queryColumn(
                plain, "SELECT concat('[', id, ', ', taken, ']') FROM (" + viewSql + ") AS v");
        assertThat(expectedRows).doesNotContain("").hasSizeGreaterThanOrEqualTo(4);
        for (int tableIndex = 0; tableIndex < 2; tableIndex++) {
          assertThat(removeZeroFractions(SqliteFixture.scanRows(catalog, tableIndex)))
              .as("seed %d: %s in %s", seed, viewSql, zone)
              .containsExactlyInAnyOrderElementsOf(removeZeroFractions(expectedRows));
        }
      }
    }
  }

  private static List<String> removeZeroFractions(List<String> rows) {
    return rows.stream().map(row -> row.replaceFirst("(?:\\.|(\\.\\d*[1-9]))0*]", "$1]")).toList();
  }

  private static String pickItem(SplittableRandom random, List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
