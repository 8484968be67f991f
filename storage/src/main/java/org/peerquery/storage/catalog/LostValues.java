package org.peerquery.storage.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeriodCounter;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/**
 * The stored values of one table that {@linkplain PublishedColumn#losesValue read as NULL}.
 *
 * @param countsByColumn the counts that are above zero, by column name
 * @param unreadPeriodsByColumn likewise, the values of text columns of dates that spell no period
 */
public record LostValues(
    String table,
    TableScan.Progress progress,
    Map<String, Long> countsByColumn,
    Map<String, Long> unreadPeriodsByColumn) {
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
      PeriodCounter[] periods = new PeriodCounter[counts.length];
      Arrays.setAll(periods, _ -> new PeriodCounter());
      TableScan.Progress progress =
          deadline.isExpired()
              ? new TableScan.Progress(0, false)
              : TableScan.scanUntil(
                  catalog.getConfig(),
                  table,
                  TableScan.selectAllColumns(table),
                  tableDeadline,
                  cells -> {
                    table.countLostValues(cells, counts);
                    countPeriods(table, cells, periods);
                  });
      results.add(
          new LostValues(
              described.name(),
              progress,
              mapCounts(described, column -> counts[column]),
              mapCounts(described, column -> periods[column].getUnreadCount())));
    }
    return results;
  }

  private static void countPeriods(
      PublishedTable table, @Nullable Object[] cells, PeriodCounter[] periods) {
    for (int index = 0; index < cells.length; index++) {
      PublishedColumn column = table.columns().get(index);
      if (column.type() == ValueType.TEXT
          && column.convertValue(cells[index]) instanceof String text) {
        periods[index].addValue(text);
      }
    }
  }

  private static Map<String, Long> mapCounts(Table table, IntToLongFunction counts) {
    Map<String, Long> countsByColumn = new LinkedHashMap<>();
    for (int column = 0; column < table.columns().size(); column++) {
      long count = counts.applyAsLong(column);
      if (count > 0) {
        countsByColumn.put(table.columns().get(column).name(), count);
      }
    }
    return countsByColumn;
  }
}
