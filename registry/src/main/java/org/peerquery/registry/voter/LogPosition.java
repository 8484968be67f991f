package org.peerquery.registry.voter;

/** The term and index of a log's last entry, ordered as Raft orders logs in an election. */
record LogPosition(int term, long index) implements Comparable<LogPosition> {
  static final LogPosition NONE = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }
}
