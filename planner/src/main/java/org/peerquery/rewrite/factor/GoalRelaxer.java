package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.model.Layout;
import org.peerquery.rewrite.containment.NullTests;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.RequiredColumns;
import org.peerquery.rewrite.term.Variables;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Makes the strict columns of a goal optional: their NULL tests go, and their inner joins with the
 * anchor become outer joins. "Letters by sender" and "letters by date" then differ only in columns.
 */
public final class GoalRelaxer {
  private GoalRelaxer() {}

  /**
   * Returns a minimal goal whose rows with a value in each of {@code strictColumns} are those of
   * the minimal {@code goal}, or null if the containment test does not confirm that.
   */
  public static @Nullable Goal relaxGoal(
      Goal goal, BitSet strictColumns, int mainTable, Layout layout, Workspace workspace) {
    Goal anchored =
        markAnchor(
            Goals.selectColumns(
                removeNullTests(goal, strictColumns),
                IntStream.range(-1, goal.columnCount()).toArray()),
            mainTable,
            layout);
    Atom anchor = Anchors.findAnchor(anchored);
    if (anchor == null) {
      return null;
    }
    Goal relaxed =
        workspace.minimizeGoal(
            Goals.selectColumns(
                relaxJoins(anchored, anchor, strictColumns),
                IntStream.rangeClosed(1, goal.columnCount()).toArray()));
    List<Goal> restored = RequiredColumns.requireColumns(relaxed, strictColumns);
    return restored.stream().allMatch(each -> workspace.containsGoal(goal, each))
            && restored.stream().anyMatch(each -> workspace.containsGoal(each, goal))
        ? relaxed
        : null;
  }

  /** Anchors {@code goal} at its only required atom of {@code mainTable}, or else at the best. */
  static Goal markAnchor(Goal goal, int mainTable, Layout layout) {
    Atom[] atoms = goal.required().getAtomArray();
    int[] indexes =
        IntStream.range(0, atoms.length)
            .filter(index -> atoms[index].getTableIndex() == mainTable)
            .toArray();
    return indexes.length == 1
        ? Anchors.markAnchor(goal, indexes[0], layout)
        : AnchorChoice.markBestAnchor(goal, layout);
  }

  private static Goal removeNullTests(Goal goal, BitSet strictColumns) {
    Output[] outputs = goal.required().getOutputArray();
    Output[] strictOutputs =
        Arrays.stream(outputs)
            .filter(output -> strictColumns.get(output.column()))
            .toArray(Output[]::new);
    Conjunction required =
        NullTests.removeTests(
            goal.required().withOutputs(strictOutputs), Goals.listAlternatives(goal), _ -> true);
    return Goals.replaceRequired(goal, required.withOutputs(outputs));
  }

  /** {@code strictColumns} counts from column 1 of {@code anchored}. */
  private static Goal relaxJoins(Goal anchored, Atom anchor, BitSet strictColumns) {
    ConjunctionBuilder required = new ConjunctionBuilder();
    required.addAtom(
        Variables.renameAtom(
            anchor,
            variable -> variable == Anchors.getRowVariable(anchor) ? Atom.UNUSED : variable));
    List<Output> outputs = new ArrayList<>();
    List<List<Conjunction>> groups = new ArrayList<>();
    for (Goal factor : FactorSplitter.splitGoal(anchored, new BitSet())) {
      List<Atom> atoms = new ArrayList<>(factor.required().atoms());
      atoms.remove(Anchors.findAnchor(factor));
      Conjunction branch = Goals.replaceAtoms(factor.required(), atoms.toArray(Atom[]::new));
      if (!atoms.isEmpty()
          && factor.groups().isEmpty()
          && branch.outputs().stream()
              .anyMatch(
                  output ->
                      output.column() != Anchors.ANCHOR_COLUMN
                          && strictColumns.get(output.column() - 1))) {
        groups.add(List.of(branch));
      } else {
        required.addBody(branch, IntUnaryOperator.identity());
        outputs.addAll(branch.outputs());
        groups.addAll(factor.groups());
      }
    }
    return new Goal(
        anchored.variableCount(),
        anchored.columnCount(),
        required.buildConjunction(outputs.toArray(Output[]::new)),
        groups);
  }
}
