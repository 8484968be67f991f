package org.peerquery.cli.mapping;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.state.DurableFiles;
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
        Path file = directory.resolve(mapping.getKey() + ".sql");
        DurableFiles.replaceFile(
            Files.exists(file) ? file.toRealPath() : file,
            mapping.getValue().getBytes(StandardCharsets.UTF_8));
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
}
