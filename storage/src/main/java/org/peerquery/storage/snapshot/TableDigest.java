package org.peerquery.storage.snapshot;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.peerquery.model.Layout;
import org.peerquery.proto.SnapshotProto;

/** Sums up the hashes of a table's rows, in any order. */
final class TableDigest {
  private long rowCount;
  private long sumHigh;
  private long sumLow;

  TableDigest(SnapshotProto.SnapshotMetadata.Table table) {
    rowCount = table.getRowCount();
    sumHigh = table.getHashSumHigh();
    sumLow = table.getHashSumLow();
  }

  /** Returns a hash of the layout and of all rows, which is never 0. */
  static long computeSnapshotId(Layout layout, List<SnapshotProto.SnapshotMetadata.Table> tables) {
    HashStream64 stream = Hashing.xxh3_64().hashStream().putLong(layout.computeFingerprint());
    for (SnapshotProto.SnapshotMetadata.Table table : tables) {
      stream
          .putLong(table.getRowCount())
          .putLong(table.getHashSumHigh())
          .putLong(table.getHashSumLow());
    }
    return stream.getAsLong() | 1;
  }

  void addRow(RowHash hash) {
    rowCount++;
    sumHigh += hash.high();
    sumLow += hash.low();
  }

  void removeRow(RowHash hash) {
    rowCount--;
    sumHigh -= hash.high();
    sumLow -= hash.low();
  }

  SnapshotProto.SnapshotMetadata.Table.Builder toProto() {
    return SnapshotProto.SnapshotMetadata.Table.newBuilder()
        .setRowCount(rowCount)
        .setHashSumHigh(sumHigh)
        .setHashSumLow(sumLow);
  }
}
