package org.peerquery.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

final class RecordStoreTest {
  private static final String LONG_TEXT = "x".repeat(100_000);
  private static final Layout LAYOUT =
      new Layout(
          List.of(new Table("letter", List.of(createColumn("sender"), createColumn("body")))));

  private final JoinPath anchor =
      new RecordSchema(LAYOUT, 1).internPath(new JoinPath.Step(null, 0, List.of(), Map.of()));
  private final AtomicLong totalBytes = new AtomicLong();
  private RecordStore store = new RecordStore(1 << 20, totalBytes);

  @Test
  void deletedRowIsReleasedEvenIfAnEarlierChangeHasOutdatedItsEntry() {
    putRow("Kant", LONG_TEXT);
    putRow("Herder", "ode");

    Row inserted = new Row(new Object[] {"Kant", "note"});
    assertThat(applyChanges(new TableChanges(List.of(inserted), List.of())))
        .isEqualTo(new RecordStore.MoveCounts(1, 1));
    assertThat(store.findOutcome(createKey("Kant")).records()).isNull();

    char[] deleted = {TableChanges.hashCell("Kant"), TableChanges.hashCell(LONG_TEXT)};
    assertThat(applyChanges(new TableChanges(List.of(), List.of(deleted))))
        .isEqualTo(new RecordStore.MoveCounts(1, 0));
    assertThat(store.findOutcome(createKey("Herder")).records().getRows(0)).hasSize(1);
    assertThat(totalBytes.get()).isLessThan(LONG_TEXT.length());
  }

  private RecordStore.MoveCounts applyChanges(TableChanges changes) {
    RecordStore previous = store;
    store = new RecordStore(1 << 20, totalBytes);
    return previous.moveEntries(store, new ChangeImpact(Map.of(0, changes), _ -> null));
  }

  private void putRow(String sender, String body) {
    Row row = new Row(new Object[] {sender, body});
    store.putOutcome(
        createKey(sender),
        new FetchOutcome(new RecordSet(new BitSet(), Map.of(0, List.of(row))), 0));
  }

  private FetchKey createKey(String sender) {
    Locator.Branch branch = new Locator.Branch(anchor, List.of(new Term.Variable(0)));
    return new KeyEncoder()
        .encodeLocator(
            new Locator(
                new Locator.Structure(anchor, List.of(branch)),
                List.of(Domain.ofPoints(List.of(sender)))));
  }

  private static Column createColumn(String name) {
    return new Column(name, ValueType.TEXT, false, false, true, null);
  }
}
