package org.peerquery.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.peerquery.client.PeerClient;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.config.PeerConfig;

/** Sends requests to the peers of a cluster, and records its queries. Thread-safe. */
final class RecordingClient implements AutoCloseable {
  /** A peer retries a change for 30 s. */
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(40);

  /** A request counts as hung this long after the timeout of a query. */
  private static final Duration HANG_MARGIN = Duration.ofSeconds(10);

  final History history;
  final ClusterFile cluster;
  final NetworkDirectory network;
  private final List<ClusterFile.Peer> snapshotMembers;
  private final PeerClient sharedClient;
  private final long queryTimeoutMillis;
  private final Duration hangTimeout;
  private final Map<String, LetterDatabase> databases = new ConcurrentHashMap<>();

  RecordingClient(Path stateDirectory, Path historyDirectory, long queryTimeoutMillis)
      throws IOException {
    this.queryTimeoutMillis = queryTimeoutMillis;
    hangTimeout = HANG_MARGIN.plusMillis(queryTimeoutMillis);
    cluster = ClusterFile.readFile(stateDirectory);
    network = NetworkDirectory.scanDirectory(Path.of(cluster.network()));
    snapshotMembers =
        listLocalPeers().stream()
            .filter(
                peer ->
                    PeerConfig.loadFile(network.getPeerConfigFile(peer.name()))
                        .publishesSnapshots())
            .toList();
    history = new History(historyDirectory);
    sharedClient = new PeerClient(cluster.peers().getFirst().url(), "", Path.of(cluster.caFile()));
  }

  List<ClusterFile.Peer> listLocalPeers() {
    return cluster.peers().stream().filter(this::isLocal).toList();
  }

  Response recordQuery(ClusterFile.Peer peer, String sql, String sender, @Nullable Long version) {
    Map<String, Object> body =
        new HashMap<>(
            Map.of("sql", sql, "params", List.of(sender), "timeout_ms", queryTimeoutMillis));
    if (version != null) {
      body.put("version", version);
    }
    String json = Json.MAPPER.valueToTree(body).toString();
    return history.recordOperation(
        new Request.Ask(peer.name(), sql, sender, version, queryTimeoutMillis, isLocal(peer)),
        () -> sendRequest(peer, "POST", "/v1/query", json, hangTimeout));
  }

  /** Returns the local peers that published snapshots when recording began. */
  List<ClusterFile.Peer> listSnapshotMembers() {
    return snapshotMembers;
  }

  Response recordPublish(ClusterFile.Peer peer) {
    return history.recordOperation(
        new Request.Publish(peer.name()), () -> sendChange(peer, "POST", "/v1/publish", ""));
  }

  /** Publishes at all {@code peers} at the same time, and waits for the responses. */
  void recordPublishes(List<ClusterFile.Peer> peers) {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      peers.forEach(peer -> executor.execute(() -> recordPublish(peer)));
    }
  }

  LetterDatabase getDatabase(String peer) {
    return databases.computeIfAbsent(peer, _ -> new LetterDatabase(network.root(), peer));
  }

  void recordInsert(Letter letter) {
    history.recordOperation(
        new Request.Insert(letter),
        () -> getDatabase(letter.peer()).insertLetters(List.of(letter)));
  }

  void recordDelete(Letter letter) {
    history.recordOperation(
        new Request.Delete(letter), () -> getDatabase(letter.peer()).deleteLetter(letter));
  }

  void recordMaintenance(String peer, LetterDatabase.Maintenance kind) {
    history.recordOperation(
        new Request.Maintain(peer, kind), () -> getDatabase(peer).runMaintenance(kind));
  }

  List<String> listMappingsInto(List<ClusterFile.Peer> targets) {
    return network.mappingFiles().keySet().stream()
        .filter(name -> targets.contains(getTarget(name)))
        .toList();
  }

  Request.Edit createEdit(String mapping, Random random) {
    return new Request.Edit(
        mapping,
        CheckNetwork.writeMapping(
            CheckNetwork.Link.parseName(mapping), history.createUniqueText(), random));
  }

  Response recordEdit(Request.Edit edit) {
    return history.recordOperation(edit, () -> sendEdit(edit));
  }

  Response sendEdit(Request.Edit edit, String... headers) throws IOException {
    return sendRequest(
        getTarget(edit.mapping()),
        edit.sql() == null ? "DELETE" : "PUT",
        "/v1/mappings/" + edit.mapping(),
        Objects.requireNonNullElse(edit.sql(), ""),
        CHANGE_TIMEOUT,
        headers);
  }

  Response sendChange(ClusterFile.Peer peer, String method, String path, String body)
      throws IOException {
    return sendRequest(peer, method, path, body, CHANGE_TIMEOUT);
  }

  /** Returns a failure to get any response as status 0. */
  Response readResource(ClusterFile.Peer peer, String path) {
    try {
      return sendRequest(peer, "GET", path, "", hangTimeout);
    } catch (IOException | PeerQueryException exception) {
      return new Response(0, exception.toString());
    }
  }

  /**
   * Returns the members that have {@code role} now, or none if the first local peer that answers
   * cannot confirm them.
   */
  List<String> listRoleHolders(String role) {
    for (ClusterFile.Peer peer : listLocalPeers()) {
      Response response = readResource(peer, "/v1/members");
      if (response.status() == 200) {
        JsonNode listing = response.parseBody();
        return !listing.path("confirmed").asBoolean()
            ? List.of()
            : listing
                .path("members")
                .valueStream()
                .filter(
                    member ->
                        member
                            .path("roles")
                            .valueStream()
                            .map(JsonNode::asText)
                            .anyMatch(role::equals))
                .map(member -> member.path("name").asText())
                .toList();
      }
    }
    return List.of();
  }

  @Override
  public void close() throws IOException {
    sharedClient.close();
    history.close();
  }

  private ClusterFile.Peer getTarget(String mapping) {
    return cluster.getPeer(CheckNetwork.Link.parseName(mapping).target());
  }

  private boolean isLocal(ClusterFile.Peer peer) {
    return cluster.localHost() == null || peer.host().equals(cluster.localHost());
  }

  private Response sendRequest(
      ClusterFile.Peer peer,
      String method,
      String path,
      String body,
      Duration timeout,
      String... headers)
      throws IOException {
    HttpResponse<String> response =
        sharedClient
            .withPeer(peer.url(), peer.adminToken())
            .withTimeout(timeout)
            .sendRequest(method, path, body, headers);
    return new Response(response.statusCode(), response.body());
  }
}
