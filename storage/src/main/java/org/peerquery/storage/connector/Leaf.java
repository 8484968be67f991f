package org.peerquery.storage.connector;

/**
 * A leaf page of an SQLite table. Under one schema, equal leaves have the same rows.
 *
 * @param checksum covers the page and the overflow pages of its rows
 */
public record Leaf(long pageNumber, long checksum, int rowCount) {}
