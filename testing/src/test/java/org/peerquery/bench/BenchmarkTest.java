package org.peerquery.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.cluster.PeerProcesses;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.model.Json;
import org.peerquery.storage.DatabaseServer;

/** Runs the commands against real peer processes. */
@Tag("exclusive")
class BenchmarkTest {
  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    runCommand("cluster down --state STATE");
  }

  @Test
  void passesUnderChurnAndDetectsUndeclaredOutagesAndUnexpectedRows() throws IOException {
    assertSuccess("generate NETWORK --peers 4 --size 100KB --queries 100");
    assertSuccess("cluster up NETWORK --state STATE --jvm-option all=-XX:TieredStopAtLevel=1");

    JsonNode report =
        Json.MAPPER.readTree(
            assertSuccess(
                "bench NETWORK --state STATE --seed 1 --rate 20 --warm-up 0 --duration 6 --edit-interval 2 --restarts-per-hour 300 --downtime 1 --writes 2 --json"));

    assertThat(report.at("/wrong_count").asInt()).isZero();
    assertThat(report.at("/total/complete_count").asInt()).isPositive();
    assertThat(report.at("/cpu_ms_per_query").asDouble()).isPositive();
    assertThat(report.at("/sql_executions_per_peer_and_query").asDouble()).isPositive();
    assertThat(report.get("events").toString()).contains("edit ", "kill ");
    assertThat(report.at("/commit_latency/count").asInt()).isPositive();

    String quietRun =
        "bench NETWORK --state STATE --seed 3 --rate 10 --warm-up 0 --duration 1 --edit-interval 0 --kind by_person --json";
    long startMillis = System.currentTimeMillis();
    JsonNode plain =
        Json.MAPPER.readTree(assertSuccess(quietRun + " --samples SAMPLES")).get("total");
    assertThat(runCommand(quietRun + " --samples SAMPLES").err()).contains("exists");
    List<String> sampleLines = Files.readAllLines(directory.resolve("samples"));
    assertThat(sampleLines).hasSize(plain.at("/latency/count").asInt());
    JsonNode lastSample = Json.MAPPER.readTree(sampleLines.getLast());
    assertThat(lastSample.get("kind").asText()).isEqualTo("by_person");
    assertThat(lastSample.get("latency_ms").asDouble()).isPositive();
    assertThat(lastSample.get("start_unix_ms").asLong())
        .isBetween(startMillis, System.currentTimeMillis());
    JsonNode compressed =
        Json.MAPPER.readTree(assertSuccess(quietRun + " --gzip --full-coverage")).get("total");
    assertThat(compressed.get("complete_count").asInt()).isPositive();
    assertThat(compressed.get("mean_row_count")).isEqualTo(plain.get("mean_row_count"));
    assertThat(compressed.get("mean_response_bytes").asDouble())
        .isLessThan(plain.get("mean_response_bytes").asDouble() / 2);
    assertThat(runCommand(quietRun + " --writes -1").err()).contains("--writes must be from 0");

    Files.move(directory.resolve("network/generated.json"), directory.resolve("manifest"));
    JsonNode fromFile = Json.MAPPER.readTree(assertSuccess(quietRun + " --audits 4"));
    assertThat(fromFile.at("/total/complete_count").asInt()).isPositive();
    assertThat(fromFile.at("/audit/required_row_count").asInt()).isPositive();
    Files.move(directory.resolve("manifest"), directory.resolve("network/generated.json"));

    // These runs start only if the first one has restored the mappings.
    ClusterFile.Peer lastPeer =
        ClusterFile.readFile(directory.resolve("state"))
            .getPeer(
                new GeneratedNetwork(NetworkSpec.readManifest(directory.resolve("network")))
                    .getPeerNames()
                    .getLast());
    String declaredOutage = " --outage " + lastPeer.name() + ",0,9000000000";
    PeerProcesses.findProcess(lastPeer).orElseThrow().destroyForcibly();
    String shortRun =
        "bench NETWORK --state STATE --seed 2 --rate 20 --warm-up 0 --duration 1 --edit-interval 0";
    assertThat(assertSuccess(shortRun)).contains("unexplained_partial (");
    assertThat(
            Json.MAPPER
                .readTree(assertSuccess(shortRun + declaredOutage + " --json"))
                .at("/total/partial_count")
                .asInt())
        .isPositive();

    // Another size expects other letters of the same mappings. A run starts only if those are
    // restored.
    assertSuccess("generate OTHER --peers 4 --size 90KB");
    Files.copy(
        directory.resolve("other/generated.json"),
        directory.resolve("network/generated.json"),
        StandardCopyOption.REPLACE_EXISTING);
    CommandResult altered = runCommand(shortRun);
    assertThat(altered.exitStatus()).isEqualTo(1);
    assertThat(altered.out()).contains("wrong (unexpected row)");
  }

  @Test
  void checksSnapshotsAgainstTheirDataVersionWhileAMemberIsLate() throws IOException {
    assertSuccess("generate NETWORK --peers 4 --size 100KB");
    assertSuccess(
        "cluster up NETWORK --state STATE --publish snapshot --jvm-option all=-XX:TieredStopAtLevel=1");
    String run =
        "bench NETWORK --state STATE --seed 1 --rate 20 --warm-up 0 --edit-interval 0 --timeout-ms 20000";

    JsonNode report =
        Json.MAPPER.readTree(
            assertSuccess(run + " --duration 4 --publish-interval 2 --late-share 0.25 --json"));

    assertThat(report.at("/publish_latency/count").asInt()).isPositive();
    assertThat(report.at("/total/complete_count").asInt()).isPositive();
    assertThat(report.at("/total/latency/max_ms").asDouble()).isGreaterThan(300);
    // The letters that the first run has published would be unexpected rows here.
    assertThat(assertSuccess(run + " --duration 1 --down-share 0.25").strip())
        .contains("down {")
        .containsPattern("p99_ms=[0-9.]+$");
  }

  @Test
  void postgresFdwAndTheCentralTableReturnTheGeneratedLetters() throws Exception {
    assertSuccess("generate NETWORK --peers 3 --size 100KB --no-data");
    try (DatabaseServer server = DatabaseServer.startServer(DatabaseServer.Engine.POSTGRESQL)) {
      int port = URI.create(server.getUrl("postgres").substring("jdbc:".length())).getPort();
      String run =
          "bench-fdw NETWORK --pool 2 --seed 1 --rate 20 --warm-up 0 --duration 1 --port " + port;
      String allComplete = ".*; [1-9]\\d* complete, 0 refused, 0 wrong";
      assertThat(assertSuccess(run)).containsPattern("postgres_fdw" + allComplete);
      assertThat(assertSuccess(run + " --central"))
          .containsPattern("central PostgreSQL" + allComplete);
    }
  }

  private String assertSuccess(String commandLine) {
    CommandResult result = runCommand(commandLine);
    assertThat(result.exitStatus()).as("%s", result).isZero();
    return result.out();
  }

  private CommandResult runCommand(String commandLine) {
    return CommandResult.runCommand(
        Stream.of(commandLine.split(" "))
            .map(
                word ->
                    word.matches("[A-Z]+")
                        ? directory.resolve(word.toLowerCase(Locale.ROOT))
                        : word)
            .toArray());
  }
}
