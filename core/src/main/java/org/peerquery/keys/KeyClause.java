package org.peerquery.keys;

/** Which rows one key of a mapping groups. docs/mappings.md numbers these from 1 to 4. */
public enum KeyClause {
  /** It is made from a primary key, and stands for that whole row. */
  PRIMARY_KEY(1),
  /** It is made from shared columns, and stands for the whole row. */
  ROW(2),
  /** Source rows share a lookup row as far as they agree on it. */
  LOOKUP(3),
  /** It groups rows by value. */
  VALUE(4);

  private final int number;

  KeyClause(int number) {
    this.number = number;
  }

  public int getNumber() {
    return number;
  }
}
