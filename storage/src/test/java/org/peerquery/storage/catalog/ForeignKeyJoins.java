package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.peerquery.storage.SqliteFixture.scanRows;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;
import static org.peerquery.storage.Subqueries.selectValue;

import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Selection;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.scheduler.DatabaseEvaluator;

/** Joins the tables {@code child (name, key)} and {@code parent (name, key)} of a catalog. */
final class ForeignKeyJoins {
  private ForeignKeyJoins() {}

  /**
   * Requires the rows (child name, parent name, key) from a scan, and each of them from a lookup of
   * each of its cells, which probes the key's index on either side.
   */
  static void assertJoinedRows(Catalog catalog, String... expectedRows) {
    int parentIndex = catalog.getLayout().tables().size() - 1;
    Goal goal = createGoal(List.of(createAtom(0, 0, 2), createAtom(parentIndex, 1, 2)), 0, 1, 2);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      var result = runTask(evaluator, createTask(catalog.getLayout(), selectAll(), goal));
      assertThat(formatRows(result)).containsExactlyInAnyOrder(expectedRows);
      for (Row row : result.rows()) {
        for (int column = 0; column < row.size(); column++) {
          Selection selection = selectValue(column, row.get(column));
          assertThat(
                  formatRows(runTask(evaluator, createTask(catalog.getLayout(), selection, goal))))
              .contains(row.toString());
        }
      }
    }
  }

  /**
   * Requires that the first table, of two columns, has a primary key until {@code change}, and that
   * no subquery that was planned with that key is answered afterwards.
   */
  static void assertKeyEndsBeforeASubquery(Catalog catalog, ThrowingCallable change) {
    Layout layout = catalog.refreshLayout();
    assertThat(layout.tables().getFirst().primaryKey()).hasSize(2);
    Goal goal = createGoal(List.of(createAtom(0, 0, 1)), 0, 1);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(runTask(evaluator, createTask(layout, selectValue(1, 1L), goal)).rows())
          .hasSize(1);
      assertThatCode(change).doesNotThrowAnyException();
      assertThat(runTask(evaluator, createTask(layout, selectValue(1, 1L), goal)).failure())
          .isEqualTo(UnreachedReason.LAYOUT_CHANGED);
    }
    assertThat(catalog.getLayout().tables().getFirst().primaryKey()).isEmpty();
  }

  /**
   * Requires that after {@code change}, which makes two keys with 1 in the second column of the
   * first table read alike, the lookup of its row with 3 runs no key check, which would end the
   * key. A lookup of the records with 1 must run it.
   */
  static void assertOnlyAmbiguousRowsCheckTheKey(Catalog catalog, ThrowingCallable change) {
    Layout layout = catalog.refreshLayout();
    Goal keyGoal = createGoal(List.of(createAtom(0, 0, 1)), 0, 1);
    Goal recordGoal = createGoal(List.of(createAtom(0, Subqueries.UNUSED, 1, 0)), 0, 1);
    assertThatCode(change).doesNotThrowAnyException();
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (Goal goal : List.of(keyGoal, recordGoal)) {
        assertThat(runTask(evaluator, createTask(layout, selectValue(1, 3L), goal)).rows())
            .hasSize(1);
      }
      assertThat(runTask(evaluator, createTask(layout, selectValue(1, 1L), recordGoal)).failure())
          .isEqualTo(UnreachedReason.LAYOUT_CHANGED);
    }
    assertThat(catalog.getLayout().tables().getFirst().primaryKey()).isEmpty();
  }

  /** Returns a hierarchy, and a column in two foreign keys, whose spellings all differ. */
  static String formatCompositeKeys(String type) {
    return """
        CREATE TABLE a (fonds %1$s, num INT, parent_num INT, PRIMARY KEY (fonds, num), FOREIGN KEY (fonds, parent_num) REFERENCES a (fonds, num));
        CREATE TABLE b (fonds %1$s, num INT, PRIMARY KEY (fonds, num)); CREATE TABLE c (fonds %1$s, num INT, PRIMARY KEY (fonds, num));
        CREATE TABLE d (fonds %1$s, b_num INT, c_num INT,
          FOREIGN KEY (fonds, b_num) REFERENCES b (fonds, num), FOREIGN KEY (fonds, c_num) REFERENCES c (fonds, num));
        INSERT INTO a VALUES ('StA', 1, NULL), ('STA', 2, 1), ('STA', 3, 2);
        INSERT INTO b VALUES ('StA', 1); INSERT INTO c VALUES ('STA', 1), ('UB', 1);
        INSERT INTO d VALUES ('sta', 1, 1), ('ub', NULL, 1)
        """
        .formatted(type);
  }

  /** Requires one spelling in the linked rows of {@link #formatCompositeKeys}. */
  static void assertCompositeKeysJoin(Catalog catalog) {
    assertThat(scanRows(catalog, 0))
        .containsExactlyInAnyOrder("[StA, 1, null]", "[StA, 2, 1]", "[StA, 3, 2]");
    assertThat(scanRows(catalog, 1)).containsExactly("[StA, 1]");
    assertThat(scanRows(catalog, 2)).containsExactlyInAnyOrder("[StA, 1]", "[UB, 1]");
    assertThat(scanRows(catalog, 3)).containsExactlyInAnyOrder("[StA, 1, 1]", "[UB, null, 1]");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      Goal goal = createGoal(List.of(createAtom(2, 0, 1)), 0, 1);
      assertThat(
              formatRows(
                  runTask(evaluator, createTask(catalog.getLayout(), selectValue(0, "StA"), goal))))
          .containsExactly("[StA, 1]");
    }
  }

  static String formatTables(String childType, String parentType) {
    return """
        CREATE TABLE parent (name VARCHAR(9) UNIQUE, code %s PRIMARY KEY);
        CREATE TABLE child (name VARCHAR(9) UNIQUE, code %s, FOREIGN KEY (code) REFERENCES parent (code));
        CREATE INDEX child_code ON child (code);
        """
        .formatted(parentType, childType);
  }

  static String formatKeysToOneTable(String keyType) {
    return """
        CREATE TABLE person (fonds %1$s, num INT, PRIMARY KEY (fonds, num));
        CREATE TABLE letter (fonds %1$s, sender_num INT, recipient_num INT,
          FOREIGN KEY (fonds, sender_num) REFERENCES person (fonds, num),
          FOREIGN KEY (fonds, recipient_num) REFERENCES person (fonds, num));
        INSERT INTO person VALUES ('StA', 1), ('STA', 2), ('other', 1);
        INSERT INTO letter VALUES ('sta', 1, 2), ('STA', 2, 1)
        """
        .formatted(keyType);
  }

  static void assertKeysToOneTableJoin(Catalog catalog) throws Exception {
    assertThat(scanRows(catalog, 0)).containsExactlyInAnyOrder("[StA, 1, 2]", "[StA, 2, 1]");
    assertThat(scanRows(catalog, 1))
        .containsExactlyInAnyOrder("[StA, 1]", "[StA, 2]", "[other, 1]");
  }
}
