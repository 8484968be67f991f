package org.peerquery.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.server.PeerPhase;

/** The HTTP calls with which the cluster commands watch and configure peers. Thread-safe. */
final class ClusterClient implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  /** A working peer answers a change within 30 s, and any other call of this class sooner. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(35);

  private static final Duration PUBLISH_TIMEOUT = Duration.ofDays(7);
  private static final long RETRY_MILLIS = 250;

  private final ClusterDirectory directory;
  private final Map<Path, PeerClient> clientsByTrustFile = new HashMap<>();

  ClusterClient(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Returns null if the peer does not answer. Its token proves that the port is really its own. */
  @Nullable PeerPhase fetchPhase(ClusterFile.Peer peer) {
    try {
      return PeerPhase.valueOf(
          getPeerClient(peer)
              .withTimeout(STATUS_TIMEOUT)
              .getJson("/v1/status")
              .path("phase")
              .asText()
              .toUpperCase(Locale.ROOT));
    } catch (IOException | PeerQueryException exception) {
      return null;
    }
  }

  /**
   * Returns for how many members {@code peer} has yet to prepare plans, or 0 if it does not say.
   */
  long fetchUnpreparedCount(ClusterFile.Peer peer) {
    String prefix = "peerquery_unprepared_askers ";
    try {
      return getPeerClient(peer)
          .withTimeout(STATUS_TIMEOUT)
          .requestText("GET", "/metrics", "")
          .lines()
          .filter(line -> line.startsWith(prefix))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
          .sum();
    } catch (IOException | PeerQueryException exception) {
      return 0;
    }
  }

  /** Throws if {@code peer} listens with a certificate of its own that this client refuses. */
  void checkOwnCertificate(ClusterFile.Peer peer) {
    Path chainFile = findChainFile(peer);
    if (chainFile == null) {
      return;
    }
    try {
      getPeerClient(peer).withTimeout(STATUS_TIMEOUT).sendRequest("GET", "/health", "");
    } catch (IOException | PeerQueryException exception) {
      for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
        if (exception.getCause() instanceof SSLHandshakeException
            && cause instanceof CertificateException) {
          throw new PeerQueryException(
              ErrorCode.INVALID_CONFIGURATION,
              "%s must be valid for %s: %s".formatted(chainFile, peer.host(), cause.getMessage()),
              exception);
        }
      }
    }
  }

  /** Returns a ready peer other than {@code name}. Voters come first, since a link needs one. */
  ClusterFile.Peer findInviter(ClusterFile cluster, String name) {
    return cluster.peers().stream()
        .sorted(Comparator.comparing(peer -> !peer.voter()))
        .filter(
            peer ->
                !peer.name().equals(name)
                    && Optional.ofNullable(fetchPhase(peer))
                        .filter(PeerPhase::isServing)
                        .isPresent())
        .findFirst()
        .orElseThrow(
            () ->
                new PeerQueryException(
                    ErrorCode.UNAVAILABLE,
                    "peer '"
                        + name
                        + "' needs an invitation, and no other peer is ready; run 'cluster up' first"));
  }

  /** Returns null if {@code name} is a member already. */
  @Nullable String requestInvitation(ClusterFile.Peer inviter, String name) throws IOException {
    try {
      return getPeerClient(inviter)
          .postJson("/v1/invitations", Map.of("name", name))
          .path("invitation")
          .asText();
    } catch (PeerQueryException exception) {
      if (exception.getCode() == ErrorCode.NAME_TAKEN) {
        return null;
      }
      throw exception;
    }
  }

  /** Returns once the snapshot is saved, which takes as long as the database needs. */
  void publishSnapshot(ClusterFile.Peer peer) throws IOException {
    getPeerClient(peer).withTimeout(PUBLISH_TIMEOUT).postJson("/v1/publish", Map.of());
  }

  /** Saves the bootstrap mappings that could not be compiled before the layouts were published. */
  void savePendingMappings(
      List<ClusterFile.Peer> targets, ClusterFile cluster, Deadline deadline, Consumer<String> log)
      throws IOException, InterruptedException {
    Map<String, String> sqlByName =
        NetworkDirectory.scanDirectory(Path.of(cluster.network())).readMappings();
    boolean hasMappingDirectory = Files.isDirectory(Path.of(cluster.network(), "mappings"));
    boolean hasLayouts = false;
    for (ClusterFile.Peer target : targets) {
      if (!hasLayouts && !readUnsavedMappings(target, deadline).isEmpty()) {
        awaitLayouts(target, cluster, deadline);
        hasLayouts = true;
      }
      Map<String, String> mappings = readUnsavedMappings(target, deadline);
      if (hasMappingDirectory) {
        for (String name : List.copyOf(mappings.keySet())) {
          if (!sqlByName.containsKey(name)) {
            mappings.remove(name);
            log.accept("mapping '" + name + "' was not saved, because its file was deleted");
          }
        }
      }
      mappings.replaceAll(sqlByName::getOrDefault);
      if (!mappings.isEmpty()) {
        retryCall(
            () -> getPeerClient(target).postJson("/v1/mappings?first_load=true", mappings),
            deadline);
      }
      Files.delete(directory.getPendingMappingsFile(target.name()));
    }
  }

  private void awaitLayouts(ClusterFile.Peer asked, ClusterFile cluster, Deadline deadline)
      throws IOException, InterruptedException {
    Set<String> unpublished =
        cluster.peers().stream()
            .map(ClusterFile.Peer::name)
            .collect(Collectors.toCollection(TreeSet::new));
    while (!unpublished.isEmpty()) {
      JsonNode network = retryCall(() -> getPeerClient(asked).getJson("/v1/network"), deadline);
      network.path("peers").findValuesAsText("name").forEach(unpublished::remove);
      if (!unpublished.isEmpty()) {
        if (deadline.isExpired()) {
          throw new PeerQueryException(
              ErrorCode.DEADLINE_EXCEEDED,
              "the peers "
                  + unpublished
                  + " have not published their layouts; run 'cluster up' on every host at the same time");
        }
        Thread.sleep(4 * RETRY_MILLIS);
      }
    }
  }

  /** Other copies of the directory keep the pending mappings, and must not undo later changes. */
  private Map<String, String> readUnsavedMappings(ClusterFile.Peer target, Deadline deadline)
      throws IOException, InterruptedException {
    Path file = directory.getPendingMappingsFile(target.name());
    Map<String, String> mappings = new TreeMap<>();
    for (var pending : Json.MAPPER.readTree(file.toFile()).properties()) {
      if (!hasResource(target, "/v1/mappings/" + pending.getKey() + "/history", deadline)
          && hasResource(target, "/v1/network?version=1", deadline)) {
        mappings.put(pending.getKey(), pending.getValue().asText());
      }
    }
    return mappings;
  }

  private boolean hasResource(ClusterFile.Peer peer, String path, Deadline deadline)
      throws IOException, InterruptedException {
    try {
      retryCall(() -> getPeerClient(peer).getJson(path), deadline);
      return true;
    } catch (PeerQueryException exception) {
      if (exception.getCode() != ErrorCode.NOT_FOUND) {
        throw exception;
      }
      return false;
    }
  }

  private interface Call {
    JsonNode sendCall() throws IOException;
  }

  private static JsonNode retryCall(Call call, Deadline deadline)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return call.sendCall();
      } catch (PeerQueryException exception) {
        if (deadline.isExpired()
            || (exception.getCode().getHttpStatus() != 503
                && exception.getCode() != ErrorCode.OVERLOADED)) {
          throw exception;
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  /** Creates the client on first use, when the peer's JVM is already starting. */
  synchronized PeerClient getPeerClient(ClusterFile.Peer peer) throws IOException {
    Path trustFile = Objects.requireNonNullElse(findChainFile(peer), directory.getCaFile());
    PeerClient sharedClient = clientsByTrustFile.get(trustFile);
    if (sharedClient == null) {
      sharedClient = new PeerClient(peer.url(), peer.adminToken(), trustFile);
      clientsByTrustFile.put(trustFile, sharedClient);
    }
    return sharedClient.withPeer(peer.url(), peer.adminToken()).withTimeout(CALL_TIMEOUT);
  }

  @Override
  public synchronized void close() {
    clientsByTrustFile.values().forEach(PeerClient::close);
  }

  /** Returns null unless {@code peer} has a certificate of its own on this host. */
  private @Nullable Path findChainFile(ClusterFile.Peer peer) {
    Path chainFile = directory.getPeerState(peer.name()).getHttpsChainFile();
    return peer.url().startsWith("https:") && Files.isReadable(chainFile) ? chainFile : null;
  }
}
