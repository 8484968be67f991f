package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.storage.SqliteFixture.listColumns;
import static org.peerquery.storage.SqliteFixture.openCatalog;
import static org.peerquery.storage.SqliteFixture.scanRows;
import static org.peerquery.storage.Subqueries.createAtom;
import static org.peerquery.storage.Subqueries.createGoal;
import static org.peerquery.storage.Subqueries.createTask;
import static org.peerquery.storage.Subqueries.formatRows;
import static org.peerquery.storage.Subqueries.runTask;
import static org.peerquery.storage.Subqueries.selectValue;
import static org.peerquery.storage.catalog.ForeignKeyJoins.assertJoinedRows;
import static org.peerquery.storage.catalog.ForeignKeyJoins.formatTables;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Goal;
import org.peerquery.model.Column;
import org.peerquery.model.Table;
import org.peerquery.storage.DatabaseServer;
import org.peerquery.storage.DatabaseServer.Engine;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.draft.ConfigDraft;
import org.peerquery.storage.scheduler.DatabaseEvaluator;

/** Keys, privileges and encodings as the database servers report them. */
class ServerSchemaTest {
  @TestInstance(TestInstance.Lifecycle.PER_CLASS)
  abstract static class EngineCases {
    DatabaseServer server;
    @TempDir Path directory;
    private final Engine engine;
    private int databaseCount;

    EngineCases(Engine engine) {
      this.engine = engine;
    }

    @BeforeAll
    void startServer() throws Exception {
      server = DatabaseServer.startServer(engine);
    }

    @AfterAll
    void stopServer() throws IOException {
      if (server != null) {
        server.close();
      }
    }

    String createDatabase(String sql) throws Exception {
      return server.createDatabase("catalog" + databaseCount++, sql);
    }

    ConfigDraft.Summary writeDraft(String settings) throws Exception {
      PeerConfig config = openCatalog(directory, settings + "tables: []").getConfig();
      return ConfigDraft.writeDraft(
          directory.resolve("draft.yaml"), config.database(), Duration.ofMinutes(1));
    }

    /** {@code fields} are the types of both keys, their literals, and the key that is read. */
    void assertKeysJoin(String setupSql, String... fields) throws Exception {
      String sql =
          setupSql
              + formatTables(fields[0], fields[1])
              + "INSERT INTO parent VALUES ('p', %s); INSERT INTO child VALUES ('a', %s), ('b', %1$s), ('c', NULL)"
                  .formatted(fields[3], fields[2]);
      assertJoinedRows(
          openCatalog(directory, createDatabase(sql) + "tables: all"),
          "[a, p, " + fields[4] + "]",
          "[b, p, " + fields[4] + "]");
    }

    /** The only table holds {@code expectedText}, invalid text, NULL and empty text. */
    void assertInvalidTextIsNull(String settings, String expectedText) throws IOException {
      Catalog catalog = openCatalog(directory, settings + "tables: all");
      assertThat(scanRows(catalog, 0))
          .containsExactly("[" + expectedText + "]", "[null]", "[null]", "[]");
      assertThat(catalog.countInvalidValues(0, Long.MAX_VALUE)).containsExactly(1);
    }

    void assertKeepsSeveralSpellings(String setupSql, String type) throws Exception {
      String sql =
          """
          CREATE TABLE child (name VARCHAR(9), code %1$s); CREATE TABLE parent (name VARCHAR(9), code %1$s);
          CREATE INDEX child_code ON child (code); CREATE INDEX parent_code ON parent (code);
          INSERT INTO child VALUES ('a', 'OTHER'); INSERT INTO parent VALUES ('p', 'sta'), ('q', 'StA'), ('r', 'other')
          """
              .formatted(type);
      Catalog catalog =
          openCatalog(
              directory,
              createDatabase(setupSql + sql)
                  + "tables: all\nreferences: {child.code: parent.code}");
      assertThat(scanRows(catalog, 1))
          .containsExactlyInAnyOrder("[p, sta]", "[q, StA]", "[r, other]");
      assertJoinedRows(catalog, "[a, r, other]");
      server.executeSql("catalog" + (databaseCount - 1), "INSERT INTO child VALUES ('b', 'sta')");
      assertThat(catalog.refreshLayout().tables())
          .extracting(Table::name)
          .containsExactly("parent");
      assertThat(scanRows(catalog, 0))
          .containsExactlyInAnyOrder("[p, sta]", "[q, StA]", "[r, other]");
    }

    @Test
    void joinsTwoParentsIfAViewReplacesOne() throws Exception {
      String sql =
          """
          CREATE TABLE a (code %1$s PRIMARY KEY); INSERT INTO a VALUES ('StA');
          CREATE TABLE b (code %1$s PRIMARY KEY); INSERT INTO b VALUES ('STA'), ('hidden');
          CREATE TABLE c (code %1$s, FOREIGN KEY (code) REFERENCES a (code), FOREIGN KEY (code) REFERENCES b (code));
          INSERT INTO c VALUES ('sta')
          """;
      String settings =
          createDatabase(
              engine == Engine.POSTGRESQL
                  ? "CREATE EXTENSION citext;" + sql.formatted("citext")
                  : sql.formatted("VARCHAR(9) COLLATE utf8mb4_general_ci"));
      Catalog catalog =
          openCatalog(
              directory,
              settings + "tables: [a, c]\nviews: {b: SELECT * FROM b WHERE code <> 'hidden'}");
      for (int tableIndex = 0; tableIndex < 3; tableIndex++) {
        assertThat(scanRows(catalog, tableIndex)).containsExactly("[StA]");
      }
    }

    @Test
    void primaryKeyEndsWithItsSecondNormalForm() throws Exception {
      String sql =
          """
          CREATE TABLE item (code VARCHAR(9) %s, num INT, PRIMARY KEY (code, num));
          INSERT INTO item VALUES ('M\u00fcller', 1), ('Mu\u0308ller', 2)
          """
              .formatted(engine == Engine.POSTGRESQL ? "" : "COLLATE utf8mb4_general_ci");
      String settings = server.createDatabase("normal_forms", sql) + "tables: all";
      ForeignKeyJoins.assertKeyEndsBeforeASubquery(
          openCatalog(directory, settings),
          () -> server.executeSql("normal_forms", "INSERT INTO item VALUES ('Mu\u0308ller', 1)"));
      assertThat(openCatalog(directory, settings).getLayout().tables().getFirst().primaryKey())
          .isEmpty();
    }

    @Test
    void joinsAHierarchyAndAColumnOfTwoCompositeKeys() throws Exception {
      String sql =
          engine == Engine.POSTGRESQL
              ? "CREATE EXTENSION citext;" + ForeignKeyJoins.formatCompositeKeys("citext")
              : ForeignKeyJoins.formatCompositeKeys("VARCHAR(9) COLLATE utf8mb4_general_ci");
      ForeignKeyJoins.assertCompositeKeysJoin(
          openCatalog(directory, createDatabase(sql) + "tables: all"));
    }

    @Test
    void joinsTwoCompositeKeysToOneTable() throws Exception {
      String sql =
          engine == Engine.POSTGRESQL
              ? "CREATE EXTENSION citext;" + ForeignKeyJoins.formatKeysToOneTable("citext")
              : ForeignKeyJoins.formatKeysToOneTable("VARCHAR(9)");
      ForeignKeyJoins.assertKeysToOneTableJoin(
          openCatalog(directory, createDatabase(sql) + "tables: all"));
    }

    @Test
    void readsKeysInTheOrderOfTheirColumns() throws Exception {
      Catalog catalog =
          openCatalog(
              directory,
              createDatabase(
                      """
                      CREATE TABLE resource (a INTEGER, b INTEGER, PRIMARY KEY (b, a));
                      CREATE TABLE property (id INTEGER PRIMARY KEY);
                      CREATE TABLE value (x INTEGER, y INTEGER, property_id INTEGER, value TEXT,
                        FOREIGN KEY (x, y) REFERENCES resource (b, a), FOREIGN KEY (property_id) REFERENCES property (id))
                      """)
                  + "tables: all");
      assertThat(catalog.getLayout().tables().get(1).primaryKey()).containsExactly(1, 0);
      assertThat(catalog.getLayout().tables().get(2).columns())
          .extracting(column -> column.referencedTable() + "." + column.referencedColumn())
          .containsExactly("resource.b", "resource.a", "property.id", "null.null");
    }

    @Test
    void dateOfATimestampKeyIsNoKey() throws Exception {
      String settings = createDatabase("CREATE TABLE visit (arrival TIMESTAMP PRIMARY KEY)");
      Catalog catalog =
          openCatalog(directory, settings + "tables: all\ntypes: {visit.arrival: date}");
      assertThat(catalog.getLayout().tables().getFirst().primaryKey()).isEmpty();
    }

    @Test
    void namesAMissingPrivilege() throws Exception {
      String user = engine == Engine.POSTGRESQL ? "limited" : "limited@'127.0.0.1'";
      String settings =
          createDatabase(
                  """
                  CREATE TABLE denied (id INTEGER PRIMARY KEY);
                  CREATE TABLE accession (title TEXT, donor TEXT, denied_id INTEGER REFERENCES denied (id));
                  CREATE TABLE note (accession INTEGER REFERENCES denied (id));
                  CREATE USER %1$s %2$s 'test password';
                  GRANT SELECT (title) ON accession TO %1$s;
                  GRANT SELECT ON note TO %1$s
                  """
                      .formatted(user, engine == Engine.POSTGRESQL ? "PASSWORD" : "IDENTIFIED BY"))
              .replace("user: reader", "user: limited");
      for (String table : List.of("denied", "accession")) {
        assertThatThrownBy(() -> openCatalog(directory, settings + "tables: [" + table + "]"))
            .hasMessageContainingAll("privilege", table);
      }
      Catalog catalog =
          openCatalog(
              directory, settings + "tables: [note]\nviews: {v: SELECT title FROM accession}");
      assertThat(listColumns(catalog, _ -> true)).containsExactly("note.accession", "v.title");
    }
  }

  @Nested
  class MariaDb extends EngineCases {
    MariaDb() {
      super(Engine.MARIADB);
    }

    @Test
    void parentThatIsNotUniqueKeepsEachSpelling() throws Exception {
      assertKeepsSeveralSpellings("", "VARCHAR(9) COLLATE utf8mb4_general_ci");
    }

    @ParameterizedTest
    @CsvSource({
      "utf8mb4_unicode_ci, utf8mb4_general_ci",
      "latin2_general_ci, latin1_swedish_ci",
      "latin1_swedish_ci, utf8mb4_general_ci"
    })
    void referenceWithAnotherCollationJoinsARespelledParent(
        String childCollation, String parentCollation) throws Exception {
      String sql =
          """
          CREATE TABLE depot (code VARCHAR(9) PRIMARY KEY) COLLATE %2$s;
          CREATE TABLE parent (name VARCHAR(9), code VARCHAR(9) PRIMARY KEY REFERENCES depot (code)) COLLATE %2$s;
          CREATE TABLE child (name VARCHAR(9), code VARCHAR(9)) COLLATE %1$s;
          INSERT INTO depot VALUES ('Bär'), ('?'); INSERT INTO parent VALUES ('p', 'bär'), ('q', '?');
          INSERT INTO child VALUES ('a', 'bär'), ('b', '%3$s'), ('c', NULL)
          """
              .formatted(
                  childCollation, parentCollation, childCollation.startsWith("latin1") ? "x" : "Ł");
      assertJoinedRows(
          openCatalog(
              directory,
              createDatabase(sql) + "tables: all\nreferences: {child.code: parent.code}"),
          "[a, p, Bär]");
    }

    @ParameterizedTest
    @CsvSource({
      "cp1250, 3fe4, ?ä, 81",
      "greek, e1, α, ff",
      "ascii, 3f, ?, e4",
      "cp932, 8790, ≒, 8540",
      "tis620, a1, ก, db",
      "utf8mb4, efbfbd, \uFFFD, eda080"
    })
    void readsTextThatTheServerCannotConvertAsNull(
        String characterSet, String validBytes, String expectedText, String invalidBytes)
        throws Exception {
      String sql =
          "SET sql_mode = ''; CREATE TABLE t (a VARCHAR(9) CHARACTER SET %s); INSERT INTO t VALUES (x'%s'), (x'4a%s'), (NULL), ('')"
              .formatted(characterSet, validBytes, invalidBytes);
      assertInvalidTextIsNull(createDatabase(sql), expectedText);
    }

    @Test
    void publishesTablesBesideAnAriaTable() throws Exception {
      Catalog catalog =
          openCatalog(
              directory,
              createDatabase(
                      "CREATE TABLE a (n INTEGER) ENGINE = Aria; CREATE TABLE b (n INTEGER); INSERT INTO a VALUES (1)")
                  + "tables: all");
      assertThat(catalog.getLayout().tables()).hasSize(2);
      assertThat(scanRows(catalog, 0)).containsExactly("[1]");
    }

    @Test
    void keysDoNotCoverTheTablesOfAMergeTable() throws Exception {
      String sql =
          """
          CREATE TABLE a %1$s ENGINE = MyISAM; CREATE TABLE b %1$s ENGINE = MyISAM;
          INSERT INTO a VALUES (1, 'First'); INSERT INTO b VALUES (1, 'Second'); CREATE TABLE letter %1$s ENGINE = MERGE UNION = (a, b)
          """
              .formatted("(id INT PRIMARY KEY, title VARCHAR(9))");
      Catalog catalog =
          openCatalog(directory, createDatabase(sql) + "tables: [letter]\nshared: [letter.id]");
      assertThat(catalog.getLayout().tables().getFirst().primaryKey()).isEmpty();
      assertThat(listColumns(catalog, Column::unique)).isEmpty();
      try (DatabaseEvaluator evaluator = new DatabaseEvaluator(catalog)) {
        Goal goal = createGoal(List.of(createAtom(0, 0, 1)), 0, 1);
        assertThat(
                formatRows(
                    runTask(evaluator, createTask(catalog.getLayout(), selectValue(0, 1L), goal))))
            .containsExactlyInAnyOrder("[1, First]", "[1, Second]");
      }
    }

    @Test
    void joinsAParentWhoseSpellingIsLongerThanTheChildColumn() throws Exception {
      String sql =
          formatTables(
                  "VARCHAR(6) COLLATE utf8mb4_unicode_ci", "VARCHAR(20) COLLATE utf8mb4_unicode_ci")
              + "INSERT INTO parent VALUES ('p', 'Strasse'); SET foreign_key_checks = 0; INSERT INTO child VALUES ('a', 'Straße');"
              + "INSERT INTO child SELECT NULL, NULL FROM seq_1_to_500";
      Catalog catalog = openCatalog(directory, createDatabase(sql) + "tables: all");
      assertJoinedRows(catalog, "[a, p, Strasse]");
      assertThat(catalog.getSchema().tables().getFirst().columns().get(1).supportsLookups())
          .isTrue();
    }

    @Test
    void readsSpatialValuesAsNull() throws Exception {
      String sql =
          """
          CREATE TABLE t (a POINT, b LINESTRING, c POLYGON, d MULTIPOINT, e MULTILINESTRING, f MULTIPOLYGON, g GEOMETRYCOLLECTION);
          INSERT INTO t (a) VALUES (point(11.33, 50.98))
          """;
      assertThat(scanRows(openCatalog(directory, createDatabase(sql) + "tables: all"), 0))
          .containsExactly("[null, null, null, null, null, null, null]");
    }

    @Test
    void draftsTypesThatKeepEveryValue() throws Exception {
      writeDraft(
          createDatabase(
              """
              SET sql_mode = '';
              CREATE TABLE t (flag TINYINT(1), size BIGINT UNSIGNED, written DATE, sent DATE);
              INSERT INTO t VALUES (1, 5, '1792-06-01', '1792-06-01'), (2, 18446744073709551615, '1792-06-00', '0000-00-00')
              """));
      String draft = Files.readString(directory.resolve("draft.yaml"));
      assertThat(PeerConfig.loadFile(directory.resolve("draft.yaml")).publishesSnapshots())
          .isTrue();
      assertThat(scanRows(openCatalog(directory, draft.replace("tables: []", "tables: all")), 0))
          .containsExactly(
              "[1, 5, 1792-06-01, 1792-06-01]", "[2, 18446744073709551615, 1792-06, null]");
    }

    @ParameterizedTest
    @CsvSource(
        delimiter = '|',
        quoteCharacter = '"',
        textBlock =
            """
        BINARY(3) | x'f1e200' | x'f1e2' | f1e200
        BIGINT UNSIGNED | 18446744073709551615 | 18446744073709551615 | 18446744073709551615
        VARCHAR(9) | 'STA' | 'StA' | StA
        VARCHAR(9) CHARSET utf8mb4 COLLATE utf8mb4_unicode_ci | 'strasse' | 'Straße' | Straße
        VARCHAR(9) CHARSET utf8mb4 COLLATE utf8mb4_bin | 'StA ' | 'StA' | StA
        TINYINT(1) | 2 | 2 | 2
        BIT(64) | 18446744073709551615 | 18446744073709551615 | 18446744073709551615
        ENUM('x', 'y') | 'y' | 'y' | y
        UUID | '123e4567-e89b-12d3-a456-426614174000' | '123e4567-e89b-12d3-a456-426614174000' | 123e4567-e89b-12d3-a456-426614174000
        """)
    void joinsRowsThatAForeignKeyLinks(
        String type, String childKey, String parentKey, String expectedKey) throws Exception {
      assertKeysJoin("", type, type, childKey, parentKey, expectedKey);
    }

    @Test
    void joinsATinyintInACompositeUniqueKey() throws Exception {
      String sql =
          """
          CREATE TABLE child (name VARCHAR(9), part TINYINT(1), box INT);
          CREATE TABLE parent (name VARCHAR(9), part TINYINT(1), box INT, UNIQUE (box, part));
          ALTER TABLE child ADD FOREIGN KEY (box, part) REFERENCES parent (box, part);
          CREATE TABLE other (is_main TINYINT(1), box INT, UNIQUE (box, is_main));
          INSERT INTO parent VALUES ('p', 2, 1), ('q', 3, 1); INSERT INTO child VALUES ('a', 2, 1);
          INSERT INTO other VALUES (1, 1)
          """;
      Catalog catalog = openCatalog(directory, createDatabase(sql) + "tables: all");
      assertThat(scanRows(catalog, 0)).containsExactly("[a, 2, 1]");
      assertThat(scanRows(catalog, 1)).containsExactly("[true, 1]");
      assertThat(scanRows(catalog, 2)).containsExactlyInAnyOrder("[p, 2, 1]", "[q, 3, 1]");
    }
  }

  @Nested
  class Postgres extends EngineCases {
    Postgres() {
      super(Engine.POSTGRESQL);
    }

    @ParameterizedTest
    @CsvSource(
        delimiter = '|',
        quoteCharacter = '"',
        textBlock =
            """
        BYTEA | BYTEA | '\\xf1e200' | '\\xf1e200' | f1e200
        CITEXT | CITEXT | 'STA' | 'StA' | StA
        TEXT COLLATE caseless | TEXT COLLATE caseless | 'STA' | 'StA' | StA
        TEXT | TEXT COLLATE caseless | 'STA' | 'StA' | StA
        VARCHAR(9) | CHAR(5) | 'StA ' | 'StA' | StA
        CHAR(9) | CHAR(5) | 'StA' | 'StA' | StA
        siglum | siglum | 'STA' | 'StA' | StA
        VARCHAR(9) | padded | 'StA ' | 'StA' | StA
        INTERVAL | INTERVAL | '24 hours' | '1 day' | 1 day
        JSONB | JSONB | '[1.0]' | '[1]' | [1]
        NUMERIC[] | NUMERIC[] | '{1.0}' | '{1}' | {1}
        NUMRANGE | NUMRANGE | '[1.0,2.0)' | '[1,2)' | [1,2)
        CITEXT[] | CITEXT[] | '{STA}' | '{StA}' | {StA}
        siglum[] | siglum[] | '{STA}' | '{StA}' | {StA}
        mark | mark | '(STA,1.0)' | '(StA,1)' | (StA,1)
        mark[] | mark[] | ARRAY['(STA,1)'::mark] | ARRAY['(StA,1)'::mark] | "{""(StA,1)""}"
        span | span | '[1.0,2.0)' | '[1,2)' | [1,2)
        """)
    void joinsRowsThatAForeignKeyLinks(
        String childType, String parentType, String childKey, String parentKey, String expectedKey)
        throws Exception {
      assertKeysJoin(
          "CREATE EXTENSION citext; CREATE TYPE mark AS (fonds CITEXT, num NUMERIC); CREATE TYPE span AS RANGE (subtype = NUMERIC); CREATE DOMAIN siglum AS CITEXT; CREATE DOMAIN padded AS CHAR(5); CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);",
          childType,
          parentType,
          childKey,
          parentKey,
          expectedKey);
    }

    @ParameterizedTest
    @CsvSource({
      "SQL_ASCII, c3a4f09f9880, ä😀, e4",
      "SQL_ASCII, 3f, ?, eda080",
      "WIN1252, e480, ä€, 81",
      "WIN874, a180, ก€, db",
      "EUC_JP, c6fc8eb1ada18fb0a1, 日ｱ①丂, f5a1",
      "EUC_JP, 61a4a2, aあ, 8fa1a1",
      "EUC_CN, d6d0, 中, aaa1",
      "EUC_KR, c7d1, 한, c9a1",
      "EUC_TW, c4a18ea2a1a1, 一乂, 8ea2fefe"
    })
    void readsTextThatTheServerCannotConvertAsNull(
        String encoding, String validBytes, String expectedText, String invalidBytes)
        throws Exception {
      String database = "text_" + invalidBytes;
      server.executeSql(
          "postgres",
          "CREATE DATABASE %s ENCODING '%s' TEMPLATE template0".formatted(database, encoding));
      server.executeSql(
          database,
          "CREATE TABLE t (a TEXT); INSERT INTO t VALUES (convert_from('\\x%2$s', '%1$s')), (convert_from('\\x4a%3$s', '%1$s')), (NULL), ('')"
              .formatted(encoding, validBytes, invalidBytes));
      assertInvalidTextIsNull(server.formatSettings(database), expectedText);
    }

    @Test
    void joinsATimeThatReferencesAnInterval() throws Exception {
      String sql =
          formatTables("TIME", "INTERVAL")
              + "INSERT INTO parent VALUES ('p', '1 day'); INSERT INTO child VALUES ('a', '24:00')";
      assertJoinedRows(
          openCatalog(directory, createDatabase(sql) + "tables: all"), "[a, p, 1 day]");
    }

    @Test
    void lookupOfAnUnambiguousRowScansNoKey() throws Exception {
      String settings =
          server.createDatabase(
              "unambiguous",
              """
              CREATE TABLE unit (code CHAR(5) PRIMARY KEY); INSERT INTO unit VALUES ('Box');
              CREATE TABLE item (code VARCHAR(9) REFERENCES unit, num INT, PRIMARY KEY (num, code));
              INSERT INTO item VALUES ('Box', 1), ('Box', 3)
              """);
      ForeignKeyJoins.assertOnlyAmbiguousRowsCheckTheKey(
          openCatalog(directory, settings + "tables: all"),
          () -> server.executeSql("unambiguous", "INSERT INTO item VALUES ('Box ', 1)"));
    }

    @Test
    void respelledPrimaryKeyEndsWithItsFirstCollision() throws Exception {
      String settings =
          server.createDatabase(
              "collision",
              """
              CREATE TABLE unit (code CHAR(5) PRIMARY KEY); INSERT INTO unit VALUES ('Box');
              CREATE TABLE item (code VARCHAR(9) REFERENCES unit, num INT, PRIMARY KEY (code, num));
              INSERT INTO item VALUES ('Box', 1), ('Box ', 2)
              """);
      ForeignKeyJoins.assertKeyEndsBeforeASubquery(
          openCatalog(directory, settings + "tables: all"),
          () -> server.executeSql("collision", "INSERT INTO item VALUES ('Box ', 1)"));
    }

    @Test
    void parentThatIsNotUniqueKeepsEachSpelling() throws Exception {
      assertKeepsSeveralSpellings("CREATE EXTENSION citext;", "citext");
    }

    @ParameterizedTest
    @CsvSource(
        delimiter = '|',
        quoteCharacter = '"',
        textBlock =
            """
        CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false) | VARCHAR(9) COLLATE caseless
        CREATE EXTENSION citext; CREATE DOMAIN siglum AS citext NOT NULL | siglum
        CREATE SCHEMA extra; GRANT USAGE ON SCHEMA extra TO PUBLIC; CREATE EXTENSION citext SCHEMA extra | extra.citext
        """)
    void joinsCompositeKeysOfEachCaselessType(String setupSql, String type) throws Exception {
      String sql = setupSql + ";" + ForeignKeyJoins.formatCompositeKeys(type);
      ForeignKeyJoins.assertCompositeKeysJoin(
          openCatalog(directory, createDatabase(sql) + "tables: all"));
    }

    @Test
    void joinsCitextKeysWhoseExtensionIsNotOnTheSearchPath() throws Exception {
      assertKeysJoin(
          "CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;",
          "extensions.citext",
          "extensions.citext",
          "'STA'",
          "'StA'",
          "StA");
    }

    @Test
    void primaryKeyDoesNotCoverInheritingTables() throws Exception {
      String settings =
          createDatabase(
                  "CREATE TABLE letter (nr INTEGER PRIMARY KEY); CREATE TABLE postcard () INHERITS (letter)")
              + "tables: [letter]\n";
      Catalog catalog = openCatalog(directory, settings);
      assertThat(catalog.getLayout().tables().getFirst().primaryKey()).isEmpty();
      assertThat(listColumns(catalog, Column::local)).containsExactly("letter.nr");
      assertThat(
              openCatalog(directory, settings + "primary_keys: {letter: nr}")
                  .getLayout()
                  .tables()
                  .getFirst()
                  .primaryKey())
          .containsExactly(0);
    }

    @Test
    void invalidPrimaryKeyOfAPartitionedTableIsNoKey() throws Exception {
      String sql =
          """
          CREATE TABLE letter (nr INTEGER NOT NULL) PARTITION BY RANGE (nr); CREATE TABLE rest PARTITION OF letter DEFAULT;
          INSERT INTO letter VALUES (1), (1); ALTER TABLE ONLY letter ADD PRIMARY KEY (nr)
          """;
      Catalog catalog = openCatalog(directory, createDatabase(sql) + "tables: [letter]");
      assertThat(catalog.getLayout().tables().getFirst().primaryKey()).isEmpty();
      assertThat(listColumns(catalog, Column::local)).containsExactly("letter.nr");
    }

    @Test
    void draftNamesTablesUnderRowSecurity() throws Exception {
      String settings =
          createDatabase(
              "CREATE TABLE letter (a TEXT); CREATE TABLE person (a TEXT); ALTER TABLE letter ENABLE ROW LEVEL SECURITY;"
                  + " CREATE POLICY open_rows ON letter USING (a = 'open')");
      assertThat(writeDraft(settings).notes())
          .singleElement()
          .asString()
          .startsWith("letter: row-level security");
    }

    /** The server listens on 127.0.0.1 alone, which {@code 127.1} names without being listed. */
    @Test
    void requiresVerifiedTlsForAnotherHostName() throws Exception {
      String settings = createDatabase("SELECT 1").replace("//127.0.0.1", "//127.1") + "tables: []";
      assertThatThrownBy(() -> openCatalog(directory, settings))
          .hasMessageContaining("needs verified TLS");
      String withoutTls = settings.replaceFirst("\n", "?sslmode=disable\n");
      assertThat(openCatalog(directory, withoutTls).getLayout().tables()).isEmpty();
    }
  }
}
