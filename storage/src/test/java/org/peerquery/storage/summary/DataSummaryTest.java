package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.wire.Messages.parseMessage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.wire.ByteFuzzer;

class DataSummaryTest {
  @Test
  void summaryKeepsItsFiltersOrIsReportedAsMalformed() {
    BloomFilter.Entries entries = new BloomFilter.Entries();
    entries.addValue("Goethe");
    BloomFilter filter = entries.createFilter();
    byte[] payload =
        DataSummary.createEmpty(1, Schema.UNKNOWN, _ -> {})
            .withFilter(0, filter)
            .withFilter(1L << 32, filter)
            .toProto()
            .toByteArray();
    EncodedSubquery subquery =
        GoalCodec.encodeSubquery(
            new Subquery(
                Schema.UNKNOWN.fingerprint(),
                List.of(Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0))));
    DataSummary decoded = decodeSummary(payload);
    assertThat(decoded.excludesRequest(subquery, Subqueries.selectValue(0, "Goethe"))).isFalse();
    assertThat(decoded.excludesRequest(subquery, Subqueries.selectValue(0, "Schiller"))).isTrue();
    ByteFuzzer.fuzzMutations(
        payload,
        bytes ->
            decodeSummary(bytes).excludesRequest(subquery, Subqueries.selectValue(0, "Goethe")));
  }

  @Test
  void listOfValuesIsNarrowedOnlyIfEachGoalHasAFilter() {
    DataSummary summary =
        DataSummary.createEmpty(1, Schema.UNKNOWN, _ -> {})
            .withFilter(DataSummary.createKey(0, 0), createFilter(Stream.of("Goethe")))
            .withFilter(DataSummary.createKey(1, 0), createFilter(Stream.of("Kant")));
    List<Selection.Filter> requested = createFilters("Goethe", "Herder", "Kant");
    RequestScreen screen = new RequestScreen(requested);
    assertThat(screen.narrowFilters(selectTables(0).body(), summary))
        .isEqualTo(createFilters("Goethe"));
    assertThat(screen.narrowFilters(selectTables(0, 1).body(), summary))
        .isEqualTo(createFilters("Goethe", "Kant"));
    assertThat(screen.narrowFilters(selectTables(0, 2).body(), summary)).isSameAs(requested);
    assertThat(
            new RequestScreen(createFilters("Goethe", "Herder"))
                .narrowFilters(selectTables(1).body(), summary))
        .isNull();
  }

  @Test
  void transferAfterACommitRequestsOnlyTheChangedBlocks() {
    DataSummary before = createNumberSummary(100_000);
    DataSummary after = createNumberSummary(100_003);
    SummaryTransfer first =
        new SummaryTransfer(SummaryTransfer.createOutline(before), null, null, "bonn", _ -> {});
    assertThat(runTransfer(first, before)).isEqualTo(before.getByteCount());
    SummaryTransfer second =
        new SummaryTransfer(
            SummaryTransfer.createOutline(after), first.finishSummary(), null, "bonn", _ -> {});
    assertThat(runTransfer(second, after)).isBetween(1L, 3L * FilterWords.BLOCK_BYTES);
    assertSameFilters(first.finishSummary(), before);
    assertSameFilters(second.finishSummary(), after);
  }

  @Test
  void transferFailsIfTheSummaryChangesOrTheOutlineIsMalformed() {
    SummaryProto.Outline outline = SummaryTransfer.createOutline(createNumberSummary(1_000));
    assertThatThrownBy(
            () ->
                runTransfer(
                    new SummaryTransfer(outline, null, null, "bonn", _ -> {}),
                    createNumberSummary(1_001)))
        .isInstanceOf(PeerQueryException.class);
    DataSummary summary = createNumberSummary(1_000);
    ByteFuzzer.fuzzMutations(
        outline.toByteArray(),
        bytes ->
            runTransfer(
                new SummaryTransfer(
                    parseMessage(SummaryProto.Outline.parser(), bytes),
                    summary,
                    null,
                    "bonn",
                    _ -> {}),
                summary));
  }

  static void assertSameFilters(DataSummary actual, DataSummary expected) {
    assertThat(actual.hasHeaderOf(expected)).isTrue();
    assertThat(actual.toProto().getFiltersList())
        .containsExactlyInAnyOrderElementsOf(expected.toProto().getFiltersList());
  }

  /** Returns the number of bytes transferred. */
  static long runTransfer(SummaryTransfer transfer, DataSummary source) {
    long byteCount = 0;
    while (!transfer.listNextBlocks().isEmpty()) {
      byte[] blocks = SummaryTransfer.readBlocks(source, transfer.listNextBlocks());
      transfer.addBlocks(blocks);
      byteCount += blocks.length;
    }
    return byteCount;
  }

  static DataSummary createNumberSummary(int valueCount) {
    return DataSummary.createEmpty(valueCount, Schema.UNKNOWN, _ -> {})
        .withFilter(0, createFilter(LongStream.range(0, valueCount).boxed()))
        .withFilter(1, createFilter(Stream.of("Goethe")));
  }

  private static BloomFilter createFilter(Stream<?> values) {
    BloomFilter.Entries entries = new BloomFilter.Entries();
    values.forEach(entries::addValue);
    return entries.createFilter();
  }

  private static List<Selection.Filter> createFilters(String... names) {
    return List.of(new Selection.Filter(0, Domain.ofPoints(List.of(names))));
  }

  private static PeerSubquery selectTables(int... tableIndexes) {
    List<Goal> goals =
        Arrays.stream(tableIndexes)
            .mapToObj(table -> Subqueries.createGoal(List.of(Subqueries.createAtom(table, 0)), 0))
            .toList();
    return new PeerSubquery(
        "bonn",
        GoalCodec.encodeSubquery(new Subquery(Schema.UNKNOWN.fingerprint(), goals)),
        List.of());
  }

  private static DataSummary decodeSummary(byte[] payload) {
    return DataSummary.fromProto(parseMessage(SummaryProto.DataSummary.parser(), payload));
  }
}
