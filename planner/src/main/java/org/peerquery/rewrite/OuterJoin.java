package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.Variables;

/**
 * An alternative of an optional group, cut at its one join on values. The {@code attached} half
 * stays optional in the component of the required atoms and outputs only auxiliary columns, so the
 * rows with and without the {@code remote} half come from the same root goal.
 *
 * @param joinColumn the auxiliary column in which both halves output the joined value
 * @param columnsByAuxiliary the result column of each further auxiliary column
 */
record OuterJoin(
    Conjunction attached,
    Conjunction remote,
    int joinColumn,
    Map<Integer, Integer> columnsByAuxiliary) {

  /**
   * Numbers the auxiliary columns from {@code joinColumn}. Returns null if a constraint or an
   * output reads both halves.
   */
  static @Nullable OuterJoin cutAlternative(
      Conjunction alternative, List<Atom> remoteAtoms, int joinVariable, int joinColumn) {
    List<Atom> attachedAtoms = new ArrayList<>(alternative.atoms());
    attachedAtoms.removeAll(remoteAtoms);
    BitSet remoteVariables = Variables.collectFromAtoms(remoteAtoms);
    Constraint isValue = new Constraint.Member(Variables.getVariable(joinVariable), Domain.VALUES);
    List<Constraint> attachedConstraints = new ArrayList<>(List.of(isValue));
    List<Constraint> remoteConstraints = new ArrayList<>(List.of(isValue));
    for (Constraint constraint : alternative.constraints()) {
      BitSet variables = new BitSet();
      Terms.visitVariables(constraint, variables::set);
      Side side = findSide(variables, remoteVariables, joinVariable);
      if (side == Side.BOTH) {
        return null;
      }
      (side == Side.REMOTE ? remoteConstraints : attachedConstraints).add(constraint);
    }
    Output joinOutput = new Output(joinColumn, Variables.getVariable(joinVariable));
    List<Output> attachedOutputs = new ArrayList<>(List.of(joinOutput));
    List<Output> remoteOutputs = new ArrayList<>();
    Map<Integer, Integer> columnsByAuxiliary = new HashMap<>();
    for (Output output : alternative.outputs()) {
      BitSet variables = new BitSet();
      Terms.visitVariables(output, variables::set);
      Side side = findSide(variables, remoteVariables, joinVariable);
      if (side == Side.BOTH) {
        return null;
      }
      if (side == Side.REMOTE) {
        remoteOutputs.add(output);
      } else {
        int auxiliary = joinColumn + attachedOutputs.size();
        attachedOutputs.add(Outputs.moveOutput(output, auxiliary));
        columnsByAuxiliary.put(auxiliary, output.column());
      }
    }
    remoteOutputs.add(joinOutput);
    return new OuterJoin(
        new Conjunction(attachedAtoms, attachedConstraints, attachedOutputs),
        new Conjunction(remoteAtoms, remoteConstraints, remoteOutputs),
        joinColumn,
        columnsByAuxiliary);
  }

  private enum Side {
    ATTACHED,
    REMOTE,
    BOTH
  }

  private static Side findSide(BitSet variables, BitSet remoteVariables, int joinVariable) {
    if (variables.stream().allMatch(remoteVariables::get)) {
      return Side.REMOTE;
    }
    return variables.stream().anyMatch(each -> each != joinVariable && remoteVariables.get(each))
        ? Side.BOTH
        : Side.ATTACHED;
  }

  /** Returns the index after the last auxiliary column. */
  int getColumnLimit() {
    return joinColumn + 1 + columnsByAuxiliary.size();
  }

  /** Returns {@code join} without the columns from {@code columnCount} on. */
  static JoinPlan removeAuxiliaryColumns(JoinPlan join, int columnCount) {
    return new JoinPlan(
        join.variableCount(),
        columnCount,
        join.components(),
        join.constraints(),
        join.outputs().stream().filter(output -> output.column() < columnCount).toList());
  }

  /** Joins a plan that has the attached half with one of the remote half. Null if it has no row. */
  @Nullable JoinPlan combineJoins(JoinPlan left, JoinPlan right) {
    Output leftKey = Outputs.findOutput(left.outputs().toArray(new Output[0]), joinColumn);
    Output rightKey = Outputs.findOutput(right.outputs().toArray(new Output[0]), joinColumn);
    if (leftKey == null || rightKey == null) {
      return null;
    }
    IntUnaryOperator renaming =
        variable ->
            variable == rightKey.getCopiedVariable()
                ? leftKey.getCopiedVariable()
                : left.variableCount() + variable;
    List<JoinPlan.Component> components = new ArrayList<>(left.components());
    for (JoinPlan.Component component : right.components()) {
      components.add(
          new JoinPlan.Component(
              component.root(), component.variables().stream().map(renaming::applyAsInt).toList()));
    }
    List<Constraint> constraints = new ArrayList<>(left.constraints());
    right
        .constraints()
        .forEach(each -> constraints.add(Variables.renameConstraint(each, renaming)));
    // The group's other alternatives output the same columns, which are NULL in the joined rows.
    Map<Integer, Output> outputs = new TreeMap<>();
    left.outputs().forEach(output -> outputs.put(output.column(), output));
    for (Output output : left.outputs()) {
      Integer column = columnsByAuxiliary.get(output.column());
      if (column != null) {
        outputs.put(column, Outputs.moveOutput(output, column));
      }
    }
    right
        .outputs()
        .forEach(each -> outputs.put(each.column(), Variables.renameOutput(each, renaming)));
    return new JoinPlan(
        left.variableCount() + right.variableCount(),
        left.columnCount(),
        components,
        constraints,
        List.copyOf(outputs.values()));
  }
}
