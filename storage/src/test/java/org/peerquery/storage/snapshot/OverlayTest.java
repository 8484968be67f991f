package org.peerquery.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Selection;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.Subqueries;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.sqlite.PageChecksums;
import org.peerquery.storage.connector.sqlite.PageFile;
import org.peerquery.storage.scheduler.EvaluatorCounters;

/** Snapshots after small changes, which share a base file. */
class OverlayTest {
  private static final int ROW_COUNT = 6_000;

  /** Neighboring titles differ in their last character, so a word index has some as keys. */
  private static final Pattern TITLE_PATTERN = Pattern.compile("zq\\d{10}");

  @TempDir Path directory;
  private Catalog catalog;
  private SnapshotStore store;
  private Snapshot first;
  private final Map<Long, Set<String>> titlesById = new HashMap<>();

  @BeforeEach
  void publishFirstSnapshot() throws Exception {
    catalog =
        SqliteFixture.createCatalog(
            directory,
            "CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, note TEXT);"
                + formatInsert(1, ROW_COUNT),
            "tables: all");
    openStore();
    first = publishChange(null, "");
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void changeOfOneRowWritesFewPages() throws Exception {
    Snapshot second = publishChange(first, "UPDATE letter SET title = 'changed' WHERE id = 77");
    Object fileKey = Files.getAttribute(first.getFile(), "fileKey");

    try (PageFile pages = PageFile.openFile(second.getFile())) {
      assertThat(pages.getOverlayPages().cardinality()).isBetween(1, pages.getPageCount() / 8);
    }
    store.deleteSnapshot(first.getId());
    assertThat(second.isOverlay()).isFalse();
    assertThat(Files.getAttribute(second.getFile(), "fileKey")).isEqualTo(fileKey);
    checkSnapshots();
  }

  @Test
  void randomPublishesAndDeletionsKeepExactlyTheRemainingRows() throws Exception {
    Random random = new Random(1);
    int overlayCount = 0;
    for (int step = 0; step < 40; step++) {
      List<Long> ids = titlesById.keySet().stream().sorted().toList();
      long id = ids.get(random.nextInt(ids.size()));
      if (ids.size() > 1 && (ids.size() > 3 || random.nextInt(3) == 0)) {
        store.deleteSnapshot(id);
        titlesById.remove(id);
      } else {
        int start = random.nextInt(ROW_COUNT);
        String sql =
            "DELETE FROM letter WHERE id BETWEEN %d AND %d;".formatted(start, start + 2)
                + formatInsert(ROW_COUNT + 10 * step + 1, ROW_COUNT + 10 * step + 3);
        overlayCount += publishChange(store.findSnapshot(id), sql).isOverlay() ? 1 : 0;
      }
      if (random.nextInt(5) == 0) {
        store.close();
        openStore();
      }
      checkSnapshots();
      checkErasure();
    }
    assertThat(overlayCount).isGreaterThan(10);
  }

  @Test
  void frequentPublishesDoNotDelayTheErasure() throws Exception {
    List<Snapshot> retained = new ArrayList<>(List.of(first));
    for (int step = 1; step <= 8; step++) {
      String sql = "UPDATE letter SET title = 'changed " + step + "' WHERE id = " + 700 * step;
      retained.add(publishChange(retained.getLast(), sql));
      if (retained.size() > 3) {
        long oldestId = retained.removeFirst().getId();
        store.deleteSnapshot(oldestId);
        titlesById.remove(oldestId);
        assertThat(retained).anyMatch(snapshot -> !snapshot.isOverlay());
        checkErasure();
      }
    }
    checkSnapshots();
  }

  @Test
  void laterOverlayWithoutAChangeDoesNotBlockItsMerge() throws Exception {
    Snapshot uncommitted = publishChange(first, "UPDATE letter SET note = '' WHERE id = 3000");
    publishChange(
        first,
        "UPDATE letter SET note = printf('%.*c', id * 31 % 200, '-') WHERE id = 3000; DELETE FROM letter WHERE id = 9");

    store.deleteSnapshot(first.getId());

    assertThat(uncommitted.isOverlay()).isFalse();
    checkSnapshots();
  }

  @Test
  void separatorKeyOfAWithdrawnWordIsReplacedInPlace() throws Exception {
    String segmentSql = "SELECT max(segid) FROM postings0_idx";
    String key;
    long segmentId;
    try (StoreConnection connection = first.openConnection()) {
      segmentId = connection.queryNumber(segmentSql);
      byte[] term =
          connection.queryBytes(
              "SELECT substr(max(term), 3) FROM postings0_idx WHERE length(term) = ?", 14L);
      key = new String(term, StandardCharsets.UTF_8);
    }
    Snapshot second = publishChange(first, "DELETE FROM letter WHERE title = '" + key + "'");
    assertThat(second.getRowCount()).isEqualTo(ROW_COUNT - 1);
    store.deleteSnapshot(first.getId());
    titlesById.remove(first.getId());

    checkErasure();
    checkSnapshots();
    try (StoreConnection connection = second.openConnection()) {
      assertThat(connection.queryNumber(segmentSql)).isEqualTo(segmentId);
    }
    for (String title : titlesById.get(second.getId())) {
      if (title.startsWith(key.substring(0, 10))) {
        Domain word = Domain.ofPattern(WordPattern.parsePattern(title, false));
        assertThat(readTitles(second, Subqueries.selectDomain(0, word))).containsExactly(title);
      }
    }
  }

  @Test
  void mergeThatACrashInterruptedIsRepeated() throws Exception {
    Snapshot second = publishChange(first, formatInsert(ROW_COUNT + 1, ROW_COUNT + 9));
    Snapshot third = publishChange(second, "DELETE FROM letter WHERE id < 5");
    store.close();
    Files.delete(first.getFile());
    titlesById.remove(first.getId());
    // A torn write leaves anything in the changed pages and in the trailer.
    try (PageFile pages = PageFile.openFile(second.getFile());
        RandomAccessFile base = new RandomAccessFile(second.getBaseFile().toFile(), "rw")) {
      BitSet changed = pages.findChangedPages();
      for (int index : changed.stream().toArray()) {
        base.seek((long) index * PageChecksums.PAGE_BYTES);
        base.write(new byte[index % PageChecksums.PAGE_BYTES]);
      }
      base.setLength((long) pages.getPageCount() * PageChecksums.PAGE_BYTES);
    }

    openStore();
    checkSnapshots();
    assertThat(store.mergeOverlays()).isFalse();
    assertThat(store.findSnapshot(second.getId()).isOverlay()).isFalse();
    assertThat(store.findSnapshot(third.getId()).isOverlay()).isTrue();
    checkSnapshots();
  }

  @Test
  void mergeWaitsForAReaderOfTheDeletedSnapshot() throws Exception {
    Snapshot second = publishChange(first, "DELETE FROM letter WHERE id = 5");

    try (StoreConnection reader = first.openConnection()) {
      store.deleteSnapshot(first.getId());
      assertThat(store.mergeOverlays()).isTrue();
      assertThat(reader.queryNumber("SELECT count(*) FROM t0")).isEqualTo(ROW_COUNT);
    }
    assertThat(store.mergeOverlays()).isFalse();
    assertThat(second.isOverlay()).isFalse();
  }

  @Test
  void mergeLeavesAHardLinkOfABackupUnchanged() throws Exception {
    Path backup = Files.createLink(directory.resolve("backup"), first.getFile());
    byte[] content = Files.readAllBytes(backup);
    publishChange(first, "DELETE FROM letter WHERE id = 5");

    store.deleteSnapshot(first.getId());
    titlesById.remove(first.getId());

    assertThat(backup).hasBinaryContent(content);
    checkSnapshots();
    checkErasure();
  }

  @Test
  void overlayThatDoesNotFitLeavesNoFile() throws Exception {
    Snapshot second =
        publishChange(first, "INSERT INTO letter VALUES (0, 'long', printf('%.*c', 30000, 'x'))");
    Path diff = Files.copy(store.findDiffFile(second.getId()), directory.resolve("diff"));
    assertThat(second.isOverlay()).isTrue();
    store.deleteSnapshot(second.getId());

    assertThatThrownBy(() -> store.applyDiff(diff, SnapshotProgress.IGNORED, first.getByteCount()))
        .isInstanceOf(PeerQueryException.class)
        .hasMessageContaining("does not fit");
    assertThat(SnapshotStore.listStoreFiles(store.getDirectory())).containsExactly(first.getFile());
    checkSnapshots();
  }

  @Test
  void overlayWithoutItsBaseFileIsDiscarded() throws Exception {
    Snapshot second = publishChange(first, "DELETE FROM letter WHERE id = 5");

    Files.delete(second.getBaseFile());

    assertThat(store.findIntactSnapshot(second.getId(), true)).isNull();
    checkSnapshots();
  }

  @Test
  void replacementOfAnOverlayThatDidNotOpenDeletesItsBaseFile() throws Exception {
    Snapshot second = publishChange(first, "DELETE FROM letter WHERE id = 5");
    Path baseFile = second.getBaseFile();
    store.close();
    Files.writeString(second.getFile(), "damaged");
    openStore();
    assertThat(baseFile).exists();

    assertThat(publishChange(null, "").getId()).isEqualTo(second.getId());

    assertThat(baseFile).doesNotExist();
  }

  private static String formatInsert(int firstId, int lastId) {
    return "WITH RECURSIVE n(i) AS (SELECT "
        + firstId
        + " UNION ALL SELECT i + 1 FROM n WHERE i < "
        + lastId
        + ") INSERT INTO letter SELECT i, printf('zq%010d', i), printf('%.*c', i * 31 % 200, '-') FROM n";
  }

  private void openStore() throws IOException {
    store = new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters());
  }

  private Snapshot publishChange(Snapshot base, String sql) throws Exception {
    SqliteFixture.executeSql(directory, sql);
    Snapshot snapshot = store.exportSnapshot(catalog, base, SnapshotProgress.IGNORED);
    try (Connection connection = SqliteFixture.openWriter(directory)) {
      titlesById.put(
          snapshot.getId(), Set.copyOf(Jdbc.queryColumn(connection, "SELECT title FROM letter")));
    }
    return snapshot;
  }

  private void checkSnapshots() throws Exception {
    for (Snapshot snapshot : store.listSnapshots()) {
      assertThat(snapshot.verifyFile()).isTrue();
      assertThat(
              readTitles(snapshot, Subqueries.selectAll()).equals(titlesById.get(snapshot.getId())))
          .isTrue();
      try (StoreConnection connection = snapshot.openConnection()) {
        assertThat(
                connection.queryNumber(
                    "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check <> 'ok'"))
            .isZero();
      }
    }
  }

  /** Checks that the files have no title that all snapshots lack. */
  private void checkErasure() throws IOException {
    Set<String> stored = new HashSet<>();
    for (Path file : SnapshotStore.listStoreFiles(store.getDirectory())) {
      TITLE_PATTERN
          .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
          .results()
          .forEach(match -> stored.add(match.group()));
    }
    titlesById.values().forEach(stored::removeAll);
    assertThat(stored).isEmpty();
  }

  private static Set<Object> readTitles(Snapshot snapshot, Selection selection) {
    var goal = Subqueries.createGoal(List.of(Subqueries.createAtom(0, Subqueries.UNUSED, 0)), 0);
    var result =
        Subqueries.runTask(snapshot, Subqueries.createTask(snapshot.getLayout(), selection, goal));
    assertThat(result.failure()).isNull();
    return new HashSet<>(result.rows().stream().map(row -> row.get(0)).toList());
  }
}
