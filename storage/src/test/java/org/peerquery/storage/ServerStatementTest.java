package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectValue;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.ProbePlanner;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.StallLog;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** The statements that a server gets: how many, with which conditions, and why they stall. */
class ServerStatementTest extends ServerEngineFixture {
  /** Returns the rows of a table with the columns (id, name). */
  private static String formatPersons(int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> "(%1$d, 'Name %1$04d')".formatted(id))
        .collect(Collectors.joining(", "));
  }

  @Test
  void batchReadsEachColumnWithOneStatement() throws Exception {
    assumeFalse(isPostgres(), "counting statements takes an extension");
    Catalog catalog =
        createCatalog(
            "batched",
            """
            CREATE TABLE letter (sender_id INTEGER, title VARCHAR(20), KEY (sender_id));
            CREATE TABLE person (id INTEGER PRIMARY KEY, name VARCHAR(20), KEY (name));
            INSERT INTO person VALUES %s; INSERT INTO letter SELECT id, concat('by ', id) FROM person
            """
                .formatted(formatPersons(100)),
            "tables: all");
    List<Task> tasks = new ArrayList<>();
    for (int id = 0; id < 60; id++) {
      tasks.add(
          createTask(
              catalog.getLayout(),
              selectValue(0, "Name %04d".formatted(id)),
              createGoal(List.of(createAtom(1, 0, 1), createAtom(0, 0, 2)), 1, 2)));
    }
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
        Connection connection = server.openConnection("batched")) {
      waitUntil(
          "a batch of 60 joins takes fewer than 20 statements",
          () -> {
            long startCount = countStatements(connection);
            assertThat(formatRows(Subqueries.runBatch(evaluator, tasks).get(42)))
                .containsExactly("[Name 0042, by 42]");
            return countStatements(connection) - startCount < 20;
          });
      assertThat(Subqueries.runBatch(evaluator, tasks))
          .allMatch(result -> result.rows().size() == 1);
    }
  }

  private static long countStatements(Connection connection) throws SQLException {
    return Long.parseLong(
        Jdbc.queryRows(connection, "SHOW GLOBAL STATUS LIKE 'Questions'").getFirst()[1]);
  }

  @Test
  void serverTestsSubstringsAndTextRanges() throws Exception {
    Catalog catalog =
        createCatalog(
            "pushed",
            "CREATE TABLE person (id INTEGER, name VARCHAR(20)); INSERT INTO person VALUES (-1, 'Толстой'), "
                + formatPersons(500),
            "tables: all");
    assertThat(probeNames(catalog, Domain.ofPattern(new LikePattern("%me 0123%", false, false))))
        .containsExactly("Name 0123");
    assertThat(probeNames(catalog, Domain.ofPattern(new LikePattern("%ME 0123%", true, false))))
        .containsExactly("Name 0123");
    assertThat(probeNames(catalog, Domain.ofPattern(new LikePattern("%олст%", false, false))))
        .containsExactly("Толстой");
    assertThat(
            probeNames(
                catalog, Domain.ofIntervals(List.of(new Interval(null, false, "Name 0001", true)))))
        .containsExactlyInAnyOrder("Name 0000", "Name 0001");
  }

  /** Returns all that the server sends for {@code domain} in the second column. */
  private static List<Object> probeNames(Catalog catalog, Domain domain) {
    PublishedTable table = catalog.getSchema().tables().getFirst();
    return Catalog.readDatabase(
        catalog.getConfig(),
        (session, _) -> {
          List<Object> names = new ArrayList<>();
          for (Probe probe : ProbePlanner.planProbes(table.columns().get(1), 1, domain)) {
            try (Cursor cursor = session.openCursor(table, BitSet.valueOf(new long[] {2}), probe)) {
              while (cursor.advanceRow()) {
                names.add(cursor.readValue(1));
              }
            }
          }
          return names;
        });
  }

  @Test
  void layoutSaysWhatEachIndexServes() throws Exception {
    String definition =
        isPostgres()
            ? """
              CREATE TABLE t (none_plain TEXT, none_brin INTEGER, equality_linguistic TEXT COLLATE "en-US-x-icu", equality_hash INTEGER,
                prefix_padded CHAR(9), order_default TEXT, order_pattern TEXT COLLATE "en-US-x-icu", order_collated TEXT COLLATE "en-US-x-icu", order_number INTEGER);
              CREATE INDEX ON t USING brin (none_brin); CREATE INDEX ON t (equality_linguistic); CREATE INDEX ON t USING hash (equality_hash);
              CREATE INDEX ON t (prefix_padded); CREATE INDEX ON t (order_default); CREATE INDEX ON t (order_pattern text_pattern_ops);
              CREATE INDEX ON t (order_collated COLLATE "C"); CREATE INDEX ON t (order_number)
              """
            : """
              CREATE TABLE t (none_plain VARCHAR(9), none_hidden INTEGER, none_legacy VARCHAR(9) CHARACTER SET cp932,
                equality_czech VARCHAR(9) COLLATE utf8mb4_czech_ci, prefix_default VARCHAR(9), prefix_part VARCHAR(9) COLLATE %2$s,
                order_binary VARCHAR(9) COLLATE %2$s, order_number INTEGER, KEY (none_hidden) %1$s, KEY (none_legacy),
                KEY (equality_czech), KEY (prefix_default), KEY (prefix_part(3)), KEY (order_binary), KEY (order_number))
              """
                .formatted(
                    engine == Engine.MYSQL ? "INVISIBLE" : "IGNORED",
                    engine == Engine.MYSQL ? "utf8mb4_0900_bin" : "utf8mb4_nopad_bin");
    for (Column column :
        createCatalog("indexes", definition, "tables: all")
            .getLayout()
            .tables()
            .getFirst()
            .columns()) {
      assertThat(column.indexUse().name())
          .as(column.name())
          .isEqualToIgnoringCase(column.name().replaceFirst("_.*", ""));
    }
  }

  @Test
  void stallsNameTheLockedTableAndTheMissingIndex() throws Exception {
    String sleep = isPostgres() ? "pg_sleep(0.4)::text = ''" : "sleep(0.4) = 0";
    Catalog catalog =
        createCatalog(
            "stalled",
            "CREATE TABLE person (id INTEGER, name VARCHAR(20)); INSERT INTO person VALUES (1, 'Goethe')",
            "tables: [person]\nviews:\n  slow: SELECT name FROM person WHERE " + sleep);
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog);
        Connection holder = server.openConnection("stalled")) {
      StallLog stalls = evaluator.getCounters().getStalls();
      Task lookup =
          createTask(
              catalog.getLayout(),
              selectValue(1, "Goethe"),
              createGoal(List.of(createAtom(0, 0, 1)), 0, 1));
      assertThat(formatRows(runTask(evaluator, lookup))).hasSize(1);
      Jdbc.executeSql(
          holder, isPostgres() ? "BEGIN; LOCK TABLE person" : "LOCK TABLES person WRITE");
      assertThat(
              runTask(
                      evaluator,
                      Subqueries.withDeadline(lookup, "asker", Deadline.afterMillis(1500)))
                  .failure())
          .isEqualTo(UnreachedReason.TIMEOUT);
      assertThat(stalls.listStalls())
          .extracting(stall -> stall.diagnosis().cause())
          .contains("person is locked");
      Jdbc.executeSql(holder, isPostgres() ? "ROLLBACK" : "UNLOCK TABLES");

      runTask(
          evaluator,
          createTask(
              catalog.getLayout(),
              selectValue(0, "Goethe"),
              createGoal(List.of(createAtom(1, 0)), 0)));
      assertThat(stalls.listStalls())
          .extracting(stall -> stall.diagnosis().cause())
          .contains("no index is known to serve = on slow.name");
    }
  }
}
