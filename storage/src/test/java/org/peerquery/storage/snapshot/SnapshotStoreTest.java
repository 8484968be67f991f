package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.LikePattern;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.wire.PackedValues;

class SnapshotStoreTest {
  private static final String LETTERS_SQL =
      """
      CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT);
      INSERT INTO letter VALUES (1, 'To Goethe'), (2, 'To Schiller');
      """;

  @TempDir Path directory;
  private SnapshotStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = openStore("owner");
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void idDependsOnRowsAndLayoutAlone() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory, "CREATE TABLE t (v TEXT); INSERT INTO t VALUES ('ä'), ('b')", "tables: all");
    Snapshot first = exportSnapshot(catalog, null);
    SqliteFixture.executeSql(
        directory,
        "DELETE FROM t; INSERT INTO t VALUES ('b'), ('a\u0308'); CREATE INDEX i ON t (v)");
    assertThat(exportSnapshot(catalog, first)).isSameAs(first);
    assertThat(exportSnapshot(catalog, null)).isSameAs(first);

    Snapshot relaid =
        exportSnapshot(SqliteFixture.openCatalog(directory, "tables: all\nlocal: [t.v]"), first);
    assertThat(relaid.getId()).isNotEqualTo(first.getId());
    SqliteFixture.executeSql(directory, "DELETE FROM t WHERE v = 'b'");
    assertThat(exportSnapshot(catalog, first).getId()).isNotIn(first.getId(), relaid.getId());
  }

  @Test
  void exportEndsAPrimaryKeyInTwoNormalForms() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (v TEXT PRIMARY KEY); INSERT INTO t VALUES ('a\u0308')",
            "tables: all");
    Snapshot first = exportSnapshot(catalog, null);
    assertThat(first.getLayout().tables().getFirst().primaryKey()).isNotEmpty();
    SqliteFixture.executeSql(directory, "INSERT INTO t VALUES ('\u00e4')");
    Snapshot second = exportSnapshot(catalog, first);
    assertThat(second.getLayout().tables().getFirst().primaryKey()).isEmpty();
    assertThat(second.getRowCount()).isEqualTo(2);
  }

  @Test
  void equalRowOfTheSameRecordKeepsTheId() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (v TEXT); INSERT INTO t VALUES ('a')",
            "tables: all\nrecords: {t: v}");
    Snapshot first = exportSnapshot(catalog, null);
    SqliteFixture.executeSql(directory, "INSERT INTO t VALUES ('a')");
    assertThat(exportSnapshot(catalog, first)).isSameAs(first);
    assertThat(exportSnapshot(catalog, null)).isSameAs(first);
  }

  @Test
  void equalRowsWithoutAKeyStaySeparateRecordsInDiffsAndCopies() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(directory, "CREATE TABLE t (v TEXT)", "tables: all");
    Goal records = Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0, 1)), 0, 1);
    Path diff = directory.resolve("diff");
    Snapshot base = exportSnapshot(catalog, null);
    for (int rowCount : List.of(1, 3, 37, 2)) {
      SqliteFixture.executeSql(
          directory, "DELETE FROM t;" + "INSERT INTO t VALUES ('a');".repeat(rowCount));
      Snapshot snapshot = exportSnapshot(catalog, base);
      try (SnapshotStore mirror = openStore("mirror" + rowCount);
          RowHashFile hashes = new RowHashFile(store, base)) {
        base.writeRows(diff);
        mirror.applyDiff(diff, SnapshotProgress.IGNORED);
        snapshot.writeDiff(diff, hashes);
        for (Snapshot copy : List.of(snapshot, mirror.applyDiff(diff, SnapshotProgress.IGNORED))) {
          assertThat(
                  Subqueries.formatRows(
                      Subqueries.runTask(
                          copy,
                          Subqueries.createTask(
                              copy.getLayout(), Subqueries.selectAll(), records))))
              .hasSize(rowCount);
        }
      }
      base = snapshot;
    }
  }

  @Test
  void olderSnapshotAnswersUntilItIsDeleted() throws Exception {
    Catalog catalog = SqliteFixture.createCatalog(directory, LETTERS_SQL, "tables: all");
    Snapshot first = exportSnapshot(catalog, null);
    SqliteFixture.executeSql(directory, "UPDATE letter SET title = 'To Herder' WHERE id = 2");
    Snapshot second = exportSnapshot(catalog, first);
    Files.delete(directory.resolve("catalog.db"));

    assertThat(readTitles(first)).containsExactlyInAnyOrder("To Goethe", "To Schiller");
    assertThat(readTitles(second)).containsExactlyInAnyOrder("To Goethe", "To Herder");
    store.deleteSnapshot(first.getId());
    assertThat(selectTitles(first).result().failure()).isEqualTo(UnreachedReason.UNREACHABLE);
    try (SnapshotStore reopened = openStore("owner")) {
      assertThat(reopened.listSnapshots())
          .extracting(Snapshot::getId)
          .containsExactly(second.getId());
    }
  }

  @Test
  void foreignKeysJoinAsUnderTheirCollation() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE archive (code TEXT COLLATE NOCASE PRIMARY KEY);
            CREATE TABLE letter (code TEXT REFERENCES archive, title TEXT);
            INSERT INTO archive VALUES ('StA'); INSERT INTO letter VALUES ('STA', 'To Goethe');
            """,
            "tables: all");
    Snapshot snapshot = exportSnapshot(catalog, null);
    Goal join =
        Subqueries.createGoal(
            List.of(Subqueries.createAtom(0, 0), Subqueries.createAtom(1, 0, 1)), 0, 1);
    assertThat(
            Subqueries.formatRows(
                Subqueries.runTask(
                    snapshot,
                    Subqueries.createTask(snapshot.getLayout(), Subqueries.selectAll(), join))))
        .containsExactly("[StA, To Goethe]");
  }

  @Test
  void mirrorFollowsDiffsAndRefusesOthers() throws Exception {
    Catalog catalog = SqliteFixture.createCatalog(directory, LETTERS_SQL, "tables: all");
    Snapshot first = exportSnapshot(catalog, null);
    SqliteFixture.executeSql(directory, "UPDATE letter SET title = 'To Herder' WHERE id = 2");
    Snapshot second = exportSnapshot(catalog, first);
    Path diff = store.findDiffFile(second.getId());
    try (SnapshotStore mirror = openStore("mirror")) {
      assertThatThrownBy(() -> mirror.applyDiff(diff, SnapshotProgress.IGNORED))
          .hasMessageContaining("needs the snapshot");
      Path copy = directory.resolve("copy");
      first.writeRows(copy);
      assertThat(mirror.applyDiff(copy, SnapshotProgress.IGNORED).getId()).isEqualTo(first.getId());

      byte[] bytes = Files.readAllBytes(diff);
      String text = new String(bytes, StandardCharsets.ISO_8859_1);
      for (byte[] damaged :
          List.of(
              text.replace("Herder", "Hegel ").getBytes(StandardCharsets.ISO_8859_1),
              Arrays.copyOf(bytes, bytes.length - 3),
              new byte[0])) {
        Files.write(copy, damaged);
        assertThatThrownBy(() -> mirror.applyDiff(copy, SnapshotProgress.IGNORED))
            .isInstanceOf(PeerQueryException.class);
      }
      assertThat(directory.resolve("mirror").toFile().list()).hasSize(1);
      assertThat(readTitles(mirror.applyDiff(diff, SnapshotProgress.IGNORED)))
          .containsExactlyInAnyOrder("To Goethe", "To Herder");
    }
  }

  @Test
  void rowHashesOfADeletedSnapshotGiveTheDiffFromIt() throws Exception {
    Catalog catalog = createLargeCatalog(1000);
    Snapshot first = exportSnapshot(catalog, null);
    Path diff = directory.resolve("diff");
    try (SnapshotStore mirror = openStore("mirror");
        RowHashFile hashes = new RowHashFile(store, first)) {
      first.writeRows(diff);
      mirror.applyDiff(diff, SnapshotProgress.IGNORED);
      store.deleteSnapshot(first.getId());
      SqliteFixture.executeSql(directory, "UPDATE letter SET title = 'changed' WHERE id % 400 = 0");
      Snapshot second = exportSnapshot(catalog, null);

      second.writeDiff(diff, hashes);

      assertThat(Files.size(diff)).isLessThan(500);
      assertThat(readTitles(mirror.applyDiff(diff, SnapshotProgress.IGNORED)))
          .containsExactlyInAnyOrderElementsOf(readTitles(second));
    }
  }

  @Test
  void restartDoesNotExtendTheGracePeriodOfAReplacedSnapshot() throws Exception {
    Snapshot replaced = exportSnapshot(createLargeCatalog(1), null);

    new SnapshotRetention(store, 0, 600_000).deleteReplaced(2, 0, false);

    assertThat(replaced.getFile()).doesNotExist();
  }

  @Test
  void diffOfALargeTableHoldsOnlyTheChange() throws Exception {
    Catalog catalog = createLargeCatalog(80_000);
    Snapshot first = exportSnapshot(catalog, null);
    SqliteFixture.executeSql(directory, "UPDATE letter SET title = 'changed' WHERE id % 1000 = 0");
    Snapshot second = exportSnapshot(catalog, first);
    try (DiffFile diff = new DiffFile(store.findDiffFile(second.getId()))) {
      assertThat(diff.getCounts(0).getInsertedCount()).isEqualTo(80);
      assertThat(diff.getCounts(0).getDeletedCount()).isEqualTo(80);
    }
    assertThat(second.getRowCount()).isEqualTo(80_000);
    assertThat(exportSnapshot(catalog, null)).isSameAs(second);
  }

  /** The first divisor updates the indexes, and the second rebuilds them. */
  @ParameterizedTest
  @ValueSource(ints = {29, 9})
  void withdrawnRowsLeaveNoBytes(int divisor) throws Exception {
    Catalog catalog = createLargeCatalog(20_000);
    Snapshot snapshot = exportSnapshot(catalog, null);
    for (int remainder = 0; remainder < 4; remainder++) {
      String condition =
          " FROM letter WHERE title LIKE '%zq%' AND id % " + divisor + " = " + remainder;
      Set<String> withdrawn;
      try (Connection connection = SqliteFixture.openWriter(directory)) {
        withdrawn =
            Set.copyOf(Jdbc.queryColumn(connection, "SELECT substr(title, -12)" + condition));
      }
      SqliteFixture.executeSql(
          directory,
          "DELETE"
              + condition
              + "; INSERT INTO letter (title) SELECT substr(title, 1, 9) || ' again' FROM letter WHERE id % 200 = 7");
      Snapshot previous = snapshot;
      snapshot = exportSnapshot(catalog, previous);
      assertThat(findMarkers().containsAll(withdrawn)).isTrue();
      store.deleteSnapshot(previous.getId());
      assertThat(findMarkers().stream().filter(withdrawn::contains)).isEmpty();
    }
    try (StoreConnection connection = snapshot.openConnection()) {
      assertThat(
              connection.queryNumber(
                  "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check <> 'ok'"))
          .isZero();
    }
  }

  @Test
  void wordIndexKeepsNoWithdrawnWordAsASeparatorKey() throws Exception {
    Catalog catalog = createLargeCatalog(40_000);
    SqliteFixture.executeSql(directory, "UPDATE letter SET title = substr(title, -12)");
    Snapshot first = exportSnapshot(catalog, null);
    SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id BETWEEN 20000 AND 21900");
    Snapshot second = exportSnapshot(catalog, first);
    store.deleteSnapshot(first.getId());

    assertThat(findMarkers().size()).isEqualTo(second.getRowCount());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void exportCopiesNoDamageFromItsBase(boolean hasChanges) throws Exception {
    Catalog catalog = createLargeCatalog(100);
    Snapshot first = exportSnapshot(catalog, null);
    replaceText(first.getFile(), " letter ", " better ");
    if (hasChanges) {
      SqliteFixture.executeSql(directory, "INSERT INTO letter VALUES (0, 'A letter more')");
    }

    assertThat(readTitles(exportSnapshot(catalog, first)))
        .hasSize(hasChanges ? 101 : 100)
        .allMatch(title -> title.toString().contains(" letter "));
  }

  @Test
  void subqueryReturnsNoRowOfASilentlyDamagedPage() throws Exception {
    Snapshot snapshot = exportSnapshot(createLargeCatalog(100), null);
    FileTime modificationTime = Files.getLastModifiedTime(snapshot.getFile());
    replaceText(snapshot.getFile(), " letter ", " better ");
    Files.setLastModifiedTime(snapshot.getFile(), modificationTime);

    var result = selectTitles(snapshot).result();
    assertThat(result.rows()).isEmpty();
    assertThat(result.failure()).isEqualTo(UnreachedReason.DATABASE_ERROR);
  }

  @Test
  void damageInAnyPageFailsASubqueryOrLeavesItsRowsUnchanged() throws Exception {
    Snapshot snapshot = exportSnapshot(createLargeCatalog(300), null);
    List<Object> expectedTitles = readTitles(snapshot);
    byte[] intact = Files.readAllBytes(snapshot.getFile());
    int failureCount = 0;
    // Each page ends with the content of a cell. The last offset is in the checksums.
    for (int offset = 4090; offset < intact.length + 4000; offset += 4096) {
      byte[] damaged = intact.clone();
      damaged[offset < intact.length ? offset : intact.length / 4096 * 4096 + 8] ^= 1;
      Files.write(snapshot.getFile(), intact);
      try (SnapshotStore reopened = openStore("owner")) {
        Files.write(snapshot.getFile(), damaged);
        var result = selectTitles(reopened.listSnapshots().getFirst()).result();
        if (result.failure() == null) {
          assertThat(result.rows().stream().map(row -> row.get(1)))
              .containsExactlyInAnyOrderElementsOf(expectedTitles);
        } else {
          failureCount++;
        }
        assertThat(reopened.findIntactSnapshot(snapshot.getId(), false)).isNull();
      }
    }
    assertThat(failureCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void subqueryReturnsNoRowOfADamagedFileOfRevision0(boolean isDamagedBeforeTheUpgrade)
      throws Exception {
    Goal values = Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0);
    SnapshotEvaluationTest.copyFileOfRevision0(directory.resolve("owner"));
    store = openStore("owner");
    if (!isDamagedBeforeTheUpgrade) {
      assertThat(evaluateGoal(store.listSnapshots().getFirst(), values).result().rows())
          .isNotEmpty();
      store.close();
      store = openStore("owner");
    }
    Snapshot snapshot = store.listSnapshots().getFirst();
    replaceText(snapshot.getFile(), "1790", "1970");

    assertThat(evaluateGoal(snapshot, values).result().failure()).isNotNull();
    assertThat(store.findIntactSnapshot(snapshot.getId(), false)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM vocabulary0 WHERE word = 'aabc'",
        "INSERT INTO postings0 (postings0, rowid, words) VALUES ('delete', 4, 'aabc')"
      })
  void damagedWordIndexOfRevision0HidesNoRow(String damageSql) throws Exception {
    SnapshotEvaluationTest.copyFileOfRevision0(directory.resolve("owner"));
    Path file = SnapshotStore.listStoreFiles(directory.resolve("owner")).getFirst();
    try (StoreConnection connection = StoreConnection.openForWriting(file)) {
      connection.executeSql(damageSql);
      connection.executeSql("COMMIT");
    }
    store = openStore("owner");
    Snapshot snapshot = store.listSnapshots().getFirst();

    assertThat(
            Subqueries.formatRows(
                Subqueries.runTask(
                    snapshot,
                    Subqueries.createTask(
                        snapshot.getLayout(),
                        Subqueries.selectDomain(
                            0, Domain.ofPattern(new LikePattern("%abc%", false, false))),
                        Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0)))))
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void summaryOfRevision0IsServedUnlessItIsDamaged(boolean isDamaged) throws Exception {
    SnapshotEvaluationTest.copyFileOfRevision0(directory.resolve("owner"));
    Path file = SnapshotStore.listStoreFiles(directory.resolve("owner")).getFirst();
    try (StoreConnection connection = StoreConnection.openForWriting(file)) {
      SummaryProto.DataSummary.Builder summary = connection.readSummary().toProto().toBuilder();
      if (isDamaged) {
        SummaryProto.DataSummary.Filter.Builder filter = summary.getFiltersBuilder(0);
        filter.setBits(ByteString.copyFrom(new byte[filter.getBits().size()]));
      }
      connection.writeProperties(connection.readMetadata(), DataSummary.fromProto(summary.build()));
      connection.executeSql("COMMIT");
    }
    store = openStore("owner");
    Snapshot snapshot = store.listSnapshots().getFirst();

    assertThat(store.findIntactSnapshot(snapshot.getId(), false)).isSameAs(snapshot);
    assertThat(Subqueries.findSummary(snapshot) == null).isEqualTo(isDamaged);
  }

  @Test
  void subqueryDoesNotWaitForALongVerification() throws Exception {
    Goal values = Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0);
    SnapshotEvaluationTest.copyFileOfRevision0(directory.resolve("owner"));
    store = openStore("owner");
    Snapshot snapshot = store.listSnapshots().getFirst();
    // Opening a named pipe blocks the verification until it has a writer.
    Files.delete(snapshot.getFile());
    assertThat(new ProcessBuilder("mkfifo", snapshot.getFile().toString()).start().waitFor())
        .isZero();
    assertThat(evaluateGoal(snapshot, values).result().failure()).isNotNull();

    CompletableFuture<SubqueryEvaluator.Completion> completion = new CompletableFuture<>();
    snapshot.submitBatch(
        List.of(Subqueries.createTask(snapshot.getLayout(), Subqueries.selectAll(), values)),
        completions -> completion.complete(completions.getFirst()));
    boolean isDoneAtOnce = completion.isDone();
    Files.write(snapshot.getFile(), new byte[0]);

    assertThat(isDoneAtOnce).isTrue();
    assertThat(completion.join().result().failure()).isNotNull();
  }

  @Test
  void recordsWithoutAKeyAreRefusedUntilAnExportCountsThem() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory, "CREATE TABLE t (v TEXT); INSERT INTO t VALUES ('a')", "tables: all");
    Snapshot exported = exportSnapshot(catalog, null);
    Snapshot old = applyRowsOfRelease020(exported.getId(), exported.getLayout(), "a");
    Goal values = Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0);

    // The second column is the record column.
    assertThat(selectTitles(old).result().failure()).isNotNull();
    assertThat(evaluateGoal(old, values).result().rows()).hasSize(1);
    assertThat(selectTitles(exportSnapshot(catalog, old)).result().rows()).hasSize(1);

    SqliteFixture.executeSql(directory, "INSERT INTO t VALUES ('a')");
    assertThat(exportSnapshot(catalog, null).computeDeduplicatedId()).isEqualTo(old.getId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void periodColumnWithANullIsRefusedUntilAnExportReadsAllSpellings(boolean hasChanged)
      throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE t (v TEXT); INSERT INTO t VALUES ('1793'), (NULL)",
            "tables: all\ntypes: {t.v: period}");
    Snapshot exported = exportSnapshot(catalog, null);
    Snapshot old = applyRowsOfRelease020(exported.getId(), exported.getLayout(), "1793", null);
    Goal values = Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0);
    assertThat(evaluateGoal(old, values).result().failure()).isNotNull();
    assertThat(old.getSummary().mayLackPeriods(old.getLayout())).isTrue();

    if (hasChanged) {
      SqliteFixture.executeSql(directory, "UPDATE t SET v = 'um 1790' WHERE v IS NULL");
    }
    Snapshot current = exportSnapshot(catalog, old);

    assertThat(evaluateGoal(current, values).result().rows().toString())
        .contains(hasChanged ? "1790" : "1793");
    assertThat(current.getSummary().mayLackPeriods(current.getLayout())).isFalse();
  }

  @Test
  void diffIsNotAppliedToADamagedBase() throws Exception {
    Catalog catalog = createLargeCatalog(100);
    Snapshot first = exportSnapshot(catalog, null);
    SqliteFixture.executeSql(directory, "INSERT INTO letter VALUES (0, 'A letter more')");
    long secondId = exportSnapshot(catalog, first).getId();
    Path diff = Files.copy(store.findDiffFile(secondId), directory.resolve("diff"));
    store.deleteSnapshot(secondId);
    replaceText(first.getFile(), " letter ", " better ");

    assertThatThrownBy(() -> store.applyDiff(diff, SnapshotProgress.IGNORED))
        .hasMessageContaining("checksum");
  }

  @Test
  void exportReplacesAFileOfRevision0() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory, SnapshotEvaluationTest.LONG_TEXTS_SQL, "tables: all");
    SnapshotEvaluationTest.copyFileOfRevision0(directory.resolve("owner"));
    store = openStore("owner");
    Snapshot old = store.listSnapshots().getFirst();
    replaceText(old.getFile(), "1790", "1970");

    Snapshot replacement = exportSnapshot(catalog, old);

    assertThat(replacement.getId()).isEqualTo(old.getId());
    assertThat(
            Files.readString(replacement.getFile(), StandardCharsets.ISO_8859_1).contains("1970"))
        .isFalse();
  }

  @Test
  void failedExportKeepsTheSnapshotAndLeavesNoFile() throws Exception {
    Catalog catalog = SqliteFixture.createCatalog(directory, LETTERS_SQL, "tables: all");
    Snapshot first = exportSnapshot(catalog, null);
    SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id = 2");
    assertThatThrownBy(
            () ->
                store.exportSnapshot(
                    catalog,
                    first,
                    (_, _, _) -> {
                      throw new IllegalStateException("failed while indexing");
                    }))
        .hasMessage("failed while indexing");
    Files.delete(directory.resolve("catalog.db"));
    assertThatThrownBy(() -> exportSnapshot(catalog, first))
        .hasMessageContaining("Cannot read the database");
    assertThat(directory.resolve("owner").toFile().list()).hasSize(1);
    assertThat(readTitles(first)).containsExactlyInAnyOrder("To Goethe", "To Schiller");
  }

  @Test
  void unchangedFileIsNotReadAgainButItsViewsAre() throws Exception {
    SqliteFixture.assumeWatchable(directory);
    Catalog catalog = createLargeCatalog(3000);
    Snapshot first = exportSnapshot(catalog, null);
    AtomicBoolean hasReadRows = new AtomicBoolean(true);
    // A file has a stable version only once its last write is some milliseconds old.
    for (Deadline deadline = Deadline.afterMillis(10_000); hasReadRows.getAndSet(false); ) {
      assertThat(deadline.isExpired()).isFalse();
      assertThat(store.exportSnapshot(catalog, first, (_, _, _) -> hasReadRows.set(true)))
          .isSameAs(first);
    }
    Catalog withView =
        SqliteFixture.openCatalog(
            directory, "tables: all\nviews: {v: SELECT random() AS n}\ntypes: {v.n: integer}");
    Snapshot second = exportSnapshot(withView, first);
    Snapshot third = exportSnapshot(withView, second);
    assertThat(third.getId()).isNotEqualTo(second.getId());
    assertThat(third.getRowCount()).isEqualTo(3001);
  }

  @Test
  void exportReplacesADamagedFile() throws Exception {
    Catalog catalog = SqliteFixture.createCatalog(directory, LETTERS_SQL, "tables: all");
    Snapshot first = exportSnapshot(catalog, null);
    Files.delete(first.getFile());
    Snapshot second = exportSnapshot(catalog, first);
    assertThat(second.getId()).isEqualTo(first.getId());
    assertThat(readTitles(second)).containsExactlyInAnyOrder("To Goethe", "To Schiller");

    Files.writeString(second.getFile(), "not a database".repeat(1000));
    SqliteFixture.executeSql(directory, "DELETE FROM letter WHERE id = 2");
    assertThat(readTitles(exportSnapshot(catalog, second))).containsExactly("To Goethe");
  }

  @ParameterizedTest
  @ValueSource(strings = {"WAL", "DELETE"})
  void exportReadsOneCommittedState(String journalMode) throws Exception {
    Catalog catalog = createLargeCatalog(5000);
    SqliteFixture.executeSql(directory, "PRAGMA journal_mode = " + journalMode);
    AtomicBoolean hasWritten = new AtomicBoolean();
    Snapshot snapshot =
        store.exportSnapshot(
            catalog,
            null,
            (_, _, _) -> {
              try {
                if (!hasWritten.getAndSet(true)) {
                  SqliteFixture.executeSql(
                      directory, "UPDATE letter SET title = 'both' WHERE id IN (1, 5000)");
                }
              } catch (SQLException e) {
                throw new AssertionError("the export blocked the first write", e);
              }
            });
    assertThat(Collections.frequency(readTitles(snapshot), "both")).isIn(0, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"WAL", "DELETE"})
  void exportEndsAlthoughEachAttemptOverlapsAWriter(String journalMode) throws Exception {
    Catalog catalog = createLargeCatalog(5000);
    SqliteFixture.executeSql(directory, "PRAGMA journal_mode = " + journalMode);
    Snapshot snapshot =
        store.exportSnapshot(
            catalog,
            null,
            (phase, rowCount, _) -> {
              if (phase == SnapshotProgress.Phase.EXPORTING && rowCount / 1000 == 3) {
                try (Connection writer = SqliteFixture.openWriter(directory)) {
                  Jdbc.executeSql(writer, "PRAGMA busy_timeout = 0");
                  Jdbc.executeSql(
                      writer,
                      "UPDATE letter SET title = (SELECT hex(randomblob(8))) WHERE id IN (1, 5000)");
                } catch (SQLException e) {
                  assertThat(e.getMessage()).contains("SQLITE_BUSY");
                }
              }
            });
    assertThat(snapshot.getRowCount()).isEqualTo(5000);
    assertThat(Set.copyOf(readTitles(snapshot)).size()).isEqualTo(4999);
  }

  /** With a lock, the export would block the writer for 4 checks of 1.2 s each. */
  @Test
  void slowExportEndsBesideAWriterWithARollbackJournal() throws Exception {
    checkExportBesideAWriter(createLargeCatalog(5000));
  }

  @Test
  @ExpectedToFail("without a copy, the export needs a lock for longer than a writer may wait")
  void slowExportEndsBesideAWriterWithoutRoomForACopy() throws Exception {
    Catalog catalog = createLargeCatalog(5000);
    // SQLite ignores the sparse range after its last page.
    try (RandomAccessFile file =
        new RandomAccessFile(Catalog.resolveFile(catalog.getConfig()).toFile(), "rw")) {
      file.setLength(Files.getFileStore(directory).getTotalSpace());
    }
    checkExportBesideAWriter(catalog);
  }

  private void checkExportBesideAWriter(Catalog catalog) throws Exception {
    String update =
        "PRAGMA busy_timeout = 60000; UPDATE letter SET title = (SELECT hex(randomblob(8))) WHERE id IN (1, 5000)";
    SqliteFixture.executeSql(directory, update);
    List<Future<?>> writes = new ArrayList<>();
    Snapshot snapshot;
    try (ExecutorService writer = Executors.newSingleThreadExecutor()) {
      snapshot =
          store.exportSnapshot(
              catalog,
              null,
              (phase, _, _) -> {
                if (phase != SnapshotProgress.Phase.EXPORTING) {
                  return;
                }
                if (writes.isEmpty() || writes.getLast().isDone()) {
                  writes.add(
                      writer.submit(
                          () -> {
                            SqliteFixture.executeSql(directory, update);
                            return null;
                          }));
                }
                Deadline deadline = Deadline.afterMillis(1200);
                waitUntil(
                    "the write has ended", () -> writes.getLast().isDone() || deadline.isExpired());
              });
    }
    assertThat(writes).extracting(Future::state).containsOnly(Future.State.SUCCESS);
    assertThat(snapshot.getRowCount()).isEqualTo(5000);
    assertThat(Set.copyOf(readTitles(snapshot))).hasSize(4999);
    try (Stream<Path> files = Files.list(directory.resolve("owner"))) {
      assertThat(files).containsExactly(snapshot.getFile());
    }
  }

  /** Each title ends with a marker of 12 characters that no other has. */
  private Catalog createLargeCatalog(int rowCount) throws Exception {
    return SqliteFixture.createCatalog(
        directory,
        """
        CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
        INSERT INTO letter SELECT i, printf('%%d letter %%08xzq%%010d', i * 7919 %% 1000, i * 2654435761 %% 4294967296, i) FROM n;
        """
            .formatted(rowCount),
        "tables: all");
  }

  private static void replaceText(Path file, String text, String replacement) throws IOException {
    String content = Files.readString(file, StandardCharsets.ISO_8859_1);
    Files.writeString(file, content.replace(text, replacement), StandardCharsets.ISO_8859_1);
  }

  private Set<String> findMarkers() throws IOException {
    Set<String> markers = new HashSet<>();
    for (File file : directory.resolve("owner").toFile().listFiles()) {
      Pattern.compile("zq\\d{10}")
          .matcher(Files.readString(file.toPath(), StandardCharsets.ISO_8859_1))
          .results()
          .forEach(match -> markers.add(match.group()));
    }
    return markers;
  }

  private SnapshotStore openStore(String name) throws IOException {
    return new SnapshotStore(directory.resolve(name), new EvaluatorCounters());
  }

  private Snapshot exportSnapshot(Catalog catalog, Snapshot base) throws IOException {
    return store.exportSnapshot(catalog, base, SnapshotProgress.IGNORED);
  }

  private static List<Object> readTitles(Snapshot snapshot) {
    SubqueryEvaluator.Completion completion = selectTitles(snapshot);
    assertThat(completion.stateId()).isEqualTo(snapshot.getId());
    return completion.result().rows().stream().map(row -> row.get(1)).toList();
  }

  private static SubqueryEvaluator.Completion selectTitles(Snapshot snapshot) {
    return evaluateGoal(
        snapshot, Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0, 1)), 0, 1));
  }

  /** Replaces the stored snapshot by one from a diff without ordinals and later fields. */
  private Snapshot applyRowsOfRelease020(long snapshotId, Layout layout, String... values)
      throws IOException {
    Path file = directory.resolve("diff");
    try (DiffWriter diff = new DiffWriter(file)) {
      for (String value : values) {
        diff.insertRow(PackedValues.packRow(new Row(new Object[] {value})));
      }
      diff.finishTable();
      diff.writeFooter(
          DiffFile.NO_BASE,
          snapshotId,
          layout,
          /* keepsEqualRows= */ false,
          /* periodRevision= */ 0);
    }
    store.deleteSnapshot(snapshotId);
    return store.applyDiff(file, SnapshotProgress.IGNORED);
  }

  private static SubqueryEvaluator.Completion evaluateGoal(Snapshot snapshot, Goal goal) {
    CompletableFuture<SubqueryEvaluator.Completion> completion = new CompletableFuture<>();
    snapshot.submitBatch(
        List.of(Subqueries.createTask(snapshot.getLayout(), Subqueries.selectAll(), goal)),
        completions -> completion.complete(completions.getFirst()));
    return completion.orTimeout(Subqueries.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
  }
}
