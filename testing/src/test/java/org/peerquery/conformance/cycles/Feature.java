package org.peerquery.conformance.cycles;

/** An optional property of a peer or of a mapping. A layout ignores those that do not fit it. */
enum Feature {
  /** Keys are declared by {@code primary_keys} and {@code references}, not by the database. */
  YAML_KEYS,
  UNDECLARED_REFERENCES,
  UNDECLARED_PRIMARY_KEYS,
  /** Roles and properties are numbers of the code table {@code term}. */
  CODE_TABLE,
  /** Each reader tests {@code suppressed = 0}, which is that column's default. */
  DEFAULTS,
  RECORDS,
  PEER_SCOPED,

  KEYS_BY_VALUE,
  KEYS_BY_ROW,
  /** The rules for persons start at the letter, instead of reading the persons alone. */
  PARENT_JOIN,
  /** A letter's key is made from its shelfmark, instead of its primary key. */
  SHELFMARK_KEY,
  /** A target with columns for each role gets a letter row for each role, under one key. */
  RULE_PER_ROLE,
  /** One rule copies the role column, instead of one rule for each role. */
  COPIED_ROLE,
  /** The rules with the same column list are the branches of one {@code UNION}. */
  UNION,
  /** The persons' identifiers are not copied. */
  LOSSY;

  boolean isPeerFeature() {
    return compareTo(KEYS_BY_VALUE) < 0;
  }
}
