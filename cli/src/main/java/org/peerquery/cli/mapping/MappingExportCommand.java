package org.peerquery.cli.mapping;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.UUID;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Command;

@Command(
    name = "export",
    description =
        "Writes the mappings into a peer to DIR. It overwrites their files, and deletes none.")
final class MappingExportCommand extends MappingDirectoryCommand {
  @Override
  protected int callPeer(PeerClient client) throws IOException {
    SavedMappings saved = SavedMappings.fetchMappings(client, peer);
    try {
      Files.createDirectories(directory);
      for (Map.Entry<String, String> mapping : saved.sqlByName().entrySet()) {
        replaceText(directory.resolve(mapping.getKey() + ".sql"), mapping.getValue());
      }
    } catch (IOException e) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "cannot write to the directory " + directory + ": " + e,
          e);
    }
    getOut()
        .println("exported version " + saved.version() + ", mappings: " + saved.sqlByName().size());
    return Main.EXIT_SUCCESS;
  }

  /** Replaces {@code file} atomically, and keeps its permissions and a symbolic link to it. */
  private static void replaceText(Path file, String text) throws IOException {
    boolean exists = Files.exists(file);
    Path target = exists ? file.toRealPath() : file;
    Path temporaryFile = target.resolveSibling("." + UUID.randomUUID() + ".tmp");
    try {
      if (exists) {
        Files.copy(target, temporaryFile, StandardCopyOption.COPY_ATTRIBUTES);
      }
      Files.writeString(
          temporaryFile,
          text,
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
