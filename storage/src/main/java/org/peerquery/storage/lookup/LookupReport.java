package org.peerquery.storage.lookup;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.proto.SubqueryProto;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/** Encodes the lookups of one subquery for a relay's {@link StoredLookups}. */
public final class LookupReport {
  /** The most bytes of keys and rows. */
  public static final int MAX_BYTES = 64 << 10;

  /** Raise it with each fix that changes the rows of a lookup in an unchanged state. */
  public static final int READ_REVISION = 2;

  private LookupReport() {}

  /**
   * Returns null beyond {@link #MAX_BYTES}. The caller sets the state id.
   *
   * @param readColumns the columns of each table that the rows have
   */
  public static SubqueryProto.@Nullable Lookups encodeLookups(
      IndexLayout layout, Map<Lookup, List<Row>> lookups, IntFunction<BitSet> readColumns) {
    var reads = new SubqueryProto.Lookups.Reads.Builder[layout.getTableCount()];
    int byteCount = 0;
    for (Map.Entry<Lookup, List<Row>> entry : lookups.entrySet()) {
      int tableIndex = entry.getKey().getTableIndex();
      if (reads[tableIndex] == null) {
        reads[tableIndex] =
            SubqueryProto.Lookups.Reads.newBuilder()
                .setTableIndex(tableIndex)
                .setColumns(Messages.wrapBytes(readColumns.apply(tableIndex).toByteArray()));
      }
      ByteString key = entry.getKey().encodeKey();
      ByteString rows = PackedValues.packRows(entry.getValue());
      byteCount += key.size() + rows.size();
      if (byteCount > MAX_BYTES) {
        return null;
      }
      reads[tableIndex].addKeys(key).addRows(rows);
    }
    SubqueryProto.Lookups.Builder report =
        SubqueryProto.Lookups.newBuilder()
            .setReadRevision(READ_REVISION)
            .setLayoutFingerprint(layout.getFingerprint());
    for (int tableIndex = 0; tableIndex < reads.length; tableIndex++) {
      report.addColumnAccess(layout.encodeTable(tableIndex));
      if (reads[tableIndex] != null) {
        report.addReads(reads[tableIndex]);
      }
    }
    return report.build();
  }
}
