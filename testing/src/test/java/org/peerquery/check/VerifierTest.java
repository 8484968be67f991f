package org.peerquery.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.model.Json;

/** Plants violations in a short correct history of two linked peers. Times are in milliseconds. */
class VerifierTest {
  private static final String MAPPING = "p01_to_p00";
  private static final Letter LETTER = new Letter("p01", "p01-1", "sender 0", 2750, "lost");
  private static final String OLD_ROW = "['p01-1', 1750, 'old', null, null]";
  private static final String NEW_ROW = "['p01-1', 1750, 'new', null, null]";
  private static final String SELF = "{'peer': 'p00', 'paths': [[]]}";
  private static final String OTHER = "{'peer': 'p01', 'paths': [['p01_to_p00']]}";

  private static final Map<String, List<String>> TABLES =
      Map.of("letter", CheckNetwork.COLUMNS, "bundle", Bundle.COLUMNS);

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
    addFault(2500, 2600, "p01");
    addAnswer(3000, "partial", 2, "", SELF, OTHER);
    addQuery(4500, 4510, 503, "{}");
    addFault(4000, 20_000, "p00");
    addQuery(5000, 17_000, 0, "timeout");
    assertThat(listViolations()).isEmpty();
  }

  @Test
  void catchesMistranslatedRow() throws IOException {
    addCompleteAnswer(1050, 1, "['p01-1', 2750, 'old', null, null]");
    assertViolation(1, "no committed data");
  }

  @Test
  void catchesRowOfAnotherVersion() throws IOException {
    addCompleteAnswer(2050, 2, OLD_ROW + "," + NEW_ROW);
    assertViolation(1, "no committed data: [[p01-1, 1750, old, null, null]]");
  }

  /** Two generated mappings lead from p01 to p00, and only one of them writes its revision. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void catchesLostRowOfOnePath(int lostRowIndex) throws IOException {
    operations.removeIf(operation -> !(operation.request() instanceof Request.Insert));
    addGeneratedVersion();
    List<String> rows =
        new ArrayList<>(
            List.of(
                "['p01-1', 1750, 'stored', null, 'none']",
                "['p01-1', 1750, 'stored', 'marked', null]"));
    String covered = SELF + "," + OTHER + ", {'peer': 'p03', 'paths': [['p03_to_p00']]}";
    addAnswer(1200, "complete", 1, String.join(",", rows), covered, "");
    assertThat(listViolations()).isEmpty();
    rows.remove(lostRowIndex);
    addAnswer(1300, "complete", 1, rows.getFirst(), covered, "");
    assertViolation(3, "missing rows of covered peers");
  }

  @Test
  void selectsBothRevisionColumnsWithEachStamp() {
    Random random = new Random(1);
    assertThat(
            Stream.concat(
                CheckNetwork.QUERIES.stream(),
                Stream.generate(() -> QueryVariants.drawQuery("p00", random)).limit(200)))
        .map(sql -> sql.substring(0, sql.indexOf(" FROM ")).replaceAll(" AS \\w+", ""))
        .filteredOn(columns -> columns.contains("stamp") || columns.contains("revision"))
        .hasSizeGreaterThan(50)
        .allSatisfy(
            columns ->
                assertThat(columns.replaceAll("(\\w\\.|)stamp, \\1revision, \\1no_revision", ""))
                    .doesNotContain("stamp", "revision"));
  }

  @Test
  void catchesRowThatWasRolledBack() throws IOException {
    addOperation(
        2900,
        3100,
        new Request.Rollback(new Letter("p01", "p01-2", "sender 0", 2750, "lost")),
        200,
        "{}");
    addCompleteAnswer(3000, 2, NEW_ROW + ", ['p01-2', 1750, 'new', null, null]");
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
    addFault(2500, 2600, "p01");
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
    addFault(2500, 2600, "p00");
    addQuery(3000, 5300, 503, "{}");
    assertViolation(4, "after 2300 ms");
  }

  @Test
  void catchesHangDuringAnotherPeersFault() throws IOException {
    addFault(2500, 20_000, "p01");
    addQuery(3000, 15_000, 0, "timeout");
    assertViolation(4, "timeout");
  }

  @Test
  void catchesInternalError() throws IOException {
    addQuery(3000, 3010, 500, "{}");
    assertViolation(4, "status=500");
  }

  @Test
  void catchesReadSkewBetweenRounds() throws IOException {
    addAnswerTo(CheckNetwork.BUNDLE_QUERY, "'rows': [['p01-1', 'bundle 0 of p01']]");
    assertThat(listViolations()).isEmpty();
    addAnswerTo(CheckNetwork.BUNDLE_QUERY, "'rows': [['p01-1', 'bundle 1 of p01']]");
    assertThat(listViolations()).extracting(Violation::promise).containsExactly(1, 3);
  }

  @Test
  void catchesDeleteThatTookEffectTwice() throws IOException {
    addOperation(3000, 3100, new Request.Edit(MAPPING, null), 0, "timeout");
    addVersion(3, null);
    addOperation(
        4000, 4100, new Request.Edit(MAPPING, writeMapping("later")), 200, "{'version': 4}");
    addVersion(4, "later");
    assertThat(listViolations()).isEmpty();
    addVersion(5, null);
    assertViolation(2, "no request explains");
  }

  @Test
  void catchesAcceptedOutdatedEdit() throws IOException {
    Request request = new Request.OutdatedEdit(new Request.Edit(MAPPING, null), 1);
    addOperation(3000, 3100, request, 412, "{}");
    addOperation(3200, 3300, request, 200, "{'version': 2}");
    assertViolation(2, "accepted the outdated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"p00", "coordinator1 coordinator2", "voter1 voter2"})
  void acceptsRefusalWithCause(String peers) throws IOException {
    List.of(peers.split(" ", -1)).forEach(peer -> addFault(2500, 2600, peer));
    addQuery(3000, 3010, 503, "{}");
    assertThat(listViolations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"voter1", "leader", "coordinator1"})
  void catchesRefusalWhileMostVotersAndACoordinatorRun(String peer) throws IOException {
    addFault(2500, 4000, peer);
    addQuery(3000, 3010, 429, "{}");
    assertViolation(4, "Refusal without a cause");
  }

  @Test
  void acceptsFailedPublishAfterAFaultAtTheLeader() throws IOException {
    addOperation(3000, 3100, new Request.Publish("p01"), 503, "{}");
    assertViolation(4, "Failed publish without a cause");
    addFault(2500, 2600, "leader");
    assertThat(listViolations()).isEmpty();
  }

  @Test
  void catchesDatabaseErrorOfAJoinBesideAWrite() throws IOException {
    addOperation(3000, 3100, new Request.Delete(LETTER), 200, "{}");
    String sql =
        CheckNetwork.QUERIES.stream()
            .filter(query -> query.contains(" JOIN "))
            .findFirst()
            .orElseThrow();
    addOperation(
        3000,
        3010,
        new Request.Ask("p00", sql, "sender 0", null, 2000, true),
        200,
        "{'status': 'partial', 'version': 2, 'covered': [%s], 'unreached': [{'peer': 'p01', 'reason': 'database_error', 'paths': [['%s']]}]}"
            .formatted(SELF, MAPPING));
    assertViolation(4, "Unreached peer without a cause: p01");
  }

  @Test
  void catchesPeerUnreachedLongAfterItsFault() throws IOException {
    addFault(2500, 2600, "p01");
    addFault(4000, 6000, "p03");
    addAnswer(5000, "partial", 2, "", SELF, OTHER);
    assertViolation(4, "Unreached peer without a cause: p01");
  }

  @Test
  void catchesFailedWriteOfTheMember() throws IOException {
    addOperation(
        3000, 3100, new Request.Maintain("p01", LetterDatabase.Maintenance.SWAP), 0, "malformed");
    assertViolation(4, "Failed write without a cause");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "'p03', 'p03'", "'p03', 'p09'"})
  void catchesMemberThatIsNotInExactlyOneList(String excludedPeers) throws IOException {
    addExcluded("no_path", "'p03'");
    addExcluded("no_path", excludedPeers);
    assertViolation(3, "not in exactly one list");
  }

  @Test
  void catchesWrongReasonForExclusion() throws IOException {
    addExcluded("filtered", "'p03'");
    assertViolation(3, "a wrong reason");
  }

  @Test
  void acceptsTheSnapshotOfEachDataVersionWhateverWasCommittedSince() throws IOException {
    addSnapshotAndDelete(false);
    addSnapshotAnswer(3500, 1, NEW_ROW);
    addPublish(4000, 2);
    addSnapshotAnswer(4050, 1, NEW_ROW);
    addSnapshotAnswer(4050, 2, "");
    assertThat(listViolations()).isEmpty();
  }

  @Test
  void catchesStaleSnapshotUnderTheNewDataVersion() throws IOException {
    addSnapshotAndDelete(false);
    addPublish(4000, 2);
    addSnapshotAnswer(4050, 2, NEW_ROW);
    assertViolation(1, "no committed data");
  }

  @Test
  void catchesStaleDataVersion() throws IOException {
    addSnapshotAndDelete(false);
    addPublish(4000, 2);
    addSnapshotAnswer(4101, 1, NEW_ROW);
    assertViolation(5, "lacks data version 2");
  }

  @Test
  void catchesCommitThatNoPublishCovers() throws IOException {
    addSnapshotAndDelete(false);
    addSnapshotAnswer(3500, 2, "");
    assertViolation(3, "missing rows");
  }

  @Test
  void acceptsPublishWithUnknownOutcomeUntilTheNextOne() throws IOException {
    addSnapshotAndDelete(false);
    addFault(3200, 3300, "p01");
    addOperation(3200, 3300, new Request.Publish("p01"), 503, "{}");
    addSnapshotAnswer(3500, 1, NEW_ROW);
    addSnapshotAnswer(3600, 2, "");
    assertThat(listViolations()).isEmpty();
    addPublish(4000, 3);
    addSnapshotAnswer(4500, 4, NEW_ROW);
    assertViolation(1, "no committed data");
  }

  @Test
  void endsInterruptedFaultWithTheRestart() throws IOException {
    addOperationOfDeadRecorder(2500, Operation.NEVER, createFault("pause", "p01"), 0, "");
    addOperation(6000, 7000, createFault("start", "p01"), 200, "{}");
    addAnswer(5000, "partial", 2, "", SELF, OTHER);
    assertThat(listViolations()).isEmpty();
    addAnswer(10_000, "partial", 2, "", SELF, OTHER);
    assertViolation(4, "Unreached peer without a cause: p01");
  }

  @Test
  void endsInterruptedPublishWithTheRestart() throws IOException {
    addSnapshotAndDelete(false);
    addOperationOfDeadRecorder(1500, Operation.NEVER, new Request.Publish("p01"), 0, "");
    addSnapshotAnswer(3500, 2, "");
    assertThat(listViolations()).isEmpty();
    addOperation(1600, 1700, createFault("start", "p01"), 200, "{}");
    assertViolation(3, "missing rows");
  }

  @Test
  void acceptsRowsOfAMemberThatTheNextRecorderHasJoined() throws IOException {
    addOperationOfDeadRecorder(100, 200_000, new Request.Leave("p01"), 200, "{'version': 0}");
    addCompleteAnswer(3000, 2, NEW_ROW);
    assertThat(listViolations()).extracting(Violation::promise).contains(1);
    addOperation(500, 600, createFault("start", "p01"), 200, "{}");
    assertThat(listViolations()).extracting(Violation::promise).doesNotContain(1);
  }

  @Test
  void catchesTwoSnapshotsUnderOneDataVersion() throws IOException {
    addSnapshotAndDelete(true);
    addSnapshotAnswer(3500, 2, NEW_ROW);
    addSnapshotAnswer(3600, 2, "");
    assertViolation(5, "only some answers of data version 2");
  }

  @Test
  void catchesRefreshAfterARestore() throws IOException {
    addSnapshotAndDelete(true);
    addOperation(2700, 2800, new Request.LoseSnapshots("p01", true), 200, "{}");
    addSnapshotAnswer(3500, 2, "");
    assertViolation(3, "missing rows");
  }

  @Test
  void catchesUnreachedMemberWhoseMirrorIsUp() throws IOException {
    addSnapshotAndDelete(false);
    addFault(3400, 3600, "p01");
    addQuery(
        3500,
        3510,
        200,
        "{'status': 'partial', 'version': 2, 'data_version': 1, 'covered': [%s], 'unreached': [%s]}"
            .formatted(SELF, OTHER));
    assertViolation(4, "Unreached peer without a cause");
    addFault(3400, 3600, "p03");
    assertThat(listViolations()).isEmpty();
  }

  /** The letter is published as data version 1, and its delete is committed at 3100. */
  private void addSnapshotAndDelete(boolean refreshes) {
    addOperation(0, 0, new Request.Configure("p01", refreshes), 200, "{}");
    addPublish(2500, 1);
    addOperation(3000, 3100, new Request.Delete(LETTER), 200, "{}");
  }

  private void addPublish(long start, long dataVersion) {
    addOperation(
        start,
        start + 100,
        new Request.Publish("p01"),
        200,
        "{'version': 2, 'data_version': %d, 'snapshot_id': 'a', 'mirrors': ['p03']}"
            .formatted(dataVersion));
  }

  private void addSnapshotAnswer(long start, long dataVersion, String rows) {
    addQuery(
        start,
        start + 10,
        200,
        "{'status': 'complete', 'version': 2, 'data_version': %d, 'rows': [%s], 'sources': [['p01']], 'covered': [%s, %s]}"
            .formatted(dataVersion, rows, SELF, OTHER));
  }

  private void assertViolation(int promise, String text) throws IOException {
    List<Violation> violations = listViolations();
    assertThat(violations).extracting(Violation::promise).containsExactly(promise);
    assertThat(violations.getFirst().description()).contains(text);
  }

  private List<Violation> listViolations() throws IOException {
    return Verifier.verifyOperations(
            operations,
            new Verifier.Tolerances(
                Duration.ofMillis(100), Duration.ofMillis(250), Duration.ofSeconds(2), false))
        .violations();
  }

  private static String writeMapping(String stamp) {
    return "INSERT INTO p00.letter (shelfmark, sender, year, stamp, bundle_code) SELECT l.shelfmark, l.sender, l.year - 1000, '"
        + stamp
        + "', l.bundle_code FROM p01.letter l; INSERT INTO p00.bundle (code, label) SELECT b.code, b.label FROM p01.bundle b";
  }

  private void addFault(long start, long end, String peer) {
    addOperation(start, end, createFault("pause", peer), 200, "{}");
  }

  private void addOperationOfDeadRecorder(
      long start, long endMicros, Request request, int status, String body) {
    operations.add(
        new Operation(
            "dead",
            operations.size(),
            1000 * start,
            endMicros,
            request,
            new Response(status, body.replace('\'', '"'))));
  }

  private static Request createFault(String kind, String peer) {
    Request.Roles roles =
        new Request.Roles(
            List.of("leader", "voter1", "voter2"),
            List.of("leader"),
            List.of("coordinator1", "coordinator2"));
    return new Request.Fault(kind, List.of(peer), roles);
  }

  /** {@code fields} follow the status, version and coverage of a complete answer. */
  private void addAnswerTo(String sql, String fields) {
    addOperation(
        3000,
        3010,
        new Request.Ask("p00", sql, "sender 0", null, 2000, true),
        200,
        "{'status': 'complete', 'version': 2, 'covered': [%s, %s], 'sources': [['p01']], %s}"
            .formatted(SELF, OTHER, fields));
  }

  private void addExcluded(String reason, String peers) {
    addAnswerTo(
        CheckNetwork.QUERIES.getFirst(),
        "'rows': [%s], 'excluded': [{'reason': '%s', 'mapping': null, 'peers': [%s]}]"
            .formatted(NEW_ROW, reason, peers));
  }

  private void addGeneratedVersion() throws IOException {
    Map<String, String> mappings = new HashMap<>();
    for (String name : List.of(MAPPING, "p01_to_p03", "p03_to_p00")) {
      Random random = new Random(1);
      mappings.put(
          name,
          Stream.generate(
                  () ->
                      CheckNetwork.writeMapping(
                          CheckNetwork.Link.parseName(name), "marked", random))
              .filter(sql -> !sql.contains("ONLY") && !sql.contains("WHERE"))
              .filter(sql -> sql.contains("'marked'") == name.equals("p03_to_p00"))
              .findFirst()
              .orElseThrow());
    }
    addGraph(1, mappings);
  }

  /** A null {@code stamp} omits the mapping. */
  private void addVersion(long version, String stamp) throws IOException {
    addGraph(version, stamp == null ? Map.of() : Map.of(MAPPING, writeMapping(stamp)));
  }

  private void addGraph(long version, Map<String, String> mappings) throws IOException {
    GraphSnapshot snapshot =
        new GraphSnapshot(
            version, Map.of("p00", TABLES, "p01", TABLES, "p03", TABLES), mappings, List.of());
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
