package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.cli.Main;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

class PeerImportCommandTest {
  @TempDir Path directory;
  private final StringWriter output = new StringWriter();

  private int runCommand(String... arguments) {
    return Main.runCommand(new PrintWriter(output), new PrintWriter(output), arguments);
  }

  private int importText(String text, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("My Letters.csv"), text);
    return runCommand(
        Stream.concat(
                Stream.of("peer", "import", directory.resolve("peer").toString(), file.toString()),
                Arrays.stream(options))
            .toArray(String[]::new));
  }

  private List<String> readRows() throws IOException {
    Path peerYaml = directory.resolve("peer/peer.yaml");
    assertThat(Catalog.openCatalog(PeerConfig.loadFile(peerYaml)).getLayout().tables()).isEmpty();
    Files.writeString(
        peerYaml, Files.readString(peerYaml).replace("tables: []", "tables: [my_letters]"));
    Catalog catalog = Catalog.openCatalog(PeerConfig.loadFile(peerYaml));
    List<String> rows =
        new ArrayList<>(
            List.of(
                catalog.getLayout().tables().getFirst().columns().stream()
                    .map(column -> column.name() + " " + column.type())
                    .toList()
                    .toString()));
    catalog.scanTable(0, row -> rows.add(row.toString()));
    return rows;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sender name,written,price,box\n\"Müller, J.\",1793-07-23,1200.5,007\nKant,,2,12\n",
        "\uFEFFSender Name;Written;Price;Box;;\r\nMu\u0308ller, J.;23.07.1793;1.200,50;007;;\r\n;;;;;\r\n Kant ;;2,00;12\r\n",
        "sep=;\nLetters, 1793;;;\n\nsender name;written;price;box\nMüller, J.;7/23/1793;1200.5;007\nKant;;2;12",
        "sender name\twritten\tprice\tbox\rMüller, J.\t23 July 1793\t1,200.5\t007\rKant\t\t2\t12\r"
      })
  void readsFilesAsSpreadsheetsSaveThem(String text) throws IOException {
    assertThat(importText(text, "--progress")).as(output::toString).isZero();
    assertThat(readRows())
        .containsExactly(
            "[sender_name TEXT, written DATE, price DECIMAL, box TEXT]",
            "[Müller, J., 1793-07-23, 1200.5, 007]",
            "[Kant, null, 2, 12]");
    assertThat(output.toString()).contains("] 100%");
  }

  @Test
  void keepsEveryRowOfSeveralBatchesInOrder() throws IOException {
    StringBuilder text = new StringBuilder("number,price,code\n");
    List<String> expected = new ArrayList<>(List.of("[number INTEGER, price DECIMAL, code TEXT]"));
    for (int number = 0; number <= 30_000; number++) {
      String code = number < 30_000 ? "1" : "a, b";
      text.append(number).append(',').append(number).append(".25, \"").append(code).append("\" \n");
      expected.add("[" + number + ", " + number + ".25, " + code + "]");
    }
    assertThat(importText(text.toString())).as(output::toString).isZero();
    assertThat(readRows()).isEqualTo(expected);
  }

  @Test
  void keepsAsTextWhatATypeWouldChange() throws IOException {
    assertThat(
            importText(
                "year,mark,long,a,a,,flag\n1790,1.1,0.12345678901234567891,x,y,z,TRUE\nc. 1790,1.10,1,,,,false\n"))
        .isZero();
    assertThat(readRows())
        .containsExactly(
            "[year TEXT, mark TEXT, long TEXT, a TEXT, a_2 TEXT, column_6 TEXT, flag BOOLEAN]",
            "[1790, 1.1, 0.12345678901234567891, x, y, z, true]",
            "[c. 1790, 1.10, 1, null, null, null, false]");
    assertThat(output.toString()).contains("`c. 1790` on line 3 is not a valid integer");
  }

  @Test
  void reportsAnInvalidFirstCellANoBreakSpaceAndARowOfTotals() throws IOException {
    assertThat(importText("name,price\nAnna\u00A0Müller,n/a\nForster,1\nJacobi,2.5\nTotal,3.5\n"))
        .isZero();
    assertThat(output.toString())
        .contains(
            "`n/a` on line 2 is not a valid decimal",
            "on line 2 has a no-break space",
            "`Total` on line 5 may label a row of totals");
  }

  @Test
  void asksAboutAmbiguousValuesAndLeavesNoFile() throws IOException {
    String text = "written;count\n01/02/1793;1.234\n";
    assertThat(importText(text)).isEqualTo(1);
    assertThat(importText(text, "--date-format", "d/M/yyyy")).isEqualTo(1);
    assertThat(importText("a,b\n1,2\n1,2,3\n")).isEqualTo(1);
    assertThat(importText("a,b\n1,\"2\n")).isEqualTo(1);
    assertThat(importText("a,b\n1,x\n", "--type", "my_letters.b=date")).isEqualTo(1);
    assertThat(importText("a,b\n1,x\n", "--type", "my_letters.c=text")).isEqualTo(1);
    assertThat(output.toString())
        .contains(
            "line 2: `01/02/1793`",
            "--date-format M/d/yyyy",
            "line 2: `1.234`",
            "line 3: the row has 3 cells",
            "line 2: a quoted cell",
            "not a valid date",
            "names no column");
    assertThat(directory.resolve("peer")).isEmptyDirectory();
    assertThat(importText(text, "--date-format", "d/M/yyyy", "--decimal-separator", ",")).isZero();
    assertThat(importText("a\n1\n")).isEqualTo(1);
    assertThat(readRows()).containsExactly("[written DATE, count INTEGER]", "[1793-02-01, 1234]");
  }

  @Test
  void initGivesReasonsAndKeepsAnExistingFile() throws Exception {
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("catalog.db"));
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(
          "CREATE TABLE person (ref INTEGER PRIMARY KEY, \"x\ntables: all\" TEXT); CREATE TABLE letter (sender INTEGER REFERENCES person)");
    }
    assertThat(runCommand("peer", "init", directory.toString())).isZero();
    Path peerYaml = directory.resolve("peer.yaml");
    assertThat(Files.readString(peerYaml))
        .containsPattern("sender +integer +local +foreign key to person.ref")
        .contains("single-column primary key");
    assertThat(Catalog.openCatalog(PeerConfig.loadFile(peerYaml)).getLayout().tables()).isEmpty();
    Files.writeString(peerYaml, "tables: all");
    assertThat(runCommand("peer", "init", directory.toString())).isEqualTo(1);
    assertThat(peerYaml).hasContent("tables: all");
  }
}
