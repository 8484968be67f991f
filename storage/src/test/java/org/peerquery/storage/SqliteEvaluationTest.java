package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Term;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;

class SqliteEvaluationTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16le"})
  void equalsNestedLoopsOnRandomGoals(String encoding) throws Exception {
    StringBuilder sql =
        new StringBuilder("PRAGMA encoding = '" + encoding + "';")
            .append(
                """
        CREATE TABLE plain (a TEXT, b TEXT COLLATE RTRIM, c INTEGER, d BIGINT, e DECIMAL, f DATE);
        CREATE TABLE keyed (a TEXT, b TEXT COLLATE NOCASE, c INTEGER, d BIGINT, e REAL, f DATE);
        CREATE TABLE loose (a, b STRING, c TEXT, d, e NUMERIC, f TEXT);
        """);
    for (String column : List.of("a", "b", "c", "e", "f")) {
      sql.append(
          "CREATE INDEX keyed_%1$s ON keyed (%1$s); CREATE INDEX loose_%1$s ON loose (%1$s);"
              .formatted(column));
    }
    SqliteFixture.executeSql(directory, sql.toString());
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      connection.setAutoCommit(false);
      RandomGoals.insertRows(connection, "plain", 20, 1);
      RandomGoals.insertRows(connection, "keyed", 45, 2);
      RandomGoals.insertRows(connection, "loose", 20, 3);
      connection.commit();
    }
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory,
            """
        tables: all
        views: {mixed: "SELECT * FROM plain WHERE c > 2 UNION ALL SELECT * FROM keyed WHERE c < 2"}
        types: {loose.a: text, loose.c: integer, loose.d: integer, loose.f: date}
        null_values: {keyed.a: [Z], keyed.c: [-1]}
        """);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      evaluator.runWarmUp();
      new RandomGoals(catalog, encoding.hashCode())
          .checkSubqueries(evaluator, Integer.getInteger("goalCount", 300));
    }
  }

  /** The second goal joins the tags that the first has read. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void laterGoalFindsTheSharedRowsThatAnEarlierOneRejected(int untaggedCount) throws Exception {
    SqliteFixture.executeSql(
        directory,
        """
        CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, mark TEXT);
        CREATE TABLE tag (letter_id INTEGER, name TEXT);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6000)
        INSERT INTO letter SELECT i, 'title ' || i, 'mark ' || i FROM n;
        INSERT INTO tag SELECT id, 'early' FROM letter WHERE id > %d;
        INSERT INTO tag SELECT id, 'late' FROM letter WHERE id <= 4000;
        """
            .formatted(untaggedCount));
    Catalog catalog = SqliteFixture.openCatalog(directory, "tables: [letter, tag]");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      var task =
          Subqueries.createTask(
              catalog.getLayout(),
              Subqueries.selectDomain(0, Domain.ofPattern(new LikePattern("% %", false, false))),
              createTagGoal("early", 1),
              createTagGoal("late", 2));
      assertThat(Subqueries.formatRows(Subqueries.runTask(evaluator, task)))
          .hasSize(10_000 - untaggedCount)
          .contains("[title 6000]", "[mark 4000]");
    }
  }

  private static Goal createTagGoal(String tag, int outputVariable) {
    return Subqueries.createGoal(
        List.of(Subqueries.createAtom(0, 0, 1, 2), Subqueries.createAtom(1, 0, 3)),
        List.of(new Constraint.Member(new Term.Variable(3), Domain.ofPoints(List.of(tag)))),
        List.of(new Term.Variable(outputVariable)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewOfANestedSetIsLookedUpOnlyWithAPartialIndex(boolean isPartial) throws Exception {
    SqliteFixture.executeSql(
        directory,
        """
        CREATE TABLE node (id INTEGER PRIMARY KEY, lft INTEGER, rgt INTEGER, holder TEXT);
        INSERT INTO node VALUES (1, 1, 6, 'Jena'), (2, 2, 3, NULL), (3, 4, 5, NULL), (4, 7, 8, 'Bonn');
        CREATE INDEX node_lft ON node (lft)
        """
            + (isPartial ? " WHERE holder IS NOT NULL;" : ";"));
    Catalog catalog =
        SqliteFixture.openCatalog(
            directory,
            """
        tables: []
        views:
          held: SELECT n.id, f.holder FROM node n JOIN node f ON f.lft <= n.lft AND f.rgt >= n.rgt AND f.holder IS NOT NULL
        """);

    assertThat(catalog.getSchema().tables().getFirst().columns().getFirst().supportsLookups())
        .isEqualTo(isPartial);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      new RandomGoals(catalog, 1).checkSubqueries(evaluator, 30);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16le"})
  void probesFindEveryRowOfAScan(String encoding) throws Exception {
    Random random = new Random(1);
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(connection, "PRAGMA encoding = '" + encoding + "'");
      connection.setAutoCommit(false);
      for (String collation : List.of("BINARY", "NOCASE", "RTRIM")) {
        Jdbc.executeSql(
            connection,
            "CREATE TABLE t_%1$s (v TEXT COLLATE %1$s, UNIQUE (v))".formatted(collation));
        for (String value : ProbeChecker.createValues(random, 300)) {
          Jdbc.queryRows(
              connection,
              "INSERT OR IGNORE INTO t_" + collation + " VALUES (?) RETURNING v",
              value);
        }
      }
      connection.commit();
    }
    assertThat(ProbeChecker.findMisses(SqliteFixture.openCatalog(directory, "tables: all"), random))
        .isEmpty();
  }

  @Test
  void prefixWithNulFindsEveryRowUnderNocase() throws Exception {
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      Jdbc.executeSql(connection, "CREATE TABLE t (v TEXT COLLATE NOCASE UNIQUE)");
      for (String value : List.of("a\0b", "a\0bcd", "a\0bcde", "\0bcd", "b")) {
        Jdbc.queryRows(connection, "INSERT INTO t VALUES (?) RETURNING v", value);
      }
    }
    assertThat(
            ProbeChecker.findMisses(
                SqliteFixture.openCatalog(directory, "tables: all"),
                _ ->
                    List.of(
                        ProbeChecker.createPatternDomain("", "a\0", false),
                        ProbeChecker.createPatternDomain("", "a\0b", false),
                        ProbeChecker.createPatternDomain("", "\0b", false))))
        .isEmpty();
  }
}
