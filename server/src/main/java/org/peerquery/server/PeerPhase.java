package org.peerquery.server;

import java.util.Locale;

/** The progress of a peer from its start to serving queries. */
public enum PeerPhase {
  /** The peer listens, and has not yet saved its address and layout in the registry. */
  WAITING_FOR_REGISTRY,
  WARMING_UP,
  /** The peer answers queries, and is publishing its first snapshot or withdrawing a table. */
  PUBLISHING,
  READY,
  /** The peer answers queries, but the snapshot of its own rows is lost, damaged or suspended. */
  SNAPSHOT_MISSING,
  /** Other members cannot connect to this process, so their answers lack its rows. */
  UNREACHABLE,
  /** The other members refuse this peer, because it has left or was expelled. */
  NOT_MEMBER;

  /** Returns whether the start has ended, and the peer serves its clients. */
  public boolean isServing() {
    return this == READY || this == SNAPSHOT_MISSING;
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
