package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.storage.SqliteFixture.createCatalog;
import static org.peerquery.storage.SqliteFixture.scanRows;
import static org.peerquery.storage.catalog.ForeignKeyJoins.assertJoinedRows;
import static org.peerquery.storage.catalog.ForeignKeyJoins.formatTables;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqliteKeysTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      BLOB | BLOB | x'f1e200' | x'f1e200' | f1e200
      BINARY(3) | BINARY(3) | x'123456' | x'123456' | 123456
      TEXT COLLATE NOCASE | TEXT COLLATE NOCASE | 'STA' | 'StA' | StA
      TEXT | TEXT COLLATE NOCASE | 'STA' | 'StA' | StA
      TEXT | TEXT COLLATE RTRIM | 'StA  ' | 'StA' | StA
      """)
  void joinsRowsThatAForeignKeyLinks(
      String childType, String parentType, String childKey, String parentKey, String expectedKey)
      throws Exception {
    String sql =
        formatTables(childType, parentType)
            + "INSERT INTO parent VALUES ('p', %s), ('q', 'other'); INSERT INTO child VALUES ('a', %s), ('b', %1$s), ('c', 'orphan');"
                .formatted(parentKey, childKey);
    assertJoinedRows(
        createCatalog(directory, sql, "tables: all"),
        "[a, p, " + expectedKey + "]",
        "[b, p, " + expectedKey + "]");
  }

  @Test
  void readsTheSpellingOfTheReferencedRowThroughCompositeAndChainedKeys() throws Exception {
    Catalog catalog =
        createCatalog(
            directory,
            """
            CREATE TABLE a (id INTEGER, culture TEXT COLLATE NOCASE, PRIMARY KEY (id, culture));
            CREATE TABLE b (id INTEGER, culture TEXT, PRIMARY KEY (id, culture), FOREIGN KEY (id, culture) REFERENCES a);
            CREATE TABLE c (id INTEGER, culture TEXT, FOREIGN KEY (id, culture) REFERENCES b);
            INSERT INTO a VALUES (1, 'de'), (2, 'DE');
            INSERT INTO b VALUES (1, 'De'), (2, 'de'), (3, 'dE');
            INSERT INTO c SELECT * FROM b;
            """,
            "tables: all");
    assertThat(scanRows(catalog, 1)).containsExactly("[1, de]", "[2, DE]", "[3, dE]");
    assertThat(scanRows(catalog, 2)).containsExactly("[1, de]", "[2, DE]", "[3, dE]");
  }

  @Test
  void keepsSpellingsThatTheDatabaseDistinguishes() throws Exception {
    String sql =
        formatTables("TEXT COLLATE NOCASE", "TEXT")
            + "INSERT INTO parent VALUES ('p', 'StA'); INSERT INTO child VALUES ('a', 'STA'), ('b', 'StA');";
    assertJoinedRows(createCatalog(directory, sql, "tables: all"), "[b, p, StA]");
  }

  @Test
  void followsReferencesOfPeerYamlAndOfATableToItself() throws Exception {
    Catalog catalog =
        createCatalog(
            directory,
            """
            CREATE TABLE unit (code TEXT COLLATE NOCASE PRIMARY KEY, parent TEXT, image BLOB);
            INSERT INTO unit VALUES ('Box', NULL, x'00'), ('Leaf', 'BOX', NULL);
            """,
            "tables: all\nreferences: {unit.parent: unit.code}");
    assertThat(scanRows(catalog, 0)).containsExactly("[Box, null, null]", "[Leaf, Box, null]");
  }
}
