package org.peerquery.storage.catalog;

import org.peerquery.model.ValueType;

/** How an engine stores and compares a column, which decides the conditions that SQL can test. */
public enum Storage {
  /** SQLite text that compares by code point. */
  SQLITE_TEXT,
  /** SQLite text under the NOCASE collation. */
  SQLITE_NOCASE_TEXT,
  /** SQLite's numeric affinities, which store each valid numeral as a number. */
  SQLITE_NUMBER,
  /** SQLite values of any storage class, in no useful order. */
  SQLITE_ANY,
  /** Server text under any collation, for which only equality and {@code LIKE} are safe. */
  TEXT,
  /** Server text under a collation that refuses {@code LIKE}. */
  TEXT_WITHOUT_LIKE,
  INTEGER,
  DECIMAL,
  /** Single precision, which is read in double precision and never probed. */
  FLOAT,
  DATE,
  TIMESTAMP,
  UUID,
  /** A server's binary key, which is read as lower-case hexadecimal text. */
  BINARY_KEY,
  /** An unsigned 64-bit key, whose values above the range of an integer are kept. */
  UNSIGNED_KEY,
  /** A column of a snapshot, whose values are already converted. */
  SNAPSHOT,
  /** A column that is read and never probed. */
  OTHER;

  /** Returns the type that a server's column of this kind is published with. */
  public ValueType getDefaultType() {
    return this == INTEGER
        ? ValueType.INTEGER
        : this == DECIMAL ? ValueType.DECIMAL : this == DATE ? ValueType.DATE : ValueType.TEXT;
  }
}
