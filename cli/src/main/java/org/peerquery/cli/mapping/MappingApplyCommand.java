package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.Main;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "apply",
    description =
        "Saves the new and changed files in DIR as one version, or none of them. Needs the target peer's URL and admin token.")
final class MappingApplyCommand extends MappingDirectoryCommand {
  @Option(names = "--prune", description = "Also deletes the mappings that have no file.")
  boolean prunes;

  @Option(
      names = "--if-match",
      paramLabel = "N",
      description = "Refuses the change if one of its mappings changed after version N.")
  @Nullable Long ifMatch;

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    // An empty change voids the delayed ones, which could alter a mapping that this command skips.
    client.requestJson("PATCH", "/v1/mappings", "{}");
    SavedMappings saved = SavedMappings.fetchMappings(client, peer);
    ObjectNode patch = Json.MAPPER.createObjectNode();
    for (Difference difference : listDifferences(saved)) {
      if (difference.fileSql() != null || prunes) {
        patch.put(difference.name(), difference.fileSql());
      } else {
        getErr().println("warning: " + difference.name() + " has no file; --prune deletes it");
      }
    }
    if (patch.isEmpty()) {
      getOut().println("nothing to save in version " + saved.version());
      return Main.EXIT_SUCCESS;
    }
    JsonNode change =
        client.requestJson(
            "PATCH",
            "/v1/mappings",
            patch.toString(),
            "If-Match",
            String.valueOf(Objects.requireNonNullElse(ifMatch, saved.version())));
    patch.forEachEntry(
        (name, sql) ->
            getOut()
                .println(
                    (sql.isNull()
                            ? "deleted "
                            : saved.sqlByName().containsKey(name) ? "changed " : "added ")
                        + name));
    getOut().println("saved as version " + change.path("version").asText());
    AnswerPrinter.printWarnings(change, getErr());
    return Main.EXIT_SUCCESS;
  }
}
