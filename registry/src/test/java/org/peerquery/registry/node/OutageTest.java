package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.ErrorCode;
import org.peerquery.registry.Registry;

/** Outages and restores in networks that are too small for witnesses. */
class OutageTest {
  @TempDir Path directory;

  @Test
  void fourOfFiveVotersResumeDespiteTornAppends() throws IOException {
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

      assertThat(network.startNodes("a b c d").awaitConfirmation("jena")).isEqualTo(version);
    }
  }

  @Test
  void movedVotersFindEachOther() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena")) {
      long version = network.putEdit("a", "jena", 0);
      network.stopNodes("a b c");
      for (String voter : List.of("a", "b", "c")) {
        network.startAtNewAddress(voter);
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
      network.startNodes("bonn voter").awaitConfirmation("bonn");
      assertThat(network.putEdit("jena", "bonn", 0)).isEqualTo(version);
      network.getCutLinks().clear();
      network.awaitOutage("jena", "saved version " + version + " twice");
      network.putEdit("jena", "bonn", 1);
      assertFails(jena.getCurrentGraph(createDeadline()), ErrorCode.VERSION_UNCONFIRMED);

      network.stopNodes("voter");
      long recoveredVersion = network.recoverNetwork("voter", true);
      assertThat(network.startNodes("voter").awaitConfirmation("jena")).isEqualTo(recoveredVersion);
      assertThat(jena.getCurrentGraph(createDeadline()).join().mappings())
          .containsOnlyKeys("jena_to_bonn");
    }
  }
}
