package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated clock advances in ticks of a minute, so that no real timer ends a wait. */
final class FairSemaphoreTest {
  private static final long TICK_MILLIS = TimeUnit.MINUTES.toMillis(1);
  private static final int LIMIT = 10;
  private static final int MAX_WAIT_TICKS = 32;

  private final AtomicLong nowNanos = new AtomicLong();
  private final FairSemaphore semaphore = createSemaphore(LIMIT);

  private final List<Integer> waitTicks = new ArrayList<>();
  private int tick;
  private int runningCount;
  private int refusalCount;

  @Test
  void backlogAfterAPauseDrainsWithoutARefusal() {
    runTicks(200, 9);
    sendRequests(20 * LIMIT);
    runTicks(300, 9);
    assertThat(refusalCount).isZero();
    assertThat(waitTicks).allMatch(wait -> wait <= MAX_WAIT_TICKS).endsWith(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void overloadKeepsTheThroughputAndAShortQueue(int factor) {
    runTicks(100, factor * LIMIT);
    waitTicks.clear();
    runTicks(100, factor * LIMIT);
    assertThat(waitTicks).hasSize(100 * LIMIT).allMatch(wait -> wait <= MAX_WAIT_TICKS / 4);
    refusalCount = 0;
    runTicks(100, LIMIT / 2);
    assertThat(refusalCount).isZero();
  }

  @Test
  void everySecondPermitGoesToAWaiterThatHasUsedHalfOfItsTime() {
    IntStream.range(0, LIMIT).forEach(_ -> semaphore.forcePermit("hub"));
    var atHub = semaphore.acquirePermit("hub", 0, 2 * TICK_MILLIS);
    var others =
        Stream.of("bonn", "jena")
            .map(asker -> semaphore.acquirePermit(asker, 0, 100 * TICK_MILLIS))
            .toList();
    semaphore.releasePermit("hub");
    assertThat(others.getFirst()).isCompleted();
    nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS + 1));
    semaphore.releasePermit("hub");
    assertThat(atHub).isCompleted();
    assertThat(others.getLast()).isNotDone();
  }

  @Test
  void clientsOfOneAskerTakeTurnsInAFullQueue() {
    FairSemaphore queue = createSemaphore(1);
    var greedy =
        Stream.generate(() -> queue.acquirePermit("bonn", 1, 600_000))
            .limit(1 + FairSemaphore.MAX_QUEUE_LENGTH)
            .toList();
    var modest = queue.acquirePermit("bonn", 2, 600_000);
    assertThat(greedy.getLast()).isCompletedExceptionally();
    assertThat(modest).isNotDone();

    IntStream.range(0, 2).forEach(_ -> queue.releasePermit("bonn"));
    assertThat(modest).isCompletedWithValue(true);
    assertThat(greedy.get(2)).isNotDone();
    queue.releasePermit("bonn");
    assertThat(greedy.get(2)).isCompletedWithValue(true);
  }

  private FairSemaphore createSemaphore(int limit) {
    return new FairSemaphore(_ -> limit, 1, FairSemaphore.createRefusal("full"), nowNanos::get);
  }

  /** Each request holds its permit for one tick. */
  private void runTicks(int tickCount, int requestsPerTick) {
    for (int index = 0; index < tickCount; index++) {
      sendRequests(requestsPerTick);
      tick++;
      nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
      int finishedCount = runningCount;
      runningCount = 0;
      IntStream.range(0, finishedCount).forEach(_ -> semaphore.releasePermit("bonn"));
    }
  }

  private void sendRequests(int count) {
    for (int index = 0; index < count; index++) {
      int arrivalTick = tick;
      var _ =
          semaphore
              .acquirePermit("bonn", 0, MAX_WAIT_TICKS * TICK_MILLIS)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      runningCount++;
                      waitTicks.add(tick - arrivalTick);
                    } else {
                      refusalCount++;
                    }
                  });
    }
  }
}
