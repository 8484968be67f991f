package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Term;

/**
 * Splits a goal over the union of all paths at a peer into joins of components that each match on
 * one path.
 *
 * <p>Atoms that are joined on a local column match on one path, because each path makes its own
 * keys. A join on a shared column has two cases. On values, its sides can come from different
 * paths, and the coordinator joins them. On keys, they stay in one component. An optional group
 * stays in a component if local columns attach it, and otherwise becomes a union.
 */
final class GoalSplitter {
  private static final int MAX_CASE_COUNT = 512;

  private final CompiledGraph graph;
  private final CompiledPeer peer;
  private final Workspace workspace;
  private final Set<JoinPlan> joins = new LinkedHashSet<>();
  private int remainingCases = MAX_CASE_COUNT;

  GoalSplitter(CompiledGraph graph, CompiledPeer peer, Workspace workspace) {
    this.workspace = workspace;
    this.graph = graph;
    this.peer = peer;
  }

  List<JoinPlan> getJoins() {
    return List.copyOf(joins);
  }

  /** Adds the joins whose union is {@code goal}. Returns false if there are too many cases. */
  boolean splitGoal(Goal goal) {
    if (--remainingCases < 0) {
      return false;
    }
    List<Atom> atoms = goal.required().atoms();
    BitSet pathVariables = findPathVariables(goal.required());
    int[] components = findComponents(atoms, pathVariables);
    List<BitSet> componentVariables = collectComponentVariables(atoms, components);
    // Joins are decided first, because a group can stay with a variable that holds keys.
    int variable = findUndecidedJoin(goal.required(), componentVariables);
    if (variable != Variables.NONE) {
      return splitGoal(constrainVariable(goal, variable, Domain.VALUES))
          && (!canHoldKeys(atoms, variable)
              || splitGoal(constrainVariable(goal, variable, Domain.KEYS)));
    }
    int[] groupComponents = new int[goal.groups().size()];
    for (int index = 0; index < groupComponents.length; index++) {
      groupComponents[index] =
          findGroupComponent(goal.groups().get(index), atoms, componentVariables, pathVariables);
      if (groupComponents[index] < 0) {
        return splitGroup(goal, index);
      }
    }
    joins.add(
        new JoinBuilder(
                excludeImpossibleKeys(goal, pathVariables),
                peer.getName(),
                componentVariables,
                graph.getCodes(peer.getName()),
                workspace)
            .buildJoin(components, groupComponents));
    return true;
  }

  /**
   * Narrows {@code IS NOT NULL} to values where no mapping writes a key, so that a filter on a cell
   * can express it.
   */
  private Goal excludeImpossibleKeys(Goal goal, BitSet pathVariables) {
    Conjunction required = goal.required();
    List<Constraint> constraints = new ArrayList<>(required.constraints());
    constraints.replaceAll(
        constraint ->
            constraint instanceof Constraint.Member(Term.Variable variable, Domain domain)
                    && !pathVariables.get(variable.index())
                    && !canHoldKeys(required.atoms(), variable.index())
                ? new Constraint.Member(variable, domain.intersectDomain(Domain.VALUES))
                : constraint);
    return new Goal(
        goal.variableCount(),
        goal.columnCount(),
        new Conjunction(required.atoms(), constraints, required.outputs()),
        goal.getGroupArrays());
  }

  private boolean splitGroup(Goal goal, int groupIndex) {
    List<List<Conjunction>> others = Lists.copyWithout(goal.groups(), groupIndex);
    Conjunction required = goal.required();
    boolean complete =
        splitGoal(
            workspace.minimizeGoal(
                new Goal(goal.variableCount(), goal.columnCount(), required, others)));
    for (Conjunction alternative : goal.groups().get(groupIndex)) {
      Conjunction joined =
          new Conjunction(
              Lists.concatenateLists(required.atoms(), alternative.atoms()),
              Lists.concatenateLists(required.constraints(), alternative.constraints()),
              Lists.concatenateLists(required.outputs(), alternative.outputs()));
      complete &=
          splitGoal(
              workspace.minimizeGoal(
                  new Goal(goal.variableCount(), goal.columnCount(), joined, others)));
    }
    return complete;
  }

  /** Returns the variables whose equality confines two atoms to one path. */
  private BitSet findPathVariables(Conjunction part) {
    BitSet variables = new BitSet();
    for (Atom atom : part.atoms()) {
      for (int column = 0; column < atom.getWidth(); column++) {
        if (atom.getVariable(column) != Atom.UNUSED
            && peer.isLocalColumn(atom.getTableIndex(), column)) {
          variables.set(atom.getVariable(column));
        }
      }
    }
    for (Constraint constraint : part.constraints()) {
      if (constraint instanceof Constraint.Member(Term.Variable variable, Domain domain)
          && domain.intervals().isEmpty()) {
        variables.set(variable.index());
      }
    }
    return variables;
  }

  /** Numbers the connected components from 0, in order of their first atoms. */
  static int[] findComponents(List<Atom> atoms, BitSet pathVariables) {
    int[] components = new int[atoms.size()];
    Arrays.fill(components, -1);
    int componentCount = 0;
    for (int start = 0; start < atoms.size(); start++) {
      if (components[start] < 0) {
        BitSet reached = Variables.collectFromAtoms(List.of(atoms.get(start)));
        components[start] = componentCount;
        for (int index = start + 1; index < atoms.size(); index++) {
          reached.and(pathVariables);
          BitSet variables = Variables.collectFromAtoms(List.of(atoms.get(index)));
          if (components[index] < 0 && variables.intersects(reached)) {
            components[index] = componentCount;
            reached.or(variables);
            index = start;
          }
        }
        componentCount++;
      }
    }
    return components;
  }

  private static List<BitSet> collectComponentVariables(List<Atom> atoms, int[] components) {
    List<BitSet> variables = new ArrayList<>();
    for (int index = 0; index < atoms.size(); index++) {
      if (components[index] == variables.size()) {
        variables.add(new BitSet());
      }
      Variables.visitAtom(atoms.get(index), variables.get(components[index])::set);
    }
    return variables;
  }

  /** Returns the one component on whose path each alternative of {@code group} matches, or -1. */
  private int findGroupComponent(
      List<Conjunction> group,
      List<Atom> requiredAtoms,
      List<BitSet> componentVariables,
      BitSet pathVariables) {
    BitSet readVariables = new BitSet();
    for (Conjunction alternative : group) {
      Variables.visitConjunction(alternative, readVariables::set);
      BitSet connecting = findPathVariables(alternative);
      connecting.or(pathVariables);
      int[] components =
          findComponents(Lists.concatenateLists(requiredAtoms, alternative.atoms()), connecting);
      if (Arrays.stream(components).max().orElseThrow() != componentVariables.size() - 1) {
        return -1;
      }
    }
    readVariables.and(Variables.collectFromAtoms(requiredAtoms));
    for (int component = 0; component < componentVariables.size(); component++) {
      BitSet missing = (BitSet) readVariables.clone();
      missing.andNot(componentVariables.get(component));
      if (missing.isEmpty()) {
        return component;
      }
    }
    return -1;
  }

  /** Returns a variable that joins two components and can be a value as well as a key. */
  private static int findUndecidedJoin(Conjunction part, List<BitSet> componentVariables) {
    for (Constraint constraint : part.constraints()) {
      if (constraint instanceof Constraint.Member(Term.Variable variable, Domain domain)
          && domain.allowsKeys()
          && componentVariables.stream()
                  .filter(variables -> variables.get(variable.index()))
                  .count()
              > 1) {
        return variable.index();
      }
    }
    return Variables.NONE;
  }

  private boolean canHoldKeys(List<Atom> atoms, int variable) {
    for (Atom atom : atoms) {
      for (int column = 0; column < atom.getWidth(); column++) {
        if (atom.getVariable(column) == variable
            && !graph.getKeyColumns().canHoldKeys(peer.getName(), atom.getTableIndex(), column)) {
          return false;
        }
      }
    }
    return true;
  }

  private Goal constrainVariable(Goal goal, int variable, Domain domain) {
    Conjunction required = goal.required();
    List<Constraint> constraints =
        Lists.concatenateLists(
            required.constraints(),
            List.of(new Constraint.Member(Variables.getVariable(variable), domain)));
    return workspace.minimizeGoal(
        new Goal(
            goal.variableCount(),
            goal.columnCount(),
            new Conjunction(required.atoms(), constraints, required.outputs()),
            goal.groups()));
  }
}
