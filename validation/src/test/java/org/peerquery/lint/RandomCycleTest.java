package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Functions;
import org.peerquery.model.Deadline;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.rewrite.RecursionFinder;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;
import org.peerquery.sql.TestLayouts;

/**
 * Compares the cycle check with a fixpoint on random networks. The samples repeat each affix more
 * often than the fixpoint has rounds, so a cycle that only shortens values counts as unbounded too.
 */
final class RandomCycleTest {
  private static final int NETWORK_COUNT = Integer.getInteger("networkCount", 300);
  private static final int SAMPLE_COUNT = Integer.getInteger("sampleCount", 40);
  private static final int MAX_PATH_LENGTH = 30;
  private static final int MAX_TEXT_LENGTH = 20_000;
  private static final int MAX_ROWS_PER_SAMPLE = 100;
  private static final int REPEAT_COUNT = 32;
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final Layout LAYOUT = TestLayouts.parseLayout("t: x, y");

  /** In each, {@code $} is a column or another function. */
  private static final List<String> FUNCTIONS =
      List.of(
          "'a' || $",
          "'b' || $",
          "'ab' || $",
          "$ || 'a'",
          "'a,' || $",
          "$ || ';b'",
          "PARSE_TEXT('a{}', $, 1)",
          "PARSE_TEXT('b{}', $, 1)",
          "PARSE_TEXT('ab{}', $, 1)",
          "PARSE_TEXT('{}a', $, 1)",
          "FORMAT_TEXT('{},{}', $, $)",
          "FORMAT_TEXT('{};{}', $, $)",
          "FORMAT_TEXT('a{}, {}', $, $)",
          "PARSE_TEXT('{},{}', $, 1)",
          "PARSE_TEXT('{},{}', $, 2)",
          "PARSE_TEXT('{};{}', $, 1)",
          "PARSE_TEXT('{};{}', $, 2)",
          "PARSE_TEXT('a{}, {}', $, 1)",
          "PARSE_TEXT('{},{};{}', $, 2)");

  private record Fact(String peer, Row row) {}

  @Test
  void acceptsNoUnboundedCycleAndMostBoundedOnes() {
    int boundedCount = 0;
    List<String> falseRefusals = new ArrayList<>();
    List<String> limitedPlans = new ArrayList<>();
    for (int seed = 0; seed < NETWORK_COUNT; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      Map<String, String> sqlByName = drawMappings(random);
      TreeMap<String, Layout> layouts =
          new TreeMap<>(Map.of("a", LAYOUT, "b", LAYOUT, "c", LAYOUT));
      TreeMap<String, Mapping> mappings = new TreeMap<>();
      sqlByName.forEach(
          (name, sql) -> mappings.put(name, MappingParser.parseMapping(name, sql, layouts::get)));
      MappingGraph graph = new MappingGraph(1, layouts, mappings, new TreeMap<>());
      boolean isAccepted = MappingChecker.findUnboundedCycles(graph, mappings.keySet()).isEmpty();
      boolean isBounded = reachesFixpoint(graph, () -> drawText(random), SAMPLE_COUNT);
      assertThat(isBounded || !isAccepted).as("seed %d: %s", seed, sqlByName).isTrue();
      if (isAccepted && !closesRewriting(graph)) {
        limitedPlans.add("limited seed " + seed + ": " + sqlByName.values());
      }
      boundedCount += isBounded ? 1 : 0;
      if (isBounded
          && !isAccepted
          && reachesFixpoint(graph, () -> drawPeriodicText(random), 10 * SAMPLE_COUNT)) {
        falseRefusals.add("seed " + seed + ": " + sqlByName.values());
      }
    }
    falseRefusals.forEach(System.out::println);
    limitedPlans.forEach(System.out::println);
    System.out.println(boundedCount + " bounded networks, " + falseRefusals.size() + " refused");
    assertThat(boundedCount).isBetween(NETWORK_COUNT / 4, NETWORK_COUNT * 19 / 20);
    assertThat(falseRefusals).hasSizeLessThan(boundedCount / 50);
    assertThat(limitedPlans).hasSizeLessThan(boundedCount / 50);
  }

  private static boolean closesRewriting(MappingGraph graph) {
    RecursionFinder finder = new RecursionFinder();
    for (String peer : graph.layouts().keySet()) {
      Query query = new QueryParser().parseQuery("SELECT x, y FROM t", List.of(), peer, LAYOUT);
      if (!finder.closesRewriting(graph, peer, query, Deadline.afterMillis(TIMEOUT_MILLIS))) {
        return false;
      }
    }
    return true;
  }

  private static Map<String, String> drawMappings(RandomGenerator random) {
    List<String> links = new ArrayList<>(List.of("ab", "ba"));
    if (random.nextBoolean()) {
      links.addAll(List.of("bc", "cb", "ca", "ac"));
      Collections.shuffle(links, random);
    }
    Map<String, String> sqlByName = new TreeMap<>();
    for (String link : links.subList(0, Math.min(4, links.size()))) {
      sqlByName.put(
          link,
          "INSERT INTO %s.t SELECT %s, %s FROM %s.t"
              .formatted(
                  link.charAt(1),
                  drawExpression(random, 2),
                  drawExpression(random, 2),
                  link.charAt(0)));
    }
    return sqlByName;
  }

  private static String drawExpression(RandomGenerator random, int depth) {
    if (random.nextInt(4) > depth || depth == 0) {
      return random.nextBoolean() ? "x" : "y";
    }
    String expression = "(" + FUNCTIONS.get(random.nextInt(FUNCTIONS.size())) + ")";
    while (expression.contains("$")) {
      expression = expression.replaceFirst("\\$", drawExpression(random, depth - 1));
    }
    return expression;
  }

  private static String drawText(RandomGenerator random) {
    List<String> affixes = List.of("", "", "", "a", "a", "b", "ab", "ba", "aab", "abb");
    List<String> separators = List.of(",", ";", ", ");
    StringBuilder text = new StringBuilder();
    for (int partCount = random.nextInt(3); partCount >= 0; partCount--) {
      text.append(affixes.get(random.nextInt(affixes.size())))
          .append(affixes.get(random.nextInt(affixes.size())).repeat(REPEAT_COUNT))
          .append('z')
          .append("a".repeat(random.nextInt(2) * REPEAT_COUNT))
          .append(partCount > 0 ? separators.get(random.nextInt(separators.size())) : "");
    }
    return text.toString();
  }

  /** Repeats longer words, which a cycle of several cuts removes in each round. */
  private static String drawPeriodicText(RandomGenerator random) {
    List<String> affixes = List.of("a", "b", "ab");
    StringBuilder word = new StringBuilder();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      word.append(affixes.get(random.nextInt(affixes.size())));
    }
    return word.toString().repeat(REPEAT_COUNT) + (random.nextBoolean() ? "" : drawText(random));
  }

  private static boolean reachesFixpoint(
      MappingGraph graph, Supplier<String> texts, int sampleCount) {
    Set<Fact> facts = new HashSet<>();
    for (int index = 0; index < sampleCount; index++) {
      Row row = new Row(new Object[] {texts.get(), texts.get()});
      graph.layouts().keySet().forEach(peer -> facts.add(new Fact(peer, row)));
    }
    List<Fact> newFacts = List.copyOf(facts);
    for (int length = 0; length < MAX_PATH_LENGTH && !newFacts.isEmpty(); length++) {
      newFacts = applyMappings(graph, newFacts).stream().filter(facts::add).toList();
      if (facts.size() > MAX_ROWS_PER_SAMPLE * sampleCount
          || newFacts.stream().anyMatch(RandomCycleTest::isOversized)) {
        return false;
      }
    }
    return newFacts.isEmpty();
  }

  private static boolean isOversized(Fact fact) {
    return fact.row().toList().stream()
        .anyMatch(cell -> cell instanceof String text && text.length() > MAX_TEXT_LENGTH);
  }

  private static List<Fact> applyMappings(MappingGraph graph, List<Fact> facts) {
    List<Fact> results = new ArrayList<>();
    for (Fact fact : facts) {
      for (Mapping mapping : graph.mappings().values()) {
        if (mapping.source().equals(fact.peer())) {
          List<Expression> outputs = mapping.rules().getFirst().select().outputs();
          results.add(
              new Fact(
                  mapping.target(),
                  new Row(
                      outputs.stream()
                          .map(output -> evaluateExpression(output, fact.row()))
                          .toArray())));
        }
      }
    }
    return results;
  }

  private static @Nullable Object evaluateExpression(Expression expression, Row row) {
    if (!(expression instanceof Expression.Call call)) {
      return row.get(((Expression.ColumnRef) expression).columnIndex());
    }
    List<Object> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      Object value = evaluateExpression(argument, row);
      if (value == null) {
        return null;
      }
      arguments.add(value);
    }
    return Functions.applyFunction(call.function(), arguments);
  }
}
