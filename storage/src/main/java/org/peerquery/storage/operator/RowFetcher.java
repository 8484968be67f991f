package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.Row;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Lookup;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.operator.SharedRows.Read;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.summary.LookupCache;

/** Reads the tables for one task. Small results go to its {@link SharedRows}. */
final class RowFetcher {
  private final Session session;
  private final CompiledSubquery subquery;
  private final WorkBudget budget;
  private final SharedRows sharedRows = new SharedRows();
  private int executionCount;

  RowFetcher(Session session, CompiledSubquery subquery, WorkBudget budget) {
    this.session = session;
    this.subquery = subquery;
    this.budget = budget;
  }

  int getExecutionCount() {
    return executionCount;
  }

  /** Returns how many rows the task can use again without SQL. */
  long getSharedRowCount() {
    return sharedRows.getRowCount();
  }

  PublishedTable getTable(int tableIndex) {
    return subquery.getSchema().tables().get(tableIndex);
  }

  PublishedColumn getColumn(int tableIndex, int column) {
    return getTable(tableIndex).columns().get(column);
  }

  boolean isEmbedded() {
    return session.isEmbedded();
  }

  /** Returns the rows that have {@code key} in {@code column}, or null beyond {@code maxBytes}. */
  @Nullable List<Row> lookUpRows(int tableIndex, int column, Object key, int maxBytes)
      throws SQLException {
    Read read = new Read(tableIndex, column, key);
    List<Row> known = sharedRows.findRows(read);
    if (known != null || sharedRows.isKnownToExceed(read, maxBytes)) {
      return known;
    }
    PublishedTable table = getTable(tableIndex);
    LookupCache cache = table.isVolatile() ? null : session.findLookupCache();
    Lookup lookup = new Lookup(tableIndex, column, key, subquery.getUsedColumns(tableIndex));
    Lookup cached = cache == null ? null : cache.findLookup(lookup);
    Row[] rows = cached != null ? cached.getRows() : readKeyRows(table, column, key, maxBytes);
    if (rows == null) {
      sharedRows.recordExcess(read, maxBytes);
      return null;
    }
    if (cache != null && cached == null) {
      lookup.setRows(rows);
      cache.offerLookup(lookup);
    }
    known = Arrays.asList(rows);
    sharedRows.offerRows(read, known);
    return known;
  }

  private Row @Nullable [] readKeyRows(PublishedTable table, int column, Object key, int maxBytes)
      throws SQLException {
    List<Probe> probes = ProbePlanner.planLookup(table.columns().get(column), column, key);
    List<Row> rows = new ArrayList<>(2);
    long bytes = 0;
    for (int index = 0; index < probes.size(); index++) {
      try (Cursor cursor = openCursor(table, probes.get(index))) {
        while (cursor.advanceRow()) {
          Row row = Objects.requireNonNull(readRow(cursor, table, null));
          bytes += MemoryEstimates.estimateBytes(row);
          if (bytes > maxBytes) {
            return null;
          }
          if (key.equals(row.get(column))) {
            rows.add(row);
          }
        }
      }
    }
    return rows.toArray(new Row[rows.size()]);
  }

  /**
   * Opens the rows on {@code path}, or all rows if it is null. Buffers the first {@code
   * readAheadBytes}.
   */
  RowStream openRows(int tableIndex, @Nullable AccessPath path, int readAheadBytes)
      throws SQLException {
    List<Object> keys = path == null ? null : path.domain().getPoints();
    if (path != null && keys != null) {
      return openKeyRows(tableIndex, path, keys, readAheadBytes);
    }
    Read read = createRead(tableIndex, path);
    List<Row> known = sharedRows.findRows(read);
    if (known != null) {
      return RowStream.ofRows(this, getTable(tableIndex), known);
    }
    RowStream rows = openProbes(tableIndex, path, planProbes(tableIndex, path));
    if (readAheadBytes > 0 && rows.readAhead(readAheadBytes)) {
      sharedRows.offerRows(read, rows.getBufferedRows());
    }
    return rows;
  }

  /** Returns the rows on {@code path}, or null if they exceed {@code maxBytes}. */
  @Nullable List<Row> readFewRows(int tableIndex, AccessPath path, int maxBytes)
      throws SQLException {
    Read read = createRead(tableIndex, path);
    if (sharedRows.isKnownToExceed(read, maxBytes)) {
      return null;
    }
    try (RowStream rows = openRows(tableIndex, path, maxBytes)) {
      if (rows.isFullyBuffered()) {
        return rows.getBufferedRows();
      }
    }
    sharedRows.recordExcess(read, maxBytes);
    return null;
  }

  private static Read createRead(int tableIndex, @Nullable AccessPath path) {
    return path == null
        ? new Read(tableIndex, -1, Domain.NOT_NULL)
        : new Read(tableIndex, path.column(), path.domain());
  }

  /** Probes only for the {@code keys} that no earlier read has covered. */
  private RowStream openKeyRows(
      int tableIndex, AccessPath path, List<Object> keys, int readAheadBytes) throws SQLException {
    List<Row> knownRows = new ArrayList<>();
    List<Object> missingKeys = new ArrayList<>();
    for (Object key : keys) {
      List<Row> known = sharedRows.findRows(new Read(tableIndex, path.column(), key));
      if (known == null) {
        missingKeys.add(key);
      } else {
        knownRows.addAll(known);
      }
    }
    if (missingKeys.isEmpty()) {
      return RowStream.ofRows(this, getTable(tableIndex), knownRows);
    }
    AccessPath missing =
        missingKeys.size() == keys.size()
            ? path
            : new AccessPath(
                path.atomIndex(), path.column(), Domain.ofPoints(missingKeys), path.cost());
    RowStream rows = openProbes(tableIndex, missing, planProbes(tableIndex, missing));
    if (readAheadBytes > 0 && rows.readAhead(readAheadBytes)) {
      sharedRows.offerRowsByKey(tableIndex, path.column(), missingKeys, rows.getBufferedRows());
    }
    rows.addBufferedRows(knownRows);
    return rows;
  }

  private List<Probe> planProbes(int tableIndex, @Nullable AccessPath path) {
    return path == null
        ? List.of(Probe.SCAN)
        : ProbePlanner.planProbes(
            getColumn(tableIndex, path.column()), path.column(), path.domain());
  }

  RowStream openProbes(int tableIndex, @Nullable AccessPath path, List<Probe> probes) {
    return new RowStream(this, getTable(tableIndex), path, probes, List.of());
  }

  Cursor openCursor(PublishedTable table, Probe probe) throws SQLException {
    budget.chargeRows(4 + probe.parameters().size());
    executionCount++;
    return subquery.openCursor(session, table.index(), probe, budget);
  }

  /**
   * Converts the cursor's row, or returns null if a probe returned it although it is not on {@code
   * path}.
   */
  @Nullable Row readRow(Cursor cursor, PublishedTable table, @Nullable AccessPath path)
      throws SQLException {
    budget.chargeRows(1);
    int pathColumn = path == null ? -1 : path.column();
    Object pathValue =
        path == null
            ? null
            : table.columns().get(pathColumn).convertValue(cursor.readValue(pathColumn));
    if (path != null && !path.domain().contains(pathValue)) {
      return null;
    }
    BitSet columns = subquery.getUsedColumns(table.index());
    @Nullable Object[] cells = new Object[columns.length()];
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      cells[column] =
          column == pathColumn
              ? pathValue
              : table.columns().get(column).convertValue(cursor.readValue(column));
    }
    return new Row(cells);
  }
}
