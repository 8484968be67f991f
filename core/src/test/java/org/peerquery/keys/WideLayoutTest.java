package org.peerquery.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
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

  @Test
  void hiddenColumnsOfManyScopedKeysShareTheirInstances() {
    List<Column> columns =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    new Column(
                        "c" + index,
                        ValueType.TEXT,
                        false,
                        false,
                        false,
                        null,
                        null,
                        index == 0,
                        null))
            .toList();
    KeyedLayout layout =
        KeyedLayout.of(
            new Layout(
                IntStream.range(0, 60)
                    .mapToObj(
                        index -> new Table("t" + index, columns, List.of(0), List.of(), null, null))
                    .toList()));
    Set<Object> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int index = 0; index < 60; index++) {
      instances.addAll(layout.getHiddenColumns(index));
      instances.addAll(layout.getExtendedLayout().tables().get(index).columns());
    }
    assertThat(instances.size()).isLessThan(5 * 60 * 20);
  }
}
