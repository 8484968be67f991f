package org.peerquery.logic;

import java.util.List;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** The wire format of a request's selection and of its result. */
public final class SelectionCodec {
  private static final int MAX_COLUMN_COUNT = 1 << 16;

  private SelectionCodec() {}

  public static void writeSelection(ByteWriter writer, Selection selection) {
    writer.writeList(
        selection.filters(),
        filter -> {
          writer.writeVarint(filter.column());
          DomainCodec.writeDomain(writer, filter.domain());
        });
    writer.writeVarint(selection.rowLimit());
    Selection.Page page = selection.page();
    writer.writeBoolean(page != null);
    if (page != null) {
      writer.writeList(
          page.order(),
          key -> {
            writer.writeVarint(key.column());
            writer.writeBoolean(key.descending());
          });
      Row after = page.after();
      writer.writeBoolean(after != null);
      if (after != null) {
        writer.writeRow(after);
      }
    }
    writer.writeBoolean(selection.isProbe());
  }

  public static Selection readSelection(ByteReader reader) {
    List<Selection.Filter> filters =
        reader.readList(
            () ->
                new Selection.Filter(
                    reader.readIndex(MAX_COLUMN_COUNT), DomainCodec.readDomain(reader)));
    long rowLimit = reader.readVarint();
    return new Selection(
        filters,
        reader.readBoolean() ? readPage(reader) : null,
        Math.clamp(rowLimit, 0, Integer.MAX_VALUE),
        reader.readBoolean());
  }

  public static void writeResult(ByteWriter writer, SubqueryResult result) {
    writer.writeRows(result.rows());
    writer.writeBoolean(result.hasMore());
    UnreachedReason failure = result.failure();
    writer.writeBoolean(failure != null);
    if (failure != null) {
      writer.writeEnum(failure);
    }
  }

  public static SubqueryResult readResult(ByteReader reader) {
    return new SubqueryResult(
        reader.readList(reader::readRow),
        reader.readBoolean(),
        reader.readBoolean() ? reader.readEnum(UnreachedReason.values()) : null);
  }

  private static Selection.Page readPage(ByteReader reader) {
    return new Selection.Page(
        reader.readList(
            () -> new SortKey(reader.readIndex(MAX_COLUMN_COUNT), reader.readBoolean())),
        reader.readBoolean() ? reader.readRow() : null);
  }
}
