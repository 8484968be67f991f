package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Table;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

/**
 * Alters the tables of random views. Each column that stays published must keep its values. Every
 * stored cell is distinct, so a column that reads another one fails.
 */
public final class RandomViews {
  public static final String TABLES_SQL =
      """
      CREATE TABLE a (p TEXT, q TEXT); INSERT INTO a VALUES ('ap1', 'aq2'), ('ap2', 'aq1');
      CREATE TABLE b (r TEXT, s TEXT); INSERT INTO b VALUES ('br1', 'bs2'), ('br2', 'bs1')
      """;
  private static final int VIEW_COUNT = 12;
  private static final int CHANGE_COUNT = 4;

  /** Runs a statement with all privileges. */
  public interface SqlRunner {
    void executeSql(String sql) throws SQLException;
  }

  private final Random random;
  private final DatabaseServer.@Nullable Engine engine;

  /** {@code engine} is null for SQLite. */
  public RandomViews(int seed, DatabaseServer.@Nullable Engine engine) {
    this.random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.engine = engine;
  }

  /**
   * Returns how often a view was still published after a change.
   *
   * @param databaseYaml the settings of a database with {@link #TABLES_SQL}
   */
  public int checkViews(Path directory, String databaseYaml, SqlRunner runner)
      throws IOException, SQLException {
    runner.executeSql("CREATE VIEW w AS SELECT * FROM b, a");
    StringBuilder peerYaml = new StringBuilder("tables: [w]\nviews:\n");
    for (int index = 0; index < VIEW_COUNT; index++) {
      peerYaml.append("  v%d: %s\n".formatted(index, drawSelect(2)));
    }
    Catalog catalog =
        Catalog.openForServing(
            PeerConfig.loadFile(
                Files.writeString(directory.resolve("peer.yaml"), databaseYaml + peerYaml)),
            new Catalog.Acceptance(null, _ -> {}));
    // An invalid view is withheld, and counts as new if a change makes it valid.
    Set<String> validNames = catalog.getAcceptedLayout().tables().keySet();
    Map<String, Set<Object>> acceptedValues = readValues(catalog, validNames);
    Set<String> changedColumns = new HashSet<>();
    int publishedCount = 0;
    for (int step = 0; step < CHANGE_COUNT; step++) {
      String table = pick("a", "b");
      String column = pick("p", "q", "r", "s", "x", "y");
      // A column that is dropped and added again keeps its acceptance.
      if (!changedColumns.add(table + column)) {
        continue;
      }
      String changeSql = drawChange().formatted(table, column);
      try {
        runner.executeSql(changeSql);
      } catch (SQLException invalidChange) {
        continue;
      }
      peerYaml.append(changeSql).append(System.lineSeparator());
      assertThat(acceptedValues)
          .as(peerYaml.toString())
          .containsAllEntriesOf(readValues(catalog, validNames));
      publishedCount += catalog.getLayout().tables().size();
    }
    return publishedCount;
  }

  private static Map<String, Set<Object>> readValues(Catalog catalog, Set<String> names) {
    Map<String, Set<Object>> valuesByColumn = new HashMap<>();
    List<Table> tables = catalog.refreshLayout().tables();
    for (Table table : tables) {
      if (names.contains(table.name())) {
        catalog.scanTable(
            tables.indexOf(table),
            row -> {
              for (int index = 0; index < row.size(); index++) {
                valuesByColumn
                    .computeIfAbsent(
                        table.name() + "." + table.columns().get(index).name(),
                        _ -> new HashSet<>())
                    .add(row.get(index));
              }
            });
      }
    }
    return valuesByColumn;
  }

  private String drawChange() {
    boolean isPostgres = engine == DatabaseServer.Engine.POSTGRESQL;
    if (random.nextInt(3) == 0) {
      return "ALTER TABLE %s DROP %s" + (isPostgres ? " CASCADE" : "");
    }
    return "ALTER TABLE %s ADD %s VARCHAR(9) DEFAULT 'private'"
        + (engine == null || isPostgres ? "" : pick("", " FIRST"));
  }

  private String drawSelect(int depth) {
    String items = drawItems();
    String suffix =
        switch (random.nextInt(9)) {
          case 0 -> " UNION SELECT " + pick(items, drawItems()) + " FROM " + drawTables();
          case 1 -> " ORDER BY " + pick("1", "2", "3", "(2)", drawColumn()) + " LIMIT 1";
          case 2 -> " WHERE EXISTS (SELECT 1 FROM b WHERE " + drawColumn() + " LIKE '%1')";
          case 3 -> " WHERE " + pick("", "a.", "b.") + drawColumn() + " LIKE '%1'";
          default -> "";
        };
    return switch (depth == 0 ? 3 : random.nextInt(8)) {
      case 0, 1 ->
          "SELECT %s FROM (%s) AS %s%s"
              .formatted(items, drawSelect(depth - 1), pick("a", "d"), suffix);
      case 2 ->
          "SELECT %s FROM (WITH c%s AS (%s) SELECT * FROM c) AS d%s"
              .formatted(items, pick("", " (q, p)"), drawSelect(depth - 1), suffix);
      default -> "SELECT " + items + " FROM " + drawTables() + suffix;
    };
  }

  private String drawItems() {
    String column = drawColumn();
    return switch (random.nextInt(9)) {
      case 0, 1 -> "*";
      case 2 -> pick("a.*", "b.*");
      case 3 -> column;
      case 4 -> pick("a.", "b.") + column;
      case 5 -> pick("a.*, b.", "b.*, a.") + column + " AS " + pick("x", drawColumn());
      case 6 -> formatText(column) + " AS " + column;
      case 7 ->
          formatText("(SELECT %s FROM %s ORDER BY 1 LIMIT 1)".formatted(column, pick("a", "b")))
              + " AS m";
      default ->
          engine == DatabaseServer.Engine.POSTGRESQL
              ? formatText(pick("a", "b", "to_jsonb(a)", "a.to_jsonb", "ROW(b.*)")) + " AS m"
              : "*";
    };
  }

  private String formatText(String sql) {
    return "CAST(%s AS %s)"
        .formatted(sql, engine == DatabaseServer.Engine.POSTGRESQL ? "TEXT" : "CHAR(99)");
  }

  private String drawTables() {
    return engine == DatabaseServer.Engine.POSTGRESQL && random.nextInt(6) == 0
        ? pick("a AS a (q, p)", "(a CROSS JOIN b) AS a (s, r, q, p)")
        : pick("a", "b", "a, b", "b, a", "w", "a NATURAL JOIN b");
  }

  private String drawColumn() {
    return pick("p", "q", "r", "s");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
