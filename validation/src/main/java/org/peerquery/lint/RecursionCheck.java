package org.peerquery.lint;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.keys.KeyClause;
import org.peerquery.model.Deadline;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/**
 * Finds cycles on which each round can link more records, in the {@link CycleRegions} of mappings.
 * Each result has a {@link RecursionExample}, so a timeout can only miss one. Used once.
 */
final class RecursionCheck {
  private static final long SAVE_TIMEOUT_MILLIS = 1_200;
  private static final long PREVIOUS_VERSION_TIMEOUT_MILLIS = 400;

  private final MappingGraph graph;
  private final GraphIndex index;
  private final Deadline deadline;
  private final RecursionSearch search = new RecursionSearch();
  private final Set<List<String>> searchedRegions = new HashSet<>();

  /** One mapping of each known recursion, which would hide the others behind it. */
  private final Set<String> excludedMappings = new HashSet<>();

  RecursionCheck(MappingGraph graph, Deadline deadline) {
    this.graph = graph;
    this.deadline = deadline;
    index = GraphIndex.getIndex(graph);
  }

  /** Finds a recursive cycle through {@code mapping} whose mappings had none before. */
  static List<Finding> findNewRecursion(
      Mapping mapping, MappingGraph graph, MappingGraph previous) {
    RecursionCheck check = new RecursionCheck(graph, Deadline.afterMillis(SAVE_TIMEOUT_MILLIS));
    for (List<Mapping> region : CycleRegions.listRegions(mapping, check.index)) {
      for (RecursionExample example = check.searchRegion(region);
          example != null;
          example = check.searchRegion(region)) {
        Set<Mapping> others = new LinkedHashSet<>(example.cycle());
        if (others.remove(mapping) && check.isNewRecursion(example.cycle(), previous)) {
          return List.of(check.createFinding(example, mapping));
        }
        check.excludedMappings.add(
            check.findSuspect(others.isEmpty() ? Set.of(mapping) : others).name());
      }
    }
    return List.of();
  }

  /** Lazily searches the smallest region of each mapping first, suspects before the others. */
  Stream<Finding> streamFindings(List<String> skippedMappings) {
    excludedMappings.addAll(skippedMappings);
    Map<Boolean, List<Mapping>> bySuspicion =
        graph.mappings().values().stream().collect(Collectors.partitioningBy(this::groupsByValue));
    List<List<List<Mapping>>> regionsByMapping =
        Stream.of(true, false)
            .flatMap(isSuspect -> bySuspicion.getOrDefault(isSuspect, List.of()).stream())
            .map(mapping -> CycleRegions.listRegions(mapping, index))
            .toList();
    return IntStream.range(0, regionsByMapping.stream().mapToInt(List::size).max().orElse(0))
        .boxed()
        .flatMap(
            level ->
                regionsByMapping.stream().flatMap(regions -> regions.stream().skip(level).limit(1)))
        .flatMap(
            region ->
                Stream.generate(() -> Optional.ofNullable(searchRegion(region)))
                    .takeWhile(Optional::isPresent)
                    .map(example -> reportExample(example.orElseThrow())));
  }

  private Finding reportExample(RecursionExample example) {
    Mapping suspect = findSuspect(example.cycle());
    excludedMappings.add(suspect.name());
    return createFinding(example, suspect);
  }

  private Finding createFinding(RecursionExample example, Mapping mapping) {
    return new Finding(
        Finding.Kind.RECURSIVE_CYCLE,
        mapping.name(),
        example.formatProblem(graph, mapping),
        example.cycle().stream()
            .sorted(Comparator.comparing(each -> !groupsByValue(each)))
            .map(Mapping::name)
            .distinct()
            .toList());
  }

  private @Nullable RecursionExample searchRegion(List<Mapping> region) {
    List<Mapping> remaining =
        region.stream().filter(mapping -> !excludedMappings.contains(mapping.name())).toList();
    return !deadline.isExpired()
            && searchedRegions.add(remaining.stream().map(Mapping::name).toList())
        ? search.findExample(CycleRegions.createSubgraph(graph, remaining), deadline)
        : null;
  }

  private boolean isNewRecursion(List<Mapping> cycle, MappingGraph previous) {
    List<Mapping> earlier =
        cycle.stream()
            .distinct()
            .flatMap(each -> Stream.ofNullable(previous.mappings().get(each.name())))
            .toList();
    MappingGraph region = CycleRegions.createSubgraph(graph, earlier);
    GraphIndex regionIndex = GraphIndex.getIndex(region);
    Deadline timeout = Deadline.afterMillis(PREVIOUS_VERSION_TIMEOUT_MILLIS);
    RecursionSearch earlierSearch = new RecursionSearch();
    return earlier.stream().allMatch(each -> CycleRegions.listRegions(each, regionIndex).isEmpty())
        || (earlierSearch.findExample(region, timeout) == null && !earlierSearch.isTimedOut());
  }

  private Mapping findSuspect(Collection<Mapping> cycle) {
    return cycle.stream().filter(this::groupsByValue).findFirst().orElse(cycle.iterator().next());
  }

  private boolean groupsByValue(Mapping mapping) {
    return KeyClassifier.classifyKeys(
            mapping, graph.getLayout(mapping.source()), graph.getLayout(mapping.target()))
        .stream()
        .anyMatch(key -> key.getClause() == KeyClause.VALUE);
  }
}
