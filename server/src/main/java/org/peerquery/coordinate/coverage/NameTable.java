package org.peerquery.coordinate.coverage;

import static org.peerquery.wire.Messages.checkIndex;
import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import org.peerquery.proto.ServiceProto;
import org.peerquery.wire.Messages;

/**
 * The asking peer's copy of a {@link NameIndex}: the JSON strings of all peers and mappings, and
 * the peers that each mapping links. Immutable.
 */
public final class NameTable {
  public static final NameTable EMPTY = new NameTable(ByteString.EMPTY, ByteString.EMPTY);

  private final ByteString id;
  private final byte[] text;

  /** The start of each name in {@code text}, peers first, and then the end of the last. */
  private final int[] offsets;

  /** The index of the first mapping into each peer, and then the number of mappings. */
  private final int[] firstMappings;

  private final int[] sources;

  private NameTable(ByteString id, ByteString payload) {
    var table = parseMessage(ServiceProto.NameTable.parser(), payload);
    this.id = ByteString.copyFrom(id.toByteArray());
    text = table.getText().toByteArray();
    sources = new int[table.getSourcesCount()];
    firstMappings = new int[table.getIncomingCountsCount() + 1];
    offsets = new int[table.getLengthsCount() + 1];
    if (table.getLengthsCount() != getPeerCount() + sources.length) {
      throw Messages.createError("the name table does not have one name for each peer and mapping");
    }
    for (int index = 0; index < sources.length; index++) {
      sources[index] = checkIndex(table.getSources(index), getPeerCount());
    }
    for (int index = 0; index < getPeerCount(); index++) {
      int count = checkIndex(table.getIncomingCounts(index), sources.length + 1);
      firstMappings[index + 1] =
          checkIndex((long) firstMappings[index] + count, sources.length + 1);
    }
    for (int index = 0; index < table.getLengthsCount(); index++) {
      int length = checkIndex(table.getLengths(index), text.length + 1);
      offsets[index + 1] = checkIndex((long) offsets[index] + length, text.length + 1);
    }
  }

  public ByteString getId() {
    return id;
  }

  /** Returns the table that {@code coverage} refers to: this one, or the one that it carries. */
  public NameTable resolveTable(ServiceProto.Coverage coverage) {
    return coverage.getNamesId().equals(id)
        ? this
        : new NameTable(coverage.getNamesId(), coverage.getNames());
  }

  long estimateBytes() {
    return text.length
        + (long) Integer.BYTES * (offsets.length + firstMappings.length + sources.length);
  }

  int getPeerCount() {
    return firstMappings.length - 1;
  }

  int getMappingCount() {
    return sources.length;
  }

  /** Returns the index of the mapping that has {@code rank} among those into {@code peer}. */
  int findMapping(int peer, int rank) {
    return firstMappings[peer] + checkIndex(rank, firstMappings[peer + 1] - firstMappings[peer]);
  }

  int getSource(int mapping) {
    return sources[mapping];
  }

  int getTextLength() {
    return text.length;
  }

  int getPeerLength(int peer) {
    return offsets[peer + 1] - offsets[peer];
  }

  int getMappingLength(int mapping) {
    int name = getPeerCount() + mapping;
    return offsets[name + 1] - offsets[name];
  }

  void writePeer(int peer, TextBuffer output) {
    output.writeBytes(text, offsets[peer], getPeerLength(peer));
  }

  void writeMapping(int mapping, TextBuffer output) {
    output.writeBytes(text, offsets[getPeerCount() + mapping], getMappingLength(mapping));
  }
}
