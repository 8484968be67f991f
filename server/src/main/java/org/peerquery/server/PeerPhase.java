package org.peerquery.server;

import java.util.Locale;

/** The progress of a peer from its start to serving queries. */
public enum PeerPhase {
  /** The peer listens, and has not yet saved its address and layout in the registry. */
  WAITING_FOR_REGISTRY,
  WARMING_UP,
  /** The peer answers queries, and has not yet published its first snapshot. */
  PUBLISHING,
  READY,
  /** Other members cannot connect to this process, so their answers lack its rows. */
  UNREACHABLE,
  /** The other members refuse this peer, because it has left or was expelled. */
  NOT_MEMBER;

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
