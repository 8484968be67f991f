package org.peerquery.model;

/** An {@code ORDER BY} item. NULL sorts last in both directions. */
public record SortKey(int column, boolean descending) {
  /** {@code ORDER BY RELEVANCE}, which is no column. */
  public static final SortKey RELEVANCE = new SortKey(-1, true);
}
