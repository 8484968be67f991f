package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.registry.Registry;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.voter.InitialLog;
import org.peerquery.registry.voter.UncommittedEntries;

/** Outages and restores in networks that are too small for witnesses. */
class OutageTest {
  @TempDir Path directory;

  @Test
  void votersResumeDespiteTornAppends() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c d e", "jena").startNodes("a b c d e jena")) {
      long version = network.putEdit("a", "jena", 0);
      network.stopNodes("a b c d e");
      network.awaitOutage("jena", "Voter 'e' does not answer");
      assertThatThrownBy(() -> network.putEdit("a", "jena", 1))
          .hasMessageContaining("the change was not saved: no majority");
      for (String voter : List.of("a", "b", "c")) {
        Files.writeString(
            network.resolveLog(voter),
            "\0".repeat(100) + "SELECT l.title",
            StandardOpenOption.APPEND);
      }

      assertThat(network.startNodes("a b c d e").awaitConfirmation("jena")).isEqualTo(version);
    }
  }

  @Test
  void movedVotersFindEachOther() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      long version = network.putEdit("a", "jena", 0);
      network.stopNodes("a b c");
      for (String voter : List.of("a", "b", "c")) {
        var _ = network.startAtNewAddress(voter);
      }

      assertThat(network.awaitConfirmation("jena")).isGreaterThanOrEqualTo(version);
      assertThat(network.putEdit("a", "jena", 1)).isGreaterThan(version);
    }
  }

  @Test
  void returningMemberFindsVotersThroughOtherMembers() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "founder", "bonn jena").startNodes("founder bonn")) {
      long version =
          network.getNode("founder").removePeer("founder", createDeadline()).join().version();
      network.stopNodes("founder");

      assertThat(network.startNodes("jena").awaitConfirmation("jena")).isEqualTo(version);
    }
  }

  @Test
  void reusedVersionIsNeverConfirmed() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "bonn jena").startNodes("voter bonn jena")) {
      network.backUpState("voter");
      long version = network.putEdit("bonn", "jena", 0);
      Registry jena = network.getNode("jena");
      assertThat(jena.getCurrentGraph(createDeadline()).join().version()).isEqualTo(version);
      network.stopNodes("voter bonn");
      network.restoreState("voter");
      network.startNodes("voter").awaitOutage("voter", "peer 'jena' has seen version " + version);

      network.stopNodes("voter");
      network.getCutLinks().addAll(List.of(List.of("voter", "jena"), List.of("jena", "voter")));
      network.deleteSeenVersions("bonn");
      network.startNodes("bonn voter").awaitConfirmation("bonn");
      assertThat(network.putEdit("jena", "bonn", 0)).isEqualTo(version);
      network.getCutLinks().clear();
      network.awaitOutage("jena", "saved version " + version + " twice");
      assertThatThrownBy(() -> network.putEdit("jena", "bonn", 1))
          .hasMessageContaining("the change was not saved");
      assertFails(jena.getCurrentGraph(createDeadline()), ErrorCode.VERSION_UNCONFIRMED);

      network.stopNodes("voter");
      long recoveredVersion = network.recoverNetwork("voter", true);
      assertThat(network.startNodes("voter").awaitConfirmation("jena")).isEqualTo(recoveredVersion);
      assertThat(jena.getCurrentGraph(createDeadline()).join().mappings())
          .containsOnlyKeys("jena_to_bonn");
    }
  }

  @Test
  void twoOldDisksWaitForTheFifthVoter() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a b c d e", "")) {
      network.backUpState("a");
      network.backUpState("b");
      network.startNodes("a b c d e").stopNodes("d e");
      long version = network.putEdit("b", "a", 0);
      network.stopNodes("a b c");
      network.restoreState("a");
      network.restoreState("b");
      network.startNodes("a b d e").awaitOutage("a", "it needs [c] to rule out an old disk");
      assertThat(network.startNodes("c").awaitConfirmation("a")).isEqualTo(version);
    }
  }

  @Test
  void fourVotersResumeOnCommandAndRepairOneOldDisk() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a b c d e", "")) {
      network.backUpState("a");
      network.startNodes("a b c d e").stopNodes("d e");
      long version = network.putEdit("b", "a", 0);
      network.stopNodes("a b c");
      network.restoreState("a");
      network.startNodes("a d");
      assertFails(network.getNode("a").resumeVoters(createDeadline()), ErrorCode.UNAVAILABLE);

      network.startNodes("b e").awaitOutage("a", "run 'peerquery peer resume'");
      assertThat(network.getNode("a").resumeVoters(createDeadline()).join()).hasSize(4);
      assertThat(network.awaitConfirmation("a")).isEqualTo(version);
      assertThat(network.putEdit("b", "a", 1)).isGreaterThan(version);
    }
  }

  @Test
  void soleVoterResumesOnCommandWhileAllOtherMembersAreDown() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a", "jena")) {
      long version = network.startNodes("a jena").putEdit("a", "jena", 0);
      network.stopNodes("a jena");
      network.startNodes("a").awaitOutage("a", "run 'peerquery peer resume'");

      assertThat(network.getNode("a").resumeVoters(createDeadline()).join()).containsExactly("a");
      assertThat(network.awaitConfirmation("a")).isEqualTo(version);
    }
  }

  @Test
  @ExpectedToFail("no running member differs from a history without that change")
  void resumptionOnAnOldDiskLosesNoChangeOfTheAbsentVoters() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a b c d e", "")) {
      network.backUpState("a");
      network.startNodes("a b c d e").stopNodes("d e");
      long version = network.putEdit("b", "a", 0);
      network.stopNodes("a b c");
      network.restoreState("a");
      network.startNodes("a d e");

      if (Tasks.awaitResultOrNull(network.getNode("a").resumeVoters(createDeadline())) != null) {
        assertThat(network.awaitConfirmation("a")).isEqualTo(version);
      }
    }
  }

  @Test
  @ExpectedToFail("no running member differs from a history without that change")
  void restoredSoleVoterConfirmsNoOldVersionWhileTheMembersThatSawItAreDown() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a", "jena halle")) {
      network.backUpState("a");
      long version = network.startNodes("a jena").putEdit("a", "jena", 0);
      network.stopNodes("a jena");
      network.restoreState("a");
      network.startNodes("a halle");

      for (Deadline deadline = Deadline.afterMillis(30_000); !deadline.isExpired(); ) {
        Long confirmed =
            Tasks.awaitResultOrNull(network.getNode("halle").confirmVersion(createDeadline()));
        assertThat(confirmed).isIn(null, version);
      }
    }
  }

  @Test
  void voterOfBareMajorityResumesAfterFailedWrite() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      List<String> followers = new ArrayList<>(List.of("a", "b", "c"));
      followers.remove(network.awaitLeader());
      network.stopNodes(followers.getLast());
      String follower = followers.getFirst();
      // A non-empty directory at the temporary file's path makes the next snapshot fail.
      Path blockingDirectory =
          Files.createDirectories(
              network.resolveLog(follower).resolveSibling("raft.log.tmp/entry"));
      for (int editIndex = 0; network.getNode(follower).getStatus().leader() != null; editIndex++) {
        String sql = RegistryNetwork.createSql("a", "jena", "l.title") + " -- " + editIndex;
        Tasks.awaitResultOrNull(
            network
                .getNode("jena")
                .putMapping(
                    "a_to_jena", sql, RegistryNetwork.NO_VERSION, Deadline.afterMillis(1_000)));
      }
      Files.delete(blockingDirectory);
      waitUntil(
          follower + " runs again", () -> network.getNode(follower).getStatus().leader() != null);
      network.awaitVersion(follower, network.putEdit("a", "jena", -1));
    }
  }

  @Test
  void recoveryRanksLogWithAcknowledgedChangeAboveLongerLogOfOlderTerm() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      long sharedVersion = network.putEdit("a", "jena", 0);
      List<String> voters = new ArrayList<>(List.of("a", "b", "c"));
      voters.forEach(voter -> network.awaitVersion(voter, sharedVersion));
      String deposed = network.awaitLeader();
      voters.remove(deposed);
      network.stopNodes(deposed);
      UncommittedEntries.appendVersions(network.resolveState(deposed), 20);
      long version = network.putEdit("b", "jena", 0);
      network.stopNodes(String.join(" ", voters));

      List<Long> older = readLogDescription(network.resolveState(deposed));
      List<Long> newer = readLogDescription(network.resolveState(voters.getFirst()));
      assertThat(newer.get(0)).as("term").isGreaterThan(older.get(0));
      assertThat(newer.get(1)).as("index").isLessThan(older.get(1));
      assertThat(newer.get(2)).as("version").isEqualTo(version).isLessThan(older.get(2));

      network.recoverNetwork(voters.getFirst(), true);
      network.startNodes("a b c").awaitConfirmation("jena");
      assertThat(network.getNode("jena").getCurrentGraph(createDeadline()).join().mappings())
          .containsOnlyKeys("a_to_jena", "b_to_jena");
      waitUntil(
          deposed + " has retired its log",
          () -> Files.exists(network.resolveLog(deposed).resolveSibling("raft.log.retired")));
    }
  }

  /** Returns the term, the index and the version that {@code peer recover} prints. */
  private static List<Long> readLogDescription(Path stateDirectory) throws IOException {
    String description = InitialLog.describeLog(stateDirectory);
    assertThat(description).matches("term \\d+, index \\d+ \\(version \\d+\\)");
    return Pattern.compile("\\d+")
        .matcher(description)
        .results()
        .map(number -> Long.parseLong(number.group()))
        .toList();
  }

  @Test
  void expelledMemberWhoseVotersAreGoneLearnsItFromOtherMembers() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "founder", "bonn jena").startNodes("founder bonn")) {
      network.getNode("founder").removePeer("jena", createDeadline()).join();
      network.getNode("founder").removePeer("founder", createDeadline()).join();
      network.stopNodes("founder");
      waitUntil("jena is locked out", network.startNodes("jena").getNode("jena")::isLockedOut);
    }
  }

  @Test
  void readDoesNotWaitForChangesThatHaveNoLeader() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b", "jena").startNodes("a b jena")) {
      long version = network.putEdit("a", "jena", 0);
      network.getCutLinks().addAll(List.of(List.of("a", "b"), List.of("b", "a")));
      RegistryNode jena = network.getNode("jena");
      List<CompletableFuture<?>> changes = new ArrayList<>();
      for (int capacity = 1; capacity <= 20; capacity++) {
        changes.add(jena.offerMirrorCapacity(capacity, createDeadline()));
      }
      assertThat(
              jena.getMapping("a_to_jena", RegistryNetwork.NO_VERSION, createDeadline())
                  .join()
                  .version())
          .isEqualTo(version);
      assertThat(changes).noneMatch(CompletableFuture::isDone);
    }
  }

  @Test
  void compiledVersionIsNotServedAfterRecovery() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "jena").startNodes("voter jena")) {
      long version = network.putEdit("voter", "jena", 0);
      RegistryNode jena = network.getNode("jena");
      jena.getGraph(version, createDeadline()).join();
      network.stopNodes("voter");
      network.recoverNetwork("voter", true);
      network.startNodes("voter").awaitConfirmation("jena");
      jena.getCurrentGraph(createDeadline()).join();
      assertFails(jena.getGraph(version, createDeadline()), ErrorCode.NOT_FOUND);
    }
  }
}
