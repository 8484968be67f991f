package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;
import static org.peerquery.storage.Subqueries.selectValue;

import java.util.List;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Selection;
import org.peerquery.model.Row;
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

  static String formatTables(String childType, String parentType) {
    return """
        CREATE TABLE parent (name VARCHAR(9) UNIQUE, code %s PRIMARY KEY);
        CREATE TABLE child (name VARCHAR(9) UNIQUE, code %s, FOREIGN KEY (code) REFERENCES parent (code));
        CREATE INDEX child_code ON child (code);
        """
        .formatted(parentType, childType);
  }
}
