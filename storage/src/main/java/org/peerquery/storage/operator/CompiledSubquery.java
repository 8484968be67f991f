package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Goal;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/** A subquery that was checked against a schema. Used by one thread. */
public final class CompiledSubquery {
  private static final int MAX_PARTS = 512;
  private static final int MAX_SLOTS = 8192;

  private final MergedSubquery merged;
  private final Schema publishedSchema;

  /** With the record columns, if an atom reads one. */
  private final Schema schema;

  private final int[] partCounts;
  private final @Nullable CompiledGoal[] goals;
  private final @Nullable BitSet[] columnsByTable;

  /** Throws {@code MALFORMED_MESSAGE} if {@code merged} reads anything that is not published. */
  public CompiledSubquery(MergedSubquery merged, Schema schema) {
    this.merged = merged;
    this.publishedSchema = schema;
    this.schema = readsRecords(merged, schema) ? RecordCursor.appendRecordColumns(schema) : schema;
    this.partCounts = new int[merged.goals().length];
    this.goals = new CompiledGoal[partCounts.length];
    this.columnsByTable = new BitSet[schema.tables().size()];
    for (Atom atom : merged.atoms()) {
      addAtom(atom);
    }
    for (int index = 0; index < partCounts.length; index++) {
      partCounts[index] = countParts(merged.goals()[index]);
    }
  }

  private static boolean readsRecords(MergedSubquery merged, Schema schema) {
    for (Atom atom : merged.atoms()) {
      if (atom.getTableIndex() < schema.tables().size()
          && atom.getWidth() > schema.tables().get(atom.getTableIndex()).columns().size()) {
        return true;
      }
    }
    return false;
  }

  static void checkSubquery(boolean condition, String problem) {
    if (!condition) {
      throw new PeerQueryException(ErrorCode.MALFORMED_MESSAGE, "invalid subquery: " + problem);
    }
  }

  Schema getSchema() {
    return schema;
  }

  /** Returns the tables that any atom reads, and those that its records come from. */
  public List<PublishedTable> listTables() {
    List<PublishedTable> tables = new ArrayList<>();
    for (PublishedTable table : publishedSchema.tables()) {
      if (columnsByTable[table.index()] != null) {
        tables.addAll(
            readsRecord(table.index())
                ? RecordCursor.listSourceTables(publishedSchema, table)
                : List.of(table));
      }
    }
    return tables;
  }

  /** Opens the rows of {@code probe}, with the {@link #getUsedColumns used columns}. */
  Cursor openCursor(Session session, int tableIndex, Probe probe, WorkBudget budget)
      throws SQLException {
    return readsRecord(tableIndex)
        ? new RecordCursor(session, publishedSchema, tableIndex, probe, budget)
        : session.openCursor(
            publishedSchema.tables().get(tableIndex), getUsedColumns(tableIndex), probe);
  }

  private boolean readsRecord(int tableIndex) {
    return getUsedColumns(tableIndex)
        .get(publishedSchema.tables().get(tableIndex).columns().size());
  }

  MergedSubquery getMergedGoals() {
    return merged;
  }

  /** Extracts the goal on first use, because only block joins need it. */
  CompiledGoal getGoal(int index) {
    CompiledGoal compiled = goals[index];
    if (compiled == null) {
      Goal goal = merged.extractGoal(index);
      checkSubquery(
          goal.variableCount() + goal.columnCount() <= MAX_SLOTS, "a goal exceeds the size limit");
      compiled = new CompiledGoal(goal, schema, partCounts[index]);
      goals[index] = compiled;
    }
    return compiled;
  }

  /**
   * Returns the columns that any atom reads from the table, so that all goals can share its rows.
   */
  BitSet getUsedColumns(int tableIndex) {
    return Objects.requireNonNull(columnsByTable[tableIndex]);
  }

  private void addAtom(Atom atom) {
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

  private int countParts(int[] goal) {
    long partCount = merged.parts()[goal[0]].atoms().length + goal.length - 1;
    for (int index = 1; index < goal.length; index++) {
      for (int alternative : merged.groups()[goal[index]]) {
        partCount += merged.parts()[alternative].atoms().length;
      }
    }
    checkSubquery(partCount <= MAX_PARTS, "a goal exceeds the size limit");
    return (int) partCount;
  }
}
