package org.peerquery.storage;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.storage.catalog.Catalog;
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
}
