package org.peerquery.record;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.model.BitSets;
import org.peerquery.model.Row;

/**
 * Brings a {@link TableCopy} to a live member's next state with one lookup, in place of a scan.
 *
 * <p>A change names a deleted row only by short hashes, and an inserted one without its record
 * cell. So the lookup reads all rows that share one column's value with a changed row. If it finds
 * each copied row that may have been deleted, the copy has only stored rows, and lacks at most rows
 * of that result. Otherwise the table needs a scan, since a lost row can have subsumed another.
 */
final class CopyUpdate {
  /** Each copied row is tested against each deleted one. */
  private static final int MAX_DELETED_ROW_COUNT = 64;

  private record Lookup(int column, Set<Object> values, long copiedRowCount) {}

  private CopyUpdate() {}

  /**
   * Returns {@code table} itself if its columns are unchanged, and null if it needs a scan.
   *
   * @param reader returns all rows of a subquery in the later state, or null if it cannot
   */
  static @Nullable TableCopy updateTable(
      RecordSchema schema,
      TableCopy table,
      TableChanges changes,
      Function<EncodedSubquery, @Nullable List<Row>> reader) {
    if (changes.deletedRows().size() > MAX_DELETED_ROW_COUNT) {
      return null;
    }
    List<Row> rows = IntStream.range(0, table.getRowCount()).mapToObj(table::readRow).toList();
    // The scan may have omitted a subsumed row, which counts as deleted if its record has changed.
    if (table.getColumns().get(getRecordColumn(schema, table))
        && rows.stream().anyMatch(changes::maySubsumeDeletedRow)) {
      return null;
    }
    List<Row> suspectRows = rows.stream().filter(changes::mayBeDeleted).toList();
    List<Row> changedRows =
        Stream.concat(suspectRows.stream(), changes.insertedRows().stream()).toList();
    if (changedRows.isEmpty()) {
      return table;
    }
    Lookup lookup = planLookup(schema, table, rows, changedRows);
    if (lookup == null) {
      return null;
    }
    TableScan scan = new TableScan(schema, table.getTableIndex(), table.getColumns());
    List<Row> result =
        reader.apply(scan.encodeLookup(lookup.column, Domain.ofPoints(lookup.values)));
    if (result == null) {
      return null;
    }
    Set<Row> addedRows = new LinkedHashSet<>(scan.readRows(result));
    if (!addedRows.containsAll(suspectRows)) {
      return null;
    }
    rows.stream()
        .filter(row -> lookup.values.contains(row.get(lookup.column)))
        .forEach(addedRows::remove);
    if (addedRows.isEmpty()) {
      return table;
    }
    List<Row> allRows = new ArrayList<>(rows);
    allRows.addAll(addedRows);
    return allRows.size() > TableCopy.MAX_ROW_COUNT ? null : table.withRows(allRows);
  }

  /** Takes the most selective published column that has a value in all {@code changedRows}. */
  private static @Nullable Lookup planLookup(
      RecordSchema schema, TableCopy table, List<Row> rows, List<Row> changedRows) {
    int recordColumn = getRecordColumn(schema, table);
    Lookup best = null;
    for (int column : BitSets.listIndexes(table.getColumns().get(0, recordColumn))) {
      Set<Object> values = new HashSet<>();
      changedRows.stream().map(row -> row.get(column)).forEach(values::add);
      if (!values.contains(null)) {
        long rowCount = rows.stream().filter(row -> values.contains(row.get(column))).count();
        if (best == null || rowCount < best.copiedRowCount) {
          best = new Lookup(column, values, rowCount);
        }
      }
    }
    return best;
  }

  private static int getRecordColumn(RecordSchema schema, TableCopy table) {
    return schema.getColumnCount(table.getTableIndex()) - 1;
  }
}
