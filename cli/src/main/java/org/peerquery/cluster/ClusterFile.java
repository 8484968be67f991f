package org.peerquery.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;
import org.peerquery.security.Secrets;
import org.peerquery.server.http.Tokens;
import org.peerquery.transport.Role;

/**
 * The content of {@code cluster.json}. It holds tokens, so its file mode is 600.
 *
 * @param network the NETWORK directory of the last {@code cluster up}
 * @param localHost the {@code --host} of the last {@code cluster up} on this copy
 * @param jvmOptions the extra JVM options of the last {@code cluster up}, as {@code ROLE=OPTION}
 * @param publishDefaults those of the last command that had {@code --publish}, if any
 */
public record ClusterFile(
    int formatVersion,
    String caFile,
    String network,
    @Nullable String localHost,
    List<String> jvmOptions,
    @Nullable PublishDefaults publishDefaults,
    List<ClusterFile.Peer> peers) {
  public static final String FILE_NAME = "cluster.json";
  static final int FORMAT_VERSION = 1;

  /**
   * One member of the cluster.
   *
   * @param pid the process that was last started for it on this host, or null if there is none
   * @param host the name from the hosts file, or 127.0.0.1
   * @param port the port of its peer-to-peer transport; its HTTP port is one lower
   */
  public record Peer(
      String name,
      String url,
      @Nullable Long pid,
      String stateDir,
      boolean voter,
      boolean relay,
      boolean coordinator,
      String host,
      int port,
      String queryToken,
      String adminToken) {
    Peer withProcess(@Nullable Long newPid, Path newStateDirectory) {
      return new Peer(
          name,
          url,
          newPid,
          newStateDirectory.toString(),
          voter,
          relay,
          coordinator,
          host,
          port,
          queryToken,
          adminToken);
    }

    Peer withEndpoint(String newUrl, Tokens tokens) {
      return new Peer(
          name,
          newUrl,
          pid,
          stateDir,
          voter,
          relay,
          coordinator,
          host,
          port,
          tokens.queryToken(),
          tokens.adminToken());
    }

    Peer withRoles(Set<Role> roles) {
      return new Peer(
          name,
          url,
          pid,
          stateDir,
          roles.contains(Role.VOTER),
          roles.contains(Role.RELAY),
          roles.contains(Role.COORDINATOR),
          host,
          port,
          queryToken,
          adminToken);
    }

    @Override
    public String toString() {
      return name + " at " + url;
    }
  }

  /** Computes the next content of the file. */
  interface Update {
    ClusterFile applyUpdate(ClusterFile current) throws IOException;
  }

  public ClusterFile {
    jvmOptions = List.copyOf(jvmOptions);
    peers = List.copyOf(peers);
  }

  public static ClusterFile readFile(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          file + " does not exist; pass the --state directory of 'cluster up' or 'cluster init'");
    }
    try {
      ClusterFile cluster = Json.MAPPER.readValue(file.toFile(), ClusterFile.class);
      if (cluster.formatVersion != FORMAT_VERSION) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            file
                + " has format_version "
                + cluster.formatVersion
                + "; this release reads "
                + FORMAT_VERSION);
      }
      return cluster;
    } catch (JsonProcessingException exception) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file + " is damaged: " + exception.getOriginalMessage(),
          exception);
    }
  }

  /**
   * Reads, changes and replaces the file under a lock, so that concurrent commands lose nothing.
   */
  static synchronized ClusterFile updateFile(Path directory, Update update) throws IOException {
    if (!Files.exists(directory.resolve(FILE_NAME))) {
      return readFile(directory);
    }
    try (FileChannel lockFile =
        FileChannel.open(
            directory.resolve("cluster.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lockFile.lock();
      ClusterFile updated = update.applyUpdate(readFile(directory));
      updated.writeFile(directory);
      return updated;
    }
  }

  /** Replaces the file atomically, so that a concurrent reader sees one whole version. */
  public void writeFile(Path directory) throws IOException {
    Secrets.writeSecretFile(
        directory.resolve(FILE_NAME),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }

  public Peer getPeer(String name) {
    return findPeer(name)
        .orElseThrow(
            () ->
                new PeerQueryException(
                    ErrorCode.NOT_FOUND, "peer '" + name + "' is not in " + FILE_NAME));
  }

  /** Refuses to change them while a peer runs, since it reads {@code defaults} at its start. */
  public static void savePublishDefaults(Path directory, PublishDefaults defaults)
      throws IOException {
    updateFile(
        directory,
        current -> {
          if (!defaults.equals(
                  Objects.requireNonNullElse(current.publishDefaults, PublishDefaults.INITIAL))
              && PeerProcesses.locateProcesses(new ClusterDirectory(directory), current.peers)
                  .stream()
                  .anyMatch(peer -> PeerProcesses.findProcess(peer).isPresent())) {
            throw new PeerQueryException(
                ErrorCode.INVALID_CONFIGURATION,
                "--publish or --mirrors differs from that of the running peers; run 'cluster down' first");
          }
          return new ClusterFile(
              current.formatVersion,
              current.caFile,
              current.network,
              current.localHost,
              current.jvmOptions,
              defaults,
              current.peers);
        });
  }

  List<String> listPeerOptions() {
    return publishDefaults == null ? jvmOptions : publishDefaults.addJvmOptions(jvmOptions);
  }

  Optional<Peer> findPeer(String name) {
    return peers.stream().filter(peer -> peer.name().equals(name)).findFirst();
  }

  /** Replaces the entries that have the names of {@code changedPeers}, and appends the others. */
  ClusterFile withPeers(Collection<Peer> changedPeers) {
    Map<String, Peer> merged = new LinkedHashMap<>();
    Stream.concat(peers.stream(), changedPeers.stream())
        .forEach(peer -> merged.put(peer.name(), peer));
    return new ClusterFile(
        formatVersion,
        caFile,
        network,
        localHost,
        jvmOptions,
        publishDefaults,
        List.copyOf(merged.values()));
  }

  ClusterFile withJvmOptions(List<String> newJvmOptions) {
    return new ClusterFile(
        formatVersion, caFile, network, localHost, newJvmOptions, publishDefaults, peers);
  }
}
