package org.peerquery.model;

import java.util.Locale;

/** Why an answer does not cover a peer. The JSON spelling is the lower-case name. */
public enum UnreachedReason {
  UNREACHABLE,
  TIMEOUT,
  OVERLOADED,
  DATABASE_ERROR,
  LAYOUT_CHANGED,
  ROW_LIMIT,
  REWRITING_LIMIT;

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
