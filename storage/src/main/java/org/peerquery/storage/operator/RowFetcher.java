package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.model.Row;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.lookup.ColumnAccess;
import org.peerquery.storage.lookup.Lookup;

/** Reads the tables for one task. Small results go to its {@link SharedRows}. */
final class RowFetcher {

  /** A key with more rows is mostly a code, for which an existence test needs just one. */
  private static final int SHARED_BYTES_PER_KEY = 1024;

  private final CompiledSubquery subquery;

  private final TableReader reader;

  private final SharedRows sharedRows;
  private final Map<Lookup, ScanIndex> scanIndexes = new HashMap<>(0);

  RowFetcher(CompiledSubquery subquery, TableReader reader, long sharedBytes) {
    this.sharedRows = new SharedRows(sharedBytes);
    this.subquery = subquery;

    this.reader = reader;
  }

  SharedRows getSharedRows() {
    return sharedRows;
  }

  /**
   * Returns how many bytes to buffer of the rows of {@code keyCount} keys, so that the task's other
   * goals find them. Goals that came around a cycle mostly join the same rows as the direct one.
   */
  int computeSharedBytes(int keyCount) {
    return subquery.getMergedGoals().goals().length == 1
        ? 0
        : Math.clamp(
            Math.min((long) keyCount * SHARED_BYTES_PER_KEY, sharedRows.getFreeByteCount()),
            0,
            Integer.MAX_VALUE);
  }

  ColumnAccess getColumn(int tableIndex, int column) {
    return subquery.getLayout().getColumn(tableIndex, column);
  }

  int getRecordColumn(int tableIndex) {
    return subquery.getLayout().getColumnCount(tableIndex) - 1;
  }

  /** See {@link ValueIndexes#findRows}. */
  @Nullable RowIdProbes searchValues(int tableIndex, ValueSearch search) throws SQLException {
    return reader.searchValues(tableIndex, search);
  }

  PathCounter createCounter() {
    return new PathCounter(reader);
  }

  RowStream openRows(int tableIndex, RowIdProbes probes) {
    return RowStream.ofRowIds(reader, tableIndex, probes);
  }

  /** Returns whether a lookup needs no round trip. */
  boolean isEmbedded() {
    return reader.isEmbedded();
  }

  /** Returns the rows that have {@code key} in {@code column}, or null beyond {@code maxBytes}. */
  @Nullable List<Row> lookUpRows(int tableIndex, int column, Object key, int maxBytes)
      throws SQLException {
    Lookup lookup = new Lookup(tableIndex, column, key);
    List<Row> rows = sharedRows.findRows(lookup);
    if (rows != null || sharedRows.isKnownToExceed(lookup, maxBytes)) {
      return rows;
    }
    rows = readKeyRows(tableIndex, column, key, maxBytes);
    if (rows == null) {
      sharedRows.recordExcess(lookup, maxBytes);
    } else {
      sharedRows.offerRows(lookup, rows);
    }
    return rows;
  }

  private @Nullable List<Row> readKeyRows(int tableIndex, int column, Object key, int maxBytes)
      throws SQLException {
    List<Row> rows = new ArrayList<>(2);
    long[] bytes = {0};
    visitKeyRows(
        tableIndex,
        column,
        key,
        row -> {
          bytes[0] += MemoryEstimates.estimateBytes(row);
          if (key.equals(row.get(column))) {
            rows.add(row);
          }
          return bytes[0] <= maxBytes;
        });
    return bytes[0] > maxBytes ? null : rows;
  }

  /**
   * Passes {@code visitor} at least the rows that have {@code key} in {@code column}, until it
   * returns false.
   */
  void visitKeyRows(int tableIndex, int column, Object key, Predicate<Row> visitor)
      throws SQLException {
    List<Probe> probes = ProbePlanner.planLookup(reader.getColumn(tableIndex, column), column, key);
    visitRows(tableIndex, probes, null, visitor);
  }

  /** Passes {@code visitor} the rows on {@code path}, until it returns false. */
  void visitPathRows(int tableIndex, AccessPath path, Predicate<Row> visitor) throws SQLException {
    visitRows(tableIndex, reader.planProbes(tableIndex, path), path, visitor);
  }

  private void visitRows(
      int tableIndex, List<Probe> probes, @Nullable AccessPath path, Predicate<Row> visitor)
      throws SQLException {
    try (ProbeRowNumbering numbering = new ProbeRowNumbering(probes.size())) {
      for (int index = 0; index < probes.size(); index++) {
        try (Cursor cursor = reader.openCursor(tableIndex, probes.get(index), numbering)) {
          while (cursor.advanceRow()) {
            Row row = reader.readRow(cursor, tableIndex, path);
            if (row != null && !visitor.test(row)) {
              return;
            }
          }
        }
      }
    }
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
    Lookup lookup = createLookup(tableIndex, path);
    List<Row> known = sharedRows.findRows(lookup);
    if (known != null) {
      return RowStream.ofRows(known);
    }
    RowStream rows = openProbes(tableIndex, path);
    if (readAheadBytes > 0 && rows.readAhead(readAheadBytes)) {
      sharedRows.offerRows(lookup, rows.getBufferedRows());
    }
    return rows;
  }

  /** Returns the rows on {@code path}, or null if they exceed {@code maxBytes}. */
  @Nullable List<Row> readFewRows(int tableIndex, AccessPath path, int maxBytes)
      throws SQLException {
    Lookup lookup = createLookup(tableIndex, path);
    if (sharedRows.isKnownToExceed(lookup, maxBytes)) {
      return null;
    }
    try (RowStream rows = openRows(tableIndex, path, maxBytes)) {
      if (rows.isFullyBuffered()) {
        return rows.getBufferedRows();
      }
    }
    sharedRows.recordExcess(lookup, maxBytes);
    return null;
  }

  /** Opens the rows on {@code path} that are in {@code range}, in about the column's order. */
  RowStream openOrderedRows(int tableIndex, AccessPath path, Interval range, boolean descending)
      throws SQLException {

    Probe probe =
        ProbePlanner.planOrderedProbe(
            reader.getColumn(tableIndex, path.column()), path.column(), range, descending);
    return RowStream.ofProbes(reader, tableIndex, path, List.of(probe));
  }

  private static Lookup createLookup(int tableIndex, @Nullable AccessPath path) {
    return path == null
        ? Lookup.ofScan(tableIndex)
        : new Lookup(tableIndex, path.column(), path.domain());
  }

  /** Probes only for the {@code keys} that no earlier read has covered. */
  private RowStream openKeyRows(
      int tableIndex, AccessPath path, List<Object> keys, int readAheadBytes) throws SQLException {
    List<Row> knownRows = new ArrayList<>();
    List<Object> missingKeys = new ArrayList<>();
    for (Object key : keys) {
      List<Row> known = sharedRows.findRows(new Lookup(tableIndex, path.column(), key));
      if (known == null) {
        missingKeys.add(key);
      } else {
        knownRows.addAll(known);
      }
    }
    if (missingKeys.isEmpty()) {
      return RowStream.ofRows(knownRows);
    }
    List<Row> indexedRows =
        path.usesIndex()
            ? null
            : scanIndexes
                .computeIfAbsent(
                    new Lookup(tableIndex, path.column(), Domain.NOT_NULL),
                    _ -> new ScanIndex(path.column()))
                .findRows(missingKeys, this, tableIndex);
    if (indexedRows != null) {
      knownRows.addAll(indexedRows);
      return RowStream.ofRows(knownRows);
    }
    AccessPath missing =
        missingKeys.size() == keys.size()
            ? path
            : new AccessPath(
                path.atomIndex(), path.column(), Domain.ofPoints(missingKeys), path.cost());
    RowStream rows = openProbes(tableIndex, missing);
    if (readAheadBytes > 0 && rows.readAhead(readAheadBytes)) {
      sharedRows.offerRowsByKey(tableIndex, path.column(), missingKeys, rows.getBufferedRows());
    }
    rows.addBufferedRows(knownRows);
    return rows;
  }

  private RowStream openProbes(int tableIndex, @Nullable AccessPath path) throws SQLException {

    return RowStream.ofProbes(reader, tableIndex, path, reader.planProbes(tableIndex, path));
  }
}
