package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.model.Deadline;
import org.peerquery.model.Table;

/**
 * The stored values of one table that {@linkplain PublishedColumn#losesValue read as NULL}.
 *
 * @param countsByColumn the counts that are above zero, by column name
 */
public record LostValues(
    String table, TableScan.Progress progress, Map<String, Long> countsByColumn) {
  private static final long MIN_TABLE_MILLIS = 200;

  /** Scans each published table for an equal share of the time that remains. */
  public static List<LostValues> countLostValues(Catalog catalog, Deadline deadline) {
    Schema schema = catalog.getSchema();
    List<LostValues> results = new ArrayList<>();
    for (PublishedTable table : schema.tables()) {
      Table described = schema.layout().tables().get(table.index());
      long shareMillis = deadline.getRemainingMillis() / (schema.tables().size() - results.size());
      Deadline tableDeadline = Deadline.afterMillis(Math.max(MIN_TABLE_MILLIS, shareMillis));
      deadline.addCancelListener(tableDeadline::cancel);
      long[] counts = new long[table.columns().size()];
      TableScan.Progress progress =
          deadline.isExpired()
              ? new TableScan.Progress(0, false)
              : TableScan.scanUntil(
                  catalog.getConfig(),
                  table,
                  TableScan.selectAllColumns(table),
                  tableDeadline,
                  cells -> table.countLostValues(cells, counts));
      Map<String, Long> countsByColumn = new LinkedHashMap<>();
      for (int column = 0; column < counts.length; column++) {
        if (counts[column] > 0) {
          countsByColumn.put(described.columns().get(column).name(), counts[column]);
        }
      }
      results.add(new LostValues(described.name(), progress, countsByColumn));
    }
    return results;
  }
}
