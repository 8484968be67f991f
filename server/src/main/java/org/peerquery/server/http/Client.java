package org.peerquery.server.http;

import org.peerquery.coordinate.QueryRequest;

/**
 * The holder of one token, or everybody without one.
 *
 * @param id the key of its share of the load, which coordinators see
 */
public record Client(Access access, long id) {
  static final Client QUERY = new Client(Access.QUERY, QueryRequest.DEFAULT_CLIENT_ID);
  static final Client ADMIN = new Client(Access.ADMIN, 1);
  public static final Client ANONYMOUS = new Client(Access.PUBLIC, 2);
}
