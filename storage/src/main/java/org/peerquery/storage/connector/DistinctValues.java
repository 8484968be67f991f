package org.peerquery.storage.connector;

import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.operator.MemoryEstimates;
import org.peerquery.storage.scheduler.WorkBudget;

/** Reads all values of one column, for a filter or a dictionary. */
public final class DistinctValues {
  private static final long MAX_SEEN_BYTES = 16 << 20;

  private DistinctValues() {}

  /**
   * Passes each converted value other than NULL to {@code visitor} at least once, and returns false
   * as soon as that does. The duplicates that a server cannot merge exactly are removed here.
   */
  public static boolean visitValues(
      Session session,
      PublishedTable table,
      int columnIndex,
      WorkBudget budget,
      Predicate<Object> visitor)
      throws SQLException {
    PublishedColumn column = table.columns().get(columnIndex);
    BitSet columns = new BitSet();
    columns.set(columnIndex);
    Probe probe = new Probe(Probe.Kind.DISTINCT, columnIndex, List.of());
    Set<Object> seenValues = new HashSet<>();
    long seenBytes = 0;
    try (Cursor cursor = session.openCursor(table, columns, probe)) {
      while (cursor.advanceRow()) {
        budget.chargeRows(1);
        Object stored = cursor.readValue(columnIndex);
        budget.chargeValue(stored);
        if (stored != null && !session.isEmbedded()) {
          if (seenBytes < MAX_SEEN_BYTES ? !seenValues.add(stored) : seenValues.contains(stored)) {
            continue;
          }
          seenBytes += MemoryEstimates.estimateValueBytes(stored);
        }
        Object value = column.convertValue(stored);
        if (value != null && !visitor.test(value)) {
          return false;
        }
      }
    }
    return true;
  }
}
