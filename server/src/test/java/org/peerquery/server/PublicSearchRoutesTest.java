package org.peerquery.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.QueryRequest;
import org.peerquery.coordinate.QueryResponse;
import org.peerquery.model.Layout;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.AuthorizedRequest;
import org.peerquery.server.http.Client;
import org.peerquery.server.http.Routes;
import org.peerquery.storage.config.PeerConfig.SavedSearch;
import org.peerquery.storage.config.SearchBoxSettings;

class PublicSearchRoutesTest {
  private static final String OPEN_SEARCH = "/v1/public/answer?search=Open&param=";

  private final Routes routes = new Routes();
  private final List<QueryRequest> requests = new ArrayList<>();
  private final List<CompletableFuture<QueryResponse>> responses = new ArrayList<>();

  PublicSearchRoutesTest() {
    PublicSearchRoutes.addRoutes(
        routes,
        "bonn",
        (request, _) -> {
          requests.add(request);
          responses.add(new CompletableFuture<>());
          return responses.getLast();
        },
        List.of(
            new SavedSearch("Open", "SELECT a FROM t WHERE a = ?", List.of("Name"), true, null),
            new SavedSearch("Closed", "SELECT b FROM t", List.of(), false, null),
            new SavedSearch("Open", "SELECT c FROM t", List.of(), true, null),
            new SavedSearch("Open (2)", "SELECT d FROM t", List.of(), true, null)),
        new SearchBoxRequests(() -> new Layout(List.of()), List::of, SearchBoxSettings.DEFAULT));
  }

  @Test
  void exposesNeitherOtherSearchesNorSql() {
    assertThat(new String(sendRequest("/v1/public/searches").join().body(), UTF_8))
        .contains("Open", "Name")
        .doesNotContain("Closed", "SELECT");
    assertThatThrownBy(() -> sendRequest("/v1/public/answer?search=Closed").join())
        .hasMessageContaining("not the title of a public search");
    assertThatThrownBy(() -> sendRequest(OPEN_SEARCH + "a&param=b").join())
        .hasMessageContaining("one for each of [Name]");
    assertThatThrownBy(() -> sendRequest("/v1/public/search-box?query=rows&text=a").join())
        .hasMessageContaining("not public");
    assertThat(requests).isEmpty();
  }

  @Test
  void takesOnlyTheValuesFromTheRequest() {
    var _ = sendRequest(OPEN_SEARCH + "%22'&sql=x&timeout_ms=600000&version=1");
    assertThat(requests.getFirst().clientId()).isEqualTo(Client.ANONYMOUS.id());
    assertThat(new String(requests.getFirst().body(), UTF_8))
        .isEqualTo(
            """
            {"sql":"SELECT a FROM t WHERE a = ?","params":["\\"'"],"timeout_ms":5000,"coverage":"compact"}\
            """);
  }

  @Test
  void eachListedTitleRunsItsOwnSearch() {
    assertThat(new String(sendRequest("/v1/public/searches").join().body(), UTF_8))
        .containsSubsequence("\"Open\"", "\"Open (2) (2)\"", "\"Open (2)\"");
    var _ = sendRequest("/v1/public/answer?search=Open+(2)+(2)");
    var _ = sendRequest("/v1/public/answer?search=Open+(2)");
    assertThat(new String(requests.get(0).body(), UTF_8)).contains("SELECT c");
    assertThat(new String(requests.get(1).body(), UTF_8)).contains("SELECT d");
  }

  @Test
  void limitsConcurrentSearchesAndTheAnswerSize() {
    var first = sendRequest(OPEN_SEARCH);
    for (int index = 1; index < PublicSearchRoutes.MAX_ACTIVE_COUNT; index++) {
      assertThat(sendRequest(OPEN_SEARCH)).isNotDone();
    }
    assertThatThrownBy(() -> sendRequest(OPEN_SEARCH).join()).hasMessageContaining("retry later");

    responses
        .getFirst()
        .complete(new QueryResponse(new byte[PublicSearchRoutes.MAX_RESPONSE_BYTES + 1], false));
    assertThatThrownBy(first::join).hasMessageContaining("4 MiB");
    assertThat(sendRequest(OPEN_SEARCH)).isNotDone();
  }

  private CompletableFuture<ApiResponse> sendRequest(String uri) {
    return AuthorizedRequest.authorizeRequest(
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri),
            Client.ANONYMOUS,
            routes)
        .callHandler(System.nanoTime(), 0, new CompletableFuture<>(), CompletableFuture::new);
  }
}
