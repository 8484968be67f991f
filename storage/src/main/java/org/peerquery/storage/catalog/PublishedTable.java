package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Row;

/**
 * The table at {@code index} in the layout, and how to read it.
 *
 * @param isVolatile whether its rows can change without a commit that the peer detects, as those of
 *     a view that reads the clock do. Nothing of such a table is cached.
 * @param digestsBySourceSql the {@linkplain SchemaReader#getTableDigest hash} of this table and of
 *     each parent from which a column is read, by its {@code fromSql}
 * @param keyMonitors one for each way in which a column of the primary key can stop being unique
 * @param textKey the columns of the database's primary key, if a {@link NormalFormMonitor} applies
 * @param spellingChecks those whose map applies to one of its columns
 * @param hierarchy if not null, the rows come from an {@link AncestorCursor} on this source
 */
public record PublishedTable(
    int index,
    boolean isVolatile,
    String fromSql,
    List<PublishedColumn> columns,
    List<String> signature,
    Map<String, Long> digestsBySourceSql,
    List<KeyMonitor> keyMonitors,
    List<Integer> textKey,
    List<SpellingCheck> spellingChecks,
    AncestorCursor.@Nullable Source hierarchy) {
  /**
   * Of two rows whose different keys read alike in {@code column}, at least one has another value
   * in {@code expected}. So a reader needs the {@link Schema.KeyCheck} only for such a row.
   */
  public record KeyMonitor(int column, StoredColumn expected) {}

  public PublishedTable(
      int index,
      boolean isVolatile,
      String fromSql,
      List<PublishedColumn> columns,
      List<String> signature) {
    this(
        index,
        isVolatile,
        fromSql,
        columns,
        signature,
        Map.of(fromSql, 0L),
        List.of(),
        List.of(),
        List.of(),
        null);
  }

  /**
   * Returns this table with the map of {@code check}, whose queries read {@code sourceTables}. So
   * they are locked and compared with it, and it is volatile if one of them is.
   */
  PublishedTable withSpellingCheck(SpellingCheck check, List<PublishedTable> sourceTables) {
    List<PublishedColumn> mappedColumns = new ArrayList<>(columns);
    for (ColumnId id : check.listMappedColumns()) {
      if (id.tableIndex() == index) {
        mappedColumns.set(
            id.columnIndex(),
            columns.get(id.columnIndex()).withSpellings(check.resolution().spellings()));
      }
    }
    Map<String, Long> digests = new HashMap<>(digestsBySourceSql);
    sourceTables.forEach(source -> digests.putAll(source.digestsBySourceSql));
    return new PublishedTable(
        index,
        isVolatile || sourceTables.stream().anyMatch(PublishedTable::isVolatile),
        fromSql,
        List.copyOf(mappedColumns),
        signature,
        Map.copyOf(digests),
        keyMonitors,
        textKey,
        Stream.concat(spellingChecks.stream(), Stream.of(check)).toList(),
        hierarchy);
  }

  /**
   * Returns the column index under which a {@code Cursor} reads the expected value of the {@link
   * KeyMonitor} at {@code monitorIndex}. Those follow the index of the record column.
   */
  public int getMonitorColumn(int monitorIndex) {
    return columns.size() + 1 + monitorIndex;
  }

  /** Returns {@code readColumns} and the {@linkplain #getMonitorColumn monitors} of those. */
  public BitSet addMonitorColumns(BitSet readColumns) {
    if (keyMonitors.isEmpty()) {
      return readColumns;
    }
    BitSet selectedColumns = (BitSet) readColumns.clone();
    for (int monitorIndex = 0; monitorIndex < keyMonitors.size(); monitorIndex++) {
      if (readColumns.get(keyMonitors.get(monitorIndex).column())) {
        selectedColumns.set(getMonitorColumn(monitorIndex));
      }
    }
    return selectedColumns;
  }

  /** {@code column} is the index of a published column, or a {@link #getMonitorColumn}. */
  public StoredColumn getStoredColumn(int column) {
    return column < columns.size()
        ? columns.get(column).stored()
        : keyMonitors.get(column - getMonitorColumn(0)).expected();
  }

  /**
   * Returns {@code SELECT ... FROM ...} for the given columns, in their order. The one after the
   * last is SQLite's row id.
   */
  public String formatSelect(BitSet selectedColumns) {
    StringJoiner expressions = new StringJoiner(", ").setEmptyValue("1");
    for (int column = selectedColumns.nextSetBit(0);
        column >= 0;
        column = selectedColumns.nextSetBit(column + 1)) {
      // Without an alias, PostgreSQL's ORDER BY would take the column's name to mean its text.
      expressions.add(
          (column == columns.size() ? fromSql + "._rowid_" : getStoredColumn(column).readSql())
              + " AS peerquery_cell");
    }
    return "SELECT " + expressions + " FROM " + fromSql;
  }

  /** Converts in place the cells that a {@code Cursor} read from all columns. */
  public Row convertRow(@Nullable Object[] cells) {
    for (int column = 0; column < cells.length; column++) {
      cells[column] = columns.get(column).convertValue(cells[column]);
    }
    return new Row(cells);
  }

  /**
   * Adds 1 to {@code counts} at each column that loses its value in the unconverted {@code cells}.
   */
  void countLostValues(@Nullable Object[] cells, long[] counts) {
    for (int column = 0; column < cells.length; column++) {
      Object cell = cells[column];
      if (cell != null && columns.get(column).losesValue(cell)) {
        counts[column]++;
      }
    }
  }

  /** Returns each column's zero-based index in the result of {@link #formatSelect}. */
  public static int[] mapResultIndexes(BitSet selectedColumns) {
    int[] indexes = new int[selectedColumns.length()];
    for (int column = 0, count = 0; column < indexes.length; column++) {
      indexes[column] = selectedColumns.get(column) ? count++ : -1;
    }
    return indexes;
  }
}
