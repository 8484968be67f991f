package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.SnapshotProto;

/**
 * Writes the diff between one table of a base snapshot and a stream of rows, with a bounded number
 * of row hashes in memory. Used once.
 *
 * <p>The hash space is split into partitions, so that the base's hashes of each fit the bound. Pass
 * n loads those of partition n. It spills a row to a file for the next pass if its partition is
 * later, or if it is new and the set is full. A row of an earlier partition is therefore new.
 */
final class TableDiffer implements AutoCloseable {
  /** A set of this size takes 512 MiB, and half as much again while it grows to that. */
  static final long DEFAULT_MAX_HASH_COUNT = 20_000_000;

  private static final int MAX_BATCHED_ROW_BYTES = 16 << 10;
  private static final int BUFFER_BYTES = 1 << 16;

  interface ExportCheck {
    /** Throws if the export must end. */
    void checkExport() throws IOException, SQLException;
  }

  private final @Nullable DiffBase base;
  private final int tableIndex;
  private final DiffWriter diff;
  private final Path directory;
  private final long maxHashCount;
  private final long baseRowCount;
  private final long partitionCount;
  private final TableDigest digest;
  private final List<ByteString> batch = new ArrayList<>();
  private final List<Path> spillFiles = new ArrayList<>();
  private RowHashSet hashes;
  private long passIndex;
  private @Nullable DataOutputStream spillOutput;
  private long spilledCount;

  /** {@code directory} receives the temporary files. */
  TableDiffer(
      @Nullable DiffBase base, int tableIndex, DiffWriter diff, Path directory, long maxHashCount)
      throws IOException {
    SnapshotProto.SnapshotMetadata.Table baseTable =
        base == null
            ? SnapshotProto.SnapshotMetadata.Table.getDefaultInstance()
            : base.getMetadata().getTables(tableIndex);
    this.base = base;
    this.tableIndex = tableIndex;
    this.diff = diff;
    this.directory = directory;
    this.maxHashCount = maxHashCount;
    baseRowCount = baseTable.getRowCount();
    partitionCount = Math.max(1, Math.ceilDiv(baseRowCount, maxHashCount));
    digest = new TableDigest(baseTable);
    hashes = loadPartition();
  }

  void addRow(ByteString packedRow) throws IOException {
    batch.add(packedRow);
    if (batch.size() == RowHashSet.PREFETCH_COUNT || packedRow.size() > MAX_BATCHED_ROW_BYTES) {
      drainBatch();
    }
  }

  /** Runs the remaining passes. */
  SnapshotProto.SnapshotMetadata.Table finishTable(ExportCheck check)
      throws IOException, SQLException {
    while (true) {
      drainBatch();
      hashes.visitUnmarkedHashes(
          hash -> {
            diff.deleteRow(hash);
            digest.removeRow(hash);
          });
      closeSpillOutput();
      long rowCount = spilledCount;
      if (++passIndex >= partitionCount && rowCount == 0) {
        return digest.toProto().build();
      }
      spilledCount = 0;
      hashes.close();
      hashes = loadPartition();
      if (rowCount > 0) {
        readSpilledRows(spillFiles.getLast(), rowCount, check);
      }
    }
  }

  @Override
  public void close() throws IOException {
    hashes.close();
    try {
      closeSpillOutput();
    } finally {
      for (Path file : spillFiles) {
        Files.deleteIfExists(file);
      }
    }
  }

  private RowHashSet loadPartition() throws IOException {
    DiffBase source = passIndex < partitionCount ? base : null;
    RowHashSet loaded =
        new RowHashSet(directory, source == null ? 0 : baseRowCount / partitionCount);
    try {
      if (source != null) {
        source.loadRowHashes(tableIndex, hash -> computePartition(hash) == passIndex, loaded);
      }
      return loaded;
    } catch (IOException | RuntimeException e) {
      loaded.close();
      throw e;
    }
  }

  /** Uses {@code low}, because {@link RowHashSet} derives the slot from {@code high}. */
  private long computePartition(RowHash hash) {
    return Math.unsignedMultiplyHigh(hash.low(), partitionCount);
  }

  private void drainBatch() throws IOException {
    List<RowHash> batchHashes = new ArrayList<>(batch.size());
    for (ByteString packedRow : batch) {
      batchHashes.add(RowHash.hashRow(packedRow));
    }
    hashes.prefetchSlots(batchHashes);
    for (int index = 0; index < batch.size(); index++) {
      RowHash hash = batchHashes.get(index);
      if (computePartition(hash) > passIndex
          || (hashes.getSize() >= maxHashCount && !hashes.containsHash(hash))) {
        spillRow(batch.get(index));
      } else if (hashes.markHash(hash)) {
        diff.insertRow(batch.get(index));
        digest.addRow(hash);
      }
    }
    batch.clear();
  }

  private void spillRow(ByteString packedRow) throws IOException {
    DataOutputStream output = spillOutput;
    if (output == null) {
      spillFiles.add(SnapshotStore.createTemporaryFile(directory));
      output =
          new DataOutputStream(
              new BufferedOutputStream(Files.newOutputStream(spillFiles.getLast()), BUFFER_BYTES));
      spillOutput = output;
    }
    output.writeInt(packedRow.size());
    packedRow.writeTo(output);
    spilledCount++;
  }

  private void readSpilledRows(Path file, long rowCount, ExportCheck check)
      throws IOException, SQLException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
      for (long index = 0; index < rowCount; index++) {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        addRow(UnsafeByteOperations.unsafeWrap(bytes));
        if (index % SnapshotExporter.ROWS_PER_CHECK == 0) {
          check.checkExport();
        }
      }
    }
    Files.delete(file);
  }

  private void closeSpillOutput() throws IOException {
    DataOutputStream output = spillOutput;
    spillOutput = null;
    if (output != null) {
      output.close();
    }
  }
}
