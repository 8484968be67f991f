package org.peerquery.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

final class WideLayoutTest {
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void findsTheNaturalKeysInLinearTime() {
    List<Column> columns =
        IntStream.range(0, 200_000)
            .mapToObj(index -> new Column("c" + index, ValueType.TEXT, false, false, false, null))
            .toList();
    Layout layout =
        new Layout(List.of(new Table("sheet", columns, List.of(7), List.of(), null, null)));
    assertThat(KeyLinks.collectDeclaredLinks(layout).getColumns())
        .containsExactly(new ColumnId(0, 7));
  }
}
