package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.sample.Conflict;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.lint.sample.SampleCheck;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;

/**
 * Checks mappings for mistakes that refuse them and for likely ones. The results depend only on the
 * arguments, unless a search reaches its timeout. Thread-safe; the methods that read rows block.
 */
public final class MappingChecker {
  private static final int MAX_WARNING_COUNT = 50;
  private static final long MAX_SEARCH_MILLIS = 10_000;
  private static final long SAMPLE_TIMEOUT_MILLIS = 6_000;
  private static final long RECURSION_TIMEOUT_MILLIS = 5_000;

  private MappingChecker() {}

  /**
   * Refuses a cycle through one of {@code changedMappings} on which values would change without
   * end.
   *
   * @throws PeerQueryException {@code INVALID_MAPPING}, naming the cycle
   */
  public static void checkCycles(MappingGraph graph, Collection<String> changedMappings) {
    List<Finding> cycles = findUnboundedCycles(graph, Set.copyOf(changedMappings));
    if (!cycles.isEmpty()) {
      throw new PeerQueryException(ErrorCode.INVALID_MAPPING, cycles.getFirst().message());
    }
  }

  /**
   * Returns cycles that {@link #checkCycles} would refuse. Each finding names one of {@code
   * mappings}.
   */
  public static List<Finding> findUnboundedCycles(MappingGraph graph, Set<String> mappings) {
    return mappings.isEmpty()
        ? List.of()
        : CycleCheck.findUnboundedCycles(new ColumnGraph(graph), mappings::contains);
  }

  /**
   * Checks the mapping {@code name}, which {@code graph} already holds. A mistake that the graph
   * had with {@code previous}, which is null for a new mapping, is no error.
   */
  public static Verdict checkEdit(
      MappingGraph graph, String name, @Nullable Mapping previous, RowSource rows) {
    SortedMap<String, Mapping> earlier = new TreeMap<>(graph.mappings());
    earlier.compute(name, (_, _) -> previous);
    return checkEdits(
        graph,
        List.of(name),
        new MappingGraph(graph.version(), graph.layouts(), earlier, graph.brokenMappings()),
        rows);
  }

  /**
   * Checks the mappings {@code names} of one change, within the time limits of one mapping. A
   * mistake that {@code previous} has too is no error.
   */
  static Verdict checkEdits(
      MappingGraph graph, Collection<String> names, MappingGraph previous, RowSource rows) {
    // An unchanged mapping must not use up the time of a changed one.
    List<Mapping> mappings =
        names.stream()
            .map(name -> Objects.requireNonNull(graph.mappings().get(name), name))
            .sorted(
                Comparator.comparing(
                        (Mapping mapping) ->
                            mapping.equals(previous.mappings().get(mapping.name())))
                    .thenComparing(Mapping::name))
            .toList();
    MappingGraph earlier = applyRenames(previous, graph, mappings);
    List<Finding> errors = new ArrayList<>();
    for (Mapping mapping : mappings) {
      errors.addAll(
          KeyCheck.findNewAmbiguousKeys(mapping, graph, earlier.mappings().get(mapping.name())));
      errors.addAll(DefaultCheck.findContradictions(mapping, graph, earlier));
    }
    CompletableFuture<Verdict> cycles =
        DaemonThreads.startTask("cycle-check", () -> findCycleErrors(mappings, graph, earlier));
    if (cycles.isCompletedExceptionally()
        && cycles.exceptionNow() instanceof PeerQueryException refusal) {
      throw refusal;
    }
    Verdict samples = checkSamples(graph, earlier, mappings, rows);
    Set<String> warnings = new LinkedHashSet<>(cycles.join().warnings());
    warnings.addAll(samples.warnings());
    for (Mapping mapping : mappings) {
      listRuleWarnings(mapping, graph).forEach(finding -> warnings.add(finding.message()));
      EmptiedColumnCheck.findEmptiedColumns(mapping, graph, earlier)
          .forEach(finding -> warnings.add(finding.message()));
    }
    errors.addAll(cycles.join().errors());
    errors.addAll(samples.errors());
    if (errors.isEmpty()) {
      errors.addAll(DefaultCycleCheck.findNewCycles(graph, mappings, earlier));
    }
    return new Verdict(errors, limitWarnings(warnings));
  }

  /**
   * A mapping that the change deletes is the previous version of a new one between the same peers.
   */
  private static MappingGraph applyRenames(
      MappingGraph previous, MappingGraph graph, List<Mapping> mappings) {
    SortedMap<String, Mapping> renamed = new TreeMap<>(previous.mappings());
    for (Mapping old : previous.mappings().values()) {
      for (Mapping mapping :
          graph.mappings().containsKey(old.name()) ? List.<Mapping>of() : mappings) {
        if (!renamed.containsKey(mapping.name())
            && mapping.source().equals(old.source())
            && mapping.target().equals(old.target())
            && renamed.remove(old.name()) != null) {
          renamed.put(
              mapping.name(),
              new Mapping(
                  mapping.name(),
                  old.source(),
                  old.target(),
                  old.networkScope(),
                  old.keyMode(),
                  old.rules(),
                  old.acceptedKinds()));
        }
      }
    }
    return new MappingGraph(
        previous.version(), previous.layouts(), renamed, previous.brokenMappings());
  }

  private static Verdict findCycleErrors(
      List<Mapping> mappings, MappingGraph graph, MappingGraph previous) {
    List<Finding> unbounded =
        findUnboundedCycles(
            graph, mappings.stream().map(Mapping::name).collect(Collectors.toSet()));
    // A value that changes in each round looks like a recursion too, and has another remedy.
    if (!unbounded.isEmpty()) {
      return new Verdict(List.of(unbounded.getFirst()), List.of());
    }
    Deadline deadline = Deadline.afterMillis(RECURSION_TIMEOUT_MILLIS);
    List<Finding> errors = new ArrayList<>();
    for (Mapping mapping : mappings) {
      if (deadline.isExpired()) {
        return new Verdict(
            errors,
            List.of(
                "not checked for all recursive cycles, because the check reached its timeout; run 'network check'"));
      }
      errors.addAll(RecursionCheck.findNewRecursion(mapping, graph, previous));
    }
    return new Verdict(errors, List.of());
  }

  /**
   * Checks the {@code defaults} of {@code peer} that differ from those of {@code previousLayout}.
   */
  public static Verdict checkDefaults(
      MappingGraph graph, String peer, Layout previousLayout, RowSource rows) {
    Layout layout = graph.getLayout(peer);
    Layout reverted = layout.copyDefaults(previousLayout);
    if (reverted.equals(layout)) {
      return new Verdict(List.of(), List.of());
    }
    SortedMap<String, Layout> layouts = new TreeMap<>(graph.layouts());
    layouts.put(peer, reverted);
    MappingGraph previous =
        new MappingGraph(graph.version(), layouts, graph.mappings(), graph.brokenMappings());
    List<Mapping> incoming = GraphIndex.getIndex(graph).getIncoming(peer);
    Verdict samples = checkSamples(graph, previous, incoming, rows);
    List<Finding> errors = new ArrayList<>(samples.errors());
    incoming.forEach(each -> errors.addAll(DefaultCheck.findContradictions(each, graph, previous)));
    errors.addAll(DefaultCycleCheck.findNewCycles(graph, incoming, previous));
    return new Verdict(
        errors.stream()
            .limit(1)
            .map(
                error ->
                    new Finding(
                        error.kind(),
                        error.mapping(),
                        "the changed 'defaults' of peer '"
                            + peer
                            + "' are refused; restore them, or make the mappings carry or filter that column: "
                            + error.message(),
                        error.suspects()))
            .toList(),
        samples.warnings());
  }

  private static Verdict checkSamples(
      MappingGraph graph, MappingGraph previous, List<Mapping> mappings, RowSource rows) {
    Deadline deadline = Deadline.afterMillis(SAMPLE_TIMEOUT_MILLIS);
    SampleCheck check = new SampleCheck(graph, previous, rows, deadline);
    List<Finding> errors = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (int index = 0; index < mappings.size() && !deadline.isExpired(); index++) {
      for (Conflict conflict : check.findConflicts(mappings.get(index))) {
        Finding finding = SampleFindings.createFinding(mappings.get(index).name(), conflict);
        if (SampleFindings.refusesChange(conflict)) {
          errors.add(finding);
        } else {
          warnings.add(finding.message());
        }
      }
    }
    warnings.addAll(0, SampleFindings.describeGaps(check, deadline));
    return new Verdict(errors, warnings);
  }

  /** Includes the warnings that {@code mapping} newly causes in those that read its target. */
  private static List<Finding> listRuleWarnings(Mapping mapping, MappingGraph graph) {
    GraphIndex index = GraphIndex.getIndex(graph);
    List<Finding> findings = new ArrayList<>(checkRules(mapping, graph, index));
    List<Mapping> incoming = index.getIncoming(mapping.target());
    List<Mapping> others =
        incoming.stream().filter(each -> !each.name().equals(mapping.name())).toList();
    for (Mapping reader : index.getOutgoing(mapping.target())) {
      List<Finding> caused = new ArrayList<>(RuleChecks.checkPassThrough(reader, graph, incoming));
      if (!caused.isEmpty()) {
        caused.removeAll(RuleChecks.checkPassThrough(reader, graph, others));
      }
      findings.addAll(caused);
      if (caused.stream().allMatch(finding -> finding.kind() == Finding.Kind.STAMPED_LITERAL)) {
        findings.addAll(DroppedRowsCheck.findDroppedRows(mapping, reader, graph));
      }
    }
    return findings;
  }

  private static List<String> limitWarnings(Set<String> warnings) {
    return warnings.size() <= MAX_WARNING_COUNT
        ? List.copyOf(warnings)
        : Stream.concat(
                warnings.stream().limit(MAX_WARNING_COUNT),
                Stream.of(
                    (warnings.size() - MAX_WARNING_COUNT)
                        + " more warnings; 'network check' lists them"))
            .toList();
  }

  /**
   * Returns the findings of all mappings, ordered by mapping.
   *
   * @throws PeerQueryException {@code DEADLINE_EXCEEDED}, rather than an incomplete list
   */
  public static List<Finding> checkNetwork(MappingGraph graph, RowSource rows, Deadline deadline) {
    ColumnGraph columns = new ColumnGraph(graph);
    GraphIndex index = GraphIndex.getIndex(graph);
    Set<Finding> findings = new LinkedHashSet<>(CycleCheck.findUnboundedCycles(columns, _ -> true));
    for (BrokenMapping broken : graph.brokenMappings().values()) {
      findings.add(
          new Finding(
              Finding.Kind.BROKEN_MAPPING,
              broken.name(),
              "mapping '"
                  + broken.name()
                  + "' no longer fits the layouts, so queries that need its broken rules list the peers behind it as unreached:  "
                  + broken.problem()));
    }
    for (Mapping mapping : graph.mappings().values()) {
      if (deadline.isExpired()) {
        throw new PeerQueryException(
            ErrorCode.DEADLINE_EXCEEDED,
            "the check of "
                + graph.mappings().size()
                + " mappings passed its deadline; retry when the peer is less busy");
      }
      findings.addAll(checkRules(mapping, graph, index));
      findings.addAll(KeyCheck.checkKeys(mapping, graph, index));
      findings.addAll(DefaultCheck.findContradictions(mapping, graph, null));
      findings.addAll(SampleFindings.listAcceptances(mapping, /* areEffective= */ true));
    }
    findings.addAll(DefaultCycleCheck.findCycles(graph, createSearchDeadline(deadline)));
    streamRecursiveCycles(graph, createSearchDeadline(deadline)).forEach(findings::add);
    findings.addAll(SampleFindings.checkNetwork(graph, rows, createSearchDeadline(deadline)));
    return findings.stream().sorted(Comparator.comparing(Finding::mapping)).toList();
  }

  private static Deadline createSearchDeadline(Deadline deadline) {
    long remainingMillis = deadline.getRemainingMillis();
    return deadline.shortenBy(remainingMillis - Math.min(remainingMillis / 3, MAX_SEARCH_MILLIS));
  }

  /** Lazily finds the cycles on which each round can link more records, as far as time allows. */
  public static Stream<Finding> streamRecursiveCycles(MappingGraph graph, Deadline deadline) {
    return new RecursionCheck(graph, deadline)
        .streamFindings(
            findUnboundedCycles(graph, graph.mappings().keySet()).stream()
                .map(Finding::mapping)
                .toList());
  }

  private static List<Finding> checkRules(Mapping mapping, MappingGraph graph, GraphIndex index) {
    return Stream.of(
            RuleChecks.checkPassThrough(mapping, graph, index.getIncoming(mapping.source())),
            RuleChecks.checkTemplates(mapping),
            SampleFindings.listAcceptances(mapping, /* areEffective= */ false))
        .flatMap(List::stream)
        .toList();
  }
}
