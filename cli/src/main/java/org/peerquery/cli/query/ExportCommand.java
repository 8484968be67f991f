package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.client.PeerClient;
import org.peerquery.export.Export;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description =
        "Writes an answer of any size as CSV. Progress and the status go to standard error.",
    footer = "%nExit status: 0 for a complete answer, 3 for a partial one, 1 or 2 for an error.")
public final class ExportCommand extends ClientCommand {
  private static final long PAGE_TIMEOUT_MILLIS = 60_000;
  private static final long PROGRESS_INTERVAL_MILLIS = 1000;

  @Mixin QueryOptions query = new QueryOptions(PAGE_TIMEOUT_MILLIS);

  @Option(
      names = "--page-rows",
      paramLabel = "N",
      description = "Reads at most N rows of a member at a time. Default: ${DEFAULT-VALUE}.")
  int pageRowCount = 100_000;

  @Option(
      names = "--citation",
      paramLabel = "FILE",
      description =
          "Writes the query, the asking peer, the time, both versions, the coverage and the digest to FILE, as JSON.")
  @Nullable Path citationFile;

  private Deadline nextProgress = Deadline.afterMillis(0);

  @Override
  protected Duration getPeerTimeout() {
    return query.getTimeout();
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    if (pageRowCount < 1) {
      throw createUsageError("--page-rows is " + pageRowCount + "; use 1 or more");
    }
    ObjectNode request = query.createRequest();
    // An unwritable file fails before the export, and a failed export leaves no older citation.
    writeCitation("");
    String askingPeer = citationFile == null ? "" : Citation.fetchPeerName(client);
    try (Export export = new Export(client, request, pageRowCount, this::printProgress)) {
      export.readPages();
      CsvPrinter printer = new CsvPrinter(getOut());
      printer.printRecord(export.getColumns());
      ObjectNode answer = export.visitRows(printer::printRecord);
      String digest = printer.finishCsv();
      AnswerPrinter.printStatus(answer, getErr());
      getErr().println("data version: " + answer.path("data_version") + ", sha256: " + digest);
      ObjectNode citation = Citation.createCitation(request, askingPeer, digest).createFields();
      writeCitation(
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(citation.setAll(answer))
              + "\n");
      return AnswerPrinter.isComplete(answer) ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
    } catch (SQLException exception) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "the export failed in its temporary files ("
              + exception.getMessage()
              + "); set TMPDIR to a directory with three times the space of the CSV",
          exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new PeerQueryException(ErrorCode.UNAVAILABLE, "the export was interrupted", exception);
    }
  }

  private void writeCitation(String text) {
    try {
      if (citationFile != null) {
        Files.writeString(citationFile, text);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void printProgress(String state) {
    if (nextProgress.isExpired()) {
      nextProgress = Deadline.afterMillis(PROGRESS_INTERVAL_MILLIS);
      getErr().println("progress: " + state);
    }
  }
}
