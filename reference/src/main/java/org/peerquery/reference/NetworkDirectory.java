package org.peerquery.reference;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.TextFiles;
import org.peerquery.storage.config.PeerConfig;

/**
 * The files of a network: {@code peers/<peer>/peer.yaml} and {@code mappings/<mapping>.sql}.
 * Listing them opens no database and parses nothing. Hidden and unrelated files are ignored.
 *
 * @param peerConfigFiles the peer.yaml of each peer, by peer name
 * @param mappingFiles the SQL file of each mapping, by mapping name
 */
public record NetworkDirectory(
    Path root, SortedMap<String, Path> peerConfigFiles, SortedMap<String, Path> mappingFiles) {
  private static final String MAPPING_SUFFIX = ".sql";

  public NetworkDirectory {
    peerConfigFiles = Collections.unmodifiableSortedMap(new TreeMap<>(peerConfigFiles));
    mappingFiles = Collections.unmodifiableSortedMap(new TreeMap<>(mappingFiles));
  }

  /** Lists the network under {@code directory}, with absolute paths. */
  public static NetworkDirectory scanDirectory(Path directory) {
    Path root = directory.toAbsolutePath().normalize();
    SortedMap<String, Path> peerConfigFiles = new TreeMap<>();
    for (Path entry : listEntries(root.resolve("peers"))) {
      Path configFile = entry.resolve(PeerConfig.FILE_NAME);
      if (Files.isRegularFile(configFile)) {
        peerConfigFiles.put(checkName(entry.getFileName().toString(), entry), configFile);
      }
    }
    if (peerConfigFiles.isEmpty()) {
      throw createError(
          root
              + " holds no network: expected at least one file peers/<peer>/"
              + PeerConfig.FILE_NAME);
    }
    SortedMap<String, Path> mappingFiles = new TreeMap<>();
    for (Path entry : listEntries(root.resolve("mappings"))) {
      String fileName = entry.getFileName().toString();
      if (Files.isRegularFile(entry)
          && fileName.toLowerCase(Locale.ROOT).endsWith(MAPPING_SUFFIX)) {
        String name =
            checkName(fileName.substring(0, fileName.length() - MAPPING_SUFFIX.length()), entry);
        Path duplicate = mappingFiles.put(name, entry);
        if (duplicate != null) {
          throw createError(
              duplicate + " and " + entry + " both define mapping '" + name + "'; rename one");
        }
      }
    }
    return new NetworkDirectory(root, peerConfigFiles, mappingFiles);
  }

  /** Returns the peer.yaml of {@code peer}. */
  public Path getPeerConfigFile(String peer) {
    Path configFile = peerConfigFiles.get(peer);
    if (configFile == null) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "peer '"
              + peer
              + "' is not in the network: "
              + root.resolve("peers")
              + " has no file "
              + peer
              + "/"
              + PeerConfig.FILE_NAME);
    }
    return configFile;
  }

  /** Returns the SQL text of each mapping, by mapping name. */
  public SortedMap<String, String> readMappings() {
    SortedMap<String, String> mappings = new TreeMap<>();
    mappingFiles.forEach((name, file) -> mappings.put(name, TextFiles.readText(file)));
    return mappings;
  }

  private static List<Path> listEntries(Path directory) {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(entry -> !entry.getFileName().toString().startsWith(".")).toList();
    } catch (IOException e) {
      throw createError("cannot list " + directory + ": " + e);
    }
  }

  private static String checkName(String name, Path path) {
    if (!NameCheck.NAME_PATTERN.matcher(name).matches()) {
      throw createError(
          path
              + ": the name '"
              + name
              + "' does not match "
              + NameCheck.NAME_PATTERN
              + "; rename it");
    }
    return name;
  }

  private static PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, message);
  }
}
