package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.lint.MappingChecker;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Term;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Condition;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Query;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledGraphCache;
import org.peerquery.rewrite.graph.Transition;
import org.peerquery.rewrite.unfold.Workspace;
import org.peerquery.sql.MappingHistory;
import org.peerquery.sql.MappingHistory.Text;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;
import org.peerquery.sql.RetainedLinks;
import org.peerquery.sql.TestLayouts;

/**
 * Plans queries at peer a of small networks, and reads the subqueries as {@link PlanPrinter} prints
 * them.
 */
final class PlannerTest {
  private static final Layout LAYOUT = TestLayouts.parseLayout("t: x, y, n integer");
  private static final String LONG_TEXT = "a".repeat(20_000);

  /** Takes 10^8 steps on {@code LONG_TEXT}. */
  private static final String SLOW_PATTERN = "%" + "_".repeat(10_000) + "b";

  private final NavigableMap<String, Layout> layouts =
      new TreeMap<>(Map.of("a", LAYOUT, "b", LAYOUT, "c", LAYOUT, "d", LAYOUT));
  private final NavigableMap<String, Mapping> mappings = new TreeMap<>();
  private final NavigableMap<String, BrokenMapping> brokenMappings = new TreeMap<>();
  private final Map<String, Text> earlierTexts = new TreeMap<>();
  private final Planner planner = new Planner();
  private long version;

  @Test
  void constantOfAMappingIsNotExpandedByThePlanner() {
    addMapping("b", "a", "(x) SELECT 'v' FROM b.t");
    String sql =
        "SELECT " + "REPLACE(".repeat(6) + "x" + ", 'v', 'vvvvvvvvvv')".repeat(6) + " FROM t";
    assertThat(planGoal(sql).subqueries())
        .hasSize(2)
        .allSatisfy(
            subquery -> assertThat(subquery.subquery().getBytes().length).isLessThan(100_000));
  }

  @Test
  void codesOfAnotherPeersMappingSelectItsRules() {
    addMapping("b", "a", "SELECT * FROM b.t");
    addMapping("c", "b", "(x, y) SELECT x, 'letter' FROM c.t UNION SELECT y, 'map' FROM c.t");
    addMapping("d", "b", "(x, y) SELECT x, 'book' FROM d.t");
    GoalPlan plan = planGoal("SELECT x FROM t WHERE y IN ('book', 'map')");
    assertThat(printGoals(plan, "c")).containsExactly("SELECT DISTINCT t1.y FROM t t1");
    assertThat(printGoals(planGoal("SELECT x FROM t WHERE y = 'map'"), "d")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"'l', 'p'|0", "'l', 'd'|1"},
      quoteCharacter = '"')
  void codeListCoversALongerOneIfAFilterExcludesTheFurtherCodes(
      String filteredCodes, int extraCount) {
    String codes = "CASE y WHEN 'l' THEN 'letter' WHEN 'p' THEN 'postcard' ";
    addMapping("b", "a", "(x, y) SELECT x, " + codes + "END FROM b.t");
    addMapping("c", "a", "(x, y) SELECT x, " + codes + "WHEN 'd' THEN 'draft' END FROM c.t");
    addMapping("b", "c", "SELECT * FROM b.t WHERE y IN (" + filteredCodes + ")");
    assertThat(printGoals(planGoal("SELECT x, y FROM t"), "b")).hasSize(1 + extraCount);
  }

  @Test
  void onlyRuleAddsItsColumnBesideThoseOfTheRelayedRule() {
    addMapping("b", "a", "(x, y) SELECT x, NULL FROM b.t UNION SELECT x, 'b' FROM ONLY b.t");
    addMapping("c", "b", "SELECT * FROM c.t");
    GoalPlan plan = planGoal("SELECT x, y FROM t");
    assertThat(printGoals(plan, "b")).containsExactly("SELECT DISTINCT t1.x, 'b' FROM t t1");
    assertThat(printGoals(plan, "c")).containsExactly("SELECT DISTINCT t1.x, NULL FROM t t1");
  }

  @Test
  void onlyRuleIsRedundantUnlessTheGoalReadsItsColumn() {
    addMapping("b", "a", "(x, y) SELECT x, NULL FROM b.t UNION SELECT x, 'b' FROM ONLY b.t");
    CompiledGraph graph = new CompiledGraphCache(_ -> {}).compileGraph(buildGraph());
    assertThat(listRedundancies(graph, 0)).containsExactly(true, true);
    assertThat(listRedundancies(graph, 1)).containsExactly(true, false);
  }

  /** Tells for each rule of the last edge whether a goal for one column of table t can skip it. */
  private static List<Boolean> listRedundancies(CompiledGraph graph, int column) {
    int[] variables = new int[column + 1];
    Arrays.setAll(variables, index -> index == column ? 0 : Atom.UNUSED);
    Conjunction required =
        new Conjunction(
            List.of(new Atom(0, variables, false)),
            List.of(),
            List.of(new Output(0, new Term.Variable(0))));
    Factor factor =
        GoalFactorizer.factorizeRoot(
                new Goal(1, 1, required, List.of()),
                new BitSet(),
                graph.getPeer(0).getFactors(),
                new Workspace())
            .getFactors()[0];
    Transition transition = Objects.requireNonNull(graph.getEdges().getLast().transition());
    int firstIndex = (int) transition.getRuleIndexes(0);
    return IntStream.range(0, transition.getAnchorRules(0).length)
        .mapToObj(index -> transition.isRedundant(factor, firstIndex + index))
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"n = 1; 1", "n IN (1, 2); 1", "n = 3; 2", "n IN (1, 3); 2"})
  void codeListCoversAConstantThatTheFilterImplies(String filter, int goalCount) {
    addMapping("b", "a", "SELECT * FROM b.t");
    addMapping("c", "a", "SELECT * FROM c.t");
    addMapping(
        "d",
        "b",
        "(x, y) SELECT x, CASE n WHEN 1 THEN 'map' WHEN 2 THEN 'map' WHEN 3 THEN 'book' END FROM d.t");
    addMapping("d", "c", "(x, y) SELECT x, 'map' FROM d.t WHERE " + filter);
    assertThat(printGoals(planGoal("SELECT x, y FROM t"), "d")).hasSize(goalCount);
  }

  @Test
  void cycleOfTemplatesThatCancelOnlyTogetherCloses() {
    addMapping("a", "b", "(x) SELECT 'http://x/' || x FROM a.t");
    addMapping("b", "c", "(x) SELECT 'https://' || PARSE_TEXT('http://{}', x, 1) FROM b.t");
    addMapping("c", "a", "(x) SELECT PARSE_TEXT('https://x/{}', x, 1) FROM c.t");
    MappingChecker.checkCycles(buildGraph(), mappings.keySet());
    GoalPlan plan = planGoal("SELECT x FROM t");
    assertThat(plan.unplanned()).isEmpty();
    assertThat(printGoals(plan, "a")).containsExactly("SELECT DISTINCT t1.x FROM t t1");
    assertThat(printGoals(plan, "b"))
        .containsExactly("SELECT DISTINCT PARSE_TEXT('http://x/{}', t1.x, 1) FROM t t1");
    assertThat(printGoals(plan, "c"))
        .containsExactly("SELECT DISTINCT PARSE_TEXT('https://x/{}', t1.x, 1) FROM t t1");
  }

  @Test
  void planFollowsEachEditAlthoughMemosOutliveIt() {
    addMapping("b", "a", "(x) SELECT x FROM b.t");
    addMapping("c", "b", "(x, y) SELECT x, y FROM c.t");
    assertThat(printGoals(planGoal("SELECT x FROM t"), "c"))
        .containsExactly("SELECT DISTINCT t1.x FROM t t1");
    addMapping("b", "a", "(x) SELECT y FROM b.t");
    assertThat(printGoals(planGoal("SELECT x FROM t"), "c"))
        .containsExactly("SELECT DISTINCT t1.y FROM t t1");
    addMapping("c", "b", "(y) SELECT x FROM c.t WHERE n = 1");
    assertThat(printGoals(planGoal("SELECT x FROM t"), "c"))
        .containsExactly("SELECT DISTINCT t1.x FROM t t1 WHERE t1.n = 1");
    mappings.remove("c_to_b");
    assertThat(printGoals(planGoal("SELECT x FROM t"), "c")).isEmpty();
  }

  /** The hash of a goal covers the order of a function's arguments by {@link List#hashCode}. */
  @Test
  void repairKeepsBothGoalsWithTheSameHash() {
    List<Integer> order = new ArrayList<>(IntStream.range(0, 12).boxed().toList());
    Layout wide = TestLayouts.parseLayout("t: " + formatColumns("c", order));
    List.of("b", "c", "d").forEach(peer -> layouts.put(peer, wide));
    Map<Integer, List<Integer>> ordersByHash = new HashMap<>();
    Random random = new Random(1);
    List<Integer> colliding;
    do {
      Collections.shuffle(order, random);
      colliding = ordersByHash.put(order.hashCode(), List.copyOf(order));
    } while (colliding == null || colliding.equals(order));
    String select =
        "SELECT l.c0, FORMAT_TEXT('"
            + "{}/".repeat(order.size())
            + "', %s) FROM b.t l JOIN b.t r ON r.c0 = l.c1";
    // A repair unfolds the asker's own goal anew, so the two goals arise one mapping further.
    layouts.put("e", LAYOUT);
    addMapping("e", "a", "SELECT * FROM e.t");
    addMapping(
        "b",
        "e",
        "(x, y) "
            + select.formatted(formatColumns("r.c", order))
            + " UNION "
            + select.formatted(formatColumns("r.c", colliding)));
    addMapping("d", "b", "SELECT * FROM d.t");
    List<String> expected = printGoals(planGoal("SELECT x, y FROM t"), "d", wide);
    assertThat(expected).hasSize(2);

    addMapping("c", "b", "SELECT * FROM c.t");
    assertThat(printGoals(planGoal("SELECT x, y FROM t"), "c", wide))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static String formatColumns(String prefix, List<Integer> indexes) {
    return indexes.stream().map(index -> prefix + index).collect(Collectors.joining(", "));
  }

  @Test
  void brokenTwoWayLinkListsOnlyItsLeaf() {
    addMapping("b", "a", "SELECT * FROM b.t");
    brokenMappings.put("a_to_c", new BrokenMapping("a_to_c", "a", "c", "unknown column 'z'"));
    brokenMappings.put("c_to_a", new BrokenMapping("c_to_a", "c", "a", "unknown column 'z'"));
    Layout earlierLayout = TestLayouts.parseLayout("t: z");
    earlierTexts.put(
        "a_to_c", new Text("INSERT INTO c.t (z) SELECT x FROM a.t", LAYOUT, earlierLayout));
    earlierTexts.put(
        "c_to_a", new Text("INSERT INTO a.t (x) SELECT z FROM c.t", earlierLayout, LAYOUT));
    assertThat(planGoal("SELECT x FROM t").unplanned())
        .extracting(GoalPlan.UnplannedPeer::peer)
        .containsOnly("c");
  }

  @Test
  void optionalJoinsOnValuesShareTheRootGoalOfTheRequiredTable() {
    addMapping("b", "a", "(x, y, n) SELECT x, y, n FROM b.t");
    String sql =
        "SELECT l.n, s.n AS first, r.n AS second FROM t l LEFT JOIN t s ON s.y = l.x LEFT JOIN t r ON r.x = l.y";
    QueryPlan plan =
        planner.planQuery(
            buildGraph(),
            "a",
            new QueryParser().parseQuery(sql, List.of(), "a", LAYOUT),
            Deadline.afterMillis(120_000));
    assertThat(plan.joins()).hasSize(4);
    assertThat(plan.joins().stream().map(join -> join.components().getFirst().root()).distinct())
        .hasSize(1);
  }

  @Test
  void brokenMappingReportsEachPeerBehindIt() {
    addMapping("b", "a", "(x) SELECT x FROM b.t");
    addMapping("d", "c", "(x) SELECT x FROM d.t");
    brokenMappings.put("c_to_b", new BrokenMapping("c_to_b", "c", "b", "unknown column 'z'"));
    GoalPlan plan = planGoal("SELECT x FROM t");
    assertThat(plan.subqueries()).extracting(PeerSubquery::peer).containsExactly("a", "b");
    assertThat(plan.unplanned())
        .extracting(GoalPlan.UnplannedPeer::peer, GoalPlan.UnplannedPeer::reason)
        .containsExactly(
            tuple("c", UnreachedReason.LAYOUT_CHANGED), tuple("d", UnreachedReason.LAYOUT_CHANGED));
    assertThat(plan.unplanned().getLast().path().listSteps())
        .extracting(MappingPath.Step::mapping)
        .containsExactly("b_to_a", "c_to_b", "d_to_c");
    assertThat(plan.warnings())
        .singleElement()
        .asString()
        .contains("'c_to_b'", "unknown column 'z'");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
      (x) SELECT LOWER(y) FROM b.t                                 ~ LOWER(t1.y), NULL FROM t t1
      (x, n) SELECT x || y, 7 FROM b.t                             ~ (t1.x || t1.y), 7 FROM t t1
      (n) SELECT 10 - n * 2 FROM b.t                               ~ NULL, (10 - (t1.n * 2)) FROM t t1
      (x) SELECT CAST(n AS TEXT) FROM b.t                          ~ CAST(t1.n AS TEXT), NULL FROM t t1
      (x) SELECT 'a:' || ('b:' || x) FROM b.t                      ~ FORMAT_TEXT('a:b:{}', t1.x), NULL FROM t t1
      (n) SELECT CASE x WHEN 'a' THEN 1 ELSE 2 END FROM b.t        ~ NULL, CASE t1.x WHEN 'a' THEN 1 ELSE 2 END FROM t t1
      (x) SELECT x FROM b.t WHERE y IN ('d''Alembert', 'Kant')     ~ t1.x, NULL FROM t t1 WHERE t1.y IN ('Kant', 'd''Alembert')
      (x) SELECT x FROM b.t WHERE n <> 3                           ~ t1.x, NULL FROM t t1 WHERE (t1.n < 3 OR t1.n > 3)
      (x) SELECT x FROM b.t WHERE y NOT ILIKE 'k%'                 ~ t1.x, NULL FROM t t1 WHERE t1.y NOT ILIKE 'k%'
      (x, n) SELECT l.x, r.n FROM b.t l LEFT JOIN b.t r ON r.x = l.y ~ t1.x, t2.n FROM t t1 LEFT JOIN t t2 ON t2.x = t1.y
      """)
  void printsSubqueryInTheLayoutOfItsPeer(String rule, String expectedSql) {
    addMapping("b", "a", rule);
    assertThat(printGoals(planGoal("SELECT x, n FROM t"), "b"))
        .containsExactly("SELECT DISTINCT " + expectedSql);
  }

  @Test
  void mappingThatFailsToCompileBreaksOnlyItself() {
    addMapping("b", "a", "(x) SELECT x FROM b.t");
    addMapping("c", "b", "(x) SELECT x FROM c.t WHERE y = 'a' OR n = 1");
    Select select = mappings.get("c_to_b").rules().getFirst().select();
    Select oversized =
        new Select(
            select.from(),
            new Condition.And(Collections.nCopies(9, select.where())),
            select.outputs(),
            false);
    mappings.put(
        "c_to_b",
        new Mapping("c_to_b", "c", "b", false, List.of(new Rule(0, oversized, 1, Set.of()))));
    GoalPlan plan = planGoal("SELECT x FROM t");
    assertThat(plan.subqueries()).extracting(PeerSubquery::peer).containsExactly("a", "b");
    assertThat(plan.unplanned()).extracting(GoalPlan.UnplannedPeer::peer).containsExactly("c");
    assertThat(plan.warnings()).singleElement().asString().contains("'c_to_b'", "256");

    addMapping("c", "b", "(x) SELECT x FROM c.t");
    assertThat(planGoal("SELECT x FROM t").unplanned()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT x FROM t WHERE PARSE_TEXT(?, x, 1) IN (%1$s)",
        "SELECT FORMAT_TEXT(?, CASE x %2$s END) FROM t",
        "SELECT REPLACE(CASE x %2$s END, 'v', ?) FROM t"
      })
  void longConstantIsNotCopiedForEachListedValue(String format) {
    List<String> values = IntStream.range(0, 500).mapToObj(index -> "'v" + index + "'").toList();
    String sql =
        format.formatted(
            String.join(", ", values),
            String.join(" ", values.stream().map("WHEN %1$s THEN %1$s"::formatted).toList()));
    Query query =
        new QueryParser().parseQuery(sql, List.of("x".repeat(50_000) + "{}"), "a", LAYOUT);
    QueryPlan plan = planner.planQuery(buildGraph(), "a", query, Deadline.afterMillis(120_000));
    assertThat(plan.joins().toString().length()).isLessThan(500_000);
    assertThat(plan.goalPlans().values())
        .flatExtracting(GoalPlan::subqueries)
        .singleElement()
        .satisfies(
            subquery ->
                assertThat(GoalCodec.decodeSubquery(subquery.subquery()).toString().length())
                    .isLessThan(500_000));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void composedFunctionsStopAtASizeLimit() {
    String record =
        IntStream.range(0, 50)
            .mapToObj("SUBSTR(x, %d, 4)"::formatted)
            .collect(Collectors.joining(" || "));
    List<String> peers = List.of("a", "b", "c", "d", "e", "f", "g");
    for (int index = 1; index < peers.size(); index++) {
      String source = peers.get(index);
      layouts.put(source, LAYOUT);
      addMapping(
          source,
          peers.get(index - 1),
          "(x, y) SELECT " + record + ", y FROM " + source + ".t WHERE x <> ''");
    }
    GoalPlan plan = planGoal("SELECT x, y FROM t");
    assertThat(plan.unplanned())
        .extracting(GoalPlan.UnplannedPeer::peer)
        .contains("g")
        .doesNotContain("a", "b", "c");
    assertThat(printGoals(plan, "c")).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT NULLIF(x, ?) FROM t", "SELECT CASE x WHEN 'a' THEN ? END FROM t"})
  void longConstantCountsTowardTheMemos(String sql) {
    addMapping("b", "a", "(x) SELECT x FROM b.t");
    MappingGraph graph = buildGraph();
    Query query = new QueryParser().parseQuery(sql, List.of("x".repeat(1_000_000)), "a", LAYOUT);
    planner.planQuery(graph, "a", query, Deadline.afterMillis(120_000));
    assertThat(planner.measureMemoBytes(graph)).isGreaterThan(1_000_000);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deadlineStopsThePatternTestsOfAQuery() {
    List<@Nullable Object> params = new ArrayList<>(List.of(SLOW_PATTERN));
    IntStream.range(0, 1000).forEach(index -> params.add(index + LONG_TEXT));
    assertThatThrownBy(
            () -> planWithShortDeadline("x LIKE ? AND x IN (?" + ", ?".repeat(999) + ")", params))
        .hasMessageContaining("takes too long");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deadlineStopsThePatternTestsOfASearch() {
    addMapping(
        "b",
        "a",
        "(x) SELECT x FROM b.t WHERE "
            + IntStream.range(0, 20)
                .mapToObj(index -> "x NOT LIKE '" + SLOW_PATTERN + index + "'")
                .collect(Collectors.joining(" AND ")));
    addMapping(
        "c",
        "b",
        IntStream.range(0, 12)
            .mapToObj(index -> "'" + index + LONG_TEXT + "'")
            .collect(Collectors.joining(", ", "(x) SELECT x FROM c.t WHERE x IN (", ")")));
    assertThat(planWithShortDeadline("x IS NOT NULL", List.of()).goalPlans().values())
        .flatExtracting(GoalPlan::unplanned)
        .extracting(GoalPlan.UnplannedPeer::peer)
        .contains("c");
  }

  @Test
  void refusesALongListInEachOfManyAlternatives() {
    String values =
        IntStream.range(0, 10_000).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    String sql =
        "SELECT x FROM t WHERE n IN (" + values + ")" + " AND (x <> 'a' OR y <> 'b')".repeat(8);
    assertThatThrownBy(() -> planGoal(sql)).hasMessageContaining("listed values");
  }

  private QueryPlan planWithShortDeadline(String condition, List<@Nullable Object> params) {
    String sql = "SELECT x FROM t WHERE " + condition;
    Query query = new QueryParser().parseQuery(sql, params, "a", LAYOUT);
    return planner.planQuery(buildGraph(), "a", query, Deadline.afterMillis(2000));
  }

  private void addMapping(String source, String target, String rule) {
    String name = source + "_to_" + target;
    mappings.put(
        name,
        MappingParser.parseMapping(name, "INSERT INTO " + target + ".t " + rule, layouts::get));
  }

  private MappingGraph buildGraph() {
    return new RetainedLinks()
        .addLinks(
            new MappingGraph(++version, layouts, new TreeMap<>(mappings), brokenMappings),
            new MappingHistory() {
              @Override
              public OptionalLong findIntactVersion(String mapping) {
                return OptionalLong.of(0);
              }

              @Override
              public @Nullable Text findText(String mapping, long atVersion) {
                return earlierTexts.get(mapping);
              }
            });
  }

  private GoalPlan planGoal(String sql) {
    Query query = new QueryParser().parseQuery(sql, List.of(), "a", LAYOUT);
    Collection<GoalPlan> plans =
        planner
            .planQuery(buildGraph(), "a", query, Deadline.afterMillis(120_000))
            .goalPlans()
            .values();
    assertThat(plans).hasSize(1);
    return plans.iterator().next();
  }

  private static List<String> printGoals(GoalPlan plan, String peer) {
    return printGoals(plan, peer, LAYOUT);
  }

  private static List<String> printGoals(GoalPlan plan, String peer, Layout layout) {
    return plan.subqueries().stream()
        .filter(subquery -> subquery.peer().equals(peer))
        .flatMap(subquery -> GoalCodec.decodeSubquery(subquery.subquery()).goals().stream())
        .map(goal -> PlanPrinter.formatGoal(goal, layout))
        .toList();
  }
}
