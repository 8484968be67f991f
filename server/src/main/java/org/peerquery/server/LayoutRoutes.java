package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.Registry;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.LocalFence;
import org.peerquery.server.http.Routes;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.LostValues;
import org.peerquery.storage.catalog.Schema;

/** The endpoints for what this peer's database holds and its layout does not publish. */
final class LayoutRoutes {
  private static final int DEFAULT_SCAN_SECONDS = 2;
  private static final int MAX_SCAN_SECONDS = 3600;
  private static final long QUORUM_CHECK_INTERVAL_MILLIS = 2_000;

  private final LayoutSource source;
  private final Catalog catalog;
  private final RegistryPublisher publisher;
  private final Registry registry;
  private final AtomicBoolean isScanning = new AtomicBoolean();

  LayoutRoutes(LayoutSource source, RegistryPublisher publisher, Registry registry) {
    this.registry = registry;
    this.source = source;
    this.catalog = source.getCatalog();
    this.publisher = publisher;
  }

  void addRoutes(Routes routes) {
    routes.addRoute("GET", "/v1/layout/status", Access.QUERY, this::startScan);
    LocalFence fence = new LocalFence();
    routes.addFencedRoute(
        "POST", "/v1/layout/accept", fence, call -> acceptLayout(call, catalog::acceptLayout));
    // An earlier release would ignore a parameter of the first route, and accept everything.
    routes.addFencedRoute("POST", "/v1/layout/accept-view", fence, this::acceptView);
  }

  /** A scan has its own thread, since it can last an hour. */
  private CompletableFuture<ApiResponse> startScan(ApiCall call) {
    int scanSeconds =
        call.getIntegerParameter("scan_seconds", 0, MAX_SCAN_SECONDS, DEFAULT_SCAN_SECONDS);
    if (scanSeconds > DEFAULT_SCAN_SECONDS && call.access() != Access.ADMIN) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "scan_seconds above " + DEFAULT_SCAN_SECONDS + " needs the admin token");
    }
    source.checkRestricted(/* allowsProvisional= */ true);
    if (isScanning.getAndSet(true)) {
      throw new PeerQueryException(
          ErrorCode.OVERLOADED, "another request is scanning the database; repeat this one later");
    }
    return DaemonThreads.startTask("layout-status", () -> readStatus(call, scanSeconds))
        .whenComplete((_, _) -> isScanning.set(false));
  }

  /** A database's error can name its address, its user and unpublished tables. */
  private ApiResponse readStatus(ApiCall call, int scanSeconds) {
    try {
      return encodeStatus(call, scanSeconds);
    } catch (PeerQueryException e) {
      if (call.access() == Access.ADMIN) {
        throw e;
      }
      return ApiResponse.ofError(
          e.getCode(), "the database cannot be read; the admin token gets the cause");
    }
  }

  /** Unpublished names, which the problems can list too, are for the administrator alone. */
  private ApiResponse encodeStatus(ApiCall call, int scanSeconds) {
    catalog.refreshWithoutKeyChecks();
    Schema.Omissions omissions = catalog.getSchema().omissions();
    List<LostValues> tables =
        LostValues.countLostValues(
            catalog, call.createDeadline(TimeUnit.SECONDS.toMillis(scanSeconds)));
    return ApiResponse.ofFields(
        200,
        json -> {
          if (call.access() == Access.ADMIN) {
            writeStrings(json, "unaccepted", omissions.unacceptedNames());
            writeStrings(json, "problems", omissions.problems());
          }
          writeObjects(
              json,
              "tables",
              tables,
              table -> {
                json.writeStringField("name", table.table());
                json.writeNumberField("row_count", table.progress().rowCount());
                json.writeBooleanField("truncated", !table.progress().complete());
                writeCounts(json, "lost_values", table.countsByColumn());
                writeCounts(json, "unread_periods", table.unreadPeriodsByColumn());
              });
        });
  }

  private CompletableFuture<ApiResponse> acceptView(ApiCall call) {
    String name = call.getQueryParameter("name");
    if (name == null) {
      throw new PeerQueryException(ErrorCode.INVALID_REQUEST, "the parameter `name` is missing");
    }
    return acceptLayout(call, () -> catalog.acceptView(name));
  }

  private static void writeCounts(JsonGenerator json, String name, Map<String, Long> counts)
      throws IOException {
    json.writeObjectFieldStart(name);
    for (Map.Entry<String, Long> count : counts.entrySet()) {
      json.writeNumberField(count.getKey(), count.getValue());
    }
    json.writeEndObject();
  }

  private CompletableFuture<ApiResponse> acceptLayout(
      ApiCall call, Supplier<List<String>> command) {
    source.checkRestricted(/* allowsProvisional= */ false);
    List<String> acceptedNames = command.get();
    CompletableFuture<ApiResponse> response =
        publisher
            .awaitPublication()
            .thenApply(
                change ->
                    ApiResponse.ofFields(
                        200,
                        json -> {
                          json.writeNumberField("version", change.version());
                          writeStrings(json, "accepted", acceptedNames);
                          json.writeBooleanField(
                              "awaits_publish", catalog.getConfig().publishesSnapshots());
                        }));
    Deadline deadline = call.createChangeDeadline();
    scheduleQuorumCheck(response, deadline);
    return response.completeOnTimeout(
        createUnsavedError(), deadline.getRemainingMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Ends {@code response} once no majority answers, since the publisher retries without a limit.
   */
  private void scheduleQuorumCheck(CompletableFuture<ApiResponse> response, Deadline deadline) {
    CompletableFuture.delayedExecutor(QUORUM_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (!response.isDone()) {
                var _ =
                    registry
                        .confirmVersions(deadline)
                        .whenComplete(
                            (_, failure) -> {
                              if (failure == null) {
                                scheduleQuorumCheck(response, deadline);
                              } else {
                                response.complete(createUnsavedError());
                              }
                            });
              }
            });
  }

  private static ApiResponse createUnsavedError() {
    return ApiResponse.ofError(
        ErrorCode.UNAVAILABLE,
        "the layout is accepted, and will be published once the voters can save it");
  }
}
