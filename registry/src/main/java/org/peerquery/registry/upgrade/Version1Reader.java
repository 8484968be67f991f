package org.peerquery.registry.upgrade;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.peerquery.proto.LayoutProto;
import org.peerquery.proto.RaftProto;
import org.peerquery.proto.RegistryProto;
import org.peerquery.proto.StateProto;
import org.peerquery.proto.TransportProto;
import org.peerquery.wire.Messages;

/**
 * Reads one record of format version 1 into its Protocol Buffers message. That format has the same
 * varints and strings, but no tags: fields follow in the order in which this class reads them. A
 * list starts with its length, and an optional field with a boolean.
 */
final class Version1Reader {
  private final CodedInputStream input;

  private interface FieldReader<T> {
    T readField() throws IOException;
  }

  Version1Reader(byte[] payload) {
    input = CodedInputStream.newInstance(payload);
  }

  StateProto.Directory readDirectory() throws IOException {
    return StateProto.Directory.newBuilder()
        .setVersion(input.readUInt64())
        .addAllMembers(readList(this::readMember))
        .build();
  }

  RegistryProto.Invitation readInvitation() throws IOException {
    return RegistryProto.Invitation.newBuilder()
        .setPeer(input.readString())
        .setSecret(input.readString())
        .addAllVoters(readList(this::readMember))
        .build();
  }

  RaftProto.LogRecord readLogRecord() throws IOException {
    var record = RaftProto.LogRecord.newBuilder();
    switch (readIndex(5)) {
      case 0 -> record.setSnapshot(readSnapshot());
      case 1 -> record.setEntry(readEntry());
      case 2 ->
          readOptional(
              this::readEndpoint,
              record.getVoteBuilder().setTerm(input.readUInt32())::setCandidate);
      case 3 -> record.setTruncationIndex(input.readUInt64());
      default -> record.setCommitIndex(input.readUInt64());
    }
    return record.build();
  }

  private RaftProto.Snapshot.Builder readSnapshot() throws IOException {
    return RaftProto.Snapshot.newBuilder()
        .setIndex(input.readUInt64())
        .setTerm(input.readUInt32())
        .setMembers(
            RaftProto.GroupMembers.newBuilder()
                .setLogIndex(input.readUInt64())
                .addAllMembers(readList(this::readEndpoint))
                .addAllVotingMembers(readList(this::readEndpoint)))
        .setState(readDelta());
  }

  private RaftProto.LogEntry.Builder readEntry() throws IOException {
    var entry =
        RaftProto.LogEntry.newBuilder().setIndex(input.readUInt64()).setTerm(input.readUInt32());
    if (!input.readBool()) {
      return entry.setDelta(readDelta());
    }
    return entry.setGroupUpdate(
        RaftProto.GroupUpdate.newBuilder()
            .addAllMembers(readList(this::readEndpoint))
            .addAllVotingMembers(readList(this::readEndpoint))
            .setEndpoint(readEndpoint())
            .setModeValue(readEnumNumber(3)));
  }

  private RaftProto.Endpoint readEndpoint() throws IOException {
    return RaftProto.Endpoint.newBuilder()
        .setName(input.readString())
        .setIncarnation(input.readUInt64())
        .build();
  }

  private StateProto.Delta.Builder readDelta() throws IOException {
    return StateProto.Delta.newBuilder()
        .setBaseVersion(input.readUInt64())
        .setVersion(input.readUInt64())
        .setOldestVersion(input.readUInt64())
        .setDirectoryVersion(input.readUInt64())
        .addAllRevisions(readList(this::readRevision));
  }

  private StateProto.Revision readRevision() throws IOException {
    var revision =
        StateProto.Revision.newBuilder()
            .setVersion(input.readUInt64())
            .setAuthor(input.readString())
            .setSavedAtMillis(input.readSInt64())
            .setRequestId(input.readSInt64());
    int kind = readIndex(5);
    revision.setName(input.readString());
    switch (kind) {
      case 0 -> readOptional(this::readMember, revision.getMemberBuilder()::setMember);
      case 1 -> readOptional(this::readLayout, revision.getLayoutBuilder()::setLayout);
      case 2 -> {
        var mapping =
            revision
                .getMappingBuilder()
                .setSource(input.readString())
                .setTarget(input.readString());
        readOptional(input::readString, mapping::setSql);
        readOptional(input::readSInt64, mapping::setIfMatch);
      }
      case 3 -> {
        readOptional(input::readString, revision.getInvitationBuilder()::setPeer);
        revision.getInvitationBuilder().setReplacesKey(input.readBool());
      }
      default -> readOptional(input::readString, revision.getSuspensionBuilder()::setProblem);
    }
    return revision.build();
  }

  private TransportProto.Member readMember() throws IOException {
    return TransportProto.Member.newBuilder()
        .setName(input.readString())
        .setHost(input.readString())
        .setPort(input.readUInt32())
        .addAllRolesValue(readList(() -> readEnumNumber(3)))
        .setFingerprint(input.readString())
        .build();
  }

  private LayoutProto.Layout readLayout() throws IOException {
    var layout = LayoutProto.Layout.newBuilder().addAllTables(readList(this::readTable));
    KeyInference.inferKeys(layout);
    return layout.build();
  }

  private LayoutProto.Table readTable() throws IOException {
    return LayoutProto.Table.newBuilder()
        .setName(input.readString())
        .addAllColumns(readList(this::readColumn))
        .build();
  }

  private LayoutProto.Column readColumn() throws IOException {
    var column =
        LayoutProto.Column.newBuilder()
            .setName(input.readString())
            .setTypeValue(readEnumNumber(5))
            .setLocal(input.readBool())
            .setUnique(input.readBool())
            .setIndexed(input.readBool());
    readOptional(input::readString, column::setReferencedTable);
    return column.build();
  }

  private int readIndex(int bound) throws IOException {
    return Messages.checkIndex(input.readUInt64(), bound);
  }

  /** The schemas number the constants of version 1 in their order, from 1. */
  private int readEnumNumber(int constantCount) throws IOException {
    return readIndex(constantCount) + 1;
  }

  private <T> void readOptional(FieldReader<T> reader, Consumer<T> setter) throws IOException {
    if (input.readBool()) {
      setter.accept(reader.readField());
    }
  }

  private <T> List<T> readList(FieldReader<T> elementReader) throws IOException {
    List<T> elements = new ArrayList<>();
    for (int remaining = readIndex(Integer.MAX_VALUE); remaining > 0; remaining--) {
      elements.add(elementReader.readField());
    }
    return elements;
  }
}
