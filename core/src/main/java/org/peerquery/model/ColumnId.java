package org.peerquery.model;

/** The position of a column in a {@link Layout}. */
public record ColumnId(int tableIndex, int columnIndex) {}
