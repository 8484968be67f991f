package org.peerquery.registry.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Deadline;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.VersionStamp;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Message;

final class ChangeQueueTest {
  private static final ChangeCommand EDIT =
      new ChangeCommand.PutMappings(Map.of("m", "sql"), OptionalLong.empty(), true);
  private static final ChangeCommand OTHER = new ChangeCommand.OfferCapacity(1);

  private final ChangeQueue queue = new ChangeQueue();

  @Test
  void editsAndOtherChangesTakeTurns() throws InterruptedException {
    List<PendingChange> edits = Stream.generate(() -> addChange(EDIT, false)).limit(3).toList();
    assertThat(queue.startBatch(0)).isEqualTo(edits.get(0));
    List<PendingChange> others = Stream.generate(() -> addChange(OTHER, false)).limit(3).toList();
    assertThat(queue.startBatch(0)).isEqualTo(others.get(0));
    assertThat(queue.extendBatch(_ -> true)).isEqualTo(others.get(1));
    assertThat(queue.startBatch(0)).isEqualTo(edits.get(1));
    assertThat(queue.startBatch(0)).isEqualTo(others.get(2));
    assertThat(queue.extendBatch(_ -> true)).isNull();
  }

  @Test
  void removesOnlyTheLateEditsThatAreKnownToBeUnsaved() {
    List<PendingChange> edits = Stream.generate(() -> addChange(EDIT, false)).limit(100).toList();
    addChange(EDIT, /* hasPendingAttempt= */ true);
    assertThat(queue.removeLateEdits()).isEmpty();
    for (int index = 0; index < 100; index++) {
      queue.recordEdits(2, TimeUnit.MILLISECONDS.toNanos(3_700));
    }
    assertThat(queue.removeLateEdits()).isEqualTo(edits.subList(15, 100));
    assertThat(queue.getSize()).isEqualTo(16);
  }

  private PendingChange addChange(ChangeCommand command, boolean hasPendingAttempt) {
    PendingChange change =
        new PendingChange(
            new Message("a", "key", new byte[0], Deadline.afterMillis(31_400)),
            new ChangeRequest(
                1, hasPendingAttempt, command, 1, VersionStamp.fromState(RegistryState.EMPTY)),
            new CompletableFuture<>());
    queue.offerChange(change);
    return change;
  }
}
