package org.peerquery.storage.operator;

import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.catalog.Storage;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbeMethod;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;

/** Selects all columns of a table, and computes its {@link Records record column} from them. */
final class RecordCursor implements Cursor, Records.RowFinder<SQLException>, Records.RowNumbering {
  /** No engine can test it, so it is never probed. */
  static final PublishedColumn RECORD_COLUMN =
      new PublishedColumn(
          new StoredColumn(
              "#record", ValueType.TEXT, Storage.OTHER, "NULL", "NULL", "?", false, false),
          ValueType.TEXT,
          Set.of(),
          ProbeMethod.NONE);

  private final Session session;
  private final Schema schema;
  private final PublishedTable table;
  private final WorkBudget budget;
  private final Cursor cursor;
  private final ProbeRowNumbering numbering;
  private final Probe probe;

  /** The stored cell in the column of {@code probe}, if the current row has no key. */
  private @Nullable Object probedCell;

  /** The current row's record cell, once it was read. A row must be numbered only once. */
  private @Nullable String recordCell;

  RecordCursor(
      Session session,
      Schema schema,
      int tableIndex,
      Probe probe,
      ProbeRowNumbering numbering,
      WorkBudget budget)
      throws SQLException {
    this.session = session;
    this.schema = schema;
    this.table = schema.tables().get(tableIndex);
    this.budget = budget;
    this.numbering = numbering;
    this.probe = probe;
    numbering.beginProbe();
    cursor =
        session.openCursor(
            table, table.addMonitorColumns(TableScan.selectAllColumns(table)), probe);
  }

  /** Returns {@code table}, and the tables from which its rows can take their records. */
  static List<PublishedTable> listSourceTables(Schema schema, PublishedTable table) {
    List<PublishedTable> tables = new ArrayList<>(List.of(table));
    for (ColumnId parent = Records.findParentKey(schema.layout(), table.index());
        parent != null && !tables.contains(schema.tables().get(parent.tableIndex()));
        parent = Records.findParentKey(schema.layout(), parent.tableIndex())) {
      tables.add(schema.tables().get(parent.tableIndex()));
    }
    return tables;
  }

  @Override
  public boolean advanceRow() throws SQLException {
    recordCell = null;
    return cursor.advanceRow();
  }

  @Override
  public @Nullable Object readValue(int column) throws SQLException {
    if (column != table.columns().size()) {
      return cursor.readValue(column);
    }
    if (recordCell == null) {
      Row owner = readOwner(cursor, table);
      probedCell =
          Records.lacksKey(schema.layout().tables().get(table.index()), owner)
              ? cursor.readValue(probe.column())
              : null;
      try {
        recordCell = Records.formatRecord(schema.layout(), table.index(), owner, this, this);
      } catch (UncheckedIOException e) {
        throw new SQLException(
            "cannot write a temporary file in java.io.tmpdir: " + e.getMessage(), e);
      }
    }
    return recordCell;
  }

  @Override
  public void close() throws SQLException {
    cursor.close();
  }

  /** An ordered probe can repeat a row, and may omit rows. So it gives only the first record. */
  @Override
  public int assignOrdinal(byte[] digest) {
    return probe.isOrdered() ? 1 : numbering.assignOrdinal(digest, probedCell);
  }

  @Override
  public @Nullable Row findRow(ColumnId key, Object value) throws SQLException {
    PublishedTable parent = schema.tables().get(key.tableIndex());
    BitSet columns = TableScan.selectAllColumns(parent);
    for (Probe probe :
        ProbePlanner.planLookup(
            parent.columns().get(key.columnIndex()), key.columnIndex(), value)) {
      try (Cursor candidates = session.openCursor(parent, columns, probe)) {
        while (candidates.advanceRow()) {
          budget.chargeRows(1);
          if (value.equals(readCell(candidates, parent, key.columnIndex()))) {
            return readOwner(candidates, parent);
          }
        }
      }
    }
    return null;
  }

  /** Returns the cells that name the row's record: all if it lacks a key. The others are NULL. */
  private Row readOwner(Cursor source, PublishedTable owner) throws SQLException {
    Table layout = schema.layout().tables().get(owner.index());
    @Nullable Object[] cells = new Object[owner.columns().size()];
    List<Integer> key = layout.getRecordKey();
    boolean lacksKey = key.isEmpty();
    for (int index = 0; index < key.size(); index++) {
      int column = key.get(index);
      cells[column] = readCell(source, owner, column);
      lacksKey |= cells[column] == null;
    }
    String link = layout.linkTemplate();
    int braceIndex = link == null ? 0 : link.indexOf('{');
    for (int column = 0; (lacksKey || link != null) && column < cells.length; column++) {
      if (lacksKey
          || (link != null && link.indexOf(layout.columns().get(column).name(), braceIndex) >= 0)) {
        cells[column] = readCell(source, owner, column);
      }
    }
    return new Row(cells);
  }

  private static @Nullable Object readCell(Cursor source, PublishedTable owner, int column)
      throws SQLException {
    return owner.columns().get(column).convertValue(source.readValue(column));
  }
}
