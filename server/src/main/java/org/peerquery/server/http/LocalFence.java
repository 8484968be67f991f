package org.peerquery.server.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * Keeps a delayed change of this peer's own state from running after a later one, as the leader's
 * fencing tokens do for the registry. Thread-safe.
 */
public final class LocalFence {
  private final AtomicLong nextToken = new AtomicLong();
  private long acceptedToken;

  /** Runs {@code handler} on {@code executor}, with a token from before the client last waited. */
  CompletableFuture<ApiResponse> runChange(
      ApiCall call, Routes.Handler handler, Executor executor) {
    long token = nextToken.incrementAndGet();
    Deadline deadline = call.createChangeDeadline();
    return deadline
        .confirmCaller()
        .thenComposeAsync(
            _ -> {
              if (deadline.isExpired()) {
                throw new PeerQueryException(
                    ErrorCode.UNAVAILABLE,
                    "the change was not made, because its request or confirmation came too late; repeat it");
              }
              synchronized (this) {
                if (token > acceptedToken) {
                  acceptedToken = token;
                  return handler.handleCall(call);
                }
              }
              return runChange(call, handler, executor);
            },
            executor);
  }
}
