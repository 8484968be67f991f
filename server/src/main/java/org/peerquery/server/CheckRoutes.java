package org.peerquery.server;

import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.peerquery.dryrun.CheckService;
import org.peerquery.lint.MappingDrafter;
import org.peerquery.model.Layout;
import org.peerquery.registry.Registry;

/** The endpoints that draft and check mappings. None of them changes the graph. */
final class CheckRoutes {
  private static final long CHECK_TIMEOUT_MILLIS = 60_000;
  private static final int DEFAULT_ROW_LIMIT = 10_000;

  private CheckRoutes() {}

  static void addRoutes(Routes routes, Registry registry, CheckService checks) {
    routes.addBlockingRoute(
        "GET", "/v1/drafts/{source}/{target}", Access.QUERY, call -> draftMapping(call, registry));
    routes.addRoute(
        "POST",
        "/v1/mappings/{name}/check",
        Access.QUERY,
        call ->
            checks
                .checkMapping(
                    call.getPathParameter("name"),
                    call.getBodyText(),
                    call.getIntegerParameter(
                        "rows", 1, CheckService.MAX_ROW_LIMIT, DEFAULT_ROW_LIMIT),
                    call.createDeadline(CHECK_TIMEOUT_MILLIS))
                .thenApply(CheckRoutes::createJsonResponse));
    routes.addRoute(
        "GET",
        "/v1/network/check",
        Access.QUERY,
        call ->
            checks
                .checkNetwork(
                    call.getQueryParameter("peer"), call.createDeadline(CHECK_TIMEOUT_MILLIS))
                .thenApply(CheckRoutes::createJsonResponse));
  }

  private static ApiResponse draftMapping(ApiCall call, Registry registry) {
    Function<String, Layout> getLayout =
        peer -> registry.getLayout(peer, OptionalLong.empty(), call.createReadDeadline()).join();
    String source = call.getPathParameter("source");
    String target = call.getPathParameter("target");
    return ApiResponse.ofText(
        MappingDrafter.draftMapping(
            source, getLayout.apply(source), target, getLayout.apply(target)));
  }

  private static ApiResponse createJsonResponse(byte[] body) {
    return new ApiResponse(200, ApiResponse.JSON_TYPE, body, Map.of());
  }
}
