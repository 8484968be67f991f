package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.peerquery.TestPorts;
import org.peerquery.reference.NetworkDirectory;

/** Runs the build that {@code bin/previous-release} prints. See docs/wire-format.md. */
final class PreviousRelease {
  /** The environment variable with that build's directory. */
  static final String VARIABLE = "PEERQUERY_PREVIOUS_RELEASE";

  private PreviousRelease() {}

  /** Copies that release's own demo, since the current one has settings that it refuses. */
  static NetworkDirectory createDemoNetwork(Path destination) throws IOException {
    DemoNetwork.copyWithCatalogs(Path.of(System.getenv(VARIABLE), "examples", "demo"), destination);
    return NetworkDirectory.scanDirectory(destination);
  }

  /** Runs {@code cluster up} with {@code options}, which are separated by spaces. */
  static void startCluster(TestCluster cluster, String options) throws Exception {
    Path log = cluster.getStateDirectory().resolveSibling("cluster-up.log");
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getenv(VARIABLE) + "/bin/peerquery",
            "cluster",
            "up",
            cluster.getNetwork().root().toString(),
            "--state=" + cluster.getStateDirectory(),
            "--base-port="
                + TestPorts.allocatePorts(2 * cluster.getNetwork().peerConfigFiles().size()));
    TestCluster.JVM_OPTIONS.forEach(option -> builder.command().add("--jvm-option=" + option));
    builder.command().addAll(List.of(options.split(" ")));
    int exitStatus =
        builder.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor();
    assertThat(exitStatus).as(Files.readString(log)).isZero();
  }
}
