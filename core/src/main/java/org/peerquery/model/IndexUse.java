package org.peerquery.model;

/** The conditions for which a column's index finds the rows. Each includes the earlier ones. */
public enum IndexUse {
  NONE,
  /** {@code =}, {@code IN} and joins. */
  EQUALITY,
  /** {@code LIKE} and {@code ILIKE} with a prefix. */
  PREFIX,
  /** Ranges and {@code ORDER BY}; for text, by code point. */
  ORDER;

  public boolean includes(IndexUse other) {
    return compareTo(other) >= 0;
  }

  public IndexUse limitTo(IndexUse limit) {
    return includes(limit) ? limit : this;
  }
}
