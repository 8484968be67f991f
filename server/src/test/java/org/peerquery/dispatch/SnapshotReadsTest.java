package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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
import org.peerquery.proto.SubqueryProto;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.lookup.Lookup;
import org.peerquery.storage.lookup.LookupReport;
import org.peerquery.storage.lookup.StoredLookups;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SummaryBuilder;
import org.peerquery.transport.NettyTransport;
import org.peerquery.wire.Messages;

/** p0 reads the snapshots of p5, which p6 and p7 may mirror. */
@Timeout(60)
class SnapshotReadsTest {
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
  void ownerThatIsDownIsCoveredByItsSummaryAndByCachedLookups() throws SQLException {
    NameSnapshot snapshot = addSnapshot(OWNER_INDEX, 1, "Kant");
    Dispatcher dispatcher = pinSnapshot(1);
    waitForScreening(dispatcher, snapshot);
    snapshot.reportsLookups = true;
    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(1, "Kant"));
    network.getPeer(OWNER_INDEX).close();
    assertThat(findName(dispatcher, "Herder")).isEqualTo(createResult(1));
    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(1, "Kant"));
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
  void publishOfTheSameSnapshotEvictsTheLookupsOfADamagedCopy() throws SQLException {
    NameSnapshot damaged = addSnapshot(OWNER_INDEX, 1, "Kent");
    damaged.reportsLookups = true;
    waitForScreening(pinSnapshot(1), damaged);
    assertThat(findName(pinSnapshot(1), "Kent")).isEqualTo(createResult(1, "Kent"));

    addSnapshot(OWNER_INDEX, 1, "Kant");

    assertThat(findName(network.getDispatcher().pinManifests(createManifests(2, 1)), "Kent"))
        .isEqualTo(createResult(1));
  }

  @Test
  void eachQueryReadsTheSnapshotThatItsManifestNames() throws SQLException {
    NameSnapshot first = addSnapshot(OWNER_INDEX, 1, "Kant");
    NameSnapshot second = addSnapshot(OWNER_INDEX, 2, "Herder");
    first.reportsLookups = true;
    second.reportsLookups = true;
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
  void slowOwnerIsHedgedAndThenAvoided() throws SQLException {
    AtomicInteger heldCount = new AtomicInteger();
    network.addSnapshot(OWNER_INDEX, OWNER, 1, (tasks, _) -> heldCount.addAndGet(tasks.size()));
    addSnapshot(6, 1, "Kant");
    Dispatcher dispatcher = pinSnapshot(1, "p6");
    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(1, "Kant"));
    assertThat(listReplicas(new ReplicaSelector(), 0)).containsExactly(OWNER, "p6", "p7");
    ReplicaSelector selector = ((ScreeningDispatcher) dispatcher).replicas();
    assertThat(
            network
                .getPeer(0)
                .getTransport()
                .getEventLoop()
                .submit(() -> listReplicas(selector, 0)))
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
        .isLessThan(ReplicaSelector.MAX_FORCED_HEDGE_COUNT + subqueries.size());
  }

  @Test
  void limitOfForcedHedgesIsRenewedWhenThePenaltiesEnd() {
    ReplicaSelector selector = new ReplicaSelector();
    assertThat(selector.reserveForcedHedges(ReplicaSelector.MAX_FORCED_HEDGE_COUNT, 0)).isTrue();
    assertThat(selector.reserveForcedHedges(4, ReplicaSelector.PENALTY_NANOS)).isFalse();
    assertThat(selector.reserveForcedHedges(4, ReplicaSelector.PENALTY_NANOS + 1)).isTrue();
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
  void emptyResultsMakeTheCoordinatorFetchTheFilterOfASemiJoin(@TempDir Path directory)
      throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
        CREATE TABLE letter (sender_id INTEGER);
        CREATE TABLE person (name TEXT, id INTEGER PRIMARY KEY);
        INSERT INTO letter VALUES (1);
        INSERT INTO person VALUES ('Kant', 1), ('Herder', 2);
        """,
            "tables: all");
    try (SnapshotStore store =
        new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters())) {
      List<String> names = List.of("Kant", "Herder");
      for (int senderId = 1; senderId <= 2; senderId++) {
        SqliteFixture.executeSql(directory, "UPDATE letter SET sender_id = " + senderId);
        Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
        network.addSnapshot(OWNER_INDEX, OWNER, snapshot.getId(), snapshot);
        Dispatcher dispatcher =
            network.getDispatcher().pinManifests(createManifests(senderId, snapshot.getId()));
        EncodedSubquery senders =
            GoalCodec.encodeSubquery(
                new Subquery(
                    snapshot.getLayout().computeFingerprint(),
                    List.of(
                        Subqueries.createGoal(
                            List.of(Subqueries.createAtom(0, 1), Subqueries.createAtom(1, 0, 1)),
                            0))));
        String sender = names.get(senderId - 1);
        String other = names.get(2 - senderId);
        waitUntil(
            "only the search for the sender is sent",
            () -> {
              long sentCount = ((ScreeningDispatcher) dispatcher).counters().sent.sum();
              assertThat(dispatchSearch(dispatcher, senders, other, 256, 30_000).join())
                  .containsExactly(createResult(snapshot.getId()));
              assertThat(dispatchSearch(dispatcher, senders, sender, 256, 30_000).join())
                  .containsExactly(createResult(snapshot.getId(), sender));
              return ((ScreeningDispatcher) dispatcher).counters().sent.sum() == sentCount + 1;
            });
      }
    }
  }

  @Test
  void replicaThatFailedLongestAgoIsPreferredUntilThePenaltyEnds() {
    ReplicaSelector selector = new ReplicaSelector();
    List.of("p7", OWNER, "p6").forEach(selector::recordFailure);
    assertThat(listReplicas(selector, 0)).containsExactly("p7", OWNER, "p6");
    assertThat(listReplicas(selector, 2 * ReplicaSelector.PENALTY_NANOS))
        .containsExactly(OWNER, "p6", "p7");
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

  private static List<String> listReplicas(ReplicaSelector selector, long laterNanos) {
    Manifest manifest = createManifests(1, "p6", "p7").listSnapshotManifests().getFirst();
    List<String> replicas = new ArrayList<>();
    while (replicas.size() < 3) {
      replicas.add(selector.selectReplica(manifest, replicas, System.nanoTime() + laterNanos));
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
    private volatile boolean reportsLookups;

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
        listener.accept(
            List.of(
                new Completion(
                    task.id(),
                    result,
                    result.stateId(),
                    reportsLookups && task.reportsLookups() ? reportLookup() : null)));
      }
    }

    private SubqueryProto.Lookups reportLookup() {
      var empty =
          SubqueryProto.Lookups.newBuilder()
              .setLayoutFingerprint(1)
              .addColumnAccess(ByteString.copyFrom(new byte[1]))
              .build();
      return LookupReport.encodeLookups(
              new StoredLookups(empty).getLayout(),
              Map.of(new Lookup(0, 0, name), createResult(0, name).rows()),
              _ -> BitSet.valueOf(new long[] {1}))
          .toBuilder()
          .setStateId(summary.getStateId())
          .build();
    }

    @Override
    public void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
      listener.accept(summary);
    }
  }
}
