package org.peerquery.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.execute.FakeNetwork.createComponent;
import static org.peerquery.execute.FakeNetwork.createFilter;
import static org.peerquery.execute.FakeNetwork.createJoin;
import static org.peerquery.execute.FakeNetwork.createQuery;
import static org.peerquery.execute.FakeNetwork.createRow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueFunction;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.rewrite.RootGoal;

final class QueryExecutorTest {
  /** Has a bulk limit of 3 MiB. */
  private static final long POOL_BYTES = (3 << 20) / 5 * 6;

  private static final Query ALL_ROWS = createQuery(List.of(), OptionalLong.empty(), 0);
  private static final List<SortKey> FIRST_COLUMN = List.of(new SortKey(0, false));

  private final FakeNetwork network = new FakeNetwork();

  @Test
  void refusesComputedColumnsThatWouldFillTheHeap() {
    JoinPlan join = createLongTextJoin(300);
    assertThatThrownBy(() -> executeJoins(ALL_ROWS, join)).hasMessageContaining("computed texts");
  }

  @Test
  void duplicateComputedRowsOfAlternativesCountOnce() {
    JoinPlan[] joins = Collections.nCopies(100, createLongTextJoin(3)).toArray(JoinPlan[]::new);
    assertThat(executeJoins(ALL_ROWS, joins).rows().size()).isEqualTo(3);
  }

  private JoinPlan createLongTextJoin(int rowCount) {
    RootGoal root =
        network.addRoot(
            1, Map.of("bonn", createRows(rowCount, index -> createRow("row " + index))));
    Term text =
        new Term.Call(
            new ValueFunction.FormatText(List.of("", "x".repeat(1_000_000))),
            List.of(new Term.Variable(0)));
    return new JoinPlan(
        1,
        1,
        List.of(createComponent(root, 0)),
        List.of(),
        List.of(new Output(0, text, List.of())));
  }

  @Test
  void bindJoinShipsOnlyMatchingRowsAndNamesBothSources() {
    RootGoal letters =
        network.addRoot(2, Map.of("weimar", List.of(createRow("ode", 7L), createRow("note", 8L))));
    RootGoal persons =
        network.addRoot(
            2,
            Map.of("bonn", createRows(5_000, index -> createRow((long) index, "person " + index))));
    Answer answer =
        executeJoins(
            ALL_ROWS,
            createJoin(
                List.of(createComponent(persons, 1, 2), createComponent(letters, 0, 1)),
                List.of(createFilter(0, "ode")),
                0,
                2));
    assertThat(answer.rows()).containsExactly(createRow("ode", "person 7"));
    assertThat(answer.sources()).containsExactly(List.of("bonn", "weimar"));
    assertThat(network.shippedRowCount).isEqualTo(2);
  }

  @Test
  void joinStartsFromTheFilterThatMatchesFewRows() {
    RootGoal kinds =
        network.addRoot(
            2, Map.of("bonn", createRows(5_000, index -> createRow("letter", (long) index))));
    RootGoal senders = network.addRoot(2, Map.of("weimar", List.of(createRow("Goethe", 7L))));
    Answer answer =
        executeJoins(
            ALL_ROWS,
            createJoin(
                List.of(createComponent(kinds, 0, 1), createComponent(senders, 2, 1)),
                List.of(createFilter(0, "letter"), createFilter(2, "Goethe")),
                1));
    assertThat(answer.isComplete()).isTrue();
    assertThat(answer.rows()).containsExactly(createRow(7L));
    assertThat(network.shippedRowCount).isLessThan(200);
  }

  @Test
  void codeOfALookupTableDoesNotSelectTheRowsOfAllPeers() {
    RootGoal codes = network.addRoot(2, Map.of("peer0", List.of(createRow("letter", "L"))));
    RootGoal letters =
        addRootAtManyPeers(peer -> createRows(200, index -> createRow("L", 200L * peer + index)));
    RootGoal senders = network.addRoot(2, Map.of("peer1", List.of(createRow("Goethe", 7L))));
    Answer answer =
        executeJoins(
            ALL_ROWS,
            createJoin(
                List.of(
                    createComponent(codes, 0, 1),
                    createComponent(letters, 1, 2),
                    createComponent(senders, 3, 2)),
                List.of(createFilter(0, "letter"), createFilter(3, "Goethe")),
                2));
    assertThat(answer.isComplete()).isTrue();
    assertThat(answer.rows()).containsExactly(createRow(7L));
    assertThat(network.shippedRowCount).isEqualTo(3);
    assertThat(network.overflowCount).isEqualTo(16);
  }

  @Test
  void valueThatIsFrequentAtOnePeerSendsAnUnselectiveProbeOnlyToOneSample() {
    RootGoal senders =
        addRootAtManyPeers(
            peer -> createRows(peer == 1 ? 200 : 1, index -> createRow("G", 200L * peer + index)));
    RootGoal kinds =
        addRootAtManyPeers(peer -> createRows(200, index -> createRow("L", 200L * peer + index)));
    JoinPlan join =
        createJoin(
            List.of(createComponent(senders, 0, 1), createComponent(kinds, 2, 1)),
            List.of(createFilter(0, "G"), createFilter(2, "L")),
            1);
    QueryExecutor executor = new QueryExecutor(network);
    for (int queryCount = 1; queryCount <= 2; queryCount++) {
      Answer answer =
          executor.executeQuery(
              "asker", ALL_ROWS, network.createPlan(List.of(join)), Deadline.afterMillis(60_000));
      assertThat(answer.isComplete()).isTrue();
      assertThat(answer.rows()).hasSize(299);
      assertThat(network.shippedRowCount).isLessThanOrEqualTo(queryCount * 2 * 299 + 16);
      assertThat(network.overflowCount).isEqualTo(16 + queryCount);
    }
  }

  private RootGoal addRootAtManyPeers(IntFunction<List<Row>> rowFactory) {
    Map<String, List<Row>> rowsByPeer = new HashMap<>();
    IntStream.range(0, 100).forEach(peer -> rowsByPeer.put("peer" + peer, rowFactory.apply(peer)));
    return network.addRoot(2, rowsByPeer);
  }

  @Test
  @Tag("exclusive")
  void stalledPeerUsesUpOnlyOneProbeOfAJoin() {
    Map<String, List<Row>> rows =
        Map.of("weimar", createRows(200, index -> createRow("x", (long) index)), "slow", List.of());
    network.stalledPeers.add("slow");
    JoinPlan join =
        createJoin(
            List.of(
                createComponent(network.addRoot(2, rows), 0, 1),
                createComponent(network.addRoot(2, rows), 2, 1)),
            List.of(createFilter(0, "x"), createFilter(2, "x")),
            1);
    Answer answer =
        new QueryExecutor(network)
            .executeQuery(
                "asker", ALL_ROWS, network.createPlan(List.of(join)), Deadline.afterMillis(5_000));
    assertThat(answer.unreached()).containsOnlyKeys("slow");
    assertThat(answer.rows()).hasSize(200);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rowsWithManyNullPatternsAreMerged() {
    Random random = new Random(1);
    List<Row> rows = new ArrayList<>();
    for (long index = 0; index < 40_000; index++) {
      Object[] cells = random.doubles(25).mapToObj(draw -> draw < 0.7 ? "x" : null).toArray();
      cells[0] = index;
      rows.add(createRow(cells.clone()));
      cells[1] = null;
      rows.add(createRow(cells));
    }
    Integer[] variables = IntStream.range(0, 25).boxed().toArray(Integer[]::new);
    Answer answer =
        executeJoins(
            ALL_ROWS,
            createJoin(
                List.of(createComponent(network.addRoot(25, Map.of("bonn", rows)), variables)),
                List.of(),
                IntStream.range(0, 25).toArray()));
    assertThat(answer.rows().size()).isEqualTo(40_000);
  }

  @Test
  void joinsShareTheRequestForACommonComponent() {
    RootGoal root = network.addRoot(2, Map.of("bonn", List.of(createRow("a", "b"))));
    Answer answer =
        executeJoins(
            ALL_ROWS,
            createJoin(List.of(createComponent(root, 0, 1)), List.of(), 0),
            createJoin(List.of(createComponent(root, 0, 1)), List.of(), 1));
    assertThat(answer.rows()).containsExactly(createRow("a"), createRow("b"));
    assertThat(network.selections).hasSize(1);
  }

  @Test
  void limitRefillsOnlyThePeersThatCouldHoldEarlierRows() {
    Map<String, List<Row>> rowsByPeer = new HashMap<>();
    LongStream.range(0, 100)
        .forEach(
            peer ->
                rowsByPeer.put(
                    "peer" + peer, createRows(1_000, index -> createRow(1_000 * peer + index))));
    Answer answer =
        executeJoins(
            createQuery(FIRST_COLUMN, OptionalLong.of(100), 50),
            createJoin(List.of(createComponent(network.addRoot(1, rowsByPeer), 0)), List.of(), 0));
    assertThat(answer.rows()).isEqualTo(createRows(100, index -> createRow(50L + index)));
    // One request to all, then one to each of the 9 peers whose pages end before the 150th row.
    assertThat(network.selections).hasSize(10);
    assertThat(network.shippedRowCount).isLessThan(2_500);
  }

  @Test
  void limitFetchesRowsWithoutASortValueOnlyIfTheOthersAreTooFew() {
    List<Row> local = createRows(50, index -> createRow((long) index, "letter " + index));
    List<Row> remote = List.of(createRow(null, "a"), createRow(null, "b"));
    RootGoal root = network.addRoot(2, Map.of("weimar", local, "bonn", remote));
    JoinPlan join = createJoin(List.of(createComponent(root, 0, 1)), List.of(), 0, 1);
    Answer answer = executeJoins(createQuery(List.of(), OptionalLong.of(49), 0), join);
    assertThat(answer.rows()).isEqualTo(local.subList(0, 49));
    assertThat(answer.isTruncated()).isTrue();
    assertThat(answer.isComplete()).isTrue();
    assertThat(network.shippedRowCount).isEqualTo(50);
    assertThat(executeJoins(createQuery(List.of(), OptionalLong.of(2), 49), join).rows())
        .containsExactly(local.getLast(), remote.getFirst());
    assertThat(executeJoins(createQuery(List.of(), OptionalLong.of(2), 50), join).isTruncated())
        .isFalse();
  }

  @Test
  void pageThatEndsAtTheRowLimitReportsFurtherRows() {
    RootGoal root =
        network.addRoot(1, Map.of("weimar", createRows(110, index -> createRow((long) index))));
    Answer answer =
        new QueryExecutor(network, new ExecutionLimits(100, 16, 2_000, 256))
            .executeQuery(
                "asker",
                createQuery(FIRST_COLUMN, OptionalLong.of(10), 90),
                network.createPlan(
                    List.of(createJoin(List.of(createComponent(root, 0)), List.of(), 0))),
                Deadline.afterMillis(60_000));
    assertThat(answer.rows()).isEqualTo(createRows(10, index -> createRow(90L + index)));
    assertThat(answer.isTruncated()).isTrue();
  }

  @Test
  void limitOverAJoinShipsNeitherTable() {
    RootGoal letters =
        network.addRoot(
            2,
            Map.of(
                "weimar", createRows(5_000, index -> createRow((long) index, "person " + index))));
    RootGoal persons =
        network.addRoot(
            1, Map.of("bonn", createRows(2_500, index -> createRow("person " + 2 * index))));
    Answer answer =
        executeJoins(
            createQuery(FIRST_COLUMN, OptionalLong.of(10), 0),
            createJoin(
                List.of(createComponent(persons, 1), createComponent(letters, 0, 1)),
                List.of(),
                0));
    assertThat(answer.rows()).isEqualTo(createRows(10, index -> createRow(2L * index)));
    assertThat(network.shippedRowCount).isLessThan(100);
  }

  @Test
  void peerOfASkippedRoundIsCoveredOnlyIfItReplies() {
    RootGoal letters = network.addRoot(1, Map.of("weimar", List.of()));
    RootGoal persons =
        network.addRoot(2, Map.of("bonn", List.of(createRow("a", "b")), "jena", List.of()));
    network.failures.put("jena", UnreachedReason.UNREACHABLE);
    Answer answer =
        executeJoins(
            createQuery(List.of(), OptionalLong.of(0), 0),
            createJoin(
                List.of(createComponent(letters, 0), createComponent(persons, 0, 1)),
                List.of(),
                1));
    assertThat(answer.listCoveredPeers()).containsExactly("bonn", "weimar");
    assertThat(answer.unreached()).isEqualTo(Map.of("jena", UnreachedReason.UNREACHABLE));
    assertThat(network.shippedRowCount).isZero();
  }

  @Test
  @Tag("exclusive")
  void stalledPeerLeavesTimeForTheSecondRound() {
    RootGoal letters =
        network.addRoot(2, Map.of("weimar", List.of(createRow("ode", 7L)), "jena", List.of()));
    RootGoal persons =
        network.addRoot(2, Map.of("bonn", List.of(createRow(7L, "Goethe")), "jena", List.of()));
    network.stalledPeers.add("jena");
    QueryPlan plan =
        network.createPlan(
            List.of(
                createJoin(
                    List.of(createComponent(letters, 0, 1), createComponent(persons, 1, 2)),
                    List.of(createFilter(0, "ode")),
                    2)));
    Answer answer =
        new QueryExecutor(network)
            .executeQuery("asker", ALL_ROWS, plan, Deadline.afterMillis(3_000));
    assertThat(answer.rows()).containsExactly(createRow("Goethe"));
    assertThat(answer.unreached()).isEqualTo(Map.of("jena", UnreachedReason.TIMEOUT));
  }

  @Test
  void dispatcherThatNeverRepliesGivesAPartialAnswer() {
    RootGoal root = network.addRoot(1, Map.of("bonn", List.of()));
    QueryPlan plan =
        network.createPlan(List.of(createJoin(List.of(createComponent(root, 0)), List.of(), 0)));
    Answer answer =
        new QueryExecutor((_, _, _, _, _) -> new CompletableFuture<>())
            .executeQuery("asker", ALL_ROWS, plan, Deadline.afterMillis(50));
    assertThat(answer.unreached()).isEqualTo(Map.of("bonn", UnreachedReason.TIMEOUT));
  }

  @Test
  void crossProductStopsAtTheRowLimit() {
    RootGoal root =
        network.addRoot(1, Map.of("bonn", createRows(5_000, index -> createRow((long) index))));
    QueryPlan plan =
        network.createPlan(
            List.of(
                createJoin(
                    List.of(createComponent(root, 0), createComponent(root, 1)), List.of(), 0, 1)));
    Answer answer =
        new QueryExecutor(network, new ExecutionLimits(10_000, 16, 2_000, 256))
            .executeQuery("asker", ALL_ROWS, plan, Deadline.afterMillis(60_000));
    assertThat(answer.rows()).hasSizeBetween(10_000, 10_001);
    assertThat(answer.unreached()).isEqualTo(Map.of("bonn", UnreachedReason.ROW_LIMIT));
  }

  @Test
  void rowLimitCostsOnlyThePeersThatDoNotFit() {
    RootGoal root =
        network.addRoot(
            1,
            Map.of(
                "bonn",
                createRows(6_000, index -> createRow((long) index)),
                "jena",
                createRows(6_000, index -> createRow(-1L - index)),
                "weimar",
                List.of(createRow(9_999L))));
    QueryPlan plan =
        network.createPlan(List.of(createJoin(List.of(createComponent(root, 0)), List.of(), 0)));
    Answer answer =
        new QueryExecutor(network, new ExecutionLimits(10_000, 16, 2_000, 256))
            .executeQuery("asker", ALL_ROWS, plan, Deadline.afterMillis(60_000));
    assertThat(answer.rows().size()).isEqualTo(6_001);
    assertThat(answer.unreached()).isEqualTo(Map.of("jena", UnreachedReason.ROW_LIMIT));
  }

  @Test
  void defaultLimitsAdmitOneHundredThousandRows() {
    RootGoal root =
        network.addRoot(
            2,
            Map.of(
                "bonn", createRows(100_000, index -> createRow((long) index, "letter " + index))));
    Answer answer =
        executeJoins(ALL_ROWS, createJoin(List.of(createComponent(root, 0, 1)), List.of(), 0, 1));
    assertThat(answer.isComplete()).isTrue();
    assertThat(answer.rows().size()).isEqualTo(100_000);
  }

  @Test
  void recursionFetchesOnlyDemandedRowsAndPrefixesPaths() {
    List<Row> edges = createRows(1_000, index -> createRow((long) index, index + 1L));
    RootGoal reachable = network.addRoot(2, Map.of("bonn", edges));
    RootGoal edge = network.addRoot(2, Map.of("jena", edges));
    network.addDerivation(
        reachable,
        createJoin(
            List.of(createComponent(reachable, 0, 1), createComponent(edge, 1, 2)),
            List.of(),
            0,
            2));
    Answer answer =
        executeJoins(
            ALL_ROWS,
            createJoin(
                List.of(createComponent(reachable, 0, 1)), List.of(createFilter(0, 980L)), 1));
    assertThat(answer.rows()).isEqualTo(createRows(20, index -> createRow(981L + index)));
    assertThat(network.shippedRowCount).isEqualTo(20);
    assertThat(answer.listCoveredPeers()).contains("jena");
  }

  @Test
  void selectedColumnsCountTowardTheMemoryOfARow() {
    try (MemoryAccount narrow = new MemoryAccount(new MemoryPool(POOL_BYTES), 2);
        MemoryAccount wide = new MemoryAccount(new MemoryPool(POOL_BYTES), 512)) {
      assertThat(narrow.reserveJoinRows(5_000)).isNull();
      assertThat(wide.reserveJoinRows(5_000)).isEqualTo(UnreachedReason.ROW_LIMIT);
    }
  }

  @Test
  void memoryBudgetRefusesLargeQueriesAndExemptsSmallOnes() {
    MemoryPool pool = new MemoryPool(POOL_BYTES);
    List<Row> megabyte = List.of(createRow("x".repeat(1 << 20)));
    try (MemoryAccount large = new MemoryAccount(pool, 0);
        MemoryAccount other = new MemoryAccount(pool, 0)) {
      assertThat(large.reserveRows(Collections.nCopies(3, megabyte.getFirst()))).isNull();
      assertThat(large.reserveRows(megabyte)).isEqualTo(UnreachedReason.ROW_LIMIT);
      assertThat(other.reserveRows(Collections.nCopies(2, megabyte.getFirst())))
          .isEqualTo(UnreachedReason.OVERLOADED);
      assertThat(other.reserveRows(List.of(createRow("small")))).isNull();
    }
    assertThat(pool.getUsedBytes()).isZero();
  }

  private Answer executeJoins(Query query, JoinPlan... joins) {
    return new QueryExecutor(network)
        .executeQuery(
            "asker", query, network.createPlan(List.of(joins)), Deadline.afterMillis(60_000));
  }

  private static List<Row> createRows(int count, IntFunction<Row> rowFactory) {
    return IntStream.range(0, count).mapToObj(rowFactory).toList();
  }
}
