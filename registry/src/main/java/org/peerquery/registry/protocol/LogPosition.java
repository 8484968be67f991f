package org.peerquery.registry.protocol;

import static org.peerquery.wire.Messages.checkUnsigned;

import org.peerquery.proto.RaftProto;

/** The term and index of a log's last entry, ordered as Raft orders logs in an election. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
  public static final LogPosition NONE = new LogPosition(0, 0);

  public static LogPosition fromProto(RaftProto.LogPosition position) {
    return new LogPosition(checkUnsigned(position.getTerm()), position.getIndex());
  }

  public RaftProto.LogPosition toProto() {
    return RaftProto.LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }

  public LogPosition selectHigher(LogPosition other) {
    return compareTo(other) >= 0 ? this : other;
  }

  @Override
  public String toString() {
    return "term " + term + ", index " + index;
  }
}
