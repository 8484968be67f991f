package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.coordinate.QueryRequest;
import org.peerquery.coordinate.QueryResponse;
import org.peerquery.model.Layout;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.AuthorizedRequest;
import org.peerquery.server.http.Client;
import org.peerquery.server.http.Routes;
import org.peerquery.storage.config.PeerConfig.SavedSearch;
import org.peerquery.storage.config.SearchBoxSettings;

class PublicSearchLimitsTest {
  private final Routes routes = new Routes();

  @Test
  @ExpectedToFail("checkSize measures the compressed body")
  void limitsTheUncompressedAnswerSize() throws IOException {
    CompletableFuture<QueryRequest> submitted = new CompletableFuture<>();
    CompletableFuture<QueryResponse> answer = new CompletableFuture<>();
    PublicSearchRoutes.addRoutes(
        routes,
        "bonn",
        (query, _) -> {
          submitted.complete(query);
          return answer;
        },
        List.of(new SavedSearch("Open", "SELECT a FROM t", List.of(), true, null)),
        new SearchBoxRequests(() -> new Layout(List.of()), List::of, SearchBoxSettings.DEFAULT));
    DefaultHttpRequest request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/public/answer?search=Open");
    request.headers().set("Accept-Encoding", "gzip");
    var response = sendRequest(request, Client.ANONYMOUS);
    boolean isGzipped = submitted.join().acceptsGzip();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (OutputStream output = isGzipped ? new GZIPOutputStream(body) : body) {
      output.write(new byte[PublicSearchRoutes.MAX_RESPONSE_BYTES + 1]);
    }
    answer.complete(new QueryResponse(body.toByteArray(), isGzipped));
    assertThatThrownBy(response::join).hasMessageContaining("4 MiB");
  }

  @Test
  @ExpectedToFail("the public search box shares the worker queue of the query tokens")
  void publicSearchBoxDoesNotFillTheQueueOfTokenHolders() {
    CompletableFuture<Layout> layout = new CompletableFuture<>();
    PublicSearchRoutes.addRoutes(
        routes,
        "bonn",
        (_, _) -> new CompletableFuture<>(),
        List.of(),
        new SearchBoxRequests(
            layout::join, List::of, new SearchBoxSettings(null, List.of(), null, true)));
    routes.addBlockingRoute(
        "GET", "/metrics", Access.QUERY, _ -> ApiResponse.ofFields(200, _ -> {}));
    // No public request ends before layout is complete.
    for (int index = 0; index < 64; index++) {
      var _ =
          sendRequest(
              new DefaultHttpRequest(
                  HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/public/search-box?text=a"),
              Client.ANONYMOUS);
    }
    var response =
        sendRequest(
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/metrics"),
            new Client(Access.QUERY, 3));
    layout.complete(new Layout(List.of()));
    assertThat(response.join().status()).isEqualTo(200);
  }

  private CompletableFuture<ApiResponse> sendRequest(DefaultHttpRequest request, Client client) {
    return AuthorizedRequest.authorizeRequest(request, client, routes)
        .callHandler(System.nanoTime(), 0, new CompletableFuture<>(), CompletableFuture::new);
  }
}
