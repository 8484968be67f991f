package org.peerquery.model;

import java.util.Locale;

/** The type of a column. {@link Values} describes the Java representation of each. */
public enum ValueType {
  TEXT,
  INTEGER,
  DECIMAL,
  DATE,
  BOOLEAN,
  PERIOD;

  /** Returns the spelling in peer.yaml, the API and messages. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
