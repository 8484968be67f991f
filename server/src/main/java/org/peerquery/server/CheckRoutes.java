package org.peerquery.server;

import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.peerquery.dryrun.CheckService;
import org.peerquery.lint.MappingDrafter;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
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
                    getRowLimit(call),
                    call.createDeadline(CHECK_TIMEOUT_MILLIS))
                .thenApply(CheckRoutes::createJsonResponse));
    routes.addRoute(
        "GET",
        "/v1/network/check",
        Access.QUERY,
        call ->
            checks
                .checkNetwork(call.createDeadline(CHECK_TIMEOUT_MILLIS))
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

  private static int getRowLimit(ApiCall call) {
    String text = call.getQueryParameter("rows");
    int rowLimit =
        text == null ? DEFAULT_ROW_LIMIT : text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (rowLimit < 1 || rowLimit > CheckService.MAX_ROW_LIMIT) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "rows must be an integer from 1 to "
              + CheckService.MAX_ROW_LIMIT
              + ", but is '"
              + text
              + "'");
    }
    return rowLimit;
  }

  private static ApiResponse createJsonResponse(byte[] body) {
    return new ApiResponse(200, ApiResponse.JSON_TYPE, body, Map.of());
  }
}
