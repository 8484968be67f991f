package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.findSummary;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.PersonDatabase;
import org.peerquery.storage.scheduler.EvaluatorCounters.Counter;
import org.peerquery.transport.NettyTransport;

/** A relay answers for a peer with a real database only while that is unchanged and readable. */
@Timeout(60)
@SuppressWarnings("NullAway.Init") // Each test starts the network with its own configuration.
class PredictionTest {
  private static final int PEER_INDEX = 5;
  private static final String TABLES_ONLY = "tables: all";

  @TempDir Path directory;
  private PersonDatabase database;
  private TestNetwork network;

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
  void replacedSummaryDoesNotConfirmAnEarlierPrediction() throws Exception {
    startNetwork(TABLES_ONLY);
    database.executeSql("INSERT INTO person VALUES ('Herder')");
    waitUntil("the peer has a new summary that the relay has not seen", database::requestSummary);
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
  void resultsOfAPeerWithAViewAreNotCached() throws Exception {
    startNetwork(TABLES_ONLY + "\nviews: {recent: SELECT name FROM person}");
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
    NettyTransport transport = network.getPeer(0).getTransport();
    Relay relay = new Relay(transport, budget);
    for (int count = 0; count < 3; count++) {
      assertThat(predictsAbsence(transport, relay)).isFalse();
    }
    budget.releaseBytes(capacityBytes);
    waitUntil("the relay has the summary", () -> predictsAbsence(transport, relay));
  }

  @Test
  void arrivalLogNeverReturnsAnArrivalBeforeTheEvent() {
    ArrivalLog log = new ArrivalLog();
    for (int message = 1; message <= 100; message++) {
      log.recordArrival(10L * message, 5_000 + message);
    }
    assertThat(log.findFirstArrivalAfter(0)).isEqualTo(5_100);
    assertThat(log.findFirstArrivalAfter(10)).isEqualTo(5_100);
    assertThat(log.findFirstArrivalAfter(11)).isEqualTo(5_099);
    assertThat(log.findFirstArrivalAfter(Long.MAX_VALUE)).isEqualTo(5_037);
  }

  private static Deadline createDeadline() {
    return Deadline.afterMillis(30_000);
  }

  private static SubqueryResult createResult(String name) {
    return new SubqueryResult(List.of(new Row(new Object[] {name})), false, null);
  }

  private void startNetwork(String peerYaml) throws Exception {
    database = new PersonDatabase(directory, peerYaml);
    network = new TestNetwork(DispatchMode.AUTO, 1);
    network.replaceEvaluator(PEER_INDEX, database.getEvaluator());
    waitForPrediction();
  }

  private void cacheResult(String name) {
    waitUntil("the relay has the result", () -> isPredicted(name, createResult(name)));
  }

  private void waitForPrediction() {
    waitUntil("the relay has the summary", () -> isPredicted("Herder", SubqueryResult.EMPTY));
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

  /** Returns whether {@code relay} finds that a name is absent without a subquery. */
  private boolean predictsAbsence(NettyTransport transport, Relay relay) {
    long subqueryCount = countSubqueries();
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    transport
        .getEventLoop()
        .execute(
            () ->
                relay.startBatchedCalls(
                    RequestHeader.encodeHeader(
                        TestNetwork.ASKER, PersonDatabase.selectName("Herder"), createDeadline()),
                    List.of(new Target("p" + PEER_INDEX, database.getSubquery())),
                    System.nanoTime(),
                    (_, bytes) -> result.complete(bytes)));
    assertThat(Results.isEmpty(result.join())).isTrue();
    return countSubqueries() == subqueryCount;
  }

  private SubqueryResult dispatchSelection(Selection selection, Deadline deadline) {
    return network
        .getDispatcher()
        .dispatchSubqueries(
            TestNetwork.ASKER,
            List.of(new PeerSubquery("p" + PEER_INDEX, database.getSubquery(), List.of())),
            selection,
            deadline)
        .join()
        .getFirst();
  }
}
