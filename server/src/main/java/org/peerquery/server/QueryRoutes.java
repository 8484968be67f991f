package org.peerquery.server;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.peerquery.coordinate.QueryRequest;
import org.peerquery.coordinate.QueryResponse;
import org.peerquery.coordinate.QueryService;
import org.peerquery.coordinate.ResponseWriter;
import org.peerquery.coordinate.coverage.CoverageForm;
import org.peerquery.coordinate.coverage.CoverageReference;
import org.peerquery.coordinate.coverage.CoverageStore;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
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
          "the network is overloaded, and has refused most of this token's recent queries; retry later");

  private static final long MAX_REFERENCE_BYTES = 8 << 20;

  private QueryRoutes() {}

  static void addRoutes(Routes routes, String peer, QueryService service) {
    CoverageStore references = new CoverageStore(MAX_REFERENCE_BYTES, System::nanoTime);
    routes.addRoute(
        "POST",
        "/v1/query",
        Access.QUERY,
        call ->
            submitCall(
                service,
                QueryRequest.Kind.QUERY,
                peer,
                call,
                call.body(),
                reference -> references.addReference(call.client().id(), reference)));
    routes.addBlockingRoute(
        "GET", "/v1/coverage/{id}", Access.QUERY, call -> readCoverage(references, call));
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
    return submitCall(service, kind, peer, call, body, _ -> {});
  }

  private static CompletableFuture<ApiResponse> submitCall(
      QueryService service,
      QueryRequest.Kind kind,
      String peer,
      ApiCall call,
      byte[] body,
      Consumer<CoverageReference> referenceListener) {
    long clientId = call.client().id();
    if (service.shedRequest(clientId)) {
      return CompletableFuture.completedFuture(REFUSAL);
    }
    CompletableFuture<QueryResponse> future =
        service.submitRequest(
            new QueryRequest(kind, peer, clientId, body, call.arrivalNanos(), acceptsGzip(call)),
            call.transferNanos());
    var _ = call.disconnection().thenRun(() -> future.cancel(false));
    return future.thenApply(
        response -> {
          if (response.reference() != null) {
            referenceListener.accept(response.reference());
          }
          return convertResponse(response);
        });
  }

  private static ApiResponse readCoverage(CoverageStore references, ApiCall call) {
    CoverageForm form =
        switch (Objects.requireNonNullElse(call.getQueryParameter("coverage"), "full")) {
          case "full" -> CoverageForm.FULL;
          case "compact" -> CoverageForm.COMPACT;
          default ->
              throw new PeerQueryException(
                  ErrorCode.INVALID_REQUEST, "the parameter coverage must be full or compact");
        };
    CoverageReference reference =
        references.getReference(call.client().id(), call.getPathParameter("id"));
    return convertResponse(ResponseWriter.writeCoverage(reference, form, acceptsGzip(call)));
  }

  private static boolean acceptsGzip(ApiCall call) {
    return call.headers().containsValue("Accept-Encoding", "gzip", true);
  }

  private static ApiResponse convertResponse(QueryResponse response) {
    return new ApiResponse(
        200,
        ApiResponse.JSON_TYPE,
        response.body(),
        response.gzipped() ? Map.of("Content-Encoding", "gzip") : Map.of());
  }
}
