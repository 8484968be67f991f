package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.poi.ss.usermodel.Row;
import org.apache.poi.ss.usermodel.Sheet;
import org.apache.poi.xssf.usermodel.XSSFWorkbook;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits a source at random, and compares each refresh with the model that wrote the source. */
class RefreshPropertyTest extends ImportFixture {
  private static final int STEP_COUNT = 12;

  private int serialNumber;

  private Path clearSourceDirectory() throws Exception {
    Path source = Files.createDirectories(directory.resolve("source"));
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    return source;
  }

  /** Has one of few ids in its file, and a description that no other unit has. */
  private final class Unit {
    final String description = "unit " + ++serialNumber;
    final String sourceId;
    final String title;
    final List<Unit> children = new ArrayList<>();

    Unit(Random random, int depth) {
      sourceId = List.of("MSS", "MSS", "B").get(random.nextInt(3));
      title = List.of("Letters", "Maps").get(random.nextInt(2));
      for (int count = depth > 0 ? random.nextInt(3) : 0; count > 0; count--) {
        children.add(new Unit(random, depth - 1));
      }
    }

    String formatXml(String name) {
      return "<%1$s><did><unitid>%2$s</unitid><unittitle>%3$s</unittitle><abstract>%4$s</abstract></did>%5$s</%1$s>"
          .formatted(
              name,
              sourceId,
              title,
              description,
              children.stream().map(child -> child.formatXml("c")).collect(Collectors.joining()));
    }

    Stream<Unit> streamSubtree() {
      return Stream.concat(Stream.of(this), children.stream().flatMap(Unit::streamSubtree));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void eachUnitKeepsItsIdAndItsParent(int seed) throws Exception {
    Random random = new Random(seed);
    Unit archive = new Unit(random, 0);
    archive.children.add(new Unit(random, 2));
    Map<String, String> lastIds = Map.of();
    for (int step = 0; step < STEP_COUNT; step++) {
      List<Unit> units = archive.streamSubtree().toList();
      List<Unit> siblings =
          random.nextBoolean()
              ? archive.children
              : units.get(random.nextInt(units.size())).children;
      if (siblings.size() > 1 && random.nextInt(3) == 0) {
        siblings.remove(random.nextInt(siblings.size()));
      } else {
        siblings.add(new Unit(random, 2));
      }
      archive.streamSubtree().forEach(unit -> Collections.shuffle(unit.children, random));
      Path source = clearSourceDirectory();
      for (int index = 0; index < archive.children.size(); index++) {
        Files.writeString(
            source.resolve(index + ".xml"),
            "<ead>" + archive.children.get(index).formatXml("archdesc") + "</ead>");
      }
      var _ = step == 0 ? runImport(source) : runImport();

      assertThat(
              queryCatalog(
                  "SELECT u.description, p.description FROM unit u LEFT JOIN unit p ON p.id = u.parent_id"))
          .containsExactlyInAnyOrderElementsOf(
              archive
                  .streamSubtree()
                  .flatMap(
                      parent ->
                          parent.children.stream()
                              .map(
                                  child ->
                                      child.description
                                          + "|"
                                          + (parent.equals(archive) ? "null" : parent.description)))
                  .toList());
      Map<String, String> ids = new HashMap<>();
      for (String row : queryCatalog("SELECT description, id FROM unit")) {
        ids.put(row.substring(0, row.indexOf('|')), row.substring(row.indexOf('|') + 1));
      }
      for (Map.Entry<String, String> last : lastIds.entrySet()) {
        if (ids.containsKey(last.getKey())) {
          assertThat(ids).as("step %d", step).contains(last);
        } else {
          assertThat(ids.values()).as("step %d", step).doesNotContain(last.getValue());
        }
      }
      lastIds = ids;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void latestVersionOfEachRecordWinsInAnyOrderOfFiles(int seed) throws Exception {
    Random random = new Random(seed);
    boolean isMarc = seed % 2 == 0;
    Map<String, String> titlesById = new TreeMap<>();
    Path source = clearSourceDirectory();
    for (int step = 0; step < 2 * STEP_COUNT; step++) {
      String id = "oai:example.org:" + random.nextInt(4);
      boolean isDeleted = titlesById.containsKey(id) && random.nextInt(3) == 0;
      String title = "Version " + step;
      LocalDate day = LocalDate.of(2026, 1, 1).plusDays(step);
      Files.writeString(
          source.resolve(random.nextInt(1000) + "-" + step + ".xml"),
          isMarc
              ? "<record><leader>00000%sam</leader><controlfield tag='001'>%s</controlfield><controlfield tag='005'>%s</controlfield><datafield tag='245'><subfield code='a'>%s</subfield></datafield></record>"
                  .formatted(
                      isDeleted ? "d" : titlesById.containsKey(id) ? "c" : "n",
                      id,
                      DateTimeFormatter.BASIC_ISO_DATE.format(day),
                      title)
              : "<OAI-PMH><GetRecord><record><header %s><identifier>%s</identifier><datestamp>%s</datestamp></header><metadata><dc><title>%s</title></dc></metadata></record></GetRecord></OAI-PMH>"
                  .formatted(isDeleted ? "status='deleted'" : "", id, day, title));
      var _ = isDeleted ? titlesById.remove(id) : titlesById.put(id, title);
      var _ = step == 0 ? runImport(source) : runImport();
      assertThat(queryCatalog("SELECT id || '=' || title FROM record ORDER BY id"))
          .as("step %d", step)
          .isEqualTo(titlesById.entrySet().stream().map(Object::toString).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void tableHasOnlyTheCellsOfItsOwnSheetAndColumns(int seed) throws Exception {
    Random random = new Random(seed);
    List<String> sheetNames = new ArrayList<>(List.of("Open"));
    List<String> newSheetNames = new ArrayList<>(List.of("Closed", "letters", "open (2)"));
    List<String> headers = new ArrayList<>(List.of("Title", "Notes", "Date"));
    List<String> newHeaders = new ArrayList<>(List.of("Notes*", "NOTES", "notes 2", "(Title)"));
    Map<String, String> expectedDates = new LinkedHashMap<>(Map.of("13.05.1793", "1793-05-13"));
    List<Map.Entry<String, String>> dateCells =
        List.of(
            Map.entry("01.02.1794", "1794-02-01"),
            Map.entry("1795-04-01", "1795-04-01"),
            Map.entry("2050", "2050"));
    Path file = directory.resolve("letters.xlsx");
    for (int step = 0; step < STEP_COUNT; step++) {
      try (XSSFWorkbook workbook = new XSSFWorkbook();
          OutputStream output = Files.newOutputStream(file)) {
        for (String sheetName : sheetNames) {
          Sheet sheet = workbook.createSheet(sheetName);
          addRow(sheet, headers.stream());
          for (String date : expectedDates.keySet()) {
            addRow(
                sheet,
                headers.stream()
                    .map(header -> header.equals("Date") ? date : sheetName + "." + header));
          }
        }
        workbook.write(output);
      }
      var _ = step == 0 ? runImport(file) : runImport();
      writeFile("peer/peer.yaml", "tables: [letters]\nsource: {files: '" + file + "'}\n");
      assertThat(queryCatalog("SELECT title, notes, date FROM letters"))
          .as("step %d", step)
          .isEqualTo(
              expectedDates.values().stream()
                  .map(date -> "Open.Title|Open.Notes|" + date)
                  .toList());

      int action = random.nextInt(3);
      if (action == 0 && !newSheetNames.isEmpty()) {
        sheetNames.add(newSheetNames.remove(random.nextInt(newSheetNames.size())));
      } else if (action == 1 && !newHeaders.isEmpty()) {
        headers.add(newHeaders.remove(random.nextInt(newHeaders.size())));
      } else {
        Map.Entry<String, String> cell = dateCells.get(random.nextInt(dateCells.size()));
        expectedDates.put(cell.getKey(), cell.getValue());
      }
      Collections.shuffle(sheetNames, random);
      Collections.shuffle(headers, random);
    }
  }

  private static void addRow(Sheet sheet, Stream<String> cells) {
    Row row = sheet.createRow(sheet.getPhysicalNumberOfRows());
    cells.forEach(text -> row.createCell(row.getPhysicalNumberOfCells()).setCellValue(text));
  }
}
