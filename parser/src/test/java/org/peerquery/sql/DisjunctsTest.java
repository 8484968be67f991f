package org.peerquery.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

final class DisjunctsTest {
  private static final String SQL =
      "SET JOIN SCOPE NETWORK; INSERT INTO b.unit (label) SELECT label FROM a.unit;"
          + "INSERT INTO b.unit (label) SELECT u.label FROM a.unit l JOIN a.unit u ON u.code = l.label"
          + " AND (l.code = 'x' OR u.label = 'y')".repeat(8);

  private static Layout createLayout(boolean isPeerScoped) {
    Column label = new Column("label", ValueType.TEXT, false, false, false, null);
    Column code =
        new Column("code", ValueType.TEXT, false, true, true, null, null, isPeerScoped, null);
    return new Layout(
        List.of(new Table("unit", List.of(code, label), List.of(0), List.of(), null, null)));
  }

  @Test
  void joinOnAPeerScopedKeyCountsTowardTheLimit() {
    assertThat(MappingParser.parseMapping("m", SQL, _ -> createLayout(false)).rules()).hasSize(2);
    assertThatThrownBy(() -> MappingParser.parseMapping("m", SQL, _ -> createLayout(true)))
        .hasMessageContainingAll("256", "peer_scoped");
    FittedMapping fitted =
        MappingParser.fitMapping(
            "m",
            SQL,
            new MappingParser.Endpoints("a", "b"),
            peer -> peer.equals("a") ? createLayout(true) : TestLayouts.parseLayout("unit: label"));
    assertThat(fitted.mapping().rules()).hasSize(1);
    assertThat(fitted.broken().problem()).contains("256");
  }
}
