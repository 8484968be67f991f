package org.peerquery.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.proto.LayoutProto;

final class LayoutCodecTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", ValueType.INTEGER, true, true, true, null),
          new Column("kind", ValueType.TEXT, false, false, false, "kinds", "code", true, ""));

  private static Layout copyLayout(Layout layout) {
    byte[] payload = LayoutCodec.encodeLayout(layout).toByteArray();
    return LayoutCodec.decodeLayout(Messages.parseMessage(LayoutProto.Layout.parser(), payload));
  }

  @Test
  void keepsEveryDeclaration() {
    List<Row> rows = List.of(new Row(new Object[] {1L, "brief"}), new Row(new Object[] {2L, null}));
    Layout layout =
        new Layout(
            List.of(
                new Table("plain", COLUMNS),
                new Table("codes", COLUMNS, List.of(0), List.of(1, 0), rows, "/view/{id}"),
                new Table("no_codes", COLUMNS, List.of(), List.of(), List.of(), null)));
    assertThat(copyLayout(layout)).isEqualTo(layout);
  }

  @Test
  void periodIsTextToAnEarlierRelease() {
    Column period = new Column("written", ValueType.PERIOD, false, false, false, null);
    Layout layout = new Layout(List.of(new Table("letter", List.of(period))));
    assertThat(copyLayout(layout)).isEqualTo(layout);
    assertThat(LayoutCodec.encodeLayout(layout).getTables(0).getColumns(0).getType())
        .isEqualTo(LayoutProto.ValueType.TEXT);
  }

  @Test
  void refusesKeysAndCodeRowsThatDoNotFitTheColumns() {
    List<Row> narrowRows = List.of(new Row(new Object[] {1L}));
    for (Table table :
        List.of(
            new Table("t", COLUMNS, List.of(2), List.of(), null, null),
            new Table("t", COLUMNS, List.of(), List.of(-1), null, null),
            new Table("t", COLUMNS, List.of(), List.of(), narrowRows, null))) {
      assertThatThrownBy(() -> copyLayout(new Layout(List.of(table))))
          .hasMessageStartingWith("malformed message");
    }
  }
}
