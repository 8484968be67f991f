package org.peerquery.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.Publishing;

/**
 * Runs a random history of a member with views. Then its record, the only state file that decides
 * on columns, is replaced by each earlier one and by none. No start may publish a column that the
 * intact record refused, and none may withdraw a column.
 */
final class RandomRestoreTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 15);
  private static final int STEP_COUNT = 10;
  private static final List<String> VIEW_SQLS =
      List.of(
          "SELECT * FROM a",
          "SELECT p FROM a",
          "SELECT * FROM a, b",
          "SELECT * FROM a UNION SELECT * FROM b",
          "SELECT * FROM b ORDER BY 2 LIMIT 1",
          "SELECT q FROM (SELECT * FROM b, a)",
          "SELECT p, (SELECT q FROM b) AS q FROM a",
          "SELECT p FROM a WHERE EXISTS (SELECT 1 FROM b WHERE q = 'public')");

  @TempDir Path scratchDirectory;

  @TestFactory
  Stream<DynamicTest> restoredRecordPublishesNoRefusedColumn() {
    return IntStream.range(0, SEED_COUNT)
        .mapToObj(seed -> dynamicTest("seed " + seed, () -> checkHistory(seed)));
  }

  private void checkHistory(int seed) throws Exception {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    Path directory = Files.createDirectory(scratchDirectory.resolve("member" + seed));
    SqliteFixture.executeSql(
        directory, "CREATE TABLE a (p TEXT, q TEXT); CREATE TABLE b (r TEXT, s TEXT)");
    Member member = new Member(directory);
    List<Optional<String>> records = new ArrayList<>(List.of(Optional.empty()));
    for (int step = 0; step < STEP_COUNT; step++) {
      member.runRandomStep(random);
      if (!records.contains(member.readRecord())) {
        records.add(member.readRecord());
      }
      // Later steps continue from a restored record.
      if (random.nextInt(5) == 0) {
        member.writeRecord(pick(random, records));
      }
    }
    member.saveLayout(member.startCatalog());
    List<String> publishedNames = member.listPublishedNames();
    List<Layout> savedLayouts = List.copyOf(member.savedLayouts);
    for (Optional<String> record : records) {
      member.savedLayouts.clear();
      // The registry may have compacted all earlier layouts.
      member.savedLayouts.addAll(random.nextBoolean() ? savedLayouts : savedLayouts.subList(0, 1));
      member.writeRecord(record);
      for (int start = 0; start < 2; start++) {
        member.saveLayout(member.startCatalog());
        assertThat(member.listPublishedNames())
            .as("%s, then %s", member.steps, record)
            .isEqualTo(publishedNames);
      }
    }
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static final class Member {
    private final Path directory;
    private final Path recordFile;
    private final Map<String, String> viewSqls = new TreeMap<>();
    private final List<String> steps = new ArrayList<>();

    /** The newest first. */
    private final List<Layout> savedLayouts = new ArrayList<>();

    Member(Path directory) {
      this.directory = directory;
      recordFile = new StateDirectory(directory).getAcceptedLayoutFile().path();
    }

    /** Changes the stopped member's database or peer.yaml, starts it, and may run a command. */
    void runRandomStep(Random random) throws IOException {
      String viewName = pick(random, List.of("v", "w"));
      int kind = viewSqls.isEmpty() ? 0 : random.nextInt(10);
      if (kind < 3) {
        viewSqls.put(viewName, pick(random, VIEW_SQLS));
      } else if (kind == 3 && viewSqls.containsKey(viewName)) {
        viewSqls.put(viewName.equals("v") ? "w" : "v", viewSqls.remove(viewName));
      } else {
        alterTable(random);
      }
      steps.add(viewSqls.toString());
      Catalog catalog = startCatalog();
      if (random.nextInt(8) == 0) {
        steps.add("accept " + catalog.acceptLayout());
      } else if (random.nextInt(3) == 0
          && catalog.getSchema().omissions().problems().stream()
              .anyMatch(problem -> problem.endsWith("accept-layout " + viewName + "`."))) {
        steps.add("accept view " + catalog.acceptView(viewName));
      }
      saveLayout(catalog);
    }

    private void alterTable(Random random) {
      String sql =
          pick(random, List.of("ALTER TABLE %s DROP %s", "ALTER TABLE %s ADD %s TEXT"))
              .formatted(pick(random, List.of("a", "b")), pick(random, List.of("q", "s", "x")));
      try {
        SqliteFixture.executeSql(directory, sql);
        steps.add(sql);
      } catch (SQLException invalidChange) {
        alterTable(random);
      }
    }

    Catalog startCatalog() throws IOException {
      StringBuilder peerYaml = new StringBuilder("tables: [a]\nviews:\n");
      viewSqls.forEach((name, sql) -> peerYaml.append("  %s: %s\n".formatted(name, sql)));
      LayoutSource source =
          new LayoutSource(
              new StateDirectory(directory),
              Files.writeString(directory.resolve("peer.yaml"), peerYaml),
              Publishing.DEFAULT);
      source
          .restrictCatalog(
              LayoutSourceTest.createRegistry(savedLayouts.toArray(Layout[]::new)),
              "jena",
              Deadline.afterMillis(60_000))
          .join();
      return source.getCatalog();
    }

    void saveLayout(Catalog catalog) {
      savedLayouts.addFirst(catalog.getLayout());
    }

    List<String> listPublishedNames() {
      return LayoutSourceTest.listNames(savedLayouts.getFirst());
    }

    Optional<String> readRecord() throws IOException {
      return Optional.of(Files.readString(recordFile));
    }

    void writeRecord(Optional<String> record) throws IOException {
      steps.add("restore");
      Files.delete(recordFile);
      if (record.isPresent()) {
        Files.writeString(recordFile, record.get());
      }
    }
  }
}
