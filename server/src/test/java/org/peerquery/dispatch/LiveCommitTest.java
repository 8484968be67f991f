package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.findSummary;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subsumption;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.record.ChangeImpact;
import org.peerquery.record.FetchKey;
import org.peerquery.record.FetchOutcome;
import org.peerquery.record.KeyEncoder;
import org.peerquery.record.MemberCopy;
import org.peerquery.record.RecordBody;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;
import org.peerquery.record.RecordRequest;
import org.peerquery.record.RecordSet;
import org.peerquery.record.RecordSource;
import org.peerquery.record.RecordStore;
import org.peerquery.record.TableChanges;
import org.peerquery.record.TableCopy;
import org.peerquery.record.TableScan;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.operator.RecordEvaluation;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;

/**
 * After random commits, the records, copies and filters that are kept give the member's own
 * results.
 */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // The test opens the database.
class LiveCommitTest {
  private static final int COMMIT_COUNT = Integer.getInteger("peerquery.commitCount", 120);
  private static final int ID_COUNT = 12;
  private static final int NAME_COUNT = 8;
  private static final int SEGMENT_BYTES = 16 << 10;

  private static final String SCHEMA =
      """
      CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT, place_id INTEGER REFERENCES place);
      CREATE TABLE place (id INTEGER PRIMARY KEY, name TEXT);
      CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, place_id INTEGER REFERENCES place);
      CREATE TABLE link (
        letter_id INTEGER REFERENCES letter, person_id INTEGER REFERENCES person, role TEXT);
      CREATE TABLE note (letter_id INTEGER REFERENCES letter, body TEXT);
      WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 12)
      INSERT INTO note SELECT 100 + i, hex(zeroblob(40 * i)) FROM n;
      CREATE INDEX person_name ON person (name);
      CREATE INDEX letter_title ON letter (title);
      """;

  private static final String PEER_YAML = "tables: all\nrecords: {note: letter_id}";
  private static final String LETTERS_AND_PERSONS =
      " FROM letter l JOIN link k ON k.letter_id = l.id JOIN person p ON p.id = k.person_id ";

  /** Each is filtered by its first column. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT p.name, l.title" + LETTERS_AND_PERSONS + "WHERE k.role = 'sender'",
          "SELECT p.name, l.title, n.body"
              + LETTERS_AND_PERSONS
              + "LEFT JOIN note n ON n.letter_id = l.id",
          "SELECT c.name, l.title" + LETTERS_AND_PERSONS + "JOIN place c ON c.id = p.place_id",
          "SELECT l.title, c.name FROM letter l LEFT JOIN place c ON c.id = l.place_id",
          "SELECT n.body, RECORD_ID(n) FROM note n",
          "SELECT p.name, k.role FROM person p JOIN link k ON k.person_id = p.id");

  @TempDir Path directory;
  private DatabaseEvaluator evaluator;
  private Random random;
  private final AtomicLong cachedBytes = new AtomicLong();
  private RecordStore store = new RecordStore(SEGMENT_BYTES, cachedBytes);
  private int nonEmptyHitCount;

  @ParameterizedTest
  @CsvSource({"1, DELETE", "2, WAL"})
  void keptRecordsAndFiltersGiveTheMembersResults(long seed, String journalMode) throws Exception {
    SqliteFixture.assumeWatchable(directory);
    random = new Random(seed);
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "PRAGMA page_size = 512; PRAGMA journal_mode = " + journalMode + ";" + SCHEMA,
            PEER_YAML);
    List<PeerSubquery> subqueries =
        QUERIES.stream()
            .map(sql -> PlannedNames.planSubquery("member", catalog.getLayout(), sql))
            .toList();
    int changeCount = 0;
    int filteredCount = 0;
    int updateCount = 0;
    try (DatabaseEvaluator opened = new DatabaseEvaluator(catalog);
        Connection writer = SqliteFixture.openWriter(directory)) {
      evaluator = opened;
      Jdbc.executeSql(writer, "PRAGMA synchronous = OFF");
      DataSummary summary = waitForSummary();
      for (int commit = 0; commit < COMMIT_COUNT; commit++) {
        for (int count = commit == 0 ? 60 : 1 + random.nextInt(2); count > 0; count--) {
          Jdbc.executeSql(writer, createStatement());
        }
        StateChange change = awaitChange();
        DataSummary next = waitForSummary();
        if (change != null && change.connectsSummaries(summary.getId(), next.getId())) {
          changeCount++;
          Map<Integer, TableChanges> changes =
              StateChange.fromProto(change.toProto()).changesByTable();
          Function<EncodedSubquery, @Nullable List<Row>> reader =
              subquery -> readRows(subquery, Subqueries.selectAll());
          RecordStore previous = store;
          store = new RecordStore(SEGMENT_BYTES, cachedBytes);
          previous.passCopy(store, changes.keySet());
          compareResults(subqueries.get(random.nextInt(subqueries.size())));
          long unchangedBytes = previous.getCopy().applyChanges(changes, _ -> null).getByteCount();
          assertThat(store.setCopy(previous.getCopy().applyChanges(changes, reader))).isTrue();
          updateCount += store.getCopyByteCount() > unchangedBytes ? 1 : 0;
          previous.moveEntries(store, new ChangeImpact(changes, reader));
        } else if (summary.getId() != next.getId()) {
          store.close();
          store = new RecordStore(SEGMENT_BYTES, cachedBytes);
        }
        summary = next;
        filteredCount += summary.getByteCount() > 0 ? 1 : 0;
        subqueries.forEach(this::compareResults);
      }
    }
    store.close();
    assertThat(cachedBytes).hasValue(0);
    assertThat(changeCount).isGreaterThan(COMMIT_COUNT / 2);
    assertThat(updateCount).isGreaterThan(COMMIT_COUNT / 8);
    assertThat(filteredCount).isGreaterThan(COMMIT_COUNT / 2);
    assertThat(nonEmptyHitCount).isGreaterThan(5 * COMMIT_COUNT);
  }

  /** The member omits the first note from its results until that gets a record of its own. */
  @Test
  void subsumedRowAppearsOnceItsRecordChanges() throws Exception {
    SqliteFixture.assumeWatchable(directory);
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT);
            CREATE TABLE page (id INTEGER PRIMARY KEY, letter_id INTEGER REFERENCES letter);
            CREATE TABLE note (page_id INTEGER REFERENCES page, author TEXT, body TEXT);
            INSERT INTO letter VALUES (1, 'First');
            INSERT INTO page VALUES (1, 1), (2, 1);
            INSERT INTO note VALUES (1, 'Nameb', NULL), (2, 'Nameb', 'Torn');
            """,
            "tables: all\nrecords: {page: letter_id, note: page_id}");
    PeerSubquery subquery =
        PlannedNames.planSubquery(
            "member", catalog.getLayout(), "SELECT n.author, n.body, RECORD_ID(n) FROM note n");
    try (DatabaseEvaluator opened = new DatabaseEvaluator(catalog);
        Connection writer = SqliteFixture.openWriter(directory)) {
      evaluator = opened;
      var _ = waitForSummary();
      // A member describes no change before its second commit.
      Jdbc.executeSql(writer, "INSERT INTO letter VALUES (2, 'Second')");
      var _ = awaitChange();
      DataSummary summary = waitForSummary();
      compareResults(subquery);
      Jdbc.executeSql(writer, "UPDATE page SET letter_id = 2 WHERE id = 1");
      StateChange change = Objects.requireNonNull(awaitChange());
      assertThat(change.connectsSummaries(summary.getId(), waitForSummary().getId())).isTrue();
      Function<EncodedSubquery, @Nullable List<Row>> reader =
          lookup -> readRows(lookup, Subqueries.selectAll());
      RecordStore previous = store;
      store = new RecordStore(SEGMENT_BYTES, cachedBytes);
      assertThat(store.setCopy(previous.getCopy().applyChanges(change.changesByTable(), reader)))
          .isTrue();
      previous.moveEntries(store, new ChangeImpact(change.changesByTable(), reader));
      compareResults(subquery);
    }
  }

  private void compareResults(PeerSubquery subquery) {
    RecordPlan plan = Objects.requireNonNull(RecordBody.findRecordPlan(subquery));
    // No filter of the summary applies to it.
    List<Row> allRows = readRows(subquery.subquery(), Subqueries.selectAll());
    for (int index = 0; index < NAME_COUNT; index++) {
      Domain domain =
          index % 3 == 0
              ? Domain.ofPattern(new LikePattern(formatName(index) + "%", false, false))
              : Domain.ofPoints(List.of(formatName(index)));
      Selection selection = Subqueries.selectDomain(0, domain);
      List<RecordFetch> fetches =
          Objects.requireNonNull(plan.listFetches(selection.filters(), (_, _, _) -> false));
      List<Row> expected =
          Subsumption.removeSubsumed(
              allRows.stream().filter(row -> domain.contains(row.get(0))).toList());
      for (List<? extends RecordSource> records :
          List.of(
              fetches.stream().map(this::getRecords).toList(),
              fetches.stream().map(this::getCopiedRecords).toList())) {
        Deadline deadline = Deadline.afterMillis(Subqueries.TIMEOUT_MILLIS);
        var result =
            RecordEvaluation.evaluateRecords(plan, fetches, records, selection, null, deadline);
        assertThat(Subsumption.removeSubsumed(Objects.requireNonNull(result).rows()))
            .hasSameElementsAs(expected);
      }
      assertThat(Subsumption.removeSubsumed(readRows(subquery.subquery(), selection)))
          .hasSameElementsAs(expected);
    }
  }

  private RecordSet getRecords(RecordFetch fetch) {
    FetchKey key = fetch.createKey(new KeyEncoder());
    FetchOutcome outcome = store.findOutcome(key);
    RecordSet records = outcome == null ? null : outcome.records();
    RecordRequest request = fetch.createRequest();
    List<Row> rows =
        readRows(request.getSubquery(), Subqueries.selectAll().withFilters(request.getFilters()));
    if (records != null && fetch.isServedBy(records)) {
      nonEmptyHitCount += rows.isEmpty() ? 0 : 1;
      return records;
    }
    records = request.readRecords(rows);
    store.putOutcome(key, new FetchOutcome(records, 0));
    return records;
  }

  private RecordSource getCopiedRecords(RecordFetch fetch) {
    MemberCopy copy = store.getCopy();
    for (TableScan scan : copy.listMissingTables(fetch)) {
      List<Row> rows = readRows(scan.encodeSubquery(), Subqueries.selectAll());
      copy = copy.withTable(fetch, scan.readCopy(rows));
    }
    copy.buildIndexes(fetch);
    assertThat(store.setCopy(copy)).isTrue();
    return Objects.requireNonNull(copy.findRecords(fetch, TableCopy.MAX_ROW_COUNT));
  }

  private List<Row> readRows(EncodedSubquery subquery, Selection selection) {
    var result =
        Subqueries.runTask(
            evaluator,
            new Task(
                0, "asker", subquery, selection, Deadline.afterMillis(Subqueries.TIMEOUT_MILLIS)));
    assertThat(result.failure()).isNull();
    return result.rows();
  }

  private DataSummary waitForSummary() {
    waitUntil("the member has a summary", () -> findSummary(evaluator) != null);
    return findSummary(evaluator);
  }

  private @Nullable StateChange awaitChange() {
    CompletableFuture<@Nullable StateChange> change = new CompletableFuture<>();
    evaluator.awaitChange(change::complete);
    return change.join();
  }

  private String createStatement() {
    List<List<String>> tables =
        List.of(
            List.of("person", "id", "name", "place_id"),
            List.of("place", "id", "name"),
            List.of("letter", "id", "title", "place_id"),
            List.of("link", "letter_id", "person_id", "role"),
            List.of("note", "letter_id", "body"));
    List<String> table = tables.get(random.nextInt(tables.size()));
    List<String> values = new ArrayList<>();
    table.stream().skip(1).forEach(column -> values.add(createValue(column)));
    int column = 1 + random.nextInt(values.size());
    String condition = " WHERE " + table.get(1) + " = " + createValue("id");
    return switch (random.nextInt(6)) {
      case 0 -> "DELETE FROM " + table.getFirst() + condition;
      case 1, 2 ->
          "UPDATE OR REPLACE %s SET %s = %s%s"
              .formatted(table.getFirst(), table.get(column), values.get(column - 1), condition);
      default ->
          "REPLACE INTO %s VALUES (%s)".formatted(table.getFirst(), String.join(",", values));
    };
  }

  private String createValue(String column) {
    if (!column.equals("id") && random.nextInt(8) == 0) {
      return "NULL";
    }
    if (column.equals("role")) {
      return random.nextBoolean() ? "'sender'" : "'recipient'";
    }
    return column.endsWith("id")
        ? Integer.toString(random.nextInt(ID_COUNT))
        : "'" + formatName(random.nextInt(NAME_COUNT)) + createSuffix() + "'";
  }

  /** A long text needs overflow pages, and an update of the same length changes only the last. */
  private String createSuffix() {
    return random.nextInt(4) == 0 ? " ".repeat(1_200) + random.nextInt(3) : "";
  }

  private static String formatName(int index) {
    return "Name" + (char) ('a' + index);
  }
}
