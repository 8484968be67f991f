package org.peerquery.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.cluster.ClusterFile.Peer;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.node.MemberDirectory;
import org.peerquery.server.PeerPhase;

/** Waits for started peers, and reports one that fails with the end of its log. Thread-safe. */
final class StartupWatcher {
  private static final long RESTART_TIMEOUT_MILLIS = 60_000;
  private static final long OTHER_HOSTS_TIMEOUT_MILLIS = 30_000;
  private static final long RUNNING_VOTERS_TIMEOUT_MILLIS = 180_000;
  private static final long SKIPPED_MEMBERS_TIMEOUT_MILLIS = 25_000;
  private static final long QUORUM_TIMEOUT_MILLIS = 10_000;

  /** How long the number of snapshots that lack copies may stay the same. */
  private static final long MIRROR_TIMEOUT_MILLIS = 20_000;

  /** After this the coordinators prepare their remaining plans beside the queries. */
  private static final long PLAN_TIMEOUT_MILLIS = 90_000;

  private static final long PLAN_POLL_MILLIS = 1_000;
  private static final long MAX_POLL_MILLIS = 250;

  private final ClusterDirectory directory;
  private final ClusterClient client;
  private final Consumer<String> log;

  StartupWatcher(ClusterDirectory directory, ClusterClient client, Consumer<String> log) {
    this.directory = directory;
    this.client = client;
    this.log = log;
  }

  /** Waits until {@code running} are ready, then saves the bootstrap mappings that are pending. */
  void awaitMembers(ClusterFile cluster, List<Peer> running, Deadline deadline)
      throws IOException, InterruptedException {
    List<Peer> pendingTargets =
        running.stream()
            .filter(peer -> Files.exists(directory.getPendingMappingsFile(peer.name())))
            .toList();
    boolean awaitsOtherHosts =
        cluster.localHost() != null
            && running.size() < cluster.peers().size()
            && pendingTargets.isEmpty();
    if (cluster.localHost() == null && running.size() < cluster.peers().size()) {
      checkSkippedMembers(cluster, running);
    }
    Deadline readyDeadline =
        awaitsOtherHosts ? Deadline.afterMillis(OTHER_HOSTS_TIMEOUT_MILLIS) : deadline;
    for (Peer peer : running) {
      PeerPhase phase = awaitSettled(peer, readyDeadline);
      List<String> stoppedVoterHosts = List.of();
      if (awaitsOtherHosts && !isSettled(phase)) {
        // Hosts that are started one after another must not wait for the later ones.
        stoppedVoterHosts = listStoppedVoterHosts(cluster);
        if (phase == PeerPhase.WARMING_UP || stoppedVoterHosts.isEmpty()) {
          phase = awaitSettled(peer, Deadline.afterMillis(RUNNING_VOTERS_TIMEOUT_MILLIS));
        }
      }
      if (phase == PeerPhase.NOT_MEMBER) {
        Cluster.stopPeers(List.of(peer), Cluster.STOP_GRACE_MILLIS);
        log.accept(
            "peer '"
                + peer.name()
                + "' has left the network and was not restarted; 'cluster start' joins it again");
      } else if (phase == PeerPhase.SNAPSHOT_MISSING) {
        reportMissingSnapshot(peer);
      } else if (phase != PeerPhase.READY && awaitsOtherHosts) {
        log.accept(
            "this host's peers are running, and answer queries once the voters on the other hosts do"
                + (stoppedVoterHosts.isEmpty()
                    ? ""
                    : "; no voter responds on " + String.join(", ", stoppedVoterHosts)));
        return;
      } else if (phase != PeerPhase.READY) {
        throw createStartError(peer, "did not become ready in time");
      }
    }
    if (!pendingTargets.isEmpty()) {
      client.savePendingMappings(pendingTargets, cluster, deadline, log);
    }
    if (running.size() == cluster.peers().size()) {
      awaitMirrors(running);
      awaitPlans(running);
    }
  }

  /** The starting members have left the coordinators of a large network little CPU time. */
  private void awaitPlans(List<Peer> running) throws InterruptedException {
    Deadline deadline = Deadline.afterMillis(PLAN_TIMEOUT_MILLIS);
    for (Peer peer : running.stream().filter(Peer::coordinator).toList()) {
      long count = client.fetchUnpreparedCount(peer);
      if (count > 0) {
        log.accept("coordinator '" + peer.name() + "' is planning for " + count + " more members");
      }
      while (count > 0 && !deadline.isExpired()) {
        Thread.sleep(PLAN_POLL_MILLIS);
        count = client.fetchUnpreparedCount(peer);
      }
    }
  }

  /** Throws if {@code running} wait for the registry while a member was not started. */
  private void checkSkippedMembers(ClusterFile cluster, List<Peer> running)
      throws IOException, InterruptedException {
    Peer first = running.getFirst();
    MemberDirectory members =
        MemberDirectory.loadDirectory(directory.getPeerState(first.name()).path());
    List<String> skippedMembers =
        cluster.peers().stream()
            .map(Peer::name)
            .filter(name -> members.findMember(name) != null)
            .filter(name -> running.stream().noneMatch(peer -> peer.name().equals(name)))
            .toList();
    if (!skippedMembers.isEmpty()
        && awaitSettled(first, Deadline.afterMillis(SKIPPED_MEMBERS_TIMEOUT_MILLIS))
            == PeerPhase.WAITING_FOR_REGISTRY) {
      throw createStartError(
          first,
          "waits for the registry, and some members were not started; restore the peer.yaml of "
              + String.join(", ", skippedMembers));
    }
  }

  /** A peer that published before its mirrors had started gets its copies a little later. */
  private void awaitMirrors(List<Peer> running) throws IOException, InterruptedException {
    Optional<Peer> asked =
        running.stream()
            .filter(peer -> peer.voter() && client.fetchPhase(peer) == PeerPhase.READY)
            .findFirst();
    Deadline deadline = Deadline.afterMillis(MIRROR_TIMEOUT_MILLIS);
    int lastCount = Integer.MAX_VALUE;
    while (asked.isPresent()) {
      JsonNode listing = client.getPeerClient(asked.get()).getJson("/v1/snapshots");
      List<String> incomplete =
          listing
              .path("snapshots")
              .valueStream()
              .filter(
                  snapshot ->
                      snapshot.path("mirrors").size() < running.size() - 1
                          && snapshot.path("pending_mirrors").size()
                                  + snapshot.path("missing_mirror_count").asInt()
                              > 0)
              .map(snapshot -> snapshot.path("peer").asText())
              .toList();
      if (incomplete.isEmpty()) {
        return;
      }
      if (incomplete.size() < lastCount) {
        deadline = Deadline.afterMillis(MIRROR_TIMEOUT_MILLIS);
        lastCount = incomplete.size();
      } else if (deadline.isExpired()) {
        log.accept(
            "the snapshots of "
                + String.join(", ", incomplete)
                + " still lack copies; 'peerquery status' at those peers shows which");
        return;
      }
      Thread.sleep(MAX_POLL_MILLIS);
    }
  }

  /** Does not wait for a quorum that this host's own stopped voters rule out. */
  PeerPhase awaitRestart(Peer peer) throws IOException, InterruptedException {
    awaitListening(peer, Deadline.afterMillis(RESTART_TIMEOUT_MILLIS));
    List<Peer> voters =
        ClusterFile.readFile(directory.root()).peers().stream().filter(Peer::voter).toList();
    long stoppedCount =
        voters.stream()
            .filter(
                voter ->
                    voter.host().equals(peer.host()) && PeerProcesses.findProcess(voter).isEmpty())
            .count();
    PeerPhase phase =
        awaitSettled(
            peer,
            Deadline.afterMillis(2 * stoppedCount >= voters.size() ? 0 : QUORUM_TIMEOUT_MILLIS));
    if (phase == PeerPhase.WARMING_UP) {
      phase = awaitSettled(peer, Deadline.afterMillis(RESTART_TIMEOUT_MILLIS));
    }
    return Objects.requireNonNullElse(phase, PeerPhase.WAITING_FOR_REGISTRY);
  }

  void awaitListening(Peer peer, Deadline deadline) throws IOException, InterruptedException {
    if (pollPhase(peer, _ -> true, deadline) == null) {
      throw createStartError(peer, "does not answer at " + peer.url());
    }
  }

  private List<String> listStoppedVoterHosts(ClusterFile cluster) {
    return cluster.peers().stream()
        .filter(peer -> peer.voter() && client.fetchPhase(peer) == null)
        .map(Peer::host)
        .distinct()
        .toList();
  }

  private static boolean isSettled(@Nullable PeerPhase phase) {
    return phase != null && (phase.isServing() || phase == PeerPhase.NOT_MEMBER);
  }

  void reportMissingSnapshot(Peer peer) {
    log.accept(
        "peer '"
            + peer.name()
            + "' is running, but lacks its snapshot until a mirror returns it or the peer publishes");
  }

  private @Nullable PeerPhase awaitSettled(Peer peer, Deadline deadline)
      throws IOException, InterruptedException {
    return pollPhase(peer, StartupWatcher::isSettled, deadline);
  }

  /** Returns the first phase that is expected, or the last one seen by {@code deadline}. */
  private @Nullable PeerPhase pollPhase(
      Peer peer, Predicate<PeerPhase> isExpected, Deadline deadline)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      PeerPhase phase = client.fetchPhase(peer);
      // A first publish takes as long as its database needs, and its failure ends the phase.
      if ((phase != null && isExpected.test(phase))
          || (deadline.isExpired() && phase != PeerPhase.PUBLISHING)) {
        return phase;
      }
      if (Optional.ofNullable(peer.pid())
          .flatMap(ProcessHandle::of)
          .map(PeerProcesses::hasEnded)
          .orElse(true)) {
        throw createStartError(peer, "has exited");
      }
      if (phase == null) {
        client.checkOwnCertificate(peer);
      }
      // On one core, polling at a fixed rate took a fifth of the CPU time from the starting peer.
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      Thread.sleep(Math.clamp(elapsedMillis / 16, PeerProcesses.POLL_MILLIS, MAX_POLL_MILLIS));
    }
  }

  private PeerQueryException createStartError(Peer peer, String problem) throws IOException {
    Path logFile = directory.getLogFile(peer.name());
    return new PeerQueryException(
        ErrorCode.UNAVAILABLE,
        "peer '"
            + peer.name()
            + "' "
            + problem
            + "; "
            + logFile
            + " ends with:\n"
            + PeerProcesses.readLogTail(logFile));
  }
}
