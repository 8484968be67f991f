package org.peerquery.cli.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import picocli.CommandLine.Option;

/** A command that changes one mapping at its target peer. */
abstract class MappingChangeCommand extends ClientCommand {
  @Option(
      names = "--if-match",
      paramLabel = "N",
      description = "Refuses the change if the mapping changed after version N.")
  @Nullable Long ifMatch;

  protected abstract JsonNode sendChange(PeerClient client, String[] headers) throws IOException;

  @Override
  protected final int callPeer(PeerClient client) throws IOException {
    JsonNode change =
        sendChange(
            client,
            ifMatch == null ? new String[0] : new String[] {"If-Match", ifMatch.toString()});
    getOut().println("saved as version " + change.path("version").asText());
    AnswerPrinter.printWarnings(change, getErr());
    return Main.EXIT_SUCCESS;
  }
}
