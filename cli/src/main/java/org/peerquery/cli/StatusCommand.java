package org.peerquery.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.PeerPhase;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description =
        "Prints a peer's readiness, reachability, roles and view of the registry, why its subqueries stall, and what its database holds that is not published.",
    footer =
        "%nExit status: 0 if all is well; 3 if the peer is not ready, cannot publish, withholds a table or has a mapping that needs repair; 1 or 2 for an error.")
final class StatusCommand extends ClientCommand {
  private static final long RESPONSE_MARGIN_SECONDS = 30;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(60);

  @Option(
      names = "--scan-seconds",
      paramLabel = "N",
      description =
          "How long the peer may scan its database for values that read as NULL (default: 2). More needs the admin token.")
  int scanSeconds = 2;

  @Override
  protected Duration getPeerTimeout() {
    return READ_TIMEOUT;
  }

  @Override
  protected int callPeer(PeerClient client) throws IOException {
    // A hung peer fails within the short timeout, and the probe's result decides the phase.
    client.getJson("/health");
    JsonNode reachability = fetchReachability(client);
    JsonNode status = client.getJson("/v1/status");
    if (status instanceof ObjectNode fields && status.path("ready").asBoolean()) {
      try {
        client.getJson("/ready");
      } catch (PeerQueryException e) {
        fields.put("ready", false).put("ready_problem", e.getMessage());
      }
    }
    for (var field : status.properties()) {
      if (field.getKey().equals("snapshots")) {
        field.getValue().forEach(snapshot -> printSnapshot(snapshot, status));
      } else if (field.getKey().equals("mapping_problems")) {
        field
            .getValue()
            .forEach(
                problem ->
                    printLine(
                        "mapping_" + problem.path("state").asText(),
                        problem.path("mapping").asText()
                            + " ("
                            + problem.path("detail").asText()
                            + ")"));
      } else if (field.getKey().equals("stalls")) {
        field.getValue().forEach(this::printStall);
      } else {
        printField(field.getKey(), field.getValue());
      }
    }
    if (lacksSnapshot(status)) {
      printLine(
          "ready_problem",
          "this peer has no usable snapshot. Check the database, then run `peerquery peer publish`");
    }
    printReachability(reachability);
    boolean hasProblem = printPublishStatus(client);
    hasProblem |= !status.path("ready").asBoolean() || !status.path("mapping_problems").isEmpty();
    try {
      JsonNode layout =
          client
              .withTimeout(Duration.ofSeconds(Math.max(0, scanSeconds) + RESPONSE_MARGIN_SECONDS))
              .getJson("/v1/layout/status?scan_seconds=" + scanSeconds);
      printLayoutStatus(layout);
      hasProblem |= !layout.path("problems").isEmpty();
    } catch (PeerQueryException e) {
      printLine("lost_values", "unknown: " + e.getMessage());
    }
    return hasProblem ? Main.EXIT_PARTIAL : Main.EXIT_SUCCESS;
  }

  private static boolean lacksSnapshot(JsonNode status) {
    return status.path("phase").asText().equals(PeerPhase.SNAPSHOT_MISSING.getWireName());
  }

  private static JsonNode fetchReachability(PeerClient client) throws IOException {
    try {
      return client.withTimeout(PROBE_TIMEOUT).getJson("/v1/reachability");
    } catch (PeerQueryException e) {
      // The other lines are still of use.
      return MissingNode.getInstance();
    }
  }

  private void printReachability(JsonNode reachability) {
    if (reachability.has("state")) {
      printLine(
          "reachability",
          reachability.path("state").asText()
              + (reachability.hasNonNull("problem")
                  ? ": " + reachability.path("problem").asText()
                  : ""));
    }
    for (JsonNode gateway : reachability.path("gateways")) {
      printLine(
          "gateway",
          gateway.path("name").asText()
              + (gateway.path("connected").asBoolean() ? ": connected" : ": not connected"));
    }
  }

  private void printStall(JsonNode stall) {
    printLine("stall", stall.path("cause").asText() + " (count: " + stall.path("count") + ")");
    printLine("  cure", stall.path("cure").asText());
  }

  /** Returns whether the last publish failed or the refresh is suspended. */
  private boolean printPublishStatus(PeerClient client) throws IOException {
    JsonNode publish;
    try {
      publish = client.getJson("/v1/publish");
    } catch (PeerQueryException e) {
      // A query token may not read this.
      return false;
    }
    if (publish.hasNonNull("progress")) {
      JsonNode progress = publish.path("progress");
      long completedCount = progress.path("completed_count").asLong();
      long totalCount = progress.path("total_count").asLong();
      printLine(
          "publishing",
          progress.path("phase").asText()
              + ", "
              + (totalCount == 0
                  ? completedCount + " rows"
                  : Math.min(100, 100 * completedCount / totalCount) + "%"));
    } else if (publish.hasNonNull("next_publish_at")) {
      printField("next_publish_at", publish.path("next_publish_at"));
    }
    if (publish.hasNonNull("problem")) {
      printField("publish_problem", publish.path("problem"));
    }
    return publish.hasNonNull("problem");
  }

  private void printLayoutStatus(JsonNode layout) {
    if (layout.has("unaccepted")) {
      printField("unaccepted", layout.path("unaccepted"));
    }
    layout.path("problems").forEach(problem -> printField("withheld", problem));
    long totalCount = 0;
    List<String> counts = new ArrayList<>();
    List<String> unreadPeriods = new ArrayList<>();
    List<String> truncatedTables = new ArrayList<>();
    for (JsonNode table : layout.path("tables")) {
      String name = table.path("name").asText();
      for (var column : table.path("lost_values").properties()) {
        totalCount += column.getValue().asLong();
        counts.add(column.getValue() + " in " + name + "." + column.getKey());
      }
      for (var column : table.path("unread_periods").properties()) {
        unreadPeriods.add(column.getValue() + " in " + name + "." + column.getKey());
      }
      if (table.path("truncated").asBoolean()) {
        truncatedTables.add(table.path("row_count") + " rows of " + name);
      }
    }
    printLine(
        "lost_values",
        (truncatedTables.isEmpty() ? "" : "at least ")
            + totalCount
            + (counts.isEmpty() ? "" : " (" + String.join(", ", counts) + ")"));
    if (!unreadPeriods.isEmpty()) {
      printLine("unread_periods", String.join(", ", unreadPeriods) + "; OVERLAPS misses these");
    }
    if (!truncatedTables.isEmpty()) {
      printLine(
          "scan_truncated",
          "after " + String.join(", ", truncatedTables) + "; raise --scan-seconds");
    }
  }

  private void printSnapshot(JsonNode snapshot, JsonNode status) {
    String owner = snapshot.path("peer").asText();
    boolean isOwn = owner.equals(status.path("name").asText());
    Duration age = Duration.ofSeconds(snapshot.path("age_seconds").asLong());
    List<String> copies =
        new ArrayList<>(isOwn && lacksSnapshot(status) ? List.of() : List.of(owner));
    copies.addAll(AnswerPrinter.listTexts(snapshot.path("mirrors")));
    List<String> parts = new ArrayList<>();
    parts.add(
        String.format(
            Locale.ROOT,
            "%d:%02d:%02d old, %d bytes",
            age.toHours(),
            age.toMinutesPart(),
            age.toSecondsPart(),
            snapshot.path("byte_count").asLong()));
    parts.add(copies.isEmpty() ? "no copy" : "copies at " + String.join(", ", copies));
    if (!snapshot.path("pending_mirrors").isEmpty()) {
      parts.add(
          "none yet at "
              + String.join(", ", AnswerPrinter.listTexts(snapshot.path("pending_mirrors"))));
    }
    if (snapshot.path("missing_mirror_count").asInt() > 0) {
      parts.add("mirrors to be found: " + snapshot.path("missing_mirror_count"));
    }
    if (snapshot.path("suspended").asBoolean()) {
      parts.add("suspended until its next publish");
    }

    printLine(
        isOwn ? "snapshot" : "mirror_of", (isOwn ? "" : owner + ": ") + String.join("; ", parts));
  }

  private void printField(String name, JsonNode value) {
    printLine(
        name,
        value.isArray() ? String.join(", ", AnswerPrinter.listTexts(value)) : value.asText(""));
  }

  private void printLine(String name, String text) {
    getOut().printf("%-18s %s%n", name, text.isEmpty() ? "-" : TextTable.escapeControls(text));
  }
}
