package org.peerquery.server.http;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.security.Secrets;

/**
 * Has a client prove that it still waits for its change, since a proxy can deliver a request long
 * after that client has given up. The call answers 202 with an id, and goes on when the client
 * posts that id. The response to that post is the call's result, or another 202. Thread-safe.
 */
final class ClientConfirmations {
  /** A request with this header and the value {@code true} may get 202. */
  static final String REQUEST_HEADER = "Confirm-Change";

  /** Marks a response to a confirmation that comes from the call, and so knows its outcome. */
  static final String RESULT_HEADER = "Change-Result";

  static final String PATH_PREFIX = "/v1/confirmations/";
  static final int CONFIRMATION_STATUS = 202;

  private static final long CONFIRMATION_TIMEOUT_SECONDS = 10;

  /** A late confirmation still learns the call's result during this time. */
  private static final long RETENTION_SECONDS = 60;

  private final Map<String, Prompt> promptsById = new ConcurrentHashMap<>();

  private record Prompt(ConfirmedCall call, CompletableFuture<Boolean> confirmation) {}

  /** One call, which spans several HTTP exchanges. */
  private final class ConfirmedCall implements Deadline.CallerCheck {
    final CompletableFuture<ApiResponse> result = new CompletableFuture<>();
    private volatile CompletableFuture<ApiResponse> response = new CompletableFuture<>();

    CompletableFuture<ApiResponse> awaitNextResponse() {
      CompletableFuture<ApiResponse> next = new CompletableFuture<>();
      response = next;
      var _ = result.thenAccept(next::complete);
      return next;
    }

    @Override
    public CompletableFuture<Boolean> confirmWaiting() {
      String id = Secrets.generateToken();
      CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
      promptsById.put(id, new Prompt(this, confirmation));
      CompletableFuture.delayedExecutor(RETENTION_SECONDS, TimeUnit.SECONDS, Runnable::run)
          .execute(() -> promptsById.remove(id));
      response.complete(
          ApiResponse.ofFields(
              CONFIRMATION_STATUS, json -> json.writeStringField("confirmation", id)));
      return confirmation.completeOnTimeout(false, CONFIRMATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Starts {@code handler} with a check that asks the client, and returns the first response. */
  CompletableFuture<ApiResponse> startCall(
      Function<Deadline.CallerCheck, CompletableFuture<ApiResponse>> handler) {
    ConfirmedCall call = new ConfirmedCall();
    CompletableFuture<ApiResponse> firstResponse = call.awaitNextResponse();
    var _ =
        handler.apply(call).exceptionally(ApiResponse::ofFailure).thenAccept(call.result::complete);
    return firstResponse;
  }

  CompletableFuture<ApiResponse> handleConfirmation(ApiCall request) {
    Prompt prompt = promptsById.remove(request.getPathParameter("id"));
    if (prompt == null) {
      return CompletableFuture.completedFuture(
          ApiResponse.ofError(
              ErrorCode.OUTCOME_UNKNOWN,
              "the confirmation id is unknown, as after a restart of the peer"));
    }
    CompletableFuture<ApiResponse> response = prompt.call().awaitNextResponse();
    prompt.confirmation().complete(true);
    return response.thenApply(next -> next.withHeader(RESULT_HEADER, "true"));
  }
}
