package org.peerquery.bench;

import java.io.IOException;
import java.nio.file.Path;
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
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.NetworkWriter;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** A running cluster of a generated network, addressed by the generator's peer indexes. */
final class ClusterUnderTest implements AutoCloseable {
  private final GeneratedNetwork network;
  private final Path networkDirectory;
  private final Cluster processes;
  private final List<ClusterFile.Peer> peers;
  private final @Nullable Path caFile;
  private final PeerClient client;
  private final OutageLog outages = new OutageLog();

  ClusterUnderTest(GeneratedNetwork network, Path stateDirectory) throws IOException {
    this.network = network;

    ClusterFile file = ClusterFile.readFile(stateDirectory);
    networkDirectory = Path.of(file.network());
    peers = new CopyOnWriteArrayList<>(network.getPeerNames().stream().map(file::getPeer).toList());
    caFile =
        peers.stream().anyMatch(peer -> peer.url().startsWith("https:"))
            ? stateDirectory.resolve(Path.of(file.caFile()).getFileName())
            : null;
    client = new PeerClient(peers.getFirst().url(), peers.getFirst().adminToken(), caFile);
    processes = new Cluster(stateDirectory, _ -> {});
  }

  GeneratedNetwork getNetwork() {
    return network;
  }

  List<ClusterFile.Peer> getPeers() {
    return peers;
  }

  Path getDatabaseFile(int peer) {
    return new NetworkWriter(network, networkDirectory).getDatabaseFile(peer);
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

  /** Returns when the killed local {@code peer} serves again. */
  void restartPeer(int peer) throws IOException, InterruptedException {
    peers.set(peer, processes.startPeer(peers.get(peer).name()));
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
