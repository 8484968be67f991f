package org.peerquery.model;

/** An {@code ORDER BY} item. NULL sorts last in both directions. */
public record SortKey(int column, boolean descending) {}
