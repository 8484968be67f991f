package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.ErrorCode;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.state.RevokedTokens;
import org.peerquery.transport.Role;

/** The revoked personal tokens in the registry's log. */
final class RevokedTokensTest {
  @TempDir Path directory;

  @Test
  void revocationSurvivesAnImmediateVoterChangeAndARecovery() throws IOException {
    try (RegistryNetwork network =
        new RegistryNetwork(directory, "a", "b owner").startNodes("a b owner")) {
      revokeTokens(network, "owner", "owner", List.of(-1L, 7L)).join();
      network.stopNodes("owner");
      network.getNode("a").setRole("b", Role.VOTER, true, createDeadline()).join();
      network.getNode("b").setRole("a", Role.VOTER, false, createDeadline()).join();
      network.stopNodes("a");
      assertThat(readIds(network, "b", "owner")).containsExactly(-1L, 7L);

      network.stopNodes("b");
      network.recoverNetwork("b", false);
      network.startNodes("b").awaitConfirmation("b");
      assertThat(readIds(network, "b", "owner")).containsExactly(-1L, 7L);
      assertThat(network.getNode("b").listMappingProblems()).isEmpty();
    }
  }

  @Test
  void eachAuthorHasItsOwnLimit() throws IOException {
    try (RegistryNetwork network = new RegistryNetwork(directory, "a", "b").startNodes("a b")) {
      int limit = RevokedTokens.MAX_ID_COUNT;
      revokeTokens(network, "a", "b", listIds(-limit, 0)).join();
      assertFails(revokeTokens(network, "a", "b", List.of(0L)), ErrorCode.TOO_LARGE);
      assertFails(revokeTokens(network, "a", "unknown", List.of(0L)), ErrorCode.NOT_FOUND);

      revokeTokens(network, "b", "b", listIds(0, 3)).join();
      long version = revokeTokens(network, "b", "b", listIds(0, limit)).join().version();
      assertFails(revokeTokens(network, "b", "b", List.of((long) limit)), ErrorCode.TOO_LARGE);
      assertThat(revokeTokens(network, "b", "b", List.of(-1L, 1L)).join().version())
          .isEqualTo(version);
      assertThat(List.copyOf(readIds(network, "b", "b"))).isEqualTo(listIds(-limit, limit));
      assertThat(readIds(network, "b", "a")).isEmpty();
    }
  }

  private static List<Long> listIds(long start, long end) {
    return LongStream.range(start, end).boxed().toList();
  }

  private static CompletableFuture<SavedChange> revokeTokens(
      RegistryNetwork network, String author, String owner, List<Long> ids) {
    return network.getNode(author).revokeTokens(owner, ids, createDeadline());
  }

  private static Set<Long> readIds(RegistryNetwork network, String reader, String owner) {
    return network.getNode(reader).readRevokedTokens(owner, createDeadline()).join();
  }
}
