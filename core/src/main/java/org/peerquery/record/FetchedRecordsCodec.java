package org.peerquery.record;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.Row;
import org.peerquery.proto.RecordProto;
import org.peerquery.wire.Messages;

/** Carries the result of a fetch from one coordinator's {@link RecordStore} to another's. */
public final class FetchedRecordsCodec {
  private FetchedRecordsCodec() {}

  /** {@code request} has returned {@code records} for {@code key}. */
  public static RecordProto.FetchedRecords encodeRecords(
      FetchKey key, RecordRequest request, RecordSet records) {
    var encoded =
        RecordProto.FetchedRecords.newBuilder()
            .setQuery(request.getQuery().getDescription())
            .setValues(key.getValues());
    for (TableRows table : records.getTables()) {
      encoded.addTablesBuilder().setIndex(table.getTableIndex()).addAllRows(table.listPackedRows());
    }
    return encoded.build();
  }

  /**
   * Returns whether {@code store} has taken the records. It does unless no query has read it yet,
   * or it has records for their key. Throws {@code MALFORMED_MESSAGE}.
   */
  public static boolean storeRecords(RecordProto.FetchedRecords encoded, RecordStore store) {
    RecordSchema schema = store.findSchema();
    if (schema == null) {
      return false;
    }
    RecordQueryCodec.Decoded query = schema.adoptQuery(encoded.getQuery());
    FetchKey key = new FetchKey(query.structure(), encoded.getValues());
    if (store.hasRecords(key)) {
      return false;
    }
    if (key.decodeLocator().domains().size() != query.structure().countTerms()) {
      throw Messages.createError("the shared records do not have one filter for each term");
    }
    List<TableRows> tables = new ArrayList<>(encoded.getTablesCount());
    for (RecordProto.FetchedRecords.Table table : encoded.getTablesList()) {
      int tableIndex = checkIndex(table.getIndex(), schema.getLayout().tables().size());
      int firstId = schema.getColumnId(tableIndex, 0);
      int width = query.shape().get(firstId, firstId + schema.getColumnCount(tableIndex)).length();
      tables.add(TableRows.ofPackedRows(tableIndex, table.getRowsList()));
      for (Row row : tables.getLast().getRows()) {
        if (row.size() != width) {
          throw Messages.createError(
              "a shared row has " + row.size() + " cells, expected " + width);
        }
      }
    }
    store.putOutcome(key, new FetchOutcome(new RecordSet(query.shape(), tables), 0));
    return true;
  }
}
