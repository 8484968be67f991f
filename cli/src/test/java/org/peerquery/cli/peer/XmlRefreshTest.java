package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.cli.Main;

class XmlRefreshTest extends ImportFixture {
  private Path source;

  @BeforeEach
  void createSource() throws Exception {
    source = Files.createDirectory(directory.resolve("source"));
  }

  private static String formatEad(String id, String content) {
    return "<ead><eadheader><eadid>%s</eadid></eadheader><archdesc><did><unittitle>%1$s</unittitle></did>%s</archdesc></ead>"
        .formatted(id, content);
  }

  private static String formatMarc(char status, String title, String fields) {
    return "<record><leader>00000%sam</leader><controlfield tag='001'>1</controlfield><datafield tag='245'><subfield code='a'>%s</subfield></datafield>%s</record>"
        .formatted(status, title, fields);
  }

  private static String formatPage(String baseUrl, String id, String content) {
    return "<OAI-PMH><request>%s</request><ListRecords><record><header><identifier>%s</identifier></header><metadata><dc><title>%1$s</title></dc></metadata></record>%s</ListRecords></OAI-PMH>"
        .formatted(baseUrl, id, content);
  }

  @Test
  void refusesAnImportThatTheNextPublishWouldUndo() throws Exception {
    Path oldFile = writeFile("2026.xml", formatEad("old", ""));
    runImport(oldFile);
    Files.delete(directory.resolve("peer/catalog.db"));
    assertThat(runFailingImport(writeFile("2027.xml", formatEad("new", ""))))
        .contains("another `source`", "2027.xml");
    runImport(oldFile);
  }

  @Test
  void readsOverAThousandNamedFilesAgain() throws Exception {
    List<Path> files = new ArrayList<>();
    for (int index = 0; index <= 1000; index++) {
      files.add(writeFile("source/" + index + ".xml", formatEad("f" + index, "")));
    }
    runImport(files.toArray());
    writeFile("source/0.xml", "<ead audience='internal'/>");
    runImport();
    assertThat(queryCatalog("SELECT COUNT(*) FROM unit")).containsExactly("1000");
  }

  @Test
  void keepsTheCatalogIfALinkHasLostItsTarget() throws Exception {
    writeFile("source/a.xml", formatEad("a", ""));
    Path target = writeFile("b.xml", formatEad("b", ""));
    Files.createSymbolicLink(source.resolve("b.xml"), target);
    runImport(source);
    Files.delete(target);
    assertThat(runFailingImport()).contains("b.xml: this is a link");
  }

  @Test
  void keepsTheCatalogIfAFileHasBecomeEmpty() throws Exception {
    writeFile("source/empty.xml", "<collection/>");
    writeFile("source/books.xml", formatMarc('n', "Book", ""));
    runImport(source);
    writeFile("source/books.xml", "<collection/>");
    assertThat(runFailingImport()).contains("books.xml has no record");
    writeFile("source/books.xml", formatMarc('d', "Book", ""));
    runImport();
    assertThat(queryCatalog("SELECT id FROM record")).isEmpty();
  }

  private static String formatRecords(String... ids) {
    return Stream.of(ids)
        .map(id -> "<record><controlfield tag='001'>" + id + "</controlfield></record>")
        .collect(Collectors.joining("", "<collection>", "</collection>"));
  }

  @Test
  void keepsTheCatalogIfOneFileIsEmptiedWhileAnotherGrows() throws Exception {
    writeFile("source/maps.xml", formatRecords("map"));
    writeFile("source/books.xml", formatRecords("a"));
    runImport(source);
    writeFile("source/maps.xml", formatRecords());
    writeFile("source/books.xml", formatRecords("a", "b", "c"));
    assertThat(runFailingImport()).contains("maps.xml has no record", "lose 1 records");
    Files.move(source.resolve("maps.xml"), source.resolve("maps 2027.xml"));
    assertThat(runFailingImport()).contains("maps 2027.xml has no record");
    writeFile("source/books.xml", formatRecords("a", "map"));
    runImport();
  }

  @Test
  void emptyUpdateFileBlocksNoWithdrawal() throws Exception {
    writeFile("source/full.xml", formatRecords("1", "2"));
    writeFile("source/new.xml", formatRecords("3"));
    runImport(source);
    writeFile("source/full.xml", formatRecords("1", "2", "3"));
    writeFile("source/new.xml", formatRecords());
    writeFile("source/deleted.xml", formatMarc('d', "", ""));
    runImport();
    assertThat(queryCatalog("SELECT id FROM record ORDER BY id")).containsExactly("2", "3");
    writeFile("source/new 2.xml", formatRecords());
    writeFile("source/full.xml", formatRecords("3"));
    runImport();
    assertThat(queryCatalog("SELECT id FROM record")).containsExactly("3");
  }

  @Test
  void emptyFileThatAnEarlierReleaseImportedBlocksNoRefresh() throws Exception {
    writeFile("source/full.xml", formatRecords("1"));
    writeFile("source/empty.xml", formatRecords());
    runImport(source);
    // That release recorded no file names, and imported drafts.
    Path stateFile = directory.resolve("peer/catalog.db.import");
    Files.writeString(
        stateFile,
        Files.readString(stateFile)
            .replaceAll("(?m)^\\w+_file\\..*$", "")
            .replace("source=", "source=earlier "));
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("peer/catalog.db"));
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("INSERT INTO record (id) VALUES ('draft')");
    }
    runImport();
    assertThat(queryCatalog("SELECT id FROM record")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"Hamlet, 050505, 1", "Faust, 050505, 0", "Hamlet, 990101, 0", "Hamlet, '', 0"})
  void suppressionAppliesUnlessTitleAndEntryDayDiffer(
      String title, String entryDay, String expectedCount) throws Exception {
    String fixedField = "<controlfield tag='008'>%s</controlfield>";
    writeFile("source/a.xml", formatMarc('n', "Faust", fixedField.formatted("990101")));
    writeFile(
        "source/b.xml",
        formatMarc(
            'n',
            title,
            fixedField.formatted(entryDay)
                + "<datafield tag='942'><subfield code='n'>1</subfield></datafield>"));
    runImport(source);
    assertThat(queryCatalog("SELECT COUNT(*) FROM record")).containsExactly(expectedCount);
  }

  @Test
  @ExpectedToFail("without 003 and a day of entry, two such records look like versions of one")
  void keepsTwoCatalogsRecordsWithOneNumberAndNoEntryDay() throws Exception {
    writeFile("source/a.xml", formatMarc('n', "Faust", ""));
    writeFile("source/b.xml", formatMarc('c', "Hamlet", ""));
    runImport(source);
    assertThat(queryCatalog("SELECT title FROM record")).containsExactly("Faust", "Hamlet");
  }

  @Test
  void keepsTheCatalogIfASavedPageIsMissing() throws Exception {
    writeFile("source/1.xml", formatPage("u", "a", "<resumptionToken>2</resumptionToken>"));
    Path lastPage = writeFile("source/2.xml", formatPage("u", "b", "<resumptionToken/>"));
    assertThat(runImport(source)).doesNotContain("note:");
    Files.delete(lastPage);
    assertThat(runFailingImport()).contains("1.xml", "next page");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.xml", "z.xml"})
  void appliesAMarcUpdateWithoutATimestamp(String updateName) throws Exception {
    writeFile("source/full.xml", formatMarc('n', "Old", ""));
    runImport(source);
    writeFile("source/" + updateName, formatMarc('c', "New", ""));
    runImport();
    assertThat(queryCatalog("SELECT id, title FROM record")).containsExactly("1|New");
    writeFile("source/" + updateName, formatMarc('d', "", "").replace("<leader>", "<leader>\n  "));
    runImport();
    assertThat(queryCatalog("SELECT id FROM record")).isEmpty();
  }

  @Test
  void keepsTheRecordsOfTwoCatalogsWithOneId() throws Exception {
    writeFile(
        "source/a.xml", formatMarc('n', "A", "<controlfield tag='008'>990101</controlfield>"));
    writeFile(
        "source/b.xml", formatMarc('c', "B", "<controlfield tag='008'>200101</controlfield>"));
    writeFile("source/c.xml", formatPage("C", "oai:localhost:1", ""));
    writeFile("source/d.xml", formatPage("D", "oai:localhost:1", ""));
    runImport(source);
    assertThat(queryCatalog("SELECT title FROM record")).containsExactly("A", "B", "C", "D");
  }

  @Test
  void omitsDraftsAndSuppressedRecords() throws Exception {
    String component =
        "<c><did><unittitle>%s</unittitle></did><odd type='publicationStatus'><p>%1$s</p></odd><c/></c>";
    writeFile(
        "source/a.xml",
        formatEad("a", component.formatted("Draft") + component.formatted("Published")));
    writeFile(
        "source/b.xml",
        formatMarc(
            'n', "Koha", "<datafield tag='942'><subfield code='n'>1</subfield></datafield>"));
    writeFile(
        "source/c.xml",
        formatMarc(
            'n',
            "FOLIO",
            "<datafield tag='999' ind1='f' ind2='f'><subfield code='t'>1</subfield></datafield>"));
    assertThat(runImport(source))
        .contains("drafts that were omitted", "suppressed records that were omitted: 2");
    assertThat(queryCatalog("SELECT title, position, description FROM unit"))
        .containsExactly("a|null|null", "Published|1|null", "null|1|null");
    assertThat(queryCatalog("SELECT id FROM record")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "more/b.xml|<ead/>|subdirectories",
        "b.xml|<ead><archDesc/></ead>|without a record",
        "b.xml|<ead><archdesc><xi:include href='c.inc'/></archdesc></ead>|XInclude",
        "b.xml|<record><header><identifier>1</identifier></header><metadata/></record>|without metadata",
        "b.xml|<OAI-PMH><ListRecords><resumptionToken>2</resumptionToken></ListRecords></OAI-PMH>|next page"
      })
  void notesWhatItOmits(String name, String text, String note) throws Exception {
    writeFile("source/a.xml", formatEad("a", ""));
    Files.createDirectories(source.resolve(name).resolveSibling(""));
    writeFile("source/" + name, text);
    assertThat(runImport(source)).containsPattern("note: .*" + note);
  }

  /** Imports, and exits once its input ends. */
  static final class PausingImport {
    private PausingImport() {}

    static void main(String[] arguments) throws IOException {
      PrintWriter output = new PrintWriter(new StringWriter());
      System.out.println("status " + Main.runCommand(output, output, arguments));
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }

  @Test
  void lateExitLeavesTheWorkingFileOfTheNextImport() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                PausingImport.class.getName(),
                "peer",
                "import",
                directory.resolve("peer").toString(),
                writeFile("a.xml", formatEad("a", "")).toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      assertThat(output.lines().filter(line -> line.startsWith("status")).findFirst())
          .hasValue("status 0");
      Path partial = writeFile("peer/catalog.db.partial", "next import");
      process.getOutputStream().close();
      process.waitFor();
      assertThat(partial).exists();
    } finally {
      process.destroy();
    }
  }
}
