package org.peerquery.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.storage.SqliteFixture.createCatalog;
import static org.peerquery.storage.SqliteFixture.executeSql;
import static org.peerquery.storage.SqliteFixture.listColumns;
import static org.peerquery.storage.SqliteFixture.openCatalog;
import static org.peerquery.storage.SqliteFixture.scanRows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.keys.KeyLinks;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.storage.config.PeerConfig;

class CatalogTest {
  private static final String SCHEMA =
      """
      CREATE TABLE repository (isil TEXT PRIMARY KEY, name TEXT COLLATE NOCASE);
      CREATE TABLE person (ref INTEGER PRIMARY KEY, gnd INTEGER UNIQUE, name TEXT, place_id INTEGER, text_id TEXT);
      CREATE TABLE letter (id INTEGER, sender INTEGER REFERENCES person, holder TEXT REFERENCES Repository (ISIL), year INTEGER);
      CREATE INDEX repository_name ON repository (name);
      CREATE INDEX recent ON letter (year) WHERE year > 1900;
      """;

  @TempDir Path directory;

  @Test
  void fileInAnotherEncodingIsDescribedAgain() throws Exception {
    String sql = "CREATE TABLE place (name TEXT); CREATE INDEX by_name ON place (name)";
    Catalog catalog = createCatalog(directory, sql, "tables: all");
    Files.delete(directory.resolve("catalog.db"));
    Catalog reopened =
        createCatalog(directory, "PRAGMA encoding = 'UTF-16le'; " + sql, "tables: all");
    catalog.refreshLayout();
    assertThat(catalog.getSchema().tables()).isEqualTo(reopened.getSchema().tables());
  }

  @Test
  void classifiesColumnsByOverrideThenForeignKeyThenName() throws Exception {
    Catalog catalog =
        createCatalog(
            directory,
            SCHEMA,
            """
        tables: [Letter, person]
        views:
          dated: SELECT year, year AS listed, holder FROM letter;
        types: {dated.listed: integer}
        shared: [repository.isil]
        local: [PERSON.name]
        """);
    assertThat(listColumns(catalog, Column::local))
        .containsExactly(
            "dated.year",
            "letter.id",
            "letter.sender",
            "person.ref",
            "person.name",
            "person.place_id");
    assertThat(listColumns(catalog, Column::unique)).containsExactly("person.ref", "person.gnd");
    assertThat(listColumns(catalog, column -> column.referencedTable() != null))
        .containsExactly("letter.sender");
  }

  @Test
  void findsIndexesThroughViews() throws Exception {
    Catalog catalog =
        createCatalog(
            directory,
            SCHEMA,
            "tables: [letter]\nviews: {holder: 'SELECT name FROM repository', author: 'SELECT ref, name FROM person'}");
    assertThat(listColumns(catalog, Column::indexed)).containsExactly("author.ref", "holder.name");
  }

  @Test
  void readsInvalidValuesAndPlaceholdersAsNull() throws Exception {
    Catalog catalog =
        createCatalog(
            directory,
            """
        CREATE TABLE t (a TEXT, b INTEGER, c DECIMAL, d DATE, e BOOLEAN, f TEXT);
        INSERT INTO t VALUES ('u' || char(776), 9223372036854775807, 0.1, '1582-10-10', 1, '1.50'), ('?', 'c. 1790', 'x', '1830-00-00', 2, '1,5'),
          ('', 1.5, 3.0, '1790-05-02 10:00:00', 'false', NULL), (x'00', -1, 1e999, '0000-01-01', NULL, '7'), (CAST(x'ff' AS TEXT), 0, 0, 17900502, 0, '');
        """,
            "tables: all\ntypes: {t.f: decimal}\nnull_values: {t.a: ['?'], t.b: [-1]}");
    assertThat(scanRows(catalog, 0))
        .containsExactly(
            "[ü, 9223372036854775807, 0.1, 1582-10-10, true, 1.5]",
            "[null, null, null, null, null, null]",
            "[, null, 3, 1790-05-02, false, null]",
            "[null, null, null, null, null, 7]",
            "[null, 0, 0, null, false, null]");
    assertThat(catalog.countInvalidValues(0, Long.MAX_VALUE)).containsExactly(2, 2, 2, 3, 1, 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      local: [] | `tables` is required
      tables: all\\nnullvalues: {} | line 2: unknown key `nullvalues`
      tables: [leter] | no table `leter`
      tables: letter | expected a list
      tables: all\\ntables: [] | line 2: duplicate key
      tables: all\\nlocal: [letter.yaer] | line 2: there is no column `letter.yaer`
      tables: all\\nlocal: [letter.year]\\nshared: [letter.year] | line 3: `letter.year` has two conflicting
      tables: all\\ntypes: {letter.year: int} | unknown type `int`
      tables: all\\nviews: {letter: SELECT 1} | name of a published table
      tables: []\\nviews: {v: SELECT nothing_here FROM letter} | no such column: nothing_here
      tables: []\\nviews: {v: DELETE FROM letter} | A view is one SELECT
      tables: []\\nviews: {v: SELECT year + 1 AS next FROM letter} | types: {v.next: text}
      tables: all\\nload_limit: {connections: 0} | integer from 2 to 64
      tables: all\\nsearches: [{title: x}] | needs `title` and `sql`
      tables: all\\nprimary_keys: {leter: id} | line 2: `leter` names no table
      tables: all\\nprimary_keys: {letter: [id, ID]} | `letter.id` is listed twice
      tables: all\\nrecords: {letter: code} | there is no column `letter.code`
      tables: all\\nrecords: {letter: []} | at least one column
      tables: all\\nreferences: {letter.year: person} | Write `table.column`
      tables: all\\nreferences: {letter.year: letter.year} | must reference another column
      tables: all\\npeer_scoped: [letter.year] | `letter.year`, which is no natural key
      tables: all\\nlocal: [repository.isil]\\npeer_scoped: [repository.isil] | two conflicting
      tables: all\\ndefaults: {letter.year: unknown} | default `unknown` of `letter.year` is not a valid integer
      tables: all\\ncode_tables: [role] | `role` names no table
      tables: all\\nlinks: {letter: 'https://example.org/{code}'} | there is no column `letter.code`
      tables: all\\nlinks: {letter: 'https://example.org/{id'} | must be an http or https URL
      tables: all\\nlinks: {letter: 'javascript:alert({id})'} | must be an http or https URL
      tables: all\\nsearches: [{title: a, sql: b, counts: {year: c}}] | `counts` needs `table`
      tables: [a | invalid YAML
      local: []\\ntables:\u00A0all | Line 2 has a no-break space
      """)
  void refusesInvalidConfiguration(String peerYaml, String expectedMessage) {
    assertThatThrownBy(() -> createCatalog(directory, SCHEMA, peerYaml.replace("\\n", "\n")))
        .isInstanceOf(PeerQueryException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void readsSearchesAndLoadLimitFromWindowsFile() throws Exception {
    executeSql(directory, SCHEMA);
    Path renamed = Files.createDirectory(directory.resolve("a b?#%20"));
    Files.move(directory.resolve("catalog.db"), renamed.resolve("catalog.db"));
    PeerConfig config =
        openCatalog(
                renamed,
                "\uFEFFTables: all\r\nload_limit: {busy_percent: 20}\r\nsearches:\r\n- {title: By year, sql: 'SELECT ?', parameters: [no], Counts: {Table: l}}\r\n")
            .getConfig();
    assertThat(config.loadLimit()).isEqualTo(new PeerConfig.LoadLimit(3, 20));
    assertThat(config.searches())
        .containsExactly(
            new PeerConfig.SavedSearch(
                "By year",
                "SELECT ?",
                List.of("no"),
                false,
                new PeerConfig.Counts("l", null, "record")));
  }

  @Test
  void neverCreatesTheDatabase() {
    assertThatThrownBy(() -> openCatalog(directory, "tables: all")).hasMessageContaining("missing");
    assertThat(directory.resolve("catalog.db")).doesNotExist();
  }

  @Test
  void withholdsTableWhoseSettingNoLongerApplies() throws Exception {
    Catalog catalog =
        createCatalog(directory, SCHEMA, "tables: [letter, person]\nlocal: [letter.year]");
    List<Layout> layouts = new ArrayList<>();
    catalog.addLayoutListener(layouts::add);
    executeSql(directory, "ALTER TABLE letter RENAME year TO written");
    assertThat(catalog.refreshLayout().tables()).extracting(Table::name).containsExactly("person");
    assertThat(layouts).containsExactly(catalog.getLayout());
  }

  @Test
  void withholdsTheTablesWhoseKeysOrRecordsNeedAWithheldTable() throws Exception {
    Catalog catalog =
        createCatalog(
            directory,
            """
            CREATE TABLE unit (id INTEGER PRIMARY KEY, code TEXT UNIQUE, dated TEXT);
            CREATE TABLE sender (code TEXT REFERENCES unit (code), name TEXT);
            CREATE TABLE note (unit_id INTEGER REFERENCES unit, body TEXT);
            CREATE TABLE loan (unit_id INTEGER REFERENCES unit, borrower TEXT);
            """,
            "tables: all\ntypes: {unit.dated: period}\nrecords: {note: unit_id}");
    executeSql(directory, "ALTER TABLE unit RENAME dated TO written");
    assertThat(catalog.refreshLayout().tables()).extracting(Table::name).containsExactly("loan");
  }

  @Test
  void keepsTheScopeOfForeignKeysToAnUnpublishedKey() throws Exception {
    Layout layout =
        createCatalog(
                directory,
                """
                CREATE TABLE unit (code TEXT PRIMARY KEY);
                CREATE TABLE addressee (code TEXT REFERENCES unit, name TEXT);
                CREATE TABLE sender (code TEXT REFERENCES unit, name TEXT);
                """,
                "tables: [addressee, sender]\npeer_scoped: [unit.code]")
            .getLayout();
    assertThat(KeyLinks.collectDeclaredLinks(layout).retainPeerScoped(layout).getColumns())
        .containsExactlyInAnyOrder(
            layout.findColumn("addressee", "code"), layout.findColumn("sender", "code"));
  }
}
