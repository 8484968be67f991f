package org.peerquery.registry.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.peerquery.model.Deadline;

/**
 * A request to one voter that also goes to one other if it is slow. The first reply counts, and it
 * fails once all its attempts have. Thread-safe.
 */
final class HedgedRequest {
  private static final long HEDGE_DELAY_MILLIS = 250;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Reply(String voter, byte[] payload) {}

  private final String firstVoter;
  private final long timeoutMillis;
  private final BiFunction<String, Deadline, CompletableFuture<byte[]>> sender;
  private final Deadline hedgeThreshold = Deadline.afterMillis(HEDGE_DELAY_MILLIS);
  private final AtomicBoolean isHedged = new AtomicBoolean();
  private final AtomicInteger runningCount = new AtomicInteger(1);
  private final CompletableFuture<Reply> result = new CompletableFuture<>();

  HedgedRequest(
      String firstVoter,
      long timeoutMillis,
      BiFunction<String, Deadline, CompletableFuture<byte[]>> sender) {
    this.firstVoter = firstVoter;
    this.timeoutMillis = timeoutMillis;
    this.sender = sender;
  }

  CompletableFuture<Reply> sendRequest() {
    sendAttempt(firstVoter);
    return result;
  }

  /** Asks {@code voter} too, if the request is slow and has not been hedged. */
  void offerVoter(String voter) {
    if (!result.isDone()
        && !voter.equals(firstVoter)
        && hedgeThreshold.isExpired()
        && isHedged.compareAndSet(false, true)) {
      runningCount.incrementAndGet();
      sendAttempt(voter);
    }
  }

  private void sendAttempt(String voter) {
    Deadline deadline = Deadline.afterMillis(timeoutMillis);
    var _ = result.whenComplete((_, _) -> deadline.cancel());
    var _ =
        sender
            .apply(voter, deadline)
            .whenComplete(
                (payload, failure) -> {
                  if (failure == null) {
                    result.complete(new Reply(voter, payload));
                  } else if (runningCount.decrementAndGet() == 0) {
                    result.completeExceptionally(failure);
                  }
                });
  }
}
