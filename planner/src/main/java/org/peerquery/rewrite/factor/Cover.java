package org.peerquery.rewrite.factor;

/** Whether a factor contains the join of some premises, and how that depends on further ones. */
public enum Cover {
  /** The premises that hold its slots suffice, whatever else a goal has. */
  ALWAYS,
  /** It does with the other premises. */
  SUPPORTED,
  /** It does not, but could with further premises. */
  UNSUPPORTED,
  /** It does not with these holders, whatever else a goal has. */
  NEVER;

  public boolean isContained() {
    return this == ALWAYS || this == SUPPORTED;
  }
}
