package org.peerquery.registry.voter;

import static org.peerquery.wire.Messages.checkUnsigned;

import org.peerquery.proto.RaftProto;

/** The term and index of a log's last entry, ordered as Raft orders logs in an election. */
record LogPosition(int term, long index) implements Comparable<LogPosition> {
  static final LogPosition NONE = new LogPosition(0, 0);

  static LogPosition fromProto(RaftProto.LogPosition position) {
    return new LogPosition(checkUnsigned(position.getTerm()), position.getIndex());
  }

  RaftProto.LogPosition toProto() {
    return RaftProto.LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }
}
