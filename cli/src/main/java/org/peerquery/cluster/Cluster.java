package org.peerquery.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.cluster.ClusterFile.Peer;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.registry.node.MemberDirectory;
import org.peerquery.registry.node.NetworkJoiner;
import org.peerquery.security.Identity;
import org.peerquery.server.PeerPhase;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
import org.peerquery.server.StateLocation;
import org.peerquery.server.http.Tokens;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.transport.Address;
import org.peerquery.transport.Role;

/** Starts and stops this host's peers of an initialized cluster. */
public final class Cluster implements AutoCloseable {
  private static final long START_TIMEOUT_MILLIS = 600_000;
  private static final long RUNNING_PEER_TIMEOUT_MILLIS = 25_000;
  static final long STOP_GRACE_MILLIS = 15_000;

  /**
   * Training the start-up caches takes two minutes of CPU, and saves about a second and 15 MiB for
   * each peer of this host.
   */
  private static final int MIN_PEER_COUNT_FOR_TRAINING = 24;

  /** More peers than this, woken at once, would preempt the relay that is still sending to them. */
  private static final int MAX_PREEMPTING_PEERS_PER_CORE = 8;

  private final ClusterDirectory directory;
  private final ClusterClient client;
  private final StartupWatcher watcher;
  private final Consumer<String> log;

  /** {@code log} receives progress messages and warnings. */
  public Cluster(Path stateDirectory, Consumer<String> log) {
    directory = new ClusterDirectory(stateDirectory);
    client = new ClusterClient(directory);
    watcher = new StartupWatcher(directory, client, log);
    this.log = log;
  }

  /**
   * Starts the peers of {@code host}, or all if it is null, that are not running, and waits until
   * they are ready. After a failure it stops those that it started.
   *
   * @param jvmOptions {@code ROLE=OPTION} entries, which {@link #startPeer} uses too
   */
  public ClusterFile startAll(
      NetworkDirectory network, @Nullable String host, List<String> jvmOptions)
      throws IOException, InterruptedException {
    JvmProfile.checkExtraOptions(jvmOptions);
    ClusterFile saved = ClusterFile.readFile(directory.root());
    checkHost(saved, host);
    if (saved.peers().stream()
        .noneMatch(
            peer -> isOnHost(peer, host) && network.peerConfigFiles().containsKey(peer.name()))) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          network.root() + " has no peer.yaml of this host's peers");
    }
    ClusterFile cluster =
        ClusterFile.updateFile(
                directory.root(),
                current ->
                    new ClusterFile(
                        current.formatVersion(),
                        directory.getCaFile().toString(),
                        network.root().toString(),
                        host,
                        current.jvmOptions(),
                        current.publishDefaults(),
                        PeerProcesses.locateProcesses(directory, current.peers())))
            // jvmOptions are saved only after the JVMs have accepted them.
            .withJvmOptions(jvmOptions);
    List<Peer> localPeers = listLocalPeers(cluster, network);
    checkNotCopied(cluster, localPeers);
    RuntimeCache cache = openCache();
    if (localPeers.size() >= MIN_PEER_COUNT_FOR_TRAINING && cache.needsTraining()) {
      CacheTrainer.tryTraining(cache, log);
    }
    PeerLauncher launcher = new PeerLauncher(cache, cluster.listPeerOptions());
    if (!jvmOptions.equals(saved.jvmOptions())) {
      launcher.checkChangedOptions(
          listRunningProfiles(cluster, localPeers),
          cluster.peers().size(),
          saved.listPeerOptions(),
          directory.root().resolve("jvm-trial"));
    }
    Deadline deadline = Deadline.afterMillis(START_TIMEOUT_MILLIS);
    Map<String, Peer> started = new ConcurrentHashMap<>();
    // An interrupted command must leave no process that "cluster down" cannot find.
    Thread interruptHook =
        new Thread(
            () ->
                started
                    .values()
                    .forEach(
                        peer -> PeerProcesses.findProcess(peer).ifPresent(ProcessHandle::destroy)));
    Runtime.getRuntime().addShutdownHook(interruptHook);
    try {
      List<Peer> running =
          Parallel.mapAll(
              localPeers,
              Parallel.CORE_COUNT + 1,
              peer -> {
                Peer launched = launchPeer(cluster, peer, launcher);
                boolean wasRunning = Objects.equals(launched.pid(), peer.pid());
                if (!wasRunning) {
                  started.put(peer.name(), launched);
                }
                watcher.awaitListening(
                    launched,
                    wasRunning ? Deadline.afterMillis(RUNNING_PEER_TIMEOUT_MILLIS) : deadline);
                return launched;
              });
      ClusterFile updated =
          ClusterFile.updateFile(
              directory.root(), current -> current.withPeers(running).withJvmOptions(jvmOptions));
      watcher.awaitMembers(updated, running, deadline);
      return updated;
    } catch (IOException | RuntimeException failure) {
      stopPeers(List.copyOf(started.values()), STOP_GRACE_MILLIS);
      throw failure;
    } finally {
      Runtime.getRuntime().removeShutdownHook(interruptHook);
    }
  }

  /** Starts a member unless it is running, or joins {@code name} if it is new or has left. */
  public Peer startPeer(String name) throws IOException, InterruptedException {
    ClusterFile cluster =
        ClusterFile.updateFile(
            directory.root(),
            current ->
                current.withPeers(PeerProcesses.locateProcesses(directory, current.peers())));
    if (cluster.localHost() == null && spansHosts(cluster)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "this cluster has several hosts; start peer '"
              + name
              + "' on its host, in the directory that 'cluster up --host' uses there");
    }
    Optional<Peer> known = cluster.findPeer(name);
    boolean wasRunning = known.flatMap(PeerProcesses::findProcess).isPresent();
    boolean hasNewDisk = !directory.getPeerState(name).hasServed();
    boolean hasJoined = false;
    if (known.isEmpty()) {
      checkNotCopied(
          cluster,
          cluster.peers().stream().filter(peer -> isOnHost(peer, cluster.localHost())).toList());
      hasJoined = joinNewPeer(cluster, name);
    } else {
      checkNotCopied(cluster, List.of(known.get()));
    }
    Peer peer = restartPeer(name);
    if (wasRunning && PeerProcesses.findProcess(peer).isEmpty()) {
      peer = restartPeer(name);
    }
    if (wasRunning && Objects.equals(peer.pid(), known.orElseThrow().pid())) {
      watcher.awaitListening(peer, Deadline.afterMillis(RUNNING_PEER_TIMEOUT_MILLIS));
    }
    PeerPhase phase = watcher.awaitRestart(peer);
    if (phase == PeerPhase.NOT_MEMBER) {
      String invitation = requestInvitation(name);
      if (invitation == null) {
        stopPeers(List.of(peer), STOP_GRACE_MILLIS);
        throw createNameTakenError(name);
      }
      joinPeer(peer, invitation);
      hasJoined = true;
      peer = restartPeer(name);
      phase = watcher.awaitRestart(peer);
    }
    if (phase == PeerPhase.SNAPSHOT_MISSING) {
      // Under a name that has published, a new disk waits for a command, and this join is one.
      if (hasJoined && hasNewDisk) {
        requestFirstPublish(peer);
      } else {
        watcher.reportMissingSnapshot(peer);
      }
    }
    if (!phase.isServing()) {
      log.accept(
          "peer '"
              + name
              + "' is running, and answers queries once the voters do (phase: "
              + phase.getWireName()
              + ")");
    }
    return peer;
  }

  /** Stops every peer that runs on this host, and returns their number. */
  public int stopAll() throws IOException, InterruptedException {
    return stopPeers(
        PeerProcesses.locateProcesses(directory, ClusterFile.readFile(directory.root()).peers()),
        STOP_GRACE_MILLIS);
  }

  @Override
  public void close() {
    client.close();
  }

  static int stopPeers(List<Peer> peers, long graceMillis) throws InterruptedException {
    List<ProcessHandle> processes =
        peers.stream().flatMap(peer -> PeerProcesses.findProcess(peer).stream()).toList();
    PeerProcesses.stopAll(processes, graceMillis);
    return processes.size();
  }

  /**
   * Refuses to start a copy of a member. A copy of a whole loopback cluster is a network of its
   * own, unless the original runs on this host, and so holds some of its ports.
   */
  private void checkNotCopied(ClusterFile cluster, List<Peer> peers) throws IOException {
    // A peer that starts overwrites its location, so this file records that the cluster is a copy.
    Path markerFile = directory.root().resolve("copied");
    if (Files.exists(markerFile) && isPortOfStoppedPeerUsed(cluster)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "%s is a copy of a cluster, and another process holds the port of a stopped peer. Stop the original first. If it never runs again, delete %s"
              .formatted(directory.root(), markerFile));
    }
    try {
      for (Peer peer : listStoppedPeers(peers)) {
        new StateLocation(directory.getPeerState(peer.name())).checkNotCopied();
      }
    } catch (PeerQueryException refusal) {
      if (!cluster.peers().stream().map(Peer::host).allMatch(PeerSettings::isLoopback)
          || isPortOfStoppedPeerUsed(cluster)) {
        throw refusal;
      }
      Files.writeString(markerFile, "");
    }
    checkNoCopyRuns(cluster);
  }

  /** Refuses to start beside a process that has the port and the identity of a stopped peer. */
  private void checkNoCopyRuns(ClusterFile cluster) throws IOException {
    for (Peer peer : listStoppedPeers(cluster.peers())) {
      if (isOnHost(peer, cluster.localHost())
          && PortRange.findUsedPort(peer.port(), 1).isPresent()
          // A paused copy does not answer, and another user's files cannot be read.
          && (PeerProcesses.isKeyInUse(directory.getCredentials(peer.name()).getIdentityFile())
              || client.fetchPhase(peer) != null)
          // A concurrent command may have started the peer meanwhile.
          && !listStoppedPeers(PeerProcesses.locateProcesses(directory, List.of(peer))).isEmpty()) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            "a copy of peer '%s' runs at %s, from a directory outside %s; stop that copy first"
                .formatted(peer.name(), peer.url(), directory.root()));
      }
    }
  }

  private static boolean isPortOfStoppedPeerUsed(ClusterFile cluster) {
    return listStoppedPeers(cluster.peers()).stream()
        .anyMatch(peer -> PortRange.findUsedPort(peer.port(), 1).isPresent());
  }

  private static List<Peer> listStoppedPeers(List<Peer> peers) {
    return peers.stream().filter(peer -> PeerProcesses.findProcess(peer).isEmpty()).toList();
  }

  private static boolean isOnHost(Peer peer, @Nullable String host) {
    return host == null || peer.host().equals(host);
  }

  private static List<String> listHosts(ClusterFile cluster) {
    return cluster.peers().stream().map(Peer::host).distinct().toList();
  }

  private static boolean spansHosts(ClusterFile cluster) {
    List<String> hosts = listHosts(cluster);
    return hosts.size() > 1 && !hosts.stream().allMatch(PeerSettings::isLoopback);
  }

  private static void checkHost(ClusterFile cluster, @Nullable String host) {
    List<String> hosts = listHosts(cluster);
    if (host == null ? spansHosts(cluster) : !hosts.contains(host)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--host must name one of the hosts that have peers: " + String.join(", ", hosts));
    }
  }

  /** Lists the peers with a role first, since the others wait for them. */
  private List<Peer> listLocalPeers(ClusterFile cluster, NetworkDirectory network) {
    String host = cluster.localHost();
    List<String> newNames =
        network.peerConfigFiles().keySet().stream()
            .filter(name -> cluster.findPeer(name).isEmpty())
            .toList();
    if (!newNames.isEmpty()) {
      log.accept(
          "not members of this cluster; unless another host runs it, join each with 'cluster start': "
              + String.join(", ", newNames));
    }
    return cluster.peers().stream()
        .filter(peer -> isOnHost(peer, host))
        .filter(peer -> checkConfigExists(cluster, peer))
        .sorted(
            Comparator.comparing((Peer peer) -> !peer.voter())
                .thenComparing(peer -> !peer.coordinator() && !peer.relay()))
        .toList();
  }

  /** The directory of a member that has left can be gone. */
  private boolean checkConfigExists(ClusterFile cluster, Peer peer) {
    Path file = getConfigFile(cluster, peer);
    boolean exists = Files.exists(file);
    if (!exists) {
      log.accept("peer '" + peer.name() + "' was not started, because " + file + " does not exist");
    }
    return exists;
  }

  /** Lists the profiles with which the running ones of {@code peers} would start again. */
  private Set<JvmProfile> listRunningProfiles(ClusterFile cluster, List<Peer> peers)
      throws IOException {
    Set<JvmProfile> profiles = EnumSet.noneOf(JvmProfile.class);
    for (Peer peer : peers) {
      Path state = directory.getPeerState(peer.name()).path();
      if (PeerProcesses.findProcess(peer).isPresent() && MemberDirectory.isStoredIn(state)) {
        profiles.add(
            PeerLauncher.selectProfile(
                peer.name(), MemberDirectory.loadDirectory(state), getConfigFile(cluster, peer)));
      }
    }
    return profiles;
  }

  private static Path getConfigFile(ClusterFile cluster, Peer peer) {
    return Path.of(cluster.network(), "peers", peer.name(), PeerConfig.FILE_NAME);
  }

  private RuntimeCache openCache() {
    return new RuntimeCache(directory.root().resolve("cache"));
  }

  private Peer restartPeer(String name) throws IOException {
    return ClusterFile.updateFile(
            directory.root(),
            current -> {
              Peer peer = current.getPeer(name);
              if (current.localHost() != null && !peer.host().equals(current.localHost())) {
                throw new PeerQueryException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "peer '"
                        + name
                        + "' belongs to host "
                        + peer.host()
                        + "; run the command there");
              }
              return current.withPeers(
                  List.of(
                      launchPeer(
                          current,
                          peer,
                          new PeerLauncher(openCache(), current.listPeerOptions()))));
            })
        .getPeer(name);
  }

  /** Returns {@code peer} with the pid of its process, which this starts unless it is running. */
  private Peer launchPeer(ClusterFile cluster, Peer peer, PeerLauncher launcher)
      throws IOException {
    StateDirectory state = directory.getPeerState(peer.name());
    if (PeerProcesses.findProcess(peer).isPresent()) {
      return peer;
    }
    StateDirectory credentials = directory.getCredentials(peer.name());
    state.restoreFrom(credentials);
    directory.backUpKey(peer.name());
    // A token that the operator has replaced must not return with a restored state directory.
    Tokens tokens = state.readTokens();
    Peer configured = peer.withEndpoint(state.readSettings().getUrl(), tokens);
    if (!configured.equals(peer)) {
      credentials.writeTokens(tokens);
    }
    if (!MemberDirectory.isStoredIn(state.path())) {
      Path sourceDirectory =
          cluster.peers().stream()
              .sorted(Comparator.comparing(other -> PeerProcesses.findProcess(other).isEmpty()))
              .map(other -> directory.getPeerState(other.name()).path())
              .filter(MemberDirectory::isStoredIn)
              .findFirst()
              .orElseThrow(
                  () ->
                      new PeerQueryException(
                          ErrorCode.INVALID_CONFIGURATION,
                          "no state directory under "
                              + directory.root()
                              + " lists the members; copy it from another host"));
      MemberDirectory.copyDirectory(sourceDirectory, state.path());
    }
    MemberDirectory members = MemberDirectory.loadDirectory(state.path());
    Path configFile = getConfigFile(cluster, peer);
    Set<Role> roles = PeerLauncher.getRoles(peer.name(), members);
    ProcessBuilder builder = launcher.createProcessBuilder(peer.name(), members, state, configFile);
    long localCount =
        cluster.peers().stream().filter(other -> other.host().equals(peer.host())).count();
    if (roles.isEmpty()
        && localCount > (long) MAX_PREEMPTING_PEERS_PER_CORE * Parallel.CORE_COUNT) {
      PeerProcesses.useBatchScheduling(builder);
    }
    ProcessHandle process = PeerProcesses.startDetached(builder, directory.getLogFile(peer.name()));
    return configured.withProcess(process.pid(), state.path()).withRoles(roles);
  }

  private void requestFirstPublish(Peer peer) throws IOException {
    try {
      client.publishSnapshot(peer);
    } catch (PeerQueryException failure) {
      log.accept("the first publish of peer '" + peer.name() + "' failed: " + failure.getMessage());
      watcher.reportMissingSnapshot(peer);
    }
  }

  /** Returns false if {@code name} was a member already. */
  private boolean joinNewPeer(ClusterFile cluster, String name)
      throws IOException, InterruptedException {
    Catalog.openCatalog(
        PeerConfig.loadFile(
            NetworkDirectory.scanDirectory(Path.of(cluster.network())).getPeerConfigFile(name)));
    String invitation = requestInvitation(name);
    if (invitation != null) {
      joinPeer(addPeer(name), invitation);
    } else if (Files.exists(directory.getCredentials(name).getIdentityFile())) {
      addPeer(name);
    } else {
      throw createNameTakenError(name);
    }
    return invitation != null;
  }

  private PeerQueryException createNameTakenError(String name) {
    return new PeerQueryException(
        ErrorCode.NAME_TAKEN,
        "peer '%s' is a member with a key that %s lacks; run the command on the host that joined it"
            .formatted(name, directory.root()));
  }

  private Peer addPeer(String name) throws IOException {
    return ClusterFile.updateFile(
            directory.root(),
            current -> {
              int httpPort = current.peers().stream().mapToInt(Peer::port).max().orElseThrow() + 1;
              while (PortRange.findUsedPort(httpPort, 2).isPresent()) {
                httpPort += 2;
              }
              String host =
                  Objects.requireNonNullElse(
                      current.localHost(), current.peers().getFirst().host());
              Path keyFile = directory.getCredentials(name).getIdentityFile();
              Identity identity =
                  Files.exists(keyFile)
                      ? Identity.loadFile(keyFile)
                      : Identity.generateIdentity(name);
              return current.withPeers(
                  List.of(
                      directory.createPeer(
                          ClusterDirectory.createSettings(name, host, httpPort), identity)));
            })
        .getPeer(name);
  }

  /** Returns null if {@code name} is a member already. */
  private @Nullable String requestInvitation(String name) throws IOException {
    return client.requestInvitation(
        client.findInviter(ClusterFile.readFile(directory.root()), name), name);
  }

  /** Stops {@code peer} and makes it a member. */
  private void joinPeer(Peer peer, String invitation) throws IOException, InterruptedException {
    stopPeers(List.of(peer), STOP_GRACE_MILLIS);
    StateDirectory state = directory.getPeerState(peer.name());
    NetworkJoiner.joinNetwork(
        invitation,
        Identity.loadFile(state.getIdentityFile()),
        new Address(peer.host(), peer.port()),
        null,
        state.path());
  }
}
