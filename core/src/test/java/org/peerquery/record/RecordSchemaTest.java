package org.peerquery.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;

final class RecordSchemaTest {
  private final RecordSchema schema =
      new RecordSchema(new Layout(List.of(new Table("letter", List.of()))), 1);
  private final JoinPath anchor =
      schema.internPath(new JoinPath.Step(null, 0, List.of(), Map.of()));

  @Test
  void pathWithAConstantIsKeptOnlyWhileItIsUsed() {
    JoinPath used = internPath(1);
    WeakReference<JoinPath> unused = new WeakReference<>(internPath(2));
    anchor.internColumns(List.of(0)).getDatedFilter(internPath(2).internColumns(List.of(0)));
    waitUntil(
        "the unused path is collected",
        () -> {
          System.gc();
          return unused.refersTo(null);
        });
    assertThat(internPath(1)).isSameAs(used);
    assertThat(internPath(2).getUntestedPath()).isSameAs(used.getUntestedPath());
    assertThat(internPath(2).getId()).isNotEqualTo(used.getId());
  }

  private JoinPath internPath(long constant) {
    return schema.internPath(
        new JoinPath.Step(
            anchor,
            0,
            List.of(new JoinPath.ColumnPair(0, 0)),
            Map.of(0, Domain.ofPoints(List.of(constant)))));
  }
}
