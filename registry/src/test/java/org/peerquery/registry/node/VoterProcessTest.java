package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.NO_VERSION;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.Registry;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.transport.Role;

/** Faults that need voters in processes of their own. */
class VoterProcessTest {
  private static final int PAUSE_TRIAL_COUNT = Integer.getInteger("pauseTrialCount", 1);
  private static final String FULL_DISK_OPTION =
      "-Dpeerquery.registry.diskReserveBytes=" + Long.MAX_VALUE / 2;

  @TempDir Path directory;
  private final Map<String, NodeProcess> processes = new TreeMap<>();

  @AfterEach
  void killProcesses() {
    processes.values().forEach(NodeProcess::close);
  }

  private void startProcesses(RegistryNetwork network, List<String> names) throws IOException {
    for (String name : names) {
      processes.put(name, new NodeProcess(network, name, "true"));
    }
  }

  /** Returns the voter that issues a fencing token, which only the leader does. */
  private String awaitLeader(RegistryNetwork network) {
    byte[] request =
        new ChangeRequest(1, false, new ChangeCommand.PublishLayout(RegistryNetwork.LAYOUT))
            .encodeRequest();
    List<String> leaders = new ArrayList<>();
    waitUntil(
        "a leader answers",
        () -> {
          Tasks.collectReplies(
                  processes.keySet(),
                  voter ->
                      network
                          .getTransport("jena")
                          .sendRequest(voter, Protocol.CHANGE, request, createDeadline())
                          .thenApply(ChangeReply::decodeReply))
              .forEach(
                  (voter, reply) -> {
                    if (reply instanceof ChangeReply.Retry retry
                        && retry.fencingToken() != ChangeRequest.NO_TOKEN) {
                      leaders.add(voter);
                    }
                  });
          return !leaders.isEmpty();
        });
    return leaders.getLast();
  }

  @Test
  void neverConfirmsStaleVersionAfterPauseOrKill() throws IOException, InterruptedException {
    List<String> voters = List.of("a", "b", "c");
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("jena")) {
      startProcesses(network, voters);
      long version = network.awaitConfirmation("jena");
      for (int trial = 0; trial < PAUSE_TRIAL_COUNT; trial++) {
        long versionBeforePause = network.putEdit("a", "jena", 2 * trial);
        voters.forEach(voter -> network.awaitVersion("jena", voter, versionBeforePause));
        NodeProcess leader = processes.get(awaitLeader(network));
        leader.sendSignal("STOP");
        assertThat(network.confirmVersion("jena")).isEqualTo(versionBeforePause);
        version = network.putEdit("a", "jena", 2 * trial + 1);

        leader.requestVersion();
        leader.sendSignal("CONT");
        assertThat(leader.readVersion())
            .as("the version at the resumed leader in trial " + trial)
            .isEqualTo(version);
      }

      killProcesses();
      startProcesses(network, voters);
      assertThat(network.awaitConfirmation("jena")).isEqualTo(version);
    }
  }

  @Test
  void refusesChangeOnFullDiskAndKeepsConfirming() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "jena").startNodes("jena")) {
      processes.put("voter", new NodeProcess(network, "voter", "true", FULL_DISK_OPTION));
      network.awaitConfirmation("jena");
      assertThatThrownBy(() -> network.putEdit("voter", "jena", 0))
          .hasMessageContaining("is full; the change was not saved");
      assertThat(network.confirmVersion("jena")).isEqualTo(1);
    }
  }

  @Test
  void leavingVoterIsReplacedByNoMemberWithAFullDisk() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "bonn jena").startNodes("voter jena")) {
      processes.put("bonn", new NodeProcess(network, "bonn", "true", FULL_DISK_OPTION));
      network.awaitConfirmation("jena");
      waitUntil(
          "bonn answers",
          () -> network.readStatus("voter", "bonn").handle((_, failure) -> failure == null).join());
      network.getNode("voter").removePeer("voter", RemovalMode.DELETE, createDeadline()).join();
      assertThat(network.listVoters("jena")).containsExactly("jena");
    }
  }

  @Test
  void newVoterThatCannotStoreTheLogLosesItsRole() throws IOException {
    System.setProperty(RoleKeeper.DELAY_PROPERTY, "4");
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "bonn jena").startNodes("voter jena")) {
      network.putLargeEdits("voter", "jena", 4);
      // The disk has free space, but a write fails once its file exceeds 4 MiB.
      processes.put("bonn", new NodeProcess(network, "bonn", "ulimit -f 8192"));
      waitUntil(
          "bonn answers",
          () -> network.readStatus("voter", "bonn").handle((_, failure) -> failure == null).join());
      var grant =
          network.getNode("voter").setRole("bonn", Role.VOTER, true, Deadline.afterMillis(3_000));
      waitUntil("bonn has the role", () -> network.listVoters("voter").contains("bonn"));
      assertThatThrownBy(grant::join).hasCauseInstanceOf(PeerQueryException.class);
      waitUntil("bonn has lost the role", () -> !network.listVoters("voter").contains("bonn"));
    } finally {
      System.clearProperty(RoleKeeper.DELAY_PROPERTY);
    }
  }

  @Test
  void refusesChangeOnlyWhileMajorityLacksSpace() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a jena")) {
      for (String voter : List.of("b", "c")) {
        processes.put(voter, new NodeProcess(network, voter, "true", FULL_DISK_OPTION));
      }
      List.of("a", "b", "c").forEach(voter -> network.awaitVersion("jena", voter, 1));
      assertThatThrownBy(() -> network.putEdit("a", "jena", 0))
          .hasMessageContaining("[b, c] is full; the change was not saved");
      assertThat(network.confirmVersion("jena")).isEqualTo(1);

      // A leader without space stays, so that it has to hand over.
      String follower = "b".equals(network.getNode("a").getStatus().leader()) ? "c" : "b";
      processes.remove(follower).close();
      network.startNodes(follower).awaitVersion(follower, 1);
      assertThat(network.putEdit("a", "jena", 0)).isEqualTo(2);
    }
  }

  @Test
  void losesNothingWhenWriteFailsHalfway() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "jena").startNodes("jena")) {
      // The limit, in blocks of 512 bytes, leaves room for the native libraries that Netty unpacks.
      processes.put("voter", new NodeProcess(network, "voter", "ulimit -f 8192"));
      network.awaitConfirmation("jena");
      Registry jena = network.getNode("jena");
      String sql =
          RegistryNetwork.createSql("voter", "jena", "l.title")
              + ("\n-- " + "x".repeat(1_000)).repeat(200);
      long version = network.putEdit("voter", "jena", 0);
      for (int editIndex = 0;
          Files.size(network.resolveLog("voter")) + sql.length() < 8_192 * 512;
          editIndex++) {
        version =
            jena.putMapping("large", sql + editIndex, NO_VERSION, createDeadline())
                .join()
                .version();
      }

      RegistryNetwork.assertFails(
          jena.putMapping("large", sql, NO_VERSION, Deadline.afterMillis(1_500)),
          ErrorCode.OUTCOME_UNKNOWN);
      assertThat(network.confirmVersion("jena")).isEqualTo(version);
      killProcesses();
      assertThat(network.startNodes("voter").putEdit("voter", "jena", 1)).isEqualTo(version + 1);
    }
  }
}
