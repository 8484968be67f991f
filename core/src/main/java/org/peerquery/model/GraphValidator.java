package org.peerquery.model;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The rules that the registry's leader applies to a graph before it saves a change. */
public interface GraphValidator {
  /** Throws {@link ErrorCode#INVALID_MAPPING} if {@code graph} may not hold {@code mappings}. */
  void checkMappings(MappingGraph graph, Collection<String> mappings);

  /**
   * Checks an edit of the mappings {@code names}, at least as {@link #checkMappings} does, and
   * returns its warnings.
   *
   * @param previous the graph before the edit, with the same columns
   */
  List<String> checkEdit(MappingGraph graph, Collection<String> names, MappingGraph previous);

  /**
   * Returns those of {@code names} that {@link #checkEdit} would refuse for a conflict with other
   * mappings. It passes the warnings to {@code warnings}.
   */
  List<String> findConflicts(
      MappingGraph graph,
      Collection<String> names,
      MappingGraph previous,
      Consumer<String> warnings);

  /** Returns a validator that reads the rows of {@code draft}'s member as if it were committed. */
  GraphValidator withManifest(Manifest draft);

  /**
   * Checks the {@code defaults} of {@code peer} that differ from those of {@code previousLayout},
   * as {@link #checkEdit} checks a mapping, and returns the warnings.
   */
  List<String> checkDefaults(MappingGraph graph, String peer, Layout previousLayout);

  /**
   * Returns the problem of some of the {@code mappings} that {@link #checkMappings} would refuse,
   * by name. It is empty only if there is none.
   */
  Map<String, String> findRefusals(MappingGraph graph, Set<String> mappings);
}
