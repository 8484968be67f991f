package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerquery.conformance.RandomNetwork;
import org.peerquery.lint.FlowModel.Lane;
import org.peerquery.lint.FlowModel.PeerNodes;
import org.peerquery.model.ColumnId;
import org.peerquery.reference.ChaseLimits;
import org.peerquery.reference.NetworkData;
import org.peerquery.reference.ReferenceEvaluator;

/** A reported loss must be real, so the model fills each column that the reference fills. */
final class FlowModelTest {
  private static final ChaseLimits CHASE_LIMITS = new ChaseLimits(8, 500, 4, 50);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("networkCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fillsEachColumnThatTheReferenceFills(int seed, @TempDir Path directory) {
    NetworkData data =
        NetworkData.loadNetwork(RandomNetwork.generateCase(seed).writeNetwork(directory));
    ReferenceEvaluator reference =
        ReferenceEvaluator.chaseNetwork(data.graph(), data.readStoredRows(), CHASE_LIMITS);
    FlowModel model = new FlowModel(data.graph());
    data.graph().mappings().values().forEach(model::addMapping);
    model.finishModel();
    for (PeerNodes source : model.getPeers()) {
      model.followLanes(List.of(new Lane(source, Map.of())));
      ReferenceEvaluator ownRows = reference.restrictToOrigins(Set.of(source.name()));
      for (PeerNodes asker : model.getPeers()) {
        for (ColumnId id : FlowModel.listValueColumns(asker.layout())) {
          TableNodes table = asker.tables().get(id.tableIndex());
          if (!model.holdsInLane(table.filledNodes[id.columnIndex()], 0)) {
            String sql =
                "SELECT %s FROM %s"
                    .formatted(table.formatColumn(id.columnIndex()), table.table.name());
            assertThat(
                    ownRows
                        .evaluateQuery(asker.name(), data.parseQuery(asker.name(), sql, List.of()))
                        .rows())
                .as("rows of %s at %s: %s", source.name(), asker.name(), sql)
                .isEmpty();
          }
        }
      }
    }
  }
}
