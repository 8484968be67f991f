package org.peerquery.lint.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.KeyMode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.reference.Key;

/**
 * Finds two records that yield a row together that neither yields alone, on a short path through
 * one mapping. Used once.
 */
final class MergeCheck {
  static final String ACCEPTANCE = "merged_records";

  private static final int MAX_PATH_LENGTH = 3;
  private static final int MAX_BRANCH_COUNT = 3;
  private static final long STEP_COUNT = 1_500_000;

  /** The first mapping of {@code path} after which the pair yields {@code facts}, is its last. */
  private record Merge(PeerSample.RecordPair pair, List<Mapping> path, List<Fact> facts) {}

  private final RelayGraph graph;
  private final @Nullable RelayGraph previous;
  private final Samples samples;

  private final Deadline deadline;
  private final List<List<Mapping>> paths = new ArrayList<>();

  /** A merge that the graph {@code previous} has too is not reported. */
  MergeCheck(
      RelayGraph graph,
      @Nullable RelayGraph previous,
      Samples samples,
      Mapping mapping,
      Deadline deadline) {
    this.graph = graph;
    this.previous = previous;
    this.samples = samples;

    this.deadline = deadline;
    paths.add(List.of(mapping));
    for (int index = 0; index < paths.size(); index++) {
      List<Mapping> path = paths.get(index);
      if (path.size() < MAX_PATH_LENGTH) {
        int branchCount = MAX_BRANCH_COUNT + 1 - path.size();
        graph.getOutgoing(path.getLast().target()).stream()
            .limit(branchCount)
            .forEach(next -> paths.add(Stream.concat(path.stream(), Stream.of(next)).toList()));
        // Without a previous graph every mapping is checked, so each path needs one visit.
        graph.getIncoming(path.getFirst().source()).stream()
            .limit(
                previous != null && path.getLast().name().equals(mapping.name()) ? branchCount : 0)
            .forEach(first -> paths.add(Stream.concat(Stream.of(first), path.stream()).toList()));
      }
    }
    paths.removeIf(
        path -> path.stream().anyMatch(each -> each.acceptedKinds().contains(ACCEPTANCE)));
  }

  /** Lists the peers whose samples the check needs. */
  List<String> listOrigins() {
    return paths.stream().map(path -> path.getFirst().source()).distinct().toList();
  }

  @Nullable Conflict findConflict() {
    StepBudget budget = new StepBudget(STEP_COUNT, deadline);
    for (List<Mapping> path : paths) {
      for (PeerSample.RecordPair pair : listPairs(path)) {
        Merge merge = findMerge(graph, path, pair, budget);
        if (merge != null
            && merge.path().size() == path.size()
            && isNew(merge)
            && !deadline.isExpired()) {
          return createConflict(merge);
        }
      }
    }
    return null;
  }

  private List<PeerSample.RecordPair> listPairs(List<Mapping> path) {
    PeerSample sample = samples.findSample(path.getFirst().source());
    return sample == null ? List.of() : sample.getPairs();
  }

  /** Returns false if the previous graph merges records on this path, or on its end alone. */
  private boolean isNew(Merge merge) {
    if (previous == null) {
      return true;
    }
    StepBudget budget = new StepBudget(STEP_COUNT, deadline);
    for (int start = 0; start < merge.path().size(); start++) {
      List<Mapping> path = previous.findPath(merge.path().subList(start, merge.path().size()));
      if (path != null
          && path.stream().noneMatch(each -> each.acceptedKinds().contains(ACCEPTANCE))) {
        samples.loadSamples(List.of(path.getFirst().source()));
        for (PeerSample.RecordPair pair : start == 0 ? List.of(merge.pair()) : listPairs(path)) {
          if (findMerge(previous, path, pair, budget) != null) {
            return false;
          }
        }
      }
    }
    return !budget.isExhausted();
  }

  private static @Nullable Merge findMerge(
      RelayGraph graph, List<Mapping> path, PeerSample.RecordPair pair, StepBudget budget) {
    String origin = path.getFirst().source();
    RelayGraph.Arrival first = graph.startPath(origin, pair.first());
    RelayGraph.Arrival second = graph.startPath(origin, pair.second());
    RelayGraph.Arrival both =
        graph.startPath(
            origin,
            Stream.concat(pair.first().stream(), pair.second().stream()).distinct().toList());
    for (Mapping next : path) {
      Map<Object, Key> keys = new HashMap<>();
      first = graph.applyMapping(first, next, keys, budget);
      second = graph.applyMapping(second, next, keys, budget);
      both = graph.applyMapping(both, next, keys, budget);
      if (first == null || second == null || both == null) {
        return null;
      }
      Set<Fact> separate = new LinkedHashSet<>(first.facts());
      separate.addAll(second.facts());
      List<Fact> separateFacts = List.copyOf(separate);
      for (Fact fact : both.facts()) {
        if (!separate.contains(fact)
            && FactMatcher.cannotMapInto(
                listComparedFacts(fact, both.facts(), pair),
                separateFacts,
                FactMatcher.Tolerance.NONE,
                budget)
            && !pairsOneColumn(fact, pair)) {
          return new Merge(pair, both.path(), List.of(fact));
        }
      }
      // SET KEYS BY VALUE says that the stored rows with one key are one record.
      if (pair.sharedCell() != null && path.getFirst().keyMode() != KeyMode.BY_VALUE) {
        List<Fact> crossed =
            new SharedKeyFinder(graph.getLayout(next.target()))
                .findCrossedFacts(first.facts(), second.facts());
        if (crossed != null) {
          return new Merge(pair, both.path(), crossed);
        }
      }
    }
    return null;
  }

  /**
   * Records that share no value must not be linked by a key either. Others may share a person, so
   * {@link SharedKeyFinder} checks their keys.
   */
  private static List<Fact> listComparedFacts(
      Fact fact, List<Fact> facts, PeerSample.RecordPair pair) {
    return pair.sharedCell() == null ? FactMatcher.listComponent(fact, facts) : List.of(fact);
  }

  /**
   * Returns whether {@code fact} holds one column of both records, as a deliberate self-join does.
   */
  private static boolean pairsOneColumn(Fact fact, PeerSample.RecordPair pair) {
    Set<Object> values =
        fact.listCells().stream().map(Fact.Cell::value).collect(Collectors.toSet());
    return !Collections.disjoint(
        collectColumns(pair.first(), pair.second(), values),
        collectColumns(pair.second(), pair.first(), values));
  }

  /**
   * Returns the columns in which {@code record}, unlike {@code other}, has one of {@code values}.
   * Two rows of a table are two attributes, so each column comes with its row's index there.
   */
  private static Set<List<Object>> collectColumns(
      List<Fact> record, List<Fact> other, Set<Object> values) {
    Set<Fact.Cell> otherCells =
        other.stream().flatMap(fact -> fact.listCells().stream()).collect(Collectors.toSet());
    Set<List<Object>> columns = new HashSet<>();
    Map<Integer, Integer> rowCounts = new HashMap<>();
    for (Fact fact : record) {
      int rowNumber = rowCounts.merge(fact.tableIndex(), 1, Integer::sum);
      fact.listCells().stream()
          .filter(cell -> values.contains(cell.value()) && !otherCells.contains(cell))
          .forEach(cell -> columns.add(List.of(cell.column(), rowNumber)));
    }
    return columns;
  }

  private Conflict createConflict(Merge merge) {
    String origin = merge.path().getFirst().source();
    Layout layout = graph.getGraph().getLayout(origin);
    String target = merge.path().getLast().target();
    Fact.Cell shared = merge.pair().sharedCell();
    List<String> names = merge.path().stream().map(Mapping::name).toList();
    return new Conflict(
        Conflict.Kind.MERGED_RECORDS,
        names.reversed().stream().distinct().toList(),
        "through "
            + String.join(", ", names)
            + ", the record of "
            + merge.pair().first().getFirst().formatRow(origin, layout)
            + (shared == null
                ? " and a copy with other values (text ends in ~)"
                : " and that of "
                    + merge.pair().second().getFirst().formatRow(origin, layout)
                    + ", which share "
                    + layout.getColumn(shared.column()).name()
                    + ",")
            + " yield "
            + merge.facts().stream()
                .map(fact -> fact.formatRow(target, graph.getGraph().getLayout(target)))
                .collect(Collectors.joining(" linked to "))
            + ", which neither yields alone with these values and links. Add the missing join condition, or link each record's rows by a"
            + " MAKE_KEY of its primary key or whole row. For a natural key, say SET KEYS BY ROW; in the first mapping,"
            + " or list the columns that refer to it under 'records'. If such rows are right, add the line -- accept: "
            + ACCEPTANCE);
  }
}
