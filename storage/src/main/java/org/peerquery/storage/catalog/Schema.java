package org.peerquery.storage.catalog;

import java.util.List;
import org.peerquery.model.Layout;

/**
 * What the peer publishes while the database's schema has the hash {@code digest}.
 *
 * @param fingerprint the fingerprint of {@code layout}
 * @param codeTables those of {@code tables} that are code tables
 */
public record Schema(
    long digest,
    Layout layout,
    long fingerprint,
    List<PublishedTable> tables,
    List<PublishedTable> codeTables) {
  public static final Schema UNKNOWN =
      new Schema(0, new Layout(List.of()), 0, List.of(), List.of());
}
