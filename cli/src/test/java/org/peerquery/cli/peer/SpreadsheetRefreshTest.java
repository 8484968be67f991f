package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
            "Mill|1790|1|1790-02-01", "Pond|um 1790|2|null", "Barn|1791|3|null", "Hut|null|4|null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "title,box,made;Mill,A,01/02/1790|lacks the column photos.year",
        "title,year,box,made;Mill,x,A,01/02/1790;Pond,y,A,01/02/1790|most of the column",
        "title,year,box,made;Mill,1,A,01/02/1790;Pond,2,A,1790-03-04|another format",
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
