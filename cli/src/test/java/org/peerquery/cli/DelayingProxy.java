package org.peerquery.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.peerquery.TestPorts;

/** An HTTP proxy that answers one request with 504, and delivers it later. */
final class DelayingProxy implements AutoCloseable {
  private final String upstreamUrl;
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicInteger remainingCount;
  private final Queue<HttpRequest> delayedRequests = new ConcurrentLinkedQueue<>();

  /** {@code delayedIndex} counts the requests whose method is not GET. */
  DelayingProxy(String upstreamUrl, int delayedIndex) throws IOException {
    this.upstreamUrl = upstreamUrl;
    remainingCount = new AtomicInteger(delayedIndex);
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), TestPorts.allocatePorts(1)), 0);
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Returns false if no request was delayed. */
  boolean deliverDelayedRequest() {
    HttpRequest request = delayedRequests.poll();
    if (request != null) {
      sendUpstream(request);
    }
    return request != null;
  }

  @Override
  public void close() {
    server.stop(0);
    client.shutdownNow();
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(upstreamUrl + exchange.getRequestURI()))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      for (String name : List.of("Authorization", "If-Match", "Confirm-Change")) {
        exchange
            .getRequestHeaders()
            .getOrDefault(name, List.of())
            .forEach(value -> request.header(name, value));
      }
      if (!exchange.getRequestMethod().equals("GET") && remainingCount.getAndDecrement() == 0) {
        delayedRequests.add(request.build());
        exchange.sendResponseHeaders(504, -1);
        return;
      }
      HttpResponse<byte[]> response = sendUpstream(request.build());
      exchange.getResponseHeaders().putAll(response.headers().map());
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
    }
  }

  private HttpResponse<byte[]> sendUpstream(HttpRequest request) {
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
  }
}
