package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.cli.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerquery.TestPorts;
import org.peerquery.client.PeerClient;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.StateDirectory;

/**
 * A network that is built with the commands of docs/joining.md. Each peer is a process, and stores
 * one row of the table {@code item}, whose title is the peer's name. Closing it kills them.
 */
final class CommandNetwork implements AutoCloseable {
  private static final long QUERY_TIMEOUT_MILLIS = 60_000;

  private final Path root;
  private final Map<String, Integer> ports = new ConcurrentHashMap<>();
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final PeerClient client;

  CommandNetwork(Path root) throws IOException {
    this.root = root;
    client = new PeerClient("http://127.0.0.1", "unused", null);
  }

  static CommandResult checkSuccess(CommandResult result) {
    assertThat(result.exitStatus()).as(result.out() + result.err()).isZero();
    return result;
  }

  /** Returns the port for other members. The next one is the HTTP port. */
  int getPort(String peer) {
    return ports.computeIfAbsent(peer, _ -> TestPorts.allocatePorts(2));
  }

  Path resolveFile(String peer, String name) {
    return root.resolve(peer).resolve(name);
  }

  void createCatalog(String peer, String... offeredRoles) throws IOException {
    Path file = Files.writeString(root.resolve("item.csv"), "title,year\n" + peer + ",1800\n");
    checkSuccess(runCommand("peer", "import", root.resolve(peer), file));
    Files.writeString(
        resolveFile(peer, "peer.yaml"),
        "tables: [item]\nvolunteer: " + List.of(offeredRoles) + "\n");
  }

  void createNetwork(String founder, String... offeredRoles) throws IOException {
    createCatalog(founder, offeredRoles);
    checkSuccess(createState(founder, "create " + founder + " --host 127.0.0.1"));
    startPeer(founder);
    waitUntilReady(founder);
  }

  /** Runs {@code peer create} or {@code peer join} for the directory of {@code peer}. */
  CommandResult createState(String peer, String arguments) {
    return runWords(
        "peer %s --port %s --http-port %s --state"
            .formatted(arguments, getPort(peer), getPort(peer) + 1),
        resolveFile(peer, "state"));
  }

  String invitePeer(String inviter, String arguments) throws IOException {
    return checkSuccess(callPeer(inviter, "peer invite " + arguments)).out().strip();
  }

  /** A busy test machine must not make a running peer look silent. */
  Process startPeer(String peer) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-Dpeerquery.cache=" + root.resolve("cache"),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "peer",
                "run",
                "--state=" + resolveFile(peer, "state"),
                "--config=" + resolveFile(peer, "peer.yaml"),
                "--jvm-option=all=-XX:TieredStopAtLevel=1",
                "--jvm-option=all=-Dpeerquery.silenceLimitMillis=10000")
            .redirectErrorStream(true)
            .redirectOutput(resolveFile(peer, "log").toFile())
            .start();
    processes.put(peer, process);
    return process;
  }

  void waitUntilReady(String peer) throws IOException {
    waitUntilPhase(peer, "ready");
  }

  /** A peer logs its first exchanges with other members before it opens its HTTP port. */
  void waitUntilListening(String peer) throws IOException {
    waitUntilPhase(peer, "listening", phase -> true);
  }

  void waitUntilPhase(String peer, String phase) throws IOException {
    waitUntilPhase(peer, phase, phase::equals);
  }

  private void waitUntilPhase(String peer, String description, Predicate<String> isExpected)
      throws IOException {
    waitUntil(
        peer + " is " + description,
        () -> {
          try {
            return isExpected.test(getClient(peer).getJson("/v1/status").path("phase").asText());
          } catch (IOException | PeerQueryException notListening) {
            assertThat(processes.get(peer).isAlive()).as(readLog(peer)).isTrue();
            return false;
          }
        });
  }

  String readLog(String peer) throws IOException {
    return Files.readString(resolveFile(peer, "log"));
  }

  void killPeer(String peer) {
    processes.get(peer).destroyForcibly().onExit().join();
  }

  void sendSignal(String peer, String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + processes.get(peer).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  /** Runs a command with the admin token of {@code peer}. */
  CommandResult callPeer(String peer, String words, Object... arguments) throws IOException {
    return runWords(words + " --url=" + getUrl(peer) + " --token=" + readToken(peer), arguments);
  }

  /** Saves a mapping in each direction. */
  void linkPeers(String first, String second) throws IOException {
    for (List<String> pair : List.of(List.of(first, second), List.of(second, first))) {
      Path file =
          Files.writeString(
              root.resolve(String.join("_to_", pair) + ".sql"),
              "INSERT INTO %s.item (title, year) SELECT title, year FROM %s.item"
                  .formatted(pair.getLast(), pair.getFirst()));
      checkSuccess(callPeer(pair.getLast(), "mapping put", file));
    }
  }

  /** Asks for all titles. Each {@code maxYear} from 1800 on is a query that no cache holds. */
  JsonNode queryTitles(String peer, int maxYear) throws IOException {
    return getClient(peer)
        .postJson(
            "/v1/query",
            Map.of(
                "sql",
                "SELECT title FROM item WHERE year <= " + maxYear,
                "timeout_ms",
                QUERY_TIMEOUT_MILLIS));
  }

  JsonNode readNetwork(String peer, long version) throws IOException {
    return getClient(peer).getJson("/v1/network?version=" + version);
  }

  static List<String> listTitles(JsonNode answer) {
    return answer.path("rows").valueStream().map(row -> row.path(0).asText()).sorted().toList();
  }

  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
    processes.keySet().forEach(this::killPeer);
    client.close();
  }

  PeerClient getClient(String peer) throws IOException {
    return client
        .withPeer(getUrl(peer), readToken(peer))
        .withTimeout(Duration.ofMillis(2 * QUERY_TIMEOUT_MILLIS));
  }

  String getUrl(String peer) {
    return "http://127.0.0.1:" + (getPort(peer) + 1);
  }

  String readToken(String peer) throws IOException {
    return new StateDirectory(resolveFile(peer, "state")).readTokens().adminToken();
  }

  static CommandResult runWords(String words, Object... arguments) {
    return runCommand(Stream.concat(Stream.of(words.split(" ")), Stream.of(arguments)).toArray());
  }
}
