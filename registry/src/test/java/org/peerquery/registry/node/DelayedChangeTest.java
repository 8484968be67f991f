package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.registry.node.RegistryNetwork.LAYOUT;
import static org.peerquery.registry.node.RegistryNetwork.NO_VERSION;
import static org.peerquery.registry.node.RegistryNetwork.assertFails;
import static org.peerquery.registry.node.RegistryNetwork.createDeadline;
import static org.peerquery.registry.node.RegistryNetwork.createLayout;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.transport.Role;

/** Requests that reach the leader after their sender has given up. */
class DelayedChangeTest {
  /** The first message of a change asks for its fencing token. */
  private static final int COMMITTING_MESSAGE_INDEX = 1;

  private static final ChangeCommand DELETION =
      new ChangeCommand.DeleteMapping("bonn_to_jena", NO_VERSION);

  @TempDir Path directory;
  private RegistryNetwork network;

  @BeforeEach
  void startNetwork() throws IOException {
    network = new RegistryNetwork(directory, "voter", "bonn jena").startNodes("voter bonn jena");
    network.putEdit("bonn", "jena", 0);
  }

  @AfterEach
  void stopNetwork() throws IOException {
    network.close();
  }

  @Test
  void delayedDeletionKeepsLaterEdit() throws IOException {
    byte[] request = withholdRequest("jena", DELETION);
    network.putEdit("bonn", "jena", 1);
    assertWithoutEffect("jena", request);
  }

  @Test
  void delayedSuspensionKeepsMappingThatAnotherMemberSavedUnchanged() throws IOException {
    byte[] request =
        withholdRequest("bonn", new ChangeCommand.SuspendMapping("bonn_to_jena", "wrong"));
    network.putEdit("bonn", "jena", 0);
    assertWithoutEffect("bonn", request);
  }

  @Test
  void delayedLayoutKeepsLaterOneAcrossRestarts() throws IOException {
    byte[] request =
        withholdRequest("jena", new ChangeCommand.PublishLayout(createLayout("subject")));
    network.stopNodes("jena");
    network.startNodes("jena").getNode("jena").publishLayout(LAYOUT, createDeadline()).join();
    assertWithoutEffect("jena", request);
    network.stopNodes("voter");
    network.startNodes("voter").awaitConfirmation("jena");
    network.putEdit("bonn", "voter", 0);
    assertWithoutEffect("jena", request);
  }

  @Test
  void delayedGrantKeepsLaterRevocation() throws IOException {
    for (Role role : Role.values()) {
      byte[] request =
          withholdRequest("voter", new ChangeCommand.SetRole("jena", role, true, NO_VERSION));
      network.getNode("jena").setRole("jena", role, false, createDeadline()).join();
      assertWithoutEffect("voter", request);
    }
  }

  @Test
  void delayedExpulsionKeepsLaterMappingFromItsMember() throws IOException {
    byte[] request =
        withholdRequest("voter", new ChangeCommand.RemoveMember("jena", RemovalMode.DELETE));
    network.putEdit("jena", "bonn", 0);
    assertWithoutEffect("voter", request);
  }

  @Test
  void laterChangeOfOneMappingDoesNotOvertakeRunningOne() throws IOException {
    CompletableFuture<Boolean> firstMessage = new CompletableFuture<>();
    CompletableFuture<byte[]> firstReply = new CompletableFuture<>();
    ChangeSender sender =
        network.createSender("jena", _ -> firstMessage.complete(true) ? firstReply : null);
    CompletableFuture<?> deletion =
        CompletableFuture.runAsync(
            () -> sender.sendChange(DELETION, createDeadline()),
            task -> Thread.ofPlatform().daemon().start(task));
    firstMessage.join();
    ChangeCommand suspension = new ChangeCommand.SuspendMapping("bonn_to_jena", "wrong");
    assertThatThrownBy(() -> sender.sendChange(suspension, Deadline.afterMillis(1_000)))
        .hasMessageContaining("the change was not saved");
    firstReply.completeExceptionally(
        new PeerQueryException(ErrorCode.OUTCOME_UNKNOWN, "the link is cut"));
    deletion.join();
    assertFails(
        network.getNode("jena").getMapping("bonn_to_jena", NO_VERSION, createDeadline()),
        ErrorCode.NOT_FOUND);
  }

  @Test
  void suspensionIsSavedAlthoughAnEditFollowsEachOfItsTokens() throws IOException {
    AtomicInteger messageCount = new AtomicInteger();
    ChangeSender sender =
        network.createSender(
            "bonn",
            _ -> {
              if (messageCount.getAndIncrement() % 2 == COMMITTING_MESSAGE_INDEX) {
                // The edit ends within a round trip of the distant sender, or is refused.
                int editIndex = messageCount.get();
                network
                    .getNode("jena")
                    .putMapping(
                        "bonn_to_jena",
                        RegistryNetwork.createSql("bonn", "jena", "'" + editIndex + "'"),
                        NO_VERSION,
                        Deadline.afterMillis(1_000))
                    .handle((_, _) -> true)
                    .join();
              }
              return null;
            });
    sender.sendChange(new ChangeCommand.SuspendMapping("bonn_to_jena", "wrong"), createDeadline());
    assertThat(
            network
                .getNode("jena")
                .listNetwork(NO_VERSION, createDeadline())
                .join()
                .suspendedMappings())
        .hasSize(1);
  }

  @Test
  void silentCallerNeitherSavesNorBlocksALaterEdit() {
    CompletableFuture<Boolean> prompt = new CompletableFuture<>();
    CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
    Deadline deadline =
        Deadline.createForCaller(
            System.nanoTime(),
            600_000,
            () -> prompt.complete(true) ? confirmation : CompletableFuture.completedFuture(false));
    CompletableFuture<?> deletion =
        network.getNode("jena").deleteMapping("bonn_to_jena", NO_VERSION, deadline);
    CompletableFuture.anyOf(prompt, deletion).join();
    long version = network.putEdit("bonn", "jena", 1);
    confirmation.complete(true);
    assertFails(deletion, ErrorCode.UNAVAILABLE);
    assertThat(network.confirmVersion("voter")).isEqualTo(version);
  }

  /** Returns the message that would have saved {@code command}, after its sender has given up. */
  private byte[] withholdRequest(String member, ChangeCommand command) throws IOException {
    Deadline deadline = createDeadline();
    AtomicInteger messageCount = new AtomicInteger();
    List<byte[]> withheld = new ArrayList<>();
    ChangeSender sender =
        network.createSender(
            member,
            payload -> {
              if (messageCount.getAndIncrement() < COMMITTING_MESSAGE_INDEX) {
                return null;
              }
              withheld.add(payload);
              deadline.cancel();
              return CompletableFuture.failedFuture(
                  new PeerQueryException(ErrorCode.OUTCOME_UNKNOWN, "the link is cut"));
            });
    assertThatThrownBy(() -> sender.sendChange(command, deadline))
        .hasMessageContaining("may or may not be saved");
    return withheld.getFirst();
  }

  private void assertWithoutEffect(String member, byte[] request) {
    long expectedVersion = network.confirmVersion("voter");
    network
        .getTransport(member)
        .sendRequest("voter", Protocol.CHANGE, request, createDeadline())
        .join();
    assertThat(network.confirmVersion("voter")).isEqualTo(expectedVersion);
  }
}
