package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.storage.SqliteFixture.createCatalog;
import static org.peerquery.storage.SqliteFixture.executeSql;
import static org.peerquery.storage.SqliteFixture.scanRows;
import static org.peerquery.storage.Subqueries.UNUSED;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;
import static org.peerquery.storage.Subqueries.selectDomain;
import static org.peerquery.storage.Subqueries.selectValue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Selection;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.DatabaseEvaluator;

/** Foreign keys whose spellings no lookup by index finds. */
final class SpellingResolverTest {
  private static final String SETTINGS = "tables: all\nreferences: {child.code: parent.code}\n";
  private static final Goal CHILD_GOAL = createGoal(List.of(createAtom(0, 0, 1)), 0, 1);

  @TempDir Path directory;

  private Catalog createUnindexedParent(String settings) throws Exception {
    return createCatalog(
        directory,
        """
        CREATE TABLE child (name TEXT, code TEXT); CREATE INDEX child_code ON child (code);
        CREATE TABLE parent (code TEXT COLLATE NOCASE);
        INSERT INTO child VALUES ('a', 'StA'); INSERT INTO parent VALUES ('StA')
        """,
        SETTINGS + settings);
  }

  @Test
  void committedSpellingIsFoundByEachProbeUnderTheSameLayout() throws Exception {
    Catalog catalog = createUnindexedParent("");
    Layout layout = catalog.getLayout();
    Domain range = Domain.ofIntervals(List.of(new Interval("Sa", true, "Sz", true)));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(runTask(evaluator, createTask(layout, selectAll(), CHILD_GOAL)).rows()).hasSize(1);
      executeSql(directory, "INSERT INTO child VALUES ('b', 'STA')");
      for (Selection selection : List.of(selectValue(1, "StA"), selectDomain(1, range))) {
        assertThat(formatRows(runTask(evaluator, createTask(layout, selection, CHILD_GOAL))))
            .containsExactlyInAnyOrder("[a, StA]", "[b, StA]");
      }
      assertThat(runTask(evaluator, createTask(layout, selectValue(1, "STA"), CHILD_GOAL)).rows())
          .isEmpty();
    }
    assertThat(catalog.getSchema().tables().getFirst().columns().getLast().supportsLookups())
        .isTrue();
  }

  @Test
  void onlyAReaderOfTheKeyChecksItsSpellings() throws Exception {
    Catalog catalog = createUnindexedParent("");
    Layout layout = catalog.getLayout();
    executeSql(directory, "INSERT INTO parent VALUES ('sta')");
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      Goal nameGoal = createGoal(List.of(createAtom(0, 0, UNUSED)), 0);
      assertThat(formatRows(runTask(evaluator, createTask(layout, selectAll(), nameGoal))))
          .containsExactly("[a]");
      assertThat(runTask(evaluator, createTask(layout, selectAll(), CHILD_GOAL)).failure())
          .isEqualTo(UnreachedReason.LAYOUT_CHANGED);
    }
    assertThat(catalog.getLayout().tables()).extracting(Table::name).containsExactly("parent");
  }

  @Test
  void codeRowsFollowARespelledParent() throws Exception {
    Catalog catalog = createUnindexedParent("code_tables: [child]");
    executeSql(directory, "UPDATE parent SET code = 'sta'");
    assertThat(catalog.refreshWithoutKeyChecks().tables().getFirst().codeRows())
        .hasToString("[[a, sta]]");
  }

  @ParameterizedTest
  @CsvSource({"BINARY, 0", "NOCASE, 2"})
  void primaryKeyEndsIfItsSpellingsCanCollide(String collation, int expectedKeyLength)
      throws Exception {
    String sql =
        """
        CREATE TABLE child (num INT, code TEXT COLLATE %s, PRIMARY KEY (num, code)); CREATE TABLE parent (code TEXT COLLATE NOCASE);
        INSERT OR IGNORE INTO child VALUES (1, 'Box'), (1, 'BOX'), (2, 'BOX'); INSERT INTO parent VALUES ('Box')
        """
            .formatted(collation);
    assertThat(createCatalog(directory, sql, SETTINGS).getLayout().tables().getFirst().primaryKey())
        .hasSize(expectedKeyLength);
  }

  @Test
  void spellingThatWouldJoinAnUnlinkedRowWithholdsTheChild() {
    String sql =
        """
        CREATE TABLE a (code TEXT COLLATE NOCASE PRIMARY KEY); INSERT INTO a VALUES ('StA');
        CREATE TABLE b (code TEXT PRIMARY KEY); INSERT INTO b VALUES ('STA');
        CREATE TABLE c (code TEXT REFERENCES a REFERENCES b); INSERT INTO c VALUES ('STA'), ('sta')
        """;
    assertThatThrownBy(() -> createCatalog(directory, sql, "tables: all"))
        .hasMessageContainingAll("`c` is withheld", "`sta` does not reference `STA` in `b.code`");
  }

  @Test
  void caseSensitiveKeyBelowACaseInsensitiveOneJoinsOnlyItsOwnChildren() throws Exception {
    String sql =
        """
        CREATE TABLE a (code TEXT COLLATE NOCASE PRIMARY KEY); INSERT INTO a VALUES ('Box');
        CREATE TABLE b (code TEXT PRIMARY KEY REFERENCES a); INSERT INTO b VALUES ('BOX');
        CREATE TABLE c (code TEXT REFERENCES b); INSERT INTO c VALUES ('BOX')
        """;
    Catalog catalog = createCatalog(directory, sql, "tables: all");
    assertThat(scanRows(catalog, 1)).containsExactly("[Box]");
    assertThat(scanRows(catalog, 2)).containsExactly("[Box]");

    executeSql(directory, "INSERT INTO b VALUES ('box')");

    assertThat(catalog.refreshLayout().tables()).extracting(Table::name).doesNotContain("c");
  }

  @Test
  void tablesThatReferenceEachOtherReadOneSpelling() throws Exception {
    String sql =
        """
        CREATE TABLE a (code TEXT COLLATE NOCASE PRIMARY KEY REFERENCES b); INSERT INTO a VALUES ('StA');
        CREATE TABLE b (code TEXT COLLATE NOCASE PRIMARY KEY REFERENCES a); INSERT INTO b VALUES ('STA')
        """;
    Catalog catalog = createCatalog(directory, sql, "tables: all");
    assertThat(scanRows(catalog, 0)).isEqualTo(scanRows(catalog, 1));
  }

  @ParameterizedTest
  @CsvSource({
    "TEXT, CHECK (num > 0)",
    "TEXT COLLATE NOCASE, 'PRIMARY KEY (code, num)'",
    "TEXT COLLATE NOCASE, 'UNIQUE (num, code)'"
  })
  void exactOrUniqueParentNeedsNoCheck(String type, String constraint) throws Exception {
    String sql =
        """
        CREATE TABLE parent (code %1$s, num INT, %2$s);
        CREATE TABLE child (code %1$s, num INT, FOREIGN KEY (code, num) REFERENCES parent (code, num))
        """
            .formatted(type, constraint);
    assertThat(createCatalog(directory, sql, "tables: all").getSchema().tables())
        .allMatch(table -> table.spellingChecks().isEmpty());
  }
}
