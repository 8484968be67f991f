package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.peerquery.storage.catalog.Catalog;

class ServerHierarchyTest extends ServerEngineFixture {
  private static final String SETTINGS = "tables: [unit]\nhierarchies: {unit: parent_id}";

  /** Some parents are missing, and some form cycles. */
  @Test
  void publishesTheAncestorsOfRandomParents() throws Exception {
    int[] parents = new Random(1).ints(120, 0, 130).toArray();
    Set<List<Long>> expected = new HashSet<>();
    for (int row = 0; row < parents.length; row++) {
      int ancestor = row;
      while (ancestor < parents.length && expected.add(List.of((long) row, (long) ancestor))) {
        ancestor = parents[ancestor];
      }
    }
    String sql = formatTable(parents);
    for (Catalog catalog :
        List.of(
            createCatalog("forest", sql, SETTINGS),
            SqliteFixture.createCatalog(
                Files.createDirectory(directory.resolve("sqlite")), sql, SETTINGS))) {
      Set<List<?>> pairs = new HashSet<>();
      catalog.scanTable(1, row -> pairs.add(row.toList().subList(0, 2)));
      assertThat(pairs).isEqualTo(expected);
    }
  }

  private static String formatTable(int[] parents) {
    StringJoiner rows = new StringJoiner(", ");
    for (int row = 0; row < parents.length; row++) {
      rows.add("(" + row + ", " + parents[row] + ")");
    }
    return "CREATE TABLE unit (id INTEGER PRIMARY KEY, parent_id INTEGER); INSERT INTO unit VALUES "
        + rows;
  }
}
