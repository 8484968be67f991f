package org.peerquery.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.lang.ref.WeakReference;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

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

  @Test
  @ExpectedToFail("the shared shape of a table only gains columns")
  void lookupsStopFetchingAColumnThatOneQueryRead() {
    List<Column> columns =
        Stream.of("title", "transcript")
            .map(name -> new Column(name, ValueType.TEXT, false, false, false, null))
            .toList();
    RecordSchema letters = new RecordSchema(new Layout(List.of(new Table("letter", columns))), 1);
    JoinPath path = letters.internPath(new JoinPath.Step(null, 0, List.of(), Map.of()));
    Locator.Structure locator =
        new Locator.Structure(
            path, List.of(new Locator.Branch(path, List.of(new Term.Variable(0)))));
    BitSet titleShape = new BitSet();
    titleShape.set(path.getId());
    titleShape.set(letters.getColumnId(0, 0));
    BitSet transcriptShape = (BitSet) titleShape.clone();
    transcriptShape.set(letters.getColumnId(0, 1));

    RecordQuery lookup = letters.createQuery(locator, transcriptShape);
    for (int index = 0; index < 10_000; index++) {
      lookup = letters.createQuery(locator, titleShape);
    }
    assertThat(RecordQueryCodec.decodeQuery(lookup.getDescription(), letters).shape())
        .isEqualTo(titleShape);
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
