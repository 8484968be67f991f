package org.peerquery.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.PeerLauncher;
import org.peerquery.cluster.PeerProcesses;
import org.peerquery.cluster.RuntimeCache;
import org.peerquery.model.Deadline;
import org.peerquery.registry.node.MemberDirectory;
import org.peerquery.server.PeerPhase;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;

/**
 * Makes a duplicate of a change reach the voters after a later change was acknowledged.
 *
 * <p>The member runs for a while with a hosts file that leads to a {@link DelayingProxy}. Its first
 * attempt stays in the proxy, and it retries on a new connection. A client's duplicate with {@code
 * If-Match} follows.
 */
final class ChangeDelayer {
  /** The host that all peers must have, since only a name can resolve to the proxy. */
  static final String HOST_NAME = "localhost";

  private static final long READY_TIMEOUT_MILLIS = 30_000;
  private static final long DELIVERY_MILLIS = 1000;
  private static final long POLL_MILLIS = 100;

  private final RecordingClient client;
  private final Path stateDirectory;

  ChangeDelayer(RecordingClient client, Path stateDirectory) {
    this.client = client;
    this.stateDirectory = stateDirectory;
  }

  /** An earlier fault can have removed the snapshot, which the changes do not need. */
  private boolean isServing(ClusterFile.Peer peer) {
    Response readiness = client.readResource(peer, "/ready");
    return readiness.status() == 200
        || readiness.body().contains(PeerPhase.SNAPSHOT_MISSING.getWireName());
  }

  /** {@code peer} is stopped before and after the call. */
  void delayChanges(ClusterFile.Peer peer, Random random) throws IOException, InterruptedException {
    Path settingsFile = Path.of(peer.stateDir(), "peer.properties");
    String settings = Files.readString(settingsFile);
    Path hostsFile =
        Files.writeString(
            Path.of(peer.stateDir(), "proxy_hosts"),
            DelayingProxy.ADDRESS + " " + HOST_NAME + "\n");
    try (DelayingProxy proxy = new DelayingProxy()) {
      proxy.listenOn(client.cluster.peers().stream().map(ClusterFile.Peer::port).toList());
      Files.writeString(
          settingsFile,
          settings.replace("host=" + HOST_NAME, "host=" + PeerSettings.LOOPBACK_HOST));
      Process process = startProcess(peer, hostsFile);
      try {
        Deadline deadline = Deadline.afterMillis(READY_TIMEOUT_MILLIS);
        while (!isServing(peer)) {
          if (deadline.isExpired()) {
            throw new IOException(peer.name() + " is not ready behind the proxy");
          }
          Thread.sleep(POLL_MILLIS);
        }
        sendChanges(peer, proxy, random);
      } finally {
        PeerProcesses.stopAll(List.of(process.toHandle()), FaultInjector.STOP_TIMEOUT_MILLIS);
      }
    } finally {
      Files.writeString(settingsFile, settings);
      Files.delete(hostsFile);
    }
  }

  private void sendChanges(ClusterFile.Peer peer, DelayingProxy proxy, Random random)
      throws InterruptedException {
    String name =
        Recorder.pickElement(
            client.listMappingsInto(List.of(client.cluster.getPeer(peer.name()))), random);
    Request.Edit first =
        random.nextInt(3) == 0 ? client.createEdit(name, random) : new Request.Edit(name, null);
    // After this, a delayed DELETE is one that changed nothing when it was acknowledged.
    client.recordEdit(new Request.Edit(name, null));
    proxy.delayBytes();
    Response firstResponse = client.recordEdit(first);
    Response laterResponse = client.recordEdit(client.createEdit(name, random));
    proxy.releaseBytes();
    Thread.sleep(DELIVERY_MILLIS);
    if (firstResponse.status() == 200 && laterResponse.status() == 200) {
      long version = firstResponse.parseVersion();
      client.history.recordOperation(
          new Request.OutdatedEdit(first, version),
          () -> client.sendEdit(first, "If-Match", Long.toString(version)));
    }
  }

  private Process startProcess(ClusterFile.Peer peer, Path hostsFile) throws IOException {
    List<String> options = new ArrayList<>(client.cluster.jvmOptions());
    options.add("all=-Djdk.net.hosts.file=" + hostsFile.toAbsolutePath());
    Path directory = Path.of(peer.stateDir());
    RuntimeCache cache = new RuntimeCache(stateDirectory.toAbsolutePath().resolve("cache"));
    return new PeerLauncher(cache, options)
        .createProcessBuilder(
            peer.name(),
            MemberDirectory.loadDirectory(directory),
            new StateDirectory(directory),
            client.network.getPeerConfigFile(peer.name()))
        // In another working directory, 'cluster start' takes it for a copy and starts no peer.
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("peer.log").toFile()))
        .start();
  }
}
