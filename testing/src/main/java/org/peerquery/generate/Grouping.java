package org.peerquery.generate;

/** The groups in which a query counts letters. */
public enum Grouping {
  /** One count of all letters, without {@code GROUP BY}. */
  TOTAL,
  YEAR,
  /** By {@code RECORD_PEER}. */
  ARCHIVE
}
