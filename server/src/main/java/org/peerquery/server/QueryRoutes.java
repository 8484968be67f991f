package org.peerquery.server;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.peerquery.coordinate.QueryRequest;
import org.peerquery.coordinate.QueryResponse;
import org.peerquery.coordinate.QueryService;
import org.peerquery.model.ErrorCode;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Routes;

/** The endpoints that pass a query's bytes to the {@link QueryService}. */
final class QueryRoutes {
  /** Most requests of an overload get this, so their cost decides the goodput. */
  private static final ApiResponse REFUSAL =
      ApiResponse.ofError(
          ErrorCode.OVERLOADED,
          "the network is overloaded, and this peer has reached its share of queries; retry later");

  private QueryRoutes() {}

  static void addRoutes(Routes routes, String peer, QueryService service) {
    routes.addRoute(
        "POST",
        "/v1/query",
        Access.QUERY,
        call -> submitCall(service, QueryRequest.Kind.QUERY, peer, call, call.body()));
    routes.addRoute(
        "POST",
        "/v1/explain",
        Access.QUERY,
        call -> submitCall(service, QueryRequest.Kind.EXPLAIN, peer, call, call.body()));
    routes.addRoute(
        "POST",
        "/v1/trace",
        Access.QUERY,
        call -> submitCall(service, QueryRequest.Kind.TRACE, peer, call, call.body()));
  }

  /** Submits the query request {@code body} for the client of {@code call}. */
  static CompletableFuture<ApiResponse> submitCall(
      QueryService service, QueryRequest.Kind kind, String peer, ApiCall call, byte[] body) {
    long clientId = call.client().id();
    if (service.shedRequest(clientId, call.arrivalNanos())) {
      return CompletableFuture.completedFuture(REFUSAL);
    }
    boolean acceptsGzip = call.headers().containsValue("Accept-Encoding", "gzip", true);
    CompletableFuture<QueryResponse> future =
        service.submitRequest(
            new QueryRequest(kind, peer, clientId, body, call.arrivalNanos(), acceptsGzip),
            call.transferNanos());
    var _ = call.disconnection().thenRun(() -> future.cancel(false));
    return future.thenApply(
        response ->
            new ApiResponse(
                200,
                ApiResponse.JSON_TYPE,
                response.body(),
                response.gzipped() ? Map.of("Content-Encoding", "gzip") : Map.of()));
  }
}
