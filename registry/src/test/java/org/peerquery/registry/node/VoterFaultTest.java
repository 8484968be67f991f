package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.NO_VERSION;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;
import static org.peerquery.wire.Messages.parseMessage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.proto.RaftProto;
import org.peerquery.registry.Registry;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.transport.Address;
import org.peerquery.transport.Role;

class VoterFaultTest {
  private static final long REFUSAL_TIMEOUT_MILLIS = 700;

  @TempDir Path directory;

  private static void assertUnconfirmed(Registry registry) {
    assertFails(
        registry.confirmVersion(Deadline.afterMillis(REFUSAL_TIMEOUT_MILLIS)),
        ErrorCode.VERSION_UNCONFIRMED);
  }

  @Test
  void survivesTotalOutageWithOneOldAndOneEmptyDisk() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c d e", "jena").startNodes("a b c d e jena")) {
      long firstVersion = network.putEdit("a", "jena", 0);
      List<String> followers = new ArrayList<>(List.of("a", "b", "c", "d", "e"));
      String leader = network.awaitLeader();
      followers.remove(leader);
      followers.forEach(follower -> network.awaitVersion(follower, firstVersion));
      byte[] oldLog = Files.readAllBytes(network.resolveLog(followers.get(0)));
      network.stopNodes(followers.get(2) + " " + followers.get(3));
      long version = network.putEdit("a", "jena", 1);
      network.stopNodes(leader + " " + followers.get(0) + " " + followers.get(1));
      Files.write(network.resolveLog(followers.get(0)), oldLog);
      Files.delete(network.resolveLog(followers.get(1)));

      // Four of five voters are up, and none of them has the last change.
      Registry jena = network.startNodes(String.join(" ", followers)).getNode("jena");
      assertUnconfirmed(jena);
      assertFails(
          jena.deleteMapping("a_to_jena", NO_VERSION, Deadline.afterMillis(REFUSAL_TIMEOUT_MILLIS)),
          ErrorCode.UNAVAILABLE);
      assertThat(jena.getGraph(1, createDeadline()).join().layouts()).hasSize(6);

      network.startNodes(leader);
      assertThat(network.awaitConfirmation("jena")).isEqualTo(version);
      assertThat(jena.getMapping("a_to_jena", NO_VERSION, createDeadline()).join().sql())
          .endsWith("-- 1");
    }
  }

  /** A power loss keeps the synced entries, but can drop the mark that they were committed. */
  @Test
  void confirmsOnlyAfterReapplyingSyncedEntries() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      long version = network.putEdit("a", "jena", 0);
      List<String> voters = List.of("a", "b", "c");
      voters.forEach(voter -> network.awaitVersion(voter, version));
      network.stopNodes("a b c");
      for (String voter : voters) {
        List<byte[]> records =
            RecordFile.decodeFile(Files.readAllBytes(network.resolveLog(voter)), voter).records();
        Files.write(
            network.resolveLog(voter),
            RecordFile.encodeFile(
                records.stream()
                    .filter(
                        record ->
                            !parseMessage(RaftProto.LogRecord.parser(), record).hasCommitIndex())
                    .toList()));
      }

      network.startNodes("a b c");
      waitUntil(
          "all voters confirm",
          () -> {
            List<NodeStatus> statuses =
                Tasks.collectReplies(voters, voter -> network.readStatus("jena", voter))
                    .values()
                    .stream()
                    .filter(NodeStatus::canConfirm)
                    .toList();
            assertThat(statuses).allMatch(status -> status.version() == version);
            return statuses.size() == voters.size();
          });
    }
  }

  @Test
  void catchesUpFromCompactedLogAndRestartsFromIt() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      long version = network.putEdit("a", "jena", 0);
      String follower = network.awaitLeader().equals("c") ? "b" : "c";
      Stream.of("a", "b", "c").forEach(voter -> network.awaitVersion(voter, 2));
      network.stopNodes(follower);
      for (int editIndex = 1; editIndex <= 140; editIndex++) {
        version = network.putEdit("a", "jena", editIndex);
      }
      assertThat(
              RecordFile.decodeFile(Files.readAllBytes(network.resolveLog("a")), "log").records())
          .filteredOn(record -> record.length > 0)
          .hasSizeLessThan(50);

      network.startNodes(follower).awaitVersion(follower, version);
      network.stopNodes("a b c");
      network.startNodes("a b c");
      assertThat(network.putEdit("a", "jena", -1)).isEqualTo(version + 1);
      assertThat(network.getNode("jena").getMappingHistory("a_to_jena", createDeadline()).join())
          .hasSize(142);
    }
  }

  @Test
  void followerResumesAfterFailedWrite() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      String follower = network.awaitLeader().equals("c") ? "b" : "c";
      // A non-empty directory at the temporary file's path makes the next snapshot fail.
      Path blockingDirectory =
          Files.createDirectories(
              network.resolveLog(follower).resolveSibling("raft.log.tmp/entry"));
      long version = 0;
      for (int editIndex = 0; editIndex < 135; editIndex++) {
        version = network.putEdit("a", "jena", editIndex);
      }
      assertThat(network.readStatus("jena", follower).join().version()).isLessThan(version);
      assertThat(network.confirmVersion(follower)).isEqualTo(version);

      Files.delete(blockingDirectory);
      network.awaitVersion(follower, version);
    }
  }

  @Test
  void confirmsWithoutLeaderButNotWithoutMajority() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      long version = network.putEdit("a", "jena", 0);
      Stream.of("a", "b", "c").forEach(voter -> network.awaitVersion(voter, version));
      String leader = network.awaitLeader();
      network.stopNodes(leader);
      assertThat(network.confirmVersion("jena")).isEqualTo(version);

      network.stopNodes(leader.equals("a") ? "b" : "a");
      assertUnconfirmed(network.getNode("jena"));
      assertThat(network.getNode("jena").getGraph(version, createDeadline()).join().mappings())
          .containsOnlyKeys("a_to_jena");
    }
  }

  @Test
  void appliesNothingWithHalfOfTheVoters() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c d", "jena").startNodes("a b c d jena")) {
      long version = network.putEdit("a", "jena", 0);
      String leader = network.awaitLeader();
      Stream.of("a", "b", "c", "d")
          .filter(voter -> !voter.equals(leader))
          .limit(2)
          .forEach(voter -> network.getCutLinks().add(List.of(leader, voter)));
      assertFails(
          network
              .getNode("jena")
              .deleteMapping("a_to_jena", NO_VERSION, Deadline.afterMillis(REFUSAL_TIMEOUT_MILLIS)),
          ErrorCode.OUTCOME_UNKNOWN);
      assertThat(network.readStatus("jena", leader).join().version()).isEqualTo(version);

      network.getCutLinks().clear();
      network.awaitVersion(leader, version + 1);
    }
  }

  @Test
  void waitsForOperatorAfterMajorityLostItsDisks() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      long version = network.putEdit("a", "jena", 0);
      network.awaitVersion("a", version);
      network.stopNodes("a b c");
      Files.delete(network.resolveLog("b"));
      Files.write(network.resolveLog("c"), new byte[] {1, 2, 3});
      assertUnconfirmed(network.startNodes("a b c").getNode("jena"));

      network.stopNodes("a b c");
      long recoveredVersion = network.recoverNetwork("a", true);
      network.startNodes("a b c").awaitConfirmation("jena");
      assertThat(network.putEdit("b", "jena", 0)).isEqualTo(recoveredVersion + 1);
      assertThat(network.getNode("jena").getCurrentGraph(createDeadline()).join().mappings())
          .containsOnlyKeys("a_to_jena", "b_to_jena");
      network.awaitVersion(
          "b",
          network.getNode("a").setRole("b", Role.VOTER, true, createDeadline()).join().version());
    }
  }

  @Test
  void doesNotStartAloneFromDiskOfFormerSoleVoter() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a", "b c").startNodes("a b c")) {
      Path membersFile = network.resolveLog("a").resolveSibling("members");
      byte[] oldLog = Files.readAllBytes(network.resolveLog("a"));
      byte[] oldMembers = Files.readAllBytes(membersFile);
      network.getNode("a").setRole("b", Role.VOTER, true, createDeadline()).join();
      network.getNode("a").setRole("c", Role.VOTER, true, createDeadline()).join();
      long version = network.putEdit("a", "b", 0);
      network.stopNodes("a");
      Files.write(network.resolveLog("a"), oldLog);
      Files.write(membersFile, oldMembers);
      List<List<String>> linksFromA = List.of(List.of("a", "b"), List.of("a", "c"));

      network.getCutLinks().addAll(linksFromA);
      assertUnconfirmed(network.startNodes("a").getNode("a"));
      network.getCutLinks().clear();
      assertUnconfirmed(network.getNode("a"));

      network.stopNodes("a");
      MemberDirectory.copyDirectory(network.resolveState("b"), network.resolveState("a"));
      network.getCutLinks().addAll(linksFromA);
      assertUnconfirmed(network.startNodes("a").getNode("a"));
      assertThat(network.resolveLog("a")).hasBinaryContent(oldLog);
      network.getCutLinks().clear();
      network.awaitVersion("a", version);
    }
  }

  @Test
  void ignoresRaftMessageFromOrdinaryMember() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "voter", "jena").startNodes("voter jena")) {
      network.putEdit("voter", "jena", 0);
      Supplier<Integer> readTerm = () -> network.readStatus("jena", "voter").join().term();
      int term = readTerm.get();

      network
          .getTransport("jena")
          .sendMessage(
              "voter",
              Protocol.RAFT,
              RaftProto.RaftMessage.newBuilder()
                  .setTerm(99)
                  .setAppend(RaftProto.RaftMessage.Append.getDefaultInstance())
                  .build()
                  .toByteArray());

      network.putEdit("voter", "jena", 1);
      assertThat(readTerm.get()).isEqualTo(term);
    }
  }

  @Test
  void changesGoOnWhileTheDiskOfTheFormerLeaderStalls() throws IOException, InterruptedException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      String leader = network.awaitLeader();
      // Opening a FIFO at the temporary file's path blocks the next snapshot.
      Path fifo = network.resolveLog(leader).resolveSibling("raft.log.tmp");
      assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
      try {
        for (int editIndex = 0; editIndex < 135; editIndex++) {
          network.putEdit("a", "jena", editIndex);
        }
        waitUntil(
            leader + " sends its pollers to other voters",
            () -> !network.readStatus("jena", leader).join().hasLeader());
      } finally {
        try (var _ = FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
          Files.deleteIfExists(fifo);
        }
      }
    }
  }

  @Test
  void followerCatchesUpAfterLargeEditsAndRestartsOfAllOthers() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c d e", "jena").startNodes("a b c d e jena")) {
      List<String> others = new ArrayList<>(List.of("a", "b", "c", "d", "e"));
      String follower = network.awaitLeader().equals("e") ? "d" : "e";
      others.remove(follower);
      network.awaitVersion(follower, network.putEdit("a", "jena", 0));
      for (String voter : others) {
        network.getCutLinks().addAll(List.of(List.of(voter, follower), List.of(follower, voter)));
      }
      long version = network.putLargeEdits("a", "jena", 5);
      for (String voter : others) {
        network.awaitVersion(voter, version);
        network.stopNodes(voter);
        network.startNodes(voter).awaitVersion(voter, version);
      }
      version = network.putLargeEdits("a", "jena", 5);
      network.getCutLinks().clear();
      network.awaitVersion(follower, version);
    }
  }

  @Test
  @ExpectedToFail("a voter that is reverted with its memory cannot tell that from a pause")
  void voterRevertedWithItsMemoryConfirmsNoOldVersion() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a b c", "")) {
      long version = saveChangeAndRevertVoter(network, false);
      for (Deadline deadline = createDeadline(); !deadline.isExpired(); ) {
        assertThat(network.getNode("c").confirmVersion(deadline).exceptionally(_ -> version).join())
            .isGreaterThanOrEqualTo(version);
      }
    }
  }

  @Test
  void voterWithWitnessesThatIsRevertedWithItsMemoryConfirmsNoOldVersion() throws IOException {
    String members = "m1 m2 m3 m4 m5 m6 m7 m8 m9";
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", members).startNodes(members)) {
      long version = saveChangeAndRevertVoter(network, true);
      for (Deadline deadline = Deadline.afterMillis(5_000); !deadline.isExpired(); ) {
        assertThat(network.getNode("c").confirmVersion(deadline).exceptionally(_ -> version).join())
            .isGreaterThanOrEqualTo(version);
      }
      assertThat(network.readStatus("c", "c").join().problem()).isNotEmpty();
    }
  }

  @Test
  void bareMajorityConfirmsWhileFourWitnessesOfEachVoterRun() throws IOException {
    String members = "m1 m2 m3 m4 m5 m6 m7 m8 m9";
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", members).startNodes("a b c " + members)) {
      waitUntil(
          "no voter is a witness",
          () ->
              Stream.of("a", "b", "c")
                  .allMatch(
                      voter -> String.join(" ", network.listWitnesses(voter)).equals(members)));
      long version = network.putEdit("a", "b", 0);
      List.of("a", "b", "c").forEach(voter -> network.awaitVersion(voter, version));
      network.stopNodes("m5 m6 m7 m8 m9 a");
      for (int readIndex = 0; readIndex < 200; readIndex++) {
        assertThat(network.confirmVersion("m1")).isEqualTo(version);
      }
      network.stopNodes("m4");
      network.awaitOutage("m1", "too few of its witnesses");
      network.startNodes("m4");
      assertThat(network.awaitConfirmation("m1")).isEqualTo(version);
    }
  }

  @Test
  void witnessesStopAVoterThatIsRevertedWithItsMemory() throws IOException {
    String members = "m1 m2 m3 m4 m5 m6 m7 m8 m9";
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", members).startNodes(members)) {
      saveChangeAndRevertVoter(network, true);
      waitUntil("c does not confirm", () -> !network.readStatus("c", "c").join().canConfirm());
    }
  }

  /** Returns the version that only a, which has stopped, and c before its revert have stored. */
  private long saveChangeAndRevertVoter(RegistryNetwork network, boolean hasWitnesses)
      throws IOException {
    network.backUpState("c");
    network.startNodes("b c");
    long version;
    Set<List<String>> cutLinks = ConcurrentHashMap.newKeySet();
    try (RunningNode first =
        RunningNode.startNode(network.resolveKeyFile("a"), network.resolveState("a"), cutLinks)) {
      long sharedVersion = network.putEdit("a", "b", 0);
      List.of("a", "b", "c").forEach(voter -> network.awaitVersion("b", voter, sharedVersion));
      if (hasWitnesses) {
        List.of("a", "b", "c").forEach(network::awaitWitnesses);
        network
            .listWitnesses("c")
            .forEach(witness -> network.getCutLinks().add(List.of("c", witness)));
      }
      // The isolated node of c holds the saved memory, and a second node runs until the revert.
      network.getCutLinks().addAll(List.of(List.of("c", "a"), List.of("c", "b")));
      int port = RegistryNetwork.findFreePort();
      try (RunningNode later =
          RunningNode.startNode(
              network.resolveKeyFile("c"),
              directory.resolve("c.backup"),
              cutLinks,
              OptionalInt.of(port))) {
        later
            .registry()
            .publishAddress(new Address(RegistryNetwork.HOST, port), null, createDeadline())
            .join();
        waitUntil("the later node votes", () -> later.registry().getStatus().leader() != null);
        cutLinks.addAll(List.of(List.of("a", "b"), List.of("c", "b")));
        network.getCutLinks().addAll(List.of(List.of("b", "a"), List.of("b", "c")));
        version =
            first
                .registry()
                .putMapping(
                    "b_to_a",
                    RegistryNetwork.createSql("b", "a", "l.title"),
                    RegistryNetwork.NO_VERSION,
                    createDeadline())
                .join()
                .version();
      }
    }
    network.getCutLinks().clear();
    return version;
  }
}
