package org.peerquery.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.client.PeerClient;
import org.peerquery.cluster.Cluster;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.PeerProcesses;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.PeerConfig;

/** A running cluster, addressed by the peer indexes of its {@link Topology}. */
final class ClusterUnderTest implements AutoCloseable {
  static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int LOCK_TIMEOUT_MILLIS = 30_000;
  private static final long STOP_TIMEOUT_MILLIS = 15_000;

  /** An idempotent request. */
  interface Change {
    /** Returns the version of the change. {@code attempt} counts from 0. */
    long sendRequest(int attempt) throws IOException;
  }

  private final Topology topology;
  private final Path networkDirectory;
  private final Cluster processes;
  private final List<ClusterFile.Peer> peers;
  private final @Nullable Path caFile;
  private final PeerClient client;
  private final OutageLog outages = new OutageLog();

  ClusterUnderTest(Topology topology, Path stateDirectory) throws IOException {
    this.topology = topology;

    ClusterFile file = ClusterFile.readFile(stateDirectory);
    networkDirectory = Path.of(file.network());
    peers = new CopyOnWriteArrayList<>(topology.peerNames().stream().map(file::getPeer).toList());
    caFile =
        peers.stream().anyMatch(peer -> peer.url().startsWith("https:"))
            ? stateDirectory.resolve(Path.of(file.caFile()).getFileName())
            : null;
    client = new PeerClient(peers.getFirst().url(), peers.getFirst().adminToken(), caFile);
    processes = new Cluster(stateDirectory, _ -> {});
  }

  Topology getTopology() {
    return topology;
  }

  List<ClusterFile.Peer> getPeers() {
    return peers;
  }

  /**
   * Commits to the database of the local {@code peer} as the member's own application would: from
   * another process, with a new connection, and synchronously to the disk. Returns the number of
   * changed rows.
   */
  int commitStatements(int peer, List<String> statements) {
    if (statements.isEmpty()) {
      return 0;
    }
    Path file =
        networkDirectory.resolve(
            Path.of("peers", peers.get(peer).name(), PeerConfig.DEFAULT_DATABASE));
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:sqlite:" + file.toUri() + "?mode=rw&busy_timeout=" + LOCK_TIMEOUT_MILLIS);
        Statement statement = connection.createStatement()) {
      return statement.executeUpdate(
          "BEGIN IMMEDIATE; " + String.join("; ", statements) + "; COMMIT");
    } catch (SQLException e) {
      throw new PeerQueryException(
          ErrorCode.DATABASE_ERROR, "cannot commit to " + file + ": " + e.getMessage(), e);
    }
  }

  /** Retries {@code change} through outages and elections, and returns its version. */
  static long retryChange(String description, Change change) {
    long deadlineNanos = System.nanoTime() + CHANGE_TIMEOUT.toNanos();
    for (int attempt = 0; ; attempt++) {
      try {
        return change.sendRequest(attempt);
      } catch (IOException | UncheckedIOException | PeerQueryException exception) {
        boolean permanent =
            exception instanceof PeerQueryException refusal
                && refusal.getCode().getHttpStatus() < 429;
        if (permanent || System.nanoTime() > deadlineNanos) {
          throw new PeerQueryException(
              ErrorCode.UNAVAILABLE,
              "cannot " + description + ": " + exception.getMessage(),
              exception);
        }
        OpenLoop.waitUntil(System.nanoTime() + RETRY_DELAY.toNanos());
      }
    }
  }

  PeerClient getVoterClient() {
    return getAdminClient(listLivePeers(ClusterFile.Peer::voter).getFirst());
  }

  List<Integer> listSnapshotMembers() throws IOException {
    return getVoterClient()
        .getJson("/v1/snapshots")
        .path("snapshots")
        .findValuesAsText("peer")
        .stream()
        .map(topology.peerNames()::indexOf)
        .toList();
  }

  OutageLog getOutages() {
    return outages;
  }

  @Nullable Path getCaFile() {
    return caFile;
  }

  /** Tests whether all peers are processes on this machine. */
  boolean isLocal() {
    return caFile == null;
  }

  PeerClient getAdminClient(int peer) {
    return client.withPeer(peers.get(peer).url(), peers.get(peer).adminToken());
  }

  Optional<ProcessHandle> findProcess(int peer) {
    return PeerProcesses.findProcess(peers.get(peer));
  }

  void stopPeer(int peer) {
    try {
      PeerProcesses.stopAll(findProcess(peer).stream().toList(), STOP_TIMEOUT_MILLIS);
    } catch (InterruptedException exception) {
      throw createProcessError("stop", peer, exception);
    }
  }

  /** Returns when the killed or stopped local {@code peer} serves again. */
  void restartPeer(int peer) {
    try {
      peers.set(peer, processes.startPeer(peers.get(peer).name()));
    } catch (IOException | InterruptedException exception) {
      throw createProcessError("restart", peer, exception);
    }
  }

  private PeerQueryException createProcessError(String verb, int peer, Exception cause) {
    return new PeerQueryException(
        ErrorCode.UNAVAILABLE,
        "cannot " + verb + " peer '" + peers.get(peer).name() + "': " + cause,
        cause);
  }

  /** Returns the peers that are up and that {@code predicate} accepts. */
  List<Integer> listLivePeers(Predicate<ClusterFile.Peer> predicate) {
    return IntStream.range(0, peers.size())
        .filter(peer -> !outages.isDown(peer) && predicate.test(peers.get(peer)))
        .boxed()
        .toList();
  }

  /** Returns the peer with that name, or all peers on that host. */
  List<Integer> findPeers(String peerOrHost) {
    List<Integer> matches =
        IntStream.range(0, peers.size())
            .filter(
                peer ->
                    peers.get(peer).name().equals(peerOrHost)
                        || peers.get(peer).host().equals(peerOrHost))
            .boxed()
            .toList();
    if (matches.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "'" + peerOrHost + "' is neither a peer nor a host in " + ClusterFile.FILE_NAME);
    }
    return matches;
  }

  /** Returns the most demanding role of {@code peer}. */
  String getRole(int peer) {
    ClusterFile.Peer member = peers.get(peer);
    return member.coordinator()
        ? "coordinator"
        : member.relay() ? "relay" : member.voter() ? "voter" : "ordinary";
  }

  @Override
  public void close() {
    client.close();
    processes.close();
  }
}
