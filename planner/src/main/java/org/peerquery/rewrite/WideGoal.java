package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.model.Layout;

/**
 * A central table with each branch of {@code cells} as a {@code LEFT JOIN}. Cell i is column i.
 *
 * @param requiredCells those that all queries so far required, which spares the search the rows
 *     without them
 */
record WideGoal(List<StarGoal.Cell> cells, List<StarGoal.Cell> requiredCells, Goal goal) {
  /**
   * Returns a goal with the rows and cells of both arguments, which is {@code known} if that has
   * them.
   */
  static WideGoal widenGoal(@Nullable WideGoal known, StarGoal star, Layout layout) {
    List<StarGoal.Cell> requiredCells = new ArrayList<>(star.listRequiredCells());
    Set<StarGoal.Cell> cells = new LinkedHashSet<>();
    if (known != null) {
      if (known.cells.containsAll(star.listUsedCells())
          && requiredCells.containsAll(known.requiredCells)) {
        return known;
      }
      cells.addAll(known.cells);
      requiredCells.retainAll(known.requiredCells);
    }
    cells.addAll(star.listUsedCells());
    cells.addAll(star.getLikelyCells());
    List<StarGoal.Cell> columns = List.copyOf(cells);
    Projection requirement =
        new Projection(
            IntStream.range(0, columns.size()).boxed().toList(),
            requiredCells.stream()
                .map(cell -> new Selection.Filter(columns.indexOf(cell), Domain.VALUES))
                .toList());
    Goal joined = joinBranches(star.getCentralTable(), columns, layout);
    List<Goal> filtered = new GoalProjector(requirement).projectGoal(joined);
    return new WideGoal(
        columns,
        List.copyOf(requiredCells),
        new Workspace()
            .minimizeGoal(filtered == null || filtered.isEmpty() ? joined : filtered.getFirst()));
  }

  /**
   * Returns whether a projection of this goal has the rows of {@code target}, which {@code star}
   * describes, on every instance.
   */
  boolean yieldsGoal(StarGoal star, Goal target) {
    List<Goal> results =
        cells.containsAll(star.listUsedCells())
            ? new GoalProjector(star.projectFrom(cells)).projectGoal(goal)
            : null;
    Workspace workspace = new Workspace();
    return results != null
        && results.size() == 1
        && results.getFirst().columnCount() == target.columnCount()
        && workspace.containsGoal(target, results.getFirst())
        && workspace.containsGoal(workspace.minimizeGoal(results.getFirst()), target);
  }

  private static Goal joinBranches(int centralTable, List<StarGoal.Cell> cells, Layout layout) {
    Map<Conjunction, List<Output>> outputsByBranch = new LinkedHashMap<>();
    for (int column = 0; column < cells.size(); column++) {
      StarGoal.Cell cell = cells.get(column);
      outputsByBranch
          .computeIfAbsent(cell.branch(), _ -> new ArrayList<>())
          .add(new Output(column, cell.term(), List.of()));
    }
    int width = layout.tables().get(centralTable).columns().size();
    int variableCount = width;
    List<List<Conjunction>> groups = new ArrayList<>();
    for (Map.Entry<Conjunction, List<Output>> entry : outputsByBranch.entrySet()) {
      groups.add(
          List.of(shiftVariables(entry.getKey(), entry.getValue(), width, variableCount - width)));
      variableCount += entry.getKey().atoms().stream().mapToInt(Atom::getWidth).sum();
    }
    Atom center = new Atom(centralTable, IntStream.range(0, width).toArray(), false);
    // The center's outputs form a group without a condition, which minimization dissolves.
    return new Goal(
        variableCount,
        cells.size(),
        new Conjunction(List.of(center), List.of(), List.of()),
        groups);
  }

  /** Adds {@code offset} to each variable from {@code firstVariable} on. */
  private static Conjunction shiftVariables(
      Conjunction branch, List<Output> outputs, int firstVariable, int offset) {
    IntUnaryOperator renaming = variable -> variable < firstVariable ? variable : variable + offset;
    return new Conjunction(
        branch.atoms().stream()
            .map(
                atom ->
                    new Atom(
                        atom.getTableIndex(),
                        IntStream.range(0, atom.getWidth())
                            .map(atom::getVariable)
                            .map(renaming)
                            .toArray(),
                        false))
            .toList(),
        branch.constraints().stream()
            .map(constraint -> Variables.renameConstraint(constraint, renaming))
            .toList(),
        outputs.stream().map(output -> Variables.renameOutput(output, renaming)).toList());
  }
}
