package org.peerquery.check;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.DemoNetwork;
import org.peerquery.registry.state.DurableFiles;

/** Injects faults while this host's snapshot members commit and publish. Thread-safe. */
final class SnapshotFaults {
  /** What a peer stores of its own snapshots and of those that it mirrors. */
  private static final List<String> SNAPSHOT_FILES =
      List.of("snapshots", "mirrors", "publish.state");

  /** An idle peer takes about this long to publish the few rows of a {@link CheckNetwork}. */
  private static final int PUBLISH_MILLIS = 150;

  private static final List<Integer> FILE_SIZE_LIMITS = List.of(0, 100, 4096, 20_000);

  private enum Kind {
    KILL_IN_PUBLISH,
    FULL_DISK,
    EMPTY_SNAPSHOTS,
    OLD_SNAPSHOTS,
    LAGGING_RELAY,
    LAGGING_MIRROR,
    SWITCH_MODE
  }

  private final RecordingClient client;
  private final FaultInjector faults;
  private final PublishProber prober;
  private final Executor executor;
  private final AtomicInteger faultCount = new AtomicInteger();

  SnapshotFaults(
      RecordingClient client, FaultInjector faults, PublishProber prober, Executor executor) {
    this.client = client;
    this.faults = faults;
    this.prober = prober;
    this.executor = executor;
  }

  void injectFault(Random random) {
    // A fault takes seconds, so a random choice would omit some kinds from most runs.
    Kind kind = Kind.values()[faultCount.getAndIncrement() % Kind.values().length];
    List<ClusterFile.Peer> candidates =
        switch (kind) {
          case LAGGING_RELAY ->
              client.listLocalPeers().stream()
                  .filter(peer -> peer.relay() || peer.coordinator())
                  .toList();
          case SWITCH_MODE -> client.listSnapshotMembers();
          default -> client.listLocalPeers();
        };
    if (!candidates.isEmpty()) {
      ClusterFile.Peer peer = Recorder.pickElement(candidates, random);
      faults.runFault(
          kind.name().toLowerCase(Locale.ROOT), peer.name(), () -> applyFault(kind, peer, random));
    }
  }

  /** Each fault spans a change at every member, since {@code peer} may mirror or relay any. */
  private Response applyFault(Kind kind, ClusterFile.Peer peer, Random random)
      throws IOException, InterruptedException {
    List<ClusterFile.Peer> members = client.listSnapshotMembers();
    List<ClusterFile.Peer> others = members.stream().filter(other -> !other.equals(peer)).toList();
    List<String> senders = prober.commitChanges(members, random);
    switch (kind) {
      case KILL_IN_PUBLISH -> {
        CompletableFuture<Void> publishes =
            CompletableFuture.runAsync(() -> client.recordPublishes(members), executor);
        Thread.sleep(random.nextInt(1 + random.nextInt(4 * PUBLISH_MILLIS)));
        faults.stopPeers(List.of(peer.name()), true);
        publishes.join();
      }
      case FULL_DISK -> {
        limitFileSize(peer, Recorder.pickElement(FILE_SIZE_LIMITS, random).toString());
        try {
          client.recordPublishes(members);
          querySenders(senders, peer, random);
        } finally {
          limitFileSize(peer, "unlimited");
        }
      }
      case EMPTY_SNAPSHOTS -> {
        client.recordPublishes(members);
        faults.stopPeers(List.of(peer.name()), true);
        replaceSnapshots(peer, Path.of(peer.stateDir(), "no_backup"), true);
      }
      case OLD_SNAPSHOTS -> restoreOldSnapshots(peer, others);
      case LAGGING_RELAY, LAGGING_MIRROR -> {
        faults.signalPeer(peer.name(), "STOP");
        try {
          client.recordPublishes(others);
        } finally {
          faults.signalPeer(peer.name(), "CONT");
        }
        querySenders(senders, peer, random);
      }
      case SWITCH_MODE -> {
        switchMode(peer, "snapshot", "live");
        querySenders(prober.commitChanges(List.of(peer), random), peer, random);
        switchMode(peer, "live", "snapshot");
      }
    }
    faults.startPeers(List.of(peer.name()));
    querySenders(senders, peer, random);
    return Response.SUCCESS;
  }

  private void restoreOldSnapshots(ClusterFile.Peer peer, List<ClusterFile.Peer> others)
      throws IOException, InterruptedException {
    Path backup = Path.of(peer.stateDir(), "snapshot_backup");
    faults.stopPeers(List.of(peer.name()), false);
    copySnapshots(Path.of(peer.stateDir()), backup);
    faults.startPeers(List.of(peer.name()));
    boolean hasPublished =
        client.listSnapshotMembers().contains(peer) && client.recordPublish(peer).status() == 200;
    client.recordPublishes(others);
    faults.stopPeers(List.of(peer.name()), true);
    replaceSnapshots(peer, backup, hasPublished);
    DemoNetwork.deleteTree(backup);
  }

  private void replaceSnapshots(ClusterFile.Peer peer, Path backup, boolean losesLastPublish) {
    client.history.recordOperation(
        new Request.LoseSnapshots(peer.name(), losesLastPublish),
        () -> {
          copySnapshots(backup, Path.of(peer.stateDir()));
          return Response.SUCCESS;
        });
  }

  /** Makes the snapshot files of {@code target} those of {@code source}, which may have none. */
  private static void copySnapshots(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    for (String name : SNAPSHOT_FILES) {
      if (Files.exists(target.resolve(name))) {
        DemoNetwork.deleteTree(target.resolve(name));
      }
      if (Files.exists(source.resolve(name))) {
        try (Stream<Path> files = Files.walk(source.resolve(name))) {
          for (Path file : files.toList()) {
            // A later power loss must not truncate the copy.
            LetterDatabase.syncPath(Files.copy(file, target.resolve(source.relativize(file))));
          }
        }
      }
    }
  }

  private void switchMode(ClusterFile.Peer peer, String oldMode, String newMode) {
    client.history.recordOperation(
        new Request.SwitchMode(peer.name()),
        () -> {
          Path file = client.network.getPeerConfigFile(peer.name());
          faults.stopPeers(List.of(peer.name()), false);
          String settings =
              Files.readString(file).replace("publish: " + oldMode, "publish: " + newMode);
          DurableFiles.replaceFile(file, settings.getBytes(StandardCharsets.UTF_8));
          return faults.startPeers(List.of(peer.name()));
        });
    client.recordPublish(peer);
  }

  /** Past the soft limit, each write of the process to any file fails. Needs util-linux. */
  private void limitFileSize(ClusterFile.Peer peer, String limit)
      throws IOException, InterruptedException {
    for (ProcessHandle process : faults.findProcesses(List.of(peer.name()))) {
      Process prlimit =
          new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--fsize=" + limit + ":").start();
      if (prlimit.waitFor() != 0 && !limit.equals("unlimited")) {
        throw new IOException("prlimit cannot limit the file size of " + peer.name());
      }
    }
  }

  private void querySenders(List<String> senders, ClusterFile.Peer peer, Random random) {
    for (String sender : senders) {
      ClusterFile.Peer asker =
          random.nextBoolean() ? peer : Recorder.pickElement(client.cluster.peers(), random);
      executor.execute(
          () -> client.recordQuery(asker, CheckNetwork.QUERIES.getFirst(), sender, null));
    }
  }
}
