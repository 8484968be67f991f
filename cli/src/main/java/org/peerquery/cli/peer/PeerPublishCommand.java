package org.peerquery.cli.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.peerquery.cli.ClientCommand;
import org.peerquery.cli.Main;
import org.peerquery.cli.TextTable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "publish",
    description = {
      "Publishes a snapshot of all that the database has committed, and waits until it is saved.",
      "Use the peer's own URL and admin token. Interrupting this command does not stop the publish."
    })
final class PeerPublishCommand extends ClientCommand {
  private static final String PATH = "/v1/publish";
  private static final long POLL_MILLIS = 250;

  @Mixin ProgressOption progressOption = new ProgressOption();

  /** A publish has no time limit, so the status requests detect a peer that hangs. */
  @Override
  protected int callPeer(PeerClient client) throws IOException {
    FutureTask<JsonNode> publish =
        new FutureTask<>(
            () -> client.withTimeout(Duration.ofDays(7)).requestJson("POST", PATH, ""));
    Thread thread = Thread.ofPlatform().daemon().start(publish);
    try (ProgressBar progressBar = new ProgressBar(getErr())) {
      while (!thread.join(Duration.ofMillis(POLL_MILLIS))) {
        JsonNode progress = client.getJson(PATH).path("progress");
        if (progressOption.drawsProgress() && progress.isObject()) {
          drawProgress(progressBar, progress);
        }
      }
      if (progressOption.drawsProgress() && publish.state() == Future.State.SUCCESS) {
        progressBar.drawProgress(1);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } finally {
      thread.interrupt();
    }
    if (publish.state() == Future.State.FAILED) {
      throw publish.exceptionNow() instanceof RuntimeException failure
          ? failure
          : new PeerQueryException(
              ErrorCode.OUTCOME_UNKNOWN,
              "the connection ended (%s); the publish may still take effect, so repeat it"
                  .formatted(publish.exceptionNow().getMessage()));
    }
    printReceipt(publish.resultNow());
    return Main.EXIT_SUCCESS;
  }

  private static void drawProgress(ProgressBar progressBar, JsonNode progress) {
    long completedCount = progress.path("completed_count").asLong();
    long totalCount = progress.path("total_count").asLong();
    String phase = progress.path("phase").asText();
    progressBar.drawProgress(
        totalCount == 0 ? 0 : (double) completedCount / totalCount,
        phase.equals("exporting") ? "exporting: " + completedCount + " rows" : phase);
  }

  private void printReceipt(JsonNode receipt) {
    for (String warning : AnswerPrinter.listTexts(receipt.path("warnings"))) {
      getErr().println("warning: " + TextTable.escapeControls(warning));
    }
    List<String> mirrors = AnswerPrinter.listTexts(receipt.path("mirrors"));
    String dataVersion = "data version " + receipt.path("data_version").asText();
    getOut()
        .println(
            receipt.hasNonNull("snapshot_id")
                ? "published snapshot %s as %s; mirrors: %s"
                    .formatted(
                        receipt.path("snapshot_id").asText(),
                        dataVersion,
                        mirrors.isEmpty() ? "none" : String.join(", ", mirrors))
                : "the peer is live as of %s; set `publish: snapshot` in peer.yaml for snapshots"
                    .formatted(dataVersion));
  }
}
