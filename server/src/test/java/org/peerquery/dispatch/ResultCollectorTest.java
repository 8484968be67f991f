package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import io.netty.channel.EventLoopGroup;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

  @Test
  void resultsFromRecordsAreChargedByTheBytesOfTheirTexts() {
    SubqueryResult wide =
        new SubqueryResult(List.of(new Row(new Object[] {"x".repeat(10_000) + "–"})), false, null);
    ResultCollector collector = new ResultCollector(3, budget);
    assertThat(collector.tryReserveRows(0, RESULT)).isNull();
    assertThat(budget.getUsedBytes()).isBetween(10_000L, 11_000L);
    assertThat(collector.tryReserveRows(1, wide)).isNull();
    assertThat(budget.getUsedBytes()).isBetween(30_000L, 31_000L);
    assertThat(collector.tryReserveRows(2, wide)).isEqualTo(UnreachedReason.ROW_LIMIT);
  }

  /**
   * Random queries dispatch, and end at any time. The oracle counts the characters that they hold.
   */
  @Test
  void deliveredRowsStayChargedUntilTheirQueryEnds() {
    Random random = new Random(1);
    Map<MemoryReservation, Long> heldBytes = new LinkedHashMap<>();
    long peakBytes = 0;
    for (int step = 0; step < 500; step++) {
      if (heldBytes.size() < 4) {
        heldBytes.put(new MemoryReservation(budget), 0L);
      }
      MemoryReservation query =
          List.copyOf(heldBytes.keySet()).get(random.nextInt(heldBytes.size()));
      List<SubqueryResult> results =
          Stream.generate(
                  () -> (random.nextBoolean() ? "–" : "x").repeat(random.nextInt(100, 4_000)))
              .limit(random.nextInt(1, 5))
              .map(text -> new SubqueryResult(List.of(new Row(new Object[] {text})), false, null))
              .toList();
      for (SubqueryResult result :
          collectResults(
              new ResultCollector(results.size(), budget, query),
              results.stream().map(Results::encodeResult).toList())) {
        for (Row row : result.rows()) {
          String text = String.valueOf(row.get(0));
          heldBytes.merge(query, text.length() * (text.startsWith("x") ? 1L : 2L), Long::sum);
        }
      }
      long totalBytes = heldBytes.values().stream().mapToLong(Long::longValue).sum();
      assertThat(budget.getUsedBytes()).isBetween(totalBytes, (long) CAPACITY_BYTES);
      peakBytes = Math.max(peakBytes, totalBytes);
      if (random.nextInt(6) == 0) {
        query.close();
        heldBytes.remove(query);
      }
    }
    heldBytes.keySet().forEach(MemoryReservation::close);
    assertThat(budget.getUsedBytes()).isZero();
    assertThat(peakBytes).isGreaterThan(CAPACITY_BYTES / 2);
  }

  @Test
  void unsentAnswersAndFewLargeQueriesLeaveTheRestOfThePoolToASmallerOne() {
    MemoryPool pool = new MemoryPool(120 << 20);
    pool.forceReserve(50 << 20);
    assertThat(dispatchMebibytes(pool, new MemoryReservation(pool), 2)).isNull();
    assertThat(dispatchMebibytes(pool, new MemoryReservation(pool), 20)).isNull();
    assertThat(dispatchMebibytes(pool, new MemoryReservation(pool), 20)).isNull();
    assertThat(dispatchMebibytes(pool, new MemoryReservation(pool), 2)).isNull();
  }

  @Test
  void smallerQueriesYieldToTheLargestOnlyWhileManyCompete() throws Exception {
    MemoryPool pool = new MemoryPool(120 << 20);
    MemoryReservation largest = new MemoryReservation(pool);
    List<MemoryReservation> others =
        Stream.generate(() -> new MemoryReservation(pool)).limit(9).toList();
    assertThat(dispatchMebibytes(pool, largest, 26)).isNull();
    others.subList(1, 9).forEach(other -> assertThat(dispatchMebibytes(pool, other, 2)).isNull());
    assertThat(dispatchMebibytes(pool, largest, 20)).isNull();
    assertThat(dispatchMebibytes(pool, others.getFirst(), 2)).isEqualTo(UnreachedReason.OVERLOADED);

    others.forEach(MemoryReservation::close);
    MemoryReservation later = new MemoryReservation(pool);
    waitUntil("the ranking has ended", () -> dispatchMebibytes(pool, later, 2) == null);
  }

  /** Delivers {@code rowCount} rows of 1 MiB to {@code query}. Returns the refusal, or null. */
  private static @Nullable UnreachedReason dispatchMebibytes(
      MemoryPool pool, MemoryReservation query, int rowCount) {
    Row row = new Row(new Object[] {"x".repeat(1 << 20)});
    SubqueryResult result = new SubqueryResult(Collections.nCopies(rowCount, row), false, null);
    ResultCollector collector = new ResultCollector(1, pool, query);
    UnreachedReason refusal = collector.tryReserveRows(0, result);
    if (collector.checkReservation(refusal)) {
      collector.setResult(0, result);
    }
    return refusal;
  }

  private static void addResult(ResultCollector collector, int index, byte[] encodedResult) {
    SubqueryResult result = collector.decodeResult(index, encodedResult);
    if (result != null) {
      collector.setResult(index, result);
    }
  }

  private List<SubqueryResult> collectResults(List<byte[]> results) {
    return collectResults(new ResultCollector(results.size(), budget), results);
  }

  private List<SubqueryResult> collectResults(ResultCollector collector, List<byte[]> results) {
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
