package org.peerquery.coordinate;

import org.peerquery.transport.Message;
import org.peerquery.transport.MessageType;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/**
 * The message from an asking peer to a coordinator. The reply is the HTTP body, in gzip format if
 * the request accepts that.
 *
 * @param mayDecline whether the asker has another coordinator to try if this one is busy or
 *     starting
 */
record ForwardedQuery(QueryCall call, boolean mayDecline) {
  static final MessageType TYPE = new MessageType(48, "forward_query", true);
  private static final int FORMAT_VERSION = 1;

  /** The asker is the authenticated sender, so no peer can spend another's share of admission. */
  static ForwardedQuery decodeMessage(Message message) {
    ByteReader reader = new ByteReader(message.payload());
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw reader.createError("unsupported query format version " + version);
    }
    long id = reader.readLong();
    QueryRequest request =
        new QueryRequest(
            reader.readEnum(QueryRequest.Kind.values()),
            message.sender(),
            reader.readBytes(),
            System.nanoTime(),
            reader.readBoolean());
    return new ForwardedQuery(
        new QueryCall(id, request, QueryBody.parseBody(request.body())), reader.readBoolean());
  }

  byte[] encodePayload() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(call.id());
    writer.writeEnum(call.request().kind());
    writer.writeBytes(call.request().body());
    writer.writeBoolean(call.request().acceptsGzip());
    writer.writeBoolean(mayDecline);
    return writer.toByteArray();
  }
}
