package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;

import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

class ServerHierarchyTest extends ServerEngineFixture {
  private static final String SETTINGS = "tables: [unit]\nhierarchies: {unit: parent_id}";

  /** Some parents are missing, and some form cycles. */
  @Test
  void publishesTheAncestorsOfRandomParents() throws Exception {
    int[] parents = new Random(1).ints(120, 0, 130).toArray();
    Set<List<Long>> expected = new HashSet<>();
    for (int row = 0; row < parents.length; row++) {
      int ancestor = row;
      while (ancestor < parents.length && expected.add(List.of((long) row, (long) ancestor))) {
        ancestor = parents[ancestor];
      }
    }
    String sql = formatTable(parents);
    for (Catalog catalog :
        List.of(
            createCatalog("forest", sql, SETTINGS),
            SqliteFixture.createCatalog(
                Files.createDirectory(directory.resolve("sqlite")), sql, SETTINGS))) {
      Set<List<?>> pairs = new HashSet<>();
      catalog.scanTable(1, row -> pairs.add(row.toList().subList(0, 2)));
      assertThat(pairs).isEqualTo(expected);
    }
  }

  /** Each parent is stored in another spelling than its key, or is a placeholder for NULL. */
  @Test
  void walksThePublishedValues() throws Exception {
    int[] parents = new Random(2).ints(60, 0, 65).toArray();
    parents[1] = 0;
    for (boolean isText : new boolean[] {true, false}) {
      String prefix = isText ? "\u00fc" : "";
      Set<String> expected = new HashSet<>();
      StringJoiner rows = new StringJoiner(", ");
      for (int row = 0; row < parents.length; row++) {
        rows.add(
            "('%s%d', '%s%d')".formatted(prefix, row, isText ? "u\u0308" : "00", parents[row]));
        int ancestor = row;
        while (ancestor < parents.length
            && expected.add("[%s%d, %s%d]".formatted(prefix, row, prefix, ancestor))
            && parents[ancestor] != 0) {
          ancestor = parents[ancestor];
        }
      }
      String sql =
          "CREATE TABLE unit (id VARCHAR(9), parent_id VARCHAR(9)); INSERT INTO unit VALUES "
              + rows;
      String settings =
          SETTINGS
              + "\nprimary_keys: {unit: id}\nnull_values: {unit.parent_id: ['%s0']}\n"
                  .formatted(prefix)
              + (isText ? "" : "types: {unit.id: integer, unit.parent_id: integer}");
      for (Catalog catalog :
          List.of(
              createCatalog("spelled_" + isText, sql, settings),
              SqliteFixture.createCatalog(directory.resolve("sqlite_" + isText), sql, settings))) {
        assertThat(SqliteFixture.scanRows(catalog, 1))
            .containsExactlyInAnyOrderElementsOf(expected);
        Task task =
            createTask(
                catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(1, 0, 1)), 0, 1));
        try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
          assertThat(formatRows(runTask(evaluator, task))).hasSameElementsAs(expected);
        }
      }
    }
  }

  @Test
  void parentWithoutAForeignKeyIsReadInTheTypeOfTheKey() throws Exception {
    // PostgreSQL compares no text with an integer, and so has no such hierarchy.
    assumeFalse(isPostgres());
    for (boolean hasTextKey : new boolean[] {true, false}) {
      String sql =
          "CREATE TABLE unit (id %s PRIMARY KEY, parent_id %s); INSERT INTO unit VALUES (1, NULL), (2, 1)"
              .formatted(
                  hasTextKey ? "VARCHAR(9)" : "INTEGER", hasTextKey ? "INTEGER" : "VARCHAR(9)");
      for (Catalog catalog :
          List.of(
              createCatalog("types_" + hasTextKey, sql, SETTINGS),
              SqliteFixture.createCatalog(
                  directory.resolve("sqlite_" + hasTextKey), sql, SETTINGS))) {
        assertThat(SqliteFixture.scanRows(catalog, 1))
            .containsExactlyInAnyOrder("[1, 1]", "[2, 2]", "[2, 1]");
      }
    }
  }

  @Test
  void parentWithoutAForeignKeyMatchesUnderTheCollationOfTheKey() throws Exception {
    assumeFalse(isPostgres());
    String sql =
        "CREATE TABLE unit (id %1$s PRIMARY KEY, parent_id %1$s); INSERT INTO unit VALUES ('A', NULL), ('B', 'a')";
    for (Catalog catalog :
        List.of(
            createCatalog(
                "collated", sql.formatted("VARCHAR(9) COLLATE utf8mb4_general_ci"), SETTINGS),
            SqliteFixture.createCatalog(
                directory.resolve("sqlite"), sql.formatted("TEXT COLLATE NOCASE"), SETTINGS))) {
      assertThat(SqliteFixture.scanRows(catalog, 1))
          .containsExactlyInAnyOrder("[A, A]", "[B, B]", "[B, A]");
    }
  }

  private static String formatTable(int[] parents) {
    StringJoiner rows = new StringJoiner(", ");
    for (int row = 0; row < parents.length; row++) {
      rows.add("(" + row + ", " + parents[row] + ")");
    }
    return "CREATE TABLE unit (id INTEGER PRIMARY KEY, parent_id INTEGER); INSERT INTO unit VALUES "
        + rows;
  }
}
