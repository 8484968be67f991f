package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.lint.MappingDrafter;
import org.peerquery.model.Layout;
import org.peerquery.sql.MappingParser;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

class XmlImportTest extends ImportFixture {
  private Path writeFindingAid(String prolog, String components) throws Exception {
    return writeFile(
        "aid.xml",
        prolog
            + "<ead><eadheader><eadid>a</eadid></eadheader><archdesc level='fonds'><did><unittitle>Papers</unittitle></did><dsc>"
            + components
            + "</dsc></archdesc></ead>");
  }

  private static String formatComponent(String title) {
    return "<c01><did><unittitle>" + title + "</unittitle></did></c01>";
  }

  @Test
  void readsEad2002() throws Exception {
    assertThat(runImport("examples/files/finding-aid.xml")).contains("unit: 3 rows", "mirrors: 2");
    assertThat(queryCatalog("SELECT id, parent_id, position, kind, date, holder FROM unit"))
        .containsExactly(
            "zach|null|null|fonds|1786-01-01/1806-12-31|Observatory Archive",
            "zach.notebooks|zach|1|series|null|Observatory Archive",
            "zach.ceres|zach.notebooks|1|file|1801-12|Observatory Archive");
    assertThat(queryCatalog("SELECT * FROM unit_agent"))
        .containsExactly(
            "zach|creator|Zach, Franz Xaver von|https://d-nb.info/gnd/118808389",
            "zach.ceres|subject|Gauss, Carl Friedrich|https://d-nb.info/gnd/104234644");
  }

  @Test
  void readsEad3WithADescriptionAfterItsComponents() throws Exception {
    runImport(
        writeFile(
            "aid.xml",
            """
            <e:ead xmlns:e="http://ead3.archivists.org/schema/" xmlns="http://ead3.archivists.org/schema/">
            <control><recordid instanceurl="https://example.org/a">a</recordid></control>
            <archdesc level="otherlevel" otherlevel="estate"><did>
              <unittitle>1<emph>st</emph> papers<lb/>of Zach</unittitle>
              <unitdatestructured><daterange><fromdate standarddate="1790"/><todate standarddate="1791-02"/></daterange></unitdatestructured>
              <origination><persname><part>Zach</part><part>Franz</part></persname></origination></did>
              <dsc><c id="b"><did><container localtype="box">1</container></did></c></dsc>
              <scopecontent><head>Scope</head><p>One.</p><p>Two.</p></scopecontent>
            </archdesc></e:ead>"""));
    assertThat(queryCatalog("SELECT id, kind, title, identifier, date, description, url FROM unit"))
        .containsExactlyInAnyOrder(
            "a|estate|1st papers of Zach|null|1790-01-01/1791-02-28|One.\nTwo.|https://example.org/a",
            "a.b|null|null|box 1|null|null|https://example.org/a");
    assertThat(queryCatalog("SELECT name FROM unit_agent")).containsExactly("Zach, Franz");
  }

  @Test
  void storesNoByteOfAnInternalElement() throws Exception {
    Path internalFile =
        writeFile("secret.xml", "<ead audience='internal'><archdesc><did/></archdesc></ead>");
    runImport(
        internalFile,
        writeFindingAid(
            "<!DOCTYPE ead [<!ATTLIST odd audience CDATA 'internal'>]>",
            """
            <c audience=" Internal"><c audience="external"><did><unittitle>secret</unittitle></did></c></c>
            <c><did><unittitle>Letter by <persname audience="internal">secret</persname></unittitle>
              <unitid audience="internal">secret</unitid></did>
              <controlaccess audience="internal"><subject>secret</subject></controlaccess>
              <odd><p>secret</p></odd><acqinfo><p>secret</p></acqinfo></c>"""));
    assertThat(queryCatalog("SELECT title, position FROM unit"))
        .containsExactly("Papers|null", "Letter by|1");
    assertThat(directory.resolve("peer/catalog.db"))
        .content(StandardCharsets.ISO_8859_1)
        .doesNotContain("secret");
  }

  @Test
  void loadsNoDtdOrExternalEntity() throws Exception {
    String dtd = writeFile("ead.dtd", "<!ENTITY fromDtd 'loaded'>").toUri().toString();
    String text = writeFile("address.txt", "loaded").toUri().toString();
    String prolog =
        "<!DOCTYPE ead SYSTEM '%s' [<!ENTITY %% more SYSTEM '%1$s'> %%more; <!ENTITY file SYSTEM '%s'><!ENTITY own 'Zach'>]>"
            .formatted(dtd, text);
    assertThat(runImport(writeFindingAid(prolog, formatComponent("&own;&file;&fromDtd; &eacute;"))))
        .contains("external entities that were not loaded: 2");
    assertThat(queryCatalog("SELECT title FROM unit")).containsExactly("Papers", "Zach é");
  }

  @Test
  void refusesAnUnboundedExpansionOfEntities() throws Exception {
    StringBuilder prolog =
        new StringBuilder("<!DOCTYPE ead [<!ENTITY e0 '" + "x".repeat(1000) + "'>");
    for (int level = 1; level <= 9; level++) {
      prolog.append("<!ENTITY e%d '%s'>".formatted(level, ("&e" + (level - 1) + ";").repeat(10)));
    }
    assertThat(runFailingImport(writeFindingAid(prolog + "]>", formatComponent("&e9;"))))
        .contains("limit");
  }

  @Test
  void keepsIdsWhenASiblingIsInserted() throws Exception {
    String components = formatComponent("A") + formatComponent("B") + formatComponent("B");
    runImport(writeFindingAid("", components));
    List<String> rows = queryCatalog("SELECT id, title FROM unit");
    assertThat(runImport()).contains("unchanged");
    writeFindingAid("", formatComponent("New") + components);
    runImport();
    assertThat(queryCatalog("SELECT id, title FROM unit")).hasSize(5).containsAll(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "3 May 1925, 1930|1925-01-01/1930-12-31",
        "[ca. 1920s-1930s]|1920-01-01/1939-12-31",
        "1er juin 1871|1871",
        "5.6.1793|1793",
        "1925, undated|1925",
        "before 1900|../1900-12-31",
        "since 1900|null",
        "1885-92|1885-01-01/1892-12-31",
        "May 1914-18|null",
        "1990-|null",
        "1850+|null",
        "1850...|null",
        "[..1850]|../1850-12-31",
        "to 1850|null",
        "1850 to 1950|1850-01-01/1950-12-31",
        "1905-06|1905-01-01/1906-12-31",
        "12|null"
      })
  void readsADisplayDateOnlyIfItsYearsAreCertain(String text, String period) throws Exception {
    runImport(writeFindingAid("", "<c id='b'><did><unitdate>" + text + "</unitdate></did></c>"));
    assertThat(queryCatalog("SELECT date, date_text FROM unit WHERE id = 'a.b'"))
        .containsExactly(period + "|" + text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16", "windows-1252"})
  void readsCmifInItsDeclaredEncoding(String encoding) throws Exception {
    String text = Files.readString(Path.of("examples/files/letters.xml"));
    runImport(
        Files.write(
            directory.resolve("letters.txt"),
            text.replace("UTF-8", encoding)
                .replace("Gauss", "Gauß")
                .getBytes(Charset.forName(encoding))));
    assertThat(queryCatalog("SELECT id, title, date, url FROM letter"))
        .containsExactly(
            "astronomers.1|Carl Friedrich Gauß → Wilhelm Olbers|1802-01-18|https://edition.example.org/letters/1",
            "astronomers.2|Wilhelm Olbers → Franz Xaver von Zach|1802-03-01/1802-04-30|null");
    assertThat(queryCatalog("SELECT role, authority FROM letter_agent LIMIT 2"))
        .containsExactly("sender|https://d-nb.info/gnd/104234644", "addressee|null");
  }

  @Test
  void periodIsNullUnlessItCoversAllDates() throws Exception {
    String component =
        "<c><did><unitdate>%s</unitdate><unitdate type='bulk'>1900</unitdate></did></c>";
    String output =
        runImport(
            writeFindingAid(
                "", component.formatted("19th century") + component.formatted("undated")),
            writeFile("a.xml", "<dc><date>18th century</date><date>2020-03-01</date></dc>"),
            writeFile("b.xml", "<dc><date>1793-06-05T00:00:00Z</date><date>1795</date></dc>"),
            writeFile(
                "c.xml",
                "<record><controlfield tag='008'>900101k19001910</controlfield><datafield tag='245'><subfield code='f'>1850-1950</subfield></datafield></record>"));
    assertThat(output).contains("only in date_text: 2");
    assertThat(
            queryCatalog(
                "SELECT date FROM unit WHERE position > 0 UNION ALL SELECT date FROM record"))
        .containsExactly("null", "1900", "null", "1793-06-05/1795-12-31", "1850-01-01/1950-12-31");
  }

  @ParameterizedTest
  @CsvSource({
    "https://id.loc.gov/authorities/names/n5001.html, http://id.loc.gov/authorities/names/n5001",
    "https://lccn.loc.gov/n5001, http://id.loc.gov/authorities/names/n5001",
    "(lcsh)sh 8501, http://id.loc.gov/authorities/subjects/sh8501",
    "www.geonames.org/289/jena.html, https://www.geonames.org/289",
    "https://viaf.org/viaf/15/#Roth, https://viaf.org/viaf/15",
    "(uri)https://d-nb.info/gnd/16, https://d-nb.info/gnd/16",
    "https://wikidata.org/wiki/Q7, http://www.wikidata.org/entity/Q7",
    "(local)12, (local)12"
  })
  void givesAnAuthorityIdOneSpelling(String spelling, String expectedId) throws Exception {
    runImport(
        writeFindingAid(
            "",
            "<c><controlaccess><name authfilenumber='"
                + spelling
                + "'>N</name></controlaccess></c>"));
    assertThat(queryCatalog("SELECT authority FROM unit_agent")).containsExactly(expectedId);
  }

  @Test
  void takesNoSenderFromANoteOrAPlace() throws Exception {
    runImport(
        writeFile(
            "letters.xml",
            "<TEI><correspDesc><correspAction type='sent'><persName ref='#p1 http://d-nb.info/gnd/16'>Roth</persName><name type='place'>Jena</name><note>Not <persName>Lang</persName></note></correspAction></correspDesc></TEI>"));
    assertThat(queryCatalog("SELECT name, authority FROM letter_agent"))
        .containsExactly("Roth|https://d-nb.info/gnd/16");
    assertThat(queryCatalog("SELECT name FROM letter_place")).containsExactly("Jena");
  }

  @Test
  void separatesWordsAtMarkupAndKeepsTheId() throws Exception {
    runImport(writeFindingAid("", formatComponent("Roths Letters1793")));
    List<String> ids = queryCatalog("SELECT id FROM unit");
    writeFindingAid("", formatComponent("<persname>Roth</persname>s Letters<date>1793</date>"));
    runImport();
    assertThat(queryCatalog("SELECT title FROM unit")).endsWith("Roths Letters 1793");
    assertThat(queryCatalog("SELECT id FROM unit")).isEqualTo(ids);
  }

  @ParameterizedTest
  @ValueSource(strings = {"&lt;&lt;Der>> Garten", "&#x98;Der&#x9C; Garten"})
  void removesTheSortingMarksOfAMarcTitle(String title) throws Exception {
    runImport(
        writeFile(
            "book.xml",
            "<record><datafield tag='245'><subfield code='a'>"
                + title
                + "</subfield></datafield></record>"));
    assertThat(queryCatalog("SELECT title FROM record")).containsExactly("Der Garten");
  }

  private Layout importLayout(String rootNames) throws Exception {
    List<Path> files = new ArrayList<>();
    for (String name : rootNames.split(" ", -1)) {
      files.add(writeFile(name + ".xml", "<" + name + "/>"));
    }
    runImport(files.toArray());
    Path peer =
        Files.move(directory.resolve("peer"), directory.resolve("peer" + System.nanoTime()));
    return Catalog.openCatalog(PeerConfig.loadFile(peer.resolve("peer.yaml"))).getLayout();
  }

  @ParameterizedTest
  @CsvSource({
    "ead, ead",
    "TEI, collection",
    "ead TEI, collection",
    "TEI, ead TEI",
    "collection, ead TEI"
  })
  void draftBetweenTwoFormatsCopiesEachTableOnce(String sourceRoots, String targetRoots)
      throws Exception {
    Map<String, Layout> layouts =
        Map.of("a", importLayout(sourceRoots), "b", importLayout(targetRoots));
    String draft = MappingDrafter.draftMapping("a", layouts.get("a"), "b", layouts.get("b"));
    assertThat(draft).doesNotContain("NULL", MappingDrafter.GUESS_MARK);
    assertThat(MappingParser.parseMapping("a_to_b", draft, layouts::get).rules())
        .extracting(rule -> rule.select().from().getFirst().tableIndex())
        .doesNotHaveDuplicates()
        .hasSameSizeAs(layouts.get("a").tables());
  }

  @Test
  void readsMarcXml() throws Exception {
    runImport(
        writeFile(
            "books.xml",
            """
            <collection xmlns="http://www.loc.gov/MARC21/slim">
            <record><leader>00000nam a2200000 a 4500</leader>
              <controlfield tag="001">17</controlfield><controlfield tag="003">DE-1</controlfield>
              <controlfield tag="008">900101m1778179ugw            000 0 ger d</controlfield>
              <datafield tag="100"><subfield code="a">Forster, G.,</subfield><subfield code="0">(DE-588)118534416</subfield><subfield code="e">author.</subfield></datafield>
              <datafield tag="245"><subfield code="a">Reise :</subfield><subfield code="b">um die Welt /</subfield><subfield code="c">von Forster</subfield></datafield>
              <datafield tag="856"><subfield code="u">javascript:alert(1)</subfield></datafield>
            </record>
            <record><leader>00000dam a2200000 a 4500</leader></record>
            <record><leader>00000nz  a2200000 a 4500</leader></record>
            </collection>"""));
    assertThat(queryCatalog("SELECT id, title, kind, date, language, url FROM record"))
        .containsExactly("DE-1.17|Reise : um die Welt|text|1778-01-01/1799-12-31|ger|null");
    assertThat(queryCatalog("SELECT role, name, authority FROM record_agent"))
        .containsExactly("author|Forster, G.|https://d-nb.info/gnd/118534416");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "<records><record/></records>|root element <records>",
        "<collection><item/></collection>|neither MARCXML nor Dublin Core",
        "<ead><archdesc>|line 1: the XML is not well-formed",
        "<ead/><ead/>|not well-formed",
        "<OAI-PMH><error code='badVerb'/></OAI-PMH>|badVerb",
        "''|not well-formed"
      })
  void namesTheProblemAndLeavesNoFile(String text, String message) throws Exception {
    assertThat(runFailingImport(writeFile("bad.xml", text))).contains("bad.xml", message);
    assertThat(directory.resolve("peer")).isEmptyDirectory();
  }
}
