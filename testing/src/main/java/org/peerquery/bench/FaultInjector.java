package org.peerquery.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.peerquery.bench.Scenario.Fault;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.PeerProcesses;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Kills or pauses local peers, and brings each back. Thread-safe. */
final class FaultInjector {
  private final ClusterUnderTest cluster;
  private final UsageMeter meter;
  private final IntConsumer onPeerDown;

  private final Map<Integer, Fault> activeFaults = new ConcurrentHashMap<>();

  FaultInjector(ClusterUnderTest cluster, UsageMeter meter, IntConsumer onPeerDown) {
    this.cluster = cluster;
    this.meter = meter;
    this.onPeerDown = onPeerDown;
  }

  /** Returns when {@code peer} serves again, or false at once if it is already down. */
  boolean causeOutage(int peer, Fault fault, Duration downtime) {
    if (!beginOutage(peer, fault)) {
      return false;
    }
    OpenLoop.waitUntil(System.nanoTime() + downtime.toNanos());
    recoverPeer(peer);
    return true;
  }

  /**
   * The outage lasts until {@link #recoverPeers}. Returns false if {@code peer} is already down.
   */
  boolean beginOutage(int peer, Fault fault) {
    if (cluster.getOutages().isDown(peer) || activeFaults.putIfAbsent(peer, fault) != null) {
      return false;
    }
    ProcessHandle process = getProcess(peer);
    if (fault == Fault.KILL) {
      meter.finishProcess(peer);
    }
    cluster.getOutages().beginOutage(peer, System.nanoTime());
    if (fault == Fault.KILL) {
      process.destroyForcibly();
    } else {
      sendSignal(process, "STOP");
    }
    onPeerDown.accept(peer);
    return true;
  }

  /** Ends all outages. */
  void recoverPeers() {
    List.copyOf(activeFaults.keySet()).parallelStream().forEach(this::recoverPeer);
  }

  /**
   * Returns the largest hub, the registry leader, a coordinator and a relay, each with its
   * description.
   */
  Map<Integer, String> findRolePeers() {
    Map<Integer, String> peers = new LinkedHashMap<>();
    peers.put(findLeader(), "registry leader");
    peers.merge(cluster.getTopology().largestHub(), "hub", (leader, hub) -> leader + " and " + hub);
    addRolePeer(peers, ClusterFile.Peer::coordinator, "coordinator");
    addRolePeer(peers, ClusterFile.Peer::relay, "relay");
    return peers;
  }

  /** Adds a holder of the role, unless one is among {@code peers}. */
  private void addRolePeer(
      Map<Integer, String> peers, Predicate<ClusterFile.Peer> hasRole, String role) {
    cluster.listLivePeers(hasRole).stream()
        .max(Comparator.comparing(peers::containsKey))
        .ifPresent(peer -> peers.merge(peer, role, (first, second) -> first + " and " + second));
  }

  private int findLeader() {
    for (int voter : cluster.listLivePeers(ClusterFile.Peer::voter)) {
      try {
        String name =
            cluster.getAdminClient(voter).getJson("/v1/status").findPath("leader").asText();
        int leader = cluster.getTopology().peerNames().indexOf(name);
        if (leader >= 0) {
          return leader;
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    throw new PeerQueryException(ErrorCode.UNAVAILABLE, "no voter names a registry leader");
  }

  private void recoverPeer(int peer) {
    Fault fault = activeFaults.remove(peer);
    if (fault == null) {
      return;
    }
    if (fault == Fault.PAUSE) {
      sendSignal(getProcess(peer), "CONT");
    } else {
      cluster.restartPeer(peer);
    }
    cluster.getOutages().endOutage(peer, System.nanoTime());
  }

  private ProcessHandle getProcess(int peer) {
    return cluster
        .findProcess(peer)
        .orElseThrow(
            () ->
                new PeerQueryException(
                    ErrorCode.UNAVAILABLE,
                    "peer '"
                        + cluster.getPeers().get(peer).name()
                        + "' has no process; start it with 'peerquery cluster start'"));
  }

  private static void sendSignal(ProcessHandle process, String signal) {
    try {
      PeerProcesses.sendSignal(process, signal);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
