package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Variables;

/** Splits an anchored goal into the parts that connect only through its anchor. Used once. */
final class FactorSplitter {
  private static final class Component {
    final BitSet variables = new BitSet();
    final List<Atom> atoms = new ArrayList<>();
    final List<Constraint> constraints = new ArrayList<>();
    final List<Output> outputs = new ArrayList<>();
    final List<Conjunction[]> groups = new ArrayList<>();

    void absorbComponent(Component other) {
      variables.or(other.variables);
      atoms.addAll(other.atoms);
      constraints.addAll(other.constraints);
      outputs.addAll(other.outputs);
      groups.addAll(other.groups);
    }
  }

  private final Goal goal;
  private final Atom anchor;
  private final BitSet strictSlots;
  private final BitSet anchorVariables;

  /** The variables of the other required atoms, which connect what reads them. */
  private final BitSet innerVariables;

  /** The anchor's variables whose domain a factor has stated. */
  private final BitSet statedVariables = new BitSet();

  private final List<Component> components = new ArrayList<>();
  private final ConjunctionBuilder builder = new ConjunctionBuilder();

  private FactorSplitter(Goal goal, Atom anchor, BitSet strictSlots) {
    this.goal = goal;
    this.anchor = anchor;
    this.strictSlots = strictSlots;
    anchorVariables = Variables.collectFromAtoms(List.of(anchor));
    innerVariables = Variables.collectFromAtoms(goal.required().atoms());
    innerVariables.andNot(anchorVariables);
  }

  /** Returns at least one goal, each with the variables and columns of {@code goal}. */
  static List<Goal> splitGoal(Goal goal, BitSet strictSlots) {
    Atom anchor = Anchors.findAnchor(goal);
    return anchor == null
        ? List.of(goal)
        : new FactorSplitter(goal, anchor, strictSlots).listGoals();
  }

  @SuppressWarnings("ReferenceEquality") // The anchor is one of the atoms.
  private List<Goal> listGoals() {
    for (Atom atom : goal.required().getAtomArray()) {
      if (atom != anchor) {
        findComponent(visitor -> Variables.visitAtom(atom, visitor)).atoms.add(atom);
      }
    }
    List<Constraint.Member> anchorDomains = new ArrayList<>();
    for (Constraint constraint : goal.required().constraints()) {
      if (constraint instanceof Constraint.Member member
          && member.term() instanceof Term.Variable variable
          && anchorVariables.get(variable.index())) {
        anchorDomains.add(member);
      } else {
        addConstraint(constraint);
      }
    }
    for (Output output : goal.required().getOutputArray()) {
      if (output.column() != Anchors.ANCHOR_COLUMN) {
        findComponent(visitor -> Terms.visitVariables(output, visitor)).outputs.add(output);
      }
    }
    for (Conjunction[] group : goal.getGroupArrays()) {
      findComponent(
              visitor ->
                  Arrays.stream(group).forEach(part -> Variables.visitConjunction(part, visitor)))
          .groups
          .add(group);
    }
    List<Goal> goals = new ArrayList<>();
    components.forEach(component -> goals.add(buildGoal(component)));
    for (Constraint.Member member : anchorDomains) {
      if (!statedVariables.get(Variables.findSoleVariable(member.term()))) {
        goals.add(buildGoal(addConstraint(member)));
      }
    }
    return goals.isEmpty() ? List.of(buildGoal(new Component())) : goals;
  }

  private Component addConstraint(Constraint constraint) {
    Component component = findComponent(visitor -> Terms.visitVariables(constraint, visitor));
    component.constraints.add(constraint);
    return component;
  }

  /** Merges the components that share an inner variable with those that {@code reader} visits. */
  private Component findComponent(Consumer<IntConsumer> reader) {
    Component merged = new Component();
    reader.accept(merged.variables::set);
    BitSet connecting = (BitSet) merged.variables.clone();
    connecting.and(innerVariables);
    for (Iterator<Component> iterator = components.iterator(); iterator.hasNext(); ) {
      Component other = iterator.next();
      if (other.variables.intersects(connecting)) {
        merged.absorbComponent(other);
        iterator.remove();
      }
    }
    components.add(merged);
    return merged;
  }

  private Goal buildGoal(Component component) {
    int rowVariable = Anchors.getRowVariable(anchor);
    Atom ownAnchor =
        Variables.renameAtom(
            anchor,
            variable ->
                variable == rowVariable || component.variables.get(variable)
                    ? variable
                    : Atom.UNUSED);
    BitSet stated = findStatedVariables(component, ownAnchor);
    statedVariables.or(stated);
    builder.addAtom(ownAnchor);
    component.atoms.forEach(builder::addAtom);
    component.constraints.forEach(builder::addAnyConstraint);
    for (int variable = stated.nextSetBit(0);
        variable >= 0;
        variable = stated.nextSetBit(variable + 1)) {
      Domain domain = Goals.findDomain(goal.required(), variable);
      if (domain != null) {
        builder.addDomain(variable, domain);
      }
    }
    List<Output> outputs = new ArrayList<>(component.outputs);
    outputs.addFirst(new Output(Anchors.ANCHOR_COLUMN, Variables.getVariable(rowVariable)));
    Conjunction required = builder.buildConjunction(outputs.toArray(Output[]::new));
    Conjunction[][] groups = component.groups.toArray(Goals.NO_GROUPS);
    for (int index = 0; index < groups.length; index++) {
      Conjunction[] group = groups[index].clone();
      Arrays.setAll(group, position -> stateJoins(group[position], stated));
      groups[index] = group;
    }
    return new Goal(goal.variableCount(), goal.columnCount(), required, groups);
  }

  /**
   * Returns the anchor's variables that the required part of {@code component} needs to be not
   * NULL. The domains of the others stay out, so that the factor is the same under any filter on
   * them.
   */
  private BitSet findStatedVariables(Component component, Atom ownAnchor) {
    BitSet stated = Variables.collectFromAtoms(component.atoms);
    component.constraints.forEach(constraint -> Terms.visitVariables(constraint, stated::set));
    for (Output output : component.outputs) {
      if (strictSlots.get(output.column() - 1)) {
        Terms.visitVariables(output, stated::set);
      }
    }
    BitSet seen = new BitSet();
    Variables.visitAtom(ownAnchor, variable -> (seen.get(variable) ? stated : seen).set(variable));
    stated.and(anchorVariables);
    return stated;
  }

  /** Gives {@code alternative} the domains for its joins and calls that the required part lost. */
  private Conjunction stateJoins(Conjunction alternative, BitSet stated) {
    builder.addBody(alternative, IntUnaryOperator.identity());
    Function<Domain, IntConsumer> requirement =
        domain ->
            variable -> {
              if (anchorVariables.get(variable) && !stated.get(variable)) {
                builder.addDomain(variable, domain);
              }
            };
    for (Atom atom : alternative.getAtomArray()) {
      Variables.visitAtom(atom, requirement.apply(Domain.NOT_NULL));
    }
    for (Constraint constraint : alternative.getOtherConstraints()) {
      Terms.visitVariables(constraint, requirement.apply(Domain.VALUES));
    }
    return builder.buildConjunction(alternative.getOutputArray());
  }
}
