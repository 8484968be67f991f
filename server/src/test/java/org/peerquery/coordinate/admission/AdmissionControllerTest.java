package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.QueryRouter;
import org.peerquery.coordinate.admission.AdmissionController.Permit;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

final class AdmissionControllerTest {
  private static final int LIMIT = QueryLimit.MIN_LIMIT;
  private static final int ASKER_LIMIT = 3 * LIMIT / 4;

  private final List<Runnable> backgroundTasks = new ArrayList<>();
  private final QueryLimit queryLimit = new QueryLimit(System::nanoTime);
  private final AdmissionController admission =
      new AdmissionController(1, backgroundTasks::add, Runnable::run, queryLimit);

  @Test
  void runsOneBackgroundSearchAtATime() {
    List<String> finished = new ArrayList<>();
    Permit permit = admitAtOnce("bonn");
    permit.offerBackgroundSearch(() -> finished.add("first"));
    permit.offerBackgroundSearch(() -> finished.add("dropped"));
    backgroundTasks.removeFirst().run();
    permit.offerBackgroundSearch(() -> finished.add("third"));
    backgroundTasks.forEach(Runnable::run);
    assertThat(finished).containsExactly("first", "third");
  }

  @Test
  void greedyAskerLeavesSlotsAndQueueSpaceForOthers() {
    List<CompletableFuture<Permit>> greedy = admitQueries("greedy", 2_000);
    assertThat(countGranted(greedy)).isEqualTo(ASKER_LIMIT);
    assertThat(greedy.getLast()).isCompletedExceptionally();
    List<CompletableFuture<Permit>> modest = admitQueries("modest", LIMIT - ASKER_LIMIT + 1);
    assertThat(countGranted(modest)).isEqualTo(LIMIT - ASKER_LIMIT);
    assertThat(modest.getLast()).isNotDone();
    greedy.getFirst().join().close();
    assertThat(countGranted(modest)).isEqualTo(LIMIT - ASKER_LIMIT + 1);
  }

  @Test
  void queriesThatWaitForASlowMemberCauseNoRefusalOnSaturatedCores() {
    for (int index = 0; index < 4 * QueryLimit.MAX_LIMIT; index++) {
      queryLimit.recordStartDelay(TimeUnit.SECONDS.toNanos(1));
      admitAtOnce("peer" + index % 3).setSuspended(true);
    }
    assertThat(queryLimit.getLimit(0)).isEqualTo(QueryLimit.MIN_SATURATED_LIMIT);
  }

  @Test
  void suspendedQueriesTakeNoPermitsAndResumeWithoutWaiting() {
    List<Permit> suspended = new ArrayList<>();
    for (int index = 0; index < 4 * LIMIT; index++) {
      suspended.add(admitAtOnce("bonn"));
      suspended.getLast().setSuspended(true);
    }
    assertThat(admission.isNearlyIdle()).isTrue();
    suspended.forEach(permit -> permit.setSuspended(false));
    assertThat(admitQueries("jena", 1).getFirst()).isNotDone();
    suspended.forEach(Permit::close);
    assertThat(admission.isNearlyIdle()).isTrue();
  }

  @Test
  void waitersThatReleaseAtOnceAreGrantedWithoutRecursion() {
    Permit first = admitQueries("bonn", ASKER_LIMIT).getFirst().join();
    List<CompletableFuture<Long>> stackDepths =
        admitQueries("bonn", 3).stream()
            .map(
                waiter ->
                    waiter.thenApply(
                        permit -> {
                          permit.close();
                          return StackWalker.getInstance().walk(Stream::count);
                        }))
            .toList();
    first.close();
    assertThat(stackDepths.getLast()).isCompletedWithValue(stackDepths.getFirst().join());
  }

  @Test
  void largeQueryOfOneAskerLeavesAPermitForAnother() {
    try (Permit first = admitAtOnce("bonn");
        Permit second = admitAtOnce("bonn");
        Permit other = admitAtOnce("jena")) {
      first.acquireLargePermit();
      first.acquireLargePermit();
      assertRefused(second::acquireLargePermit);
      other.acquireLargePermit();
    }
    admitAtOnce("bonn").acquireLargePermit();
  }

  @Test
  void largeQueryThatWaitsForAStalledPeerFreesItsPermit() {
    try (Permit waiting = admitAtOnce("bonn")) {
      waiting.acquireLargePermit();
      waiting.setSuspended(true);
      waiting.suspendLargePermit();
      try (Permit other = admitAtOnce("bonn")) {
        other.acquireLargePermit();
      }
      waiting.setSuspended(false);
      assertRefused(admitAtOnce("bonn")::acquireLargePermit);
    }
  }

  @Test
  void fullSearchSlotsRefuseOnlyTheFirstSearchOfAQuery() {
    Permit planning = admitAtOnce("bonn");
    assertThat(planning.runSearch(admission::isNearlyIdle)).isFalse();
    String plan =
        admitAtOnce("bonn")
            .runSearch(
                () ->
                    admitAtOnce("bonn")
                        .runSearch(
                            () -> {
                              assertRefused(() -> admitAtOnce("jena").runSearch(() -> "refused"));
                              return planning.runSearch(() -> "plan");
                            }));
    assertThat(plan).isEqualTo("plan");
  }

  @Test
  void contendedCoresRunAThirdAsManySearches() {
    AdmissionController large =
        new AdmissionController(32, backgroundTasks::add, Runnable::run, queryLimit);
    assertThat(countSearchPermits(large, 0)).isEqualTo(24);
    IntStream.range(0, 100).forEach(_ -> queryLimit.recordStartDelay(TimeUnit.SECONDS.toNanos(1)));
    assertThat(countSearchPermits(large, 0)).isEqualTo(8);
  }

  @Test
  void oversizedRequestRunsAloneBesideSmallOnes() {
    MemoryPool pool = new MemoryPool(12_000_000);
    CompletableFuture<Boolean> first = new CompletableFuture<>();
    CompletableFuture<Boolean> others = new CompletableFuture<>();
    RequestMemory.reserveRequest(pool, 200_000, first);
    RequestMemory.reserveRequest(pool, RequestMemory.MAX_SMALL_BYTES, others);
    assertRefused(() -> RequestMemory.reserveRequest(pool, 50_000, others));
    first.cancel(false);
    RequestMemory.reserveRequest(pool, 50_000, others);
    RequestMemory.reserveRequest(pool, 50_000, others);
  }

  /** Nests searches of distinct askers until one is refused. */
  private static int countSearchPermits(AdmissionController controller, int runningCount) {
    try (Permit permit =
        controller.admitQuery("peer" + runningCount, 0, Deadline.afterMillis(0)).join()) {
      permit.recordCacheMiss();
      return permit.runSearch(() -> countSearchPermits(controller, runningCount + 1));
    } catch (PeerQueryException refusal) {
      return runningCount;
    }
  }

  private Permit admitAtOnce(String asker) {
    return admission.admitQuery(asker, 0, Deadline.afterMillis(0)).join();
  }

  private List<CompletableFuture<Permit>> admitQueries(String asker, int count) {
    return Stream.generate(
            () -> admission.admitQuery(asker, 0, Deadline.afterMillis(Integer.MAX_VALUE)))
        .limit(count)
        .toList();
  }

  private static void assertRefused(ThrowingCallable call) {
    assertThatThrownBy(call).extracting(QueryRouter::getErrorCode).isEqualTo(ErrorCode.OVERLOADED);
  }

  private static long countGranted(List<CompletableFuture<Permit>> permits) {
    return permits.stream().filter(permit -> permit.state() == Future.State.SUCCESS).count();
  }
}
