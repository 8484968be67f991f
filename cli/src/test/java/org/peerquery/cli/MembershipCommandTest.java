package org.peerquery.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.cluster.DemoNetwork;
import org.peerquery.dispatch.DispatchMode;
import org.peerquery.reference.NetworkDirectory;
import org.peerquery.registry.node.RegistryNetwork;
import org.peerquery.server.Peer;
import org.peerquery.server.PeerSettings;
import org.peerquery.server.StateDirectory;

/** Takes a network from its first member through a join and a change of voter to a recovery. */
class MembershipCommandTest {
  @TempDir Path directory;

  private CommandResult createState(String command, String argument, String name) {
    return runCommand(
        "peer",
        command,
        argument,
        "--state",
        directory.resolve(name),
        "--host",
        "127.0.0.1",
        "--port",
        RegistryNetwork.findFreePort(),
        "--http-port",
        RegistryNetwork.findFreePort());
  }

  private CommandResult callPeer(String name, String tokenFile, String arguments)
      throws IOException {
    StateDirectory state = new StateDirectory(directory.resolve(name));
    String token = Files.readString(state.path().resolve(tokenFile)).strip();
    return runCommand(
        (Object[])
            ("peer " + arguments + " --url " + state.readSettings().getUrl() + " --token " + token)
                .split(" "));
  }

  private Peer startPeer(String name, Path configFile) throws IOException {
    return new Peer(new StateDirectory(directory.resolve(name)), configFile, DispatchMode.AUTO);
  }

  @Test
  void refusesToReplaceTheKeyOfTheOnlyVoter() throws Exception {
    NetworkDirectory demo = DemoNetwork.createNetwork(directory.resolve("demo"));
    assertThat(createState("create", "bonn", "bonn").exitStatus()).isZero();
    try (Peer _ = startPeer("bonn", demo.getPeerConfigFile(DemoNetwork.ASKING_PEER))) {
      assertThat(callPeer("bonn", "admin.token", "invite bonn --replace-key").err())
          .contains("peer replace-voter bonn");
    }
  }

  @Test
  void createNamesTheConfigFileBesideTheStateDirectory() throws Exception {
    assertThat(createState("create", "bonn", "bonn").out()).contains("--config peer.yaml'");
    Path configFile = Files.createFile(directory.resolve("peer.yaml"));
    assertThat(createState("create", "jena", "jena").out())
        .contains("--config " + configFile + "'");
  }

  @Test
  void invitesJoinsReplacesExpelsAndRecovers() throws Exception {
    NetworkDirectory demo = DemoNetwork.createNetwork(directory.resolve("demo"));
    Path configFile = demo.getPeerConfigFile(DemoNetwork.ASKING_PEER);
    assertThat(createState("create", "bonn", "bonn").exitStatus()).isZero();
    try (Peer _ = startPeer("bonn", configFile)) {
      assertThat(callPeer("bonn", "query.token", "invite jena").err()).contains("forbidden");
      assertThat(callPeer("bonn", "admin.token", "invite Jena").err())
          .contains("peer name 'Jena' is invalid");
      String revokedInvitation = callPeer("bonn", "admin.token", "invite ulm").out();
      String id =
          callPeer("bonn", "admin.token", "invitation list")
              .out()
              .replaceFirst("(?s).*([0-9a-f]{16}).*ulm.*", "$1");
      assertThat(callPeer("bonn", "admin.token", "invitation revoke " + id).out())
          .contains(id + " is revoked");
      assertThat(callPeer("bonn", "admin.token", "invitation list").out()).doesNotContain("ulm");
      String invitation = callPeer("bonn", "admin.token", "invite jena").out();
      Path invitationFile = Files.writeString(directory.resolve("invitation"), invitation);
      assertThat(createState("join", invitationFile.toString(), "jena").out())
          .startsWith("joined as jena");
      StateDirectory joined = new StateDirectory(directory.resolve("jena"));
      PeerSettings original = joined.readSettings();
      PeerSettings edited =
          original
              .withListenPort(RegistryNetwork.findFreePort())
              .withPostgresPort(RegistryNetwork.findFreePort());
      joined.writeSettings(edited);
      assertThat(
              runCommand(
                      "peer", "join", invitation, "--state", joined.path(), "--host", "127.0.0.1")
                  .out())
          .startsWith("joined as jena");
      assertThat(joined.readSettings()).isEqualTo(edited);
      assertThat(createState("join", revokedInvitation, "jena").exitStatus()).isNotZero();
      assertThat(joined.readSettings()).isEqualTo(edited);
      joined.writeSettings(original);
      assertThat(createState("join", invitation, "copy").err()).contains("the invitation is used");

      assertThat(callPeer("bonn", "../jena/admin.token", "list").err())
          .contains("each peer has its own");
      try (Peer _ = startPeer("jena", configFile)) {
        assertThat(callPeer("jena", "admin.token", "expel bonn").err()).contains("is not a voter");
        assertThat(callPeer("bonn", "admin.token", "role grant relay jena").out())
            .startsWith("jena is a relay");
        assertThat(callPeer("bonn", "admin.token", "replace-voter bonn jena").out())
            .contains("jena is a voter", "bonn is not a voter");
        assertThat(callPeer("jena", "admin.token", "expel bonn").out()).startsWith("removed bonn");
        assertThat(callPeer("jena", "query.token", "list").out())
            .contains("jena", "voter, relay")
            .doesNotContain("bonn");
        assertThat(
                runCommand(
                        "peer",
                        "recover",
                        "--state",
                        directory.resolve("jena"),
                        "--accept-data-loss")
                    .exitStatus())
            .isEqualTo(Main.EXIT_ERROR);
      }
    }

    assertThat(runCommand("peer", "recover", "--state", directory.resolve("jena")).out())
        .containsPattern("reached term \\d+, index \\d+ \\(version \\d+\\)");
    assertThat(runCommand("peer", "recover", "--state", directory.resolve("bonn")).err())
        .contains("raft.log is missing");
    assertThat(
            runCommand(
                    "peer", "recover", "--state", directory.resolve("jena"), "--accept-data-loss")
                .out())
        .startsWith("jena is the only voter");
  }

  @Test
  @ExpectedToFail("any registry directory counts as a membership, even without its members file")
  void interruptedCreateCanBeRepeated() throws IOException {
    assertThat(createState("create", "bonn", "bonn").exitStatus()).isZero();
    // The command writes these files after the log.
    Files.delete(directory.resolve("bonn/registry/members"));
    Files.delete(directory.resolve("bonn/location"));

    CommandResult repetition = createState("create", "bonn", "bonn");
    assertThat(repetition.exitStatus()).as(repetition.err()).isZero();
  }
}
