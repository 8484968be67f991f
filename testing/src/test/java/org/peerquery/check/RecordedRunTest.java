package org.peerquery.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cluster.RoleCounts;
import org.peerquery.cluster.TestCluster;

/** Records real processes under seeded faults, with voters, a relay and a coordinator. */
class RecordedRunTest {
  private static final long SEED = 1;

  /** Cold JVMs on two shared cores meet no deadline, so only a hang counts as late. */
  private static final Duration DEADLINE_SLACK = Duration.ofSeconds(10);

  @Test
  void keepsAllPromisesUnderFaults(@TempDir Path directory) throws Exception {
    Path history = directory.resolve("history");
    Path state = directory.resolve("state");
    try (TestCluster _ =
        TestCluster.startCluster(
            CheckNetwork.createNetwork(directory.resolve("network"), history, 6, SEED),
            state,
            new RoleCounts(3, 1, 1))) {
      Recorder.recordHistory(
          state,
          history,
          Duration.ofSeconds(20),
          new Recorder.Rates(15, 4, 1, 0.4, 0, 0, 0),
          Recorder.DEFAULT_QUERY_TIMEOUT_MILLIS,
          SEED);
      Auditor.auditCluster(state, history);
      Recorder.recordHistory(
          state,
          history,
          Duration.ofSeconds(3),
          new Recorder.Rates(15, 0, 1, 0, 4, 4, 5),
          Recorder.DEFAULT_QUERY_TIMEOUT_MILLIS,
          SEED);
      Auditor.auditCluster(state, history);
    }
    Verifier.Report report = Verifier.verifyHistory(history, Duration.ofMillis(1), DEADLINE_SLACK);
    System.out.println("seed " + SEED + ": " + report.counts());
    assertThat(report.violations()).isEmpty();
    assertThat(report.counts()).containsKeys("Answer complete", "Delete status 200");
    assertThat(report.counts().keySet())
        .anyMatch(name -> name.startsWith("SetRole") && name.endsWith("status 200"))
        .anyMatch(name -> name.startsWith("Fault") && !name.equals("Fault start"));
  }
}
