package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Domain;
import org.peerquery.model.Table;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;

/** The stored views of an SQLite file, and those of {@code peer.yaml}. */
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

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT title FROM letter WHERE id % 50 <> 0; false
          SELECT title FROM letter WHERE UPPER(title) || substr(day, 1, 4) LIKE 'a%'; false
          SELECT day FROM letter GROUP BY day HAVING count(*) > 1; false
          SELECT title FROM letter WHERE day < DATE('now'); true
          SELECT title FROM letter WHERE day < CURRENT_DATE; true
          SELECT title FROM letter WHERE julianday(day) > 0; true
          SELECT title FROM letter WHERE id IN (SELECT id FROM released); true
          SELECT title FROM letter ORDER BY random() LIMIT 1; true
          SELECT day FROM letter GROUP BY day HAVING max(changes()) = 0; true
          SELECT title FROM letter WHERE title IN (SELECT name FROM pragma_table_list); true
          """)
  void viewIsVolatileIfItsRowsCanChangeWithoutACommit(String viewSql, boolean expected)
      throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, day TEXT);
            CREATE VIEW released AS SELECT id FROM letter WHERE day < strftime('%Y');
            CREATE VIEW stored AS\s"""
                + viewSql,
            "tables: [stored]\nviews:\n  configured: |\n    " + viewSql);

    assertThat(catalog.getSchema().tables())
        .extracting(PublishedTable::isVolatile)
        .containsExactly(expected, expected);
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
  void probesFindTheValuesOfAFullJoinColumnWithSeveralAffinities() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (box TEXT PRIMARY KEY); INSERT INTO letter VALUES ('7'), ('7a');
            CREATE TABLE shelf (box INTEGER PRIMARY KEY); INSERT INTO shelf VALUES (7), (8);
            CREATE VIEW holding AS SELECT box FROM letter FULL JOIN shelf USING (box)
            """,
            """
            tables: [holding]
            views:
              natural_join: SELECT * FROM letter NATURAL FULL JOIN shelf
              opposite: SELECT box FROM shelf FULL JOIN letter USING (box)
            types: {holding.box: text, natural_join.box: text, opposite.box: text}
            """);
    assertThat(
            ProbeChecker.findMisses(
                catalog, _ -> List.of(Domain.ofPoints(List.of("7a", "8", "9", "10")))))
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

  @Test
  void withholdsEachViewOverAStoredOneWhoseQuotedColumnDisappears() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (title TEXT, restricted INTEGER);
            CREATE VIEW "open as is" ("as") /* AS */ AS SELECT title FROM letter WHERE NOT "restricted";
            CREATE VIEW nested AS WITH copied AS (SELECT * FROM main.[Open as is]) SELECT * FROM copied;
            CREATE VIEW unrelated AS SELECT "title" FROM letter WHERE title = 'nested'
            """,
            "tables: all\nviews: {own: SELECT * FROM nested}");
    assertThat(catalog.getLayout().tables()).hasSize(5);
    SqliteFixture.executeSql(
        directory, "DROP TABLE letter; CREATE TABLE letter (title TEXT, is_restricted INTEGER)");
    assertThat(catalog.refreshLayout().tables())
        .extracting(Table::name)
        .containsExactly("letter", "unrelated");
    assertThat(catalog.getSchema().omissions().problems())
        .hasSize(3)
        .allMatch(problem -> problem.contains("no such column: restricted"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'it''s open'",
        "main.'it''s open'",
        "letter WHERE title IN 'it''s open'",
        "(SELECT [it's open].* FROM letter, ([it's open]))"
      })
  void checksAStoredViewInEachTablePosition(String fromSql) throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (title TEXT, restricted INTEGER);
            CREATE VIEW "It's open" AS SELECT title FROM letter WHERE NOT "restricted";
            CREATE VIEW v AS SELECT title FROM %s
            """
                .formatted(fromSql),
            "tables: [v]");
    SqliteFixture.executeSql(
        directory, "DROP TABLE letter; CREATE TABLE letter (title TEXT, is_restricted INTEGER)");
    assertThat(catalog.refreshLayout().tables()).isEmpty();
  }

  @Test
  void ignoresAnInvalidStoredViewThatHasTheNameOfAColumn() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (place TEXT); INSERT INTO letter VALUES ('Jena');
            CREATE VIEW v AS SELECT place FROM letter WHERE place <> 'place'; CREATE VIEW place AS SELECT * FROM dropped
            """,
            "tables: [v]");
    assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[Jena]");
  }
}
