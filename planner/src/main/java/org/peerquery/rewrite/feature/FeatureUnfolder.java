package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.Transfer;
import org.peerquery.rewrite.unfold.Workspace;

/** Turns the {@link Transfer}s that all queries share into features. Used by one thread. */
final class FeatureUnfolder {
  private final Workspace workspace;
  private final ProjectionTable projections;

  FeatureUnfolder(Workspace workspace, ProjectionTable projections) {
    this.workspace = workspace;
    this.projections = projections;
  }

  /** Returns no feature if {@code root} has no row. */
  int[] splitRoot(FactoredGoal root, FeatureTable table) {
    Transfer transfer = Transfer.ofGoal(root);
    List<Projection.Cell> copies = new ArrayList<>();
    for (int column = 0; column < table.getColumnCount(); column++) {
      copies.add(new Projection.Cell(column, root.getIdentity(), new int[] {column}));
    }
    return Arrays.stream(
            projections.splitProjection(projections.internProjection(copies), transfer).parts())
        .mapToInt(part -> table.internFeature(joinFactors(part, transfer), part.projection()))
        .toArray();
  }

  /**
   * Appends the results of a feature under one rule to {@code steps}, and returns their position.
   */
  int unfoldFeature(Factor factor, Projection projection, StepTable steps, int ruleNumber) {
    Transfer transfer =
        steps.getTransition().transferFactor(factor, steps.getRuleIndex(ruleNumber), workspace);
    int start = steps.appendResult(transfer.isComplete() ? 1 : 0);
    for (Transfer each = transfer; each != null && !each.isEmpty(); each = each.getNext()) {
      ProjectionTable.Split split = projections.splitProjection(projection, each);
      steps.getResults()[start] &= split.isComplete() ? 1 : 0;
      if (split.parts().length > 0) {
        steps.appendResult(split.parts().length);
        for (ProjectionTable.Part part : split.parts()) {
          steps.appendResult(
              steps.getSource().internFeature(joinFactors(part, each), part.projection()));
        }
      }
    }
    steps.appendResult(0);
    return start;
  }

  private Factor joinFactors(ProjectionTable.Part part, Transfer unfolding) {
    Factor join = null;
    for (int index = 0; index < part.factorIndexes().length; index++) {
      Factor factor = unfolding.getFactor(part.factorIndexes()[index]);
      if (part.usedSlots()[index] != ProjectionTable.ALL_SLOTS) {
        factor = factor.retainSlots(part.usedSlots()[index], workspace);
      }
      join = join == null ? factor : join.joinWith(factor);
    }
    return Objects.requireNonNull(join);
  }

  /** As {@link #unfoldFeature}, for the join of {@code members}, which it sorts. */
  int unfoldJoin(List<Integer> members, StepTable steps, int ruleNumber) {
    FeatureTable table = steps.getTarget();
    members.sort(Comparator.comparingInt(feature -> table.getFactor(feature).getId()));
    List<Projection.Cell> cells = new ArrayList<>();
    Factor join = null;
    Factor previous = null;
    int firstSlot = 0;
    for (int feature : members) {
      Factor factor = table.getFactor(feature);
      if (join == null || !factor.equals(previous) || !factor.isFunctional()) {
        firstSlot = join == null ? 0 : join.getSlotCount();
        join = join == null ? factor : join.joinWith(factor);
      }
      for (Projection.Cell cell : table.getProjection(feature).getCells()) {
        cells.add(cell.shiftSlots(firstSlot));
      }
      previous = factor;
    }
    return unfoldFeature(
        Objects.requireNonNull(join), projections.internProjection(cells), steps, ruleNumber);
  }
}
