package org.peerquery.coordinate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.logic.TextPattern;
import org.peerquery.model.Column;
import org.peerquery.model.IndexUse;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Table;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;

/**
 * Finds the columns at which a subquery enters a table without an index that serves its condition.
 * It walks each goal from its filtered columns along its joins, and takes an indexed step wherever
 * there is one.
 */
final class IndexAdvisor {
  /** {@code use} is what the index must serve. */
  record MissingIndex(String peer, String table, String column, IndexUse use) {}

  private final String peer;
  private final Layout layout;
  private final Set<MissingIndex> missing;

  /** What the variables of the current goal need of an index, once they are bound. */
  private final Map<Integer, IndexUse> requiredUses = new HashMap<>();

  private IndexAdvisor(String peer, Layout layout, Set<MissingIndex> missing) {
    this.peer = peer;
    this.layout = layout;
    this.missing = missing;
  }

  static List<MissingIndex> findMissingIndexes(MappingGraph graph, Query query, QueryPlan plan) {
    Set<MissingIndex> missing =
        new TreeSet<>(
            Comparator.comparing(MissingIndex::peer)
                .thenComparing(MissingIndex::table)
                .thenComparing(MissingIndex::column)
                .thenComparing(MissingIndex::use));
    List<JoinPlan> joins = new ArrayList<>(plan.joins());
    plan.goalPlans()
        .values()
        .forEach(
            goalPlan -> goalPlan.derivations().forEach(derivation -> joins.add(derivation.join())));
    for (JoinPlan join : joins) {
      Map<Integer, IndexUse> entryVariables = findFilteredVariables(join.constraints());
      if (entryVariables.isEmpty() && query.limit().isPresent() && plan.joins().contains(join)) {
        // A page is read in the order of the leading sort column, by default the first column.
        int sortColumn = query.orderBy().isEmpty() ? 0 : query.orderBy().getFirst().column();
        join.outputs().stream()
            .filter(output -> output.column() == sortColumn)
            .forEach(
                output ->
                    Terms.visitVariables(
                        output.term(), variable -> entryVariables.put(variable, IndexUse.ORDER)));
      }
      for (JoinPlan.Component component : join.components()) {
        Map<Integer, IndexUse> entryColumns = findEntryColumns(join, component, entryVariables);
        for (PeerSubquery subquery :
            Objects.requireNonNull(plan.goalPlans().get(component.root())).subqueries()) {
          IndexAdvisor advisor =
              new IndexAdvisor(subquery.peer(), graph.getLayout(subquery.peer()), missing);
          GoalCodec.decodeSubquery(subquery.subquery())
              .goals()
              .forEach(goal -> advisor.walkGoal(goal, entryColumns));
        }
      }
    }
    return List.copyOf(missing);
  }

  /** Returns the columns of {@code entryVariables}, or else those that a bind join can supply. */
  private static Map<Integer, IndexUse> findEntryColumns(
      JoinPlan join, JoinPlan.Component component, Map<Integer, IndexUse> entryVariables) {
    Map<Integer, IndexUse> uses = new HashMap<>(entryVariables);
    if (component.variables().stream().noneMatch(uses::containsKey)) {
      join.components().stream()
          .filter(other -> !other.equals(component))
          .forEach(
              other ->
                  other.variables().forEach(variable -> uses.put(variable, IndexUse.EQUALITY)));
    }
    Map<Integer, IndexUse> usesByColumn = new HashMap<>();
    for (int column = 0; column < component.variables().size(); column++) {
      IndexUse use = uses.get(component.variables().get(column));
      if (use != null) {
        usesByColumn.put(column, use);
      }
    }
    return usesByColumn;
  }

  private static Map<Integer, IndexUse> findFilteredVariables(List<Constraint> constraints) {
    Map<Integer, IndexUse> uses = new HashMap<>();
    for (Constraint constraint : constraints) {
      if (constraint instanceof Constraint.Member(Term term, Domain domain)) {
        IndexUse use = findRequiredUse(domain);
        if (use != IndexUse.NONE) {
          Terms.visitVariables(term, variable -> uses.merge(variable, use, IndexUse::limitTo));
        }
      }
    }
    return uses;
  }

  /** Returns {@code NONE} if no index finds the values of {@code domain}. */
  private static IndexUse findRequiredUse(Domain domain) {
    if (domain.getPoints() != null) {
      return IndexUse.EQUALITY;
    }
    if (domain.patterns().stream().anyMatch(TextPattern::hasPrefix)
        || domain.findRequiredPeriod() != null
        || domain.intervals().stream()
            .allMatch(interval -> Prefixes.findPrefix(interval) != null)) {
      return IndexUse.PREFIX;
    }
    return domain.intervals().equals(Domain.VALUES.intervals()) ? IndexUse.NONE : IndexUse.ORDER;
  }

  /** A goal that outputs no entry column has no row with a value there, and is not read. */
  private void walkGoal(Goal goal, Map<Integer, IndexUse> entryColumns) {
    if (entryColumns.isEmpty() || hasOutput(goal.required(), entryColumns)) {
      walkParts(goal, goal.required(), entryColumns);
    } else {
      goal.groups().stream()
          .flatMap(List::stream)
          .filter(alternative -> hasOutput(alternative, entryColumns))
          .forEach(alternative -> walkParts(goal, alternative, entryColumns));
    }
  }

  private static boolean hasOutput(Conjunction part, Map<Integer, IndexUse> columns) {
    return part.outputs().stream().anyMatch(output -> columns.containsKey(output.column()));
  }

  private void walkParts(Goal goal, Conjunction entryPart, Map<Integer, IndexUse> entryColumns) {
    BitSet bound = new BitSet();
    requiredUses.clear();
    for (Output output : entryPart.outputs()) {
      IndexUse use = entryColumns.get(output.column());
      if (use != null) {
        Terms.visitVariables(output.term(), variable -> bindVariable(variable, use, bound));
      }
    }
    if (!entryPart.equals(goal.required())) {
      walkAtoms(entryPart, bound);
    }
    walkAtoms(goal.required(), bound);
    goal.groups()
        .forEach(
            group -> group.forEach(alternative -> walkAtoms(alternative, (BitSet) bound.clone())));
  }

  private void walkAtoms(Conjunction part, BitSet bound) {
    List<Atom> remaining = new ArrayList<>(part.atoms());
    while (!remaining.isEmpty()) {
      if (remaining.stream().allMatch(atom -> listBoundColumns(atom, bound).isEmpty())) {
        // A code in the goal itself is less selective than a parameter, so it comes second.
        findFilteredVariables(part.constraints())
            .forEach((variable, use) -> bindVariable(variable, use, bound));
      }
      Atom next =
          Collections.max(
              remaining,
              Comparator.comparing((Atom atom) -> hasUsableIndex(atom, bound))
                  .thenComparing(atom -> !listBoundColumns(atom, bound).isEmpty()));
      List<Integer> columns = listBoundColumns(next, bound);
      if (!columns.isEmpty() && !hasUsableIndex(next, bound)) {
        Table table = layout.tables().get(next.getTableIndex());
        int column = columns.getFirst();
        missing.add(
            new MissingIndex(
                peer,
                table.name(),
                table.columns().get(column).name(),
                getRequiredUse(next, column)));
      }
      IntStream.range(0, next.getWidth())
          .map(next::getVariable)
          .filter(variable -> variable != Atom.UNUSED)
          .forEach(variable -> bindVariable(variable, IndexUse.EQUALITY, bound));
      remaining.remove(next);
    }
  }

  private void bindVariable(int variable, IndexUse use, BitSet bound) {
    requiredUses.put(variable, use);
    bound.set(variable);
  }

  private IndexUse getRequiredUse(Atom atom, int column) {
    return Objects.requireNonNull(requiredUses.get(atom.getVariable(column)));
  }

  private boolean hasUsableIndex(Atom atom, BitSet bound) {
    List<Column> columns = layout.tables().get(atom.getTableIndex()).columns();
    return listBoundColumns(atom, bound).stream()
        .anyMatch(column -> columns.get(column).indexUse().includes(getRequiredUse(atom, column)));
  }

  /** Omits the record column, which no index can serve. */
  private List<Integer> listBoundColumns(Atom atom, BitSet bound) {
    int columnCount = layout.tables().get(atom.getTableIndex()).columns().size();
    return IntStream.range(0, Math.min(columnCount, atom.getWidth()))
        .filter(
            column ->
                atom.getVariable(column) != Atom.UNUSED && bound.get(atom.getVariable(column)))
        .boxed()
        .toList();
  }
}
