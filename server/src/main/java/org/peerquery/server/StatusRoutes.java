package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeStrings;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.peerquery.dispatch.CircuitBreaker;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Release;
import org.peerquery.registry.MappingProblem;
import org.peerquery.registry.NetworkStatus;
import org.peerquery.registry.Registry;
import org.peerquery.registry.RegistryStatus;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Metrics;
import org.peerquery.server.http.Routes;
import org.peerquery.storage.scheduler.StallLog;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;
import org.peerquery.transport.TransportCounters;

/** The endpoints that operators and monitors read. None of them sends a message to another peer. */
final class StatusRoutes {
  private final long startNanos = System.nanoTime();
  private final Registry registry;
  private final Transport transport;
  private final Supplier<PeerPhase> phase;
  private final CircuitBreaker breaker;
  private final StallLog stalls;

  StatusRoutes(
      Registry registry,
      Transport transport,
      Supplier<PeerPhase> phase,
      CircuitBreaker breaker,
      StallLog stalls) {
    this.breaker = breaker;
    this.stalls = stalls;
    this.registry = registry;
    this.transport = transport;
    this.phase = phase;
  }

  /** {@code componentMetrics} adds the samples of the peer's other components. */
  void addRoutes(Routes routes, DatabaseProbe database, Consumer<Metrics> componentMetrics) {
    routes.addRoute(
        "GET",
        "/health",
        Access.PUBLIC,
        call -> CompletableFuture.completedFuture(encodeProbe("running")));
    routes.addRoute("GET", "/ready", Access.PUBLIC, call -> checkReadiness(database));
    routes.addRoute(
        "GET",
        "/v1/status",
        Access.QUERY,
        call -> CompletableFuture.completedFuture(encodeStatus(call.access())));
    // Reading the PSS walks the page tables, which takes too long for the event loop.
    routes.addBlockingRoute(
        "GET", "/metrics", Access.QUERY, call -> encodeMetrics(database, componentMetrics));
  }

  private static ApiResponse encodeProbe(String status) {
    return ApiResponse.ofFields(200, json -> json.writeStringField("status", status));
  }

  private CompletableFuture<ApiResponse> checkReadiness(DatabaseProbe database) {
    PeerPhase current = phase.get();
    return current == PeerPhase.READY
        ? database
            .checkReadable()
            .thenApply(
                isReadable ->
                    isReadable
                        ? encodeProbe(current.getWireName())
                        : ApiResponse.ofError(
                            ErrorCode.UNAVAILABLE,
                            "the peer is not ready; it cannot read its database, and its log has the cause"))
        : CompletableFuture.completedFuture(
            ApiResponse.ofError(
                ErrorCode.UNAVAILABLE,
                "the peer is not ready; its phase is " + current.getWireName()));
  }

  private ApiResponse encodeStatus(Access access) {
    RegistryStatus status = registry.getStatus();
    Member member = registry.getAddressBook().findMember(transport.getLocalName());
    PeerPhase current = phase.get();
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeStringField("name", transport.getLocalName());
          json.writeBooleanField("ready", current == PeerPhase.READY);
          json.writeStringField("phase", current.getWireName());
          writeStrings(
              json, "roles", member == null ? List.of() : Role.listWireNames(member.roles()));
          json.writeStringField("release", Release.VERSION);
          json.writeNumberField("release_number", Release.NUMBER);
          json.writeNumberField(
              "minimum_release_number", registry.getAddressBook().getMinimumRelease());
          json.writeNumberField("member_count", registry.getAddressBook().listMembers().size());
          json.writeNumberField("highest_version", status.highestVersion());
          json.writeStringField("voter_state", formatName(status.voterState()));
          json.writeStringField("leader", status.leader());
          json.writeNumberField("open_connections", transport.getCounters().openConnections());
          json.writeNumberField(
              "uptime_seconds", TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
          json.writeStringField("access", formatName(access));
          json.writeStringField("circuit_breaker", breaker.isOpen() ? "open" : "closed");
          json.writeArrayFieldStart("stalls");
          for (StallLog.Stall stall : stalls.listStalls()) {
            json.writeStartObject();
            json.writeStringField("cause", stall.diagnosis().cause());
            json.writeStringField("cure", stall.diagnosis().cure());
            json.writeNumberField("count", stall.count());
            json.writeEndObject();
          }
          json.writeEndArray();
          writeMappingProblems(json, registry.listMappingProblems());
          String shortage =
              NetworkStatus.findVoterShortage(registry.getAddressBook().listMembers());
          if (shortage != null) {
            json.writeStringField("voter_warning", shortage);
          }
          SnapshotRoutes.writeSnapshots(json, registry.getLocalManifests());
        });
  }

  private ApiResponse encodeMetrics(DatabaseProbe database, Consumer<Metrics> componentMetrics) {
    Metrics metrics = new Metrics();
    metrics.addProcessMetrics();
    RegistryStatus status = registry.getStatus();
    metrics.addGauge(
        "ready", phase.get() == PeerPhase.READY && database.checkReadable().join() ? 1 : 0);
    metrics.addGauge(
        "registry_leader", status.voterState() == RegistryStatus.VoterState.LEADER ? 1 : 0);
    metrics.addGauge("registry_highest_version", status.highestVersion());
    List<MappingProblem> problems = registry.listMappingProblems();
    for (MappingProblem.State state : MappingProblem.State.values()) {
      metrics.addGauge(
          "mappings_" + formatName(state),
          problems.stream().filter(problem -> problem.state() == state).count());
    }
    Optional.ofNullable(registry.findNetworkStatus())
        .ifPresent(network -> NetworkStatusRoutes.addMetrics(metrics, network));
    TransportCounters counters = transport.getCounters();
    metrics.addGauge("transport_open_connections", counters.openConnections());
    metrics.addCounter("transport_frames_sent", counters.framesSent());
    metrics.addCounter("transport_frames_received", counters.framesReceived());
    metrics.addCounter("transport_bytes_sent", counters.bytesSent());
    metrics.addCounter("transport_bytes_received", counters.bytesReceived());
    metrics.addCounter("transport_handshakes", counters.handshakes());
    metrics.addCounter("transport_suspicions", counters.suspicions());
    componentMetrics.accept(metrics);
    return metrics.toResponse();
  }

  static void writeMappingProblems(JsonGenerator json, List<MappingProblem> problems)
      throws IOException {
    JsonArrays.writeObjects(
        json,
        "mapping_problems",
        problems,
        problem -> {
          json.writeStringField("mapping", problem.mapping());
          json.writeStringField("state", formatName(problem.state()));
          json.writeStringField("detail", problem.detail());
        });
  }

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
