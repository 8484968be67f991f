package org.peerquery.cli.mapping;

import com.github.difflib.DiffUtils;
import com.github.difflib.UnifiedDiffUtils;
import java.io.IOException;
import java.util.List;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Command;

@Command(
    name = "diff",
    description = "Prints a unified diff from the saved mappings into a peer to the files in DIR.",
    footer = "%nExit status: 0 if they agree, 3 if they differ, 1 or 2 for an error.")
final class MappingDiffCommand extends MappingDirectoryCommand {
  private static final int CONTEXT_LINE_COUNT = 3;

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    SavedMappings saved = SavedMappings.fetchMappings(client, peer);
    List<Difference> differences = listDifferences(saved);
    for (Difference difference : differences) {
      List<String> savedLines = splitLines(difference.savedSql());
      UnifiedDiffUtils.generateUnifiedDiff(
              difference.savedSql() == null ? null : "saved/" + difference.name() + ".sql",
              difference.fileSql() == null ? null : "files/" + difference.name() + ".sql",
              savedLines,
              DiffUtils.diff(savedLines, splitLines(difference.fileSql())),
              CONTEXT_LINE_COUNT)
          .forEach(line -> getOut().println(TextTable.escapeControls(line)));
    }
    getErr().println("version " + saved.version() + ", differing mappings: " + differences.size());
    return differences.isEmpty() ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }
}
