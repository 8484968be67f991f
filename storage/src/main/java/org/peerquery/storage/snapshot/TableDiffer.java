package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.MemoryBudget;
import org.peerquery.proto.SnapshotProto;

/**
 * Writes the diff between one table of a base snapshot and a stream of rows, in bounded memory.
 * Equal rows are kept once, unless they lack a key; see {@link RowNumberer}. Used once.
 *
 * <p>A {@link RowMatcher} drops most unchanged rows. The others are spooled, and then compared with
 * each other and with the base, in one pass for each partition of the hashes.
 */
final class TableDiffer implements AutoCloseable {
  /** Of one partition. A pass has up to two sets of them, at 24 bytes for each hash. */
  static final long DEFAULT_MAX_HASH_COUNT = MemoryBudget.ROW_HASHES.getBytes() / 64;

  interface ExportCheck {
    /** Throws if the export must end. */
    void checkExport() throws IOException, SQLException;
  }

  private final DiffWriter diff;
  private final Path directory;
  private final long maxHashCount;
  private final TableDigest digest;
  private final RowSpool spool;
  private final @Nullable RowHashTable baseHashes;
  private @Nullable RowMatcher matcher;

  /** The rows of the base that remain. */
  private final BitSet keptRowIds;

  /**
   * {@code baseHashes} is null and {@code baseTable} empty if there is no base. {@code directory}
   * receives the temporary files.
   */
  TableDiffer(
      @Nullable RowHashTable baseHashes,
      SnapshotProto.SnapshotMetadata.Table baseTable,
      DiffWriter diff,
      Path directory,
      long maxHashCount)
      throws IOException, SQLException {
    this.baseHashes = baseHashes;
    this.diff = diff;
    this.directory = directory;
    this.maxHashCount = maxHashCount;
    digest = new TableDigest(baseTable);
    spool = new RowSpool(directory);
    long anchorBytes = Math.min(MemoryBudget.PUBLISH.getBytes(), maxHashCount * RowHash.BYTES);
    matcher =
        baseHashes == null
            ? null
            : new RowMatcher(baseHashes, baseTable.getRowCount(), anchorBytes);
    keptRowIds = matcher == null ? new BitSet() : matcher.getMatchedRowIds();
  }

  /** {@code packedRow} has no ordinal. */
  void addRow(ByteString packedRow, boolean lacksKey) throws IOException, SQLException {
    byte[] bytes = packedRow.toByteArray();
    RowHash hash = RowHash.hashRow(bytes);
    if (matcher == null || !matcher.matchRow(hash)) {
      spool.addRow(bytes, hash, lacksKey);
    }
  }

  SnapshotProto.SnapshotMetadata.Table finishTable(ExportCheck check)
      throws IOException, SQLException {
    matcher = null;
    try (RowSpool numberedRows = new RowSpool(directory)) {
      try (RowNumberer numberer = new RowNumberer(directory)) {
        insertNewRows(
            spool,
            check,
            (_, packedRow, lacksKey) -> {
              if (lacksKey) {
                byte[] bytes = numberer.numberRepetition(packedRow).toByteArray();
                numberedRows.addRow(bytes, RowHash.hashRow(bytes), false);
              }
            });
      }
      insertNewRows(numberedRows, check, (_, _, _) -> {});
    }
    if (baseHashes != null) {
      baseHashes.visitRows(
          (rowId, hash) -> {
            if (!keptRowIds.get(rowId)) {
              diff.deleteRow(hash);
              digest.removeRow(hash);
            }
          });
    }
    return digest.toProto().build();
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }

  /** Passes each row that repeats a kept or inserted one to {@code repetitionVisitor}. */
  private void insertNewRows(
      RowSpool rows, ExportCheck check, RowSpool.RowVisitor repetitionVisitor)
      throws IOException, SQLException {
    BitSet newRows = new BitSet();
    BitSet repeatedRows = new BitSet();
    long partitionCount = Math.ceilDiv(rows.getRowCount(), maxHashCount);
    for (long index = 0; index < partitionCount; index++) {
      Partition partition = new Partition(index, partitionCount);
      try (RowHashSet known = new RowHashSet(directory, rows.getRowCount() / partitionCount)) {
        addBaseRows(rows, partition, known);
        known.visitBatches(
            batch ->
                rows.visitHashes(
                    (rowIndex, high, low) -> {
                      if (partition.containsHash(low)) {
                        batch.addHash(rowIndex, new RowHash(high, low));
                      }
                    }),
            (rowIndex, hash) -> {
              switch (known.markHash(hash)) {
                case ABSENT -> {
                  newRows.set(rowIndex);
                  digest.addRow(hash);
                }
                case MARKED -> repeatedRows.set(rowIndex);
                case UNMARKED -> {}
              }
            });
      }
      check.checkExport();
    }
    rows.visitRows(
        (rowIndex, packedRow, lacksKey) -> {
          if (newRows.get(rowIndex)) {
            diff.insertRow(packedRow);
          } else if (repeatedRows.get(rowIndex)) {
            repetitionVisitor.visitRow(rowIndex, packedRow, lacksKey);
          }
          if ((rowIndex + 1) % SnapshotExporter.ROWS_PER_CHECK == 0) {
            check.checkExport();
          }
        });
  }

  /**
   * Keeps the base's rows that {@code rows} has in {@code partition}, and adds them to {@code
   * known}, with a mark if they were kept before.
   */
  private void addBaseRows(RowSpool rows, Partition partition, RowHashSet known)
      throws IOException, SQLException {
    if (baseHashes == null) {
      return;
    }
    try (RowHashSet spooled = new RowHashSet(directory, rows.getRowCount() / partition.count())) {
      rows.visitHashes(
          (_, high, low) -> {
            if (partition.containsHash(low)) {
              spooled.addHash(new RowHash(high, low));
            }
          });
      baseHashes.visitRows(
          (rowId, hash) -> {
            if (partition.containsHash(hash.low()) && spooled.containsHash(hash)) {
              if (keptRowIds.get(rowId)) {
                known.markHash(hash);
              } else {
                known.addHash(hash);
              }
              keptRowIds.set(rowId);
            }
          });
    }
  }

  private record Partition(long index, long count) {
    /** Takes the low half, because {@link RowHashSet} derives the slot from the high one. */
    boolean containsHash(long low) {
      return ((low >>> Integer.SIZE) * count) >>> Integer.SIZE == index;
    }
  }
}
