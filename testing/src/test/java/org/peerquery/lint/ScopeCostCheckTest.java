package org.peerquery.lint;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.generate.GeneratedNetwork;
import org.peerquery.generate.MappingSpec;
import org.peerquery.generate.NetworkSpec;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingGraph;
import org.peerquery.sql.MappingParser;

final class ScopeCostCheckTest {
  private final GeneratedNetwork network =
      new GeneratedNetwork(NetworkSpec.createDefault(165, 100));

  @ParameterizedTest
  @ValueSource(strings = {"boitz_to_lotal", "peberg_to_tifeld"})
  void refusesJoinsThatQueriesWouldAbandon(String mapping) {
    assertThatThrownBy(() -> saveWithNetworkScope(mapping))
        .hasMessageContainingAll(mapping, "remove SET JOIN SCOPE NETWORK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lalau_to_kufurt", "lufeld_to_difeld"})
  void acceptsJoinsThatQueriesFollow(String mapping) {
    assertThatCode(() -> saveWithNetworkScope(mapping)).doesNotThrowAnyException();
  }

  private void saveWithNetworkScope(String name) {
    MappingSpec spec =
        network.getMappings().stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow();
    MappingGraph previous = network.createGraph();
    String sql = "SET JOIN SCOPE NETWORK;\n" + network.formatMapping(spec);
    MappingGraph graph =
        previous.replaceMapping(MappingParser.parseMapping(name, sql, previous::getLayout));
    ScopeCostCheck.checkMappings(graph, List.of(name), previous, Deadline.afterMillis(600_000));
  }
}
