package org.peerquery.coordinate;

import java.util.concurrent.CompletableFuture;

/** Answers the query requests of the HTTP API. Implementations are thread-safe and never block. */
public interface QueryService {
  /**
   * Completes by the request's timeout, with the response or a {@link PeerQueryException}.
   * Cancelling the future cancels the work on every peer.
   *
   * @param handshakeNanos how long the request waited for a TLS handshake before it arrived
   */
  CompletableFuture<QueryResponse> submitRequest(QueryRequest request, long handshakeNanos);

  /**
   * Returns true, and counts a refusal, if the caller must refuse the request that arrived at
   * {@code arrivalNanos} with {@code OVERLOADED} instead of submitting it.
   */
  default boolean shedRequest(long arrivalNanos) {
    return false;
  }
}
