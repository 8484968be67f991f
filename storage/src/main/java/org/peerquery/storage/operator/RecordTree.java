package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.Row;

/**
 * The plan of a record fetch. Each goal but the anchor's extends another by one atom, and outputs
 * only that atom's cells. So its rows follow from the other's result, with one lookup for each
 * distinct key. Immutable once {@link RecordTreePlanner} has returned it.
 *
 * @param start null unless the locator tests one stored column, from which a chain of lookups leads
 *     to {@code anchor}
 */
record RecordTree(int anchorGoal, Node anchor, @Nullable Start start) {
  static final int NO_COLUMN = -1;

  record Start(int tableIndex, int column, Node node) {}

  /** The equality of a stored column with a column of the parent node's rows. */
  record Equality(int column, int parentColumn) {}

  record Check(int column, Domain domain) {}

  /** A lookup that {@code nodes} share. The first equality has an index. */
  record Join(int tableIndex, List<Equality> equalities, List<Node> nodes) {}

  /** The rows of one atom. Those of a goal are result rows, and those of a locator stored rows. */
  static final class Node {
    final List<Check> checks = new ArrayList<>(0);
    final List<Join> joins = new ArrayList<>(0);

    /** By result column, the stored column or {@link #NO_COLUMN}. Null in a locator. */
    int @Nullable [] sourceColumns;

    @Nullable Object[] constants = {};

    /** Returns null if {@code stored} fails a check. */
    @Nullable Row projectRow(Row stored) {
      for (int index = 0; index < checks.size(); index++) {
        Check check = checks.get(index);
        if (!check.domain.contains(stored.get(check.column))) {
          return null;
        }
      }
      if (sourceColumns == null) {
        return stored;
      }
      @Nullable Object[] cells = new Object[constants.length];
      for (int column = 0; column < cells.length; column++) {
        int source = sourceColumns[column];
        cells[column] = source == NO_COLUMN ? constants[column] : stored.get(source);
      }
      return new Row(cells);
    }
  }
}
