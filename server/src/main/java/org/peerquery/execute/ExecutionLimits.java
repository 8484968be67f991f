package org.peerquery.execute;

/**
 * The bounds on the work of one query.
 *
 * @param maxRowCount the most rows of one root goal, of one join and of one answer
 * @param minPageSize the rows that a query with {@code LIMIT} first asks of each peer, at least
 * @param maxBindValueCount the most values in one filter of a bind join
 * @param probeRowCount the rows that a query without pages first asks of each peer
 * @param maxChasedRowCount the most stored rows in one table of a peer for {@link ChaseFallback}
 */
public record ExecutionLimits(
    int maxRowCount,
    int minPageSize,
    int maxBindValueCount,
    int probeRowCount,
    int maxChasedRowCount) {
  public static final ExecutionLimits DEFAULT = new ExecutionLimits(250_000, 16, 2_000, 256);

  /** Creates limits with the default for a chase. */
  public ExecutionLimits(
      int maxRowCount, int minPageSize, int maxBindValueCount, int probeRowCount) {
    this(maxRowCount, minPageSize, maxBindValueCount, probeRowCount, 20_000);
  }
}
