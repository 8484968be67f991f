package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.execute.Answer;
import org.peerquery.execute.QueryExecutor;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.NetworkView;
import org.peerquery.model.Query;
import org.peerquery.rewrite.Planner;
import org.peerquery.rewrite.QueryPlan;
import org.peerquery.security.Identity;
import org.peerquery.sql.MappingParser;
import org.peerquery.sql.QueryParser;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.StaticAddressBook;
import org.peerquery.transport.TestPeer;

/**
 * Runs random queries on members with random rows, while their filters are being built and after
 * publishes. The expected answers are those of the members' own evaluation.
 */
@Timeout(300)
@SuppressWarnings("NullAway.Init") // JUnit sets the directory before the other fields.
class RequestedFilterQueryTest {
  private static final int MEMBER_COUNT = 24;
  private static final String ASKER = "asker";

  /** Each layout stores its names and dates in another way. Each has the same raw rows. */
  private static final List<String> TABLES_SQL =
      List.of(
          "CREATE TABLE letter AS SELECT surname, forename, title, kind, day FROM raw",
          """
          CREATE TABLE letter AS SELECT surname, forename, title, kind,
            CAST(strftime('%d.%m.%Y', day) AS TEXT) AS day FROM raw""",
          """
          CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, kind TEXT);
          CREATE TABLE party (letter_id INTEGER REFERENCES letter, role TEXT, surname TEXT, forename TEXT);
          CREATE TABLE field (letter_id INTEGER REFERENCES letter, code TEXT, text TEXT);
          INSERT INTO letter SELECT rowid, title, kind FROM raw;
          INSERT INTO party SELECT rowid, 'sender', surname, forename FROM raw;
          INSERT INTO party SELECT rowid, 'recipient', forename, surname FROM raw;
          INSERT INTO field SELECT rowid, 'date', day FROM raw WHERE day IS NOT NULL;
          INSERT INTO field SELECT rowid, 'note', title FROM raw""",
          "CREATE TABLE letter AS SELECT surname, forename, title, kind FROM raw");

  private static final List<String> RULES_SQL =
      List.of(
          "l.surname, l.forename, l.title, l.day FROM %1$s.letter l WHERE l.kind = 'letter'",
          """
          l.surname, l.forename, l.title, FORMAT_TEXT('{}-{}-{}', PARSE_TEXT('{}.{}.{}', l.day, 3),
            PARSE_TEXT('{}.{}.{}', l.day, 2), PARSE_TEXT('{}.{}.{}', l.day, 1)) FROM %1$s.letter l""",
          """
          p.surname, p.forename, l.title, f.text FROM %1$s.letter l
          JOIN %1$s.party p ON p.letter_id = l.id AND p.role = 'sender'
          LEFT JOIN %1$s.field f ON f.letter_id = l.id AND f.code = 'date' WHERE l.kind = 'letter'""",
          "l.surname, l.forename, l.title, NULL FROM %1$s.letter l");

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final StaticAddressBook addressBook = new StaticAddressBook();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final Map<Long, Snapshot> snapshots = new ConcurrentHashMap<>();
  private final Map<String, Manifest> manifests = new HashMap<>();
  private final NavigableMap<String, Layout> layouts = new TreeMap<>();
  private final Planner planner = new Planner();
  private long dataVersion;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void filtersSaveRequestsAndChangeNoAnswer() throws Exception {
    MappingGraph graph = startMembers();
    Dispatcher dispatcher = startPeer("coordinator", directory.resolve("filters"));
    ((ScreeningDispatcher) dispatcher).copier().setEnabled(false);
    DispatchCounters counters = ((ScreeningDispatcher) dispatcher).counters();
    QueryExecutor executor = new QueryExecutor(dispatcher);
    QueryExecutor reference = new QueryExecutor(createUnscreenedDispatcher());

    for (int round = 0; round < 3; round++) {
      NetworkView view = NetworkView.createView(graph, new Manifests(dataVersion, manifests));
      // The filters arrive in the background, so a slow machine needs more queries.
      long deferredCount = counters.deferred.sum();
      for (int count = 0; count < 150 || counters.deferred.sum() < deferredCount + 500; count++) {
        String sql = createQuery();
        assertThat(runQuery(executor, view, graph, sql))
            .as(sql)
            .isEqualTo(runQuery(reference, view, graph, sql));
      }
      for (int index = round; index < MEMBER_COUNT; index += 5) {
        publishMember(index);
      }
    }

    NetworkView view = NetworkView.createView(graph, new Manifests(dataVersion, manifests));
    waitUntil(
        "the first page of a new range reads at most half of the members that have dates",
        () -> {
          long fetchCount = counters.fetches.sum();
          LocalDate start = LocalDate.of(1700, 1, 1).plusDays(random.nextInt(20_000));
          runQuery(
              executor,
              view,
              graph,
              "SELECT day, title FROM letter WHERE day >= '%s' ORDER BY 1 LIMIT 2"
                  .formatted(start));
          long newCount = counters.fetches.sum() - fetchCount;
          return newCount > 0 && newCount <= MEMBER_COUNT * 3 / 8;
        });
  }

  @Test
  void copiedTablesChangeNoAnswer() throws Exception {
    MappingGraph graph = startMembers();
    Dispatcher dispatcher = startPeer("coordinator", null);
    LongAdder lookups = ((ScreeningDispatcher) dispatcher).counters().copyLookups;
    QueryExecutor executor = new QueryExecutor(dispatcher);
    QueryExecutor reference = new QueryExecutor(createUnscreenedDispatcher());

    for (int round = 0; round < 2; round++) {
      NetworkView view = NetworkView.createView(graph, new Manifests(dataVersion, manifests));
      for (long endCount = lookups.sum() + 3_000; lookups.sum() < endCount; ) {
        String sql = createQuery();
        assertThat(runQuery(executor, view, graph, sql))
            .as(sql)
            .isEqualTo(runQuery(reference, view, graph, sql));
      }
      for (int index = round; index < MEMBER_COUNT; index += 5) {
        publishMember(index);
      }
    }
  }

  private String createQuery() {
    int year = 1700 + random.nextInt(90);
    String surname = createWord("Sur");
    String condition =
        switch (random.nextInt(6)) {
          case 0 -> "surname = '%s'".formatted(surname);
          case 1 -> "surname = '%s' AND forename = '%s'".formatted(surname, createWord("Sur"));
          case 2 -> "surname IN ('%s', '%s')".formatted(surname, createWord("Sur"));
          case 3 -> "MATCH(title, '%s %s')".formatted(createWord("Top"), createWord("Top"));
          case 4 -> "title LIKE '%s%%'".formatted(createWord("Top"));
          default -> "title IS NOT NULL";
        };
    String range =
        switch (random.nextInt(condition.endsWith("NULL") ? 2 : 5)) {
          case 0 -> " AND day BETWEEN '%d' AND '%d'".formatted(year, year + 1 + random.nextInt(20));
          case 1 -> " AND OVERLAPS(day, '%d/%d')".formatted(year, year + random.nextInt(20));
          default -> "";
        };
    return "SELECT day, title, surname, forename FROM letter WHERE %s%s ORDER BY 1%s LIMIT %d OFFSET %d"
        .formatted(
            condition,
            range,
            random.nextBoolean() ? " DESC" : "",
            1 + random.nextInt(12),
            random.nextInt(3));
  }

  /** Low numbers are frequent. */
  private String createWord(String prefix) {
    int number = random.nextInt(1 + random.nextInt(1 + random.nextInt(120)));
    return prefix + (char) ('a' + number % 26) + (char) ('a' + number / 26);
  }

  private List<Object> runQuery(
      QueryExecutor executor, NetworkView view, MappingGraph graph, String sql) {
    Deadline deadline = Deadline.afterMillis(120_000);
    Query query = new QueryParser().parseQuery(sql, List.of(), ASKER, graph.getMemberLayout(ASKER));
    QueryPlan plan = planner.planQuery(graph, ASKER, query, deadline);
    Answer answer = executor.executeQuery(view, ASKER, query, plan, null, deadline, () -> {});
    assertThat(answer.unreached()).isEmpty();
    return List.of(answer.rows(), answer.sources(), answer.isTruncated());
  }

  private MappingGraph startMembers() throws Exception {
    NavigableMap<String, Mapping> mappings = new TreeMap<>();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      String name = formatName(index);
      publishMember(index);
      startPeer(name, null);
      if (index > 0) {
        String sql =
            "INSERT INTO asker.letter (surname, forename, title, day) SELECT "
                + RULES_SQL.get(index % RULES_SQL.size()).formatted(name);
        mappings.put(name, MappingParser.parseMapping(name, sql, layouts::get));
      }
    }
    return new MappingGraph(1, layouts, mappings, new TreeMap<>());
  }

  private static String formatName(int index) {
    return index == 0 ? ASKER : "member" + index;
  }

  /** Replaces all rows of the member at {@code index}. */
  private void publishMember(int index) throws Exception {
    List<String> rows = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      LocalDate day = LocalDate.of(1700, 1, 1).plusDays(random.nextInt(36_000));
      String daySql =
          switch (random.nextInt(12)) {
            case 0 -> "NULL";
            case 1 -> "'%d/%d'".formatted(day.getYear(), day.getYear() + 9);
            case 2 -> "'undated'";
            default -> "'" + day + "'";
          };
      rows.add(
          "('%s', '%s', '%s %s', '%s', %s)"
              .formatted(
                  createWord("Sur"),
                  createWord("Sur"),
                  createWord("Top"),
                  createWord("Top"),
                  random.nextInt(4) == 0 ? "print" : "letter",
                  daySql));
    }
    dataVersion++;
    Path memberDirectory = directory.resolve("publish" + dataVersion);
    Catalog catalog =
        SqliteFixture.createCatalog(
            memberDirectory,
            """
            CREATE TEMP TABLE raw (surname TEXT, forename TEXT, title TEXT, kind TEXT, day TEXT);
            INSERT INTO raw VALUES %s; %s"""
                .formatted(String.join(", ", rows), TABLES_SQL.get(index % TABLES_SQL.size())),
            "tables: all");
    SnapshotStore store =
        new SnapshotStore(memberDirectory.resolve("snapshots"), new EvaluatorCounters());
    resources.add(store);
    Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
    String name = formatName(index);
    snapshots.put(snapshot.getId(), snapshot);
    layouts.putIfAbsent(name, snapshot.getLayout());
    manifests.put(
        name,
        Manifest.createDraft(name, dataVersion, snapshot.getId(), 0, 0, MirrorSet.NONE)
            .assignVersion(dataVersion, false));
  }

  private Dispatcher startPeer(String name, @Nullable Path filterDirectory) {
    TestPeer peer = new TestPeer(Identity.generateIdentity(name), addressBook);
    resources.add(peer);
    Dispatcher dispatcher =
        Dispatchers.startDispatcher(
            DispatchMode.DIRECT,
            peer.getTransport(),
            addressBook,
            new ScriptedEvaluator(name),
            (_, snapshotId) -> snapshots.get(snapshotId),
            filterDirectory);
    addressBook.putMember(peer.bindPort(0));
    return dispatcher;
  }

  /** Returns a dispatcher that has each snapshot evaluate its whole subquery. */
  private Dispatcher createUnscreenedDispatcher() {
    return (asker, subqueries, selection, deadline, _) -> {
      List<SubqueryResult> results = new ArrayList<>();
      for (PeerSubquery subquery : subqueries) {
        long snapshotId = Objects.requireNonNull(manifests.get(subquery.peer())).snapshotId();
        results.add(
            Subqueries.runTask(
                Objects.requireNonNull(snapshots.get(snapshotId)),
                new SubqueryEvaluator.Task(1, asker, subquery.subquery(), selection, deadline)));
      }
      return CompletableFuture.completedFuture(results);
    };
  }
}
