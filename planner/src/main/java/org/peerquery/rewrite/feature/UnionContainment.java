package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Conversion;
import org.peerquery.rewrite.factor.Factor;

/**
 * Decides whether several goals together contain one. Each path loses other codes, so the goals at
 * a node would otherwise grow with the subsets of a code list. A row has one code, so it suffices
 * that for each code some goal contains the rows with it. Used by one thread, for the tables of one
 * {@link ProjectionTable}.
 */
public final class UnionContainment {
  private final GoalContainment containment;
  private final Map<Projection, List<Projection>> casesByProjection = new HashMap<>();

  public UnionContainment(GoalContainment containment) {
    this.containment = containment;
  }

  /** Returns the indexes of some of {@code goals} whose union contains {@code goal}, or null. */
  public @Nullable BitSet findContainers(GoalIndex<?> goals, int[] goal) {
    BitSet containers = null;
    for (int index = 0; index < goal.length && containers == null && goals.size() > 1; index++) {
      containers = testCases(goals, goal, index);
    }
    return containers;
  }

  /** Splits {@code goal} by the codes of its feature at {@code index}. */
  private @Nullable BitSet testCases(GoalIndex<?> goals, int[] goal, int index) {
    FeatureTable table = goals.getTable();
    Projection projection = table.getProjection(goal[index]);
    if (!projection.hasCodeList() && table.getFilterSignature(goal[index]) == 0) {
      return null;
    }
    Factor factor = table.getFactor(goal[index]);
    List<Factor> factors = factor.listCodeCases();
    List<Projection> projections =
        factors.isEmpty()
            ? casesByProjection.computeIfAbsent(projection, _ -> splitProjection(projection, table))
            : List.of();
    BitSet containers = new BitSet();
    int[] restricted = goal.clone();
    for (int each = factors.size() + projections.size() - 1; each >= 0; each--) {
      restricted[index] =
          factors.isEmpty()
              ? table.internFeature(factor, projections.get(each))
              : table.internFeature(factors.get(each), projection);
      int container = goals.findContainer(restricted, containment);
      if (container < 0) {
        return null;
      }
      containers.set(container);
    }
    return containers.isEmpty() ? null : containers;
  }

  /** Lists {@code projection} with each case of its first code list that has cases. */
  private static List<Projection> splitProjection(Projection projection, FeatureTable table) {
    List<Projection> cases = new ArrayList<>();
    Projection.Cell[] cells = projection.getCells();
    for (int index = 0; index < cells.length && cases.isEmpty(); index++) {
      for (Conversion conversion : cells[index].conversion().listCodeCases()) {
        List<Projection.Cell> replaced = new ArrayList<>(List.of(cells));
        replaced.set(
            index, new Projection.Cell(cells[index].column(), conversion, cells[index].slots()));
        cases.add(table.getProjections().internCells(replaced, table.getFactors().getTable()));
      }
    }
    return cases;
  }
}
