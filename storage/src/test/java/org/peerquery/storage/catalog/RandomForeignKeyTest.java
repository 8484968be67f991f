package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;
import static org.peerquery.storage.Subqueries.selectValue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerquery.logic.Goal;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.DatabaseServer;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.RandomForeignKeys.ForeignKey;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;

/**
 * For random keys, collations, indexes and rows, the published join equals the engine's own after
 * each commit and in a snapshot, or the child table is withheld.
 */
final class RandomForeignKeyTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 60);
  private static final int SERVER_SEED_COUNT = SEED_COUNT / 10;
  private static final int COMMIT_COUNT = 3;

  @TempDir Path scratchDirectory;

  @Test
  void sqliteJoinsAsItsEngineDoes() throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Path directory = Files.createDirectory(scratchDirectory.resolve("seed" + seed));
      try (Connection connection = SqliteFixture.openWriter(directory)) {
        executeSql(null, connection, "PRAGMA synchronous = OFF");
        checkSeed(null, seed, directory, connection, "");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Engine.class)
  void serverJoinsAsItsEngineDoes(Engine engine) throws Exception {
    try (DatabaseServer server = DatabaseServer.startServer(engine)) {
      for (int seed = 0; seed < SERVER_SEED_COUNT; seed++) {
        Path directory = Files.createDirectory(scratchDirectory.resolve("seed" + seed));
        String settings = server.createDatabase("seed" + seed, "SELECT 1");
        try (Connection connection = server.openConnection("seed" + seed)) {
          checkSeed(engine, seed, directory, connection, settings);
        }
      }
    }
  }

  private static void checkSeed(
      @Nullable Engine engine, int seed, Path directory, Connection connection, String settings)
      throws Exception {
    RandomForeignKeys database = new RandomForeignKeys(engine, seed);
    StringBuilder script = new StringBuilder(database.formatSchemaSql());
    executeSql(engine, connection, script.toString());
    Path file =
        Files.writeString(directory.resolve("peer.yaml"), settings + database.formatSettings());
    try {
      Catalog catalog = Catalog.openForServing(PeerConfig.loadFile(file), null);
      try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
          SnapshotStore store =
              new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters())) {
        for (int commit = 0; commit <= COMMIT_COUNT; commit++) {
          String changeSql = database.drawChangeSql();
          script.append(";\n-- commit\n").append(changeSql);
          executeSql(engine, connection, changeSql);
          // A withheld table returns only after some seconds.
          boolean wasWithheld = !catalog.getSchema().omissions().problems().isEmpty();
          if (commit < COMMIT_COUNT) {
            checkJoins(database, connection, evaluator, catalog::getLayout);
          } else {
            Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
            checkJoins(database, connection, snapshot, snapshot::getLayout);
          }
          if (!wasWithheld) {
            checkWithholding(database, connection, catalog);
          }
        }
      }
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(
          "seed %d of %s:%n%s%n%s".formatted(seed, engine, script, database.formatSettings()),
          failure);
    }
  }

  private static void checkJoins(
      RandomForeignKeys database,
      Connection connection,
      SubqueryEvaluator evaluator,
      Supplier<Layout> layouts)
      throws SQLException {
    for (ForeignKey key : database.getKeys()) {
      List<String> expectedPairs = new ArrayList<>();
      for (String[] row : Jdbc.queryRows(connection, database.formatJoinSql(key))) {
        expectedPairs.add(row[0] + " " + row[1]);
      }
      List<Row> rows = readJoin(evaluator, layouts, key);
      if (rows == null) {
        continue;
      }
      List<String> pairs = rows.stream().map(row -> row.get(0) + " " + row.get(1)).toList();
      assertThat(pairs).as("%s", key).hasSameElementsAs(expectedPairs);
    }
  }

  /** Returns both ids and the code of each joined row, or null if a table is withheld. */
  private static @Nullable List<Row> readJoin(
      SubqueryEvaluator evaluator, Supplier<Layout> layouts, ForeignKey key) {
    Layout layout = layouts.get();
    ColumnId child = layout.findColumn("t" + key.child(), "code");
    ColumnId parent = layout.findColumn("t" + key.parent(), "code");
    if (child == null || parent == null) {
      return null;
    }
    int number = key.isComposite() ? 3 : UNUSED;
    Goal goal =
        createGoal(
            List.of(
                createAtom(child.tableIndex(), 0, 2, UNUSED, number),
                createAtom(parent.tableIndex(), 1, 2, number, UNUSED)),
            0,
            1,
            2);
    SubqueryResult result = runTask(evaluator, createTask(layout, selectAll(), goal));
    if (result.failure() == UnreachedReason.LAYOUT_CHANGED && !layout.equals(layouts.get())) {
      return readJoin(evaluator, layouts, key);
    }
    assertThat(result.failure()).isNull();
    for (Object code : result.rows().stream().map(row -> row.get(2)).distinct().toList()) {
      SubqueryResult lookup = runTask(evaluator, createTask(layout, selectValue(2, code), goal));
      if (lookup.failure() == UnreachedReason.LAYOUT_CHANGED && !layout.equals(layouts.get())) {
        return readJoin(evaluator, layouts, key);
      }
      assertThat(formatRows(lookup))
          .as("the lookup of %s for %s", code, key)
          .hasSameElementsAs(
              result.rows().stream()
                  .filter(row -> code.equals(row.get(2)))
                  .map(Row::toString)
                  .toList());
    }
    return result.rows();
  }

  /** Under one collation, only a parent with several spellings is a reason to withhold a table. */
  private static void checkWithholding(
      RandomForeignKeys database, Connection connection, Catalog catalog) throws SQLException {
    List<String> problems = catalog.getSchema().omissions().problems();
    assertThat(problems).allMatch(problem -> problem.contains("is withheld"));
    boolean hasSeveralSpellings = false;
    for (ForeignKey key : database.getKeys()) {
      Map<String, String> spellingsByChild = new HashMap<>();
      for (String[] row : Jdbc.queryRows(connection, database.formatJoinSql(key))) {
        hasSeveralSpellings |=
            !spellingsByChild.computeIfAbsent(row[0], _ -> row[2]).equals(row[2]);
      }
    }
    if (database.hasOneCollation() && !hasSeveralSpellings) {
      assertThat(problems).isEmpty();
    }
  }

  private static void executeSql(@Nullable Engine engine, Connection connection, String sql)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      if (engine == null) {
        statement.executeUpdate(sql);
      } else {
        statement.execute(sql);
      }
    }
  }
}
