package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Subquery;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.wire.ByteFuzzer;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;

class DataSummaryTest {
  @Test
  void summaryKeepsItsFiltersOrIsReportedAsMalformed() {
    ValueFilter.Entries entries = new ValueFilter.Entries();
    entries.addValue("Goethe");
    ValueFilter filter = entries.createFilter();
    ByteWriter writer = new ByteWriter();
    DataSummary.createEmpty(Schema.UNKNOWN, _ -> {})
        .withFilter(0, filter)
        .withFilter(1L << 32, filter)
        .writeTo(writer);
    EncodedSubquery subquery =
        GoalCodec.encodeSubquery(
            new Subquery(
                Schema.UNKNOWN.fingerprint(),
                List.of(Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0))));
    DataSummary decoded = DataSummary.readFrom(new ByteReader(writer.toByteArray()));
    assertThat(decoded.excludesRequest(subquery, Subqueries.selectValue(0, "Goethe"))).isFalse();
    assertThat(decoded.excludesRequest(subquery, Subqueries.selectValue(0, "Schiller"))).isTrue();
    ByteFuzzer.fuzzDecoder(
        writer.toByteArray(),
        bytes ->
            DataSummary.readFrom(new ByteReader(bytes))
                .excludesRequest(subquery, Subqueries.selectValue(0, "Goethe")));
  }
}
