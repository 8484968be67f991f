package org.peerquery.rewrite.factor;

/** The operations of {@link WordTables} for boolean values. */
public final class Verdicts {
  public static final int UNKNOWN = WordTables.ABSENT;
  public static final int TRUE = 1;
  static final int KEY_BITS = Long.SIZE - 1;

  private Verdicts() {}

  public static int findVerdict(long[] table, long key) {
    return WordTables.findValue(table, 1, key);
  }

  /** See {@link WordTables#addValue}. */
  public static long[] addVerdict(long[] table, int size, long key, boolean verdict) {
    return WordTables.addValue(table, 1, size, key, verdict ? TRUE : 0);
  }
}
