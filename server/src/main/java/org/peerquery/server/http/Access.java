package org.peerquery.server.http;

/** The credential that a route requires. Each constant includes the rights of those before it. */
public enum Access {
  PUBLIC,
  QUERY,
  ADMIN
}
