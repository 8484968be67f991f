package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.wire.Messages.parseMessage;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Subquery;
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

  private static DataSummary decodeSummary(byte[] payload) {
    return DataSummary.fromProto(parseMessage(SummaryProto.DataSummary.parser(), payload));
  }
}
