package org.peerquery.coordinate.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.peerquery.coordinate.QueryRouter;
import org.peerquery.coordinate.admission.AdmissionController.Permit;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;

final class AdmissionControllerTest {
  private static final int LIMIT = QueryLimit.MIN_LIMIT;
  private static final int ASKER_LIMIT = 3 * LIMIT / 4;

  private final List<Runnable> backgroundTasks = new ArrayList<>();
  private final AdmissionController admission =
      new AdmissionController(1, backgroundTasks::add, Runnable::run);

  @Test
  void limitsSearchesToTheCoresThatTheyGet() {
    AdmissionController shared = new AdmissionController(32, backgroundTasks::add, Runnable::run);
    shared.recordSearchShare(0.3);
    assertThat(shared.getSearchLimit()).isEqualTo(8);
    List.of(0.1, 0.5, 0.2, 0.7).forEach(shared::recordSearchShare);
    assertThat(shared.getSearchLimit()).isEqualTo(4);
    Collections.nCopies(20, 0.95).forEach(shared::recordSearchShare);
    assertThat(shared.getSearchLimit()).isEqualTo(16);
  }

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
  void standingQueueIsCutShortAndDrains() {
    List<CompletableFuture<Permit>> permits = new ArrayList<>(admitQueries("bonn", 200));
    waitUntil(
        "the queue is cut",
        () -> {
          permits.addAll(admitQueries("bonn", 1));
          return permits.get(199).isCompletedExceptionally();
        });
    assertThat(permits.stream().filter(permit -> !permit.isDone())).hasSize(LIMIT / 4);
    permits.subList(0, ASKER_LIMIT + LIMIT / 4).forEach(permit -> permit.join().close());
    assertThat(admitQueries("bonn", 1).getFirst()).isCompleted();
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
    assertRefused(() -> admitAtOnce("jena"));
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
  void clientsOfOneAskerTakeTurnsInAFullQueue() {
    FairSemaphore queue = new FairSemaphore(() -> 1, 1);
    var greedy =
        Stream.generate(() -> queue.acquirePermit("bonn", 1, 600_000))
            .limit(1 + FairSemaphore.BURST_QUEUE_LENGTH)
            .toList();
    var modest = queue.acquirePermit("bonn", 2, 600_000);
    assertThat(greedy.getLast()).isCompletedExceptionally();
    assertThat(modest).isNotDone();

    IntStream.range(0, 3).forEach(_ -> queue.releasePermit("bonn"));
    assertThat(modest).isCompletedWithValue(true);
    assertThat(greedy.get(3)).isNotDone();
    queue.releasePermit("bonn");
    assertThat(greedy.get(3)).isCompletedWithValue(true);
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

  private Permit admitAtOnce(String asker) {
    return admission.admitQuery(asker, 0, Deadline.afterMillis(0)).join();
  }

  private List<CompletableFuture<Permit>> admitQueries(String asker, int count) {
    return Stream.generate(() -> admission.admitQuery(asker, 0, Deadline.afterMillis(600_000)))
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
