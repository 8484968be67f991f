package org.peerquery.registry.node;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.ErrorCode;
import org.peerquery.transport.Role;

/** Faults in a network of 16 members, whose five voters have witnesses. */
class WitnessTest {
  private static final List<String> VOTERS = List.of("a", "b", "c", "d", "e");
  private static final String MEMBERS = "jena m1 m2 m3 m4 m5 m6 m7 m8 m9 m10";

  @TempDir Path directory;
  private RegistryNetwork network;

  @BeforeEach
  void startNetwork() throws IOException {
    network =
        new RegistryNetwork(directory, "a b c d e", MEMBERS).startNodes(MEMBERS + " a b c d e");
    VOTERS.forEach(network::awaitWitnesses);
  }

  @AfterEach
  void stopNetwork() throws IOException {
    network.close();
  }

  @Test
  void majorityResumesAloneUnlessOneOfItHasAnOldDisk() throws IOException {
    long firstVersion = network.putEdit("a", "jena", 0);
    VOTERS.forEach(voter -> network.awaitVersion(voter, firstVersion));
    network.stopNodes("a b c d e");
    network.backUpState("c");

    network.startNodes("a b c").awaitConfirmation("jena");
    long version = network.putEdit("a", "jena", 1);
    // The restart of jena makes it forget the version, so only the marks can expose the old disk.
    network.stopNodes("a b c jena");
    network.restoreState("c");
    network
        .startNodes("jena c d e")
        .awaitOutage("jena", "Voter 'c' answers, but its log once reached");

    assertThat(network.startNodes("b").awaitConfirmation("jena")).isEqualTo(version);
    network.awaitVersion("c", version);
  }

  @Test
  void votersThatAreAllRestoredWaitForRecovery() throws IOException {
    network.stopNodes("a b c d e");
    for (String voter : VOTERS) {
      network.backUpState(voter);
    }
    network.startNodes("a b c d e").awaitConfirmation("jena");
    network.putEdit("a", "jena", 0);
    network.stopNodes("a b c d e jena");
    for (String voter : VOTERS) {
      network.restoreState(voter);
    }

    network.startNodes("jena a b c d e").awaitOutage("jena", "its log once reached");
  }

  @Test
  void votersOutliveTheirWitnessesAndReplaceThem() throws IOException {
    network.stopNodes("m1 m2 m3 m4 m5 m6");
    network.putEdit("a", "jena", 0);
    // A change of the members makes each voter check its witnesses at once.
    network.getNode("a").setRole("jena", Role.RELAY, true, createDeadline()).join();
    for (String voter : VOTERS) {
      waitUntil(
          voter + " has only running witnesses",
          () ->
              Collections.disjoint(
                  network.listWitnesses(voter), List.of("m1", "m2", "m3", "m4", "m5", "m6")));
    }
    long version = network.putEdit("a", "jena", 1);
    VOTERS.forEach(voter -> network.awaitVersion(voter, version));
    network.stopNodes("a b c d e");

    assertThat(network.startNodes("c d e").awaitConfirmation("jena")).isEqualTo(version);
  }

  @Test
  void leaderKeepsItsTermWhileItsWitnessesAreAbsent() throws IOException {
    network.putEdit("a", "jena", 0);
    String leader = network.awaitLeader();
    int term = network.readStatus(leader, leader).join().term();
    String absent =
        String.join(" ", VOTERS.stream().filter(not(leader::equals)).limit(2).toList())
            + MEMBERS.replace("jena", "");
    network.stopNodes(absent);

    CompletableFuture<?> change =
        network.getNode(leader).setRole("jena", Role.RELAY, true, createDeadline());
    waitUntil(
        "the leader waits for its witnesses",
        () ->
            network.readStatus(leader, leader).join().problem().contains("did not store its mark"));
    network.startNodes(MEMBERS.replace("jena ", ""));

    change.join();
    assertThat(network.readStatus(leader, leader).join().term()).isEqualTo(term);
  }

  @Test
  void recoveryWithoutFenceInformsTheMembersThatReturnLater() throws IOException {
    network.stopNodes(MEMBERS + " a b c d e");
    long recoveredVersion = network.recoverNetwork("a", false);
    network.startNodes("a").publishAddress("a");

    assertThat(network.startNodes("jena").awaitConfirmation("jena")).isEqualTo(recoveredVersion);
  }

  @Test
  void recoveryFencesFormerVotersAndKeepsTheirLogs() throws IOException {
    long version = network.putEdit("a", "jena", 0);
    VOTERS.forEach(voter -> network.awaitVersion(voter, version));
    network.stopNodes("a b c d e");
    network.stopNodes(MEMBERS);
    byte[] log = Files.readAllBytes(network.resolveLog("a"));
    assertThatThrownBy(() -> network.recoverNetwork("a", true))
        .hasMessageContaining("could still form a majority");
    assertThat(network.resolveLog("a")).hasBinaryContent(log);

    long recoveredVersion = network.startNodes(MEMBERS).recoverNetwork("a", true);
    // The new voter has not started, and the members know of it only from their disks.
    network.stopNodes(MEMBERS);
    network.startNodes(MEMBERS);

    network.startNodes("b c d e").awaitOutage("b", "have a later directory");
    for (String voter : VOTERS) {
      waitUntil(
          voter + " keeps its log",
          () ->
              Files.exists(
                  network
                      .resolveLog(voter)
                      .resolveSibling(voter.equals("a") ? "raft.log.retired" : "raft.log")));
    }
    assertThat(network.startNodes("a").awaitConfirmation("jena")).isEqualTo(recoveredVersion);
  }

  @Test
  void recoveryWithTooFewMembersChangesNoMember() throws IOException {
    long version = network.putEdit("a", "jena", 0);
    network.stopNodes("a b c d e m1 m2 m3 m4 m5 m6 m7 m8 m9 m10");
    assertThatThrownBy(() -> network.recoverNetwork("a", true))
        .hasMessageContaining("could still form a majority")
        .hasMessageNotContaining("[b, ");
    assertThat(readDirectoryVersion("jena")).isLessThanOrEqualTo(version);

    network.startNodes("m1 m2 m3 m4 m5 m6 m7 m8 m9 m10 a b c d e");
    assertThat(network.awaitConfirmation("jena")).isEqualTo(version);
  }

  @Test
  @ExpectedToFail("a member cannot undo a fence that the other members failed to complete")
  void recoveryThatLosesMembersDuringItsFenceChangesNoMember() throws IOException {
    long version = network.putEdit("a", "jena", 0);
    network.stopNodes("a b c d e");
    for (String member : MEMBERS.replace("jena ", "").split(" ", -1)) {
      var members = (MemberDirectory) network.getNode(member).getAddressBook();
      File file = network.resolveLog(member).resolveSibling("members").toFile();
      // A directory in place of the file makes each write fail, from the fence on.
      members.addChangeListener(
          () -> {
            if (members.getVersion() > version) {
              var _ = file.delete() && file.mkdir();
            }
          });
    }
    assertThatThrownBy(() -> network.recoverNetwork("a", true))
        .hasMessageContaining("must be completed");
    assertThat(readDirectoryVersion("jena")).isLessThanOrEqualTo(version);
  }

  private long readDirectoryVersion(String member) throws IOException {
    return MemberDirectory.loadDirectory(network.resolveState(member)).getVersion();
  }

  /** Stops two voters and {@code count} witnesses of a, and returns those witnesses. */
  private String loseSite(int count) throws IOException {
    waitUntil(
        "all witnesses are ordinary members",
        () ->
            VOTERS.stream()
                .allMatch(voter -> Collections.disjoint(network.listWitnesses(voter), VOTERS)));
    network.awaitReserves("a", 2);
    String lost =
        network.listWitnesses("a").stream()
            .filter(name -> name.startsWith("m"))
            .limit(count)
            .collect(Collectors.joining(" "));
    network.stopNodes("d e " + lost);
    return lost;
  }

  @Test
  void changeThatReliedOnTheReservesExposesAnOldDisk() throws IOException {
    network.awaitReserves("a", 2);
    network.stopNodes("a");
    network.backUpState("a");
    network.startNodes("a").awaitVersion("a", network.putEdit("a", "jena", 0));
    String lost = loseSite(4);
    long version = network.putEdit("a", "jena", 1);
    network.stopNodes("a b c jena");
    network.restoreState("a");
    network.startNodes("jena a d e " + lost).awaitOutage("jena", "its log once reached");
    assertThat(network.startNodes("b").awaitConfirmation("jena")).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void resumedMajorityKeepsItsChangesWithoutMostWitnesses(int lostCount) throws IOException {
    long version = network.putEdit("a", "jena", 0);
    loseSite(lostCount);
    network.stopNodes("a");
    network.startNodes("a").awaitOutage("jena", "peer resume");
    assertFails(network.getNode("jena").resumeVoters(createDeadline()), ErrorCode.FORBIDDEN);

    assertThat(network.getNode("b").resumeVoters(createDeadline()).join())
        .containsExactly("a", "b", "c");
    assertThat(network.awaitConfirmation("jena")).isEqualTo(version);
    assertThat(network.putEdit("a", "jena", 1)).isGreaterThan(version);
  }

  @ParameterizedTest
  @CsvSource({"a, false, '[b, c]'", "a, true, '[b, c]'", "a b, false, [c]"})
  void changeAfterAResumptionSurvivesOldOrEmptyDisks(
      String restored, boolean isEmpty, String absent) throws IOException {
    long firstVersion = network.putEdit("a", "jena", 0);
    VOTERS.forEach(voter -> network.awaitVersion(voter, firstVersion));
    String lost = loseSite(8);
    network.stopNodes("a b");
    network.backUpState("a");
    network.backUpState("b");
    network.startNodes("a b").getNode("c").resumeVoters(createDeadline()).join();
    long version = network.putEdit("a", "jena", 1);
    network.stopNodes("a b c");
    for (String member : MEMBERS.split(" ", -1)) {
      if (!List.of(lost.split(" ", -1)).contains(member)) {
        network.stopNodes(member);
      }
    }
    for (String voter : restored.split(" ", -1)) {
      network.restoreState(voter);
    }
    if (isEmpty) {
      Files.delete(network.resolveLog("a"));
    }

    network
        .startNodes(lost + " d e " + restored)
        .awaitOutage("d", "Voter 'a' answers, but it needs " + absent);

    network.startNodes(absent.replaceAll("[^a-z ]", ""));
    assertThat(network.awaitConfirmation("d")).isEqualTo(version);
  }

  @Test
  void bareMajorityReplacesWitnessesThatLeave() throws IOException {
    network.stopNodes("d e");
    List<String> departed =
        network.listWitnesses("a").stream().filter(name -> name.startsWith("m")).limit(5).toList();
    for (String member : departed) {
      network.getNode("a").removePeer(member, createDeadline()).join();
    }
    network.awaitVersion("a", network.putEdit("a", "jena", 0));
    waitUntil(
        "a has replaced the departed witnesses",
        () -> Collections.disjoint(network.listWitnesses("a"), departed));
  }
}
