package org.peerquery.registry.protocol;

import java.util.HashMap;
import java.util.Map;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.state.StateCodec;
import org.peerquery.transport.Role;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** A command with the random id that all its retries share. */
public record ChangeRequest(long requestId, ChangeCommand command) {
  /** The limit on an encoded request, which bounds a log entry. */
  public static final int MAX_BYTES = 2 << 20;

  private static final int PUT_MAPPINGS = 0;
  private static final int DELETE_MAPPING = 1;
  private static final int PUBLISH_LAYOUT = 2;
  private static final int PUBLISH_ADDRESS = 3;
  private static final int INVITE = 4;
  private static final int JOIN = 5;
  private static final int REMOVE_MEMBER = 6;
  private static final int SET_ROLE = 7;

  public static ChangeRequest decodeRequest(byte[] payload) {
    checkSize(payload);
    ByteReader reader = Protocol.openRequest(payload);
    return new ChangeRequest(reader.readLong(), readCommand(reader));
  }

  public byte[] encodeRequest() {
    byte[] payload =
        Protocol.encodeRequest(
            writer -> {
              writer.writeLong(requestId);
              writeCommand(writer);
            });
    checkSize(payload);
    return payload;
  }

  private static void checkSize(byte[] payload) {
    if (payload.length > MAX_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the change takes "
              + payload.length
              + " bytes, and the limit is "
              + MAX_BYTES
              + "; split it into smaller changes");
    }
  }

  private void writeCommand(ByteWriter writer) {
    switch (command) {
      case ChangeCommand.PutMappings put -> {
        writer.writeByte(PUT_MAPPINGS);
        writer.writeList(
            put.sqlByName().entrySet(),
            entry -> {
              writer.writeString(entry.getKey());
              writer.writeString(entry.getValue());
            });
        StateCodec.writeOptionalVersion(writer, put.ifMatch());
        writer.writeBoolean(put.reportsWarnings());
      }
      case ChangeCommand.DeleteMapping delete -> {
        writer.writeByte(DELETE_MAPPING);
        writer.writeString(delete.name());
        StateCodec.writeOptionalVersion(writer, delete.ifMatch());
      }
      case ChangeCommand.PublishLayout publish -> {
        writer.writeByte(PUBLISH_LAYOUT);
        StateCodec.writeLayout(writer, publish.layout());
      }
      case ChangeCommand.PublishAddress publish -> {
        writer.writeByte(PUBLISH_ADDRESS);
        writer.writeString(publish.host());
        writer.writeLong(publish.port());
      }
      case ChangeCommand.Invite invite -> {
        writer.writeByte(INVITE);
        writer.writeString(invite.peer());
        writer.writeString(invite.secretDigest());
        writer.writeBoolean(invite.replacesKey());
      }
      case ChangeCommand.Join join -> {
        writer.writeByte(JOIN);
        writer.writeString(join.secret());
        writer.writeString(join.host());
        writer.writeLong(join.port());
      }
      case ChangeCommand.RemoveMember remove -> {
        writer.writeByte(REMOVE_MEMBER);
        writer.writeString(remove.peer());
      }
      case ChangeCommand.SetRole set -> {
        writer.writeByte(SET_ROLE);
        writer.writeString(set.peer());
        writer.writeEnum(set.role());
        writer.writeBoolean(set.granted());
      }
    }
  }

  private static ChangeCommand readCommand(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case PUT_MAPPINGS -> {
        Map<String, String> sqlByName = new HashMap<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
          sqlByName.put(reader.readString(), reader.readString());
        }
        yield new ChangeCommand.PutMappings(
            sqlByName, StateCodec.readOptionalVersion(reader), reader.readBoolean());
      }
      case DELETE_MAPPING ->
          new ChangeCommand.DeleteMapping(
              reader.readString(), StateCodec.readOptionalVersion(reader));
      case PUBLISH_LAYOUT -> new ChangeCommand.PublishLayout(StateCodec.readLayout(reader));
      case PUBLISH_ADDRESS ->
          new ChangeCommand.PublishAddress(reader.readString(), (int) reader.readLong());
      case INVITE ->
          new ChangeCommand.Invite(reader.readString(), reader.readString(), reader.readBoolean());
      case JOIN ->
          new ChangeCommand.Join(reader.readString(), reader.readString(), (int) reader.readLong());
      case REMOVE_MEMBER -> new ChangeCommand.RemoveMember(reader.readString());
      case SET_ROLE ->
          new ChangeCommand.SetRole(
              reader.readString(), reader.readEnum(Role.values()), reader.readBoolean());
      default -> throw reader.createError("unknown command tag " + tag);
    };
  }
}
