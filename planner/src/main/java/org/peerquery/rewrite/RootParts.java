package org.peerquery.rewrite;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.rewrite.factor.Conversion;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.factor.GoalRelaxer;
import org.peerquery.rewrite.factor.LiftedGoal;
import org.peerquery.rewrite.feature.ColumnSelection;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.CompiledPeer;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Variables;
import org.peerquery.rewrite.unfold.RuleSet;
import org.peerquery.rewrite.unfold.Unfolder;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * The two forms of a root goal that it shares with others.
 *
 * @param outline that of the slots of {@code lifted}, with the strict ones made optional
 * @param core the goal with its strict columns alone
 * @param coreColumns for each column of {@code core}, that of the root goal
 */
record RootParts(LiftedGoal lifted, GoalOutline outline, RootGoal core, List<Integer> coreColumns) {
  /**
   * Returns null if {@code root} has no such forms, or is its own core. The outline is anchored at
   * {@code mainTable} if the goal requires a row of that.
   */
  static @Nullable RootParts splitRoot(
      RootGoal root, int mainTable, CompiledGraph graph, Workspace workspace) {
    BitSet strictColumns = GoalFactorizer.findStrictColumns(root.goal());
    if (strictColumns.isEmpty() || strictColumns.cardinality() == root.goal().columnCount()) {
      return null;
    }
    CompiledPeer peer = graph.getPeer(graph.getPeerIndex(root.peer()));
    Goal goal = replaceCodeAtoms(root, graph, workspace);
    LiftedGoal lifted =
        LiftedGoal.liftGoal(goal, strictColumns, mainTable, peer.getFactors(), workspace);
    GoalOutline outline =
        lifted == null ? null : outlineSlots(lifted, mainTable, peer, graph, workspace);
    if (lifted == null || outline == null || lifted.strictSlots().isEmpty()) {
      return null;
    }
    // Any order will do that does not depend on the query's.
    List<Integer> coreColumns =
        strictColumns.stream()
            .boxed()
            .sorted(
                Comparator.comparingInt(column -> hashCell(lifted.columns().get(column), outline)))
            .toList();
    Goal core =
        workspace.minimizeGoal(
            Goals.selectColumns(goal, coreColumns.stream().mapToInt(Integer::intValue).toArray()));
    return new RootParts(lifted, outline, new RootGoal(root.peer(), core), coreColumns);
  }

  /** Returns the outline that {@link #splitRoot} gives to goals with some of the same columns. */
  static @Nullable GoalOutline outlineRoot(
      RootGoal root, int mainTable, CompiledGraph graph, Workspace workspace) {
    CompiledPeer peer = graph.getPeer(graph.getPeerIndex(root.peer()));
    Goal goal = replaceCodeAtoms(root, graph, workspace);
    LiftedGoal lifted =
        LiftedGoal.liftGoal(
            goal, GoalFactorizer.findStrictColumns(goal), mainTable, peer.getFactors(), workspace);
    return lifted == null ? null : outlineSlots(lifted, mainTable, peer, graph, workspace);
  }

  private static @Nullable GoalOutline outlineSlots(
      LiftedGoal lifted,
      int mainTable,
      CompiledPeer peer,
      CompiledGraph graph,
      Workspace workspace) {
    Goal relaxed =
        GoalRelaxer.relaxGoal(
            lifted.slotGoal(), lifted.strictSlots(), mainTable, peer.getLayout(), workspace);
    return relaxed == null ? null : GoalOutline.outlineGoal(widenJoins(relaxed, peer, graph));
  }

  /**
   * An inner join on a natural key that no mapping fills with keys tests for a value, and an outer
   * one for any cell. This gives the joins of the optional parts the latter, equivalent form.
   */
  private static Goal widenJoins(Goal goal, CompiledPeer peer, CompiledGraph graph) {
    BitSet valueVariables = new BitSet();
    for (Atom atom : goal.required().getAtomArray()) {
      for (int column = 0; column < atom.getWidth(); column++) {
        if (atom.getVariable(column) != Atom.UNUSED
            && !peer.isPathColumn(atom.getTableIndex(), column)
            && !graph.getKeyColumns().canHoldKeys(peer.getName(), atom.getTableIndex(), column)) {
          valueVariables.set(atom.getVariable(column));
        }
      }
    }
    return Goals.replaceRequired(
        Goals.mapParts(
            goal,
            goal.variableCount(),
            goal.columnCount(),
            part -> {
              BitSet joinVariables = Variables.collectFromAtoms(part.atoms());
              joinVariables.and(valueVariables);
              Domain[] domains = part.getDomains().clone();
              for (int index = 0; index < domains.length; index++) {
                if (joinVariables.get(part.getBoundedVariables()[index])
                    && domains[index].equals(Domain.VALUES)) {
                  domains[index] = Domain.NOT_NULL;
                }
              }
              return new Conjunction(
                  part.getAtomArray(),
                  part.getBoundedVariables(),
                  domains,
                  part.getOtherConstraints(),
                  part.getOutputArray());
            }),
        goal.required());
  }

  private static int hashCell(Conversion.Application cell, GoalOutline outline) {
    Conversion conversion = cell.conversion();
    return 31 * Arrays.stream(cell.arguments()).mapToObj(outline.cells()::get).toList().hashCode()
        + (conversion == null ? 0 : conversion.getOutput().hashCode());
  }

  /** Makes a join with the code row for 'sender' equal to a comparison with that row's number. */
  private static Goal replaceCodeAtoms(RootGoal root, CompiledGraph graph, Workspace workspace) {
    int peerIndex = graph.getPeerIndex(root.peer());
    RuleSet codeRules = graph.getPeer(peerIndex).getCodeRules(graph.getConstantTables(peerIndex));
    Goal goal = root.goal();
    List<Goal> goals =
        workspace.replaceCodeAtoms(new Unfolder.Unfolding(List.of(goal), true), codeRules).goals();
    return goals.size() == 1 && !goals.contains(goal)
        ? workspace.minimizeGoal(goals.getFirst())
        : goal;
  }

  /**
   * Returns how the root goal follows from a wide goal that has its slots as {@code columnsBySlot},
   * or null if that lacks the rows without a value in one of its {@code wideStrictColumns}.
   */
  @Nullable ColumnSelection selectColumns(List<Integer> columnsBySlot, BitSet wideStrictColumns) {
    BitSet otherStrictColumns = (BitSet) wideStrictColumns.clone();
    lifted.strictSlots().stream()
        .forEach(slot -> otherStrictColumns.clear(columnsBySlot.get(slot)));
    BitSet strictColumns = new BitSet();
    coreColumns.forEach(strictColumns::set);
    return otherStrictColumns.isEmpty()
        ? new ColumnSelection(
            LiftedGoal.moveArguments(lifted.columns(), columnsBySlot),
            LiftedGoal.moveArguments(lifted.conditions(), columnsBySlot),
            strictColumns)
        : null;
  }
}
