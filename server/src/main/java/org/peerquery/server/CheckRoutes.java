package org.peerquery.server;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.peerquery.dryrun.CheckService;
import org.peerquery.dryrun.LayoutCheck;
import org.peerquery.lint.MappingDrafter;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.LayoutProto;
import org.peerquery.registry.Registry;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Routes;
import org.peerquery.wire.LayoutCodec;
import org.peerquery.wire.Messages;

/** The endpoints that draft and check mappings. None of them changes the graph. */
final class CheckRoutes {
  private static final long CHECK_TIMEOUT_MILLIS = 60_000;
  private static final int DEFAULT_ROW_LIMIT = 10_000;

  private CheckRoutes() {}

  static void addRoutes(Routes routes, Registry registry, String localName, CheckService checks) {
    routes.addBlockingRoute(
        "POST", "/v1/layout/check", Access.ADMIN, call -> checkLayout(call, registry, localName));
    routes.addBlockingRoute(
        "GET",
        "/v1/drafts/{source}/{target}",
        Access.QUERY,
        call -> draftMapping(call, registry, checks.getRows(), CHECK_TIMEOUT_MILLIS));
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
    routes.addRoute(
        "GET",
        "/v1/network/reach",
        Access.QUERY,
        call ->
            checks
                .followColumns(
                    call.getQueryParameter("peer"), call.createDeadline(CHECK_TIMEOUT_MILLIS))
                .thenApply(CheckRoutes::createJsonResponse));
    routes.addRoute(
        "GET",
        "/v1/network/losses",
        Access.QUERY,
        call ->
            checks
                .rankLosses(call.createDeadline(CHECK_TIMEOUT_MILLIS))
                .thenApply(CheckRoutes::createJsonResponse));
  }

  static ApiResponse draftMapping(
      ApiCall call, Registry registry, RowSource rows, long timeoutMillis) {
    Function<String, Layout> getLayout =
        peer -> registry.getLayout(peer, OptionalLong.empty(), call.createReadDeadline()).join();
    String source = call.getPathParameter("source");
    String target = call.getPathParameter("target");
    EvaluationMeter meter =
        EvaluationMeter.ofDeadline(
            call.createDeadline(timeoutMillis),
            () ->
                new PeerQueryException(
                    ErrorCode.DEADLINE_EXCEEDED,
                    "the draft did not finish within %d ms; retry, or publish fewer tables"
                        .formatted(timeoutMillis)));
    return ApiResponse.ofText(
        meter.callMetered(
            () ->
                MappingDrafter.draftMapping(
                    source, getLayout.apply(source), target, getLayout.apply(target), rows)));
  }

  private static ApiResponse checkLayout(ApiCall call, Registry registry, String localName) {
    LayoutCheck check =
        LayoutCheck.checkLayout(
            registry, localName, decodeLayout(call), call.createDeadline(CHECK_TIMEOUT_MILLIS));
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeNumberField("version", check.version());
          json.writeNumberField("mapping_count", check.mappingCount());
          JsonArrays.writeObjects(
              json,
              "broken",
              check.brokenMappings(),
              broken -> {
                json.writeStringField("mapping", broken.name());
                json.writeStringField("target", broken.target());
                json.writeStringField("problem", broken.problem());
              });
        });
  }

  private static Layout decodeLayout(ApiCall call) {
    JsonNode encoded = call.getBodyJson().path("layout");
    try {
      if (encoded.isTextual()) {
        return LayoutCodec.decodeLayout(
            Messages.parseMessage(LayoutProto.Layout.parser(), encoded.binaryValue()));
      }
    } catch (IOException e) {
      throw new PeerQueryException(ErrorCode.INVALID_REQUEST, "'layout' is not valid Base64", e);
    }
    throw new PeerQueryException(ErrorCode.INVALID_REQUEST, "the body needs the string 'layout'");
  }

  private static ApiResponse createJsonResponse(byte[] body) {
    return new ApiResponse(200, ApiResponse.JSON_TYPE, body, Map.of());
  }
}
