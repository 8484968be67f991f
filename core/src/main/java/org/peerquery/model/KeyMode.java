package org.peerquery.model;

/** What a mapping's {@code SET KEYS} says about the keys outside {@link Rule#valueKeyColumns}. */
public enum KeyMode {
  /** There is no such statement. */
  DEFAULT,
  /** {@code SET KEYS BY VALUE}: every key groups rows by value. */
  BY_VALUE,
  /** {@code SET KEYS BY ROW}: a key that links the parts of a source row stands for that row. */
  BY_ROW
}
