package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;

class ProblemIndexTest {
  private static final String COPY = "INSERT INTO a.letter (title) SELECT title FROM b.letter";
  private static final String HIDDEN_CONDITION = COPY + " -- public\u2028WHERE year = 1";

  @Test
  void listsAMappingOfAnEarlierReleaseWhoseCommentIsNowRefused() {
    assertThat(listProblems(HIDDEN_CONDITION))
        .singleElement()
        .satisfies(problem -> assertThat(problem.getDetail()).contains("line 1", "line separator"));
    assertThat(listProblems(COPY + " WHERE title = '-- a\u2028b'")).isEmpty();
  }

  @Test
  void listsSuchAMappingOnceAfterALayoutChange() {
    assertThat(listProblems(HIDDEN_CONDITION, new Change.SuspensionChange("m", "broken", true)))
        .hasSize(1);
  }

  private static List<RegistryProto.MappingProblems.Problem> listProblems(
      String sql, Change... otherChanges) {
    List<Change> changes = new ArrayList<>(List.of(otherChanges));
    changes.addFirst(new Change.MappingChange("m", "b", "a", sql, OptionalLong.empty()));
    RegistryState state =
        RegistryState.createInitial(
            1, changes.stream().map(change -> Revision.createInitial("a", 0, change)).toList());
    return ProblemIndex.ofState(state).problemsByTarget().getOrDefault("a", List.of());
  }
}
