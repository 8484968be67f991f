package org.peerquery.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.LintGraphValidator;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.registry.node.NetworkBootstrap;
import org.peerquery.security.CertificateAuthority;
import org.peerquery.security.Identity;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;
import org.peerquery.sql.MappingParser;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.config.Publishing;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

/**
 * Writes the state directory of a new cluster. Where the databases are readable, the first version
 * of the graph holds every layout and mapping, so that starting needs no change in the registry.
 */
public final class ClusterInitializer {
  private static final int DEFAULT_BASE_PORT = 7400;
  private static final int MIN_PORT = 1024;
  private static final int PORT_COUNT = 65_536;

  private final NetworkDirectory network;
  private final ClusterDirectory directory;
  private final RoleCounts roleCounts;
  private final @Nullable PublishDefaults publishDefaults;
  private final List<String> names;

  public ClusterInitializer(NetworkDirectory network, Path stateDirectory, RoleCounts roleCounts) {
    this(network, stateDirectory, roleCounts, null);
  }

  public ClusterInitializer(
      NetworkDirectory network,
      Path stateDirectory,
      RoleCounts roleCounts,
      @Nullable PublishDefaults publishDefaults) {
    this.publishDefaults = publishDefaults;
    this.network = network;
    this.directory = new ClusterDirectory(stateDirectory);
    this.roleCounts = roleCounts;
    names = List.copyOf(network.peerConfigFiles().keySet());
  }

  /** Prepares a cluster on 127.0.0.1. A null {@code basePort} picks a free range. */
  public ClusterFile initializeLoopback(@Nullable Integer basePort) throws IOException {
    int portCount = 2 * names.size();
    int firstPort = checkBasePort(basePort == null ? PortRange.findFreeRange(portCount) : basePort);
    PortRange.findUsedPort(firstPort, portCount)
        .ifPresent(
            port -> {
              throw createError(
                  "port "
                      + port
                      + " is in use; pass a --base-port with "
                      + portCount
                      + " free ports from it");
            });
    return initializeCluster(List.of(PeerSettings.LOOPBACK_HOST), firstPort, readLayouts());
  }

  /** Prepares a cluster in which peer i, by sorted name, runs on host i modulo the host count. */
  public ClusterFile initializeHosts(
      List<String> hosts, @Nullable Integer basePort, Consumer<String> log) throws IOException {
    int firstPort = checkBasePort(Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT));
    Map<String, Layout> layouts = Map.of();
    try {
      layouts = readLayouts();
    } catch (PeerQueryException exception) {
      if (exception.getCode() != ErrorCode.DATABASE_ERROR) {
        throw exception;
      }
      log.accept(
          exception.getMessage()
              + "\nThe layouts and mappings will be saved by 'cluster up', which must then run on all hosts at the same time.");
    }
    return initializeCluster(hosts, firstPort, layouts);
  }

  private ClusterFile initializeCluster(
      List<String> hosts, int basePort, Map<String, Layout> layouts) throws IOException {
    checkDirectoryIsUnused(hosts);

    Map<String, String> mappings = network.readMappings();
    List<Integer> indexes = IntStream.range(0, names.size()).boxed().toList();
    List<Identity> identities =
        Parallel.mapAll(names, Parallel.CORE_COUNT, Identity::generateIdentity);
    List<PeerSettings> settings =
        indexes.stream()
            .map(
                index ->
                    ClusterDirectory.createSettings(
                        names.get(index), hosts.get(index % hosts.size()), basePort + 2 * index))
            .toList();
    List<Member> ordinaryMembers =
        Parallel.mapAll(
            indexes,
            Parallel.CORE_COUNT,
            index -> {
              PeerSettings peer = settings.get(index);
              PeerConfig config = layouts.isEmpty() ? null : loadConfig(peer.name());
              // Without these settings, each peer's first start would save a new directory.
              return new Member(
                      peer.name(),
                      peer.address().host(),
                      peer.address().port(),
                      Set.of(),
                      identities.get(index).getFingerprint())
                  .replaceMirrorCapacity(
                      (config == null ? getDefaults() : config.publishing()).mirrorCapacityBytes())
                  .replaceOffer(
                      config == null ? Offer.NONE : Offer.fromSettings(config.volunteering()));
            });
    List<Set<Role>> roles = roleCounts.assignRoles(ordinaryMembers, hosts.size());
    List<Member> members =
        indexes.stream()
            .map(index -> ordinaryMembers.get(index).replaceRoles(roles.get(index), Set.of()))
            .toList();
    Map<String, Map<String, String>> pendingMappings =
        groupByTarget(layouts.isEmpty() ? mappings : Map.of());
    NetworkBootstrap bootstrap =
        NetworkBootstrap.createNetwork(
            new LintGraphValidator(),
            members,
            layouts,
            layouts.isEmpty() ? Map.of() : mappings,
            pendingMappings);

    // Nothing is written above, so a refused command can be repeated.
    writeCertificates(hosts);
    List<ClusterFile.Peer> peers =
        Parallel.mapAll(
            indexes,
            2 * Parallel.CORE_COUNT,
            index ->
                directory
                    .createPeer(settings.get(index), identities.get(index))
                    .withRoles(roles.get(index)));
    for (var entry : pendingMappings.entrySet()) {
      Json.MAPPER.writeValue(
          directory.getPendingMappingsFile(entry.getKey()).toFile(), entry.getValue());
    }
    Parallel.mapAll(
        names,
        2 * Parallel.CORE_COUNT,
        name -> {
          bootstrap.writeState(name, directory.getPeerState(name).path());
          return name;
        });
    // This file is written last: its presence means that the directory is complete.
    ClusterFile cluster =
        new ClusterFile(
            ClusterFile.FORMAT_VERSION,
            directory.getCaFile().toString(),
            network.root().toString(),
            null,
            List.of(),
            publishDefaults,
            peers);
    cluster.writeFile(directory.root());
    return cluster;
  }

  /** Refuses a directory in which a file would be replaced. */
  private void checkDirectoryIsUnused(List<String> hosts) {
    if (Files.exists(directory.root().resolve(ClusterFile.FILE_NAME))) {
      throw createError(
          directory.root() + " already holds a cluster; pass a new --state directory");
    }
    for (String name : names) {
      for (StateDirectory state :
          List.of(directory.getPeerState(name), directory.getCredentials(name))) {
        if (state.isInitialized() || state.hasRegistryFiles()) {
          throw createError(
              "%s has no cluster.json, but %s holds a peer's state; restore cluster.json, start each peer with 'peer run', or pass a new --state directory"
                  .formatted(directory.root(), state.path()));
        }
      }
    }
    for (Path file :
        Stream.concat(
                Stream.of(directory.getCaFile()),
                hosts.stream().map(directory::getHostIdentityFile))
            .toList()) {
      if (Files.exists(file)) {
        throw createError(file + " exists and would be replaced; pass a new --state directory");
      }
    }
  }

  private Map<String, Layout> readLayouts() throws IOException {
    return Parallel.mapAll(names, Parallel.CORE_COUNT, name -> Map.entry(name, readLayout(name)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Returns the layout that the peer will publish, so that its start makes no new version. */
  private Layout readLayout(String name) {
    PeerConfig config = loadConfig(name);
    Layout layout = Catalog.openCatalog(config).getLayout();
    return config.publishesSnapshots() ? Snapshot.toSnapshotLayout(layout) : layout;
  }

  private PeerConfig loadConfig(String name) {
    return PeerConfig.loadFile(network.getPeerConfigFile(name), getDefaults());
  }

  private Publishing getDefaults() {
    return publishDefaults == null
        ? Publishing.DEFAULT
        : Publishing.createClusterDefaults(publishDefaults.mode(), publishDefaults.mirrorCount());
  }

  private void writeCertificates(List<String> hosts) throws IOException {
    Files.createDirectories(directory.root());
    // Fails in the later of two concurrent commands.
    Files.createFile(directory.getCaFile());
    CertificateAuthority authority = new CertificateAuthority();
    authority.writeCertificate(directory.getCaFile());
    for (String host : hosts) {
      if (!PeerSettings.isLoopback(host)) {
        authority
            .issueServerIdentity("host", List.of(host, "localhost", PeerSettings.LOOPBACK_HOST))
            .saveFile(directory.getHostIdentityFile(host));
      }
    }
  }

  private Map<String, Map<String, String>> groupByTarget(Map<String, String> mappings) {
    Map<String, Map<String, String>> mappingsByTarget = new TreeMap<>();
    mappings.forEach(
        (name, sql) -> {
          String target;
          try {
            target = MappingParser.readEndpoints(sql).target();
            network.getPeerConfigFile(target);
          } catch (PeerQueryException exception) {
            throw new PeerQueryException(
                ErrorCode.INVALID_MAPPING,
                "mapping '" + name + "', " + exception.getMessage(),
                exception);
          }
          mappingsByTarget.computeIfAbsent(target, _ -> new TreeMap<>()).put(name, sql);
        });
    return mappingsByTarget;
  }

  private int checkBasePort(int basePort) {
    int maximum = PORT_COUNT - 2 * names.size();
    if (basePort < MIN_PORT || basePort > maximum) {
      throw createError(
          "--base-port is "
              + basePort
              + "; for "
              + names.size()
              + " peers it must lie between "
              + MIN_PORT
              + " and "
              + maximum);
    }
    return basePort;
  }

  private static PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, message);
  }
}
