package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;
import static org.peerquery.storage.Subqueries.selectDomain;
import static org.peerquery.storage.Subqueries.selectValue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Selection;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.DatabaseEvaluator;

/** Equal rows without a key have the same records, whichever probes find them. */
class EqualRowsTest {
  private static final String CATALOG_SQL =
      """
      CREATE TABLE letter (sender VARCHAR(40), sent INTEGER);
      CREATE INDEX letter_sender ON letter (sender);
      INSERT INTO letter VALUES ('Göthe', 1794), ('Herder', 1), ('Go\u0308the', 1794), ('Göthe', 1794)
      """;

  /** The SHA-256 digest of {@code G%C3%B6the/1794/}, truncated. */
  private static final String FIRST_ID = "letter/a76c37434cc364b28cbf001fa4944f28";

  @TempDir Path directory;

  @Test
  void sqliteNumbersEqualRows() throws Exception {
    checkRecords(SqliteFixture.createCatalog(directory, CATALOG_SQL, "tables: all"));
  }

  @Test
  void rowThatMatchesTwoKeysIsNumberedOnce() throws Exception {
    checkRecords(
        SqliteFixture.createCatalog(
            directory, CATALOG_SQL.replace("(40)", "(40) COLLATE NOCASE"), "tables: all"));
  }

  @ParameterizedTest
  @EnumSource(Engine.class)
  void serverNumbersEqualRows(Engine engine) throws Exception {
    try (DatabaseServer server = DatabaseServer.startServer(engine)) {
      checkRecords(
          SqliteFixture.openCatalog(
              directory, server.createDatabase("equal_rows", CATALOG_SQL) + "tables: all"));
    }
  }

  @Test
  void codeTableKeepsEqualRows() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(directory, CATALOG_SQL, "tables: all\ncode_tables: [letter]");
    assertThat(catalog.getLayout().tables().getFirst().codeRows()).hasSize(4);
  }

  private static void checkRecords(Catalog catalog) {
    Goal goal = createGoal(List.of(createAtom(0, 0, 1, 2)), 0, 1, 2);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      for (Selection selection :
          List.of(
              selectAll(),
              selectValue(0, "Göthe"),
              selectValue(1, 1794L),
              selectDomain(0, Domain.ofPoints(List.of("Göthe", "göthe"))),
              selectDomain(0, Domain.ofPattern(new LikePattern("Gö%", false, false))),
              selectDomain(0, Domain.ofPattern(new LikePattern("%the", false, false))))) {
        assertThat(runTask(evaluator, createTask(catalog.getLayout(), selection, goal)).rows())
            .as("%s", selection)
            .filteredOn(row -> "Göthe".equals(row.get(0)))
            .extracting(row -> row.get(2))
            .containsExactlyInAnyOrder(FIRST_ID + "\n", FIRST_ID + ":2\n", FIRST_ID + ":3\n");
      }
    }
  }
}
