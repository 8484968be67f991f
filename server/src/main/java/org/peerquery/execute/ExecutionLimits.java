package org.peerquery.execute;

/**
 * The bounds on the work of one query.
 *
 * @param maxRowCount the most rows of one root goal, of one join and of one answer
 * @param minPageSize the rows that a query with {@code LIMIT} first asks of each peer, at least
 * @param maxBindValueCount the most values in one filter of a bind join
 * @param probeRowCount the rows that a query without pages first asks of each peer
 */
public record ExecutionLimits(
    int maxRowCount, int minPageSize, int maxBindValueCount, int probeRowCount) {
  public static final ExecutionLimits DEFAULT = new ExecutionLimits(250_000, 16, 2_000, 256);
}
