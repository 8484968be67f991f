package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueType;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SummaryBuilder;
import org.peerquery.transport.Member;
import org.peerquery.transport.NettyTransport;
import org.peerquery.transport.StaticAddressBook;
import org.peerquery.wire.Messages;

/** p0 reads the snapshots of p5, which p6 and p7 may mirror. */
@Timeout(60)
class ReplicaCallsTest {
  private static final int OWNER_INDEX = 5;
  private static final String OWNER = "p" + OWNER_INDEX;
  private static final EncodedSubquery SUBQUERY =
      GoalCodec.encodeSubquery(
          new Subquery(1, List.of(Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0))));

  private final TestNetwork network = new TestNetwork(DispatchMode.AUTO, 2);
  private final AtomicInteger absentNameCount = new AtomicInteger();

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void ownerThatIsDownIsCoveredByItsSummary() throws SQLException {
    NameSnapshot snapshot = addSnapshot(OWNER_INDEX, 1, "Kant");
    Dispatcher dispatcher = pinSnapshot(1);
    waitForScreening(dispatcher, snapshot);

    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(1, "Kant"));
    network.getPeer(OWNER_INDEX).close();
    assertThat(findName(dispatcher, "Herder")).isEqualTo(createResult(1));
    assertThat(findName(pinSnapshot(2), "Herder").failure()).isEqualTo(UnreachedReason.UNREACHABLE);
  }

  @Test
  void earlierSummaryDoesNotCoverAMemberWithAPeriodColumn() throws SQLException {
    NameSnapshot snapshot = new NameSnapshot(1, "1793", /* periodRevision= */ 0);
    network.addSnapshot(OWNER_INDEX, OWNER, 1, snapshot);
    waitForScreening(pinSnapshot(1), snapshot);
    network.getPeer(OWNER_INDEX).close();
    Column period = new Column("written", ValueType.PERIOD, false, false, true, null);
    Layout layout = new Layout(List.of(new Table("letter", List.of(period))));

    assertThat(findName(pinSnapshot(1), "1790")).isEqualTo(createResult(1));
    assertThat(findName(pinSnapshot(1).pinLayouts(Map.of(OWNER, layout)), "1790").failure())
        .isEqualTo(UnreachedReason.UNREACHABLE);
  }

  @Test
  void eachQueryReadsTheSnapshotThatItsManifestNames() throws SQLException {
    NameSnapshot first = addSnapshot(OWNER_INDEX, 1, "Kant");
    NameSnapshot second = addSnapshot(OWNER_INDEX, 2, "Herder");

    waitForScreening(pinSnapshot(1), first);
    assertThat(findName(pinSnapshot(2), "Herder")).isEqualTo(createResult(2, "Herder"));
    waitForScreening(pinSnapshot(2), second);
    for (int count = 0; count < 3; count++) {
      assertThat(findName(pinSnapshot(1), "Kant")).isEqualTo(createResult(1, "Kant"));
      assertThat(findName(pinSnapshot(2), "Kant")).isEqualTo(createResult(2));
    }
  }

  @Test
  void mirrorSuppliesRowsAndSummaryIfTheOwnerIsDownAndAnotherMirrorLacksTheSnapshot()
      throws SQLException {
    NameSnapshot copy = addSnapshot(7, 1, "Kant");
    network.getPeer(OWNER_INDEX).close();
    Dispatcher dispatcher = pinSnapshot(1, "p6", "p7");
    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(1, "Kant"));
    waitForScreening(dispatcher, copy);
    network.getPeer(7).close();
    assertThat(findName(dispatcher, "Herder")).isEqualTo(createResult(1));
    assertThat(findName(dispatcher, "Kant").failure()).isEqualTo(UnreachedReason.UNREACHABLE);
  }

  @Test
  void snapshotIsReadWithoutItsRelay() throws SQLException {
    NameSnapshot snapshot = addSnapshot(OWNER_INDEX, 1, "Kant");
    AtomicInteger relayedCount = new AtomicInteger();
    for (int index = 1; index <= 2; index++) {
      network.replaceRelaying(
          index,
          (transport, stream) -> {
            relayedCount.incrementAndGet();
            return new RelaySession(stream, transport.getEventLoop(), new Relay(transport));
          });
    }

    assertThat(findName(pinSnapshot(1), "Kant")).isEqualTo(createResult(1, "Kant"));
    // These relays have no handler for summary requests.
    waitForScreening(pinSnapshot(1), snapshot);
    assertThat(relayedCount).hasValue(0);
  }

  @Test
  void ownerThatTheCoordinatorCannotReachIsReadThroughARelay() throws SQLException {
    NameSnapshot snapshot = addSnapshot(OWNER_INDEX, 1, "Kant");
    StaticAddressBook directory = network.detachDirectory(0);
    Member owner = Objects.requireNonNull(directory.findMember(OWNER));
    network.getPeer(7).close();
    directory.putMember(
        new Member(
            OWNER, "127.0.0.1", network.getPeer(7).getPort(), Set.of(), owner.fingerprint()));

    waitUntil(
        "a detour is found",
        () -> findName(pinSnapshot(1), "Kant").equals(createResult(1, "Kant")));
    waitForScreening(pinSnapshot(1), snapshot);
  }

  @Test
  void slowOwnerIsHedgedAndThenAvoided() throws SQLException {
    AtomicInteger heldCount = new AtomicInteger();
    network.addSnapshot(OWNER_INDEX, OWNER, 1, (tasks, _) -> heldCount.addAndGet(tasks.size()));
    addSnapshot(6, 1, "Kant");
    Dispatcher dispatcher = pinSnapshot(1, "p6");
    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(1, "Kant"));
    assertThat(listReplicas(new PeerHealth(_ -> false, System::nanoTime)))
        .containsExactly(OWNER, "p6", "p7");
    PeerHealth health = ((ScreeningDispatcher) dispatcher).router().getHealth();
    assertThat(network.getPeer(0).getTransport().getEventLoop().submit(() -> listReplicas(health)))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(List.of("p6", "p7", OWNER));
    assertThat(heldCount).hasValueLessThanOrEqualTo(1);
  }

  @Test
  void mirrorAnswersForAnyNumberOfSilentOwners() throws SQLException {
    MirrorSet holders = new MirrorSet(List.of("p7"), List.of("p7"), 0);
    Map<String, Manifest> manifests = new HashMap<>();
    List<PeerSubquery> subqueries = new ArrayList<>();
    for (int index = 3; index <= 6; index++) {
      String owner = "p" + index;
      network.addSnapshot(index, owner, 1, (_, _) -> {});
      network.addSnapshot(7, owner, 1, new NameSnapshot(1, "Kant"));
      manifests.put(
          owner, Manifest.createDraft(owner, 1, 1, 0, 0, holders).assignVersion(1, false));
      subqueries.add(new PeerSubquery(owner, SUBQUERY, List.of()));
    }

    List<SubqueryResult> results =
        network
            .getDispatcher()
            .pinManifests(new Manifests(1, manifests))
            .dispatchSubqueries(
                TestNetwork.ASKER,
                subqueries,
                Subqueries.selectValue(0, "Kant"),
                Deadline.afterMillis(15_000))
            .join();

    assertThat(results).hasSize(4).containsOnly(createResult(1, "Kant"));
  }

  @Test
  void overloadDoesNotHedgeEveryRead() {
    MirrorSet holders = new MirrorSet(List.of("p7"), List.of("p7"), 0);
    Map<String, Manifest> manifests = new HashMap<>();
    List<PeerSubquery> subqueries = new ArrayList<>();
    for (int index = 3; index <= 6; index++) {
      String owner = "p" + index;
      network.addSnapshot(index, owner, 1, (_, _) -> {});
      network.addSnapshot(7, owner, 1, (_, _) -> {});
      manifests.put(
          owner, Manifest.createDraft(owner, 1, 1, 0, 0, holders).assignVersion(1, false));
      subqueries.addAll(Collections.nCopies(100, new PeerSubquery(owner, SUBQUERY, List.of())));
    }
    Dispatcher dispatcher = network.getDispatcher().pinManifests(new Manifests(1, manifests));

    IntStream.range(0, 10)
        .mapToObj(
            index ->
                dispatcher.dispatchSubqueries(
                    TestNetwork.ASKER,
                    subqueries,
                    Subqueries.selectValue(0, "Kant " + index),
                    Deadline.afterMillis(3_000)))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(((ScreeningDispatcher) dispatcher).counters().hedged.sum())
        .isLessThan(HedgePolicy.CAPACITY + 2L * subqueries.size());
  }

  @Test
  void retryBudgetKeepsHalfForRequiredRetriesAndRefills() {
    AtomicLong nowNanos = new AtomicLong();
    HedgePolicy budget = new HedgePolicy(nowNanos::get);
    assertThat(budget.tryAcquire(HedgePolicy.CAPACITY / 2 + 1, false)).isTrue();
    assertThat(budget.tryAcquire(1, false)).isFalse();
    assertThat(budget.tryAcquire(HedgePolicy.CAPACITY / 2 - 1, true)).isTrue();
    assertThat(budget.tryAcquire(1, true)).isFalse();

    budget.recordCalls((int) (1.5 / HedgePolicy.TOKENS_PER_CALL));
    assertThat(budget.tryAcquire(1, true)).isTrue();
    assertThat(budget.tryAcquire(1, true)).isFalse();
    nowNanos.set(HedgePolicy.REFILL_NANOS);
    assertThat(budget.tryAcquire(1, false)).isTrue();
  }

  @Test
  void overloadedOwnerIsRetriedAtAMirrorOnlyWithinTheBudget() throws SQLException {
    network.addSnapshot(
        OWNER_INDEX,
        OWNER,
        1,
        (tasks, listener) ->
            listener.accept(
                SubqueryEvaluator.Completion.failTasks(tasks, UnreachedReason.OVERLOADED)));
    addSnapshot(6, 1, "Kant");
    assertThat(findName(pinSnapshot(1, "p6"), "Kant")).isEqualTo(createResult(1, "Kant"));

    NettyTransport transport = network.getPeer(4).getTransport();
    Dispatcher exhausted =
        TestNetwork.createDirectDispatcher(transport, new Relay(transport), new MemoryPool(0))
            .pinManifests(createManifests(1, "p6"));
    ((ScreeningDispatcher) exhausted).router().getHedgePolicy().tryAcquire(Integer.MAX_VALUE, true);
    assertThat(findName(exhausted, "Kant").failure()).isEqualTo(UnreachedReason.OVERLOADED);
  }

  @Test
  void requestForManyRowsIsHedgedAfterAThirdOfItsTime() throws SQLException {
    network.addSnapshot(OWNER_INDEX, OWNER, 1, (_, _) -> {});
    NameSnapshot copy = addSnapshot(6, 1, "Kant");
    Dispatcher dispatcher = pinSnapshot(1, "p6");
    var download = dispatchSearch(dispatcher, SUBQUERY, "Kant", 100_000, 600_000);
    assertThat(dispatchSearch(dispatcher, SUBQUERY, "Kant", 100_000, 6_000).join())
        .containsExactly(createResult(1, "Kant"));
    assertThat(download).isNotDone();
    assertThat(copy.taskCount).hasValue(1);
  }

  @Test
  void longQueryWaitsForAPausedOwnerOnlyWithoutAMirror() throws SQLException {
    addSnapshot(OWNER_INDEX, 1, "Kant");
    addSnapshot(6, 1, "Kant");
    network.getPeer(OWNER_INDEX).pauseEventLoop();
    var withoutMirror = dispatchSearch(pinSnapshot(1), SUBQUERY, "Kant", 100_000, 600_000);
    assertThat(dispatchSearch(pinSnapshot(1, "p6"), SUBQUERY, "Kant", 100_000, 600_000))
        .succeedsWithin(Duration.ofSeconds(12))
        .isEqualTo(List.of(createResult(1, "Kant")));
    network.getPeer(OWNER_INDEX).resumeEventLoop();
    assertThat(withoutMirror.join()).containsExactly(createResult(1, "Kant"));
  }

  @Test
  void replicaThatFailedLongestAgoIsPreferredUntilThePenaltyEnds() {
    AtomicLong nowNanos = new AtomicLong();
    PeerHealth health = new PeerHealth(_ -> false, nowNanos::incrementAndGet);
    List.of("p7", OWNER, "p6")
        .forEach(replica -> health.recordReplicaFailure(replica, PeerHealth.ReplicaJob.READ));
    assertThat(listReplicas(health)).containsExactly("p7", OWNER, "p6");
    nowNanos.addAndGet(2 * PeerHealth.PENALTY_NANOS);
    assertThat(listReplicas(health)).containsExactly(OWNER, "p6", "p7");
  }

  @Test
  void filterBeyondTheSpeculativeShareIsFetchedOnceItIsNeeded() throws SQLException {
    NameSnapshot snapshot = addSnapshot(OWNER_INDEX, 1, "Kant");
    NettyTransport transport = network.getPeer(4).getTransport();
    MemoryPool budget = new MemoryPool(snapshot.summary.getByteCount());
    waitForScreening(
        TestNetwork.createDirectDispatcher(transport, new Relay(transport), budget)
            .pinManifests(createManifests(1)),
        snapshot);
    assertThat(budget.getFreeBytes()).isZero();
  }

  @Test
  void liveAndSnapshotMembersShareADispatch() throws SQLException {
    addSnapshot(OWNER_INDEX, 1, "Kant");
    List<SubqueryResult> results =
        pinSnapshot(1)
            .dispatchSubqueries(
                TestNetwork.ASKER,
                List.of(
                    new PeerSubquery(OWNER, SUBQUERY, List.of()),
                    new PeerSubquery(
                        "p6",
                        new EncodedSubquery("empty".getBytes(StandardCharsets.UTF_8)),
                        List.of())),
                Subqueries.selectValue(0, "Kant"),
                Deadline.afterMillis(30_000))
            .join();
    assertThat(results).containsExactly(createResult(1, "Kant"), SubqueryResult.EMPTY);
  }

  private static List<String> listReplicas(PeerHealth health) {
    Manifest manifest = createManifests(1, "p6", "p7").listSnapshotManifests().getFirst();
    List<String> replicas = new ArrayList<>();
    while (replicas.size() < 3) {
      replicas.add(health.selectReplica(manifest, PeerHealth.ReplicaJob.READ, replicas));
    }
    return replicas;
  }

  private NameSnapshot addSnapshot(int peerIndex, long snapshotId, String name)
      throws SQLException {
    NameSnapshot snapshot = new NameSnapshot(snapshotId, name);
    network.addSnapshot(peerIndex, OWNER, snapshotId, snapshot);
    return snapshot;
  }

  private Dispatcher pinSnapshot(long snapshotId, String... mirrors) {
    return network.getDispatcher().pinManifests(createManifests(snapshotId, mirrors));
  }

  /** The id of the snapshot is also its data version. */
  private static Manifests createManifests(long snapshotId, String... mirrors) {
    return createManifests(snapshotId, snapshotId, mirrors);
  }

  private static Manifests createManifests(long dataVersion, long snapshotId, String... mirrors) {
    MirrorSet holders = new MirrorSet(List.of(mirrors), List.of(mirrors), 0);
    Manifest manifest = Manifest.createDraft(OWNER, 1, snapshotId, 0, 0, holders);
    return new Manifests(dataVersion, Map.of(OWNER, manifest.assignVersion(dataVersion, false)));
  }

  private void waitForScreening(Dispatcher dispatcher, NameSnapshot snapshot) {
    waitUntil(
        "the coordinator has the filter",
        () -> {
          int taskCount = snapshot.taskCount.get();
          assertThat(findName(dispatcher, "Absent " + absentNameCount.incrementAndGet()))
              .isEqualTo(snapshot.summary.getEmptyResult());
          return snapshot.taskCount.get() == taskCount;
        });
  }

  private static SubqueryResult findName(Dispatcher dispatcher, String name) {
    return dispatchSearch(dispatcher, SUBQUERY, name, 256, 30_000).join().getFirst();
  }

  private static CompletableFuture<List<SubqueryResult>> dispatchSearch(
      Dispatcher dispatcher,
      EncodedSubquery subquery,
      String name,
      int rowLimit,
      long timeoutMillis) {
    return dispatcher.dispatchSubqueries(
        TestNetwork.ASKER,
        List.of(new PeerSubquery(OWNER, subquery, List.of())),
        new Selection(Subqueries.selectValue(0, name).filters(), null, rowLimit),
        Deadline.afterMillis(timeoutMillis));
  }

  private static SubqueryResult createResult(long snapshotId, String... names) {
    List<Row> rows = Arrays.stream(names).map(name -> new Row(new Object[] {name})).toList();
    return new SubqueryResult(rows, false, null, snapshotId);
  }

  /** A snapshot with one name. */
  private static final class NameSnapshot implements SubqueryEvaluator {
    private final String name;
    private final DataSummary summary;
    private final AtomicInteger taskCount = new AtomicInteger();

    NameSnapshot(long snapshotId, String name) throws SQLException {
      this(snapshotId, name, Messages.PERIOD_REVISION);
    }

    NameSnapshot(long snapshotId, String name, int periodRevision) throws SQLException {
      this.name = name;
      SummaryBuilder builder = new SummaryBuilder(snapshotId, 1, periodRevision, null);
      builder.addFilter(0, 0, new ArrayDeque<>(List.of(name))::poll);
      summary = builder.buildSummary();
    }

    @Override
    public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
      taskCount.addAndGet(tasks.size());
      for (Task task : tasks) {
        SubqueryResult result =
            task.selection().filters().getFirst().domain().contains(name)
                ? createResult(summary.getStateId(), name)
                : summary.getEmptyResult();
        listener.accept(List.of(new Completion(task.id(), result)));
      }
    }

    @Override
    public void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
      listener.accept(summary);
    }
  }
}
