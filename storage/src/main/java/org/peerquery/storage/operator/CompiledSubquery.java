package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Subquery;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;

/** A subquery that was checked against a schema. Used by one thread. */
public final class CompiledSubquery {
  private static final int MAX_PARTS = 512;
  private static final int MAX_SLOTS = 8192;

  private final Schema schema;
  private final List<CompiledGoal> goals = new ArrayList<>();
  private final @Nullable BitSet[] columnsByTable;
  private final int columnCount;

  /** Throws {@code MALFORMED_MESSAGE} if {@code subquery} reads anything that is not published. */
  public CompiledSubquery(Subquery subquery, Schema schema) {
    this.schema = schema;
    this.columnsByTable = new BitSet[schema.tables().size()];
    this.columnCount = subquery.goals().isEmpty() ? 0 : subquery.goals().get(0).columnCount();
    for (Goal goal : subquery.goals()) {
      int partCount = addAtoms(goal.required()) + goal.getGroupArrays().length;
      for (Conjunction[] group : goal.getGroupArrays()) {
        for (Conjunction alternative : group) {
          partCount += addAtoms(alternative);
        }
      }
      checkSubquery(
          partCount <= MAX_PARTS && goal.variableCount() + goal.columnCount() <= MAX_SLOTS,
          "a goal exceeds the size limit");
      checkSubquery(goal.columnCount() == columnCount, "its goals differ in column count");
      goals.add(new CompiledGoal(goal, schema, partCount));
    }
  }

  static void checkSubquery(boolean condition, String problem) {
    if (!condition) {
      throw new PeerQueryException(ErrorCode.MALFORMED_MESSAGE, "invalid subquery: " + problem);
    }
  }

  Schema getSchema() {
    return schema;
  }

  /** Returns the tables that any atom reads. */
  public List<PublishedTable> listTables() {
    return schema.tables().stream().filter(table -> columnsByTable[table.index()] != null).toList();
  }

  List<CompiledGoal> getGoals() {
    return goals;
  }

  int getColumnCount() {
    return columnCount;
  }

  /**
   * Returns the columns that any atom reads from the table, so that all goals can share its rows.
   */
  BitSet getUsedColumns(int tableIndex) {
    return Objects.requireNonNull(columnsByTable[tableIndex]);
  }

  private int addAtoms(Conjunction conjunction) {
    for (Atom atom : conjunction.getAtomArray()) {
      int tableIndex = atom.getTableIndex();
      checkSubquery(
          tableIndex < columnsByTable.length
              && atom.getWidth() <= schema.tables().get(tableIndex).columns().size(),
          "an atom is outside the published layout");
      if (columnsByTable[tableIndex] == null) {
        columnsByTable[tableIndex] = new BitSet();
      }
      for (int column = 0; column < atom.getWidth(); column++) {
        if (atom.getVariable(column) != Atom.UNUSED) {
          getUsedColumns(tableIndex).set(column);
        }
      }
    }
    return conjunction.getAtomArray().length;
  }
}
