package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.SqliteFixture.createCatalog;
import static org.peerquery.storage.SqliteFixture.executeSql;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.findSummary;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.scheduler.DatabaseEvaluator;

class CodeRowsTest {
  private static final String SCHEMA =
      """
      CREATE TABLE kind (id INTEGER PRIMARY KEY, label TEXT);
      CREATE TABLE party (name TEXT, kind_id INTEGER REFERENCES kind);
      INSERT INTO kind VALUES (1, 'sender');
      INSERT INTO party VALUES ('Forster', 1);
      """;
  private static final String PEER_YAML = "tables: all\ncode_tables: [kind]";

  @TempDir Path directory;

  private static SubqueryResult readParties(DatabaseEvaluator evaluator, Layout layout) {
    int tableIndex = layout.tables().size() - 1;
    return runTask(
        evaluator,
        createTask(layout, selectAll(), createGoal(List.of(createAtom(tableIndex, 0, 1)), 0, 1)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE", "WAL"})
  void refusesAPlanForOldCodeRowsEvenIfItReadsOtherTables(String journalMode) throws Exception {
    Catalog catalog =
        createCatalog(directory, "PRAGMA journal_mode = " + journalMode + ";" + SCHEMA, PEER_YAML);
    Layout oldLayout = catalog.getLayout();
    List<Layout> layouts = new CopyOnWriteArrayList<>();
    catalog.addLayoutListener(layouts::add);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      executeSql(directory, "UPDATE party SET name = 'Heyne'");
      waitUntil("the file is cached", () -> findSummary(evaluator) != null);
      assertThat(formatRows(readParties(evaluator, oldLayout))).containsExactly("[Heyne, 1]");
      assertThat(layouts).isEmpty();
      executeSql(directory, "BEGIN; UPDATE kind SET id = 2; UPDATE party SET kind_id = 2; COMMIT");
      assertThat(readParties(evaluator, oldLayout).failure())
          .isEqualTo(UnreachedReason.LAYOUT_CHANGED);
      assertThat(layouts).hasSize(1);
      assertThat(layouts.getFirst().tables().getFirst().codeRows())
          .extracting(Row::toString)
          .containsExactly("[2, sender]");
      assertThat(formatRows(readParties(evaluator, layouts.getFirst())))
          .containsExactly("[Heyne, 2]");
    }
  }

  @Test
  void withholdsACodeTableThatGrowsPastTheLimit() throws Exception {
    Catalog catalog = createCatalog(directory, SCHEMA, PEER_YAML);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(readParties(evaluator, catalog.getLayout()))).hasSize(1);
      executeSql(directory, "INSERT INTO kind VALUES (2, hex(zeroblob(50000)))");
      assertThat(catalog.refreshLayout().tables()).extracting(Table::name).containsExactly("party");
      assertThat(formatRows(readParties(evaluator, catalog.getLayout())))
          .containsExactly("[Forster, 1]");
    }
  }

  @Test
  void publishesACodeTableAgainOnceItFits() throws Exception {
    Catalog catalog = createCatalog(directory, SCHEMA, PEER_YAML);
    Layout layout = catalog.getLayout();
    executeSql(directory, "INSERT INTO kind VALUES (2, hex(zeroblob(50000)))");
    assertThat(catalog.refreshLayout().tables()).hasSize(1);
    executeSql(directory, "DELETE FROM kind WHERE id = 2");
    waitUntil("the code table is published", () -> catalog.refreshLayout().equals(layout));
  }
}
