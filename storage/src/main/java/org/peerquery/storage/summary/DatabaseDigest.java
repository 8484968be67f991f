package org.peerquery.storage.summary;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.record.TableChanges;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.operator.MemoryEstimates;
import org.peerquery.storage.scheduler.WorkBudget;

/** The {@link TableDigest} of each table that changes only with a commit. Not thread-safe. */
final class DatabaseDigest {
  /** Each coordinator tests all its records of the member against each changed row. */
  private static final int MAX_CHANGED_ROW_COUNT = 1_000;

  private static final long MAX_INSERTED_BYTES = 512 << 10;

  private final Schema schema;
  private final long maxByteCount;
  private final Map<Integer, TableDigest> digestsByTable = new HashMap<>();

  /** Creates the digest of a database without rows. */
  DatabaseDigest(Schema schema, long maxByteCount) {
    this.schema = schema;
    this.maxByteCount = maxByteCount;
    for (PublishedTable table : schema.tables()) {
      if (!table.isVolatile()) {
        digestsByTable.put(table.index(), new TableDigest(table));
      }
    }
  }

  DatabaseDigest copyDigest() {
    DatabaseDigest copy = new DatabaseDigest(schema, maxByteCount);
    copy.digestsByTable.putAll(digestsByTable);
    return copy;
  }

  Schema getSchema() {
    return schema;
  }

  /**
   * Returns the changes by table index, or null if they are too many. This then describes the open
   * snapshot, or after an exception no state.
   */
  @Nullable Map<Integer, TableChanges> scanChanges(Session session, WorkBudget budget)
      throws SQLException {
    ChangeCollector collector = new ChangeCollector();
    for (Map.Entry<Integer, TableDigest> entry : digestsByTable.entrySet()) {
      TableDigest digest = entry.getValue();
      long usedByteCount =
          digestsByTable.values().stream().mapToLong(TableDigest::getByteCount).sum();
      entry.setValue(
          digest.scanChanges(
              session, budget, maxByteCount - usedByteCount + digest.getByteCount(), collector));
    }
    List.copyOf(collector.changesByTable.keySet())
        .forEach(tableIndex -> deleteChildRows(tableIndex, collector, new BitSet()));
    return collector.isFull() ? null : collector.changesByTable;
  }

  /** A row takes its record from its parent, so it counts as deleted if that has changed. */
  private void deleteChildRows(int parentIndex, ChangeCollector collector, BitSet visitedTables) {
    visitedTables.set(parentIndex);
    digestsByTable.forEach(
        (tableIndex, digest) -> {
          ColumnId parentKey = Records.findParentKey(schema.layout(), tableIndex);
          if (parentKey == null || parentKey.tableIndex() != parentIndex) {
            return;
          }
          digest.visitRows(
              schema.layout().tables().get(tableIndex).recordColumns().getFirst(),
              collector.collectCellHashes(parentKey),
              hashes -> collector.addDeletedRow(tableIndex, hashes));
          if (!visitedTables.get(tableIndex)) {
            deleteChildRows(tableIndex, collector, visitedTables);
          } else {
            // In a cycle of references, a record depends on rows at any distance.
            collector.rowCount = MAX_CHANGED_ROW_COUNT + 1;
          }
        });
  }

  private static final class ChangeCollector implements TableDigest.ChangeListener {
    final Map<Integer, TableChanges> changesByTable = new HashMap<>();
    long rowCount;
    long insertedByteCount;

    boolean isFull() {
      return rowCount > MAX_CHANGED_ROW_COUNT || insertedByteCount > MAX_INSERTED_BYTES;
    }

    @Override
    public void addInsertedRow(int tableIndex, Row row) {
      if (!isFull()) {
        rowCount++;
        insertedByteCount += MemoryEstimates.estimateBytes(row);
        getChanges(tableIndex).insertedRows().add(row);
      }
    }

    @Override
    public void addDeletedRow(int tableIndex, char[] hashes) {
      if (!isFull()) {
        rowCount++;
        getChanges(tableIndex).deletedRows().add(hashes);
      }
    }

    /** Returns the hashes of the values that changed rows have in {@code column}. */
    BitSet collectCellHashes(ColumnId column) {
      BitSet hashes = new BitSet();
      TableChanges changes = changesByTable.get(column.tableIndex());
      if (changes != null) {
        for (Row row : changes.insertedRows()) {
          hashes.set(TableChanges.hashCell(row.get(column.columnIndex())));
        }
        changes.deletedRows().forEach(row -> hashes.set(row[column.columnIndex()]));
      }
      hashes.clear(TableChanges.hashCell(null));
      return hashes;
    }

    private TableChanges getChanges(int tableIndex) {
      return changesByTable.computeIfAbsent(
          tableIndex, _ -> new TableChanges(new ArrayList<>(), new ArrayList<>()));
    }
  }
}
