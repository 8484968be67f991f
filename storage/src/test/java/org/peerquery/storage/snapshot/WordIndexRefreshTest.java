package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.sqlite.PageChecksums;
import org.peerquery.storage.connector.sqlite.PageFile;
import org.peerquery.storage.scheduler.EvaluatorCounters;

/** Compares refreshed word indexes with a map of the titles. Some words have doclist indexes. */
class WordIndexRefreshTest {
  private static final int ROW_COUNT = 64_000;

  /** A refresh of so many rows updates the file instead of loading it anew. */
  private static final int MAX_CHANGE_COUNT = ROW_COUNT / 55;

  private static final List<String> FREQUENT_WORDS = List.of("breif", "chronik", "weimar");
  private static final List<String> RARE_WORDS = List.of("brecht", "brief", "chor", "weigel");

  @TempDir Path directory;
  private final TreeMap<Long, String> titles = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refreshedIndexFindsExactlyTheRowsOfItsWords(int seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Long, String> initial = new TreeMap<>();
    int breifCount = 20_000 + random.nextInt(1000);
    int chronikStart = random.nextInt(30_000);
    for (long id = 1; id <= ROW_COUNT; id++) {
      initial.put(
          id,
          (id <= breifCount ? "breif" : "akte")
              + (id > chronikStart ? " chronik" : "")
              + (random.nextBoolean() ? " weimar" : "")
              + (random.nextInt(200) == 0 ? " " + RARE_WORDS.get(random.nextInt(4)) : ""));
    }
    Catalog catalog = createCatalog(initial);
    try (SnapshotStore store = openStore()) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      while (titles.values().stream().anyMatch(title -> title.contains("breif"))) {
        Map<Long, String> changes = new TreeMap<>();
        changeRows(changes, random, "breif", MAX_CHANGE_COUNT - 100);
        changeRows(changes, random, FREQUENT_WORDS.get(random.nextInt(3)), random.nextInt(80));
        changeRows(changes, random, RARE_WORDS.get(random.nextInt(4)), random.nextInt(20));
        writeTitles(changes);
        Snapshot base = snapshot;
        snapshot = store.exportSnapshot(catalog, base, SnapshotProgress.IGNORED);
        store.deleteSnapshot(base.getId());
        checkIndex(snapshot);
      }
      assertThat(
              Files.readString(snapshot.getFile(), StandardCharsets.ISO_8859_1).contains("breif"))
          .as("the file has the withdrawn word")
          .isFalse();
    }
  }

  @Test
  void indexThatAnEarlierReleaseHasRefreshedIsUnusedUntilItIsRebuilt() throws Exception {
    Catalog catalog = createCatalog(Map.of(1L, "brief weimar", 2L, "brief", 3L, "chronik"));
    Snapshot exported;
    try (SnapshotStore store = openStore()) {
      exported = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
    }
    Path copy = directory.resolve("copy");
    try (PageFile pages = PageFile.openFile(exported.getFile())) {
      pages.copyPages(copy);
    }
    try (StoreConnection connection = StoreConnection.openForWriting(copy)) {
      connection.executeSql(
          "INSERT INTO postings0 (postings0, rowid, words) SELECT 'delete', id, 'bbrief' FROM t0 WHERE c0 = 2");
      connection.writeProperties(
          exported.getMetadata().toBuilder().setFileRevision(2).build(), exported.getSummary());
      connection.executeSql("COMMIT");
    }
    PageChecksums.writeTrailer(copy, exported.getId());
    Files.write(exported.getFile(), Files.readAllBytes(copy));
    CountDownLatch rebuildStart = new CountDownLatch(1);
    var _ = WordIndexRebuilder.EXECUTOR.submit(() -> rebuildStart.await(1, TimeUnit.MINUTES));

    try (SnapshotStore store = openStore()) {
      Snapshot old = store.findSnapshot(exported.getId());
      assertThat(searchTitles(old, "brief%")).hasSize(2);

      rebuildStart.countDown();
      waitUntil("the file is rebuilt", () -> store.findSnapshot(exported.getId()) != old);
      checkIndex(store.findSnapshot(exported.getId()));
      assertThat(store.findSnapshot(exported.getId()).isOutdated()).isFalse();
    } finally {
      rebuildStart.countDown();
    }
  }

  private static List<String> searchTitles(Snapshot snapshot, String pattern) {
    return Subqueries.formatRows(
        Subqueries.runTask(
            snapshot,
            Subqueries.createTask(
                snapshot.getLayout(),
                Subqueries.selectDomain(
                    1, Domain.ofPattern(new LikePattern("%" + pattern, false, false))),
                Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0, 1)), 0, 1))));
  }

  /** Deletes the first, last or scattered rows that have {@code word}, or replaces the word. */
  private void changeRows(
      Map<Long, String> changes, SplittableRandom random, String word, int maxCount) {
    List<Long> ids = listIds(word, word);
    switch (random.nextInt(4)) {
      case 0 -> {}
      case 1 -> Collections.shuffle(ids, random);
      default -> Collections.reverse(ids);
    }
    String replacement = RARE_WORDS.get(random.nextInt(4));
    UnaryOperator<String> edit =
        random.nextInt(4) == 0 ? _ -> null : title -> title.replace(word, replacement);
    ids.stream().limit(maxCount).forEach(id -> changes.put(id, edit.apply(titles.get(id))));
  }

  private List<Long> listIds(String first, String second) {
    List<Long> ids = new ArrayList<>();
    titles.forEach(
        (id, title) -> {
          if (title.contains(first) && title.contains(second)) {
            ids.add(id);
          }
        });
    return ids;
  }

  private void checkIndex(Snapshot snapshot) throws Exception {
    try (StoreConnection connection = snapshot.openConnection()) {
      assertThat(
              connection.queryNumber(
                  "SELECT count(*) FROM pragma_integrity_check('postings0') WHERE integrity_check <> 'ok'"))
          .isZero();
      List<String> words = new ArrayList<>(FREQUENT_WORDS);
      words.addAll(RARE_WORDS);
      for (String first : words) {
        for (String second : words.subList(words.indexOf(first), words.size())) {
          List<Long> ids = new ArrayList<>();
          try (Cursor rows =
              connection.openCursor(
                  "SELECT coalesce(c0, 0) FROM postings0 LEFT JOIN t0 ON id = postings0.rowid WHERE postings0 MATCH ? ORDER BY 1",
                  "b" + first + " AND b" + second)) {
            while (rows.advanceRow()) {
              ids.add((Long) rows.readValue(0));
            }
          }
          List<Long> expected = listIds(first, second);
          assertThat(ids.equals(expected))
              .as("%s %s: %d rows for %d", first, second, ids.size(), expected.size())
              .isTrue();
        }
      }
    }
  }

  private Catalog createCatalog(Map<Long, String> initial) throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory, "CREATE TABLE item (id INTEGER PRIMARY KEY, title TEXT)", "tables: all");
    writeTitles(initial);
    return catalog;
  }

  /** A null title deletes its row. */
  private void writeTitles(Map<Long, String> changes) throws Exception {
    try (Connection connection = SqliteFixture.openWriter(directory);
        PreparedStatement replace =
            connection.prepareStatement("REPLACE INTO item VALUES (?, ?)")) {
      Jdbc.executeSql(connection, "BEGIN");
      for (Map.Entry<Long, String> change : changes.entrySet()) {
        replace.setLong(1, change.getKey());
        replace.setString(2, change.getValue());
        replace.executeUpdate();
        titles.compute(change.getKey(), (_, _) -> change.getValue());
      }
      Jdbc.executeSql(connection, "DELETE FROM item WHERE title IS NULL");
      Jdbc.executeSql(connection, "COMMIT");
    }
  }

  private SnapshotStore openStore() throws Exception {
    return new SnapshotStore(directory.resolve("owner"), new EvaluatorCounters());
  }
}
