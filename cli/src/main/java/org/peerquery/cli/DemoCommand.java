package org.peerquery.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.cli.query.AnswerPrinter;
import org.peerquery.client.PeerClient;
import org.peerquery.cluster.Cluster;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.ClusterInitializer;
import org.peerquery.cluster.DemoNetwork;
import org.peerquery.cluster.PortRange;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.security.Secrets;
import org.peerquery.server.StateDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Starts eight example archives on this machine and asks them for one person's letters. They keep running.")
final class DemoCommand extends ReportingCommand {
  private static final String MARKER_FILE = "created-by-peerquery-demo";

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description =
          "Holds the demo's files. An earlier demo there is stopped and replaced. Default: ${DEFAULT-VALUE}.")
  Path directory = Path.of(".demo");

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "Uses the ports N to N+16. Default: a free range.")
  @Nullable Integer basePort;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path state = directory.resolve("state");
    try (Cluster cluster = new Cluster(state, getErr()::println)) {
      claimDirectory();
      if (Files.exists(state.resolve(ClusterFile.FILE_NAME))) {
        cluster.stopAll();
      }
      DemoNetwork.deleteTree(state);
      DemoNetwork.deleteTree(directory.resolve("network"));
      NetworkDirectory network = DemoNetwork.createNetwork(directory.resolve("network"));
      getErr().println("starting " + network.peerConfigFiles().size() + " peers");
      int peerPortCount = 2 * network.peerConfigFiles().size();
      int firstPort = basePort == null ? PortRange.findFreeRange(peerPortCount + 1) : basePort;
      ClusterFile initial =
          new ClusterInitializer(network, state, RoleCounts.AUTOMATIC)
              .initializeLoopback(firstPort);
      int postgresPort = firstPort + peerPortCount;
      StateDirectory askerState =
          new StateDirectory(Path.of(initial.getPeer(DemoNetwork.ASKING_PEER).stateDir()));
      askerState.writeSettings(askerState.readSettings().withPostgresPort(postgresPort));
      return askQuery(
          cluster.startAll(network, null, List.of()).getPeer(DemoNetwork.ASKING_PEER),
          state,
          postgresPort);
    }
  }

  /** Refuses a directory with other content, because the demo deletes what an earlier run left. */
  private void claimDirectory() throws IOException {
    Path marker = Files.createDirectories(directory).resolve(MARKER_FILE);
    try (Stream<Path> entries = Files.list(directory)) {
      if (!Files.exists(marker) && entries.findAny().isPresent()) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            directory + " is not empty and holds no demo; pass another --directory");
      }
    }
    Files.writeString(marker, "");
  }

  private int askQuery(ClusterFile.Peer peer, Path state, int postgresPort) throws IOException {
    JsonNode answer;
    try (PeerClient client = new PeerClient(peer.url(), peer.queryToken(), null)) {
      answer =
          client
              .withTimeout(Duration.ofSeconds(35))
              .postJson(
                  "/v1/query",
                  Map.of(
                      "sql",
                      DemoNetwork.QUERY,
                      "params",
                      List.of(DemoNetwork.PERSON),
                      "coverage",
                      "compact",
                      "timeout_ms",
                      30_000));
    }
    String postgresUrl = "postgresql://%s:%s/%s".formatted(peer.host(), postgresPort, peer.name());
    Path environmentFile = directory.resolve("env");
    Secrets.writeSecretFile(
        environmentFile,
        "export PEERQUERY_URL="
            + peer.url()
            + "\nexport PEERQUERY_TOKEN="
            + peer.adminToken()
            + "\nexport PEERQUERY_POSTGRES_URL="
            + postgresUrl
            + "\n");
    PrintWriter out = getOut();
    out.println(
        "Letters by '"
            + DemoNetwork.PERSON
            + "', asked at "
            + peer.name()
            + ":\n  "
            + DemoNetwork.QUERY
            + "\n");
    AnswerPrinter.printTable(answer, out);
    out.println();
    AnswerPrinter.printCoverage(answer, out);
    out.println();
    AnswerPrinter.printStatus(answer, out);
    out.println();
    // The token stays out of the link and the output, which end up in histories and logs.
    out.println("Web console:    " + peer.url() + "/");
    out.println(
        "Its token:      cat "
            + quoteForShell(Path.of(peer.stateDir()).resolve(StateDirectory.QUERY_TOKEN_FILE)));
    out.println("Public search:  " + peer.url() + "/public");
    out.println(
        "Ask your own:   source "
            + quoteForShell(environmentFile)
            + " && bin/peerquery query 'SELECT title, year FROM document'");
    out.println("Then with psql: PGPASSWORD=$PEERQUERY_TOKEN psql " + postgresUrl);
    out.println("Stop the peers: bin/peerquery cluster down --state " + quoteForShell(state));
    return AnswerPrinter.isComplete(answer) ? Main.EXIT_SUCCESS : Main.EXIT_PARTIAL;
  }

  private static String quoteForShell(Path path) {
    String text = path.toString();
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
