package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.RandomGoals;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Completion;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.summary.RequestScreen;
import org.peerquery.storage.summary.SemiJoin;
import org.peerquery.storage.summary.SemiJoinScreen;

class SemiJoinFiltersTest {
  /** In each of three layouts, Kant has written to Herder. */
  private static final String SCHEMA_SQL =
      """
      CREATE TABLE a_person (name TEXT, id INTEGER PRIMARY KEY);
      CREATE TABLE b_letter (sender_id INTEGER REFERENCES a_person, recipient_id INTEGER REFERENCES a_person);
      CREATE TABLE c_link (person_id INTEGER REFERENCES a_person, role TEXT);
      CREATE TABLE d_party (name TEXT, role TEXT);
      INSERT INTO a_person VALUES ('Kant', 1), ('Herder', 2);
      INSERT INTO b_letter VALUES (1, 2);
      INSERT INTO c_link VALUES (1, 'sender'), (2, 'recipient');
      INSERT INTO d_party VALUES ('Kant', 'sender'), ('Herder', 'recipient');
      """;

  private static final Atom PERSON = createAtom(0, 0, 1);

  @TempDir Path directory;

  @Test
  void excludesNamesThatOccurOnlyInAnotherRole() throws Exception {
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = exportLetters(store);
      assertThat(
              listCandidates(snapshot, Subqueries.createGoal(List.of(PERSON, createAtom(1, 1)), 0)))
          .containsExactly("Kant");
      assertThat(
              listCandidates(
                  snapshot, Subqueries.createGoal(List.of(PERSON, createAtom(1, UNUSED, 1)), 0)))
          .containsExactly("Herder");
      Goal senders = selectRole("sender", PERSON, createAtom(2, 1, 2));
      Goal recipients = selectRole("recipient", createAtom(3, 0, 2));
      assertThat(listCandidates(snapshot, senders)).containsExactly("Kant");
      assertThat(listCandidates(snapshot, recipients)).containsExactly("Herder");
      assertThat(listCandidates(snapshot, senders, recipients)).containsExactly("Kant", "Herder");
    }
  }

  @Test
  void invalidAndSurplusRequestsGetNoFilter() throws Exception {
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = exportLetters(store);
      SemiJoinFilters filters = createSynchronousFilters(snapshot);
      filters.requestFilter(new SemiJoin(ByteString.copyFromUtf8("invalid")));
      for (int column = 2; column <= SemiJoin.MAX_COUNT; column++) {
        filters.requestFilter(projectColumn(column));
      }
      filters.requestFilter(projectColumn(0));
      assertThat(filters.getSummary()).isSameAs(snapshot.getSummary());

      snapshot.requestFilter(projectColumn(0));
      waitUntil(
          "the valid request has a filter",
          () -> snapshot.getSummary().getByteCount() > filters.getSummary().getByteCount());
    }
  }

  @Test
  void screenedRandomGoalsEqualNestedLoops() throws Exception {
    for (String table : List.of("one", "other")) {
      SqliteFixture.executeSql(
          directory,
          "CREATE TABLE "
              + table
              + " (a TEXT, b TEXT COLLATE NOCASE, c INTEGER, d BIGINT, e DECIMAL, f DATE)");
      try (Connection connection = SqliteFixture.openWriter(directory)) {
        RandomGoals.insertRows(connection, table, 14, table.length());
      }
    }
    Catalog catalog = SqliteFixture.openCatalog(directory, "tables: all");
    AtomicInteger excludedCount = new AtomicInteger();
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      new RandomGoals(catalog, 1)
          .checkSubqueries(
              (tasks, listener) -> {
                for (Task task : tasks) {
                  if (isExcluded(snapshot, task)) {
                    excludedCount.addAndGet(
                        snapshot.getSummary().excludesRequest(task.subquery(), task.selection())
                            ? 0
                            : 1);
                    listener.accept(
                        List.of(new Completion(task.id(), snapshot.getSummary().getEmptyResult())));
                  } else {
                    snapshot.submitBatch(List.of(task), listener);
                  }
                }
              },
              Integer.getInteger("goalCount", 400));
    }
    assertThat(excludedCount).hasPositiveValue();
  }

  /** Returns the names that the filters do not exclude, as values and as words alike. */
  private static List<String> listCandidates(Snapshot snapshot, Goal... goals) {
    return Stream.of("Kant", "Herder")
        .filter(
            name -> {
              Domain words = Domain.ofPattern(WordPattern.parsePattern(name, false));
              boolean excludesValue =
                  isExcluded(
                      snapshot,
                      Subqueries.createTask(
                          snapshot.getLayout(), Subqueries.selectValue(0, name), goals));
              assertThat(
                      isExcluded(
                          snapshot,
                          Subqueries.createTask(
                              snapshot.getLayout(), Subqueries.selectDomain(0, words), goals)))
                  .isEqualTo(excludesValue);
              return !excludesValue;
            })
        .toList();
  }

  /** Builds the filters that the screen reports as missing, until none is. */
  private static boolean isExcluded(Snapshot snapshot, Task task) {
    SemiJoinFilters filters = createSynchronousFilters(snapshot);
    RequestScreen request = new RequestScreen(task.selection().filters());
    for (int round = 0; round < SemiJoin.MAX_COUNT; round++) {
      Map<SemiJoin, Integer> missingFilters = new HashMap<>();
      boolean excludesTask =
          new SemiJoinScreen(
                  request, task.selection().filters(), filters.getSummary(), missingFilters)
              .excludesSubquery(task.subquery());
      if (excludesTask || missingFilters.isEmpty()) {
        return excludesTask;
      }
      missingFilters.keySet().forEach(filters::requestFilter);
    }
    throw new AssertionError("a requested filter was not built");
  }

  private static SemiJoinFilters createSynchronousFilters(Snapshot snapshot) {
    return new SemiJoinFilters(
        snapshot.getFile(),
        snapshot.getLayout(),
        snapshot.getMetadata(),
        snapshot.getSummary(),
        Runnable::run);
  }

  private static Goal selectRole(String role, Atom... atoms) {
    return Subqueries.createGoal(
        List.of(atoms),
        List.of(new Constraint.Member(new Term.Variable(2), Domain.ofPoints(List.of(role)))),
        List.of(new Term.Variable(0)));
  }

  private static SemiJoin projectColumn(int column) {
    var source = SummaryProto.SemiJoin.Projection.newBuilder().setColumn(column);
    return new SemiJoin(
        SummaryProto.SemiJoin.newBuilder().setSource(source).build().toByteString());
  }

  private Snapshot exportLetters(SnapshotStore store) throws Exception {
    return store.exportSnapshot(
        SqliteFixture.createCatalog(directory, SCHEMA_SQL, "tables: all"),
        null,
        SnapshotProgress.IGNORED);
  }

  private SnapshotStore openStore() throws IOException {
    return new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters());
  }
}
