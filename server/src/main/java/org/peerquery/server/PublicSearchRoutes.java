package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.peerquery.coordinate.QueryRequest;
import org.peerquery.coordinate.QueryService;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.searchbox.SearchBox;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Routes;
import org.peerquery.storage.config.PeerConfig.SavedSearch;

/**
 * The endpoints that list and run the saved searches and the search box, if they have {@code
 * public: true}. A request supplies only the parameters' values: never the SQL, the timeout or the
 * version.
 */
final class PublicSearchRoutes {
  static final int MAX_ACTIVE_COUNT = 32;
  static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int TIMEOUT_MILLIS = 5000;

  private final String peer;
  private final QueryService service;
  private final List<SavedSearch> searches;
  private final SearchBoxRequests searchBox;
  private final Semaphore permits = new Semaphore(MAX_ACTIVE_COUNT);

  private PublicSearchRoutes(
      String peer,
      QueryService service,
      List<SavedSearch> allSearches,
      SearchBoxRequests searchBox) {
    this.peer = peer;
    this.service = service;
    this.searchBox = searchBox;
    searches =
        SavedSearch.disambiguateTitles(allSearches.stream().filter(SavedSearch::isPublic).toList());
  }

  static void addRoutes(
      Routes routes,
      String peer,
      QueryService service,
      List<SavedSearch> allSearches,
      SearchBoxRequests searchBox) {
    PublicSearchRoutes handlers = new PublicSearchRoutes(peer, service, allSearches, searchBox);
    routes.addRoute("GET", "/v1/public/searches", Access.PUBLIC, call -> handlers.listSearches());
    routes.addRoute("GET", "/v1/public/answer", Access.PUBLIC, handlers::runSearch);
    routes.addWorkerRoute("GET", "/v1/public/search-box", Access.PUBLIC, handlers::runSearchBox);
  }

  private CompletableFuture<ApiResponse> listSearches() {
    return CompletableFuture.completedFuture(
        ApiResponse.ofFields(
            200,
            json -> {
              json.writeStringField(
                  "peer", searches.isEmpty() && !searchBox.isPublic() ? null : peer);
              json.writeBooleanField("search_box", searchBox.isPublic());
              writeObjects(
                  json,
                  "searches",
                  searches,
                  search -> {
                    json.writeStringField("title", search.title());
                    writeStrings(json, "parameters", search.parameterLabels());
                  });
            }));
  }

  private CompletableFuture<ApiResponse> runSearch(ApiCall call) {
    SavedSearch search = findSearch(call);
    List<String> values = call.uri().parameters().getOrDefault("param", List.of());
    if (values.size() != search.parameterLabels().size()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_PARAMETER,
          "the URL has %d values of 'param'; pass one for each of %s"
              .formatted(values.size(), search.parameterLabels()));
    }
    return runQuery(call, search.sql(), values);
  }

  /** Runs the query that the parameter {@code query} names, or else lists the names. */
  private CompletableFuture<ApiResponse> runSearchBox(ApiCall call) {
    if (!searchBox.isPublic()) {
      throw new PeerQueryException(ErrorCode.NOT_FOUND, "this archive's search box is not public");
    }
    Map<String, SearchBox.Statement> queries = searchBox.createQueries(call);
    String name = call.getQueryParameter("query");
    if (name == null) {
      return CompletableFuture.completedFuture(
          ApiResponse.ofFields(
              200,
              json -> {
                writeStrings(json, "columns", searchBox.getBox().listSearchedColumns());
                writeStrings(json, "queries", List.copyOf(queries.keySet()));
              }));
    }
    SearchBox.Statement query = queries.get(name);
    if (query == null) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND, "parameter 'query' must be one of " + queries.keySet());
    }
    return runQuery(call, query.sql(), query.params());
  }

  private CompletableFuture<ApiResponse> runQuery(ApiCall call, String sql, List<String> values) {
    byte[] body = encodeQuery(sql, values);
    if (!permits.tryAcquire()) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED, MAX_ACTIVE_COUNT + " public searches are running; retry later");
    }
    return QueryRoutes.submitCall(service, QueryRequest.Kind.QUERY, peer, call, body)
        .whenComplete((_, _) -> permits.release())
        .thenApply(PublicSearchRoutes::checkSize);
  }

  private SavedSearch findSearch(ApiCall call) {
    String title = call.getQueryParameter("search");
    return searches.stream()
        .filter(search -> search.title().equals(title))
        .findFirst()
        .orElseThrow(
            () ->
                new PeerQueryException(
                    ErrorCode.NOT_FOUND,
                    "parameter 'search' is not the title of a public search; /v1/public/searches lists them"));
  }

  private static byte[] encodeQuery(String sql, List<String> values) {
    return ApiResponse.ofFields(
            200,
            json -> {
              json.writeStringField("sql", sql);
              writeStrings(json, "params", values);
              json.writeNumberField("timeout_ms", TIMEOUT_MILLIS);
              json.writeStringField("coverage", "compact");
            })
        .body();
  }

  private static ApiResponse checkSize(ApiResponse response) {
    if (response.body().length > MAX_RESPONSE_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the answer exceeds the limit of %d MiB for public searches; narrow the search"
              .formatted(MAX_RESPONSE_BYTES >> 20));
    }
    return response;
  }
}
