package org.peerquery.storage.summary;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.proto.SummaryProto;
import org.peerquery.record.TableChanges;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;

/**
 * What has changed in a live database before the summary with {@code summaryId}.
 *
 * @param baseSummaryIds earlier summaries of the same layout. A checkpoint ends a state without
 *     changing a row, so there can be several.
 */
public record StateChange(
    List<Long> baseSummaryIds, long summaryId, Map<Integer, TableChanges> changesByTable) {
  public static StateChange fromProto(SummaryProto.StateChange change) {
    Map<Integer, TableChanges> changesByTable = new HashMap<>();
    for (SummaryProto.StateChange.Table table : change.getTablesList()) {
      changesByTable.put(
          table.getIndex(),
          new TableChanges(
              PackedValues.unpackRows(table.getInsertedRows()),
              table.getDeletedRowsList().stream().map(StateChange::decodeHashes).toList()));
    }
    return new StateChange(change.getBaseSummaryIdsList(), change.getSummaryId(), changesByTable);
  }

  public SummaryProto.StateChange toProto() {
    var change =
        SummaryProto.StateChange.newBuilder()
            .addAllBaseSummaryIds(baseSummaryIds)
            .setSummaryId(summaryId);
    changesByTable.forEach(
        (tableIndex, changes) ->
            change
                .addTablesBuilder()
                .setIndex(tableIndex)
                .setInsertedRows(PackedValues.packRows(changes.insertedRows()))
                .addAllDeletedRows(
                    changes.deletedRows().stream().map(StateChange::encodeHashes).toList()));
    return change.build();
  }

  /** Returns whether this has all changes from the summary {@code earlierId} to {@code laterId}. */
  public boolean connectsSummaries(long earlierId, long laterId) {
    return summaryId == laterId && baseSummaryIds.contains(earlierId);
  }

  private static ByteString encodeHashes(char[] hashes) {
    byte[] bytes = new byte[Character.BYTES * hashes.length];
    ByteBuffer.wrap(bytes).asCharBuffer().put(hashes);
    return Messages.wrapBytes(bytes);
  }

  private static char[] decodeHashes(ByteString bytes) {
    CharBuffer buffer = bytes.asReadOnlyByteBuffer().asCharBuffer();
    char[] hashes = new char[buffer.remaining()];
    buffer.get(hashes);
    return hashes;
  }
}
