package org.peerquery.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Reads one response, with a timeout for its head and for each pause in its body. The timeout of an
 * {@link HttpRequest} ends with the head, and one for the whole exchange would abort a large answer
 * on a slow link.
 */
final class ResponseReader implements HttpResponse.BodyHandler<String> {
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private volatile long lastProgressNanos = System.nanoTime();

  private ResponseReader() {}

  static HttpResponse<String> sendRequest(HttpClient client, HttpRequest request, Duration timeout)
      throws IOException, InterruptedException {
    ResponseReader reader = new ResponseReader();
    CompletableFuture<HttpResponse<String>> response = client.sendAsync(request, reader);
    try {
      while (true) {
        try {
          return response.get(reader.getRemainingNanos(timeout), TimeUnit.NANOSECONDS);
        } catch (TimeoutException exception) {
          if (reader.getRemainingNanos(timeout) <= 0) {
            throw new HttpTimeoutException(
                "it sent nothing for " + timeout.toMillis() + " ms at " + request.uri());
          }
        }
      }
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
    } finally {
      response.cancel(true);
    }
  }

  @Override
  public BodySubscriber<String> apply(HttpResponse.ResponseInfo head) {
    lastProgressNanos = System.nanoTime();
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(
            chunk -> {
              chunk.ifPresent(body::writeBytes);
              lastProgressNanos = System.nanoTime();
            }),
        _ -> body.toString(StandardCharsets.UTF_8));
  }

  private long getRemainingNanos(Duration timeout) {
    return timeout.toNanos() - (System.nanoTime() - lastProgressNanos);
  }
}
