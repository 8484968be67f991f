package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.findSummary;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.PersonDatabase;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.transport.NettyTransport;

/**
 * A coordinator answers for a peer with a real database only while that is unchanged and readable.
 */
@Timeout(60)
@SuppressWarnings("NullAway.Init") // Each test starts the network with its own configuration.
class PredictionTest {
  private static final int PEER_INDEX = 5;
  private static final String TABLES_ONLY = "tables: all";

  @TempDir Path directory;
  private PersonDatabase database;
  private TestNetwork network;
  private Dispatcher dispatcher;
  private PlannedNames names;
  private int absentNameCount;

  @AfterEach
  void stopNetwork() throws Exception {
    if (network != null) {
      network.close();
      database.close();
    }
  }

  @Test
  void nextQuerySeesAnInsertOfAnExcludedValue() throws Exception {
    startNetwork(TABLES_ONLY);
    database.executeSql("INSERT INTO person VALUES ('Herder')");
    assertThat(findName("Herder")).isEqualTo(createResult("Herder"));
  }

  @Test
  void cachedResultEndsWithItsSummary() throws Exception {
    startNetwork(TABLES_ONLY);
    cacheResult("Kant");
    database.executeSql("UPDATE person SET name = 'Fichte'");
    assertThat(findName("Kant")).isEqualTo(SubqueryResult.EMPTY);
  }

  @Test
  void fetchFromANewStateIsNotCachedUnderTheOldOne() throws Exception {
    startNetwork(TABLES_ONLY);
    long stateId = findStateId(PersonDatabase.selectName("Herder"));
    RecordCache cache = ((ScreeningDispatcher) dispatcher).records();
    long byteCount = cache.getByteCount();

    database.executeSql("INSERT INTO person VALUES ('Fichte')");

    assertThat(findStateId(PersonDatabase.selectName("Kant"))).isNotIn(0L, stateId);
    assertThat(cache.getByteCount()).isLessThanOrEqualTo(byteCount);
  }

  @Test
  void recordsOutlastACommitThatDoesNotAffectThem() throws Exception {
    // Slow filters would cause enough fetches for a table copy, which then replaces the records.
    startNetwork(TABLES_ONLY, /* copiesTables= */ false);
    DispatchCounters counters = ((ScreeningDispatcher) dispatcher).counters();
    // The first scan has nothing to compare with.
    database.executeSql("INSERT INTO person VALUES ('Fichte')");
    waitForPrediction();
    cacheResult("Kant");
    cacheResult("Fichte");

    database.executeSql("UPDATE person SET name = 'Herder' WHERE name = 'Fichte'");
    waitForPrediction();
    waitUntil(
        "the coordinator has tested both fetches",
        () -> counters.keptFetches.sum() > 0 && counters.outdatedFetches.sum() == 1);
    // The records move before queries see the new summary.
    waitForPrediction();

    assertThat(isPredicted("Kant", createResult("Kant"))).isTrue();
    assertThat(findName("Fichte")).isEqualTo(SubqueryResult.EMPTY);
    assertThat(findName("Herder")).isEqualTo(createResult("Herder"));
  }

  @Test
  void replacedSummaryDoesNotConfirmAnEarlierPrediction() throws Exception {
    startNetwork(TABLES_ONLY);
    database.executeSql("INSERT INTO person VALUES ('Herder')");
    waitUntil(
        "the peer has a new summary that the coordinator has not seen", database::requestSummary);
    assertThat(findName("Herder")).isEqualTo(createResult("Herder"));
  }

  @Test
  void lockedDatabaseAndKilledPeerAreUnreached() throws Exception {
    startNetwork(TABLES_ONLY);
    cacheResult("Kant");
    database.executeSql("BEGIN EXCLUSIVE");
    assertThat(findName("Kant").failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
    assertThat(findName("Herder").failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
    database.executeSql("ROLLBACK");
    waitForPrediction();
    assertThat(findName("Kant")).isEqualTo(createResult("Kant"));
    network.getPeer(PEER_INDEX).close();
    assertThat(findName("Herder").failure()).isEqualTo(UnreachedReason.UNREACHABLE);
    assertThat(findName("Kant").failure()).isEqualTo(UnreachedReason.UNREACHABLE);
  }

  @Test
  void onlyALaterRoundOfTheSameQueryReusesACheck() throws Exception {
    startNetwork(TABLES_ONLY);
    Deadline deadline = createDeadline();
    assertThat(findName("Herder", deadline)).isEqualTo(SubqueryResult.EMPTY);
    network.getPeer(PEER_INDEX).pauseEventLoop();
    assertThat(findName("Herder", deadline.shortenBy(1))).isEqualTo(SubqueryResult.EMPTY);
    assertThat(findName("Herder").failure()).isEqualTo(UnreachedReason.TIMEOUT);
    network.getPeer(PEER_INDEX).resumeEventLoop();
  }

  @Test
  void peerThatMissesACheckIsCoveredWithinALongDeadline() throws Exception {
    startNetwork(TABLES_ONLY);
    network.getPeer(PEER_INDEX).pauseEventLoop();
    CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS)
        .execute(network.getPeer(PEER_INDEX)::resumeEventLoop);
    assertThat(findName("Herder", Deadline.afterMillis(240_000))).isEqualTo(SubqueryResult.EMPTY);
  }

  @Test
  void resultsOfAPeerWithAVolatileViewAreNotCached() throws Exception {
    startNetwork(TABLES_ONLY + "\nviews: {recent: SELECT name FROM person WHERE unixepoch() > 0}");
    for (int count = 0; count < 3; count++) {
      assertThat(isPredicted("Kant", createResult("Kant"))).isFalse();
    }
  }

  @Test
  void predictedCachedAndEvaluatedResultsNameTheirState() throws Exception {
    startNetwork(TABLES_ONLY);
    cacheResult("Kant");
    Selection absent = PersonDatabase.selectName("Herder");
    long stateId = findStateId(absent);
    assertThat(findStateId(PersonDatabase.selectName("Kant"))).isNotZero().isEqualTo(stateId);
    long subqueryCount = countSubqueries();
    assertThat(findStateId(absent.withSnapshot(new Selection.SharedSnapshot(1, 1, false))))
        .isEqualTo(stateId);
    assertThat(countSubqueries()).isEqualTo(subqueryCount + 1);
    database.executeSql("INSERT INTO person VALUES ('Fichte')");
    assertThat(findStateId(absent)).isNotIn(0L, stateId);
  }

  @Test
  void rejectedSummaryIsRequestedAgainOnceItFits() throws Exception {
    startNetwork(TABLES_ONLY);
    waitUntil(
        "the summary has a filter",
        () -> database.requestSummary() && findSummary(database.getEvaluator()).getByteCount() > 0);
    long capacityBytes = 1 << 20;
    MemoryPool budget = new MemoryPool(capacityBytes);
    assertThat(budget.tryReserve(capacityBytes)).isTrue();
    NettyTransport transport = network.getPeer(PEER_INDEX + 1).getTransport();
    dispatcher = TestNetwork.createDirectDispatcher(transport, new Relay(transport), budget);
    for (int count = 0; count < 30; count++) {
      assertThat(isScreened("Absent " + count)).isFalse();
    }
    budget.releaseBytes(capacityBytes);
    waitForPrediction();
  }

  @Test
  void coordinatorRepeatsAFailedPrefetchWithoutAQuery() throws Exception {
    startNetwork(TABLES_ONLY);
    AtomicInteger requestCount = new AtomicInteger();
    network.replaceEvaluator(
        PEER_INDEX,
        new SubqueryEvaluator() {
          @Override
          public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
            throw new AssertionError("the test sends no subquery");
          }

          @Override
          public void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
            if (requestCount.incrementAndGet() <= 2) {
              listener.accept(null);
            } else {
              database.getEvaluator().findCurrentSummary(listener);
            }
          }
        });
    SummaryStore summaries =
        ((ScreeningDispatcher) network.promoteCoordinator(PEER_INDEX + 1)).summaries();
    waitUntil(
        "the coordinator has the summary", () -> summaries.findSummary("p" + PEER_INDEX) != null);
  }

  @Test
  void valuesThatWereDroppedFromAListAreFoundAfterACommit() throws Exception {
    startNetwork(TABLES_ONLY);
    Selection selection =
        new Selection(
            List.of(new Selection.Filter(0, Domain.ofPoints(List.of("Kant", "Herder")))), null, 10);
    assertThat(dispatchSelection(selection, createDeadline()).rows())
        .isEqualTo(createResult("Kant").rows());
    database.executeSql("INSERT INTO person VALUES ('Herder')");
    assertThat(dispatchSelection(selection, createDeadline()).rows()).hasSize(2);
  }

  @Test
  void checkThatPrecedesAQueryDoesNotServeIt() throws Exception {
    startNetwork(TABLES_ONLY);
    dispatcher.prepareQuery();
    assertThat(isScreened("Herder")).isTrue();
    database.executeSql("INSERT INTO person VALUES ('Herder')");
    Deadline deadline = createDeadline();
    dispatcher.prepareQuery();
    assertThat(findName("Herder", deadline)).isEqualTo(createResult("Herder"));
  }

  private static Deadline createDeadline() {
    return Deadline.afterMillis(30_000);
  }

  private static SubqueryResult createResult(String name) {
    return new SubqueryResult(List.of(new Row(new Object[] {name})), false, null);
  }

  private void startNetwork(String peerYaml) throws Exception {
    startNetwork(peerYaml, /* copiesTables= */ true);
  }

  private void startNetwork(String peerYaml, boolean copiesTables) throws Exception {
    database = new PersonDatabase(directory, peerYaml);
    network = new TestNetwork(DispatchMode.AUTO, 1);
    dispatcher = network.getDispatcher();
    ((ScreeningDispatcher) dispatcher).copier().setEnabled(copiesTables);
    names = new PlannedNames("p" + PEER_INDEX, database.getLayout());
    network.replaceEvaluator(PEER_INDEX, database.getEvaluator());
    waitForPrediction();
  }

  private void cacheResult(String name) {
    waitUntil("the coordinator has the records", () -> isPredicted(name, createResult(name)));
  }

  private void waitForPrediction() {
    waitUntil("the coordinator has the filter", () -> isScreened("Absent " + absentNameCount++));
  }

  /** Returns whether the summary shows the absence of {@code name}. */
  private boolean isScreened(String name) {
    LongAdder candidates = ((ScreeningDispatcher) dispatcher).counters().candidates;
    long previousCount = candidates.sum();
    assertThat(findName(name)).isEqualTo(SubqueryResult.EMPTY);
    return candidates.sum() == previousCount;
  }

  /** Checks the result for {@code name}, and returns whether the peer evaluated no subquery. */
  private boolean isPredicted(String name, SubqueryResult expected) {
    long subqueryCount = database.getEvaluator().getCounters().getTotal(Counter.SUBQUERIES);
    assertThat(findName(name)).isEqualTo(expected);
    return database.getEvaluator().getCounters().getTotal(Counter.SUBQUERIES) == subqueryCount;
  }

  private SubqueryResult findName(String name) {
    return findName(name, createDeadline());
  }

  private SubqueryResult findName(String name, Deadline deadline) {
    return dispatchSelection(PersonDatabase.selectName(name), deadline).withStateId(0);
  }

  private long findStateId(Selection selection) {
    return dispatchSelection(selection, createDeadline()).stateId();
  }

  private long countSubqueries() {
    return database.getEvaluator().getCounters().getTotal(Counter.SUBQUERIES);
  }

  private SubqueryResult dispatchSelection(Selection selection, Deadline deadline) {
    return dispatcher
        .dispatchSubqueries(TestNetwork.ASKER, names.listSubqueries(), selection, deadline)
        .join()
        .getFirst();
  }
}
