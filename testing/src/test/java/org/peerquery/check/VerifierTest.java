package org.peerquery.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Json;

/** Plants violations in a short correct history of two peers. Times are in milliseconds. */
class VerifierTest {
  private static final String MAPPING = "p01_to_p00";
  private static final Letter LETTER = new Letter("p01", "p01-1", "sender 0", 2750, "lost");
  private static final String OLD_ROW = "['p01-1', 1750, 'old']";
  private static final String NEW_ROW = "['p01-1', 1750, 'new']";
  private static final String SELF = "{'peer': 'p00', 'paths': [[]]}";
  private static final String OTHER = "{'peer': 'p01', 'paths': [['p01_to_p00']]}";

  private final List<Operation> operations = new ArrayList<>();

  @BeforeEach
  void addCommitAndEdit() throws IOException {
    addOperation(1000, 1100, new Request.Insert(LETTER), 200, "{}");
    addOperation(2000, 2100, new Request.Edit(MAPPING, writeMapping("new")), 200, "{'version': 2}");
    addVersion(1, "old");
    addVersion(2, "new");
  }

  @Test
  void acceptsEveryOutcomeOfOverlappingOperations() throws IOException {
    addCompleteAnswer(1050, 1, "");
    addCompleteAnswer(1050, 1, OLD_ROW);
    addCompleteAnswer(2050, 1, OLD_ROW);
    addCompleteAnswer(2050, 2, NEW_ROW);
    addAnswer(3000, "partial", 2, "", SELF, OTHER);
    addQuery(3000, 3010, 503, "{}");
    addOperation(4000, 20_000, new Request.Fault("pause", List.of("p00")), 200, "{}");
    addQuery(5000, 17_000, 0, "timeout");
    assertThat(listViolations()).isEmpty();
  }

  @Test
  void catchesMistranslatedRow() throws IOException {
    addCompleteAnswer(1050, 1, "['p01-1', 2750, 'old']");
    assertViolation(1, "no committed data");
  }

  @Test
  void catchesRowOfAnotherVersion() throws IOException {
    addCompleteAnswer(2050, 2, OLD_ROW + "," + NEW_ROW);
    assertViolation(1, "no committed data: [[p01-1, 1750, old]]");
  }

  @Test
  void catchesRowThatWasRolledBack() throws IOException {
    addOperation(
        2900,
        3100,
        new Request.Rollback(new Letter("p01", "p01-2", "sender 0", 2750, "lost")),
        200,
        "{}");
    addCompleteAnswer(3000, 2, NEW_ROW + ", ['p01-2', 1750, 'new']");
    assertViolation(1, "p01-2");
  }

  @Test
  void catchesRowThatWasDeletedBefore() throws IOException {
    addOperation(2500, 2600, new Request.Delete(LETTER), 200, "{}");
    addCompleteAnswer(3000, 2, NEW_ROW);
    assertViolation(1, "no committed data");
  }

  @Test
  void catchesStaleVersion() throws IOException {
    addCompleteAnswer(2101, 1, OLD_ROW);
    assertViolation(2, "has version 1 after");
  }

  @Test
  void catchesLostEdit() throws IOException {
    addOperation(
        3000, 3100, new Request.Edit(MAPPING, writeMapping("lost")), 200, "{'version': 3}");
    assertViolation(2, "version 3 lacks the acknowledged");
  }

  @Test
  void catchesLostJoin() throws IOException {
    addOperation(3000, 3100, new Request.Join("p02"), 200, "{'version': 2}");
    assertViolation(2, "lacks the acknowledged Join");
  }

  @Test
  void catchesRefusedEditThatWasSaved() throws IOException {
    addOperation(
        3000,
        3100,
        new Request.Edit(MAPPING, writeMapping("refused")),
        503,
        "{'error': {'code': 'unavailable'}}");
    addVersion(3, "refused");
    assertViolation(2, "no request explains");
  }

  @Test
  void catchesCommittedRowMissingFromCompleteAnswer() throws IOException {
    addCompleteAnswer(1101, 1, "");
    assertViolation(3, "missing rows");
  }

  @Test
  void catchesUnlistedPeer() throws IOException {
    addAnswer(3000, "complete", 2, "", SELF, "");
    assertViolation(3, "neither covered nor unreached: [p01]");
  }

  @Test
  void catchesCompleteStatusWithUnreachedPeer() throws IOException {
    addAnswer(3000, "complete", 2, "", SELF, OTHER);
    assertViolation(3, "status does not fit");
  }

  @Test
  void catchesInventedPath() throws IOException {
    addAnswer(3000, "complete", 2, NEW_ROW, SELF + ", {'peer': 'p01', 'paths': [[]]}", "");
    assertViolation(3, "paths that this version lacks");
  }

  @Test
  void catchesLateRefusal() throws IOException {
    addQuery(3000, 5300, 503, "{}");
    assertViolation(4, "after 2300 ms");
  }

  @Test
  void catchesHangDuringAnotherPeersFault() throws IOException {
    addOperation(2500, 20_000, new Request.Fault("pause", List.of("p01")), 200, "{}");
    addQuery(3000, 15_000, 0, "timeout");
    assertViolation(4, "timeout");
  }

  @Test
  void catchesInternalError() throws IOException {
    addQuery(3000, 3010, 500, "{}");
    assertViolation(4, "status=500");
  }

  private void assertViolation(int promise, String text) throws IOException {
    List<Violation> violations = listViolations();
    assertThat(violations).extracting(Violation::promise).containsExactly(promise);
    assertThat(violations.getFirst().description()).contains(text);
  }

  private List<Violation> listViolations() throws IOException {
    return Verifier.verifyOperations(operations, Duration.ofMillis(100), Duration.ofMillis(250))
        .violations();
  }

  private static String writeMapping(String stamp) {
    return "INSERT INTO p00.letter (shelfmark, sender, year, stamp) SELECT l.shelfmark, l.sender, l.year - 1000, '"
        + stamp
        + "' FROM p01.letter l";
  }

  private void addVersion(long version, String stamp) throws IOException {
    GraphSnapshot snapshot =
        new GraphSnapshot(
            version,
            Map.of("p00", CheckNetwork.COLUMNS, "p01", CheckNetwork.COLUMNS),
            Map.of(MAPPING, writeMapping(stamp)));
    operations.add(
        new Operation(
            "auditor",
            version,
            0,
            0,
            new Request.ReadVersion(version),
            new Response(200, Json.MAPPER.writeValueAsString(snapshot))));
  }

  private void addCompleteAnswer(long start, long version, String rows) {
    addAnswer(start, "complete", version, rows, SELF + "," + OTHER, "");
  }

  private void addAnswer(
      long start, String status, long version, String rows, String covered, String unreached) {
    addQuery(
        start,
        start + 10,
        200,
        String.format(
            Locale.ROOT,
            "{'status': '%s', 'version': %d, 'rows': [%s], 'sources': [['p01'], ['p01']], 'covered': [%s], 'unreached': [%s]}",
            status,
            version,
            rows,
            covered,
            unreached));
  }

  private void addQuery(long start, long end, int status, String body) {
    addOperation(
        start,
        end,
        new Request.Ask("p00", CheckNetwork.QUERIES.getFirst(), "sender 0", null, 2000, true),
        status,
        body);
  }

  private void addOperation(long start, long end, Request request, int status, String body) {
    operations.add(
        new Operation(
            "recorder",
            operations.size(),
            1000 * start,
            1000 * end,
            request,
            new Response(status, body.replace('\'', '"'))));
  }
}
