package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.dispatch.TestNetwork.PEER_COUNT;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Selection.SharedSnapshot;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingPath;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueType;
import org.peerquery.proto.DispatchProto;
import org.peerquery.security.Identity;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.transport.Member;
import org.peerquery.transport.MessageStream;
import org.peerquery.transport.NettyTransport;
import org.peerquery.transport.StaticAddressBook;
import org.peerquery.transport.TestPeer;
import org.peerquery.transport.TransportCounters;
import org.peerquery.wire.Messages;

@Timeout(60)
class DispatcherTest {
  private static final int RELAY_COUNT = 2;

  @ParameterizedTest
  @EnumSource
  void eachConcurrentQueryGetsItsOwnResults(DispatchMode mode) {
    try (TestNetwork network = new TestNetwork(mode, RELAY_COUNT)) {
      // The distinct commands overflow the peers' dictionaries several times.
      Random random = new Random(1);
      String padding = "x".repeat(8_000);
      List<List<String>> commands = new ArrayList<>();
      List<CompletableFuture<List<SubqueryResult>>> futures = new ArrayList<>();
      for (int query = 0; query < 300; query++) {
        commands.add(
            IntStream.range(0, PEER_COUNT)
                .mapToObj(peer -> random.nextBoolean() ? "empty" : padding + random.nextInt(100))
                .toList());
        futures.add(network.dispatchCommands(commands.getLast()::get, query, createDeadline()));
      }
      for (int query = 0; query < futures.size(); query++) {
        for (int peer = 0; peer < PEER_COUNT; peer++) {
          String command = commands.get(query).get(peer);
          assertThat(futures.get(query).join().get(peer))
              .isEqualTo(
                  command.equals("empty")
                      ? SubqueryResult.EMPTY
                      : ScriptedEvaluator.createEcho(
                          "p" + peer, command, TestNetwork.ASKER, query));
        }
      }
    }
  }

  @Test
  void relayWithAnOlderDirectoryDoesNotAskTheFormerHolderOfAName() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 1)) {
      StaticAddressBook relayDirectory = network.detachDirectory(1);
      // Only the former process fails with this reason.
      network.replaceEvaluator(
          5,
          (tasks, listener) ->
              listener.accept(
                  SubqueryEvaluator.Completion.failTasks(tasks, UnreachedReason.DATABASE_ERROR)));
      Supplier<Map<Integer, UnreachedReason>> query =
          () -> listFailures(network.dispatchCommands(_ -> "echo", 1, createDeadline()).join());
      assertThat(query.get()).isEqualTo(Map.of(5, UnreachedReason.DATABASE_ERROR));
      try (var _ = network.replaceMember(5)) {
        assertThat(query.get()).doesNotContainValue(UnreachedReason.DATABASE_ERROR);
        TestPeer successor = network.getPeer(5);
        String fingerprint = successor.getIdentity().getFingerprint();
        relayDirectory.stageMember(
            new Member("p5", "127.0.0.1", successor.getPort(), Set.of(), fingerprint));
        waitUntil(
            "the relay has refreshed its directory",
            () ->
                query.get().isEmpty()
                    && relayDirectory.findMember("p5").fingerprint().equals(fingerprint));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void carriesLargeResultsAndFailures(DispatchMode mode) {
    try (TestNetwork network = new TestNetwork(mode, RELAY_COUNT)) {
      List<SubqueryResult> results =
          network
              .dispatchCommands(peer -> peer == 4 ? "fail" : "large", 1, createDeadline())
              .join();
      assertThat(listFailures(results)).isEqualTo(Map.of(4, UnreachedReason.DATABASE_ERROR));
      assertThat(results)
          .filteredOn(SubqueryResult::hasMore)
          .hasSize(PEER_COUNT - 1)
          .allMatch(result -> result.rows().size() == ScriptedEvaluator.LARGE_ROW_COUNT);
    }
  }

  @ParameterizedTest
  @EnumSource
  void relayAndPeerOfAnotherReleaseCostOnlyTheirOwnRows(DispatchMode mode) {
    try (TestNetwork network = new TestNetwork(mode, RELAY_COUNT)) {
      network.restartAsOtherRelease(1);
      network.restartAsOtherRelease(5);
      List<SubqueryResult> results =
          network.dispatchCommands(peer -> "echo", 1, createDeadline()).join();
      for (int peer = 0; peer < PEER_COUNT; peer++) {
        assertThat(results.get(peer))
            .isEqualTo(
                peer == 1 || peer == 5
                    ? SubqueryResult.ofFailure(UnreachedReason.UNREACHABLE)
                    : ScriptedEvaluator.createEcho("p" + peer, "echo", TestNetwork.ASKER, 1));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void killedPeersCostOnlyTheirOwnRowsUntilTheyRestart(DispatchMode mode) {
    try (TestNetwork network = new TestNetwork(mode, RELAY_COUNT)) {
      assertThat(dispatchEcho(network)).isEmpty();
      Map<Integer, UnreachedReason> expected = new HashMap<>();
      for (int peer : List.of(5, 1, 2)) {
        network.getPeer(peer).close();
        expected.put(peer, UnreachedReason.UNREACHABLE);
        assertThat(dispatchEcho(network)).isEqualTo(expected);
      }
      expected.keySet().forEach(network::restartPeer);
      assertThat(dispatchEcho(network)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void pausedRelayAndPeerCostOnlyTheirOwnRowsUntilTheyResume(DispatchMode mode) {
    try (TestNetwork network = new TestNetwork(mode, RELAY_COUNT)) {
      assertThat(dispatchEcho(network)).isEmpty();
      network.getPeer(1).pauseEventLoop();
      network.getPeer(5).pauseEventLoop();
      assertThat(dispatchEcho(network)).containsOnlyKeys(1, 5);
      assertThat(dispatchEcho(network)).containsOnlyKeys(1, 5);
      network.getPeer(1).resumeEventLoop();
      network.getPeer(5).resumeEventLoop();
      waitUntil("all peers are covered", () -> dispatchEcho(network).isEmpty());
    }
  }

  @Test
  void relayInSlowStartIsUsedForFailover() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2)) {
      NettyTransport coordinator = network.getPeer(0).getTransport();
      network.getPeer(1).close();
      assertThat(dispatchEcho(network)).containsOnlyKeys(1);
      assertThat(dispatchEcho(network)).containsOnlyKeys(1);
      network.restartPeer(1);
      waitUntil("p1 is reachable", () -> !coordinator.isSuspected("p1"));
      long handshakeCount = coordinator.getCounters().handshakes();
      network.getPeer(2).pauseEventLoop();
      assertThat(dispatchEcho(network)).containsOnlyKeys(2);
      // Only p1 may connect to p0. Without a relay, p0 would connect to each of the other peers.
      assertThat(coordinator.getCounters().handshakes()).isLessThanOrEqualTo(handshakeCount + 1);
    }
  }

  @Test
  void relayThatFailsItsCallsCostsNoRows() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2)) {
      network.restartWithoutRelaying(1);
      assertThat(dispatchEcho(network)).isEmpty();
      network.getPeer(2).close();
      assertThat(dispatchEcho(network)).containsOnlyKeys(2);
    }
  }

  @Test
  void callsThatMustNotArriveTwiceAvoidASilentRelay() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, RELAY_COUNT)) {
      var _ = holdRelayCalls(network, 1, new AtomicInteger());
      assertThat(dispatchEcho(network)).isEmpty();
      Selection repetition =
          new Selection(List.of(), null, 1).withSnapshot(new SharedSnapshot(1, 1, false));
      assertThat(
              TestNetwork.dispatchCommands(
                      network.getDispatcher(), _ -> "echo", repetition, createDeadline())
                  .join())
          .allMatch(result -> result.failure() == null);
    }
  }

  @Test
  void peersThatTheirRelayCannotReachTakeADetour() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2)) {
      network.replaceRelaying(1, (_, stream) -> new PartitionedRelay(stream));
      assertThat(dispatchEcho(network).values()).containsOnly(UnreachedReason.UNREACHABLE);
      waitUntil("all peers are covered", () -> dispatchEcho(network).isEmpty());
      assertThat(dispatchEcho(network)).isEmpty();
    }
  }

  @Test
  void silentRelayIsAvoidedUntilItReplies() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2)) {
      AtomicInteger subqueryMessageCount = new AtomicInteger();
      CompletableFuture<Boolean> resumption = holdRelayCalls(network, 1, subqueryMessageCount);
      assertThat(dispatchEcho(network)).isEmpty();
      waitUntil("the first query has reached the relay", () -> subqueryMessageCount.get() > 0);
      subqueryMessageCount.set(0);
      assertThat(dispatchEcho(network)).isEmpty();
      assertThat(subqueryMessageCount).hasValue(0);
      resumption.complete(true);
      waitUntil(
          "the relay gets subqueries again",
          () -> dispatchEcho(network).isEmpty() && subqueryMessageCount.get() > 0);
    }
  }

  @Test
  void silentRelayIsHedgedAlthoughTheOtherWasSilentAtFirst() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2)) {
      var _ = holdRelayCalls(network, 1, new AtomicInteger());
      CompletableFuture<Boolean> resumption = holdRelayCalls(network, 2, new AtomicInteger());
      var query = network.dispatchCommands(peer -> "echo", 1, Deadline.afterMillis(30_000));
      waitUntil("the longest hedge delay has passed", Deadline.afterMillis(2_000)::isExpired);
      resumption.complete(true);
      assertThat(listFailures(query.join())).isEmpty();
    }
  }

  @Test
  void subqueryTakesADetourThatIsFoundWhileItWaits() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 1)) {
      CompletableFuture<Boolean> waitEnd = new CompletableFuture<>();
      AtomicBoolean hasWaitingCall = new AtomicBoolean();
      network.replaceRelaying(
          1,
          (transport, stream) ->
              new PartitionedRelay(stream) {
                @Override
                void readCall(DispatchProto.Call call) {
                  if (call.getTargetsCount() > 1 && !hasWaitingCall.getAndSet(true)) {
                    // This result shows that the relay itself is not silent.
                    GroupReply reply = new GroupReply();
                    reply.addResult(0, Results.encodeEmpty(1));
                    sendReply(call, reply);
                    var _ =
                        waitEnd.thenRunAsync(() -> failTargets(call, 1), transport.getEventLoop());
                  } else {
                    super.readCall(call);
                  }
                }
              });
      var query = network.dispatchCommands(peer -> "echo", 1, createDeadline());
      waitUntil("the first query waits", hasWaitingCall::get);
      waitUntil("later queries take the detour", () -> dispatchEcho(network).isEmpty());
      waitEnd.complete(true);
      assertThat(listFailures(query.join())).isEmpty();
    }
  }

  @Test
  void slowRelayIsAvoidedUntilItRecovers() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2)) {
      AtomicLong delayMillis = new AtomicLong(400);
      AtomicInteger subqueryMessageCount = new AtomicInteger();
      network.replaceRelaying(
          1,
          (transport, stream) -> {
            RelaySession session =
                new RelaySession(stream, transport.getEventLoop(), new Relay(transport));
            return new MessageStream.Listener() {
              @Override
              public void handleData(byte[] payload) {
                if (new String(payload, StandardCharsets.UTF_8).contains(TestNetwork.ASKER)) {
                  subqueryMessageCount.incrementAndGet();
                }
                var _ =
                    transport
                        .getEventLoop()
                        .schedule(
                            () -> session.handleData(payload),
                            delayMillis.get(),
                            TimeUnit.MILLISECONDS);
              }

              @Override
              public void handleClose(MessageStream.CloseReason reason) {
                session.handleClose(reason);
              }
            };
          });
      BooleanSupplier usesRelay =
          () -> {
            subqueryMessageCount.set(0);
            assertThat(dispatchEcho(network)).isEmpty();
            return subqueryMessageCount.get() > 0;
          };
      assertThat(usesRelay.getAsBoolean()).isTrue();
      waitUntil("the slow relay gets no subquery", () -> !usesRelay.getAsBoolean());
      delayMillis.set(0);
      waitUntil("the relay gets subqueries again", usesRelay::getAsBoolean);
    }
  }

  @Test
  void congestedRelaysGetNoSecondCopyOfASubquery() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2)) {
      AtomicInteger targetCount = new AtomicInteger();
      delayRelayCalls(network, 1, 1_200, targetCount);
      delayRelayCalls(network, 2, 1_700, targetCount);
      // The first queries of a batch are hedged, since no relay has replied yet.
      waitUntil(
          "a batch of queries sends under 25% of its subqueries twice",
          () -> {
            targetCount.set(0);
            List<CompletableFuture<List<SubqueryResult>>> queries = new ArrayList<>();
            for (int index = 0; index < 200; index++) {
              queries.add(network.dispatchCommands(peer -> "echo", 1, createDeadline()));
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
            }
            int subqueryCount = queries.stream().mapToInt(query -> query.join().size()).sum();
            assertThat(targetCount).hasPositiveValue();
            return targetCount.get() < 1.25 * subqueryCount;
          });
    }
  }

  @Test
  void peerWithoutASummaryIsSeldomAskedForOne() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2)) {
      for (int query = 0; query < 100; query++) {
        assertThat(dispatchEcho(network)).isEmpty();
      }
      assertThat(network.getEvaluator(5).getSummaryRequestCount()).isBetween(1, 3);
    }
  }

  @Test
  void loopbackEvaluatorReachesTheLocalEvaluatorThroughTls() {
    StaticAddressBook addressBook = new StaticAddressBook();
    try (TestPeer peer = new TestPeer(Identity.generateIdentity("p0"), addressBook)) {
      SubqueryEvaluator.Task task =
          new SubqueryEvaluator.Task(
              7,
              TestNetwork.ASKER,
              new EncodedSubquery("echo".getBytes(StandardCharsets.UTF_8)),
              new Selection(List.of(), null, 3),
              Deadline.afterMillis(60_000));
      CompletableFuture<List<SubqueryEvaluator.Completion>> completions = new CompletableFuture<>();
      new LoopbackEvaluator(peer.getTransport(), addressBook, new ScriptedEvaluator("p0"))
          .submitBatch(List.of(task), completions::complete);
      assertThat(completions.join())
          .containsExactly(
              new SubqueryEvaluator.Completion(
                  7, ScriptedEvaluator.createEcho("p0", "echo", TestNetwork.ASKER, 3)));
      assertThat(peer.getTransport().getCounters().handshakes()).isPositive();
    }
  }

  @Test
  void relaySendsAPeerManySubqueriesInOneFrameAndRepeatedOnesAsReferences() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, RELAY_COUNT)) {
      String command = "x".repeat(1_000);
      network.getPeer(0).pauseEventLoop();
      var queries =
          IntStream.range(0, 200)
              .mapToObj(query -> network.dispatchCommands(peer -> command, query, createDeadline()))
              .toList();
      network.getPeer(0).resumeEventLoop();
      assertThat(queries).allMatch(query -> listFailures(query.join()).isEmpty());
      TransportCounters counters = network.getPeer(5).getTransport().getCounters();
      assertThat(counters.framesReceived()).isLessThan(queries.size() / 4);
      assertThat(counters.bytesReceived()).isLessThan(queries.size() * command.length() / 10);
    }
  }

  @Test
  @Tag("exclusive")
  void slowSubqueryDelaysNoOtherQueryAndIsNotDropped() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, RELAY_COUNT)) {
      var slowQuery =
          network.dispatchCommands(peer -> peer == 5 ? "hold" : "echo", 1, createDeadline());
      assertThat(dispatchEcho(network)).isEmpty();
      List<SubqueryResult> expiredResults =
          network
              .dispatchCommands(peer -> peer == 6 ? "hold" : "echo", 1, Deadline.afterMillis(2_500))
              .join();
      assertThat(listFailures(expiredResults)).isEqualTo(Map.of(6, UnreachedReason.TIMEOUT));
      waitUntil(
          "the expired subquery is cancelled",
          () -> network.getEvaluator(6).countRunningTasks() == 0);
      assertThat(slowQuery).isNotDone();
      network.getEvaluator(5).releaseTasks();
      assertThat(listFailures(slowQuery.join())).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void cancellationAndTheDeathOfTheCoordinatorReachEveryPeer(DispatchMode mode) {
    try (TestNetwork network = new TestNetwork(mode, RELAY_COUNT)) {
      Deadline deadline = createDeadline();
      var query = network.dispatchCommands(peer -> "hold", 1, deadline);
      waitForRunningTasks(network, 1);
      deadline.cancel();
      assertThat(query.join()).containsOnly(SubqueryResult.ofFailure(UnreachedReason.TIMEOUT));
      waitForRunningTasks(network, 0);
      var _ = network.dispatchCommands(peer -> "hold", 1, createDeadline());
      waitForRunningTasks(network, 1);
      network.getPeer(0).close();
      waitForRunningTasks(network, 0);
    }
  }

  @Test
  void peerThatGetsNoCpuForAMomentIsCoveredWithinALongDeadline() {
    try (TestNetwork network = new TestNetwork(DispatchMode.DIRECT, 0)) {
      network.getPeer(5).pauseEventLoop();
      var query = network.dispatchCommands(peer -> "echo", 1, createDeadline());
      Deadline pause = Deadline.afterMillis(10_000);
      waitUntil("the query or the pause has ended", () -> query.isDone() || pause.isExpired());
      network.getPeer(5).resumeEventLoop();
      assertThat(listFailures(query.join())).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  @Tag("exclusive")
  void pausedPeerDelaysOnlyLongQueriesAndOnlyAtFirst(DispatchMode mode) {
    try (TestNetwork network = new TestNetwork(mode, RELAY_COUNT)) {
      assertThat(dispatchEcho(network)).isEmpty();
      network.getPeer(5).pauseEventLoop();
      var longQuery = network.dispatchCommands(peer -> "echo", 1, Deadline.afterMillis(240_000));
      // The first waits for an eighth of its timeout. By then the peer is too long silent for the
      // others.
      for (long timeoutMillis : new long[] {32_000, 24_000, 9_000}) {
        Deadline deadline = Deadline.afterMillis(timeoutMillis);
        assertThat(listFailures(network.dispatchCommands(peer -> "echo", 1, deadline).join()))
            .isEqualTo(Map.of(5, UnreachedReason.TIMEOUT));
        assertThat(timeoutMillis - deadline.getRemainingMillis())
            .isLessThan(timeoutMillis == 32_000 ? 16_000 : 2_900);
      }
      network.getPeer(5).resumeEventLoop();
      assertThat(listFailures(longQuery.join())).isEmpty();
    }
  }

  @Test
  @ExpectedToFail("after 500 ms, a paused peer and one that is about to resume look alike")
  void pausedPeerDelaysALongQueryOnlyUntilItIsSuspected() {
    try (TestNetwork network = new TestNetwork(DispatchMode.DIRECT, 0)) {
      assertThat(dispatchEcho(network)).isEmpty();
      network.getPeer(5).pauseEventLoop();
      Deadline deadline = Deadline.afterMillis(32_000);
      network.dispatchCommands(peer -> "echo", 1, deadline).join();
      assertThat(32_000 - deadline.getRemainingMillis()).isLessThan(2_900);
    }
  }

  @Test
  @Tag("exclusive")
  void largeResultOnASlowLinkDelaysNoOtherQuery() throws Exception {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 1);
        SlowLink link = new SlowLink(network.getPeer(1).getPort())) {
      network.redirectRelay(1, link.getPort());
      waitUntil(
          "the relay answers through the link",
          () -> dispatchEcho(network).isEmpty() && link.getReplyByteCount() > 0);
      String largeCommand = "x".repeat(8_000_000);
      var _ =
          network.dispatchCommands(peer -> peer == 5 ? largeCommand : "empty", 1, createDeadline());
      waitUntil("the large result is in transit", () -> link.getReplyByteCount() > 100_000);
      Deadline limit = Deadline.afterMillis(500);
      assertThat(dispatchEcho(network)).isEmpty();
      assertThat(limit.isExpired()).as("the small query took over 500 ms").isFalse();
    }
  }

  @Test
  void fewQueriesWaitForOnePausedPeer() {
    try (TestNetwork network = new TestNetwork(DispatchMode.DIRECT, 0)) {
      network.getPeer(5).pauseEventLoop();
      var queries =
          IntStream.range(0, 40)
              .mapToObj(_ -> network.dispatchCommands(peer -> "echo", 1, createDeadline()))
              .toList();
      waitUntil(
          "at most 16 queries wait",
          () -> queries.stream().filter(query -> !query.isDone()).count() <= 16);
      network.getPeer(5).resumeEventLoop();
      assertThat(queries)
          .filteredOn(query -> !listFailures(query.join()).containsKey(5))
          .hasSize(16);
    }
  }

  @Test
  void longestTimeoutDoesNotWaitAMinuteForAPausedPeer() {
    assertThat(QueryBudget.computeMaxSilenceMillis(Deadline.afterMillis(600_000)))
        .isEqualTo(15_000);
  }

  @Test
  void queueToASlowPeerIsBounded() {
    try (TestNetwork network = new TestNetwork(DispatchMode.DIRECT, 0)) {
      for (int query = 0; query < CallChannel.MAX_CALL_COUNT; query++) {
        var _ = network.dispatchCommands(peer -> peer == 5 ? "hold" : "empty", 1, createDeadline());
      }
      assertThat(dispatchEcho(network)).containsEntry(5, UnreachedReason.OVERLOADED);
    }
  }

  @Test
  @ExpectedToFail("it is sent, and release 0 then closes the connection of all other queries")
  void nearWordSelectionIsNotSentToAMemberOfRelease0() {
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 0)) {
      network.setReleaseNumber(3, 0);
      Domain nearWord = Domain.ofPattern(WordPattern.parsePattern("forster~", false));
      Selection selection = new Selection(List.of(new Selection.Filter(0, nearWord)), null, 1);

      // The evaluator of p3 echoes each subquery that it receives.
      List<SubqueryResult> results =
          TestNetwork.dispatchCommands(
                  network.getDispatcher(), _ -> "echo", selection, createDeadline())
              .join();
      assertThat(listFailures(results)).containsOnlyKeys(3);
    }
  }

  @Test
  @ExpectedToFail("release 0 reports an unknown revision as a database error, which is passed on")
  void periodSubqueryListsNoDatabaseErrorForAMemberOfRelease0() {
    Column period = new Column("written", ValueType.PERIOD, false, false, false, null);
    Conjunction part =
        new Conjunction(List.of(new Atom(0, new int[] {0}, false)), List.of(), List.of());
    EncodedSubquery subquery =
        GoalCodec.encodeSubquery(
            new Subquery(1, List.of(new Goal(1, 0, part, List.of()))),
            new Layout(List.of(new Table("letter", List.of(period)))));
    try (TestNetwork network = new TestNetwork(DispatchMode.AUTO, 0)) {
      // Release 0 gives this reply to a subquery that requires Messages.PERIOD_REVISION.
      network.replaceEvaluator(
          3,
          (tasks, listener) ->
              listener.accept(
                  SubqueryEvaluator.Completion.failTasks(tasks, UnreachedReason.DATABASE_ERROR)));
      network.setReleaseNumber(3, 0);

      List<SubqueryResult> results =
          network
              .getDispatcher()
              .dispatchSubqueries(
                  TestNetwork.ASKER,
                  List.of(new PeerSubquery("p3", subquery, List.of(MappingPath.Empty.INSTANCE))),
                  new Selection(List.of(), null, 1),
                  createDeadline())
              .join();
      assertThat(listFailures(results)).doesNotContainValue(UnreachedReason.DATABASE_ERROR);
    }
  }

  /** Reaches no peer. */
  private static class PartitionedRelay extends CallSession {
    PartitionedRelay(MessageStream stream) {
      super(stream);
    }

    @Override
    void readCall(DispatchProto.Call call) {
      failTargets(call, 0);
    }

    final void failTargets(DispatchProto.Call call, int firstIndex) {
      GroupReply reply = new GroupReply();
      for (int index = firstIndex; index < call.getTargetsCount(); index++) {
        reply.addResult(index, Results.encodeFailure(UnreachedReason.UNREACHABLE));
      }
      sendReply(call, reply);
    }

    final void sendReply(DispatchProto.Call call, GroupReply reply) {
      addReply(call.getId(), DispatchProto.Reply.newBuilder().setGroup(reply.toProto()));
      flushReplies();
    }
  }

  /**
   * Restarts the relay at {@code index} so that it answers pings, but reads no call to relay until
   * the returned future is completed.
   */
  private static CompletableFuture<Boolean> holdRelayCalls(
      TestNetwork network, int index, AtomicInteger subqueryMessageCount) {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    network.replaceRelaying(
        index,
        (transport, stream) ->
            new MessageStream.Listener() {
              private final RelaySession session =
                  new RelaySession(stream, transport.getEventLoop(), new Relay(transport));
              private CompletableFuture<?> lastRead = resumption;

              @Override
              public void handleData(byte[] payload) {
                if (new String(payload, StandardCharsets.UTF_8).contains(TestNetwork.ASKER)) {
                  subqueryMessageCount.incrementAndGet();
                }
                lastRead =
                    lastRead.thenRunAsync(
                        () -> session.handleData(payload), transport.getEventLoop());
              }

              @Override
              public void handleClose(MessageStream.CloseReason reason) {
                session.handleClose(reason);
              }
            });
    return resumption;
  }

  /** Restarts the relay at {@code index} so that it reads each call {@code delayMillis} late. */
  private static void delayRelayCalls(
      TestNetwork network, int index, long delayMillis, AtomicInteger targetCount) {
    network.replaceRelaying(
        index,
        (transport, stream) ->
            new MessageStream.Listener() {
              private final RelaySession session =
                  new RelaySession(stream, transport.getEventLoop(), new Relay(transport));

              @Override
              public void handleData(byte[] payload) {
                Messages.parseMessage(DispatchProto.CallBatch.parser(), payload)
                    .getCallsList()
                    .stream()
                    .filter(call -> call.getAsker().toStringUtf8().equals(TestNetwork.ASKER))
                    .forEach(call -> targetCount.addAndGet(call.getTargetsCount()));
                var _ =
                    transport
                        .getEventLoop()
                        .schedule(
                            () -> session.handleData(payload), delayMillis, TimeUnit.MILLISECONDS);
              }

              @Override
              public void handleClose(MessageStream.CloseReason reason) {
                session.handleClose(reason);
              }
            });
  }

  private static Deadline createDeadline() {
    return Deadline.afterMillis(120_000);
  }

  private static Map<Integer, UnreachedReason> dispatchEcho(TestNetwork network) {
    return listFailures(network.dispatchCommands(peer -> "echo", 1, createDeadline()).join());
  }

  private static Map<Integer, UnreachedReason> listFailures(List<SubqueryResult> results) {
    return IntStream.range(0, results.size())
        .filter(peer -> results.get(peer).failure() != null)
        .boxed()
        .collect(Collectors.toMap(peer -> peer, peer -> results.get(peer).failure()));
  }

  private static void waitForRunningTasks(TestNetwork network, int taskCount) {
    waitUntil(
        "each peer runs " + taskCount + " tasks",
        () ->
            IntStream.range(0, PEER_COUNT)
                .allMatch(peer -> network.getEvaluator(peer).countRunningTasks() == taskCount));
  }
}
