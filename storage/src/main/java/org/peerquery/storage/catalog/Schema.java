package org.peerquery.storage.catalog;

import java.util.List;
import org.peerquery.model.Layout;

/**
 * What the peer publishes while the database's schema has the hash {@code digest}.
 *
 * @param fingerprint the fingerprint of {@code layout}
 * @param codeTables those of {@code tables} that are code tables
 * @param keyChecks those of the primary keys whose uniqueness depends on the rows
 */
public record Schema(
    long digest,
    Layout layout,
    long fingerprint,
    List<PublishedTable> tables,
    List<PublishedTable> codeTables,
    List<KeyCheck> keyChecks,
    Omissions omissions) {
  public static final Schema UNKNOWN =
      new Schema(
          0,
          new Layout(List.of()),
          0,
          List.of(),
          List.of(),
          List.of(),
          new Omissions(AcceptedLayout.EMPTY, List.of(), List.of()));

  /**
   * The primary key of {@code table} is unique as published if one of {@code sqls} finds no row.
   * The cheapest is first.
   */
  public record KeyCheck(PublishedTable table, List<String> sqls) {}

  /**
   * What {@code peer.yaml} covers and the layout lacks.
   *
   * @param unacceptedNames the tables and columns outside {@code accepted}
   * @param problems the reasons for which tables are withheld
   */
  public record Omissions(
      AcceptedLayout accepted, List<String> unacceptedNames, List<String> problems) {}
}
