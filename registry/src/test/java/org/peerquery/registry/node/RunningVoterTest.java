package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.security.Identity;
import org.peerquery.transport.Egress;

/** Recoveries that are attempted while voters run. */
class RunningVoterTest {
  @TempDir Path directory;
  private RegistryNetwork network;

  @BeforeEach
  void startNetwork() throws IOException {
    network = new RegistryNetwork(directory, "a b c", "jena").startNodes("a b c jena");
    long version = network.putEdit("a", "jena", 0);
    List.of("a", "b", "c").forEach(voter -> network.awaitVersion(voter, version));
    network.stopNodes("a");
  }

  @AfterEach
  void stopNetwork() throws IOException {
    network.close();
  }

  @Test
  void recoveryIsRefusedWhileAMajorityRuns() {
    long version = network.putEdit("b", "jena", 0);
    for (boolean requiresFence : List.of(true, false)) {
      assertThatThrownBy(() -> network.recoverNetwork("a", requiresFence))
          .hasMessageContaining("The log is unchanged");
    }
    assertThat(network.awaitConfirmation("jena")).isEqualTo(version);
  }

  @Test
  void recoveryIsRefusedWhileAVoterWithALaterLogRuns() throws IOException {
    network.awaitVersion("b", network.putEdit("b", "jena", 0));
    network.stopNodes("c");
    assertThatThrownBy(() -> network.recoverNetwork("a", true))
        .hasMessageContaining("the log of the running voter 'b' reached");

    network.stopNodes("b");
    long recoveredVersion = network.recoverNetwork("b", true);
    assertThat(network.startNodes("b").awaitConfirmation("jena")).isEqualTo(recoveredVersion);
  }

  @Test
  void recoveryInACopyIsRefusedWhileTheOriginalRuns() throws IOException {
    network.backUpState("a");
    long version = network.startNodes("a").awaitConfirmation("a");
    Identity identity = Identity.loadFile(network.resolveKeyFile("a"));
    assertThatThrownBy(
            () ->
                NetworkRecovery.recoverNetwork(
                    identity, Egress.DIRECT, directory.resolve("a.backup"), true, 3_000))
        .hasMessageContaining("another process with the key of peer a");
    assertThat(network.awaitConfirmation("jena")).isEqualTo(version);
  }
}
