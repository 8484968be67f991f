package org.peerquery.coordinate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;

/**
 * Finds the columns at which a subquery enters a table without an index. It walks each goal from
 * its filtered columns along its joins, and takes an indexed step wherever there is one.
 */
final class IndexAdvisor {
  record MissingIndex(String peer, String table, String column) {}

  private final String peer;
  private final Layout layout;
  private final Set<MissingIndex> missing;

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
                .thenComparing(MissingIndex::column));
    List<JoinPlan> joins = new ArrayList<>(plan.joins());
    plan.goalPlans()
        .values()
        .forEach(
            goalPlan -> goalPlan.derivations().forEach(derivation -> joins.add(derivation.join())));
    for (JoinPlan join : joins) {
      BitSet entryVariables = findFilteredVariables(join.constraints());
      if (entryVariables.isEmpty() && query.limit().isPresent() && plan.joins().contains(join)) {
        // A page is read in the order of the leading sort column, by default the first column.
        int sortColumn = query.orderBy().isEmpty() ? 0 : query.orderBy().getFirst().column();
        join.outputs().stream()
            .filter(output -> output.column() == sortColumn)
            .forEach(output -> Terms.visitVariables(output.term(), entryVariables::set));
      }
      for (JoinPlan.Component component : join.components()) {
        Set<Integer> entryColumns = findEntryColumns(join, component, entryVariables);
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
  private static Set<Integer> findEntryColumns(
      JoinPlan join, JoinPlan.Component component, BitSet entryVariables) {
    BitSet variables = (BitSet) entryVariables.clone();
    if (component.variables().stream().noneMatch(variables::get)) {
      join.components().stream()
          .filter(other -> !other.equals(component))
          .forEach(other -> other.variables().forEach(variables::set));
    }
    return IntStream.range(0, component.variables().size())
        .filter(column -> variables.get(component.variables().get(column)))
        .boxed()
        .collect(Collectors.toSet());
  }

  private static BitSet findFilteredVariables(List<Constraint> constraints) {
    BitSet variables = new BitSet();
    for (Constraint constraint : constraints) {
      if (constraint instanceof Constraint.Member(Term term, Domain domain)
          && isIndexable(domain)) {
        Terms.visitVariables(term, variables::set);
      }
    }
    return variables;
  }

  private static boolean isIndexable(Domain domain) {
    return !domain.intervals().equals(Domain.VALUES.intervals())
        || domain.patterns().stream()
            .anyMatch(
                pattern ->
                    !pattern.negated() && !pattern.ignoreCase() && !pattern.getPrefix().isEmpty());
  }

  /** A goal that outputs no entry column has no row with a value there, and is not read. */
  private void walkGoal(Goal goal, Set<Integer> entryColumns) {
    if (entryColumns.isEmpty() || hasOutput(goal.required(), entryColumns)) {
      walkParts(goal, goal.required(), entryColumns);
    } else {
      goal.groups().stream()
          .flatMap(List::stream)
          .filter(alternative -> hasOutput(alternative, entryColumns))
          .forEach(alternative -> walkParts(goal, alternative, entryColumns));
    }
  }

  private static boolean hasOutput(Conjunction part, Set<Integer> columns) {
    return part.outputs().stream().anyMatch(output -> columns.contains(output.column()));
  }

  private void walkParts(Goal goal, Conjunction entryPart, Set<Integer> entryColumns) {
    BitSet bound = new BitSet();
    entryPart.outputs().stream()
        .filter(output -> entryColumns.contains(output.column()))
        .forEach(output -> Terms.visitVariables(output.term(), bound::set));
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
        bound.or(findFilteredVariables(part.constraints()));
      }
      Atom next =
          Collections.max(
              remaining,
              Comparator.comparing(
                      (Atom atom) ->
                          listBoundColumns(atom, bound).stream().anyMatch(Column::indexed))
                  .thenComparing(atom -> !listBoundColumns(atom, bound).isEmpty()));
      List<Column> columns = listBoundColumns(next, bound);
      if (!columns.isEmpty() && columns.stream().noneMatch(Column::indexed)) {
        missing.add(
            new MissingIndex(
                peer, layout.tables().get(next.getTableIndex()).name(), columns.getFirst().name()));
      }
      IntStream.range(0, next.getWidth())
          .map(next::getVariable)
          .filter(variable -> variable != Atom.UNUSED)
          .forEach(bound::set);
      remaining.remove(next);
    }
  }

  private List<Column> listBoundColumns(Atom atom, BitSet bound) {
    return IntStream.range(0, atom.getWidth())
        .filter(
            column ->
                atom.getVariable(column) != Atom.UNUSED && bound.get(atom.getVariable(column)))
        .mapToObj(layout.tables().get(atom.getTableIndex()).columns()::get)
        .toList();
  }
}
