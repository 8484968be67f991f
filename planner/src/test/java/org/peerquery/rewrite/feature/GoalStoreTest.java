package org.peerquery.rewrite.feature;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.rewrite.factor.ConversionTable;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactorTable;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.unfold.Workspace;
import org.peerquery.sql.TestLayouts;

final class GoalStoreTest {
  private final FactorTable factors =
      new FactorTable(TestLayouts.parseLayout("r: a integer"), null, new ConversionTable());

  /** The ids of the last count's projections do not fit one word beside a factor id. */
  @ParameterizedTest
  @ValueSource(ints = {3, 32, 33, 200, 17_000})
  void restoresEachGoalFromItsBlock(int featureCount) {
    ProjectionTable projections = new ProjectionTable(featureCount, new BitSet());
    FeatureTable table = new FeatureTable(projections, factors, 8);
    Factor factor = createFactor();
    for (int column = 0; column < featureCount; column++) {
      Projection.Cell cell = new Projection.Cell(column, factors.getIdentity(), new int[] {0});
      table.internFeature(factor, projections.internCells(new ArrayList<>(List.of(cell)), factors));
    }
    Random random = new Random(featureCount);
    List<int[]> goals =
        Stream.generate(() -> random.ints(8, 0, featureCount).distinct().toArray())
            .limit(100)
            .toList();

    GoalStore store =
        new GoalStore(
            new int[][] {GoalStore.getEmptyBlock(), GoalStore.encodeBlock(table, goals)},
            projections);

    for (int index = 0; index < goals.size(); index++) {
      assertThat(store.restoreGoal(GoalStore.getPosition(1, index), table))
          .containsExactlyInAnyOrder(goals.get(index));
    }
  }

  private Factor createFactor() {
    Conjunction required =
        new Conjunction(
            List.of(new Atom(0, new int[] {0}, /* storedOnly= */ false)),
            List.of(),
            List.of(new Output(0, new Term.Variable(0))));
    return GoalFactorizer.factorizeRoot(
            new Goal(1, 1, required, List.of()), new BitSet(), factors, new Workspace())
        .getFactors()[0];
  }
}
