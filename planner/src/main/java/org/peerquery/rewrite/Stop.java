package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.model.Column;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.graph.AnchorRule;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.Transition;
import org.peerquery.rewrite.search.SearchTrace;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.CompiledRule;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * A mapping through which a search passed no goal on to the peers behind its source.
 *
 * @param entry the most general goal at the mapping's target, in the trace of {@code search}
 */
record Stop(CompiledGraph.Edge edge, KeptSearch search, int entry) {
  private static final int ANY_COLUMN = -1;

  private static final LoadingCache<Select, List<Expression.ColumnRef>> COLUMNS_BY_RULE =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(Stop::listRelayedColumns);

  static List<Stop> listStops(KeptSearch search) {
    SearchTrace trace = search.getTrace();
    CompiledGraph graph = trace.getGraph();
    List<Stop> stops = new ArrayList<>();
    for (int peerIndex = 0; peerIndex < graph.getPeerCount(); peerIndex++) {
      for (CompiledGraph.Edge edge :
          isRelayedThrough(trace, peerIndex)
              ? List.<CompiledGraph.Edge>of()
              : graph.getOutgoingEdges(peerIndex)) {
        int entry = trace.findMostGeneralEntry(edge.target());
        if (edge.transition() != null && entry != SearchTrace.NONE) {
          // The edge with the ONLY rules comes last, and replaces the others of its mapping.
          if (!stops.isEmpty() && stops.getLast().edge().mapping().equals(edge.mapping())) {
            stops.removeLast();
          }
          stops.add(new Stop(edge, search, entry));
        }
      }
    }
    return stops;
  }

  private static boolean isRelayedThrough(SearchTrace trace, int peerIndex) {
    for (CompiledGraph.Node node : trace.getGraph().getNodes(peerIndex)) {
      if (trace.hasEntries(node)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the mapping's {@code ONLY} rules pass a goal to the source. */
  private boolean reachesStoredRows() {
    return edge.kind() == CompiledGraph.Kind.STORED_ONLY && search.passesGoal(edge);
  }

  /** Returns the cause as an exclusion without peers if it is a filter, or else null. */
  @Nullable Exclusion findFilter(Workspace workspace) {
    if (reachesStoredRows()) {
      return createExclusion(
          Exclusion.Reason.FILTERED,
          "reads ONLY its source's stored rows in the rules that the query needs");
    }
    Transition transition = Objects.requireNonNull(edge.transition());
    List<Factor> factors = search.listFactors(entry, edge.target());
    for (AnchorRule rule : transition.getAnchorRules(factors.getFirst().getAnchorTable())) {
      if (failsByFilters(rule, factors, workspace)) {
        return createExclusion(
            Exclusion.Reason.FILTERED,
            "has a filter or a literal that admits no row that the query needs"
                + (rule.getLine() == 0 ? "" : ", in or beside the rule on line " + rule.getLine()));
      }
    }
    return null;
  }

  /** Returns whether some factors have no unfolding, and each would have one without filters. */
  private static boolean failsByFilters(
      AnchorRule rule, List<Factor> factors, Workspace workspace) {
    boolean fails = false;
    for (Factor factor : factors) {
      if (rule.transferFactor(factor, workspace).isEmpty()) {
        if (!rule.matchesWithoutFilters(factor, workspace)) {
          return false;
        }
        fails = true;
      }
    }
    return fails;
  }

  /** Returns the cause of a stop that is no filter, as an exclusion without peers. */
  Exclusion explainUnmapped(MappingGraph graph) {
    Transition transition = Objects.requireNonNull(edge.transition());
    for (Factor factor : search.listFactors(entry, edge.target())) {
      String missing = describeUnfilledPart(factor.getGoal().required(), transition, graph);
      if (missing != null) {
        return createExclusion(Exclusion.Reason.UNMAPPED, missing);
      }
    }
    return createExclusion(
        Exclusion.Reason.UNMAPPED,
        "has no rules that together fill the columns that the query joins and selects");
  }

  private Exclusion createExclusion(Exclusion.Reason reason, String predicate) {
    return new Exclusion(
        reason, edge.mapping(), "mapping '" + edge.mapping() + "' " + predicate, List.of());
  }

  private @Nullable String describeUnfilledPart(
      Conjunction part, Transition transition, MappingGraph graph) {
    Layout layout = transition.getTargetLayout();
    for (Atom atom : part.getAtomArray()) {
      Table table = layout.tables().get(atom.getTableIndex());
      if (table.isCodeTable()) {
        continue;
      }
      List<CompiledRule> rules = List.of(transition.getRules().findRules(atom));
      if (rules.isEmpty()) {
        return "does not fill the table " + table.name() + describeReader(atom, ANY_COLUMN, graph);
      }
      for (int index = 0; index < table.columns().size(); index++) {
        int columnIndex = index;
        Column column = table.columns().get(index);
        Domain domain = Goals.findDomain(part, atom.getVariable(index));
        if (domain == null) {
          continue;
        }
        if (rules.stream().allMatch(rule -> rule.heads()[columnIndex] == null)) {
          return "does not fill the column "
              + table.name()
              + "."
              + column.name()
              + describeReader(atom, index, graph);
        }
        if (!domain.allowsKeys() && column.local() && !layout.referencesCodeTable(column)) {
          return "writes keys, which match no literal, to the local column "
              + table.name()
              + "."
              + column.name()
              + describeReader(atom, index, graph);
        }
      }
    }
    return null;
  }

  /** Names the rules that the goal came through and that read the column. */
  private String describeReader(Atom atom, int columnIndex, MappingGraph graph) {
    int parent = search.getTrace().getParent(entry);
    if (parent == SearchTrace.NONE) {
      return "";
    }
    CompiledGraph.Edge reader = search.getTrace().getEdge(entry);
    BitSet neededTables = new BitSet();
    for (Factor factor : search.listFactors(parent, reader.target())) {
      for (Atom needed : factor.getGoal().required().getAtomArray()) {
        neededTables.set(needed.getTableIndex());
      }
    }
    Set<String> lines = new LinkedHashSet<>();
    for (Rule rule : Objects.requireNonNull(graph.mappings().get(reader.mapping())).rules()) {
      if (neededTables.get(rule.targetTableIndex())
          && readsColumn(rule.select(), atom.getTableIndex(), columnIndex)) {
        lines.add(String.valueOf(rule.line()));
      }
    }
    return ", which mapping '"
        + reader.mapping()
        + "' needs"
        + (lines.isEmpty()
            ? ""
            : (lines.size() == 1 ? " in the rule on line " : " in the rules on lines ")
                + String.join(", ", lines));
  }

  private static boolean readsColumn(Select select, int tableIndex, int columnIndex) {
    for (Expression.ColumnRef column : COLUMNS_BY_RULE.get(select)) {
      if (select.from().get(column.fromIndex()).tableIndex() == tableIndex
          && (columnIndex == ANY_COLUMN || column.columnIndex() == columnIndex)) {
        return true;
      }
    }
    return false;
  }

  private static List<Expression.ColumnRef> listRelayedColumns(Select select) {
    List<Expression> expressions = new ArrayList<>(select.outputs());
    for (Condition conjunct : Conditions.listConjuncts(select)) {
      Conditions.mapComparisons(
          conjunct,
          comparison -> {
            expressions.addAll(Conditions.listOperands(comparison));
            return comparison;
          });
    }
    return select.storedOnly() ? List.of() : Expressions.listColumns(expressions);
  }
}
