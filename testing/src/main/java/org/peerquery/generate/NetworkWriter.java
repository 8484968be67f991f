package org.peerquery.generate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** Writes a generated network as a network directory. */
public final class NetworkWriter {
  private final GeneratedNetwork network;
  private final Path directory;

  public NetworkWriter(GeneratedNetwork network, Path directory) {
    this.network = network;
    this.directory = directory;
  }

  /**
   * Writes the manifest, every peer.yaml and every mapping. Refuses a directory with other content.
   */
  public void writeDefinitions() throws IOException {
    Files.createDirectories(directory);
    boolean holdsThisNetwork =
        NetworkSpec.hasManifest(directory)
            && NetworkSpec.readManifest(directory).equals(network.getSpec());
    try (Stream<Path> entries = Files.list(directory)) {
      if (!holdsThisNetwork && entries.findAny().isPresent()) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            directory
                + " is not empty and was not generated with these options; name a new directory");
      }
    }
    network.getSpec().writeManifest(directory);
    for (int peer = 0; peer < network.getSpec().peerCount(); peer++) {
      Files.writeString(
          Files.createDirectories(getPeerDirectory(peer)).resolve("peer.yaml"),
          network.getSchema(peer).declarations().yaml()
              + (peer == 0 ? SavedSearchWriter.formatSearches(network, peer) : ""));
    }
    Path mappingDirectory = Files.createDirectories(directory.resolve("mappings"));
    for (MappingSpec mapping : network.getMappings()) {
      Files.writeString(
          mappingDirectory.resolve(mapping.name() + ".sql"), network.formatMapping(mapping));
    }
  }

  /** Writes the databases of {@code peers} on all cores, and calls {@code onWritten} after each. */
  public void writeDatabases(List<Integer> peers, long minBytes, Runnable onWritten) {
    peers.parallelStream()
        .forEach(
            peer -> {
              Path file = getDatabaseFile(peer);
              try {
                DatabaseWriter.writeDatabase(network, peer, file, minBytes);
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              } catch (SQLException exception) {
                throw new PeerQueryException(
                    ErrorCode.DATABASE_ERROR,
                    "cannot write " + file + ": " + exception.getMessage(),
                    exception);
              }
              onWritten.run();
            });
  }

  public Path getDatabaseFile(int peer) {
    return getPeerDirectory(peer).resolve("catalog.db");
  }

  private Path getPeerDirectory(int peer) {
    return directory.resolve("peers").resolve(network.getPeerNames().get(peer));
  }
}
