package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;

/** Each test begins with a stopped loopback cluster and a copy of its state directory. */
class CopiedClusterTest {
  @TempDir Path directory;
  private TestCluster original;
  private Path copy;

  @BeforeEach
  void copyCluster() throws Exception {
    copy = directory.resolve("copy");
    original =
        TestCluster.startCluster(
            DemoNetwork.createNetwork(directory.resolve("network")),
            directory.resolve("state"),
            new RoleCounts(1, 0, 0));
    stopCluster(original.getStateDirectory());
    copyTree(original.getStateDirectory(), copy);
  }

  @AfterEach
  void stopClusters() {
    stopCluster(copy);
    if (original != null) {
      original.close();
    }
  }

  @Test
  void copyThatHasRunStartsOnlyWithoutTheOriginal() throws Exception {
    assertThat(startPeer("prague", copy).exitStatus()).isZero();
    stopCluster(copy);
    original.startPeer("bonn");

    assertThat(startPeer("prague", copy).err()).contains("delete " + copy.resolve("copied"));

    stopCluster(original.getStateDirectory());
    assertThat(startPeer("prague", copy).exitStatus()).isZero();
  }

  @Test
  void copyJoinsNoPeerToTheRunningOriginal() throws Exception {
    original.startAll();
    Path peers = original.getNetwork().root().resolve("peers");
    copyTree(peers.resolve("prague"), peers.resolve("staging"));

    assertThat(startPeer("staging", copy).err()).contains("may be a copy");
  }

  @Test
  void originalDoesNotStartBesideItsRunningCopy() {
    startPeer("prague", copy);

    assertThat(startPeer("bonn", original.getStateDirectory()).exitStatus()).isNotZero();
  }

  @Test
  void originalDoesNotStartBesideItsPausedCopy() throws IOException {
    startPeer("prague", copy);
    ProcessHandle process =
        PeerProcesses.findProcess(ClusterFile.readFile(copy).getPeer("prague")).orElseThrow();
    PeerProcesses.sendSignal(process, "STOP");
    try {
      assertThat(startPeer("bonn", original.getStateDirectory()).err())
          .contains("a copy of peer 'prague'");
    } finally {
      PeerProcesses.sendSignal(process, "CONT");
    }
  }

  static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  private static CommandResult startPeer(String name, Path stateDirectory) {
    return runCommand("cluster", "start", name, "--state", stateDirectory);
  }

  private static void stopCluster(Path stateDirectory) {
    runCommand("cluster", "down", "--state", stateDirectory);
  }
}
