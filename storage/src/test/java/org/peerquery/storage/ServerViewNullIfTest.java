package org.peerquery.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.storage.DatabaseServer.Engine;

/** {@code NULLIF} keeps the time zone of a {@code TIMESTAMP}. The server's zone is +09:00. */
class ServerViewNullIfTest extends ServerEngineFixture {
  @Test
  void timestampReadsInUtc() throws Exception {
    assertThat(
            scanView(
                "own_view",
                """
                SELECT NULLIF(scanned, '1999-01-01 09:00:00') AS a, -- it's NULLIF(
                  nullif (NULLIF(coalesce(scanned, scanned), '1999-01-01 09:00:00'), /* ), */ '2001-01-01') AS b,
                  NULLIF(written, '1999-01-01 00:00:00') AS c, NULLIF(title, 'nullif(a, \\')') AS d
                FROM letter
                """))
        .containsExactly(
            "[null, null, null, null]",
            "[2020-07-01 23:30:00, 2020-07-01 23:30:00, 2020-07-01 23:30:00, Ode]");
  }

  @Test
  void groupedTimestampReadsInUtc() throws Exception {
    assertThat(
            scanView(
                "grouped_view",
                "SELECT NULLIF(max(scanned), '1999-01-01 09:00:00') AS a, NULLIF(title, 'Ode') FROM letter GROUP BY title"))
        .containsExactlyInAnyOrder("[null, nullif(a, ')]", "[2020-07-01 23:30:00, null]");
  }

  @Test
  void timestampThatIsComparedWithZeroReadsInUtc() throws Exception {
    assertThat(scanView("zero_view", "SELECT NULLIF(scanned, 0) AS a FROM letter"))
        .contains("[2020-07-01 23:30:00]");
  }

  @Test
  @ExpectedToFail("MySQL's NULLIF yields local text, and SELECT shows no stored view's SQL")
  void mySqlStoredViewReadsATimestampInUtc() throws Exception {
    assumeTrue(engine == Engine.MYSQL);
    assertThat(scanView("stored_view", "SELECT * FROM scan")).contains("[2020-07-01 23:30:00]");
  }

  private List<String> scanView(String database, String viewSql) throws Exception {
    assumeFalse(isPostgres());
    return SqliteFixture.scanRows(
        createCatalog(
            database,
            """
            CREATE TABLE letter (scanned TIMESTAMP NULL, written DATETIME, title VARCHAR(20));
            SET time_zone = '+00:00';
            INSERT INTO letter VALUES ('1999-01-01', '1999-01-01', 'nullif(a, '')'), ('2020-07-01 23:30:00', '2020-07-01 23:30:00', 'Ode');
            CREATE VIEW scan AS SELECT NULLIF(scanned, '1999-01-01 09:00:00') AS scanned FROM letter
            """,
            "tables: []\nviews:\n  v: |\n" + viewSql.indent(4)),
        0);
  }
}
