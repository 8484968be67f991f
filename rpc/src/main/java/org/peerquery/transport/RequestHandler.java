package org.peerquery.transport;

import java.util.concurrent.CompletableFuture;
import org.peerquery.model.PeerQueryException;

/** Answers requests of one type. It runs on an event loop, so it must not block. */
@FunctionalInterface
public interface RequestHandler {
  /**
   * Returns the response's payload. A {@link PeerQueryException}, thrown or in the future, reaches
   * the sender with its code and message.
   */
  CompletableFuture<byte[]> handleRequest(Message request);
}
