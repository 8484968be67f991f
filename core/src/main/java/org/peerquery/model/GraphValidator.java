package org.peerquery.model;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rules that the registry's leader applies to a graph before it saves a change. */
public interface GraphValidator {
  /** Throws {@link ErrorCode#INVALID_MAPPING} if {@code graph} may not hold {@code mappings}. */
  void checkMappings(MappingGraph graph, Collection<String> mappings);

  /**
   * Checks an edit of the mapping {@code name}, at least as {@link #checkMappings} does, and
   * returns its warnings.
   *
   * @param previousVersion gives the mapping before the edit, or null for a new one
   */
  List<String> checkEdit(
      MappingGraph graph, String name, Supplier<@Nullable Mapping> previousVersion);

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
