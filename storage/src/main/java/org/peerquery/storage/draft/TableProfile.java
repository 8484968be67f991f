package org.peerquery.storage.draft;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.ColumnClassifier;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Settings;
import org.peerquery.storage.catalog.Storage;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.catalog.StoredTable;
import org.peerquery.storage.catalog.TableColumn;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.config.PeerConfig;

/** A table, and what a scan has seen of its rows. */
final class TableProfile {
  final StoredTable table;
  final List<ColumnProfile> columns = new ArrayList<>();

  /** What the administrator should know before publishing it. */
  final List<String> notes = new ArrayList<>();

  TableScan.Progress progress = new TableScan.Progress(0, false);

  private final PublishedTable published;

  TableProfile(StoredTable table, PublishedTable published, Settings settings) throws SQLException {
    this.table = table;
    this.published = published;
    for (TableColumn column : table.listColumns()) {
      columns.add(
          new ColumnProfile(
              column,
              published.columns().get(columns.size()),
              new ColumnClassifier(settings).classifyColumn(column).local(),
              settings.findReference(column)));
    }
  }

  String getName() {
    return table.name();
  }

  long getRowCount() {
    return progress.rowCount();
  }

  boolean isPrimaryKey(ColumnProfile column) {
    return table.primaryKey().equals(List.of(column.getName()));
  }

  @Nullable ColumnProfile findPrimaryKey() {
    return columns.stream().filter(this::isPrimaryKey).findFirst().orElse(null);
  }

  /**
   * Skips text that is no key: it is most of the bytes, and no other type would keep more of it.
   */
  void scanRows(PeerConfig config, long timeoutMillis) {
    BitSet scanned = new BitSet();
    for (int index = 0; index < columns.size(); index++) {
      ColumnProfile column = columns.get(index);
      StoredColumn stored = column.column.column();
      scanned.set(
          index,
          stored.type() != ValueType.TEXT
              || stored.storage() == Storage.TIMESTAMP
              || stored.unique()
              || isPrimaryKey(column)
              || column.parent != null
              || Names.isShelfmark(column.getName()));
    }
    try {
      progress =
          TableScan.scanUntil(
              config, published, scanned, Deadline.afterMillis(timeoutMillis), this::addRow);
      if (!progress.complete()) {
        notes.add(
            "only the first %d rows were scanned, since time ran out or a writer waited"
                .formatted(progress.rowCount()));
      }
    } catch (PeerQueryException e) {
      notes.add("its rows cannot be read: " + e.getMessage());
    }
  }

  private void addRow(@Nullable Object[] cells) {
    for (int index = 0; index < cells.length; index++) {
      Object cell = cells[index];
      if (cell != null) {
        columns.get(index).addValue(cell);
      }
    }
  }
}
