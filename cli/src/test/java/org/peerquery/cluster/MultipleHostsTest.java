package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandResult.runCommand;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.TestPorts;
import org.peerquery.cli.CommandResult;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.security.CertificateAuthority;
import org.peerquery.security.Identity;

/** Two loopback addresses stand for two hosts, each with its own copy of the state directory. */
class MultipleHostsTest {
  @TempDir Path directory;

  @Test
  void startIsRefusedInADirectoryThatBelongsToNoHost() throws Exception {
    NetworkDirectory network = createTwoPeerNetwork();
    Path state = directory.resolve("state");
    Path hosts =
        Files.writeString(directory.resolve("hosts"), "127.0.0.1\n" + findExternalAddress() + "\n");
    runCommand(
        "cluster",
        "init",
        network.root(),
        "--state",
        state,
        "--hosts",
        hosts,
        "--base-port",
        TestPorts.allocatePorts(4));
    try (TestCluster cluster = new TestCluster(network, state)) {
      assertThat(runCommand("cluster", "start", "bonn", "--state", state).err())
          .contains("cluster up --host");
      assertThat(cluster.getPeer("bonn").pid()).isNull();
    }
  }

  @Test
  void hostsSaveLayoutsAndMappingsThatInitCouldNotRead() throws Exception {
    NetworkDirectory network = createTwoPeerNetwork();
    Path first = directory.resolve("first");
    Path second = directory.resolve("second");
    Path database = network.root().resolve("peers/weimar/catalog.db");
    Path moved = Files.move(database, directory.resolve("moved.db"));
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1\n127.0.0.2\n");
    Path mappingFile = network.mappingFiles().get("weimar_to_bonn");
    String mappingSql = Files.readString(mappingFile);
    Files.writeString(
        mappingFile, "INSERT INTO bonn.document (title) SELECT misspelled FROM weimar.letter");
    CommandResult init =
        runCommand(
            "cluster",
            "init",
            network.root(),
            "--state",
            first,
            "--hosts",
            hosts,
            "--base-port",
            TestPorts.allocatePorts(4));
    assertThat(init.err()).contains("on all hosts at the same time");
    assertThat(
            new ProcessBuilder("cp", "-Rp", first.toString(), second.toString()).start().waitFor())
        .isZero();
    Files.move(moved, database);
    Files.writeString(mappingFile, mappingSql);

    try (TestCluster firstHost = new TestCluster(network, first);
        TestCluster secondHost = new TestCluster(network, second)) {
      List<CommandResult> results =
          Parallel.mapAll(
              List.of(1, 2),
              2,
              host ->
                  runCommand(
                      "cluster",
                      "up",
                      network.root(),
                      "--state",
                      host == 1 ? first : second,
                      "--host",
                      "127.0.0." + host));
      assertThat(results).allMatch(result -> result.exitStatus() == 0);
      assertThat(firstHost.getPeer("weimar").pid()).isNull();
      assertThat(secondHost.getPeer("weimar").stateDir()).startsWith(second.toString());
      assertThat(
              firstHost
                  .runQuery("bonn", DemoNetwork.QUERY, List.of(DemoNetwork.PERSON))
                  .path("sources")
                  .toString())
          .isEqualTo("[[\"weimar\"],[\"bonn\"]]");
      assertThat(runCommand("cluster", "start", "weimar", "--state", first).err())
          .contains("belongs to host 127.0.0.2");

      // A reinstalled host gets its files from another one.
      firstHost.getClient("bonn").requestJson("DELETE", "/v1/mappings/weimar_to_bonn", "");
      Files.copy(
          new ClusterDirectory(second).getPendingMappingsFile("bonn"),
          new ClusterDirectory(first).getPendingMappingsFile("bonn"));
      assertThat(
              runCommand("cluster", "up", network.root(), "--state", first, "--host", "127.0.0.1")
                  .exitStatus())
          .isZero();
      assertThat(firstHost.getClient("bonn").getJson("/v1/network").path("mappings")).isEmpty();
    }
  }

  @Test
  @Timeout(120)
  void upTrustsTheOwnCertificateOfAPeerOrNamesItsMismatch() throws Exception {
    NetworkDirectory network = createTwoPeerNetwork();
    Path state = directory.resolve("state");
    // A loopback address would have no TLS.
    String host = findExternalAddress();
    Path hosts = Files.writeString(directory.resolve("hosts"), host + "\n");
    assertThat(
            runCommand(
                    "cluster",
                    "init",
                    network.root(),
                    "--state",
                    state,
                    "--hosts",
                    hosts,
                    "--base-port",
                    TestPorts.allocatePorts(4))
                .exitStatus())
        .isZero();

    try (TestCluster _ = new TestCluster(network, state)) {
      writeCertificate(state.resolve("peers/weimar"), "archive.example");
      assertThat(
              runCommand("cluster", "up", network.root(), "--state", state, "--host", host).err())
          .contains("https-chain.pem", "must be valid for " + host);

      writeCertificate(state.resolve("peers/weimar"), host);
      CommandResult result =
          runCommand("cluster", "up", network.root(), "--state", state, "--host", host);
      assertThat(result.exitStatus()).as(result.err()).isZero();
    }
  }

  private static String findExternalAddress() throws IOException {
    return NetworkInterface.networkInterfaces()
        .flatMap(NetworkInterface::inetAddresses)
        .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
        .map(InetAddress::getHostAddress)
        .findFirst()
        .orElseGet(() -> Assumptions.abort("this machine has only loopback addresses"));
  }

  private static void writeCertificate(Path peerState, String host) throws IOException {
    Identity identity = new CertificateAuthority().issueServerIdentity("weimar", List.of(host));
    Files.writeString(peerState.resolve("https-chain.pem"), identity.formatCertificate());
    identity.saveFile(peerState.resolve("https-key.pem"));
  }

  private NetworkDirectory createTwoPeerNetwork() throws IOException {
    Path demo = DemoNetwork.createNetwork(directory.resolve("demo")).root();
    for (String part : List.of("peers/bonn", "peers/weimar", "mappings/weimar_to_bonn.sql")) {
      Path destination = directory.resolve("network").resolve(part);
      Files.createDirectories(destination.getParent());
      Files.move(demo.resolve(part), destination);
    }
    return NetworkDirectory.scanDirectory(directory.resolve("network"));
  }
}
