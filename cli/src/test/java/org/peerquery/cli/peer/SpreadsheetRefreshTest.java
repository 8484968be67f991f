package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.model.Layout;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

class SpreadsheetRefreshTest extends ImportFixture {
  private Path configFile;

  @BeforeEach
  void importFirstFile() throws Exception {
    writeFile("photos.csv", "title\tyear\tbox\tmade\nMill\t1790\tA\t01/02/1790\n");
    runImport(directory.resolve("photos*.csv"), "--date-format", "d/M/yyyy", "--delimiter", "\t");
    configFile = directory.resolve("peer/peer.yaml");
    String draft = Files.readString(configFile);
    Files.writeString(
        configFile,
        "tables: all\n" + draft.substring(draft.indexOf("# source:")).replaceAll("(?m)^# ", ""));
  }

  private Layout readLayout() {
    return Catalog.openCatalog(PeerConfig.loadFile(configFile)).getLayout();
  }

  private List<String> readPublishedRows() {
    List<String> rows = new ArrayList<>();
    Catalog.openCatalog(PeerConfig.loadFile(configFile))
        .scanTable(0, row -> rows.add(row.toString()));
    return rows;
  }

  /** Starts again from {@code text}, whose lines are separated by slashes in spaces. */
  private void replaceFirstImport(String text, Object... options) throws Exception {
    Files.delete(configFile);
    Files.delete(directory.resolve("peer/catalog.db"));
    runImport(Stream.concat(Stream.of(writePhotos(text)), Arrays.stream(options)).toArray());
    String draft = Files.readString(configFile);
    Files.writeString(
        configFile,
        "tables: all\n" + draft.substring(draft.indexOf("# source:")).replaceAll("(?m)^# ", ""));
  }

  private Path writePhotos(String text) throws Exception {
    return writeFile("photos.csv", ("title;value / " + text).replace(" / ", "\n"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a;13.05.1793|a;13.05.1793 / b;1793-04-01|[a, 1793-05-13] [b, 1793-04-01]",
        "a;13/05/1793 / b;01/02/1793|b;01/02/1793|[b, 1793-02-01]",
        "a;13.05.1793|a;05/13/1793 / b;01/02/1793|[a, 1793-05-13] [b, 1793-01-02]",
        "a;13.05.1793|a;13.05.1793 / b;01/02/1793|[a, 1793-05-13] [b, null]",
        "a;1793-05-13|a;1793/05/13|[a, 1793-05-13]",
        "a;1793-05-13|a;1793-05-13 / b;3.11.4045|[a, 1793-05-13] [b, null]",
        "a;1962.1|a;1962.1 / b;1962.10|[a, 1962.1] [b, null]",
        "a;13.05.1793|a;13.05.1793 / b;3.4.1350|[a, 1793-05-13] [b, 1350-04-03]",
        "a;13.05.1793|a;13.05.1793 / b;3.11.4045|[a, 1793-05-13] [b, null]",
        "a;1793-05-13|a;1793-05-13 / b;3.4.1350|[a, 1793-05-13] [b, null]",
        "a;1793-05-13 / b;1793|a;1793-05-13 / b;1794-00-15|[a, 1793-05-13] [b, 1794]",
        "a;1962.11|a;1962.11 / b;1962.20|[a, 1962.11] [b, null]",
        "a;3.1|a;3.1 / b;3.10|[a, 3.1] [b, null]",
        "a;5,25|a;5,25 / b;12,50 / c;1450,50|[a, 5.25] [b, 12.5] [c, 1450.5]",
        "a;7|a;7 / b;8 / c;2.100 / d;101,102|[a, 7] [b, 8] [c, null] [d, null]",
        "a;true|a;true / b;1|[a, true] [b, null]",
        "a;2040-12-31|a;2040-12-31 / b;2050|[a, 2040-12-31] [b, null]"
      })
  void readsACellOnlyIfItHasOneReading(String first, String second, String expectedRows)
      throws Exception {
    replaceFirstImport(first);
    writePhotos(second);
    assertThat(runImport().contains("read as NULL")).isEqualTo(expectedRows.contains("null"));
    assertThat(String.join(" ", readPublishedRows())).isEqualTo(expectedRows);
    assertThat(queryCatalog("SELECT title FROM photos WHERE value IS NULL")).isEmpty();
  }

  @Test
  @ExpectedToFail("a kept type has no value for this cell")
  void publishesANewCellOfAnotherType() throws Exception {
    replaceFirstImport("a;1790");
    writePhotos("a;1790 / b;um 1790");
    runImport();
    assertThat(readPublishedRows()).doesNotContain("[b, null]");
  }

  @Test
  void keepsReadingTheAmountsOfADeclaredType() throws Exception {
    replaceFirstImport("a;1.50", "--type", "photos.value=decimal");
    writePhotos("a;1.50 / b;2.10");
    runImport();
    assertThat(readPublishedRows()).containsExactly("[a, 1.5]", "[b, 2.1]");
  }

  @Test
  void refusesAFormatThatWouldChangeTheMeaningOfCells() throws Exception {
    replaceFirstImport("a;13/05/1793 / b;01/02/1793");
    writePhotos("a;05/13/1793 / b;02/01/1793");
    assertThat(runFailingImport()).contains("another format", "date_format");
  }

  @Test
  void refusesAnInsertedColumnWithoutAHeader() throws Exception {
    replaceFirstImport("a;b", "--no-header");
    writeFile("photos.csv", "closed;title;value\n");
    assertThat(runFailingImport()).contains("more columns have no name");
  }

  @Test
  void onlyATableThatIsPublishedOrInAViewMustKeepItsRows() throws Exception {
    String config = Files.readString(configFile).replace("tables: all", "tables: [photos]");
    Files.writeString(configFile, config + "views: {place: SELECT name FROM Photos_Places}\n");
    Path notes = writeFile("photos notes.csv", "title\tnote\nMill\tclosed\n");
    Path places = writeFile("photos places.csv", "name\tcode\nUster\tU\n");
    runImport();
    Files.writeString(notes, "title\tnote\n");
    runImport();
    Files.delete(notes);
    runImport();
    Files.delete(places);
    assertThat(runFailingImport()).contains("rows of the table photos_places");
  }

  @Test
  void refusesTwoSuccessorsOfAFile() throws Exception {
    Path first = Files.move(directory.resolve("photos.csv"), directory.resolve("photos 2027.csv"));
    Files.copy(first, directory.resolve("photos 2027 (closed).csv"));
    assertThat(runFailingImport()).contains("photos (from photos.csv) could be those of");
  }

  @Test
  void refreshesTheCatalogOfAReleaseThatRecordedNoOrigin() throws Exception {
    replaceFirstImport("a;1.5");
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("peer/catalog.db"));
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("DROP TABLE photos; CREATE TABLE photos (title TEXT, value DECIMAL)");
    }
    writePhotos("a;1.50");
    runImport();
    writeFile("photos.csv", "title*;title;value\nclosed;b;2.10\n");
    runImport();
    assertThat(queryCatalog("SELECT title, value FROM photos")).containsExactly("b|2.1");
  }

  @Test
  void keepsTheNamesTypesAndOrderOfTheLayout() throws Exception {
    Layout layout = readLayout();
    Files.delete(directory.resolve("photos.csv"));
    writeFile(
        "photos (2).csv",
        "year\ttitle\tbox\tmade\n1790\tMill\t1\t01/02/1790\num 1790\tPond\t2\t\n1791\tBarn\t3\t\n007\tHut\t4\t\n");
    assertThat(runImport())
        .contains("photos.year that are no valid integer", "2, such as `um 1790`");
    assertThat(readLayout()).isEqualTo(layout);
    assertThat(queryCatalog("SELECT * FROM photos"))
        .containsExactly(
            "Mill|1790|1|1790-02-01", "Pond|um 1790|2|null", "Barn|1791|3|null", "Hut|007|4|null");
    assertThat(readPublishedRows()).endsWith("[Hut, null, 4, null]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "title,box,made;Mill,A,01/02/1790|lacks the column photos.year",
        "title,year,box,made;Mill,x,A,01/02/1790;Pond,y,A,01/02/1790|most of the column",
        "title,year,box,made|it has no rows",
        "title,year,box,box,made;Mill,1,A,B,01/02/1790|more columns are named `box`",
        "''|no file matches"
      })
  void keepsTheCatalogIfTheSourceDoesNotFit(String text, String message) throws Exception {
    List<String> rows = queryCatalog("SELECT * FROM photos");
    Files.delete(directory.resolve("photos.csv"));
    if (!text.isEmpty()) {
      writeFile("photos.csv", text.replace(',', '\t').replace(';', '\n'));
    }
    assertThat(runFailingImport()).contains(message);
    assertThat(queryCatalog("SELECT * FROM photos")).isEqualTo(rows);
  }

  @Test
  void replacesNoDatabaseOfAnotherProgram() throws Exception {
    Path database = directory.resolve("peer/catalog.db");
    Files.delete(database);
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE photos AS SELECT 'own' AS title");
    }
    assertThat(runFailingImport()).contains("does not replace it");
    assertThat(queryCatalog("SELECT * FROM photos")).containsExactly("own");
  }
}
