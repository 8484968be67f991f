package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.transport.EventLoops;

class ResultCollectorTest {
  private static final int CAPACITY_BYTES = 75_000;
  private static final SubqueryResult RESULT =
      new SubqueryResult(List.of(new Row(new Object[] {"x".repeat(10_000)})), false, null);

  private final EventLoopGroup eventLoops = EventLoops.createGroup(1);
  private final MemoryPool budget = new MemoryPool(CAPACITY_BYTES);

  @AfterEach
  void stopEventLoop() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void resultsBeyondTheShareOfOneDispatchFailWithRowLimit() {
    SubqueryResult failure = SubqueryResult.ofFailure(UnreachedReason.ROW_LIMIT);
    assertThat(collectResults(Collections.nCopies(4, Results.encodeResult(RESULT))))
        .containsExactly(RESULT, RESULT, failure, failure);
    assertThat(budget.tryReserve(CAPACITY_BYTES)).isTrue();
  }

  @Test
  void resultsThatOtherDispatchesLeaveNoRoomForFailWithOverloaded() {
    assertThat(budget.tryReserve(CAPACITY_BYTES)).isTrue();
    assertThat(collectResults(List.of(Results.encodeEmpty(0), Results.encodeResult(RESULT))))
        .containsExactly(
            SubqueryResult.EMPTY, SubqueryResult.ofFailure(UnreachedReason.OVERLOADED));
  }

  @Test
  void memoryIsReleasedAlthoughTheCallerCompletedTheFuture() {
    ResultCollector collector = new ResultCollector(2, budget);
    Deadline deadline = Deadline.afterMillis(60_000);
    collector
        .collectResults(
            eventLoops.next(),
            deadline,
            () -> addResult(collector, 0, Results.encodeResult(RESULT)))
        .complete(List.of());
    deadline.cancel();
    eventLoops.submit(() -> {}).syncUninterruptibly();
    assertThat(budget.tryReserve(CAPACITY_BYTES)).isTrue();
  }

  @Test
  void resultThatWouldExhaustTheHeapIsNotEncoded() {
    List<Row> rows = Collections.nCopies(1_000_000, RESULT.rows().getFirst());
    assertThat(collectResults(List.of(Results.encodeResult(new SubqueryResult(rows, false, null)))))
        .containsExactly(SubqueryResult.ofFailure(UnreachedReason.ROW_LIMIT));
  }

  @Test
  void malformedResultFailsOnlyItsPeer() {
    assertThat(collectResults(List.of(new byte[] {9}, Results.encodeResult(RESULT))))
        .containsExactly(SubqueryResult.ofFailure(UnreachedReason.DATABASE_ERROR), RESULT);
  }

  private static void addResult(ResultCollector collector, int index, byte[] encodedResult) {
    SubqueryResult result = collector.decodeResult(index, encodedResult);
    if (result != null) {
      collector.setResult(index, result);
    }
  }

  private List<SubqueryResult> collectResults(List<byte[]> results) {
    ResultCollector collector = new ResultCollector(results.size(), budget);
    return collector
        .collectResults(
            eventLoops.next(),
            Deadline.afterMillis(60_000),
            () ->
                IntStream.range(0, results.size())
                    .forEach(index -> addResult(collector, index, results.get(index))))
        .join();
  }
}
