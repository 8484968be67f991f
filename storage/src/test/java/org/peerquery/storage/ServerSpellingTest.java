package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.SchemaReader;
import org.peerquery.storage.connector.Jdbc;

/** A hierarchy with a composite text key reads each value in one spelling, with few lookups. */
class ServerSpellingTest extends ServerEngineFixture {
  private static final Pattern LOOP_COUNT =
      Pattern.compile("(?:u_pkey|using PRIMARY).*loops=(\\d+)");

  /** Only the first row of each value has the prefix {@code firstPrefix}. */
  private Catalog createHierarchy(
      String database, int valueCount, int rowsPerValue, String firstPrefix) throws Exception {
    StringJoiner rows = new StringJoiner(", ");
    for (int value = 0; value < valueCount; value++) {
      for (int number = 0; number < rowsPerValue; number++) {
        rows.add(
            "('%s%s', %s, %s)"
                .formatted(
                    number == 0 ? firstPrefix : "f",
                    value,
                    number,
                    number == 0 ? null : number - 1));
      }
    }
    String sql =
        "%s CREATE TABLE u (fonds %s, num INT, parent_num INT, PRIMARY KEY (fonds, num), FOREIGN KEY (fonds, parent_num) REFERENCES u (fonds, num)); INSERT INTO u VALUES %s; ANALYZE %s u"
            .formatted(
                isPostgres() ? "CREATE EXTENSION citext;" : "",
                isPostgres() ? "citext" : "VARCHAR(9)",
                rows,
                isPostgres() ? "" : "TABLE");
    return createCatalog(database, sql, "tables: all");
  }

  @Test
  void cachedAndUncachedValuesReadInTheFirstSpelling() throws Exception {
    int valueCount = SchemaReader.CACHED_LOOKUP_COUNT + 44;
    List<String> expectedRows = new ArrayList<>();
    for (int value = 0; value < valueCount; value++) {
      expectedRows.addAll(List.of("[F" + value + ", 0, null]", "[F" + value + ", 1, 0]"));
    }
    assertThat(SqliteFixture.scanRows(createHierarchy("many_values", valueCount, 2, "F"), 0))
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }

  @Test
  void uniqueParentNeedsNoCheckAfterACommit() throws Exception {
    String sql =
        """
        %s CREATE TABLE parent (code %2$s PRIMARY KEY); CREATE TABLE part (code %2$s, num INT, UNIQUE (num, code));
        CREATE TABLE a (code %2$s, FOREIGN KEY (code) REFERENCES parent (code));
        CREATE TABLE b (code %2$s, num INT, FOREIGN KEY (num, code) REFERENCES part (num, code))
        """
            .formatted(
                isPostgres() ? "CREATE EXTENSION citext;" : "",
                isPostgres() ? "citext" : "VARCHAR(9)");
    assertThat(createCatalog("unique_parents", sql, "tables: all").getSchema().tables())
        .hasSize(4)
        .allMatch(table -> table.spellingChecks().isEmpty());
  }

  @Test
  void scanLooksUpEachRepeatedValueOnce() throws Exception {
    assumeFalse(engine == Engine.MARIADB, "MariaDB caches subqueries itself");
    BitSet columns = new BitSet();
    columns.set(0);
    String sql =
        createHierarchy("few_values", 10, 500, "f")
            .getSchema()
            .tables()
            .getFirst()
            .formatSelect(columns);
    try (Connection connection = server.openConnection("few_values")) {
      String plan = String.join("\n", Jdbc.queryColumn(connection, "EXPLAIN ANALYZE " + sql));
      assertThat(LOOP_COUNT.matcher(plan).results().map(match -> Integer.parseInt(match.group(1))))
          .as(plan)
          .isNotEmpty()
          .allMatch(loopCount -> loopCount <= 11);
    }
  }
}
