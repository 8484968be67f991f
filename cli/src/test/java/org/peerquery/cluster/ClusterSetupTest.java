package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.cli.CommandResult.runCommand;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/** Covers what the cluster commands decide and refuse before they start a process. */
class ClusterSetupTest {
  @TempDir Path directory;

  @Test
  void givesRolesToDifferentMembers() {
    List<Set<Role>> roles = RoleCounts.AUTOMATIC.assignRoles(createMembers(800), 1000);
    assertThat(roles).allMatch(memberRoles -> memberRoles.size() <= 1);
    assertThat(
            roles.stream()
                .flatMap(Set::stream)
                .collect(Collectors.groupingBy(role -> role, Collectors.counting())))
        .isEqualTo(Map.of(Role.VOTER, 5L, Role.RELAY, 28L, Role.COORDINATOR, 80L));
    assertThat(RoleCounts.AUTOMATIC.assignRoles(createMembers(2), 1000))
        .containsExactly(Set.of(Role.VOTER), Set.of());
    assertThatThrownBy(() -> new RoleCounts(0, null, null).assignRoles(createMembers(9), 1000))
        .hasMessageContaining("--voters is 0");
  }

  @Test
  void limitsRelaysByMemberCountOnlyOnSharedHosts() {
    assertThat(RoleCounts.AUTOMATIC.assignRoles(createMembers(100), 1))
        .filteredOn(roles -> roles.contains(Role.RELAY))
        .hasSize(2);
    assertThat(RoleCounts.AUTOMATIC.assignRoles(createMembers(100), 100))
        .filteredOn(roles -> roles.contains(Role.RELAY))
        .hasSize(10);
  }

  @Test
  void readsHostsFileAsEditorsSaveIt() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("hosts"), "\uFEFFOne.example\r\n\r\n# spare\r\n two.example \r\n");
    assertThat(HostsFile.readHosts(file)).containsExactly("one.example", "two.example");
    Files.writeString(file, "one.example\ntwo.example, three.example\n");
    assertThatThrownBy(() -> HostsFile.readHosts(file)).hasMessageContaining("line 2");
  }

  @Test
  void initSpreadsPeersOverHostsWithHttpsAndPrivateSecrets() throws IOException {
    Path state = directory.resolve("state");
    Object[] command = {
      "cluster",
      "init",
      createNetwork().root(),
      "--state",
      state,
      "--base-port",
      9000,
      "--hosts",
      Files.writeString(directory.resolve("hosts"), "one.example\ntwo.example\n")
    };
    assertThat(runCommand(command).exitStatus()).isZero();
    ClusterFile cluster = ClusterFile.readFile(state);
    assertThat(cluster.peers())
        .extracting(ClusterFile.Peer::url)
        .startsWith(
            "https://one.example:9000", "https://two.example:9002", "https://one.example:9004");
    try (Stream<Path> files = Files.walk(state)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        if (content.contains("PRIVATE KEY")
            || content.contains(cluster.peers().getFirst().adminToken())) {
          assertThat(Files.getPosixFilePermissions(file))
              .as("%s", file)
              .allMatch(permission -> permission.name().startsWith("OWNER"));
        }
      }
    }
    assertThat(runCommand(command).err()).contains("already holds a cluster");
    assertThat(runCommand("cluster", "up", directory.resolve("network"), "--state", state).err())
        .contains("--host must name", "two.example");
  }

  @Test
  void upRefusesInvalidMappingAndLeavesNoCluster() throws IOException {
    NetworkDirectory network = createNetwork();
    Files.writeString(
        network.root().resolve("mappings/faulty.sql"),
        "INSERT INTO bonn.creator (name)\nSELECT b.missing FROM jena.brief b;");
    CommandResult result =
        runCommand("cluster", "up", network.root(), "--state", directory.resolve("state"));
    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.err()).contains("faulty", "line 2", "missing");
    assertThat(directory.resolve("state/cluster.json")).doesNotExist();
  }

  @Test
  void initKeepsTheLogsOfADirectoryWithoutClusterFile() throws IOException {
    Path state = directory.resolve("state");
    ClusterInitializer initializer =
        new ClusterInitializer(createNetwork(), state, RoleCounts.AUTOMATIC);
    initializer.initializeLoopback(null);
    Path log = Files.writeString(state.resolve("peers/bonn/registry/raft.log"), "later changes");
    for (String lost : List.of("cluster.json", "ca.pem", "credentials")) {
      DemoNetwork.deleteTree(state.resolve(lost));
      assertThatThrownBy(() -> initializer.initializeLoopback(null))
          .hasMessageContaining("has no cluster.json");
    }
    Files.delete(log.resolveSibling("members"));
    assertThat(
            runCommand(
                    "peer",
                    "create",
                    "bonn",
                    "--host",
                    "127.0.0.1",
                    "--state",
                    state.resolve("peers/bonn"))
                .err())
        .contains("already belongs to a network");
    assertThat(log).hasContent("later changes");
  }

  @Test
  void initKeepsAnExistingCaFile() throws IOException {
    Path file = Files.writeString(directory.resolve("ca.pem"), "keep");
    ClusterInitializer initializer =
        new ClusterInitializer(createNetwork(), directory, RoleCounts.AUTOMATIC);
    assertThatThrownBy(() -> initializer.initializeLoopback(null)).hasMessageContaining("ca.pem");
    assertThat(file).hasContent("keep");
  }

  @Test
  void upWithAnotherNetworkOrAnInvalidJvmOptionKeepsTheClusterFile() throws IOException {
    Path state = directory.resolve("state");
    NetworkDirectory network = createNetwork();
    ClusterFile initial =
        new ClusterInitializer(network, state, RoleCounts.AUTOMATIC).initializeLoopback(null);
    Path otherNetwork = directory.resolve("other");
    Files.writeString(
        Files.createDirectories(otherNetwork.resolve("peers/graz")).resolve("peer.yaml"),
        "tables: all\n");
    assertThat(runCommand("cluster", "up", otherNetwork, "--state", state).err())
        .contains("has no peer.yaml");
    assertThat(ClusterFile.readFile(state)).isEqualTo(initial);
    assertThat(
            runCommand(
                    "cluster",
                    "up",
                    network.root(),
                    "--state",
                    state,
                    "--jvm-option",
                    "all=-XX:Misspelled")
                .err())
        .contains("Misspelled");
    assertThat(ClusterFile.readFile(state)).isEqualTo(initial);
  }

  @Test
  void refusedUpKeepsTheClusterFile() throws IOException {
    Path state = directory.resolve("state");
    NetworkDirectory network = createNetwork();
    ClusterFile initial =
        new ClusterInitializer(network, state, RoleCounts.AUTOMATIC).initializeLoopback(null);
    assertThat(
            runCommand("cluster", "up", network.root(), "--state", state, "--host", "other").err())
        .contains("--host must name");
    assertThat(ClusterFile.readFile(state)).isEqualTo(initial);
  }

  @Test
  void refusedInitWritesNoFile() throws IOException {
    Path root = createNetwork().root();
    Files.writeString(
        root.resolve("mappings/faulty.sql"),
        "INSERT INTO bonn.creator (name) SELECT b.missing FROM jena.brief b;");
    assertThat(runCommand("cluster", "up", root, "--state", directory.resolve("state")).err())
        .contains("faulty");
    assertThat(directory.resolve("state")).doesNotExist();
  }

  @Test
  void upNamesPortThatIsInUse() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(
              runCommand(
                      "cluster",
                      "up",
                      createNetwork().root(),
                      "--state",
                      directory.resolve("state"),
                      "--base-port",
                      socket.getLocalPort())
                  .err())
          .contains("port " + socket.getLocalPort() + " is in use");
    }
  }

  @Test
  void downIgnoresReusedPid() throws Exception {
    Path state = directory.resolve("state");
    ClusterFile cluster =
        new ClusterInitializer(createNetwork(), state, RoleCounts.AUTOMATIC)
            .initializeLoopback(null);
    Process unrelated = new ProcessBuilder("cat").start();
    try {
      ClusterFile.Peer peer = cluster.peers().getFirst();
      cluster
          .withPeers(List.of(peer.withProcess(unrelated.pid(), Path.of(peer.stateDir()))))
          .writeFile(state);
      assertThat(runCommand("cluster", "down", "--state", state).out()).contains("stopped 0 peers");
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroy();
    }
  }

  @Test
  void demoRefusesDirectoryWithOtherContent() throws IOException {
    Path file =
        Files.writeString(
            Files.createDirectory(directory.resolve("network")).resolve("notes"), "keep");
    assertThat(runCommand("demo", "--directory", directory).err()).contains("is not empty");
    assertThat(file).hasContent("keep");
  }

  private NetworkDirectory createNetwork() throws IOException {
    return DemoNetwork.createNetwork(directory.resolve("network"));
  }

  private static List<Member> createMembers(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Member("m" + index, "localhost", 1, Set.of(), "key"))
        .toList();
  }
}
