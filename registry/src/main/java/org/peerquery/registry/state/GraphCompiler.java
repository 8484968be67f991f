package org.peerquery.registry.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.state.BaselineFinder.Baseline;
import org.peerquery.sql.FittedMapping;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.RetainedLinks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compiles versions of a {@link RegistryState}. A mapping is parsed again only if its text or the
 * layout of one of its ends changed, so successive graphs share all other instances. Not
 * thread-safe.
 */
public final class GraphCompiler {
  private static final Logger LOGGER = LoggerFactory.getLogger(GraphCompiler.class);

  private final RetainedLinks retainedLinks = new RetainedLinks();
  private Map<String, CompiledMapping> cache = new HashMap<>();

  /** Parses a new text against the current layouts of {@code state}, or throws its error. */
  public Map<String, Mapping> parseMappings(RegistryState state, Map<String, String> sqlByName) {
    Map<String, Mapping> mappings = new TreeMap<>();
    for (Supplier<CompiledMapping> result :
        mapInParallel(
            List.copyOf(new TreeMap<>(sqlByName).entrySet()),
            entry -> parseMapping(entry.getKey(), entry.getValue(), state))) {
      CompiledMapping compiled = result.get();
      Mapping mapping = Objects.requireNonNull(compiled.fitted().mapping());
      mappings.put(mapping.name(), mapping);
      cache.put(mapping.name(), compiled);
    }
    return mappings;
  }

  /** Defers an error, so that the one of the first mapping by name is thrown. */
  private static Supplier<CompiledMapping> parseMapping(
      String name, String sql, RegistryState state) {
    try {
      Mapping mapping = MappingParser.parseMapping(name, sql, state::findLayout);
      CompiledMapping compiled =
          new CompiledMapping(
              sql,
              state.findLayout(mapping.source()),
              state.findLayout(mapping.target()),
              Baseline.NONE,
              new FittedMapping(mapping, null),
              findKeyProblem(mapping, state::findLayout));
      return () -> compiled;
    } catch (PeerQueryException e) {
      return () -> {
        throw e;
      };
    }
  }

  /**
   * Compiles {@code version}. The rules that no longer fit, or that close a refused cycle, become a
   * {@link BrokenMapping}. So does a mapping with an ambiguous key. A mapping that an administrator
   * suspended is absent.
   */
  public MappingGraph compileGraph(RegistryState state, long version) {
    return compileGraph(state, version, version, new BaselineFinder(state, version), Set.of());
  }

  /**
   * Returns {@code graph}, a version of {@code state}, as queries see it. If its links cannot be
   * built, it has none, and answers list the members behind each broken mapping.
   */
  public MappingGraph addRetainedLinks(RegistryState state, MappingGraph graph) {
    try {
      return retainedLinks.addLinks(graph, new BaselineFinder(state, graph.version()));
    } catch (RuntimeException e) {
      LOGGER.error("version {} of the mapping graph has no retained layouts", graph.version(), e);
      return graph;
    }
  }

  /**
   * The mappings of {@code changedPeers} are compared with their baselines, as broken ones are.
   * Those after {@code savedVersion} keep their ambiguous keys, for the checks of their save.
   */
  private MappingGraph compileGraph(
      RegistryState state,
      long version,
      long savedVersion,
      BaselineFinder finder,
      Set<String> changedPeers) {
    NavigableMap<String, Layout> layouts = new TreeMap<>();
    Set<String> members = new HashSet<>();
    List<Change.MappingChange> changes = new ArrayList<>();
    Map<String, String> cycles = new HashMap<>();
    Set<String> brokenNames = new HashSet<>();
    Set<String> preUpgradeMappings = new HashSet<>();
    Set<String> savedNames = new HashSet<>();
    for (Revision revision : state.listRevisionsInForce(version)) {
      if (revision.change() instanceof Change.LayoutChange change) {
        layouts.put(change.peer(), Objects.requireNonNull(change.layout()));
      } else if (revision.change() instanceof Change.MemberChange change) {
        members.add(change.name());
      } else if (revision.change() instanceof Change.MappingChange change
          && !change.isSuspended()) {
        changes.add(change);
        if (revision.version() <= savedVersion) {
          savedNames.add(change.name());
        }
        if (revision.isFromFormat1()) {
          preUpgradeMappings.add(change.name());
        }
      } else if (revision.change() instanceof Change.SuspensionChange change
          && !change.isAdvisory()) {
        cycles.put(change.mapping(), Objects.requireNonNull(change.problem()));
      } else if (revision.change() instanceof Change.SuspensionChange change) {
        brokenNames.add(change.mapping());
      }
    }

    Map<String, CompiledMapping> compiledByName = HashMap.newHashMap(changes.size());
    Map<Change.MappingChange, Baseline> uncompiled = new HashMap<>();
    for (Change.MappingChange change : changes) {
      Baseline baseline =
          brokenNames.contains(change.name())
                  || changedPeers.contains(change.source())
                  || changedPeers.contains(change.target())
              ? finder.findBaseline(change)
              : Baseline.NONE;
      CompiledMapping cached = cache.get(change.name());
      if (cached != null && cached.isValidFor(change, layouts, baseline)) {
        compiledByName.put(change.name(), cached);
      } else {
        uncompiled.put(change, baseline);
      }
    }
    mapInParallel(
            List.copyOf(uncompiled.entrySet()),
            entry ->
                Map.entry(
                    entry.getKey().name(),
                    compileMapping(entry.getKey(), layouts, entry.getValue())))
        .forEach(entry -> compiledByName.put(entry.getKey(), entry.getValue()));
    if (version == state.getVersion()) {
      cache = compiledByName;
    }

    SortedMap<String, Mapping> mappings = new TreeMap<>();
    SortedMap<String, BrokenMapping> brokenMappings = new TreeMap<>();
    for (Change.MappingChange change : changes) {
      String name = change.name();
      CompiledMapping compiled = Objects.requireNonNull(compiledByName.get(name));
      String problem = cycles.get(name);
      if (problem == null && compiled.keyProblem() != null && savedNames.contains(name)) {
        problem = compiled.keyProblem();
      }
      FittedMapping fitted =
          problem == null
              ? compiled.fitted()
              : new FittedMapping(
                  null, new BrokenMapping(name, change.source(), change.target(), problem));
      Optional.ofNullable(fitted.mapping()).ifPresent(mapping -> mappings.put(name, mapping));
      Optional.ofNullable(fitted.broken()).ifPresent(broken -> brokenMappings.put(name, broken));
    }
    Set<String> departedPeers = new HashSet<>(layouts.keySet());
    departedPeers.removeAll(members);
    return new MappingGraph(
        version,
        layouts,
        mappings,
        brokenMappings,
        preUpgradeMappings,
        departedPeers,
        members.stream().filter(member -> !layouts.containsKey(member)).sorted().toList());
  }

  /**
   * Compiles the version that {@code changes} would add to {@code state}. A layout change among
   * them also breaks the rules whose meaning it changes. They stay broken in the saved version only
   * if that has an advisory {@link Change.SuspensionChange} for their mapping.
   */
  public MappingGraph compileDraft(RegistryState state, List<Change> changes) {
    RegistryState draft = state.appendVersion("", 0, 0, changes);
    return compileGraph(
        draft,
        draft.getVersion(),
        state.getVersion(),
        new BaselineFinder(state, state.getVersion()),
        changes.stream()
            .filter(Change.LayoutChange.class::isInstance)
            .map(change -> change.getKey().name())
            .collect(Collectors.toSet()));
  }

  private static <T, R> List<R> mapInParallel(List<T> inputs, Function<T, R> compiler) {
    // An edit stays on the calling thread; only a first load starts the common pool.
    return (inputs.size() < 200 ? inputs.stream() : inputs.parallelStream()).map(compiler).toList();
  }

  private static CompiledMapping compileMapping(
      Change.MappingChange change, Map<String, Layout> layouts, Baseline baseline) {
    String sql = Objects.requireNonNull(change.sql());
    var endpoints = new MappingParser.Endpoints(change.source(), change.target());
    FittedMapping fitted =
        baseline.isRetained()
            ? MappingParser.fitMapping(
                change.name(), sql, endpoints, layouts::get, baseline.layouts()::get)
            : new FittedMapping(
                null,
                BrokenMapping.createWithoutBaseline(
                    change.name(), change.source(), change.target()));
    String keyProblem = findKeyProblem(fitted.mapping(), layouts::get);
    if (keyProblem == null && fitted.broken() != null && fitted.mapping() != null) {
      // The remaining rules keep the baseline's grouping by value, as if it were declared.
      Function<String, @Nullable Layout> baselineLayouts = baseline.layouts()::get;
      keyProblem =
          findKeyProblem(
              MappingParser.fitMapping(change.name(), sql, endpoints, baselineLayouts).mapping(),
              baselineLayouts);
    }
    return new CompiledMapping(
        sql,
        layouts.get(change.source()),
        layouts.get(change.target()),
        baseline,
        fitted,
        keyProblem);
  }

  /** Returns the error of the first ambiguous key of {@code mapping}, or null without one. */
  public static @Nullable String findKeyProblem(
      @Nullable Mapping mapping, Function<String, @Nullable Layout> layouts) {
    if (mapping == null) {
      return null;
    }
    return KeyClassifier.listAmbiguousKeys(
            mapping,
            Objects.requireNonNull(layouts.apply(mapping.source())),
            Objects.requireNonNull(layouts.apply(mapping.target())))
        .stream()
        .findFirst()
        .map(
            key ->
                "mapping '"
                    + mapping.name()
                    + "', line "
                    + key.getLine()
                    + ": "
                    + key.describeAmbiguity(mapping))
        .orElse(null);
  }

  private record CompiledMapping(
      String sql,
      @Nullable Layout sourceLayout,
      @Nullable Layout targetLayout,
      Baseline baseline,
      FittedMapping fitted,
      @Nullable String keyProblem) {
    @SuppressWarnings("ReferenceEquality") // The planner relies on the identity of layouts.
    boolean isValidFor(
        Change.MappingChange change, Map<String, Layout> layouts, Baseline requiredBaseline) {
      return sql.equals(change.sql())
          && (baseline.equals(requiredBaseline)
              || (fitted.broken() == null && requiredBaseline.equals(Baseline.NONE)))
          && layouts.get(change.source()) == sourceLayout
          && layouts.get(change.target()) == targetLayout;
    }
  }
}
