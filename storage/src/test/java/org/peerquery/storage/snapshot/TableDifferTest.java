package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.model.Row;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

class TableDifferTest {
  private static final long BASE_ROW_COUNT = 1_000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "true, 3000, 100000",
    "true, 3000, 1000",
    "true, 3000, 90",
    "true, 2, 90",
    "false, 3000, 90"
  })
  void diffIsIndependentOfTheHashLimit(boolean hasBase, int rowCount, long maxHashCount)
      throws Exception {
    List<Long> values = new Random(1).longs(rowCount, 0, 2 * BASE_ROW_COUNT).boxed().toList();
    Set<Long> baseValues =
        Set.copyOf(LongStream.range(0, hasBase ? BASE_ROW_COUNT : 0).boxed().toList());
    Path diffFile = directory.resolve("diff");
    Path spillDirectory = Files.createDirectory(directory.resolve("spill"));
    try (SnapshotStore store =
            new SnapshotStore(directory.resolve("store"), new EvaluatorCounters());
        DiffWriter diff = new DiffWriter(diffFile)) {
      Snapshot base = exportBase(store, BASE_ROW_COUNT);
      try (StoreConnection connection = base.openConnection();
          TableDiffer differ =
              new TableDiffer(
                  hasBase ? new RowHashTable(connection, 0) : null,
                  hasBase
                      ? base.getMetadata().getTables(0)
                      : SnapshotProto.SnapshotMetadata.Table.getDefaultInstance(),
                  diff,
                  spillDirectory,
                  maxHashCount)) {
        for (long value : values) {
          differ.addRow(packValue(value), /* lacksKey= */ false);
        }
        assertThat(differ.finishTable(() -> {}).getRowCount()).isEqualTo(Set.copyOf(values).size());
      }
      diff.finishTable();
      diff.writeFooter(
          DiffFile.NO_BASE,
          1,
          base.getLayout(),
          /* keepsEqualRows= */ true,
          Messages.PERIOD_REVISION);
    }

    List<ByteString> insertedRows = new ArrayList<>();
    List<RowHash> deletedHashes = new ArrayList<>();
    try (DiffFile diff = new DiffFile(diffFile)) {
      for (SnapshotProto.DiffChunk chunk = diff.readChunk(0);
          chunk != null;
          chunk = diff.readChunk(0)) {
        insertedRows.addAll(chunk.getInsertedRowsList());
        for (int index = 0; index < chunk.getDeletedHashesCount(); index += 2) {
          deletedHashes.add(
              new RowHash(chunk.getDeletedHashes(index), chunk.getDeletedHashes(index + 1)));
        }
      }
    }
    assertThat(insertedRows)
        .containsExactlyInAnyOrderElementsOf(
            values.stream()
                .distinct()
                .filter(value -> !baseValues.contains(value))
                .map(TableDifferTest::packValue)
                .toList());
    assertThat(deletedHashes)
        .containsExactlyInAnyOrderElementsOf(
            baseValues.stream()
                .filter(value -> !values.contains(value))
                .map(value -> RowHash.hashRow(packValue(value)))
                .toList());
    assertThat(spillDirectory).isEmptyDirectory();
  }

  @Test
  void deletedRowsAreFoundInPassesOfTheHashLimit() throws Exception {
    try (SnapshotStore store =
        new SnapshotStore(directory.resolve("store"), new EvaluatorCounters())) {
      Snapshot base = exportBase(store, 20_000);
      SqliteFixture.executeSql(directory, "DELETE FROM t WHERE v > 0");
      Snapshot target =
          store.exportSnapshot(
              SqliteFixture.openCatalog(directory, "tables: all"), base, SnapshotProgress.IGNORED);
      try (DiffFile diff = new DiffFile(store.findDiffFile(target.getId()));
          StoreConnection connection = base.openConnection()) {
        BitSet rowIds = diff.findDeletedRows(0, new RowHashTable(connection, 0), directory, 90);

        assertThat(rowIds.cardinality()).isEqualTo(19_999);
        assertThat(rowIds.nextSetBit(0)).isEqualTo(2);
      }
    }
  }

  private Snapshot exportBase(SnapshotStore store, long rowCount) throws Exception {
    String sql =
        """
        CREATE TABLE t (v INTEGER);
        WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < %d)
        INSERT INTO t SELECT i FROM n;
        """
            .formatted(rowCount);
    return store.exportSnapshot(
        SqliteFixture.createCatalog(directory, sql, "tables: all"), null, SnapshotProgress.IGNORED);
  }

  private static ByteString packValue(long value) {
    return PackedValues.packRow(new Row(new Object[] {value}));
  }
}
