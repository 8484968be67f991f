package org.peerquery.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.storage.DatabaseServer;
import org.peerquery.storage.DatabaseServer.Engine;

/**
 * Records real processes under seeded faults, with all roles and all engines. The load of other
 * tests would be an unrecorded fault, so bin/check runs this class after them.
 */
@Tag("exclusive")
class RecordedRunTest {
  private static final long SEED = 1;

  /** With fewer cores, the peers' cold JVMs overload the machine, which no history records. */
  private static final int MIN_CORE_COUNT_FOR_CAUSES = 16;

  /** The defaults of {@code history verify}, with the clock skew of one host. */
  private static final Verifier.Tolerances TOLERANCES =
      new Verifier.Tolerances(
          Duration.ofMillis(1),
          Duration.ofMillis(250),
          Duration.ofSeconds(2),
          Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT_FOR_CAUSES);

  @Test
  void keepsAllPromisesUnderFaults(@TempDir Path directory) throws Exception {
    Path history = directory.resolve("history");
    Path state = directory.resolve("state");
    try (DatabaseServer postgres = DatabaseServer.startServer(Engine.POSTGRESQL);
        DatabaseServer mariadb = DatabaseServer.startServer(Engine.MARIADB);
        TestCluster _ =
            TestCluster.startCluster(
                CheckNetwork.createNetwork(
                    directory.resolve("network"),
                    history,
                    6,
                    SEED,
                    List.of(
                        postgres.getUrl("postgres") + "?user=postgres",
                        mariadb.getUrl("mysql") + "?user=root&sslMode=disable")),
                state,
                new RoleCounts(3, 1, 1))) {
      Recorder.recordHistory(
          state,
          history,
          Duration.ofSeconds(20),
          new Recorder.Rates(15, 4, 1, 0.4, 0, 0, 0, 1, 0, 0, 0),
          Recorder.DEFAULT_QUERY_TIMEOUT_MILLIS,
          SEED);
      Auditor.auditCluster(state, history);
      Recorder.recordHistory(
          state,
          history,
          Duration.ofSeconds(3),
          new Recorder.Rates(15, 0, 1, 0, 4, 4, 5, 0, 0, 0, 0),
          Recorder.DEFAULT_QUERY_TIMEOUT_MILLIS,
          SEED);
      Auditor.auditCluster(state, history);
    }
    Verifier.Report report = Verifier.verifyHistory(history, TOLERANCES);
    System.out.println("seed " + SEED + ": " + report.counts());
    assertThat(report.violations()).isEmpty();
    assertThat(report.counts()).containsKeys("Answer complete", "Delete status 200");
    assertThat(History.readOperations(history))
        .filteredOn(operation -> operation.request() instanceof Request.Edit)
        .isNotEmpty()
        .noneMatch(edit -> edit.response().body().contains("round_trip"));
    assertThat(report.counts()).doesNotContainKey("Failed write, cause: none");
    assertThat(report.counts().keySet())
        .anyMatch(name -> name.startsWith("SetRole") && name.endsWith("status 200"))
        .anyMatch(name -> name.startsWith("Maintain") && name.endsWith("status 200"))
        .anyMatch(name -> name.startsWith("Fault") && !name.equals("Fault start"));
  }

  @Test
  void keepsAllPromisesOfSnapshotsUnderFaults(@TempDir Path directory) throws Exception {
    Path history = directory.resolve("history");
    Path state = directory.resolve("state");
    NetworkDirectory network =
        CheckNetwork.createNetwork(directory.resolve("network"), history, 5, SEED, List.of());
    CheckNetwork.addSnapshots(network.root(), history, 5);
    try (TestCluster _ = TestCluster.startCluster(network, state, new RoleCounts(3, 1, 1))) {
      Recorder.recordHistory(
          state,
          history,
          Duration.ofSeconds(12),
          new Recorder.Rates(10, 2, 0.2, 0, 0, 0, 0, 0, 0, 2, 1),
          Recorder.DEFAULT_QUERY_TIMEOUT_MILLIS,
          SEED);
      Auditor.auditCluster(state, history);
    }
    Verifier.Report report = Verifier.verifyHistory(history, TOLERANCES);
    System.out.println("seed " + SEED + ": " + report.counts());
    assertThat(report.violations()).isEmpty();
    assertThat(report.counts())
        .containsKeys("Answer from the snapshot of one known publish", "Publish status 200");
  }
}
