package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Deadline;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.RecordProto.SharedRecords;
import org.peerquery.record.TableCopy;
import org.peerquery.storage.PersonDatabase;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;

/** p0 caches the records of the snapshots of p5, whose replica offers no summary. */
@Timeout(60)
@SuppressWarnings("NullAway.Init") // JUnit sets the directory before the other fields.
class RecordReadsTest {
  private static final int OWNER_INDEX = 5;
  private static final String OWNER = "p" + OWNER_INDEX;

  @TempDir Path directory;
  private final TestNetwork network = new TestNetwork(DispatchMode.AUTO, 1);
  private final AtomicInteger taskCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> replyPermit = CompletableFuture.completedFuture(true);
  private Catalog catalog;
  private SnapshotStore store;
  private Snapshot snapshot;
  private PlannedNames names;

  @BeforeEach
  void publishSnapshot() throws Exception {
    catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE person (name TEXT); INSERT INTO person VALUES ('Kant'), ('Hamann');",
            "tables: all");
    store = new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters());
    snapshot = exportSnapshot();
    names = new PlannedNames(OWNER, snapshot.getLayout());
  }

  @AfterEach
  void stopNetwork() {
    network.close();
    store.close();
  }

  @Test
  void cachedRecordsCoverAnOwnerThatIsDown() {
    Dispatcher dispatcher = pinSnapshot(1, snapshot);
    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(snapshot, "Kant"));
    assertThat(findName(dispatcher, "Herder")).isEqualTo(createResult(snapshot));

    network.getPeer(OWNER_INDEX).close();

    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(snapshot, "Kant"));
    assertThat(findName(dispatcher, "Herder")).isEqualTo(createResult(snapshot));
    assertThat(findName(dispatcher, "Hamann").failure()).isEqualTo(UnreachedReason.UNREACHABLE);
    assertThat(names.getAssemblyCount()).isZero();
    assertThat(dispatcher.getCounters())
        .containsEntry("dispatch_cached_results", 2L)
        .containsEntry("dispatch_record_fetches", 3L);
  }

  @Test
  void queryLearnsOfASubqueryButNotOfAFetch() {
    Dispatcher dispatcher = pinSnapshot(1, snapshot);

    assertThat(countReportedSubqueries(dispatcher, PersonDatabase.selectName("Kant"))).isZero();
    assertThat(countReportedSubqueries(dispatcher, new Selection(List.of(), null, 10))).isOne();
  }

  @Test
  void withdrawnRowsLeaveTheCacheAndServeOnlyTheirDataVersion() throws Exception {
    Dispatcher earlier = pinSnapshot(1, snapshot);
    assertThat(findName(earlier, "Kant")).isEqualTo(createResult(snapshot, "Kant"));
    RecordCache cache = ((ScreeningDispatcher) earlier).records();
    assertThat(cache.getByteCount()).isPositive();
    SqliteFixture.executeSql(directory, "DELETE FROM person WHERE name = 'Kant'");
    Snapshot next = exportSnapshot();

    Dispatcher later = pinSnapshot(2, next);
    assertThat(cache.getByteCount()).isZero();
    assertThat(findName(earlier, "Kant")).isEqualTo(createResult(snapshot, "Kant"));
    assertThat(cache.getByteCount()).isZero();

    for (int count = 0; count < 2; count++) {
      assertThat(findName(later, "Kant")).isEqualTo(createResult(next));
      assertThat(findName(earlier, "Kant")).isEqualTo(createResult(snapshot, "Kant"));
    }
  }

  @Test
  void newManifestOfTheSameSnapshotEvictsTheRecordsOfADamagedCopy() {
    findName(pinSnapshot(1, snapshot), "Kant");
    findName(pinSnapshot(1, snapshot), "Kant");
    assertThat(taskCount).hasValue(1);

    assertThat(findName(pinSnapshot(2, snapshot), "Kant"))
        .isEqualTo(createResult(snapshot, "Kant"));
    assertThat(taskCount).hasValue(2);
  }

  @Test
  void changeOfTheOwnerInTheDirectoryEvictsItsRecords() {
    Dispatcher dispatcher = pinSnapshot(1, snapshot);
    findName(dispatcher, "Kant");

    network.replaceMember(OWNER_INDEX).close();

    assertThat(((ScreeningDispatcher) dispatcher).records().getByteCount()).isZero();
  }

  @Test
  void concurrentMissesShareOneFetch() {
    replyPermit = new CompletableFuture<>();
    Dispatcher dispatcher = pinSnapshot(1, snapshot);
    var first = searchName(dispatcher, "Kant", Deadline.afterMillis(9_000));
    var second = searchName(dispatcher, "Kant", Deadline.afterMillis(9_000));
    waitForSharedFetch(dispatcher);

    replyPermit.complete(true);

    assertThat(List.of(first.join(), second.join())).containsOnly(createResult(snapshot, "Kant"));
    assertThat(taskCount).hasValue(1);
  }

  @Test
  void queryOutlastsTheCancellationOfTheFetchThatItShares() {
    replyPermit = new CompletableFuture<>();
    Dispatcher dispatcher = pinSnapshot(1, snapshot);
    Deadline cancelled = Deadline.afterMillis(9_000);
    var first = searchName(dispatcher, "Kant", cancelled);
    var second = searchName(dispatcher, "Kant", Deadline.afterMillis(30_000));
    waitForSharedFetch(dispatcher);

    cancelled.cancel();
    assertThat(first.join().failure()).isEqualTo(UnreachedReason.TIMEOUT);
    replyPermit.complete(true);

    assertThat(second.join()).isEqualTo(createResult(snapshot, "Kant"));
  }

  @Test
  void fetchFillsTheCacheAfterItsQueryHasEnded() {
    Dispatcher dispatcher = pinSnapshot(1, snapshot);
    findName(dispatcher, "Hamann");
    replyPermit = new CompletableFuture<>();
    Deadline cancelled = Deadline.afterMillis(9_000);
    var first = searchName(dispatcher, "Kant", cancelled);
    waitUntil("the member has the fetch", () -> taskCount.get() == 2);
    cancelled.cancel();
    assertThat(first.join().failure()).isEqualTo(UnreachedReason.TIMEOUT);

    replyPermit.complete(true);

    assertThat(findName(dispatcher, "Kant")).isEqualTo(createResult(snapshot, "Kant"));
    assertThat(taskCount).hasValue(2);
  }

  @Test
  void recordsOfAWordServeTheTextsThatHaveIt() throws Exception {
    SqliteFixture.executeSql(directory, "INSERT INTO person VALUES ('Kant, Immanuel')");
    Snapshot next = exportSnapshot();
    Dispatcher dispatcher = pinSnapshot(1, next);
    Selection word =
        Subqueries.selectDomain(0, Domain.ofPattern(WordPattern.parsePattern("kant", false)));
    assertThat(dispatchSelection(dispatcher, word, Deadline.afterMillis(30_000)).join().rows())
        .hasSize(2);

    assertThat(findName(dispatcher, "Kant, Immanuel"))
        .isEqualTo(createResult(next, "Kant, Immanuel"));
    assertThat(findName(dispatcher, "Johann Kant")).isEqualTo(createResult(next));
    assertThat(taskCount).hasValue(1);
    assertThat(findName(dispatcher, "Kanter")).isEqualTo(createResult(next));
    assertThat(taskCount).hasValue(2);
  }

  @Test
  void partnerReceivesTheRecordsOfItsOwnState() throws Exception {
    network.promoteCoordinator(0);
    Dispatcher partner = network.promoteCoordinator(3).pinManifests(createManifests(1, snapshot));
    findName(partner, "Hamann");
    Dispatcher dispatcher = pinSnapshot(1, snapshot);
    LongAdder received = ((ScreeningDispatcher) partner).counters().receivedFetches;

    findName(dispatcher, "Kant");
    waitUntil("the partner has the records", () -> received.sum() == 1);

    assertThat(findName(partner, "Kant")).isEqualTo(createResult(snapshot, "Kant"));
    assertThat(taskCount).hasValue(2);
  }

  @Test
  void sharedRecordsOfAnotherStateAreIgnored() {
    Dispatcher dispatcher = pinSnapshot(1, snapshot);
    RecordCache cache = ((ScreeningDispatcher) dispatcher).records();
    List<SharedRecords.Entry> entries = new CopyOnWriteArrayList<>();
    cache.setFetchListener(encoder -> entries.add(encoder.get()));
    findName(dispatcher, "Kant");
    SharedRecords.Entry earlier = entries.getFirst();
    findName(pinSnapshot(2, snapshot), "Hamann");
    SharedRecords.Entry current = earlier.toBuilder().setManifestRevision(2).build();

    assertThat(cache.putSharedEntry(earlier)).isFalse();
    assertThat(cache.putSharedEntry(current.toBuilder().setStateId(1).build())).isFalse();
    assertThat(cache.putSharedEntry(current.toBuilder().setReplicaHash(1).build())).isFalse();
    assertThat(cache.putSharedEntry(current)).isTrue();
  }

  @Test
  void onlyAPartnerMayShareRecords() {
    network.promoteCoordinator(0);
    network.promoteCoordinator(3);
    assertThat(
            network
                .getPeer(4)
                .getTransport()
                .sendRequest(
                    "p0", Dispatchers.SHARED_RECORDS, new byte[0], Deadline.afterMillis(30_000)))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableOfType(ExecutionException.class)
        .withMessageContaining("no partner");

    List<String> coordinators = List.of("a", "b", "c", "d", "e");
    assertThat(coordinators.stream().map(name -> RecordSharing.listPartners(coordinators, name)))
        .containsExactly(
            List.of("b"), List.of("a"), List.of("d", "e"), List.of("c", "e"), List.of("c", "d"));
    assertThat(RecordSharing.listPartners(List.of("a"), "a")).isEmpty();
  }

  @Test
  void memberWithTooManyRecordsGetsItsSubqueryAndNoSecondFetch() throws Exception {
    insertNames(5_000);
    Dispatcher dispatcher = pinSnapshot(1, exportSnapshot());
    Selection selection =
        new Selection(
            List.of(
                new Selection.Filter(0, Domain.ofPattern(new LikePattern("Bach%", false, false)))),
            null,
            10_000);

    for (int count = 1; count <= 2; count++) {
      assertThat(
              dispatchSelection(dispatcher, selection, Deadline.afterMillis(30_000)).join().rows())
          .hasSize(5_000);
      assertThat(names.getAssemblyCount()).isEqualTo(count);
      assertThat(taskCount).hasValue(1 + count);
    }
  }

  @Test
  void copiedTableServesNewValuesUntilTheNextPublish() throws Exception {
    insertNames(2_000);
    Snapshot first = exportSummarizedSnapshot();
    Dispatcher earlier = pinSnapshot(1, first);
    DispatchCounters counters = ((ScreeningDispatcher) earlier).counters();
    searchNamesUntil(earlier, first, () -> counters.copyLookups.sum() > 0);
    long fetchCount = counters.fetches.sum();

    assertThat(findName(earlier, "Kant")).isEqualTo(createResult(first, "Kant"));
    assertThat(counters.fetches.sum()).isEqualTo(fetchCount);

    SqliteFixture.executeSql(directory, "DELETE FROM person WHERE name = 'Kant'");
    Snapshot next = exportSummarizedSnapshot();
    Dispatcher later = pinSnapshot(2, next);
    assertThat(((ScreeningDispatcher) later).records().getByteCount()).isZero();
    assertThat(findName(later, "Kant")).isEqualTo(createResult(next));
    long lookupCount = counters.copyLookups.sum();
    searchNamesUntil(later, next, () -> counters.copyLookups.sum() > lookupCount);
    assertThat(findName(later, "Kant")).isEqualTo(createResult(next));
    assertThat(findName(earlier, "Kant")).isEqualTo(createResult(first, "Kant"));
  }

  @Test
  void scansOfALargeTableCostLessThanItsFetches() throws Exception {
    insertNames(TableCopy.MAX_ROW_COUNT + 1);
    Snapshot large = exportSummarizedSnapshot();
    Dispatcher dispatcher = pinSnapshot(1, large);
    DispatchCounters counters = ((ScreeningDispatcher) dispatcher).counters();

    searchNamesUntil(
        dispatcher, large, () -> counters.fetches.sum() >= 1_000 && counters.scannedRows.sum() > 0);

    assertThat(counters.copyLookups.sum()).isZero();
    assertThat(counters.scannedRows.sum())
        .isLessThan(TableCopier.FETCH_COST * counters.fetches.sum());
  }

  @Test
  void memberThatRefusesAFetchGetsItsSubquery() {
    network.addSnapshot(
        OWNER_INDEX,
        OWNER,
        snapshot.getId(),
        (tasks, listener) -> {
          if (taskCount.getAndIncrement() == 0) {
            listener.accept(Completion.failTasks(tasks, UnreachedReason.DATABASE_ERROR));
          } else {
            snapshot.submitBatch(tasks, listener);
          }
        });

    assertThat(findName(pinSnapshot(1, snapshot), "Kant"))
        .isEqualTo(createResult(snapshot, "Kant"));
    assertThat(names.getAssemblyCount()).isOne();
  }

  @Test
  void cachedRecordsDoNotServeAPlanForAnotherLayout(@TempDir Path otherDirectory) throws Exception {
    Dispatcher dispatcher = pinSnapshot(1, snapshot);
    findName(dispatcher, "Kant");
    Catalog other =
        SqliteFixture.createCatalog(
            otherDirectory, "CREATE TABLE person (name TEXT, born INTEGER)", "tables: all");
    names = new PlannedNames(OWNER, other.getLayout());

    assertThat(findName(dispatcher, "Kant").failure()).isEqualTo(UnreachedReason.LAYOUT_CHANGED);
  }

  @Test
  void emptyFetchesMakeTheCoordinatorGetTheFilterOfASemiJoin() throws Exception {
    Path linkedDirectory = directory.resolve("linked");
    Catalog linked =
        SqliteFixture.createCatalog(
            linkedDirectory,
            """
            CREATE TABLE person (name TEXT, id INTEGER PRIMARY KEY);
            CREATE TABLE letter (
              sender_id INTEGER REFERENCES person, title TEXT, place TEXT, kind TEXT, note TEXT);
            WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 70000)
            INSERT INTO person SELECT 'Bach ' || i, i FROM n;
            INSERT INTO letter (sender_id) VALUES (1);
            """,
            "tables: all");
    for (int senderId = 1; senderId <= 2; senderId++) {
      SqliteFixture.executeSql(linkedDirectory, "UPDATE letter SET sender_id = " + senderId);
      Snapshot exported = store.exportSnapshot(linked, null, SnapshotProgress.IGNORED);
      network.addSnapshot(OWNER_INDEX, OWNER, exported.getId(), exported);
      names =
          new PlannedNames(
              OWNER, exported.getLayout(), "letter JOIN person ON sender_id = person.id");
      Dispatcher dispatcher = pinSnapshot(senderId, exported);
      LongAdder fetches = ((ScreeningDispatcher) dispatcher).counters().fetches;
      AtomicInteger otherId = new AtomicInteger(2);

      waitUntil(
          "the name of a person without letters needs no fetch",
          () -> {
            long fetchCount = fetches.sum();
            assertThat(findName(dispatcher, "Bach " + otherId.incrementAndGet()))
                .isEqualTo(createResult(exported));
            return fetches.sum() == fetchCount;
          });
      assertThat(otherId).hasValueLessThan(5_000);
      assertThat(findName(dispatcher, "Bach " + senderId))
          .isEqualTo(createResult(exported, "Bach " + senderId));
    }
    assertThat(names.getAssemblyCount()).isZero();
  }

  private void insertNames(int count) throws Exception {
    SqliteFixture.executeSql(
        directory,
        """
        WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
        INSERT INTO person SELECT 'Bach ' || i FROM n"""
            .formatted(count));
  }

  /** Searches for each of the first 2,000 names of {@link #insertNames} in turn. */
  private void searchNamesUntil(Dispatcher dispatcher, Snapshot source, BooleanSupplier condition) {
    AtomicInteger searchCount = new AtomicInteger();
    waitUntil(
        "the searches for names have had their effect",
        () -> {
          for (int count = 0; count < 20; count++) {
            String name = "Bach " + (1 + searchCount.getAndIncrement() % 2_000);
            assertThat(findName(dispatcher, name)).isEqualTo(createResult(source, name));
          }
          return condition.getAsBoolean();
        });
  }

  private Snapshot exportSummarizedSnapshot() throws Exception {
    Snapshot exported = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
    network.addSnapshot(OWNER_INDEX, OWNER, exported.getId(), exported);
    return exported;
  }

  private Snapshot exportSnapshot() throws Exception {
    Snapshot exported = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
    network.addSnapshot(
        OWNER_INDEX,
        OWNER,
        exported.getId(),
        (tasks, listener) -> {
          taskCount.addAndGet(tasks.size());
          var _ = replyPermit.thenRunAsync(() -> exported.submitBatch(tasks, listener));
        });
    return exported;
  }

  private Dispatcher pinSnapshot(long dataVersion, Snapshot pinned) {
    return network.getDispatcher().pinManifests(createManifests(dataVersion, pinned));
  }

  private static Manifests createManifests(long dataVersion, Snapshot pinned) {
    Manifest manifest = Manifest.createDraft(OWNER, 1, pinned.getId(), 0, 0, MirrorSet.NONE);
    return new Manifests(dataVersion, Map.of(OWNER, manifest.assignVersion(dataVersion, false)));
  }

  private static void waitForSharedFetch(Dispatcher dispatcher) {
    waitUntil(
        "a query waits for the fetch of the other",
        () -> ((ScreeningDispatcher) dispatcher).counters().sharedFetches.sum() == 1);
  }

  private int countReportedSubqueries(Dispatcher dispatcher, Selection selection) {
    AtomicInteger count = new AtomicInteger();
    Dispatcher.ProgressListener listener =
        new Dispatcher.ProgressListener() {
          @Override
          public void handleOverflow(PeerSubquery subquery) {}

          @Override
          public void handleAssembledSubquery() {
            count.incrementAndGet();
          }
        };
    var _ =
        dispatcher
            .dispatchSubqueries(
                TestNetwork.ASKER,
                names.listSubqueries(),
                selection,
                Deadline.afterMillis(30_000),
                listener)
            .join();
    return count.get();
  }

  private SubqueryResult findName(Dispatcher dispatcher, String name) {
    return searchName(dispatcher, name, Deadline.afterMillis(30_000)).join();
  }

  private CompletableFuture<SubqueryResult> searchName(
      Dispatcher dispatcher, String name, Deadline deadline) {
    return dispatchSelection(dispatcher, PersonDatabase.selectName(name), deadline);
  }

  private CompletableFuture<SubqueryResult> dispatchSelection(
      Dispatcher dispatcher, Selection selection, Deadline deadline) {
    return dispatcher
        .dispatchSubqueries(TestNetwork.ASKER, names.listSubqueries(), selection, deadline)
        .thenApply(List::getFirst);
  }

  private static SubqueryResult createResult(Snapshot source, String... rowNames) {
    List<Row> rows = Arrays.stream(rowNames).map(name -> new Row(new Object[] {name})).toList();
    return new SubqueryResult(rows, false, null, source.getId());
  }
}
