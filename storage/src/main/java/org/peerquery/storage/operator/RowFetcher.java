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
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.summary.LookupCache;

/**
 * Reads the tables for one task. It keeps small results, which the task's other goals mostly need
 * too.
 */
final class RowFetcher {
  static final int MAX_LOOKUP_ROWS = 32;

  private static final int MAX_LOOKUP_BYTES = 32 << 10;
  private static final int MAX_SHARED_RESULTS = 32;
  private static final int MAX_SHARED_INTERVALS = 256;

  private record SharedResult(int tableIndex, int column, Domain domain, List<Row> rows) {}

  private final Session session;
  private final CompiledSubquery subquery;
  private final WorkBudget budget;
  private final List<SharedResult> sharedResults = new ArrayList<>(2);
  private final Lookup[] sharedLookups = new Lookup[MAX_SHARED_RESULTS];
  private int sharedLookupCount;
  private int executionCount;

  RowFetcher(Session session, CompiledSubquery subquery, WorkBudget budget) {
    this.session = session;
    this.subquery = subquery;
    this.budget = budget;
  }

  int getExecutionCount() {
    return executionCount;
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

  /** Returns the rows that have {@code key} in {@code column}, or null if there are many. */
  Row @Nullable [] lookUpRows(int tableIndex, int column, Object key) throws SQLException {
    Lookup lookup = new Lookup(tableIndex, column, key, subquery.getUsedColumns(tableIndex));
    Lookup cached = findLookup(lookup);
    if (cached != null) {
      return cached.getRows();
    }
    PublishedTable table = getTable(tableIndex);
    Row[] rows = readKeyRows(table, column, key);
    if (rows != null) {
      lookup.setRows(rows);
      if (sharedLookupCount < sharedLookups.length) {
        sharedLookups[sharedLookupCount++] = lookup;
      }
      LookupCache cache = session.findLookupCache();
      // A view can change without a commit, as one that reads the clock does.
      if (cache != null && !table.view()) {
        cache.offerLookup(lookup);
      }
    }
    return rows;
  }

  private @Nullable Lookup findLookup(Lookup request) {
    for (int index = 0; index < sharedLookupCount; index++) {
      if (sharedLookups[index].isSameRequest(request)) {
        return sharedLookups[index];
      }
    }
    LookupCache cache = session.findLookupCache();
    return cache == null ? null : cache.findLookup(request);
  }

  private Row @Nullable [] readKeyRows(PublishedTable table, int column, Object key)
      throws SQLException {
    List<Probe> probes = ProbePlanner.planLookup(table.columns().get(column), column, key);
    Row[] buffer = new Row[MAX_LOOKUP_ROWS];
    int rowCount = 0;
    long bytes = 0;
    for (int index = 0; index < probes.size(); index++) {
      try (Cursor cursor = openCursor(table, probes.get(index))) {
        while (cursor.advanceRow()) {
          Row row = Objects.requireNonNull(readRow(cursor, table, null));
          bytes += MemoryEstimates.estimateBytes(row);
          if (rowCount == buffer.length || bytes > MAX_LOOKUP_BYTES) {
            return null;
          }
          if (key.equals(row.get(column))) {
            buffer[rowCount++] = row;
          }
        }
      }
    }
    // C1 code runs Arrays.copyOf on a Row[] as a call into the JVM.
    Row[] rows = new Row[rowCount];
    System.arraycopy(buffer, 0, rows, 0, rowCount);
    return rows;
  }

  /**
   * Opens the rows on {@code path}, or all rows if it is null. Buffers the first {@code
   * readAheadBytes}.
   */
  @SuppressWarnings(
      "ReferenceEquality") // A shortcut for a filter that reaches several goals unchanged.
  RowStream openRows(int tableIndex, @Nullable AccessPath path, int readAheadBytes)
      throws SQLException {
    int column = path == null ? -1 : path.column();
    Domain domain = path == null ? Domain.NOT_NULL : path.domain();
    for (int index = 0; index < sharedResults.size(); index++) {
      SharedResult shared = sharedResults.get(index);
      if (shared.tableIndex() == tableIndex
          && shared.column() == column
          && (shared.domain() == domain || shared.domain().equals(domain))) {
        return RowStream.ofRows(this, getTable(tableIndex), shared.rows());
      }
    }
    PublishedTable table = getTable(tableIndex);
    Object key =
        domain.intervals().size() == 1 && domain.intervals().get(0).isPoint()
            ? domain.intervals().get(0).low()
            : null;
    Lookup cached =
        key == null
            ? null
            : findLookup(new Lookup(tableIndex, column, key, subquery.getUsedColumns(tableIndex)));
    if (cached != null) {
      return RowStream.ofRows(this, table, Arrays.asList(cached.getRows()));
    }
    RowStream rows =
        openProbes(
            tableIndex,
            path,
            path == null
                ? List.of(Probe.SCAN)
                : ProbePlanner.planProbes(table.columns().get(column), column, domain));
    if (readAheadBytes > 0
        && rows.readAhead(readAheadBytes)
        && sharedResults.size() < MAX_SHARED_RESULTS
        && domain.intervals().size() <= MAX_SHARED_INTERVALS) {
      sharedResults.add(new SharedResult(tableIndex, column, domain, rows.getBufferedRows()));
    }
    return rows;
  }

  RowStream openProbes(int tableIndex, @Nullable AccessPath path, List<Probe> probes) {
    return new RowStream(this, getTable(tableIndex), path, probes, List.of());
  }

  Cursor openCursor(PublishedTable table, Probe probe) throws SQLException {
    budget.chargeRows(4 + probe.parameters().size());
    executionCount++;
    return session.openCursor(table, subquery.getUsedColumns(table.index()), probe);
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
