package org.peerquery.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;
import org.peerquery.proto.RecordProto;
import org.peerquery.wire.ByteFuzzer;
import org.peerquery.wire.Messages;

class FetchedRecordsCodecTest {
  private static final Layout LAYOUT =
      new Layout(
          List.of(
              createTable("letter", "code", "title"),
              createTable("party", "code", "role", "name")));
  private static final Row LETTER = new Row(new Object[] {"a", "Reply"});
  private static final Row PARTY = new Row(new Object[] {"a", null, "Kant"});

  /** It has numbered its paths in another order than the sender's. */
  private final RecordSchema receiver = new RecordSchema(LAYOUT, 1);

  private final Locator otherRole = createLocator(receiver, "recipient");

  @Test
  void recordsServeTheSameLocatorAndShapeOfAnotherSchema() {
    RecordStore store = createReadStore();

    assertThat(FetchedRecordsCodec.storeRecords(encodeRecords(), store)).isTrue();

    Locator locator = createLocator(receiver, "sender");
    RecordSet records = store.findOutcome(new KeyEncoder().encodeLocator(locator)).records();
    assertThat(records.getShape()).isEqualTo(createShape(locator));
    assertThat(records.getRows(0)).containsExactly(LETTER);
    assertThat(records.getRows(1)).containsExactly(PARTY);
    assertThat(store.findOutcome(new KeyEncoder().encodeLocator(otherRole))).isNull();
    assertThat(FetchedRecordsCodec.storeRecords(encodeRecords(), store)).isFalse();
  }

  @Test
  void mutatedRecordsAreStoredOrRefused() {
    ByteFuzzer.fuzzMutations(
        encodeRecords().toByteArray(),
        bytes ->
            FetchedRecordsCodec.storeRecords(
                Messages.parseMessage(RecordProto.FetchedRecords.parser(), bytes),
                createReadStore()));
  }

  private RecordStore createReadStore() {
    RecordStore store = new RecordStore(1 << 20, new AtomicLong());
    assertThat(store.findOutcome(new KeyEncoder().encodeLocator(otherRole))).isNull();
    return store;
  }

  private static RecordProto.FetchedRecords encodeRecords() {
    RecordSchema sender = new RecordSchema(LAYOUT, 1);
    Locator locator = createLocator(sender, "sender");
    BitSet shape = createShape(locator);
    return FetchedRecordsCodec.encodeRecords(
        new KeyEncoder().encodeLocator(locator),
        new RecordRequest(sender.createQuery(locator.structure(), shape), locator.listFilters()),
        new RecordSet(shape, Map.of(0, List.of(LETTER), 1, List.of(PARTY))));
  }

  private static Locator createLocator(RecordSchema schema, String role) {
    JoinPath anchor = schema.internPath(new JoinPath.Step(null, 0, List.of(), Map.of()));
    schema.internPath(
        new JoinPath.Step(
            anchor,
            1,
            List.of(new JoinPath.ColumnPair(role.equals("sender") ? 0 : 1, 0)),
            Map.of()));
    JoinPath party =
        schema.internPath(
            new JoinPath.Step(
                anchor,
                1,
                List.of(new JoinPath.ColumnPair(0, 0)),
                Map.of(1, Domain.ofPoints(List.of(role)))));
    Term lowerName = new Term.Call(ValueFunction.OneWay.LOWER, List.of(new Term.Variable(2)));
    return new Locator(
        new Locator.Structure(
            anchor, List.of(new Locator.Branch(party, List.of(new Term.Variable(0), lowerName)))),
        List.of(Domain.ofPoints(List.of("a")), Domain.ofPoints(List.of("kant"))));
  }

  private static BitSet createShape(Locator locator) {
    JoinPath anchor = locator.structure().anchor();
    BitSet shape = new BitSet();
    shape.set(anchor.getId());
    shape.set(locator.structure().branches().getFirst().path().getUntestedPath().getId());
    shape.set(0, 2);
    shape.set(anchor.getSchema().getColumnId(1, 0));
    shape.set(anchor.getSchema().getColumnId(1, 2));
    return shape;
  }

  private static Table createTable(String name, String... columns) {
    return new Table(
        name,
        Stream.of(columns)
            .map(column -> new Column(column, ValueType.TEXT, false, false, true, null))
            .toList());
  }
}
