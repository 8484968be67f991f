package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.model.Deadline;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.reference.ChaseLimits;
import org.peerquery.reference.PathChase;
import org.peerquery.rewrite.RecursionFinder;

/**
 * Looks for a {@link RecursionExample} in small graphs. The planner rewrites the bodies of their
 * rules and proposes the cycles that do not close, and the reference evaluator decides. Used by one
 * thread.
 */
final class RecursionSearch {
  /** The chains that are tried at each peer of a cycle. */
  private static final int CHAIN_COUNT = 48;

  private static final ChaseLimits CHASE_LIMITS = new ChaseLimits(1, 5_000, 1, 1_000);

  /** The queries with which one cycle is chased, before it counts as finite. */
  private static final int MAX_ATTEMPT_COUNT = 2;

  /** The widest query, within what the planner accepts. */
  static final int MAX_COLUMN_COUNT = 48;

  /** The rewriting of one query, and the chases of one cycle, each get this part of the time. */
  private static final int TIME_DIVISOR = 2;

  private final RecursionFinder finder = new RecursionFinder();
  private final Map<Set<Mapping>, Integer> attemptCounts = new HashMap<>();
  private boolean timedOut;

  /** Returns null if it finds none before {@code deadline}. */
  @Nullable RecursionExample findExample(MappingGraph region, Deadline deadline) {
    record Probe(String peer, Query query) {}
    List<Probe> probes =
        region.mappings().values().stream()
            .flatMap(
                reader ->
                    listProbeQueries(reader, region.getLayout(reader.source())).stream()
                        .map(query -> new Probe(reader.source(), query)))
            .distinct()
            .sorted(Comparator.comparingInt(probe -> probe.query().columnNames().size()))
            .toList();
    timedOut = false;
    for (Probe probe : probes) {
      Deadline planning = divideTime(deadline);
      List<RecursionFinder.Candidate> candidates =
          planning.isExpired()
              ? List.of()
              : finder.findCandidates(region, probe.peer(), probe.query(), planning);
      timedOut |= planning.isExpired();
      for (RecursionFinder.Candidate candidate : candidates) {
        Set<Mapping> cycle = Set.copyOf(RecursionExample.listMappings(region, candidate.cycle()));
        if (attemptCounts.merge(cycle, 1, Integer::sum) > MAX_ATTEMPT_COUNT) {
          continue;
        }
        Deadline chasing = divideTime(deadline);
        RecursionExample example =
            confirmCandidate(region, probe.peer(), probe.query(), candidate, chasing);
        if (example != null) {
          return example;
        }
        timedOut |= chasing.isExpired();
      }
    }
    return null;
  }

  /** Returns whether the last search left out some work. */
  boolean isTimedOut() {
    return timedOut;
  }

  private static Deadline divideTime(Deadline deadline) {
    return deadline.shortenBy(deadline.getRemainingMillis() * (TIME_DIVISOR - 1) / TIME_DIVISOR);
  }

  /**
   * Tries the frozen goals of the last round, then chains of records, at each peer of the cycle.
   */
  private static @Nullable RecursionExample confirmCandidate(
      MappingGraph graph,
      String peer,
      Query query,
      RecursionFinder.Candidate candidate,
      Deadline deadline) {
    PathChase chase = new PathChase(graph, CHASE_LIMITS);
    int length = candidate.cycle().size();
    List<@Nullable ExampleRows> sources = new ArrayList<>();
    for (int offset = 0; offset < length && !deadline.isExpired(); offset++) {
      // The latest goal at this peer, up to that of the last round.
      int stepCount =
          offset
              + length
                  * Math.min(
                      RecursionExample.ROUND_COUNT, (candidate.stepCount() - offset) / length);
      Goal goal = candidate.goalFinder().apply(stepCount);
      Layout layout = graph.getLayout(RecursionExample.findOrigin(graph, candidate, offset));
      sources.add(goal == null ? null : new ExampleRows(goal, layout));
    }
    for (int trial = 0; trial <= CHAIN_COUNT; trial++) {
      for (int offset = 0; offset < sources.size() && !deadline.isExpired(); offset++) {
        ExampleRows source = sources.get(offset);
        List<List<Row>> tables =
            source == null ? null : trial == 0 ? source.freezeGoal() : source.chainRecords(trial);
        RecursionExample.Start start =
            tables == null
                ? null
                : RecursionExample.findValidStart(
                    chase, graph, candidate, new RecursionExample.Start(offset, tables));
        RecursionExample example =
            start == null
                ? null
                : RecursionExample.confirmRows(chase, graph, peer, query, candidate, start);
        if (example != null) {
          return example;
        }
      }
    }
    return null;
  }

  /** Returns each relaying rule's body, with all shared columns of its tables. */
  private static List<Query> listProbeQueries(Mapping reader, Layout layout) {
    Set<Query> queries = new LinkedHashSet<>();
    for (Rule rule : reader.rules()) {
      Select select = rule.select();
      List<Expression> outputs = new ArrayList<>();
      List<String> names = new ArrayList<>();
      for (int fromIndex = 0; fromIndex < select.from().size(); fromIndex++) {
        Table table = Selects.getTable(select, layout, fromIndex);
        for (int column = 0; column < table.columns().size() && !table.isCodeTable(); column++) {
          if (!table.columns().get(column).local() && outputs.size() < MAX_COLUMN_COUNT) {
            outputs.add(new Expression.ColumnRef(fromIndex, column));
            names.add(table.name() + "." + table.columns().get(column).name());
          }
        }
      }
      if (!select.storedOnly() && !outputs.isEmpty()) {
        queries.add(
            new Query(
                names,
                List.of(new Select(select.from(), select.where(), outputs, false)),
                List.of(),
                OptionalLong.empty(),
                0));
      }
    }
    return List.copyOf(queries);
  }
}
