package org.peerquery.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerquery.cluster.Cluster;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.DemoNetwork;
import org.peerquery.cluster.PeerProcesses;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.state.DurableFiles;

/**
 * Injects faults into this host's peers. A call returns once its peers run again, and a peer has
 * one fault at a time. Thread-safe.
 */
final class FaultInjector implements AutoCloseable {
  static final long STOP_TIMEOUT_MILLIS = 15_000;

  private static final int MAX_OUTAGE_MILLIS = 3000;

  private enum Kind {
    KILL,
    STOP,
    PAUSE,
    KILL_LEADER,
    PAUSE_LEADER,
    KILL_VOTERS,
    EMPTY_DISK,
    OLD_DISK,
    LEAVE,
    REORDER_COLUMNS,
    RENAME_COLUMN,
    /** Has a rate of its own. */
    DELAY_CHANGES
  }

  private final RecordingClient client;
  private final Path stateDirectory;
  private final Cluster cluster;
  private final boolean votersChange;
  private final List<String> initialVoters;
  private final Set<String> busyPeers = new HashSet<>();

  /** The files of each local peer's registry directory when recording began. */
  private final Map<String, Map<Path, byte[]>> backups = new HashMap<>();

  FaultInjector(RecordingClient client, Path stateDirectory, boolean votersChange)
      throws IOException {
    this.client = client;
    this.votersChange = votersChange;
    this.stateDirectory = stateDirectory;
    initialVoters = listRoleHolders(RoleChanger.VOTER, ClusterFile.Peer::voter);
    cluster = new Cluster(stateDirectory, _ -> {});
    for (ClusterFile.Peer peer : client.listLocalPeers()) {
      Map<Path, byte[]> backup = new HashMap<>();
      for (String name : List.of("members", "raft.log")) {
        Path file = Path.of(peer.stateDir(), "registry", name);
        if (Files.exists(file)) {
          backup.put(file, Files.readAllBytes(file));
        }
      }
      backups.put(peer.name(), backup);
    }
  }

  /** Undoes whatever an interrupted fault has left, on every local peer. */
  void restoreAll() {
    List<String> names = client.listLocalPeers().stream().map(ClusterFile.Peer::name).toList();
    names.forEach(name -> recordLayoutChange(name, CheckNetwork.COLUMNS));
    startPeers(names);

    client.recordPublishes(client.listSnapshotMembers());
  }

  void injectFault(Random random) throws InterruptedException {
    List<Kind> kinds = List.copyOf(EnumSet.complementOf(EnumSet.of(Kind.DELAY_CHANGES)));
    injectFault(Recorder.pickElement(kinds, random), random);
  }

  void delayChanges(Random random) throws InterruptedException {
    injectFault(Kind.DELAY_CHANGES, random);
  }

  private void injectFault(Kind kind, Random random) throws InterruptedException {
    Request.Roles roles = readRoles();
    List<ClusterFile.Peer> candidates =
        client.listLocalPeers().stream().filter(peer -> isCandidate(kind, peer, roles)).toList();
    if (candidates.isEmpty()) {
      return;
    }
    List<String> names =
        (kind == Kind.KILL_VOTERS ? candidates : List.of(Recorder.pickElement(candidates, random)))
            .stream().map(ClusterFile.Peer::name).toList();
    if (!reservePeers(names)) {
      return;
    }
    int outageMillis = random.nextInt(MAX_OUTAGE_MILLIS);
    switch (kind) {
      case REORDER_COLUMNS, RENAME_COLUMN ->
          changeLayout(names.getFirst(), kind == Kind.RENAME_COLUMN, outageMillis, random);
      default ->
          client.history.recordOperation(
              new Request.Fault(kind.name().toLowerCase(Locale.ROOT), names, roles),
              () -> applyFault(kind, names, outageMillis, random));
    }

    releasePeers(names);
  }

  /** Records {@code action} as a fault of the peer {@code name}, unless that has another one. */
  void runFault(String kind, String name, Callable<Response> action) {
    List<String> names = List.of(name);
    Request.Roles roles = readRoles();
    if (reservePeers(names)) {
      client.history.recordOperation(new Request.Fault(kind, names, roles), action);
      releasePeers(names);
    }
  }

  List<ProcessHandle> findProcesses(List<String> names) throws IOException {
    ClusterFile current = ClusterFile.readFile(stateDirectory);
    return names.stream()
        .flatMap(name -> PeerProcesses.findProcess(current.getPeer(name)).stream())
        .toList();
  }

  void stopPeers(List<String> names, boolean kills) throws IOException, InterruptedException {
    List<ProcessHandle> processes = findProcesses(names);
    if (kills) {
      processes.forEach(ProcessHandle::destroyForcibly);
    }
    PeerProcesses.stopAll(processes, STOP_TIMEOUT_MILLIS);
  }

  void signalPeer(String name, String signal) throws IOException {
    for (ProcessHandle process : findProcesses(List.of(name))) {
      PeerProcesses.sendSignal(process, signal);
    }
  }

  private boolean reservePeers(List<String> names) {
    synchronized (busyPeers) {
      return Collections.disjoint(busyPeers, names) && busyPeers.addAll(names);
    }
  }

  private void releasePeers(List<String> names) {
    synchronized (busyPeers) {
      names.forEach(busyPeers::remove);
    }
  }

  @Override
  public void close() {
    cluster.close();
  }

  /** Without role changes, or while no peer confirms them, the roles are those of the start. */
  private Request.Roles readRoles() {
    List<String> voters = listRoleHolders(RoleChanger.VOTER, ClusterFile.Peer::voter);
    List<String> leaders =
        client.listLocalPeers().stream()
            .filter(peer -> voters.contains(peer.name()) && !isBusy(peer.name()) && isLeader(peer))
            .map(ClusterFile.Peer::name)
            .toList();
    return new Request.Roles(
        voters,
        leaders.isEmpty() ? voters : leaders,
        listRoleHolders("coordinator", ClusterFile.Peer::coordinator));
  }

  private List<String> listRoleHolders(String role, Predicate<ClusterFile.Peer> hadRole) {
    List<String> holders = votersChange ? client.listRoleHolders(role) : List.of();
    return holders.isEmpty()
        ? client.cluster.peers().stream().filter(hadRole).map(ClusterFile.Peer::name).toList()
        : holders;
  }

  private boolean isBusy(String name) {
    synchronized (busyPeers) {
      return busyPeers.contains(name);
    }
  }

  private boolean isLeader(ClusterFile.Peer peer) {
    return client.readResource(peer, "/metrics").body().contains("\npeerquery_registry_leader 1");
  }

  private boolean isCandidate(Kind kind, ClusterFile.Peer peer, Request.Roles roles) {
    List<String> voters = roles.voters();
    return switch (kind) {
      case KILL, STOP, PAUSE, REORDER_COLUMNS, RENAME_COLUMN -> true;
      case KILL_VOTERS -> voters.contains(peer.name());
      case KILL_LEADER, PAUSE_LEADER -> roles.possibleLeaders().equals(List.of(peer.name()));
      case DELAY_CHANGES ->
          !voters.contains(peer.name())
              && !roles.coordinators().contains(peer.name())
              && !peer.relay();
      // Recorders do not coordinate, so all of them spare the same majority of the voters.
      // If any peer can become a voter, they spare all but the first peers.
      case EMPTY_DISK, OLD_DISK ->
          (votersChange ? client.cluster.peers().indexOf(peer) : voters.indexOf(peer.name()))
              < Math.min(Configuration.MAX_LOST_DISK_COUNT, (voters.size() - 1) / 2);
      case LEAVE ->
          votersChange
              ? peer.equals(client.cluster.peers().getLast())
              : !peer.voter() && !peer.relay() && !peer.coordinator();
    };
  }

  private Response applyFault(Kind kind, List<String> names, int outageMillis, Random random)
      throws IOException, InterruptedException {
    ClusterFile.Peer peer = ClusterFile.readFile(stateDirectory).getPeer(names.getFirst());
    if (kind == Kind.LEAVE) {
      return leaveAndJoin(peer, outageMillis);
    }
    if (kind == Kind.PAUSE || kind == Kind.PAUSE_LEADER) {
      signalPeer(peer.name(), "STOP");
      Thread.sleep(3L * outageMillis);
      signalPeer(peer.name(), "CONT");
      return startPeers(names);
    }
    stopPeers(names, kind != Kind.STOP);
    if (kind == Kind.EMPTY_DISK) {
      client.history.recordOperation(
          new Request.LoseSnapshots(peer.name(), true), () -> eraseState(peer));
    } else if (kind == Kind.DELAY_CHANGES) {
      try {
        new ChangeDelayer(client, stateDirectory).delayChanges(peer, random);
      } finally {
        startPeers(names);
      }
      return Response.SUCCESS;
    } else if (kind == Kind.OLD_DISK) {
      for (Map.Entry<Path, byte[]> file :
          Objects.requireNonNull(backups.get(peer.name())).entrySet()) {
        // A later power loss must not truncate the restored file.
        DurableFiles.replaceFile(file.getKey(), file.getValue());
      }
    }
    Thread.sleep(outageMillis);
    return startPeers(names);
  }

  private static Response eraseState(ClusterFile.Peer peer) throws IOException {
    Path logFile = Path.of(peer.stateDir(), "peer.log");
    try (Stream<Path> entries = Files.list(Path.of(peer.stateDir()))) {
      for (Path entry : entries.filter(path -> !path.equals(logFile)).toList()) {
        DemoNetwork.deleteTree(entry);
      }
    }
    return Response.SUCCESS;
  }

  private Response leaveAndJoin(ClusterFile.Peer peer, int outageMillis)
      throws InterruptedException {
    Response left =
        client.history.recordOperation(
            new Request.Leave(peer.name()),
            () ->
                client.sendChange(
                    peer, "DELETE", "/v1/peers/" + peer.name() + "?mappings=delete", ""));
    Thread.sleep(outageMillis);
    if (left.status() != 200) {
      return startPeers(List.of(peer.name()));
    }
    return client.history.recordOperation(
        new Request.Join(peer.name()),
        () -> {
          cluster.startPeer(peer.name());
          Response readiness = client.readResource(peer, "/ready");
          return readiness.status() == 200 ? client.readResource(peer, "/v1/network") : readiness;
        });
  }

  /**
   * Starts the peers at the same time, since after an outage of the majority each voter waits for
   * the others.
   */
  Response startPeers(List<String> names) {
    Request.Roles roles = new Request.Roles(initialVoters, List.of(), List.of());
    List<CompletableFuture<Response>> starts =
        names.stream()
            .map(
                name ->
                    CompletableFuture.supplyAsync(
                        () ->
                            client.history.recordOperation(
                                new Request.Fault("start", List.of(name), roles),
                                () -> {
                                  cluster.startPeer(name);
                                  return Response.SUCCESS;
                                }),
                        task -> Thread.ofPlatform().start(task)))
            .toList();
    starts.forEach(CompletableFuture::join);
    return Response.SUCCESS;
  }

  /**
   * A new order makes an old plan read the wrong columns. A new name breaks every mapping from and
   * to the peer.
   */
  private void changeLayout(String peer, boolean renamesColumn, int outageMillis, Random random)
      throws InterruptedException {
    List<String> columns = new ArrayList<>(CheckNetwork.COLUMNS);
    Collections.shuffle(columns, random);
    if (renamesColumn) {
      recordLayoutChange(
          peer,
          columns.stream().map(column -> column.equals("note") ? "renamed_note" : column).toList());
      Thread.sleep(outageMillis);
    }
    recordLayoutChange(peer, columns);
  }

  private void recordLayoutChange(String peer, List<String> columns) {
    client.history.recordOperation(
        new Request.ChangeLayout(peer, columns),
        () -> client.getDatabase(peer).changeLayout(columns));
  }
}
