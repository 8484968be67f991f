package org.peerquery.lint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.ColumnGraph.Edge;
import org.peerquery.model.ValueFunction;

/**
 * Finds cycles of columns on which values change without end.
 *
 * <p>Within each strongly connected component that has a function, a breadth-first search follows a
 * value from each changed flow. Its states are a column, the codes of the row, and the {@link
 * Conversion} so far. If the states are finite, so are the values. Whenever a path returns to a
 * column in a new state, the closed walk is replayed, and is unbounded if it has a one-way
 * function, or if its rounds neither give NULL nor repeat a conversion. The cost is the flows times
 * the number of distinct conversions that reach a column.
 */
final class CycleCheck {
  private static final int MAX_STATE_COUNT = 1_000_000;

  /** Bounds the memory of the states, in about characters. */
  private static final long MAX_VISITED_SIZE = 48_000_000;

  /** The work of one check, in the units of {@link Conversion#estimateWork}. */
  private static final long BASE_WORK = 250_000_000;

  /** Each further changed mapping adds this, so that a whole network can be checked. */
  private static final long WORK_PER_MAPPING = 500_000;

  /** The limits that all components of one check share. Work does not depend on the machine. */
  private static final class Budget {
    private long remainingWork;
    private final ClosureProof proof = new ClosureProof();
  }

  /** Arithmetic that returns to its input at all does so within six rounds. */
  private static final int MAX_ROUND_COUNT = 6;

  private static final int MAX_PRINTED_EDGES = 24;

  private record State(int node, Map<Integer, Object> codes, Conversion conversion) {}

  private record Visit(State state, Edge edge, @Nullable Visit parent) {}

  private final ColumnGraph columns;
  private final Budget budget;
  private final Predicate<String> isChanged;
  private final Set<Object> testedCodes = new HashSet<>();
  private final Map<Integer, List<Edge>> edgesBySource;
  private final Set<State> visited = new HashSet<>();
  private final Deque<Visit> queue = new ArrayDeque<>();
  private long visitedSize;

  /** An unbounded walk without a changed mapping, if the search met one. */
  private @Nullable List<Edge> earlierCycle;

  private CycleCheck(
      ColumnGraph columns, List<Edge> edges, Predicate<String> isChanged, Budget budget) {
    this.budget = budget;
    this.columns = columns;
    this.isChanged = isChanged;
    edges.forEach(edge -> testedCodes.addAll(edge.flow().codes().getTestedCodes()));
    edgesBySource = edges.stream().collect(Collectors.groupingBy(Edge::from));
  }

  /**
   * Returns, for each component that has one, an unbounded cycle through a mapping whose name
   * satisfies {@code isChanged}. The last finding can instead be a component that is too complex to
   * search.
   */
  static List<Finding> findUnboundedCycles(ColumnGraph columns, Predicate<String> isChanged) {
    List<Finding> findings = new ArrayList<>();
    Budget budget = new Budget();
    budget.remainingWork =
        BASE_WORK
            + WORK_PER_MAPPING
                * columns.getGraph().mappings().keySet().stream().filter(isChanged).count();

    for (List<Edge> component :
        columns.findCyclicEdges(columns.getEdges(), edge -> !edge.flow().steps().isEmpty())) {
      List<Edge> starts =
          component.stream().filter(edge -> isChanged.test(edge.mapping().name())).toList();
      Finding finding =
          starts.isEmpty()
              ? null
              : new CycleCheck(columns, component, isChanged, budget)
                  .checkComponent(component, starts);
      if (finding != null) {
        findings.add(finding);
        if (budget.remainingWork < 0) {
          break;
        }
      }
    }
    return findings;
  }

  /** A one-way function is refused on any cycle. Other cycles get a second, exact test. */
  private @Nullable Finding checkComponent(List<Edge> component, List<Edge> starts) {
    Finding finding = searchFrom(starts);
    if ((finding == null && earlierCycle == null)
        || component.stream()
            .flatMap(edge -> edge.flow().steps().stream())
            .anyMatch(Conversion.Irreversible.class::isInstance)) {
      return finding;
    }
    if (provesClosure(component)) {
      return null;
    }
    if (finding != null || earlierCycle == null) {
      return finding;
    }
    // The search did not follow values through that cycle, which only the planner found finite.
    List<Edge> unchanged =
        component.stream().filter(edge -> !isChanged.test(edge.mapping().name())).toList();
    return provesClosure(unchanged)
        ? createFinding(
            starts.getFirst(),
            "together with the functions on the cycle through "
                + columns.formatSource(earlierCycle.getFirst())
                + " in '"
                + earlierCycle.getFirst().mapping().name()
                + "', a value can change on every round; apply the inverse function on the way back, or write FROM ONLY")
        : null;
  }

  private boolean provesClosure(List<Edge> edges) {
    return budget.proof.provesClosure(columns.getGraph(), edges);
  }

  /** Returns null once the budget is spent, which {@link #searchFrom} reports. */
  private @Nullable Conversion appendSteps(Conversion conversion, List<Conversion.Step> steps) {
    budget.remainingWork -= conversion.estimateWork(steps);
    return budget.remainingWork < 0 ? null : conversion.appendSteps(steps);
  }

  private boolean exceedsLimits() {
    return visited.size() > MAX_STATE_COUNT
        || visitedSize > MAX_VISITED_SIZE
        || budget.remainingWork < 0;
  }

  private @Nullable Finding searchFrom(List<Edge> starts) {
    for (Edge start : starts) {
      followEdge(new State(start.from(), Map.of(), Conversion.IDENTITY), start, null);
    }
    while (!queue.isEmpty() && !exceedsLimits()) {
      Visit visit = queue.removeFirst();
      List<Edge> cycle = findUnboundedWalk(visit);
      if (cycle == null) {
        edgesBySource
            .getOrDefault(visit.state().node(), List.of())
            .forEach(edge -> followEdge(visit.state(), edge, visit));
      } else if (cycle.stream().anyMatch(edge -> isChanged.test(edge.mapping().name()))) {
        return describeCycle(cycle);
      } else {
        earlierCycle = cycle;
      }
    }
    return exceedsLimits()
        ? createFinding(
            starts.getFirst(),
            "the functions on the cycles through "
                + columns.formatSource(starts.getFirst())
                + " combine in too many ways to check; apply the inverse function on the way back, convert to one common form and back, or write FROM ONLY")
        : null;
  }

  private void followEdge(State from, Edge edge, @Nullable Visit parent) {
    Conversion conversion = appendSteps(from.conversion(), edge.flow().steps());
    Map<Integer, Object> codes =
        conversion == null ? null : edge.flow().codes().transferCodes(from.codes(), testedCodes);
    if (conversion != null && codes != null) {
      State state = new State(edge.to(), codes, conversion);
      if (visited.add(state)) {
        visitedSize += conversion.estimateWork(List.of());
        queue.addLast(new Visit(state, edge, parent));
      }
    }
  }

  /**
   * Returns the shortest unbounded closed walk with which the path to {@code last} ends, if any.
   */
  private @Nullable List<Edge> findUnboundedWalk(Visit last) {
    List<Edge> reversed = new ArrayList<>();
    for (Visit visit = last; visit != null && --budget.remainingWork >= 0; visit = visit.parent()) {
      reversed.add(visit.edge());
      if (visit.edge().from() == last.state().node() && isUnbounded(reversed.reversed())) {
        return reversed.reversed();
      }
    }
    return null;
  }

  private boolean isUnbounded(List<Edge> cycle) {
    budget.remainingWork -= 2L * cycle.size() * Conversion.STEP_WORK;
    Map<Integer, Object> codes = Map.of();
    for (int index = 0; index < 2 * cycle.size(); index++) {
      codes = cycle.get(index % cycle.size()).flow().codes().transferCodes(codes, testedCodes);
      if (codes == null) {
        return false;
      }
    }
    List<Conversion.Step> steps =
        cycle.stream().flatMap(edge -> edge.flow().steps().stream()).toList();
    Conversion repeated = appendSteps(Conversion.IDENTITY, steps);
    if (steps.stream().anyMatch(Conversion.Irreversible.class::isInstance)) {
      return repeated != null;
    }
    Set<Conversion> earlier = new HashSet<>(List.of(Conversion.IDENTITY));
    while (repeated != null && earlier.add(repeated)) {
      if (earlier.size() > MAX_ROUND_COUNT) {
        return true;
      }
      repeated = appendSteps(repeated, steps);
    }
    return false;
  }

  private Finding describeCycle(List<Edge> walk) {
    // The cycle is printed from the changed flow, preferably one with a function.
    Edge first =
        walk.stream()
            .filter(edge -> isChanged.test(edge.mapping().name()))
            .min(Comparator.comparing(edge -> edge.flow().steps().isEmpty()))
            .orElseThrow();
    List<Edge> cycle = new ArrayList<>(walk);
    Collections.rotate(cycle, -walk.indexOf(first));
    String path =
        cycle.stream()
                .limit(MAX_PRINTED_EDGES)
                .map(edge -> columns.formatSource(edge) + " -[" + edge.mapping().name() + "]-> ")
                .collect(Collectors.joining())
            + (cycle.size() > MAX_PRINTED_EDGES ? "... -> " : "")
            + columns.formatSource(first);
    for (Edge edge : cycle) {
      for (Conversion.Step step : edge.flow().steps()) {
        if (step instanceof Conversion.Irreversible(ValueFunction.OneWay function)) {
          return createFinding(
              first,
              "the one-way function "
                  + function.getSqlName()
                  + " in '"
                  + edge.mapping().name()
                  + "' lies on the cycle "
                  + path
                  + "; write FROM ONLY in the rule with that function, or use FORMAT_TEXT and PARSE_TEXT, which can be undone");
        }
      }
    }
    return createFinding(
        first,
        "the functions on the cycle "
            + path
            + " neither cancel nor give NULL or the same value the second time around, so a value would change on every round; apply the inverse function on the way back, or write FROM ONLY");
  }

  private static Finding createFinding(Edge edge, String problem) {
    return Finding.createAtLine(
        Finding.Kind.UNBOUNDED_CYCLE, edge.mapping().name(), edge.flow().rule().line(), problem);
  }
}
