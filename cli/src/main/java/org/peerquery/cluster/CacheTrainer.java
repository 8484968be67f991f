package org.peerquery.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.peerquery.client.PeerClient;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.config.PeerConfig;

/**
 * Creates the ahead-of-time caches by recording real processes of the demo network under queries.
 *
 * <p>A JVM loads every class of its cache at start, so each kind of process gets its own cache. An
 * ordinary peer thus never loads the SQL parser, the planner or the Raft library.
 */
public final class CacheTrainer {
  private static final int QUERY_COUNT = 1500;
  private static final int CONCURRENT_QUERY_COUNT = 8;
  private static final long RECORDING_GRACE_MILLIS = 120_000;
  private static final String CLI_CACHE_NAME = "cli";
  private static final List<String> COVERAGE_FORMS = List.of("full", "compact", "reference");
  private static final String SNAPSHOT_MEMBER = "leipzig";
  private static final String RELAY = "dresden";

  /** Gives each query another name, so that the coordinator fetches its records. */
  private static final String LETTERS_SCRIPT =
      """
      CREATE TEMP TABLE numbers AS
        WITH RECURSIVE series (n) AS (VALUES (10) UNION ALL SELECT n + 1 FROM series WHERE n < %d)
        SELECT n FROM series;
      INSERT INTO agent SELECT n, 'Müller' || n || 'x, Anna' FROM numbers;
      INSERT INTO item SELECT n, 'On topic' || n, 1700 + n %% 200, 'Leipzig' FROM numbers;
      INSERT INTO item_agent SELECT n, n, 'author' FROM numbers;
      """
          .formatted(QUERY_COUNT + 10);

  /** {@code parameterFormat} can include the number of a row of {@link #LETTERS_SCRIPT}. */
  private record TrainingQuery(String peer, String sql, String parameterFormat) {}

  private static final List<TrainingQuery> QUERIES =
      List.of(
          new TrainingQuery(DemoNetwork.ASKING_PEER, DemoNetwork.QUERY, "Müller%dx, Anna"),
          new TrainingQuery(
              DemoNetwork.ASKING_PEER,
              "SELECT d.title FROM document d JOIN creator c ON c.document_id = d.id WHERE c.name LIKE ? AND d.year BETWEEN 1700 AND 1900 ORDER BY d.title LIMIT 5",
              "Müller%dx%%"),
          new TrainingQuery(
              DemoNetwork.ASKING_PEER,
              "SELECT d.title, RECORD_PEER(d) FROM document d JOIN creator c ON c.document_id = d.id WHERE MATCH(c.name, ?)",
              "anna mueller%dx"),
          new TrainingQuery(
              DemoNetwork.ASKING_PEER,
              "SELECT DISTINCT e.title FROM creator c JOIN document d ON d.id = c.document_id JOIN document e ON e.institution = d.institution WHERE c.name = ? AND e.year < 1702",
              DemoNetwork.PERSON),
          new TrainingQuery(
              RELAY, "SELECT title FROM correspondence WHERE last_name = ?", "Goethe"));

  /** Peers take roles in name order: bonn is the voter, dresden the relay, jena the coordinator. */
  private static final RoleCounts ROLE_COUNTS = new RoleCounts(1, 1, 1);

  private CacheTrainer() {}

  /** The caches only save time and memory, so a failure is reported and is not an error. */
  static void tryTraining(RuntimeCache cache, Consumer<String> log) throws InterruptedException {
    try {
      createCaches(cache, log);
    } catch (IOException | PeerQueryException exception) {
      log.accept("continuing without the start-up caches: " + exception.getMessage());
    }
  }

  /** Creates the caches unless they exist. Concurrent commands train once. */
  public static synchronized void createCaches(RuntimeCache cache, Consumer<String> log)
      throws IOException, InterruptedException {
    Path workDirectory = Files.createDirectories(cache.getDirectory()).resolve("training");
    try (FileChannel lockFile =
        FileChannel.open(
            cache.getDirectory().resolve("training.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lockFile.lock();
      if (!cache.needsTraining()) {
        return;
      }
      log.accept("creating the start-up caches, once for this build");
      DemoNetwork.deleteTree(workDirectory);
      recordProcesses(workDirectory, log);
      List<String> names =
          List.of(
              CLI_CACHE_NAME,
              JvmProfile.COORDINATOR.getCacheName(),
              JvmProfile.ORDINARY.getCacheName());
      Parallel.mapAll(
          names,
          Math.min(names.size(), Parallel.CORE_COUNT),
          name ->
              runJava(
                  workDirectory,
                  name,
                  List.of(
                      "-XX:+UseG1GC",
                      "-XX:AOTMode=create",
                      formatRecordingOption(workDirectory, name),
                      "-XX:AOTCache=" + workDirectory.resolve(name + ".aot"))));
      for (String name : names) {
        Path destination =
            name.equals(CLI_CACHE_NAME)
                ? cache.getDirectory().resolve("cli.aot")
                : cache.getAotFile(name);
        Files.createDirectories(Objects.requireNonNull(destination.getParent()));
        Files.move(
            workDirectory.resolve(name + ".aot"), destination, StandardCopyOption.ATOMIC_MOVE);
      }
      DemoNetwork.deleteTree(workDirectory);
    }
  }

  private static void recordProcesses(Path workDirectory, Consumer<String> log)
      throws IOException, InterruptedException {
    NetworkDirectory network = DemoNetwork.createNetwork(workDirectory.resolve("network"));
    addSnapshotMember(workDirectory.resolve("network").resolve("peers"));
    Path state = workDirectory.resolve("state");
    new ClusterInitializer(network, state, ROLE_COUNTS).initializeLoopback(null);
    List<String> jvmOptions = new ArrayList<>();
    for (JvmProfile profile : List.of(JvmProfile.RELAY, JvmProfile.COORDINATOR)) {
      String role = profile.name().toLowerCase(Locale.ROOT);
      jvmOptions.add(role + "=-XX:AOTMode=record");
      jvmOptions.add(role + "=" + formatRecordingOption(workDirectory, profile.getCacheName()));
    }
    try (Cluster cluster = new Cluster(state, log);
        ClusterClient client = new ClusterClient(new ClusterDirectory(state))) {
      ClusterFile running = cluster.startAll(network, null, jvmOptions);
      try {
        // The recorded relay then answers as its mirror.
        Cluster.stopPeers(List.of(running.getPeer(SNAPSHOT_MEMBER)), RECORDING_GRACE_MILLIS);
        sendRequests(running, client);
        Cluster.stopPeers(List.of(running.getPeer("vienna")), RECORDING_GRACE_MILLIS);
        runJava(
            workDirectory,
            CLI_CACHE_NAME,
            List.of(
                "-XX:AOTMode=record",
                formatRecordingOption(workDirectory, CLI_CACHE_NAME),
                "org.peerquery.cli.Main",
                "cluster",
                "start",
                "vienna",
                "--state",
                state.toString()));
      } finally {
        Cluster.stopPeers(ClusterFile.readFile(state).peers(), RECORDING_GRACE_MILLIS);
      }
    }
  }

  private static void addSnapshotMember(Path peersDirectory) throws IOException {
    DemoNetwork.runScript(
        peersDirectory.resolve(SNAPSHOT_MEMBER).resolve("catalog.db"), LETTERS_SCRIPT);
    Files.writeString(
        peersDirectory.resolve(SNAPSHOT_MEMBER).resolve(PeerConfig.FILE_NAME),
        "publish: snapshot\nmirrors: [" + RELAY + "]\n",
        StandardOpenOption.APPEND);
    Files.writeString(
        peersDirectory.resolve(RELAY).resolve(PeerConfig.FILE_NAME),
        "mirror_capacity: 1GB\n",
        StandardOpenOption.APPEND);
  }

  private static void sendRequests(ClusterFile cluster, ClusterClient client) throws IOException {
    PeerClient asker = client.getPeerClient(cluster.getPeer(DemoNetwork.ASKING_PEER));
    PeerClient relay = client.getPeerClient(cluster.getPeer(RELAY));
    Parallel.mapAll(
        IntStream.range(0, QUERY_COUNT).boxed().toList(),
        CONCURRENT_QUERY_COUNT,
        index -> {
          TrainingQuery query = QUERIES.get(index % QUERIES.size());
          return askQuery(
              query.peer().equals(RELAY) ? relay : asker,
              query.sql(),
              String.format(Locale.ROOT, query.parameterFormat(), index + 10),
              COVERAGE_FORMS.get(index % COVERAGE_FORMS.size()));
        });
    relay.sendRequest("GET", "/metrics", "");
    relay.sendRequest("GET", "/v1/network", "");
    relay.deleteMapping("prague_to_dresden");
    askQuery(asker, DemoNetwork.QUERY, DemoNetwork.PERSON, "full");
  }

  /**
   * Returns the HTTP status. A refusal on a slow machine is as good a training input as an answer.
   */
  private static int askQuery(PeerClient client, String sql, String parameter, String coverageForm)
      throws IOException {
    return client
        .sendRequest(
            "POST",
            "/v1/query",
            Json.MAPPER.writeValueAsString(
                Map.of("sql", sql, "params", List.of(parameter), "coverage", coverageForm)),
            "Accept-Encoding",
            parameter.equals(DemoNetwork.PERSON) ? "gzip" : "identity")
        .statusCode();
  }

  private static String formatRecordingOption(Path workDirectory, String cacheName) {
    return "-XX:AOTConfiguration=" + workDirectory.resolve(cacheName + ".recording");
  }

  private static Path runJava(Path workDirectory, String logName, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(PeerLauncher.getJavaExecutable(), "-cp", RuntimeCache.getClassPath()));
    command.addAll(JvmProfile.COMMON_OPTIONS);
    command.addAll(arguments);
    Path logFile = workDirectory.resolve(logName + ".log");
    if (new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start()
            .waitFor()
        != 0) {
      throw new IOException(logFile + " ends with:\n" + PeerProcesses.readLogTail(logFile));
    }
    return logFile;
  }
}
