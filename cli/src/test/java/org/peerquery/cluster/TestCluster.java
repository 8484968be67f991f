package org.peerquery.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.peerquery.TestPorts;
import org.peerquery.client.PeerClient;
import org.peerquery.reference.NetworkDirectory;

/** A cluster of real peer processes on free loopback ports. Closing it kills them. */
public final class TestCluster implements AutoCloseable {
  /** Short-lived JVMs on few cores finish sooner without the optimizing compiler. */
  public static final List<String> JVM_OPTIONS = List.of("all=-XX:TieredStopAtLevel=1");

  static final long TIMEOUT_MILLIS = 60_000;

  private final NetworkDirectory network;
  private final Path stateDirectory;
  private final Cluster cluster;
  private final ClusterClient client;
  private final Thread exitHook = new Thread(this::killAll);

  /** Takes charge of the cluster in {@code stateDirectory}, whoever initializes and starts it. */
  public TestCluster(NetworkDirectory network, Path stateDirectory) {
    this.network = network;
    this.stateDirectory = stateDirectory;
    cluster = new Cluster(stateDirectory, System.err::println);
    client = new ClusterClient(new ClusterDirectory(stateDirectory));
    Runtime.getRuntime().addShutdownHook(exitHook);
  }

  public static TestCluster startCluster(
      NetworkDirectory network, Path stateDirectory, RoleCounts roleCounts) throws Exception {
    new ClusterInitializer(network, stateDirectory, roleCounts)
        .initializeLoopback(TestPorts.allocatePorts(2 * network.peerConfigFiles().size()));
    TestCluster cluster = new TestCluster(network, stateDirectory);
    cluster.startAll();
    return cluster;
  }

  public NetworkDirectory getNetwork() {
    return network;
  }

  public Path getStateDirectory() {
    return stateDirectory;
  }

  public ClusterFile.Peer getPeer(String name) throws IOException {
    return ClusterFile.readFile(stateDirectory).getPeer(name);
  }

  /** Returns a client with the admin token. It is closed with the cluster. */
  public PeerClient getClient(String name) throws IOException {
    return client.getPeerClient(getPeer(name)).withTimeout(Duration.ofMillis(2 * TIMEOUT_MILLIS));
  }

  /** Asks with a timeout that a cold JVM on a busy machine meets. */
  public JsonNode runQuery(String peer, String sql, List<?> params) throws IOException {
    return getClient(peer)
        .postJson("/v1/query", Map.of("sql", sql, "params", params, "timeout_ms", TIMEOUT_MILLIS));
  }

  public void startAll() throws Exception {
    cluster.startAll(network, null, JVM_OPTIONS);
  }

  public void stopAll() throws Exception {
    cluster.stopAll();
  }

  public void startPeer(String name) throws Exception {
    cluster.startPeer(name);
  }

  /** Sends SIGTERM and waits for the exit. */
  public void stopPeer(String name) throws Exception {
    Cluster.stopPeers(List.of(getPeer(name)), TIMEOUT_MILLIS);
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killPeer(String name) throws Exception {
    killPeers(List.of(getPeer(name)));
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(exitHook);
    killAll();
    client.close();
    cluster.close();
  }

  private void killAll() {
    try {
      if (Files.exists(stateDirectory.resolve(ClusterFile.FILE_NAME))) {
        killPeers(ClusterFile.readFile(stateDirectory).peers());
      }
    } catch (IOException | InterruptedException exception) {
      throw new IllegalStateException("cannot stop the cluster in " + stateDirectory, exception);
    }
  }

  private static void killPeers(List<ClusterFile.Peer> peers) throws InterruptedException {
    List<ProcessHandle> processes =
        peers.stream().flatMap(peer -> PeerProcesses.findProcess(peer).stream()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    PeerProcesses.stopAll(processes, TIMEOUT_MILLIS);
  }
}
