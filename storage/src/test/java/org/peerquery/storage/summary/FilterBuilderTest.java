package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.selectValue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.storage.DatabaseServer;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.StateWatch;
import org.peerquery.storage.connector.server.ServerSession;
import org.peerquery.storage.connector.server.ServerWatch;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator.Task;

/** A filter is used only for the layout and the state that it was read from. */
class FilterBuilderTest {
  private static final String PERSON =
      "CREATE TABLE person (name TEXT); CREATE INDEX person_name ON person (name); INSERT INTO person VALUES ('Kant');";

  @TempDir Path directory;

  private static void adoptVersion(VersionedCache cache, Catalog catalog, Session session)
      throws SQLException {
    waitUntil(
        "the cache has contents",
        () -> {
          Schema schema = catalog.resolveSchema(session, session.beginSnapshot(() -> false));
          StateWatch.Version version = session.findVersion();
          session.endSnapshot();
          if (version != null) {
            cache.adoptVersion(version, schema);
          }
          return cache.findContents() != null;
        });
  }

  /** Looks up a value in the first column often enough to start the build of its filter. */
  private static void startBuild(VersionedCache cache, Catalog catalog) {
    Task task =
        createTask(
            catalog.getLayout(), selectValue(0, "Kant"), createGoal(List.of(createAtom(0, 0)), 0));
    VersionedCache.Contents contents = cache.findContents();
    for (int count = 0; contents != null && count < 10; count++) {
      assertThat(contents.summary().excludesRequest(task.subquery(), task.selection())).isFalse();
    }
  }

  private static Stream<StackTraceElement[]> listBuildStacks() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(entry -> entry.getKey().getName().equals("subquery-filter"))
        .map(Map.Entry::getValue);
  }

  private static void assertBuildAddsNoFilter(VersionedCache cache) {
    waitUntil("the build has ended", () -> listBuildStacks().findAny().isEmpty());
    VersionedCache.Contents contents = cache.findContents();
    assertThat(contents == null ? 0 : contents.summary().getFilterCount()).isZero();
  }

  @Test
  void discardsAFilterOfAnEarlierLayout() throws Exception {
    SqliteFixture.assumeWatchable(directory);
    Catalog catalog = SqliteFixture.createCatalog(directory, PERSON, "tables: all");
    catalog.restrictLayout(new Catalog.Acceptance(null, _ -> {}));
    SqliteFixture.executeSql(directory, "CREATE TABLE donor (name TEXT)");
    VersionedCache cache =
        new VersionedCache(
            catalog,
            new EvaluatorCounters(),
            SqliteFileWatch.forPath(directory.resolve("catalog.db")),
            null);
    try (Session session = Catalog.createSession(catalog.getConfig())) {
      adoptVersion(cache, catalog, session);
      synchronized (cache) {
        startBuild(cache, catalog);
        waitUntil(
            "the finished filter waits for the cache",
            () ->
                listBuildStacks()
                    .flatMap(Arrays::stream)
                    .anyMatch(frame -> frame.getMethodName().equals("addFilter")));
        assertThat(catalog.acceptLayout()).containsExactly("donor");
        adoptVersion(cache, catalog, session);
      }
    }
    assertBuildAddsNoFilter(cache);
  }

  @Test
  void discardsAFilterFromAConnectionWithAnotherState() throws Exception {
    try (DatabaseServer server = DatabaseServer.startServer(DatabaseServer.Engine.POSTGRESQL)) {
      String peerYaml = server.createDatabase("current", PERSON) + "tables: all";
      PeerConfig watchedConfig = SqliteFixture.openCatalog(directory, peerYaml).getConfig();
      // The new connection of the build reaches a database that lacks the row.
      Catalog catalog =
          SqliteFixture.openCatalog(
              directory,
              server.createDatabase("lagging", PERSON + "DELETE FROM person") + "tables: all");
      try (ServerWatch watch = new ServerWatch(watchedConfig);
          Session session = new ServerSession(watchedConfig, watch)) {
        VersionedCache cache = new VersionedCache(catalog, new EvaluatorCounters(), watch, null);
        adoptVersion(cache, catalog, session);
        startBuild(cache, catalog);
        assertBuildAddsNoFilter(cache);
      }
    }
  }
}
