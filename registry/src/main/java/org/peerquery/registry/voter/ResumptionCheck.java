package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Deadline;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.sql.MappingParser;

/**
 * Checks the rules that one layout change puts back into force, or whose code rows it replaces. The
 * changes that were saved while a rule was broken have been checked without it.
 */
final class ResumptionCheck {
  /** No further check starts after this time, since all other changes wait. */
  private static final long TIMEOUT_MILLIS = 6_000;

  private final RegistryState state;
  private final MappingGraph savedGraph;
  private final String peer;

  /** {@code savedGraph} is that of {@code state}, before the layout of {@code peer} changes. */
  ResumptionCheck(RegistryState state, MappingGraph savedGraph, String peer) {
    this.state = state;
    this.savedGraph = savedGraph;
    this.peer = peer;
  }

  /** Lists a suspension for each such mapping that has a new conflict in {@code graph}. */
  List<Change.SuspensionChange> listSuspensions(
      MappingGraph graph, GraphValidator validator, Consumer<String> warnings) {
    Deadline deadline = Deadline.afterMillis(TIMEOUT_MILLIS);
    List<Change.SuspensionChange> suspensions = new ArrayList<>();
    MappingGraph remaining = graph;
    for (Map.Entry<Long, List<String>> group : groupByCheckedVersion(graph).entrySet()) {
      List<String> names = group.getValue();
      while (!names.isEmpty()) {
        MappingGraph previous = revertGraph(remaining, group.getKey(), names);
        if (previous.mappings().equals(remaining.mappings())
            && previous.layouts().equals(remaining.layouts())) {
          break;
        }
        if (deadline.isExpired()) {
          warnings.accept(
              "not checked with the mappings "
                  + names
                  + ", because the check reached its timeout; run 'network check'");
          break;
        }
        names = new ArrayList<>(validator.findConflicts(remaining, names, previous, warnings));
        if (!names.isEmpty()) {
          // The others may be on the same cycle.
          String name = names.removeFirst();
          String problem =
              "mapping '"
                  + name
                  + "' conflicts with other mappings under the layout of peer '"
                  + peer
                  + "'; 'mapping check' shows how";
          suspensions.add(new Change.SuspensionChange(name, problem));
          remaining = remaining.breakMapping(name, problem);
        }
      }
    }
    return suspensions;
  }

  /** Groups the mappings to check by the last version up to which the checks have covered them. */
  private Map<Long, List<String>> groupByCheckedVersion(MappingGraph graph) {
    Layout layout = graph.getLayout(peer);
    boolean replacesCodeRows = !revertCodeRows(layout, savedGraph.getLayout(peer)).equals(layout);
    Map<Long, List<String>> groups = new TreeMap<>();
    for (Mapping mapping : graph.mappings().values()) {
      String name = mapping.name();
      BrokenMapping broken = savedGraph.brokenMappings().get(name);
      if (broken != null && !broken.equals(graph.brokenMappings().get(name))) {
        groups.computeIfAbsent(findCheckedVersion(name, graph), _ -> new ArrayList<>()).add(name);
      } else if (replacesCodeRows && mapping.target().equals(peer)) {
        groups.computeIfAbsent(state.getVersion(), _ -> new ArrayList<>()).add(name);
      }
    }
    return groups;
  }

  /**
   * Returns the version before {@code name} broke. If another mapping was broken then and has
   * resumed since, its check lacked {@code name}, so the version before that break counts.
   */
  private long findCheckedVersion(String name, MappingGraph graph) {
    long version = findVersionBeforeBreak(name, state.getVersion());
    for (long later = Long.MAX_VALUE; version < later && version >= state.getOldestVersion(); ) {
      later = version;
      for (Revision revision : state.listRevisionsInForce(later)) {
        if (revision.change() instanceof Change.SuspensionChange other
            && graph.mappings().containsKey(other.mapping())
            && !graph.brokenMappings().containsKey(other.mapping())
            && !isChangedAfter(new Change.Key(Change.Kind.MAPPING, other.mapping()), later)) {
          version = Math.min(version, findVersionBeforeBreak(other.mapping(), later));
        }
      }
    }
    return version;
  }

  /** Returns -1 if the registry does not record that {@code name} is broken at {@code version}. */
  private long findVersionBeforeBreak(String name, long version) {
    return Revision.findVersionBeforeCreation(
            state.listHistory(new Change.Key(Change.Kind.SUSPENSION, name), version))
        .orElse(-1);
  }

  private boolean isChangedAfter(Change.Key key, long version) {
    Revision last = state.findLastRevision(key);
    return last == null || last.version() > version;
  }

  /**
   * Returns {@code graph} with the mappings, defaults and code rows of {@code version}. If that is
   * not retained, it returns {@code graph} without {@code names}, so that all their conflicts are
   * new.
   */
  private MappingGraph revertGraph(MappingGraph graph, long version, List<String> names) {
    SortedMap<String, Layout> layouts = new TreeMap<>(graph.layouts());
    SortedMap<String, Mapping> mappings = new TreeMap<>();
    if (version < state.getOldestVersion()) {
      mappings.putAll(graph.mappings());
      mappings.keySet().removeAll(names);
    } else {
      for (Revision revision : state.listRevisionsInForce(version)) {
        boolean isChanged = isChangedAfter(revision.change().getKey(), version);
        if (revision.change() instanceof Change.MappingChange old
            && !old.isSuspended()
            && graph.mappings().containsKey(old.name())) {
          mappings.compute(
              old.name(),
              (name, _) ->
                  isChanged
                      ? MappingParser.fitMapping(
                              name,
                              Objects.requireNonNull(old.sql()),
                              new MappingParser.Endpoints(old.source(), old.target()),
                              end -> graph.layouts().get(end))
                          .mapping()
                      : graph.mappings().get(name));
        } else if (revision.change() instanceof Change.LayoutChange change
            && (isChanged || change.peer().equals(peer))) {
          Layout old = Objects.requireNonNull(change.layout());
          layouts.computeIfPresent(
              change.peer(), (_, layout) -> revertCodeRows(layout.copyDefaults(old), old));
        }
      }
    }
    return new MappingGraph(graph.version(), layouts, mappings, new TreeMap<>());
  }

  /** Gives each code table that lacks one of its rows in {@code oldLayout} those rows. */
  private static Layout revertCodeRows(Layout layout, Layout oldLayout) {
    List<Table> tables = new ArrayList<>(layout.tables());
    for (Table old : oldLayout.tables()) {
      List<Row> oldRows = old.codeRows();
      if (oldRows != null) {
        tables.replaceAll(
            table ->
                table.name().equals(old.name())
                        && table.columns().equals(old.columns())
                        && table.codeRows() != null
                        && !new HashSet<>(table.codeRows()).containsAll(oldRows)
                    ? new Table(
                        table.name(),
                        table.columns(),
                        table.primaryKey(),
                        table.recordColumns(),
                        oldRows,
                        table.linkTemplate())
                    : table);
      }
    }
    return new Layout(tables, layout.viewRevisions());
  }
}
