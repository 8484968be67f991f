package org.peerquery.lint;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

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
      MappingGraph graph, String name, Supplier<@Nullable Mapping> previousVersion) {
    return applyVerdict(
        Objects.requireNonNull(graph.mappings().get(name), name).target(),
        MappingChecker.checkEdit(graph, name, previousVersion.get(), rows.get()));
  }

  @Override
  public List<String> checkDefaults(MappingGraph graph, String peer, Layout previousLayout) {
    return applyVerdict(
        peer, MappingChecker.checkDefaults(graph, peer, previousLayout, rows.get()));
  }

  private List<String> applyVerdict(String author, Verdict verdict) {
    if (!verdict.errors().isEmpty()) {
      listener.handleRefusal(author, verdict.errors());
    }
    return verdict.requireAccepted();
  }

  @Override
  public Map<String, String> findRefusals(MappingGraph graph, Set<String> mappings) {
    return MappingChecker.findUnboundedCycles(graph, mappings).stream()
        .collect(Collectors.toMap(Finding::mapping, Finding::message, (_, later) -> later));
  }
}
