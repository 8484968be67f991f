package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import org.peerquery.lint.MappingDrafter;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "draft",
    description =
        "Prints a first mapping between two peers, guessed from their layouts and sample rows.")
final class MappingDraftCommand extends ClientCommand {
  @Parameters(
      index = "0",
      paramLabel = "SOURCE",
      description = "The peer whose tables the rules read.")
  String source = "";

  @Parameters(
      index = "1",
      paramLabel = "TARGET",
      description = "The peer whose tables the rules fill.")
  String target = "";

  @Option(
      names = "--save",
      description =
          "Saves the draft as the new mapping SOURCE_to_TARGET. Needs the target's URL and admin token.")
  boolean savesDraft;

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    String sql =
        client.requestText(
            "GET",
            "/v1/drafts/"
                + PeerClient.encodeSegment(source)
                + "/"
                + PeerClient.encodeSegment(target),
            "");
    if (savesDraft) {
      saveDraft(client, sql);
    } else {
      getOut().print(sql);
    }
    getOut().flush();
    return Main.EXIT_SUCCESS;
  }

  private void saveDraft(PeerClient client, String sql) throws IOException {
    String name = source + "_to_" + target;
    if (sql.contains(MappingDrafter.GUESS_MARK)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_MAPPING,
          "the draft has guesses, so --save does not save it; print it, review it, and save it with 'mapping put'");
    }
    SavedMappings saved = SavedMappings.fetchMappings(client, target);
    if (saved.sqlByName().containsKey(name)) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN,
          "the mapping '%s' exists, and --save does not replace it; print the draft, and save it with 'mapping put'"
              .formatted(name));
    }
    JsonNode change = client.putMapping(name, sql, "If-Match", String.valueOf(saved.version()));
    getOut().println("saved " + name + " as version " + change.path("version").asText());
    AnswerPrinter.printWarnings(change, getErr());
  }
}
