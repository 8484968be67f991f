package org.peerquery.execute;

import com.google.protobuf.ByteString;
import java.util.Base64;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.wire.PackedValues;

/**
 * The position of an export in one member's rows for one join of the plan. The client holds it, so
 * any coordinator can continue.
 */
public record ExportCursor(String peer, int joinIndex, int joinCount, Row lastRow) {
  public String formatCursor() {
    return "%s:%d:%d:%s"
        .formatted(
            peer,
            joinIndex,
            joinCount,
            Base64.getUrlEncoder().encodeToString(PackedValues.packRow(lastRow).toByteArray()));
  }

  static ExportCursor parseCursor(String text) {
    String[] parts = text.split(":", -1);
    if (parts.length != 4) {
      throw createError();
    }
    try {
      return new ExportCursor(
          parts[0],
          Integer.parseInt(parts[1]),
          Integer.parseInt(parts[2]),
          PackedValues.unpackRow(ByteString.copyFrom(Base64.getUrlDecoder().decode(parts[3]))));
    } catch (IllegalArgumentException | PeerQueryException _) {
      throw createError();
    }
  }

  static PeerQueryException createError() {
    return new PeerQueryException(
        ErrorCode.INVALID_REQUEST,
        "export.cursor does not fit the plan of this query and version; start the export again");
  }
}
