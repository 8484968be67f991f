package org.peerquery.lint;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/** Gives the registry the checks of {@link MappingChecker}, whose classes load on first use. */
public final class LintGraphValidator implements GraphValidator {
  @Override
  public void checkMappings(MappingGraph graph, Collection<String> mappings) {
    MappingChecker.checkCycles(graph, mappings);
  }

  @Override
  public List<String> checkEdit(
      MappingGraph graph, String name, Supplier<@Nullable Mapping> previousVersion) {
    MappingChecker.refuseMistakes(graph, name, previousVersion);
    return MappingChecker.checkMapping(graph, name);
  }

  @Override
  public Map<String, String> findRefusals(MappingGraph graph, Set<String> mappings) {
    return MappingChecker.findUnboundedCycles(graph, mappings).stream()
        .collect(Collectors.toMap(Finding::mapping, Finding::message, (_, later) -> later));
  }
}
