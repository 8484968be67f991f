package org.peerquery.registry;

/** What happens to the layout and the mappings of a member that leaves. */
public enum RemovalMode {
  /** Deletes them, but refuses the removal if that would cut off other members. */
  DELETE_UNLESS_NEEDED,
  DELETE,
  /** Keeps them as a link without rows, which the voters maintain. */
  KEEP
}
