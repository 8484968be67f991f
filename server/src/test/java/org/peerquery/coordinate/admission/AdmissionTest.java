package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.QueryRouter;
import org.peerquery.coordinate.admission.Admission.Permit;
import org.peerquery.coordinate.admission.ConcurrencyLimit.LoadSignal;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;

final class AdmissionTest {
  private static final int LIMIT = ConcurrencyLimit.INITIAL_LIMIT;
  private static final int ASKER_LIMIT = 3 * LIMIT / 4;

  private final Admission admission = new Admission(new ConcurrencyLimit());

  @Test
  void greedyAskerLeavesSlotsAndQueueSpaceForOthers() {
    List<CompletableFuture<Permit>> greedy = acquirePermits("greedy", 2_000);
    assertThat(countGranted(greedy)).isEqualTo(ASKER_LIMIT);
    assertThat(greedy.getLast()).isCompletedExceptionally();
    List<CompletableFuture<Permit>> modest = acquirePermits("modest", LIMIT - ASKER_LIMIT + 1);
    assertThat(countGranted(modest)).isEqualTo(LIMIT - ASKER_LIMIT);
    assertThat(modest.getLast()).isNotDone();
    admission.releasePermit(greedy.getFirst().join(), LoadSignal.NONE);
    assertThat(countGranted(modest)).isEqualTo(LIMIT - ASKER_LIMIT + 1);
  }

  @Test
  void standingQueueIsCutShortAndDrains() {
    List<CompletableFuture<Permit>> permits = new ArrayList<>(acquirePermits("bonn", 200));
    waitUntil(
        "the queue is cut",
        () -> {
          permits.addAll(acquirePermits("bonn", 1));
          return permits.get(199).isCompletedExceptionally();
        });
    assertThat(permits.stream().filter(permit -> !permit.isDone())).hasSize(LIMIT / 4);
    for (CompletableFuture<Permit> permit : permits.subList(0, ASKER_LIMIT + LIMIT / 4)) {
      admission.releasePermit(permit.join(), LoadSignal.NONE);
    }
    assertThat(acquirePermits("bonn", 1).getFirst()).isCompleted();
  }

  @Test
  void askerShedsOnlyWhileItsWindowIsCongestedAndFull() {
    AskerLimit limit = new AskerLimit(() -> 0);
    Admission askerAdmission = new Admission(limit);
    List<Permit> permits = new ArrayList<>();
    while (permits.size() < AskerLimit.INITIAL_LIMIT) {
      permits.add(askerAdmission.acquirePermit("bonn", 0).join());
    }
    limit.recordSignal(LoadSignal.CONGESTION, 0, permits.size());
    assertThat(askerAdmission.isShedding("bonn")).isFalse();
    limit.recordSignal(LoadSignal.CONGESTION, AskerLimit.CONFIRMATION_NANOS, permits.size());
    assertThat(askerAdmission.isShedding("bonn")).isTrue();
    permits.subList(0, 2).forEach(permit -> askerAdmission.releasePermit(permit, LoadSignal.NONE));
    assertThat(askerAdmission.isShedding("bonn")).isFalse();
  }

  @Test
  void waitersThatReleaseAtOnceAreGrantedWithoutRecursion() {
    Permit first = acquirePermits("bonn", ASKER_LIMIT).getFirst().join();
    List<CompletableFuture<Long>> stackDepths =
        acquirePermits("bonn", 3).stream()
            .map(
                waiter ->
                    waiter.thenApply(
                        permit -> {
                          admission.releasePermit(permit, LoadSignal.NONE);
                          return StackWalker.getInstance().walk(Stream::count);
                        }))
            .toList();
    admission.releasePermit(first, LoadSignal.NONE);
    assertThat(stackDepths.getLast()).isCompletedWithValue(stackDepths.getFirst().join());
  }

  @Test
  void unusedLimitGrowsWithTheThroughput() {
    ConcurrencyLimit limit = new ConcurrencyLimit();
    IntStream.range(0, LIMIT).forEach(_ -> limit.recordSignal(LoadSignal.HEADROOM, 0, 1));
    assertThat(limit.getLimit()).isEqualTo(LIMIT);
    IntStream.range(0, 5_000).forEach(_ -> limit.recordSignal(LoadSignal.HEADROOM, 0, 1));
    assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MAX_LIMIT);
  }

  @Test
  void limitFollowsTheThroughputOnlyWhileThreadsWaitForACore() {
    ConcurrencyLimit limit = new ConcurrencyLimit();
    IntStream.range(0, 100).forEach(_ -> limit.recordStartDelay(20_000_000));
    assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MIN_SATURATED_LIMIT);
    IntStream.range(0, 100).forEach(_ -> limit.recordStartDelay(0));
    assertThat(limit.getLimit()).isEqualTo(LIMIT);
  }

  @Test
  void lateReadLowersTheLimitOnlyOnASaturatedCoordinator() {
    ConcurrencyLimit limit = new ConcurrencyLimit();
    limit.recordLateRead();
    assertThat(limit.getLimit()).isEqualTo(LIMIT);
    IntStream.range(0, 100).forEach(_ -> limit.recordStartDelay(20_000_000));
    limit.recordLateRead();
    assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MIN_LIMIT);
  }

  @Test
  void largeQueryOfOneAskerLeavesAPermitForAnother() {
    Admission largeQueries = new Admission(new LargeQueryLimit(1));
    Deadline deadline = Deadline.afterMillis(0);
    try (LargeQueryPermit first = new LargeQueryPermit(largeQueries, "bonn", deadline);
        LargeQueryPermit second = new LargeQueryPermit(largeQueries, "bonn", deadline);
        LargeQueryPermit other = new LargeQueryPermit(largeQueries, "jena", deadline)) {
      first.acquirePermit();
      first.acquirePermit();
      assertThatThrownBy(second::acquirePermit)
          .extracting(QueryRouter::getErrorCode)
          .isEqualTo(ErrorCode.OVERLOADED);
      other.acquirePermit();
    }
    assertThat(largeQueries.acquirePermit("bonn", 0)).isCompleted();
  }

  @Test
  void waitEndsInARefusal() {
    acquirePermits("bonn", ASKER_LIMIT);
    assertThatThrownBy(admission.acquirePermit("bonn", 1)::join)
        .extracting(QueryRouter::getErrorCode)
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void limitFallsOncePerRoundTripAndOnlyWhileItIsUsed() {
    ConcurrencyLimit limit = new ConcurrencyLimit();
    long startNanos = System.nanoTime() + 1;
    limit.recordSignal(LoadSignal.CONGESTION, startNanos, 1);
    assertThat(limit.getLimit()).isEqualTo(LIMIT);
    limit.recordSignal(LoadSignal.CONGESTION, startNanos, LIMIT);
    limit.recordSignal(LoadSignal.CONGESTION, startNanos, LIMIT);
    assertThat(limit.getLimit()).isEqualTo((int) (0.7 * LIMIT));
    IntStream.range(0, 5_000)
        .forEach(_ -> limit.recordSignal(LoadSignal.HEADROOM, startNanos, 256));
    assertThat(limit.getLimit()).isEqualTo(ConcurrencyLimit.MAX_LIMIT);
  }

  private List<CompletableFuture<Permit>> acquirePermits(String asker, int count) {
    return Stream.generate(() -> admission.acquirePermit(asker, 600_000)).limit(count).toList();
  }

  private static long countGranted(List<CompletableFuture<Permit>> permits) {
    return permits.stream().filter(permit -> permit.state() == Future.State.SUCCESS).count();
  }
}
