package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectAll;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.TableScan;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** Lost connections end, and the peer's requests affect only its own connections. */
class ServerConnectionTest extends ServerEngineFixture {
  private static final String LETTER =
      "CREATE TABLE letter (title VARCHAR(20)); INSERT INTO letter VALUES ('Ode')";

  private Catalog createProxiedCatalog(String database, DroppingProxy proxy) throws Exception {
    return SqliteFixture.openCatalog(
        directory,
        server
                .createDatabase(database, LETTER)
                .replace(":" + server.getPort(), ":" + proxy.getPort())
            + "tables: all");
  }

  /** Starts a scan of the first table, which must end with an {@link SQLException}. */
  private static void assertScanFails(Session session, Catalog catalog) {
    FutureTask<Cursor> scan =
        new FutureTask<>(
            () ->
                session.openCursor(
                    catalog.getSchema().tables().getFirst(), new BitSet(), Probe.SCAN));
    Thread.ofPlatform().daemon().start(scan);
    assertThatThrownBy(() -> scan.get(60, TimeUnit.SECONDS)).hasCauseInstanceOf(SQLException.class);
  }

  @Test
  void readFailsOnALostConnectionAndWaitsForASlowStatement() throws Exception {
    Catalog slowCatalog =
        createCatalog(
            "slow",
            LETTER,
            "tables: []\nviews:\n  v: SELECT title FROM letter WHERE "
                + (isPostgres() ? "pg_sleep(12)::text = ''" : "sleep(12) = 0"));
    FutureTask<List<String>> slowScan =
        new FutureTask<>(() -> SqliteFixture.scanRows(slowCatalog, 0));
    Thread.ofPlatform().start(slowScan);
    try (DroppingProxy proxy = new DroppingProxy(server.getPort())) {
      Catalog catalog = createProxiedCatalog("lost", proxy);
      Session session = Catalog.createSession(catalog.getConfig());
      session.beginSnapshot(() -> false);
      proxy.dropConnections();
      assertScanFails(session, catalog);
      session.close();
    }
    assertThat(slowScan.get()).containsExactly("[Ode]");
  }

  @Test
  void slowStatementSurvivesACheckThatReachesAnotherServer() throws Exception {
    try (DatabaseServer otherServer = DatabaseServer.startServer(engine);
        DroppingProxy balancer = new DroppingProxy(server.getPort())) {
      otherServer.createDatabase("balanced", LETTER);
      Catalog catalog =
          SqliteFixture.openCatalog(
              directory,
              server
                      .createDatabase("balanced", LETTER)
                      .replace(":" + server.getPort(), ":" + balancer.getPort())
                  + "tables: []\nviews:\n  v: SELECT title FROM letter WHERE "
                  + (isPostgres() ? "pg_sleep(12)::text = ''" : "sleep(12) = 0"));
      List<Object> titles = new ArrayList<>();
      try (Session session = Catalog.createSession(catalog.getConfig())) {
        session.beginSnapshot(() -> false);
        balancer.setServerPort(otherServer.getPort());
        TableScan.scanCells(
            session, catalog.getSchema().tables().getFirst(), cells -> titles.add(cells[0]));
      }
      assertThat(titles).containsExactly("Ode");
    }
  }

  @Test
  void cancellationSparesAConnectionThatReusesTheId() throws Exception {
    assumeTrue(engine == Engine.MARIADB);
    List<Connection> applicationConnections = new ArrayList<>();
    try (DroppingProxy proxy = new DroppingProxy(server.getPort())) {
      Catalog catalog = createProxiedCatalog("restarted", proxy);
      AtomicBoolean isInterrupted = new AtomicBoolean();
      try (Session session = Catalog.createSession(catalog.getConfig())) {
        session.beginSnapshot(isInterrupted::get);
        long laterId;
        try (Connection later = server.openReaderConnection("restarted")) {
          laterId = readConnectionId(later);
        }
        proxy.dropConnections();
        server.stopProcess();
        server.startProcess();
        do {
          applicationConnections.add(server.openReaderConnection("restarted"));
        } while (readConnectionId(applicationConnections.getLast()) < laterId);
        isInterrupted.set(true);
        assertScanFails(session, catalog);
      }
      for (Connection connection : applicationConnections) {
        assertThat(connection.isValid(0)).isTrue();
      }
      assertThat(
              Jdbc.queryRows(applicationConnections.getLast(), "SHOW GLOBAL STATUS LIKE 'Com_kill'")
                  .getFirst()[1])
          .isEqualTo("0");
    } finally {
      applicationConnections.forEach(Jdbc::closeConnection);
    }
  }

  private static long readConnectionId(Connection connection) throws SQLException {
    return Long.parseLong(Jdbc.queryColumn(connection, "SELECT connection_id()").getFirst());
  }

  @Test
  void repeatedSnapshotLeavesNoWatchdog() throws Exception {
    AtomicInteger pollCount = new AtomicInteger();
    try (Session session =
        Catalog.createSession(createCatalog("repeated", LETTER, "tables: all").getConfig())) {
      session.beginSnapshot(() -> pollCount.incrementAndGet() < 0);
      waitUntil("the watchdog polls", () -> pollCount.get() > 0);
      session.beginSnapshot(() -> false);
    }
    int finalCount = pollCount.get();
    Thread.sleep(200);
    assertThat(pollCount).hasValue(finalCount);
  }

  @Test
  void changedRoleSettingReplacesOpenConnections() throws Exception {
    assumeTrue(isPostgres());
    Catalog catalog =
        createCatalog(
            "repointed",
            LETTER + "; CREATE SCHEMA other; CREATE TABLE other.letter (LIKE letter)",
            "tables: all");
    Task task =
        createTask(catalog.getLayout(), selectAll(), createGoal(List.of(createAtom(0, 0)), 0));
    try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
      assertThat(formatRows(runTask(evaluator, task))).containsExactly("[Ode]");
      server.executeSql(
          "repointed", "ALTER ROLE reader IN DATABASE repointed SET search_path = other");
      assertThat(formatRows(runTask(evaluator, task))).isEmpty();
    }
  }

  @Test
  void readsAServerThatChecksNoPrivileges() throws Exception {
    assumeTrue(engine == DatabaseServer.Engine.MARIADB);
    server.stopProcess();
    server.startProcess(/* skipsGrantTables= */ true);
    try {
      Catalog catalog =
          createCatalog("unchecked", "CREATE TABLE t AS SELECT 1 AS n", "tables: all");
      assertThat(SqliteFixture.scanRows(catalog, 0)).containsExactly("[1]");
    } finally {
      server.stopProcess();
      server.startProcess();
    }
  }
}
