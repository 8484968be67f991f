package org.peerquery.server;

/** The credential that a route requires. Each constant includes the rights of those before it. */
public enum Access {
  PUBLIC,
  QUERY,
  ADMIN
}
