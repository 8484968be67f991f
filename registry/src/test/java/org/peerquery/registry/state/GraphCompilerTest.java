package org.peerquery.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.peerquery.model.MappingGraph;
import org.peerquery.sql.TestLayouts;

final class GraphCompilerTest {
  private static final String SQL =
      "INSERT INTO b.letter SELECT * FROM a.letter;\nINSERT INTO b.person SELECT name FROM a.person";

  private static Change createLayoutChange(String peer, String columns) {
    return new Change.LayoutChange(
        peer, TestLayouts.parseLayout("letter: " + columns, "person: name"));
  }

  private static MappingGraph compileGraph(RegistryState state) {
    return new GraphCompiler().compileGraph(state, state.getVersion());
  }

  @Test
  void breaksTheWholeMappingIfARecoveryHasDroppedItsBaseline() {
    RegistryState state =
        RegistryState.createInitial(1, List.of())
            .appendVersion(
                "b",
                0,
                1,
                List.of(
                    createLayoutChange("a", "sender, addressee"),
                    createLayoutChange("b", "sender, addressee"),
                    new Change.MappingChange("link", "a", "b", SQL, OptionalLong.empty())))
            .appendVersion(
                "a",
                0,
                2,
                List.of(
                    createLayoutChange("a", "addressee, sender"),
                    new Change.SuspensionChange("link", "line 1", /* isAdvisory= */ true)));
    assertThat(compileGraph(state).brokenMappings().get("link").targetTables()).containsExactly(0);

    MappingGraph compacted =
        compileGraph(RegistryState.createInitial(3, state.listRevisionsInForce(3)));
    assertThat(compacted.mappings()).isEmpty();
    assertThat(compacted.brokenMappings().get("link").problem()).contains("save it again");
  }
}
