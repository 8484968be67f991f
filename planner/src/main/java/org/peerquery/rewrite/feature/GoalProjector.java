package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Applies a {@link ColumnSelection} to the goals that the search of the wide goal has kept. That
 * commutes with unfolding, and a row that subsumes another still does afterwards. So the results
 * have all rows that a search of the narrow goal would find. Used by one thread.
 */
public final class GoalProjector {
  /** The most goals that the alternatives of one goal's strict columns may yield. */
  private static final int MAX_RESULT_COUNT = 4096;

  /** The result of a feature that has no selected column and removes no row. */
  private static final int NO_FEATURE = -1;

  /** The wide features at one node, and for each the narrow features whose union it becomes. */
  private record NodeMemo(FeatureTable wideTable, List<int @Nullable []> results) {}

  private final GoalStore goals;
  private final BitSet strictColumns;
  private final Workspace workspace;
  private final ProjectionTable wideProjections;

  /** By wide column, the narrow column or -1. */
  private final int[] columns;

  /** The strict columns, as {@link FeatureTable#getKnownColumns} of a wide goal lists them. */
  private long neededColumns;

  private final Map<FeatureTable, NodeMemo> memos = new IdentityHashMap<>(4);

  public GoalProjector(GoalStore goals, ColumnSelection selection, Workspace workspace) {
    this.goals = goals;
    this.workspace = workspace;
    strictColumns = selection.strictColumns();
    wideProjections =
        new ProjectionTable(selection.wideColumnCount(), selection.wideStrictColumns());
    columns = new int[selection.wideColumnCount()];
    Arrays.setAll(columns, selection.wideColumns()::indexOf);
    for (int column = 0; column < selection.wideColumns().size(); column++) {
      neededColumns |= strictColumns.get(column) ? 1L << selection.wideColumns().get(column) : 0;
    }
  }

  /**
   * Returns the narrow goals of the wide goal at {@code position}, as features of {@code table},
   * which is over the same factors. Returns null if they are too many.
   */
  public @Nullable List<int[]> projectGoal(int position, FeatureTable table) {
    NodeMemo memo =
        memos.computeIfAbsent(
            table,
            _ ->
                new NodeMemo(
                    new FeatureTable(wideProjections, table.getFactors().getTable(), 32),
                    new ArrayList<>()));
    int[] wideGoal = goals.restoreGoal(position, memo.wideTable());
    if ((neededColumns & ~memo.wideTable().getKnownColumns(wideGoal)) != 0) {
      return List.of();
    }
    int[][] choices = new int[wideGoal.length][];
    int resultCount = 1;
    for (int index = 0; index < choices.length; index++) {
      choices[index] = getResults(wideGoal[index], memo, table);
      resultCount *= choices[index].length;
      if (resultCount > MAX_RESULT_COUNT) {
        return null;
      }
    }
    List<int[]> results = new ArrayList<>(resultCount);
    for (int combination = 0; combination < resultCount; combination++) {
      results.add(combineChoices(choices, combination));
    }
    return results;
  }

  /** The digits of {@code combination} select one feature of each of {@code choices}. */
  private static int[] combineChoices(int[][] choices, int combination) {
    int[] goal = new int[choices.length];
    int length = 0;
    int rest = combination;
    for (int[] features : choices) {
      int feature = features[rest % features.length];
      rest /= features.length;
      boolean isNew = feature != NO_FEATURE;
      for (int index = 0; index < length; index++) {
        isNew &= goal[index] != feature;
      }
      if (isNew) {
        goal[length++] = feature;
      }
    }
    return Arrays.copyOf(goal, length);
  }

  private int[] getResults(int wideFeature, NodeMemo memo, FeatureTable table) {
    while (memo.results().size() <= wideFeature) {
      memo.results().add(null);
    }
    int[] known = memo.results().get(wideFeature);
    if (known == null) {
      known = projectFeature(wideFeature, memo.wideTable(), table);
      memo.results().set(wideFeature, known);
    }
    return known;
  }

  private int[] projectFeature(int wideFeature, FeatureTable wideTable, FeatureTable table) {
    List<Projection.Cell> cells = new ArrayList<>();
    long readSlots = 0;
    BitSet strictSlots = new BitSet();
    for (Projection.Cell cell : wideTable.getProjection(wideFeature).getCells()) {
      int column = columns[cell.column()];
      if (column >= 0) {
        cells.add(new Projection.Cell(column, cell.conversion(), cell.slots()));
        for (int slot : cell.slots()) {
          readSlots |= 1L << slot;
          strictSlots.set(slot, strictSlots.get(slot) || strictColumns.get(column));
        }
      }
    }
    Factor factor = wideTable.getFactor(wideFeature);
    if (cells.isEmpty() && factor.getGuarantees() == 0) {
      return new int[] {NO_FEATURE};
    }
    Projection projection =
        table.getProjections().internCells(cells, table.getFactors().getTable());
    List<Factor> factors =
        factor.retainSlots(readSlots, workspace).requireSlots(strictSlots, workspace);
    int[] features = new int[factors.size()];
    Arrays.setAll(features, index -> table.internFeature(factors.get(index), projection));
    return features;
  }
}
