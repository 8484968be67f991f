package org.peerquery.storage;

import static org.peerquery.storage.Subqueries.findSummary;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Deadline;
import org.peerquery.model.Layout;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.Jdbc;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.SubqueryEvaluator;

/**
 * An evaluator of an SQLite table {@code person (name)}, and a writer, for other packages' tests.
 */
public final class PersonDatabase implements AutoCloseable {
  private final DatabaseEvaluator evaluator;
  private final Connection writer;
  private final Layout layout;
  private final EncodedSubquery subquery;

  public PersonDatabase(Path directory, String peerYaml) throws IOException, SQLException {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE person (name TEXT);
            CREATE INDEX person_name ON person (name);
            INSERT INTO person VALUES ('Kant');
            """,
            peerYaml);
    SqliteFixture.assumeWatchable(directory);
    evaluator = new DatabaseEvaluator(catalog);
    layout = catalog.getLayout();
    writer = SqliteFixture.openWriter(directory);
    subquery =
        Subqueries.createTask(
                catalog.getLayout(),
                Subqueries.selectAll(),
                Subqueries.createGoal(List.of(Subqueries.createAtom(0, 0)), 0))
            .subquery();
  }

  public static Selection selectName(String name) {
    return Subqueries.selectValue(0, name);
  }

  public DatabaseEvaluator getEvaluator() {
    return evaluator;
  }

  public Layout getLayout() {
    return layout;
  }

  /** Returns the subquery for all names. */
  public EncodedSubquery getSubquery() {
    return subquery;
  }

  /** Adds to the demand for a filter with one lookup, and returns whether a summary is current. */
  public boolean requestSummary() {
    Subqueries.runTask(
        evaluator,
        new SubqueryEvaluator.Task(
            0,
            "asker",
            subquery,
            selectName("absent"),
            Deadline.afterMillis(Subqueries.TIMEOUT_MILLIS)));
    return findSummary(evaluator) != null;
  }

  public void executeSql(String sql) throws SQLException {
    Jdbc.executeSql(writer, sql);
  }

  @Override
  public void close() throws SQLException {
    evaluator.close();
    writer.close();
  }
}
