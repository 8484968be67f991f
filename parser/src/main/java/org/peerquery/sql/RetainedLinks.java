package org.peerquery.sql;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyClassifier;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.RetainedNames;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;
import org.peerquery.model.WithdrawnCodeRows;
import org.peerquery.sql.MappingHistory.Text;
import org.peerquery.sql.MappingParser.Endpoints;

/**
 * Lets other members' rows pass through a member whose layout change has broken mappings.
 *
 * <p>The earlier layout stays in the graph as links without rows, like that of a departed member.
 * The <i>inbound</i> link connects the mappings into the member that the change broke with all
 * mappings from it. The <i>outbound</i> link connects the other mappings into it with those from it
 * that the change broke. Two mappings that both fit thus meet only in the current layout. The
 * result is an ordinary graph, so the planner, the reference evaluator and the checks agree on it.
 *
 * <p>A link carries only rules that were in force with its layout. A mapping stays connected to it
 * while its text differs from that of the link's version in nothing but renamed tables and columns.
 * Any other text counts as broken at the link, so answers list the members behind. See
 * journal/retained-layouts.md. Not thread-safe.
 */
public final class RetainedLinks {
  /**
   * Bounds the copies of each mapping. The mappings of older layouts hide the peers behind them.
   */
  private static final int MAX_LAYOUTS_PER_PEER = 4;

  private record Binding(Text text, Endpoints ends, String name, Layout source, Layout target) {}

  /** A layout that {@code peer} had. */
  private record Generation(String peer, Layout layout) {}

  /** A member with its current layout, or one of its links, which has a {@code tag}. */
  private record Node(
      String peer, Layout layout, Set<Integer> outdatedTables, long version, String tag) {
    boolean isLink() {
      return !tag.isEmpty();
    }

    String getName() {
      return isLink() ? RetainedNames.formatName(peer, tag) : peer;
    }
  }

  private Map<Binding, FittedMapping> previousBindings = Map.of();

  /** Returns {@code graph} with the links of its broken mappings, or itself if they need none. */
  public MappingGraph addLinks(MappingGraph graph, MappingHistory history) {
    Expansion expansion = new Expansion(graph, history);
    MappingGraph expanded = expansion.expandGraph();
    previousBindings = expansion.bindings;
    return expanded;
  }

  private final class Expansion {
    private final MappingGraph graph;
    private final MappingHistory history;
    private final Map<Binding, FittedMapping> bindings = new HashMap<>();

    /** By mapping, the earlier layout of its source that it needs, and that of its target. */
    private final Map<String, Generation> neededSources = new TreeMap<>();

    private final Map<String, Generation> neededTargets = new TreeMap<>();
    private final Map<Generation, Long> lastVersions = new HashMap<>();
    private final Map<String, List<Generation>> generationsByPeer = new HashMap<>();
    private final SortedMap<String, Layout> layouts = new TreeMap<>();
    private final SortedMap<String, Mapping> mappings = new TreeMap<>();
    private final SortedMap<String, BrokenMapping> brokenMappings = new TreeMap<>();
    private final Map<Generation, RetainedLayout> retainedLayouts = new HashMap<>();

    Expansion(MappingGraph graph, MappingHistory history) {
      this.graph = graph;
      this.history = history;
    }

    MappingGraph expandGraph() {
      graph.brokenMappings().values().forEach(this::findNeededLayouts);
      if (lastVersions.isEmpty()) {
        return graph;
      }
      selectGenerations();
      SortedMap<String, Endpoints> endsByName = new TreeMap<>();
      graph
          .mappings()
          .forEach(
              (name, each) -> endsByName.put(name, new Endpoints(each.source(), each.target())));
      graph
          .brokenMappings()
          .forEach(
              (name, each) -> endsByName.put(name, new Endpoints(each.source(), each.target())));
      layouts.putAll(graph.layouts());
      mappings.putAll(graph.mappings());
      endsByName.forEach(this::addCopies);
      Set<String> peersWithoutRows = new HashSet<>(graph.departedPeers());
      layouts.keySet().stream().filter(RetainedNames::isRetained).forEach(peersWithoutRows::add);
      return WithdrawnCodeRows.removeRows(
          new MappingGraph(
              graph.version(),
              layouts,
              mappings,
              brokenMappings,
              graph.preUpgradeMappings(),
              peersWithoutRows,
              graph.membersWithoutLayout()),
          this::translateCurrentLayout);
    }

    /**
     * Returns the current layout of the member behind {@code node}, with the names of that node.
     */
    private Layout translateCurrentLayout(String node) {
      return LayoutRenames.applyRenames(
          graph.getLayout(RetainedNames.removeSuffixes(node)),
          Objects.requireNonNull(layouts.get(node)));
    }

    /** Finds the fewest ends whose earlier layouts make all rules of {@code broken} fit. */
    private void findNeededLayouts(BrokenMapping broken) {
      String name = broken.name();
      OptionalLong version = history.findIntactVersion(name);
      Text text = version.isPresent() ? history.findText(name, version.getAsLong()) : null;
      if (text == null) {
        return;
      }
      Endpoints ends = new Endpoints(broken.source(), broken.target());
      FittedMapping original = bindText(text, ends, name, text.source(), text.target());
      if (!isIntact(original)) {
        return;
      }
      Layout source = graph.getLayout(ends.source());
      Layout target = graph.getLayout(ends.target());
      boolean needsSource = !source.equals(text.source());
      boolean needsTarget = !target.equals(text.target());
      if (needsSource && needsTarget) {
        needsTarget = !isIntact(bindText(text, ends, name, text.source(), target));
        needsSource = !needsTarget || !isIntact(bindText(text, ends, name, source, text.target()));
      }
      if (needsSource && Objects.requireNonNull(original.mapping()).networkScope()) {
        return;
      }
      if (needsSource) {
        addGeneration(neededSources, name, ends.source(), text.source(), version.getAsLong());
      }
      if (needsTarget) {
        addGeneration(neededTargets, name, ends.target(), text.target(), version.getAsLong());
      }
    }

    private void addGeneration(
        Map<String, Generation> needed, String mapping, String peer, Layout layout, long version) {
      Generation generation = new Generation(peer, layout);
      needed.put(mapping, generation);
      lastVersions.merge(generation, version, Math::max);
    }

    private void selectGenerations() {
      List<Generation> newestFirst = new ArrayList<>(lastVersions.keySet());
      newestFirst.sort(Comparator.comparingLong(this::getLastVersion).reversed());
      for (Generation generation : newestFirst) {
        List<Generation> kept =
            generationsByPeer.computeIfAbsent(generation.peer(), _ -> new ArrayList<>());
        if (kept.size() < MAX_LAYOUTS_PER_PEER) {
          kept.add(generation);
        } else {
          neededSources.values().removeIf(generation::equals);
          neededTargets.values().removeIf(generation::equals);
        }
      }
    }

    private long getLastVersion(Generation generation) {
      return Objects.requireNonNull(lastVersions.get(generation));
    }

    private Node createLink(Generation generation, boolean isInbound) {
      long version = getLastVersion(generation);
      RetainedLayout retained =
          retainedLayouts.computeIfAbsent(
              generation,
              _ ->
                  RetainedLayout.compareLayouts(
                      generation.layout(), graph.getLayout(generation.peer())));
      return new Node(
          generation.peer(),
          retained.layout(),
          retained.outdatedTables(),
          version,
          version + (isInbound ? "in" : "out"));
    }

    /** Lists the member and its links of one kind. */
    private List<Node> listNodes(String peer, Map<String, Generation> needed, boolean isInbound) {
      List<Node> nodes =
          new ArrayList<>(List.of(new Node(peer, graph.getLayout(peer), Set.of(), 0, "")));
      for (Generation generation : generationsByPeer.getOrDefault(peer, List.of())) {
        if (needed.containsValue(generation)) {
          nodes.add(createLink(generation, isInbound));
        }
      }
      return nodes;
    }

    private void addCopies(String name, Endpoints ends) {
      List<Node> sources = listNodes(ends.source(), neededTargets, /* isInbound= */ true);
      Generation neededSource = neededSources.get(name);
      if (neededSource != null) {
        sources.add(createLink(neededSource, /* isInbound= */ false));
      }
      Generation neededTarget = neededTargets.get(name);
      List<Node> targets = listNodes(ends.target(), neededSources, /* isInbound= */ false);
      if (neededTarget != null) {
        targets = List.of(targets.getFirst(), createLink(neededTarget, /* isInbound= */ true));
      }
      for (Node source : sources) {
        for (Node target : targets) {
          BrokenMapping broken =
              source.isLink() || target.isLink()
                  ? addCopy(name, ends, source, target)
                  : graph.brokenMappings().get(name);
          if (broken != null) {
            brokenMappings.put(
                broken.name(),
                broken.withRetainedEnds(
                    neededSource != null && !source.isLink(),
                    neededTarget != null && !target.isLink()));
          }
        }
      }
    }

    /** Adds the rules of {@code name} that fit the two nodes, and returns those that do not. */
    private @Nullable BrokenMapping addCopy(String name, Endpoints ends, Node source, Node target) {
      layouts.put(source.getName(), source.layout());
      layouts.put(target.getName(), target.layout());
      String copyName = RetainedNames.formatName(name, source.tag() + "_" + target.tag());
      FittedMapping fitted = bindMapping(name, ends, source, target);
      Mapping mapping = fitted.mapping();
      if (mapping != null && mapping.networkScope() && source.isLink()) {
        // It starts a new path from the current layout, whose plan reports what is missing there.
        return null;
      }
      if (mapping != null) {
        mappings.put(
            copyName,
            new Mapping(
                copyName,
                source.getName(),
                target.getName(),
                mapping.networkScope(),
                mapping.keyMode(),
                mapping.rules(),
                mapping.acceptedKinds()));
      }
      BrokenMapping broken = fitted.broken();
      return broken == null
          ? null
          : new BrokenMapping(
              copyName,
              source.getName(),
              target.getName(),
              broken.problem(),
              broken.targetTables());
    }

    /**
     * Binds the last intact text of {@code name}, unless it was not written for a link's layout.
     */
    private FittedMapping bindMapping(String name, Endpoints ends, Node source, Node target) {
      OptionalLong version = history.findIntactVersion(name);
      Text current = version.isPresent() ? history.findText(name, version.getAsLong()) : null;
      if (current == null) {
        return createBrokenMapping(name, ends, "its rules are not in force");
      }
      Layout targetLayout = translateLayout(target, current.target());
      FittedMapping fitted =
          bindText(current, ends, name, translateLayout(source, current.source()), targetLayout);
      Mapping mapping = fitted.mapping();
      if (mapping == null || (mapping.networkScope() && source.isLink())) {
        return fitted;
      }
      for (Node node : List.of(source, target)) {
        if (node.isLink() && !hasRulesOfLink(name, ends, current, node)) {
          return breakRules(
              fitted,
              mapping,
              targetLayout,
              "its rules differ from those that were in force with the earlier layout of '%s'; repair the broken mappings from and to that peer"
                  .formatted(node.peer()));
        }
      }
      return mapping.rules().stream()
              .flatMap(rule -> rule.select().from().stream())
              .anyMatch(from -> source.outdatedTables().contains(from.tableIndex()))
          ? breakRules(
              fitted,
              mapping,
              targetLayout,
              "'%s' has since changed the defaults, peer_scoped keys or code tables that it reads; repair the broken mappings from and to that peer"
                  .formatted(source.peer()))
          : fitted;
    }

    /**
     * Returns whether {@code current} is the text of the version of {@code link} with new names.
     */
    private boolean hasRulesOfLink(String name, Endpoints ends, Text current, Node link) {
      Text earlier = history.findText(name, link.version());
      if (earlier == null) {
        return false;
      }
      boolean isSource = link.peer().equals(ends.source());
      Layout source = isSource ? link.layout() : earlier.source();
      Layout target = isSource ? earlier.target() : link.layout();
      return haveSameRules(
          bindText(earlier, ends, name, source, target),
          bindText(
              current,
              ends,
              name,
              LayoutRenames.applyRenames(source, current.source()),
              LayoutRenames.applyRenames(target, current.target())));
    }

    private FittedMapping bindText(
        Text text, Endpoints ends, String name, Layout source, Layout target) {
      return bindings.computeIfAbsent(
          new Binding(text, ends, name, source, target),
          binding ->
              Objects.requireNonNullElseGet(
                  previousBindings.get(binding), () -> compileBinding(binding)));
    }
  }

  /** Gives a link the names of {@code textLayout}, the layout that a text was written for. */
  private static Layout translateLayout(Node node, Layout textLayout) {
    return node.isLink() ? LayoutRenames.applyRenames(node.layout(), textLayout) : node.layout();
  }

  private static boolean haveSameRules(FittedMapping earlier, FittedMapping later) {
    return isIntact(earlier)
        && isIntact(later)
        && listMeanings(earlier).equals(listMeanings(later));
  }

  /** Lists all of an intact mapping that decides its rows. */
  private static List<Object> listMeanings(FittedMapping fitted) {
    Mapping mapping = Objects.requireNonNull(fitted.mapping());
    return List.of(
        mapping.networkScope(),
        mapping.keyMode(),
        mapping.rules().stream()
            .map(
                rule ->
                    new Rule(
                        rule.targetTableIndex(),
                        rule.select(),
                        /* line= */ 0,
                        rule.explicitNullColumns(),
                        rule.valueKeyColumns()))
            .collect(Collectors.toSet()));
  }

  /** Breaks the rules of {@code mapping}, which are those of {@code fitted} that fit. */
  private static FittedMapping breakRules(
      FittedMapping fitted, Mapping mapping, Layout target, String problem) {
    List<Table> tables = target.tables();
    Set<Integer> tableIndexes =
        mapping.rules().stream().map(Rule::targetTableIndex).collect(Collectors.toSet());
    // Goals do not show a code table that no rule fills.
    boolean affectsAllTables =
        !isIntact(fitted)
            || tableIndexes.stream().anyMatch(index -> tables.get(index).isCodeTable());
    return new FittedMapping(
        null,
        new BrokenMapping(
            mapping.name(),
            mapping.source(),
            mapping.target(),
            problem,
            affectsAllTables ? null : tableIndexes));
  }

  private static FittedMapping compileBinding(Binding binding) {
    Text text = binding.text();
    Endpoints ends = binding.ends();
    // Queries wait for this, and a comparison with the same layouts would parse the text twice.
    boolean hasOwnLayouts =
        binding.source().equals(text.source()) && binding.target().equals(text.target());
    FittedMapping fitted =
        MappingParser.fitMapping(
            binding.name(),
            text.sql(),
            ends,
            peer -> peer.equals(ends.source()) ? binding.source() : binding.target(),
            peer ->
                hasOwnLayouts ? null : peer.equals(ends.source()) ? text.source() : text.target());
    Mapping mapping = fitted.mapping();
    return mapping == null
            || KeyClassifier.listAmbiguousKeys(mapping, binding.source(), binding.target())
                .isEmpty()
        ? fitted
        : createBrokenMapping(binding.name(), ends, "it has an ambiguous key");
  }

  private static FittedMapping createBrokenMapping(String name, Endpoints ends, String problem) {
    return new FittedMapping(null, new BrokenMapping(name, ends.source(), ends.target(), problem));
  }

  private static boolean isIntact(FittedMapping fitted) {
    return fitted.broken() == null;
  }
}
