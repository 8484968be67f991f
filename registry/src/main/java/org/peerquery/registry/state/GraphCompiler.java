package org.peerquery.registry.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.sql.MappingParser;

/**
 * Compiles versions of a {@link RegistryState}. A mapping is parsed again only if its text or the
 * layout of one of its ends changed, so successive graphs share all other instances. Not
 * thread-safe.
 */
public final class GraphCompiler {
  private Map<String, CompiledMapping> cache = new HashMap<>();

  /** Parses a new text against the current layouts of {@code state}, or throws its error. */
  public Map<String, Mapping> parseMappings(RegistryState state, Map<String, String> sqlByName) {
    Map<String, Mapping> mappings = new TreeMap<>();
    for (CompiledMapping compiled :
        mapInParallel(
            List.copyOf(new TreeMap<>(sqlByName).entrySet()),
            entry -> compileMapping(entry.getKey(), entry.getValue(), state::findLayout))) {
      mappings.put(compiled.name, compiled.getMapping());
      cache.put(compiled.name, compiled);
    }
    return mappings;
  }

  /**
   * Compiles {@code version}. A mapping that no longer fits, or is suspended, becomes a {@link
   * BrokenMapping}.
   */
  public MappingGraph compileGraph(RegistryState state, long version) {
    NavigableMap<String, Layout> layouts = new TreeMap<>();
    List<Change.MappingChange> changes = new ArrayList<>();
    Map<String, String> suspensions = new HashMap<>();
    Set<String> preUpgradeMappings = new HashSet<>();
    for (Revision revision : state.listRevisionsInForce(version)) {
      if (revision.change() instanceof Change.LayoutChange change) {
        layouts.put(change.peer(), Objects.requireNonNull(change.layout()));
      } else if (revision.change() instanceof Change.MappingChange change) {
        changes.add(change);
        if (revision.isFromFormat1()) {
          preUpgradeMappings.add(change.name());
        }
      } else if (revision.change() instanceof Change.SuspensionChange change) {
        suspensions.put(change.mapping(), Objects.requireNonNull(change.problem()));
      }
    }
    Map<String, CompiledMapping> compiledByName = HashMap.newHashMap(changes.size());
    List<Change.MappingChange> uncompiled = new ArrayList<>();
    for (Change.MappingChange change : changes) {
      CompiledMapping cached = cache.get(change.name());
      if (cached != null && cached.isValidFor(change, layouts)) {
        compiledByName.put(change.name(), cached);
      } else {
        uncompiled.add(change);
      }
    }
    for (CompiledMapping compiled :
        mapInParallel(
            uncompiled,
            change ->
                compileMapping(
                    change.name(), Objects.requireNonNull(change.sql()), layouts::get))) {
      compiledByName.put(compiled.name, compiled);
    }
    if (version == state.getVersion()) {
      cache = compiledByName;
    }

    SortedMap<String, Mapping> mappings = new TreeMap<>();
    SortedMap<String, BrokenMapping> brokenMappings = new TreeMap<>();
    for (Change.MappingChange change : changes) {
      CompiledMapping compiled = Objects.requireNonNull(compiledByName.get(change.name()));
      String problem =
          compiled.failure == null
              ? suspensions.get(change.name())
              : String.valueOf(compiled.failure.getMessage());
      if (problem == null) {
        mappings.put(change.name(), compiled.getMapping());
      } else {
        brokenMappings.put(
            change.name(),
            new BrokenMapping(change.name(), change.source(), change.target(), problem));
      }
    }
    return new MappingGraph(version, layouts, mappings, brokenMappings, preUpgradeMappings);
  }

  private static <T> List<CompiledMapping> mapInParallel(
      List<T> inputs, Function<T, CompiledMapping> compiler) {
    // An edit stays on the calling thread; only a first load starts the common pool.
    return (inputs.size() < 200 ? inputs.stream() : inputs.parallelStream()).map(compiler).toList();
  }

  private static CompiledMapping compileMapping(
      String name, String sql, Function<String, @Nullable Layout> layouts) {
    Map<String, @Nullable Layout> usedLayouts = new HashMap<>(4);
    try {
      Mapping mapping =
          MappingParser.parseMapping(
              name,
              sql,
              peer -> {
                Layout layout = layouts.apply(peer);
                usedLayouts.put(peer, layout);
                return layout;
              });
      return new CompiledMapping(name, sql, usedLayouts, mapping, null);
    } catch (PeerQueryException e) {
      return new CompiledMapping(name, sql, usedLayouts, null, e);
    }
  }

  private record CompiledMapping(
      String name,
      String sql,
      Map<String, @Nullable Layout> usedLayouts,
      @Nullable Mapping mapping,
      @Nullable PeerQueryException failure) {
    @SuppressWarnings("ReferenceEquality") // The planner relies on the identity of layouts.
    boolean isValidFor(Change.MappingChange change, Map<String, Layout> layouts) {
      return sql.equals(change.sql())
          && usedLayouts.entrySet().stream()
              .allMatch(used -> layouts.get(used.getKey()) == used.getValue());
    }

    Mapping getMapping() {
      if (failure != null) {
        throw failure;
      }
      return Objects.requireNonNull(mapping);
    }
  }
}
