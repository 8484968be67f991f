package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.storage.catalog.NormalFormMonitor;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.snapshot.RowArrays;
import org.peerquery.storage.snapshot.WordProbes;

/** Runs the SQL of one task on an open snapshot, and converts its rows. */
public final class TableReader {
  /** Throws if the primary key of {@code table} is not unique in the open snapshot. */
  public interface KeyVerifier {
    void verifyKey(PublishedTable table) throws SQLException;
  }

  /** May throw to end the evaluation. */
  interface RowCountListener {
    void handleRowCount() throws SQLException;
  }

  private final Session session;
  private final Schema schema;
  private final IntFunction<BitSet> columnsByTable;
  private final WorkBudget budget;
  private final WordDictionaries dictionaries;
  private final ValueIndexes valueIndexes;
  private final KeyVerifier keyVerifier;
  private final BitSet verifiedTables = new BitSet();
  private @Nullable NormalFormMonitor normalFormMonitor;
  private int executionCount;
  private RowCountListener rowCountListener = () -> {};

  /** The rows until {@link #rowCountListener} runs. */
  private long remainingRowCount;

  /** {@code columnsByTable} must include those that the subquery uses, and must not change. */
  public TableReader(
      Session session,
      Schema schema,
      IntFunction<BitSet> columnsByTable,
      WorkBudget budget,
      WordDictionaries dictionaries,
      ValueIndexes valueIndexes,
      KeyVerifier keyVerifier) {
    this.valueIndexes = valueIndexes;
    this.keyVerifier = keyVerifier;
    this.dictionaries = dictionaries;
    this.session = session;
    this.schema = schema;
    this.columnsByTable = columnsByTable;
    this.budget = budget;
  }

  /** Returns the tables that {@code subquery} reads, and those that its records come from. */
  public static List<PublishedTable> listTables(CompiledSubquery subquery, Schema schema) {
    List<PublishedTable> tables = new ArrayList<>();
    for (PublishedTable table : schema.tables()) {
      if (subquery.readsTable(table.index())) {
        tables.add(table);
        tables.addAll(listIndirectSources(subquery, schema, table));
      }
    }
    return tables;
  }

  /** Returns whether {@code subquery} can read columns of {@code source} that it does not name. */
  public static boolean readsIndirectly(
      CompiledSubquery subquery, Schema schema, PublishedTable source) {
    return schema.tables().stream()
        .filter(table -> subquery.readsTable(table.index()))
        .flatMap(table -> listIndirectSources(subquery, schema, table).stream())
        .anyMatch(table -> table.index() == source.index());
  }

  /** Returns the tables from which the records or the pairs of {@code table} are computed. */
  private static List<PublishedTable> listIndirectSources(
      CompiledSubquery subquery, Schema schema, PublishedTable table) {
    List<PublishedTable> sources = new ArrayList<>();
    if (subquery.getUsedColumns(table.index()).get(table.columns().size())) {
      sources.addAll(RecordCursor.listSourceTables(schema, table));
    }
    if (table.hierarchy() != null) {
      sources.add(table.hierarchy().table());
    }
    return sources;
  }

  /** Passes each row whose whole key or record is read to {@code monitor}. */
  public void setNormalFormMonitor(NormalFormMonitor monitor) {
    normalFormMonitor = monitor;
  }

  public int getExecutionCount() {
    return executionCount;
  }

  Schema getSchema() {
    return schema;
  }

  /** See {@link Session#findRowArrays}. */
  @Nullable RowArrays findRowArrays() {
    return session.findRowArrays();
  }

  /** Runs {@code listener} once {@link #readRow} has been called another {@code rowCount} times. */
  void watchRowCount(long rowCount, RowCountListener listener) {
    remainingRowCount = rowCount;
    rowCountListener = listener;
  }

  boolean isEmbedded() {
    return session.isEmbedded();
  }

  public BitSet getReadColumns(int tableIndex) {
    return columnsByTable.apply(tableIndex);
  }

  PublishedColumn getColumn(int tableIndex, int column) {
    List<PublishedColumn> columns = schema.tables().get(tableIndex).columns();
    return column < columns.size() ? columns.get(column) : RecordCursor.RECORD_COLUMN;
  }

  /** Plans a scan if {@code path} is null. */
  List<Probe> planProbes(int tableIndex, @Nullable AccessPath path) throws SQLException {
    if (path == null) {
      return List.of(Probe.SCAN);
    }
    List<Probe> probes =
        dictionaries.planProbes(
            session, schema.tables().get(tableIndex), path.column(), path.domain(), budget);
    return probes != null
        ? probes
        : ProbePlanner.planProbes(
            getColumn(tableIndex, path.column()), path.column(), path.domain());
  }

  /** See {@link ValueIndexes#findRows}. */
  @Nullable RowIdProbes searchValues(int tableIndex, ValueSearch search) throws SQLException {
    return valueIndexes.findRows(session, schema.tables().get(tableIndex), search, budget);
  }

  /** Opens a cursor without columns, which SQLite serves from the index alone. */
  Cursor openIndexCursor(int tableIndex, Probe probe) throws SQLException {
    budget.chargeRows(4 + probe.parameters().size());
    executionCount++;
    return session.openCursor(schema.tables().get(tableIndex), new BitSet(), probe);
  }

  /**
   * Returns the ids of a snapshot's rows on {@code path}, and unless {@code isExact}, of others.
   * Returns null if the probes find more than {@code maxCount}.
   */
  @Nullable BitSet findRowIds(int tableIndex, AccessPath path, boolean isExact, long maxCount)
      throws SQLException {
    BitSet rowIds = new BitSet();
    long count = 0;
    for (Probe probe : planProbes(tableIndex, path)) {
      Probe inexactRows = isExact ? WordProbes.findInexactRows(probe, path.domain()) : null;
      count +=
          testRows(
              tableIndex,
              probe,
              isExact && inexactRows == null ? path : null,
              rowIds,
              maxCount - count);
      if (count > maxCount) {
        return null;
      }
      if (inexactRows != null) {
        var _ = testRows(tableIndex, inexactRows, path, rowIds, Long.MAX_VALUE);
      }
    }
    return rowIds;
  }

  /**
   * Sets the bit of each row of {@code probe}, to whether it is on {@code path} if there is one.
   * Returns the number of rows, and stops once that exceeds {@code maxCount}.
   */
  private long testRows(
      int tableIndex, Probe probe, @Nullable AccessPath path, BitSet rowIds, long maxCount)
      throws SQLException {
    PublishedTable table = schema.tables().get(tableIndex);
    int rowIdColumn = table.columns().size();
    BitSet columns = new BitSet();
    columns.set(rowIdColumn);
    columns.set(path == null ? rowIdColumn : path.column());
    executionCount++;
    long count = 0;
    try (Cursor cursor = session.openCursor(table, columns, probe)) {
      for (; count <= maxCount && cursor.advanceRow(); count++) {
        rowIds.set(
            Math.toIntExact((Long) Objects.requireNonNull(cursor.readValue(rowIdColumn))),
            path == null || path.domain().contains(readCell(cursor, tableIndex, path.column())));
      }
    }
    return count;
  }

  /** Passes {@code visitor} the stored {@code columns} of a snapshot's rows, in their order. */
  void visitRows(int tableIndex, int[] rowIds, BitSet columns, Consumer<Row> visitor)
      throws SQLException {
    for (int start = 0; start < rowIds.length; start += RowIdProbes.ROWS_PER_PROBE) {
      int end = Math.min(rowIds.length, start + RowIdProbes.ROWS_PER_PROBE);
      Probe probe = RowIdProbes.createProbe(Arrays.stream(rowIds, start, end));
      executionCount++;
      try (Cursor cursor = session.openCursor(schema.tables().get(tableIndex), columns, probe)) {
        while (cursor.advanceRow()) {
          @Nullable Object[] cells = new Object[columns.length()];
          for (int column = 0; column < cells.length; column++) {
            cells[column] = columns.get(column) ? readCell(cursor, tableIndex, column) : null;
          }
          visitor.accept(new Row(cells));
        }
      }
    }
  }

  Cursor openCursor(int tableIndex, Probe probe, ProbeRowNumbering numbering) throws SQLException {
    budget.chargeRows(4 + probe.parameters().size());
    executionCount++;
    PublishedTable table = schema.tables().get(tableIndex);
    BitSet columns = getReadColumns(tableIndex);
    return columns.get(table.columns().size())
        ? new RecordCursor(session, schema, tableIndex, probe, numbering, budget)
        : session.openCursor(table, table.addMonitorColumns(columns), probe);
  }

  /**
   * Converts the cursor's row, or returns null if a probe returned it although it is not on {@code
   * path}.
   */
  @Nullable Row readRow(Cursor cursor, int tableIndex, @Nullable AccessPath path)
      throws SQLException {
    budget.chargeRows(1);
    if (--remainingRowCount == 0) {
      rowCountListener.handleRowCount();
    }
    int pathColumn = path == null ? -1 : path.column();
    Object pathValue = path == null ? null : readCell(cursor, tableIndex, pathColumn);
    if (path != null && !path.domain().contains(pathValue)) {
      return null;
    }
    BitSet columns = getReadColumns(tableIndex);
    @Nullable Object[] cells = new Object[columns.length()];
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      cells[column] = column == pathColumn ? pathValue : readCell(cursor, tableIndex, column);
    }
    monitorKey(cursor, schema.tables().get(tableIndex), columns);
    return new Row(cells);
  }

  /** Rows can merge only through a key column or a record that is among {@code columns}. */
  private void monitorKey(Cursor cursor, PublishedTable table, BitSet columns) throws SQLException {
    if (normalFormMonitor != null && readsTextKey(table, columns)) {
      normalFormMonitor.addRow(table, cursor::readValue);
    }
    for (int index = 0;
        index < table.keyMonitors().size() && !verifiedTables.get(table.index());
        index++) {
      int column = table.keyMonitors().get(index).column();
      if ((columns.get(column) || columns.get(table.columns().size()))
          && !Objects.equals(
              cursor.readValue(column), cursor.readValue(table.getMonitorColumn(index)))) {
        keyVerifier.verifyKey(table);
        verifiedTables.set(table.index());
      }
    }
  }

  private static boolean readsTextKey(PublishedTable table, BitSet columns) {
    if (table.textKey().isEmpty()) {
      return false;
    }
    for (int column : table.textKey()) {
      if (!columns.get(column)) {
        return columns.get(table.columns().size());
      }
    }
    return true;
  }

  private @Nullable Object readCell(Cursor cursor, int tableIndex, int column) throws SQLException {
    Object stored = cursor.readValue(column);
    budget.chargeValue(stored);
    return getColumn(tableIndex, column).convertValue(stored);
  }
}
