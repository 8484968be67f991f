package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Domain;
import org.peerquery.storage.catalog.Catalog;

/** The views of {@code peer.yaml} on an SQLite file. */
class SqliteViewTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"RENAME COLUMN restricted TO is_restricted", "DROP COLUMN restricted"})
  void withholdsAViewWhoseQuotedColumnDisappears(String alteration) throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE letter (`a\"``b` TEXT, restricted INTEGER); INSERT INTO letter VALUES ('public', 0), ('secret', 1)",
            """
            tables: []
            views:
              public_letter: |
                SELECT "a""`b" /* it's " */ FROM letter AS [l'] -- it's "
                WHERE `a"``b` <> '"' AND NOT "restricted" -- '
            """);
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[public]");
    SqliteFixture.executeSql(directory, "ALTER TABLE letter " + alteration);
    assertThat(catalog.refreshLayout().tables()).isEmpty();
    assertThat(catalog.getSchema().omissions().problems())
        .singleElement()
        .asString()
        .contains("no such column: restricted");
  }

  @Test
  void probesFindTheValuesOfASubqueryWithSeveralAffinities() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (n INTEGER, s TEXT); INSERT INTO t VALUES (1793, NULL), (NULL, '1794')",
            """
            tables: []
            views:
              v: SELECT (SELECT n FROM t WHERE n = o.n UNION ALL SELECT s FROM t WHERE s = o.s) AS year FROM t o
            """);
    assertThat(
            ProbeChecker.findMisses(
                catalog, _ -> List.of(Domain.ofPoints(List.of("1793", "1794", "x")))))
        .isEmpty();
  }

  @Test
  void probesSelectAmongTheSpellingsThatDistinctKeeps() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (s TEXT COLLATE NOCASE); INSERT INTO t VALUES ('Goethe'), ('GOETHE')",
            "tables: []\nviews: {v: SELECT DISTINCT s FROM t}");
    assertThat(ProbeChecker.findMisses(catalog, _ -> List.of(Domain.ofPoints(List.of("GOETHE")))))
        .isEmpty();
  }
}
