package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.RequiredColumns;

/** Restricts the goal of a factor to the matches in which conversions of its slots have a value. */
final class CellRequirer {
  private CellRequirer() {}

  /** Returns the goals whose union has those matches. {@code goal} must be canonical. */
  static List<Goal> requireCells(Goal goal, ProjectionShape conditions) {
    List<Goal> goals = List.of(goal);
    for (ProjectionShape.Cell cell : conditions.getCells()) {
      BitSet columns = new BitSet();
      Arrays.stream(cell.slots()).forEach(slot -> columns.set(slot + 1));
      List<Goal> restricted = new ArrayList<>();
      for (Goal each : goals) {
        RequiredColumns.requireColumns(each, columns)
            .forEach(required -> restricted.addAll(requireCell(required, cell)));
      }
      goals = restricted;
    }
    return goals;
  }

  /** The required part of {@code goal} must output the slots of {@code cell}. */
  private static List<Goal> requireCell(Goal goal, ProjectionShape.Cell cell) {
    Output[] outputs = goal.required().getOutputArray();
    int column = goal.columnCount();
    Output output =
        cell.conversion()
            .applyTo(
                column,
                index ->
                    Objects.requireNonNull(Outputs.findOutput(outputs, cell.slots()[index] + 1)));
    if (output == null) {
      return List.of();
    }
    Goal widened =
        new Goal(
            goal.variableCount(),
            column + 1,
            goal.required().withOutputs(Outputs.appendOutput(outputs, output)),
            goal.getGroupArrays());
    BitSet added = new BitSet();
    added.set(column);
    return RequiredColumns.requireColumns(widened, added).stream()
        .map(each -> Goals.selectColumns(each, IntStream.range(0, column).toArray()))
        .toList();
  }
}
