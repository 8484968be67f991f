package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WithdrawnCodeRowsTest {
  private static final String RETAINED_NAME = RetainedNames.formatName("hub", "1");

  @Test
  void unconfirmedMemberLosesTheCodeRowsOfItsRetainedLayoutToo() {
    NetworkView view = WithdrawnCodeRows.removeUnconfirmed(createView(false), Set.of("hub"));

    assertThat(listCodeRows(view, "hub")).isEmpty();
    assertThat(listCodeRows(view, RETAINED_NAME)).isEmpty();
    assertThat(listCodeRows(view, "other")).hasSize(1);
  }

  @Test
  void suspendedSnapshotLosesItsCodeRows() {
    WithdrawnCodeRows codeRows = new WithdrawnCodeRows();
    NetworkView suspended = createView(true);

    assertThat(listCodeRows(codeRows.removeSuspended(createView(false)), "hub")).hasSize(1);
    assertThat(listCodeRows(codeRows.removeSuspended(suspended), "hub")).isEmpty();
    assertThat(codeRows.removeSuspended(suspended).graph())
        .isSameAs(codeRows.removeSuspended(suspended).graph());
  }

  private static List<Row> listCodeRows(NetworkView view, String peer) {
    return view.graph().getLayout(peer).tables().getFirst().codeRows();
  }

  private static NetworkView createView(boolean isSuspended) {
    Column label = new Column("label", ValueType.TEXT, false, false, false, null);
    List<Row> rows = List.of(new Row(new Object[] {"sender"}));
    Layout layout =
        new Layout(List.of(new Table("kind", List.of(label), List.of(), List.of(), rows, null)));
    Manifest manifest =
        Manifest.createDraft("hub", 1, 1, 0, 0, MirrorSet.NONE).assignVersion(1, isSuspended);
    return NetworkView.createView(
        new MappingGraph(
            1,
            new TreeMap<>(Map.of("hub", layout, RETAINED_NAME, layout, "other", layout)),
            new TreeMap<>(),
            new TreeMap<>()),
        new Manifests(1, Map.of("hub", manifest)));
  }
}
