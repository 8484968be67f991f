package org.peerquery.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class MirrorCapacityTest {
  @TempDir Path directory;

  @Test
  void reservationWaitsForTheExtensionOfAnotherOwnersBuild() throws Exception {
    MirrorCapacity capacity = new MirrorCapacity(1_000, directory);
    capacity.reserveBytes("jena", 400);
    assertThat(capacity.extendReservation("jena", 1_600)).isEqualTo(1_000);
    assertThatThrownBy(() -> capacity.reserveBytes("bonn", 601)).hasMessageContaining("needs 601");

    FutureTask<Boolean> reservation =
        new FutureTask<>(() -> capacity.reserveBytes("bonn", 600), true);
    Thread thread = Thread.ofPlatform().daemon().start(reservation);
    waitUntil(
        "the reservation waits or ends",
        () -> reservation.isDone() || thread.getState() == Thread.State.WAITING);

    assertThat(reservation).isNotDone();
    assertThat(capacity.canHold("bonn", 600)).isTrue();
    capacity.endReservation("jena");
    assertThat(reservation.get()).isTrue();
  }
}
