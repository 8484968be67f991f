package org.peerquery.coordinate;

import java.util.concurrent.CompletableFuture;

/** Answers the query requests of the HTTP API. Implementations are thread-safe and never block. */
public interface QueryService {
  /**
   * Completes by the request's timeout, with the response or a {@link PeerQueryException}.
   * Cancelling the future cancels the work on every peer.
   *
   * @param transferNanos how long the TLS handshake and the upload took before the request's
   *     arrival
   */
  CompletableFuture<QueryResponse> submitRequest(QueryRequest request, long transferNanos);

  /**
   * Returns true, and counts a refusal, if the caller must refuse the client's request with {@code
   * OVERLOADED} instead of submitting it.
   */
  default boolean shedRequest(long clientId) {
    return false;
  }
}
