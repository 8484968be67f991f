package org.peerquery.model;

/** What a mapping's {@code SET KEYS} statement says. */
public enum KeyMode {
  /** There is no such statement. */
  DEFAULT,
  /** {@code SET KEYS BY VALUE}: every key groups rows by value. */
  BY_VALUE,
  /** {@code SET KEYS BY ROW}: the exception for attribute-value sources does not apply. */
  BY_ROW
}
