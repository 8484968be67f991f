package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Deadline;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.RetainedNames;

/** Gives the registry the checks of {@link MappingChecker}, whose classes load on first use. */
public final class LintGraphValidator implements GraphValidator {
  /**
   * Learns which mappings a refusal suspects. It runs on the registry's leader, and must not block.
   */
  public interface RefusalListener {
    /** Receives the {@code errors} for which a change by {@code author} was refused. */
    void handleRefusal(String author, List<Finding> errors);
  }

  private final Supplier<RowSource> rows;
  private final RefusalListener listener;

  /** Creates a validator for members that store no rows. */
  public LintGraphValidator() {
    this(() -> RowSource.ofRows(Map.of()), (_, _) -> {});
  }

  public LintGraphValidator(Supplier<RowSource> rows, RefusalListener listener) {
    this.rows = rows;
    this.listener = listener;
  }

  @Override
  public void checkMappings(MappingGraph graph, Collection<String> mappings) {
    MappingChecker.checkCycles(graph, mappings);
  }

  @Override
  public List<String> checkEdit(
      MappingGraph graph, Collection<String> names, MappingGraph previous) {
    if (names.isEmpty()) {
      return List.of();
    }
    List<String> warnings =
        new ArrayList<>(
            ScopeCostCheck.checkMappings(
                graph, names, previous, Deadline.afterMillis(ScopeCostCheck.TIMEOUT_MILLIS)));
    warnings.addAll(
        applyVerdict(
            Objects.requireNonNull(graph.mappings().get(names.iterator().next())).target(),
            MappingChecker.checkEdits(graph, names, previous, rows.get())));
    return warnings;
  }

  @Override
  public List<String> findConflicts(
      MappingGraph graph,
      Collection<String> names,
      MappingGraph previous,
      Consumer<String> warnings) {
    Verdict verdict = MappingChecker.checkEdits(graph, names, previous, rows.get());
    verdict.warnings().forEach(warnings);
    return verdict.errors().stream()
        .filter(
            error ->
                Set.of(
                        Finding.Kind.ROUND_TRIP,
                        Finding.Kind.MERGED_RECORDS,
                        Finding.Kind.RECURSIVE_CYCLE)
                    .contains(error.kind()))
        .map(Finding::mapping)
        .distinct()
        .toList();
  }

  /** It tells the listener nothing, because a refusal quotes rows that then stay unpublished. */
  @Override
  public GraphValidator withManifest(Manifest draft) {
    return new LintGraphValidator(() -> rows.get().withManifest(draft), (_, _) -> {});
  }

  @Override
  public List<String> checkDefaults(MappingGraph graph, String peer, Layout previousLayout) {
    return applyVerdict(
        peer, MappingChecker.checkDefaults(graph, peer, previousLayout, rows.get()));
  }

  private List<String> applyVerdict(String author, Verdict verdict) {
    if (!verdict.errors().isEmpty()) {
      listener.handleRefusal(
          author, verdict.errors().stream().map(LintGraphValidator::removeSuffixes).toList());
    }
    return verdict.requireAccepted();
  }

  private static Finding removeSuffixes(Finding error) {
    return new Finding(
        error.kind(),
        RetainedNames.removeSuffixes(error.mapping()),
        RetainedNames.removeSuffixes(error.message()),
        error.suspects().stream().map(RetainedNames::removeSuffixes).distinct().toList());
  }

  @Override
  public Map<String, String> findRefusals(MappingGraph graph, Set<String> mappings) {
    return MappingChecker.findUnboundedCycles(graph, mappings).stream()
        .collect(Collectors.toMap(Finding::mapping, Finding::message, (_, later) -> later));
  }
}
