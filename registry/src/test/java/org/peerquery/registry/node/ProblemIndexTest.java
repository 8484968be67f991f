package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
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

  @Test
  void deliversAnAmbiguousKeyThatAnEarlierReleaseSavedWithoutANewVersion() {
    String sql =
        """
        INSERT INTO a.party SELECT MAKE_KEY('l', mark), sender FROM b.letter;
        INSERT INTO a.party SELECT MAKE_KEY('l', mark), addressee FROM b.letter
        """;
    RegistryState state =
        RegistryState.createInitial(
            1,
            Stream.<Change>of(
                    new Change.LayoutChange("a", createLayout("party", "id", "name")),
                    new Change.LayoutChange(
                        "b", createLayout("letter", "mark", "sender", "addressee")),
                    new Change.MappingChange("m", "b", "a", sql, OptionalLong.empty()))
                .map(change -> Revision.createInitial("a", 0, change))
                .toList());
    AmbiguousKeyScanner scanner = new AmbiguousKeyScanner(() -> state, Runnable::run, () -> {});
    scanner.startScan();
    ProblemIndex index = ProblemIndex.ofState(state, scanner.getProblems());
    var problems =
        index.findChangedProblems(
            "a", RegistryProto.MappingProblems.newBuilder().setVersion(1).build());
    assertThat(problems).asString().contains("ambiguous_key");
    assertThat(index.findChangedProblems("a", problems)).isNull();
    assertThat(ProblemIndex.ofState(state, Map.of()).findChangedProblems("a", problems)).isNull();
  }

  private static Layout createLayout(String table, String... columns) {
    return new Layout(
        List.of(
            new Table(
                table,
                Stream.of(columns)
                    .map(name -> new Column(name, ValueType.TEXT, false, false, false, null))
                    .toList())));
  }

  private static List<RegistryProto.MappingProblems.Problem> listProblems(
      String sql, Change... otherChanges) {
    List<Change> changes = new ArrayList<>(List.of(otherChanges));
    changes.addFirst(new Change.MappingChange("m", "b", "a", sql, OptionalLong.empty()));
    RegistryState state =
        RegistryState.createInitial(
            1, changes.stream().map(change -> Revision.createInitial("a", 0, change)).toList());
    return ProblemIndex.ofState(state, Map.of()).problemsByTarget().getOrDefault("a", List.of());
  }
}
