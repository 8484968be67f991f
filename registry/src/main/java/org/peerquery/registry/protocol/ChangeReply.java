package org.peerquery.registry.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.StateCodec;
import org.peerquery.transport.Member;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

/** A voter's answer to a {@link ChangeRequest}. */
public sealed interface ChangeReply {
  /**
   * A majority of the voters has applied the change.
   *
   * @param directory the members, for a sender that has just joined
   */
  record Saved(SavedChange change, @Nullable Directory directory) implements ChangeReply {}

  /** The change was not saved, and a retry would not help. */
  record Refused(ErrorCode code, String message) implements ChangeReply {}

  /** The sender should repeat the request, at {@code leader} if that is known. */
  record Retry(@Nullable Member leader, boolean mayBeSaved, String reason) implements ChangeReply {}

  static ChangeReply decodeReply(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    return switch (reader.readIndex(3)) {
      case 0 ->
          new Saved(
              new SavedChange(reader.readVarint(), reader.readList(reader::readString)),
              StateCodec.readNullable(reader, Directory::readFrom));
      case 1 -> new Refused(findErrorCode(reader.readString()), reader.readString());
      default ->
          new Retry(
              StateCodec.readNullable(reader, Member::readFrom),
              reader.readBoolean(),
              reader.readString());
    };
  }

  /** A newer release may know more codes. */
  private static ErrorCode findErrorCode(String name) {
    return Arrays.stream(ErrorCode.values())
        .filter(code -> code.name().equals(name))
        .findAny()
        .orElse(ErrorCode.INTERNAL_ERROR);
  }

  default byte[] encodeReply() {
    ByteWriter writer = new ByteWriter();
    switch (this) {
      case Saved saved -> {
        writer.writeVarint(0);
        writer.writeVarint(saved.change().version());
        writer.writeList(saved.change().warnings(), writer::writeString);
        StateCodec.writeNullable(writer, saved.directory(), directory -> directory.writeTo(writer));
      }
      case Refused refused -> {
        writer.writeVarint(1);
        writer.writeString(refused.code().name());
        writer.writeString(refused.message());
      }
      case Retry retry -> {
        writer.writeVarint(2);
        StateCodec.writeNullable(writer, retry.leader(), leader -> leader.writeTo(writer));
        writer.writeBoolean(retry.mayBeSaved());
        writer.writeString(retry.reason());
      }
    }
    return writer.toByteArray();
  }
}
