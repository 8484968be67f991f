package org.peerquery.storage.draft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.storage.SqliteFixture.executeSql;
import static org.peerquery.storage.SqliteFixture.listColumns;
import static org.peerquery.storage.SqliteFixture.openCatalog;
import static org.peerquery.storage.SqliteFixture.scanRows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Column;
import org.peerquery.model.Deadline;
import org.peerquery.model.Table;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.LostValues;
import org.peerquery.storage.config.PeerConfig;

class ConfigDraftTest {
  private static final String SERIES =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100) ";

  @TempDir Path directory;
  private String draft;

  private List<String> writeDraft(String sql, Duration scanTimeout) throws Exception {
    executeSql(directory, sql);
    Path file = directory.resolve("draft.yaml");
    List<String> notes =
        ConfigDraft.writeDraft(
                file, new PeerConfig.Database("catalog.db", null, null, null), scanTimeout)
            .notes();
    draft = Files.readString(file).replace("tables: []", "tables: all");
    return notes;
  }

  private List<String> writeDraft(String sql) throws Exception {
    return writeDraft(sql, Duration.ofMinutes(1));
  }

  private static List<String> listRecordColumns(Catalog catalog) {
    return catalog.getLayout().tables().stream()
        .flatMap(
            table ->
                table.recordColumns().stream()
                    .map(index -> table.name() + "." + table.columns().get(index).name()))
        .toList();
  }

  @Test
  void draftsAPeriodForPartialDatesAndNotesAPair() throws Exception {
    List<String> notes =
        writeDraft(
            """
            CREATE TABLE t (sent DATE, circa DATE, date_not_before DATE, date_not_after DATE);
            INSERT INTO t (sent, circa) VALUES ('1793-06-05', '1793-06'), ('1793-06-00', 'c. 1790'), ('1793', NULL), ('0000-00-00', NULL);
            """);
    Catalog catalog = openCatalog(directory, draft);
    assertThat(catalog.getLayout().tables().getFirst().columns())
        .extracting(column -> column.type().getWireName())
        .containsExactly("period", "text", "date", "date");
    assertThat(scanRows(catalog, 0))
        .contains("[1793-06, c. 1790, null, null]", "[1793, null, null, null]");
    assertThat(notes)
        .singleElement()
        .asString()
        .startsWith("t: date_not_before and date_not_after");
  }

  @Test
  void draftsTypesThatKeepEveryValue() throws Exception {
    List<String> notes =
        writeDraft(
            """
            CREATE TABLE t (year INTEGER, flag BOOLEAN, saved DATE, width INTEGER, blank INTEGER, untyped, code, box_id INTEGER, image BLOB);
            INSERT INTO t VALUES (1790, 1, 1700000000, 3, 7, 1, '007', 1, NULL), ('c. 1799' || char(10) || 'tables: all', 2, 1700000001, 3.5, '', 2, 8, 'x', NULL);
            CREATE TABLE u (size INTEGER); INSERT INTO u VALUES (x'00');
            """);
    Catalog catalog = openCatalog(directory, draft);
    assertThat(scanRows(catalog, 0))
        .containsExactly(
            "[1790, 1, 1700000000, 3, 7, 1, 007, 1, null]",
            "[c. 1799\ntables: all, 2, 1700000001, 3.5, null, 2, 8, x, null]");
    assertThat(catalog.getLayout().tables().getFirst().columns())
        .extracting(column -> column.type().getWireName())
        .containsExactly(
            "text", "integer", "integer", "decimal", "integer", "integer", "text", "text", "text");
    assertThat(listColumns(catalog, Column::local)).containsExactly("t.box_id");
    assertThat(notes).singleElement().asString().startsWith("u: 1 values of size read as NULL");
    assertThat(LostValues.countLostValues(catalog, Deadline.afterMillis(60_000)))
        .extracting(table -> table.countsByColumn().toString())
        .containsExactly("{}", "{size=1}");
  }

  @Test
  void keepsUncertainDatesAsTextAndCountsThoseThatAreNoPeriod() throws Exception {
    writeDraft(
        """
        CREATE TABLE t (made DATE, number TEXT);
        INSERT INTO t VALUES ('1793-06', '1001'), ('um 1790', '1002'), ('1885-1892', '1003'), ('Easter', '1003a');
        CREATE TABLE u (made DATE); INSERT INTO u VALUES ('1793-06-05'), ('1538-09-20~');
        """);
    Catalog catalog = openCatalog(directory, draft);
    assertThat(scanRows(catalog, 1)).containsExactly("[1793-06-05]", "[1538-09-20~]");
    assertThat(LostValues.countLostValues(catalog, Deadline.afterMillis(60_000)))
        .extracting(table -> table.unreadPeriodsByColumn().toString())
        .containsExactly("{made=1}", "{}");
  }

  @Test
  void draftsRecordsAndProposesCodeTablesDefaultsAndRowNumbers() throws Exception {
    List<String> notes =
        writeDraft(
            """
            CREATE TABLE role (id INTEGER PRIMARY KEY, label TEXT);
            CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT);
            CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, person_id INTEGER REFERENCES person, is_public BOOLEAN, suppressed INTEGER, year INTEGER, scribe INTEGER);
            CREATE TABLE party (letter_id INTEGER REFERENCES letter, person_id INTEGER REFERENCES person, role_id INTEGER REFERENCES role);
            CREATE TABLE note (letter_ref INTEGER, body TEXT);
            INSERT INTO role VALUES (1, 'sender');
            %1$s INSERT INTO person SELECT i, 'name' FROM n;
            %1$s INSERT INTO letter SELECT i, 'title', i, i > 3, 0, 1700 + i, 101 - i FROM n;
            %1$s INSERT INTO party SELECT i, i, 1 FROM n;
            INSERT INTO note VALUES (7, 'torn');
            """
                .formatted(SERIES));
    assertThat(notes).anyMatch(note -> note.startsWith("letter: is_public marks 3 of 100 rows"));
    Catalog drafted = openCatalog(directory, draft);
    assertThat(listRecordColumns(drafted)).isEmpty();
    assertThat(drafted.getLayout().tables()).noneMatch(Table::isCodeTable);

    Catalog accepted = openCatalog(directory, draft.replace("\n  # ", "\n  "));
    assertThat(listRecordColumns(accepted)).containsExactly("party.letter_id");
    assertThat(accepted.getLayout().tables().stream().filter(Table::isCodeTable))
        .extracting(Table::name)
        .containsExactly("role");
    assertThat(listColumns(accepted, column -> Boolean.TRUE.equals(column.defaultValue())))
        .containsExactly("letter.is_public");
    assertThat(listColumns(accepted, column -> Long.valueOf(0).equals(column.defaultValue())))
        .containsExactly("letter.suppressed");
    assertThat(listColumns(accepted, Column::local))
        .contains("letter.scribe", "note.letter_ref")
        .doesNotContain("letter.year");
  }

  @Test
  void draftsNoRecordThatNamesAPersonOrASupertype() throws Exception {
    writeDraft(
        """
        CREATE TABLE object (id INTEGER PRIMARY KEY);
        CREATE TABLE person (id INTEGER PRIMARY KEY);
        CREATE TABLE letter (id INTEGER PRIMARY KEY REFERENCES object, person_id INTEGER REFERENCES person);
        CREATE TABLE letter_i18n (id INTEGER REFERENCES letter, culture TEXT, title TEXT, PRIMARY KEY (id, culture));
        CREATE TABLE relation (subject_id INTEGER REFERENCES object, object_id INTEGER REFERENCES object);
        """);
    assertThat(listRecordColumns(openCatalog(directory, draft))).containsExactly("letter_i18n.id");
  }

  @Test
  void draftsTextKeysByTheirMeaning() throws Exception {
    writeDraft(
        """
        CREATE TABLE box (code TEXT PRIMARY KEY);
        CREATE TABLE person (gnd TEXT PRIMARY KEY);
        CREATE TABLE scan (id TEXT PRIMARY KEY);
        CREATE TABLE sheet (shelfmark TEXT, title TEXT);
        CREATE TABLE writer (shelfmark TEXT, name TEXT);
        INSERT INTO box VALUES ('Box 7');
        INSERT INTO person VALUES ('118534416');
        INSERT INTO scan VALUES ('123e4567-e89b-12d3-a456-426614174000');
        INSERT INTO sheet VALUES ('A 1', 'x'), ('A 2', 'y');
        INSERT INTO writer VALUES ('A 1', 'p'), ('A 1', 'q');
        """);
    Catalog catalog = openCatalog(directory, draft);
    assertThat(listColumns(catalog, Column::peerScoped))
        .containsExactly("box.code", "sheet.shelfmark");
    assertThat(listColumns(catalog, Column::local)).containsExactly("scan.id");
    assertThat(listRecordColumns(catalog)).isEmpty();
    assertThat(draft).contains("# sheet: shelfmark", "# writer: shelfmark");
    assertThat(listColumns(catalog, column -> column.referencedTable() != null))
        .containsExactly("writer.shelfmark");
  }

  @Test
  void onlyProposesAShelfmarkThatALaterRowCanRepeat() throws Exception {
    writeDraft(
        "CREATE TABLE letter (shelfmark TEXT); INSERT INTO letter VALUES ('Box 6'), ('Box 7')");
    assertThat(listRecordColumns(openCatalog(directory, draft))).isEmpty();
    Catalog accepted =
        openCatalog(directory, draft.replace("# letter:", "letter:").replace("# - ", "- "));
    assertThat(listRecordColumns(accepted)).containsExactly("letter.shelfmark");
    assertThat(listColumns(accepted, Column::peerScoped)).containsExactly("letter.shelfmark");
  }

  @Test
  void notesAScanThatRanOutOfTime() throws Exception {
    assertThat(
            writeDraft(
                "CREATE VIEW endless AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT i FROM n",
                Duration.ofMillis(100)))
        .singleElement()
        .asString()
        .startsWith("endless: only the first");
  }

  @Test
  void onlyProposesRecordsThatCouldMergeLetters() throws Exception {
    writeDraft(
        """
        CREATE TABLE dossier (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE letter (id INTEGER PRIMARY KEY, dossier_id INTEGER REFERENCES dossier);
        CREATE TABLE volume (id INTEGER PRIMARY KEY);
        CREATE TABLE entry (volume_id INTEGER REFERENCES volume, number INTEGER, PRIMARY KEY (volume_id, number));
        """);
    assertThat(listRecordColumns(openCatalog(directory, draft))).isEmpty();
    assertThat(draft).contains("# letter: dossier_id", "# entry: volume_id");
  }

  @Test
  void scopesCompositeAndNumericKeysThatForeignKeysReference() throws Exception {
    writeDraft(
        """
        CREATE TABLE letter (fonds TEXT, number INTEGER, title TEXT, PRIMARY KEY (fonds, number));
        CREATE TABLE photo (id INTEGER PRIMARY KEY, number INTEGER UNIQUE, digits TEXT UNIQUE, gnd INTEGER UNIQUE, width INTEGER);
        CREATE TABLE sender (fonds TEXT, number INTEGER, FOREIGN KEY (fonds, number) REFERENCES letter);
        CREATE TABLE tag (a INTEGER REFERENCES photo (number), b TEXT REFERENCES photo (digits), c INTEGER REFERENCES photo (gnd));
        INSERT INTO photo VALUES (1, 7, '0815', 118534416, 9);
        """);
    assertThat(listColumns(openCatalog(directory, draft), Column::peerScoped))
        .containsExactly("letter.fonds", "letter.number", "photo.number", "photo.digits");
  }

  @Test
  void scopesAKeyNamedUriThatHoldsRelativePaths() throws Exception {
    writeDraft(
        """
        CREATE TABLE letter (uri TEXT PRIMARY KEY); INSERT INTO letter VALUES ('/objects/1');
        CREATE TABLE scan (uri TEXT PRIMARY KEY); INSERT INTO scan VALUES ('http://localhost/item/1');
        CREATE TABLE person (uri TEXT PRIMARY KEY); INSERT INTO person VALUES ('https://example.org/1');
        """);
    assertThat(listColumns(openCatalog(directory, draft), Column::peerScoped))
        .containsExactly("letter.uri", "scan.uri");
  }

  @Test
  void publishesATableWhoseScopedKeyOnlyAnUnlistedTableReferences() throws Exception {
    writeDraft(
        """
        CREATE TABLE letter (id INTEGER PRIMARY KEY, shelfmark TEXT UNIQUE);
        CREATE TABLE loan (shelfmark TEXT REFERENCES letter (shelfmark), borrower TEXT);
        """);
    assertThat(
            openCatalog(directory, draft.replace("tables: all", "tables: [letter]"))
                .getLayout()
                .tables())
        .extracting(Table::name)
        .containsExactly("letter");
  }

  @Test
  void scopesTheKeyOfFewLettersWithManyPages() throws Exception {
    writeDraft(
        """
        CREATE TABLE letter (fonds TEXT, number INTEGER, summary TEXT, PRIMARY KEY (fonds, number));
        CREATE TABLE page (fonds TEXT, number INTEGER, FOREIGN KEY (fonds, number) REFERENCES letter);
        INSERT INTO letter VALUES ('NL', 1, 'On Faust');
        """
            + "INSERT INTO page VALUES ('NL', 1);".repeat(20));
    assertThat(listColumns(openCatalog(directory, draft), Column::peerScoped))
        .containsExactly("letter.fonds", "letter.number");
  }

  @Test
  void scopesTheUrisOfAPrivateNetwork() throws Exception {
    writeDraft(
        """
        CREATE TABLE a (url TEXT PRIMARY KEY); INSERT INTO a VALUES ('http://atom/item/1.html');
        CREATE TABLE b (url TEXT PRIMARY KEY); INSERT INTO b VALUES ('http://192.168.0.2:8080/item/1');
        CREATE TABLE c (url TEXT PRIMARY KEY); INSERT INTO c VALUES ('https://omeka.local/item/1');
        CREATE TABLE d (url TEXT PRIMARY KEY); INSERT INTO d VALUES ('https://local.example.org:8443/1');
        """);
    assertThat(listColumns(openCatalog(directory, draft), Column::peerScoped))
        .containsExactly("a.url", "b.url", "c.url");
  }
}
