package org.peerquery.cli;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.peerquery.cluster.DemoNetwork;
import org.peerquery.server.PeerSettings;
import org.peerquery.storage.config.PeerConfig;

/**
 * Runs the short commands once, on temporary files and a mock peer. {@code bin/peerquery} records
 * the classes that this loads in an ahead-of-time cache. journal/feature-timings.md has the gain.
 */
final class TrainingRun {
  private static final String QUERY = "SELECT title FROM letter WHERE year > 1700 ORDER BY title";
  private static final String MOCK_RESPONSE =
      """
      {"status": "complete", "ready": true, "version": 1, "columns": ["title", "price"],
       "rows": [["a", 1.5]], "sources": [["a"]], "covered": [{"peer": "a", "paths": [0]}]}""";

  private TrainingRun() {}

  /** The argument names the command group, as in {@code bin/command-cache.sh}. */
  static void main(String[] arguments) throws IOException {
    runClientCommands();
    if (!arguments[0].equals("client")) {
      runLocalCommands();
    }
  }

  private static void runLocalCommands() throws IOException {
    Path network = Files.createTempDirectory("peerquery-training");
    try {
      Path csvFile = Files.writeString(network.resolve("letter.csv"), "title,year\na,1793\n");
      Path peerDirectory = network.resolve("peers/a");
      runCommand("peer", "import", peerDirectory, csvFile);
      Files.writeString(peerDirectory.resolve(PeerConfig.FILE_NAME), "tables: all");
      runCommand("reference", network, "--peer=a", QUERY);
      runCommand("--help");
    } finally {
      DemoNetwork.deleteTree(network);
    }
  }

  private static void runClientCommands() throws IOException {
    HttpServer mockPeer =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral(PeerSettings.LOOPBACK_HOST), 0),
            0,
            "/",
            HttpHandlers.of(200, new Headers(), MOCK_RESPONSE));
    mockPeer.start();
    try {
      String url =
          "--url=http://" + PeerSettings.LOOPBACK_HOST + ":" + mockPeer.getAddress().getPort();
      String token = "--token=mock";
      for (String format : List.of("table", "json", "csv")) {
        runCommand("query", url, token, "--coverage", "--format", format, QUERY);
      }
      runCommand("explain", url, token, QUERY);
      runCommand("status", url, token);
      runCommand("layout", url, token, "a");
      runCommand("mapping", "list", url, token);
      runCommand("network", "check", url, token);
    } finally {
      mockPeer.stop(0);
    }
  }

  private static void runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    if (Main.runCommand(writer, writer, words) != Main.EXIT_SUCCESS) {
      throw new IllegalStateException("'" + String.join(" ", words) + "' failed: " + output);
    }
  }
}
