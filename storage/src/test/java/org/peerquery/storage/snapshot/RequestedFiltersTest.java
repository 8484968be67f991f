package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.record.FilterDefinition;
import org.peerquery.record.RecordFactor;
import org.peerquery.record.RecordFeature;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;
import org.peerquery.record.RecordRequest;
import org.peerquery.record.RecordSchema;
import org.peerquery.record.RecordSet;
import org.peerquery.storage.RandomGoals;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.operator.RecordEvaluation;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;
import org.peerquery.storage.summary.FetchScreen;
import org.peerquery.storage.summary.RequestScreen;

class RequestedFiltersTest {
  /** In each of three layouts, Kant has written to Herder. */
  private static final String SCHEMA_SQL =
      """
      CREATE TABLE a_person (name TEXT, id INTEGER PRIMARY KEY);
      CREATE TABLE b_letter (sender_id INTEGER REFERENCES a_person, recipient_id INTEGER REFERENCES a_person);
      CREATE TABLE c_link (person_id INTEGER REFERENCES a_person, role TEXT, letter_id INTEGER);
      CREATE TABLE d_party (name TEXT, role TEXT, letter_id INTEGER);
      INSERT INTO a_person VALUES ('Kant', 1), ('Herder', 2);
      INSERT INTO b_letter VALUES (1, 2);
      INSERT INTO c_link VALUES (1, 'sender', 1), (2, 'recipient', 1);
      INSERT INTO d_party VALUES ('Kant', 'sender', 1), ('Herder', 'recipient', 1);
      """;

  /** The variable of the anchor row. Variable 0 is filtered, and variable 2 is a constant. */
  private static final int ROW = 4;

  private static final Atom PERSON = createAtom(0, 0, 1);

  private record PlannedFetch(RecordPlan plan, RecordFetch fetch) {}

  @TempDir Path directory;

  @Test
  void excludesNamesThatOccurOnlyInAnotherRole() throws Exception {
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = exportLetters(store);
      assertThat(listCandidates(snapshot, List.of(createAtom(1, 1, UNUSED, ROW), PERSON), null))
          .containsExactly("Kant");
      assertThat(listCandidates(snapshot, List.of(createAtom(1, UNUSED, 1, ROW), PERSON), null))
          .containsExactly("Herder");
      Atom letter = createAtom(1, 3, UNUSED, ROW);
      List<Atom> linked = List.of(letter, createAtom(2, 1, 2, 3), PERSON);
      assertThat(listCandidates(snapshot, linked, "sender")).containsExactly("Kant");
      assertThat(listCandidates(snapshot, linked, "recipient")).containsExactly("Herder");
      List<Atom> party = List.of(letter, createAtom(3, 0, 2, 3));
      assertThat(listCandidates(snapshot, party, "recipient")).containsExactly("Herder");
    }
  }

  @Test
  void invalidAndSurplusRequestsGetNoFilter() throws Exception {
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = exportLetters(store);
      RequestedFilters filters = createSynchronousFilters(snapshot);
      filters.requestFilter(FilterDefinition.decodeDefinition(ByteString.EMPTY));
      for (int column = 2; column <= FilterDefinition.MAX_COUNT; column++) {
        filters.requestFilter(FilterDefinition.ofColumn(0, column));
      }
      // A local column has no filter in the file.
      FilterDefinition valid = FilterDefinition.ofColumn(0, 1);
      filters.requestFilter(valid);
      assertThat(filters.getSummary().getByteCount())
          .isEqualTo(snapshot.getSummary().getByteCount());
      assertThat(filters.getSummary().isBuilding()).isFalse();

      snapshot.requestFilter(valid);
      waitUntil("the valid request has a filter", () -> snapshot.getSummary().hasFilter(0, 1));
    }
  }

  @Test
  void screenedFetchesOfRandomRowsGiveNoRow() throws Exception {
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
    int excludedCount = 0;
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      for (int joinColumn = 1; joinColumn < 6; joinColumn++) {
        int[] anchor = {UNUSED, UNUSED, UNUSED, UNUSED, UNUSED, UNUSED, ROW};
        anchor[joinColumn] = 1;
        int[] joined = {0, UNUSED, UNUSED, UNUSED, UNUSED, UNUSED};
        joined[joinColumn] = 1;
        for (String constant : Arrays.asList(null, "a", "M\u00fc")) {
          anchor[0] = constant == null ? UNUSED : 2;
          List<Atom> atoms = List.of(createAtom(0, anchor.clone()), createAtom(1, joined));
          for (String text : RandomGoals.TEXTS) {
            Domain domain =
                Domain.ofPoints(List.of(Normalizer.normalize(text, Normalizer.Form.NFC)));
            PlannedFetch fetch = createFetch(snapshot, atoms, constant, domain);
            if (isExcluded(snapshot, fetch)) {
              SubqueryResult result =
                  RecordEvaluation.evaluateRecords(
                      fetch.plan(),
                      List.of(fetch.fetch()),
                      List.of(fetchRecords(snapshot, fetch.fetch())),
                      Subqueries.selectDomain(0, domain),
                      null,
                      Deadline.afterMillis(30_000));
              assertThat(Objects.requireNonNull(result).rows()).isEmpty();
              excludedCount++;
            }
          }
        }
      }
    }
    assertThat(excludedCount).isPositive();
  }

  private static RecordSet fetchRecords(Snapshot snapshot, RecordFetch fetch) {
    RecordRequest request = fetch.createRequest();
    Selection selection = Subqueries.selectAll().withFilters(request.getFilters());
    CompletableFuture<SubqueryResult> result = new CompletableFuture<>();
    snapshot.submitBatch(
        List.of(
            new Task(1, "asker", request.getSubquery(), selection, Deadline.afterMillis(30_000))),
        completions -> result.complete(completions.getFirst().getResultWithState()));
    assertThat(result.join().failure()).isNull();
    return request.readRecords(result.join().rows());
  }

  /** Returns the names that the filters do not exclude, as values and as words alike. */
  private static List<String> listCandidates(
      Snapshot snapshot, List<Atom> atoms, @Nullable String role) {
    return Stream.of("Kant", "Herder")
        .filter(
            name -> {
              Domain words = Domain.ofPattern(WordPattern.parsePattern(name, false));
              boolean excludesValue =
                  isExcluded(
                      snapshot, createFetch(snapshot, atoms, role, Domain.ofPoints(List.of(name))));
              assertThat(isExcluded(snapshot, createFetch(snapshot, atoms, role, words)))
                  .isEqualTo(excludesValue);
              return !excludesValue;
            })
        .toList();
  }

  /** The first of {@code atoms} is the anchor. */
  private static PlannedFetch createFetch(
      Snapshot snapshot, List<Atom> atoms, @Nullable String constant, Domain domain) {
    RecordSchema schema =
        new RecordSchema(
            snapshot.getLayout(), snapshot.getSummary().toProto().getLayoutFingerprint());
    Goal goal =
        Subqueries.createGoal(
            atoms,
            constant == null
                ? List.of()
                : List.of(
                    new Constraint.Member(
                        new Term.Variable(2), Domain.ofPoints(List.of(constant)))),
            List.of(new Term.Variable(ROW), new Term.Variable(0)));
    RecordFeature feature =
        new RecordFeature(
            RecordFactor.compileFactor(goal, atoms.getFirst(), /* canRemoveRows= */ true, schema),
            List.of(
                new RecordFeature.Cell(
                    0, new Output(0, new Term.Variable(0), List.of()), new int[] {0})));
    RecordPlan plan =
        new RecordPlan(
            schema,
            1,
            new BitSet(),
            List.of(feature),
            List.of(new int[] {0}),
            _ -> MappingPath.Empty.INSTANCE);
    return new PlannedFetch(
        plan,
        plan.listFetches(List.of(new Selection.Filter(0, domain)), (_, _, _) -> false).getFirst());
  }

  /** Builds the filters that the screen reports as missing. */
  private static boolean isExcluded(Snapshot snapshot, PlannedFetch planned) {
    RequestedFilters filters = createSynchronousFilters(snapshot);
    RequestScreen request = new RequestScreen(List.of());
    FetchScreen first =
        new FetchScreen(request, filters.getSummary(), planned.plan(), planned.fetch());
    assertThat(first.excludesFetch()).isFalse();
    first.listMissingValueFilters().forEach(filters::requestFilter);
    FetchScreen second =
        new FetchScreen(request, filters.getSummary(), planned.plan(), planned.fetch());
    boolean isExcluded = second.excludesFetch();
    assertThat(second.listMissingValueFilters()).isEmpty();
    return isExcluded;
  }

  private static RequestedFilters createSynchronousFilters(Snapshot snapshot) {
    return new RequestedFilters(
        snapshot.getFile(),
        snapshot.getLayout(),
        snapshot.getMetadata(),
        snapshot.getSummary(),
        Runnable::run);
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
