package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.apache.poi.ss.usermodel.Cell;
import org.apache.poi.ss.usermodel.CellStyle;
import org.apache.poi.ss.usermodel.FormulaError;
import org.apache.poi.ss.usermodel.Row;
import org.apache.poi.ss.usermodel.Sheet;
import org.apache.poi.xssf.usermodel.XSSFWorkbook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.config.PeerConfig;

class WorkbookImportTest extends ImportFixture {
  private final XSSFWorkbook workbook = new XSSFWorkbook();

  private static Row addRow(Sheet sheet, int rowIndex, String... texts) {
    Row row = sheet.createRow(rowIndex);
    for (int column = 0; column < texts.length; column++) {
      row.createCell(column).setCellValue(texts[column]);
    }
    return row;
  }

  private Cell addCell(Row row, int column, String format) {
    CellStyle style = workbook.createCellStyle();
    style.setDataFormat(workbook.createDataFormat().getFormat(format));
    Cell cell = row.createCell(column);
    cell.setCellStyle(style);
    return cell;
  }

  private Path saveWorkbook() throws Exception {
    Path file = directory.resolve("photos.xlsx");
    try (OutputStream output = Files.newOutputStream(file)) {
      workbook.write(output);
    }
    return file;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsCellsByTheirFormats(boolean countsFrom1904) throws Exception {
    workbook.getCTWorkbook().getWorkbookPr().setDate1904(countsFrom1904);
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Title", "Note", "Made", "Month", "Box", "Price", "Year");
    Row row = addRow(sheet, 2, " Mill,_x000D_\n\"old\"");
    addCell(row, 2, "m/d/yy").setCellValue(LocalDate.of(1925, 2, 1));
    addCell(row, 3, "mmm-yy").setCellValue(LocalDate.of(1925, 2, 1));
    addCell(row, 4, "000").setCellValue(7);
    addCell(row, 5, "#,##0.00 €").setCellValue(1234.1 + 0.2);
    row.createCell(6).setCellFormula("1900+25");
    row.getCell(6).setCellValue(1925);
    addRow(workbook.createSheet("Donors"), 0, "Name");
    workbook.setSheetHidden(1, true);
    workbook.createSheet("Empty");
    assertThat(runImport(saveWorkbook()))
        .contains("made date", "price decimal", "year integer", "hidden sheets");
    assertThat(queryCatalog("SELECT * FROM photos"))
        .containsExactly("Mill,\n\"old\"|null|1925-02-01|1925-02|007|1234.3|1925");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"Ms. \"000|17|Ms. 017",
        "\"DM \"0|17|DM 17",
        "\"Hs. \"General|17|Hs. 17",
        "\"1962/\"000|7|1962/007",
        "0\"/1962\"|7|7/1962",
        "\\A000|7|A007",
        "00000;@|7|00007",
        "[$-407]00000|7|00007",
        "00000\\-0000|70001|00007-0001",
        "000\"a\"|7|007a",
        "0\" cm\"|7|7",
        "0\" m2\"|7|7",
        "#\\ ##0|1234|1234",
        "#'##0|1234|1234",
        "#\\ ###\\ ##0\\ \"€\"|1234|1234",
        "\"DM \"#,##0.00|1234.5|1234.5",
        "#,##0.00 EUR|1234.5|1234.5",
        "0.00|12.5|12.5",
        "0.00E+00|1200|1200",
        "h:mm|0.5|12:00",
        "yyyy\\-mm\\-dd|-38923|1793-06-05",
        "yyyy\\-mm\\-dd|15|1900-01-15",
        "yyyy\\-mm\\-dd|-115859|1582-10-04",
        "yyyy\\-mm\\-dd|0|null",
        "d/m/yy h:mm|8557.5|1923-06-05T12:00:00",
        "[$-411]ggge\"年\"m\"月\"d\"日\"|8557|1923-06-05"
      })
  void readsANumberAsItsFormatShowsIt(String format, double number, String expectedText)
      throws Exception {
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Title", "Name");
    addCell(addRow(sheet, 1, "Mill"), 1, format).setCellValue(number);
    runImport(saveWorkbook());
    assertThat(queryCatalog("SELECT name FROM photos")).containsExactly(expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "27, xl, 8557, 1923-06-05",
    "31, xl, 8557, 1923-06-05",
    "57, xl, 8557, 1923-06-05",
    "14, Calc, 16, 1900-01-15"
  })
  void readsADateWithABuiltInFormat(short formatId, String program, int serial, String expectedDate)
      throws Exception {
    workbook.getCTWorkbook().addNewFileVersion().setAppName(program);
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Title", "Date");
    Cell cell = addCell(addRow(sheet, 1, "Mill"), 1, "0");
    cell.getCellStyle().setDataFormat(formatId);
    cell.setCellValue(serial);
    runImport(saveWorkbook());
    assertThat(queryCatalog("SELECT date FROM photos")).containsExactly(expectedDate);
  }

  @Test
  void asksAboutAnAccessionNumberWithAZeroAtItsEnd() throws Exception {
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Title", "Number");
    addCell(addRow(sheet, 1, "Mill"), 1, "0.00").setCellValue(1962.1);
    assertThat(runFailingImport(saveWorkbook())).contains("`1962.10`", "--type");
  }

  private void publishPhotos(Path file) throws Exception {
    runImport(file);
    writeFile("peer/peer.yaml", "tables: [photos]\nsource: {files: '" + file + "'}\n");
  }

  private List<String> readPublishedRows() {
    List<String> rows = new ArrayList<>();
    Catalog.openCatalog(PeerConfig.loadFile(directory.resolve("peer/peer.yaml")))
        .scanTable(0, row -> rows.add(row.toString()));
    return rows;
  }

  @Test
  void refreshReadsAPriceInTheRangeOfYears() throws Exception {
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Title", "Price");
    addCell(addRow(sheet, 1, "Mill"), 1, "0.00").setCellValue(7.5);
    publishPhotos(saveWorkbook());
    addCell(addRow(sheet, 2, "Pond"), 1, "0.00").setCellValue(1450.5);
    saveWorkbook();
    runImport();
    assertThat(readPublishedRows()).containsExactly("[Mill, 7.5]", "[Pond, 1450.5]");
  }

  @Test
  void failedFormulaIsPublishedAsNullAndIsNotEmptyToAView() throws Exception {
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Title", "Closed", "Until");
    addRow(sheet, 1, "Mill", "yes", "2040");
    Row broken = addRow(sheet, 2, "Pond");
    broken.createCell(1).setCellErrorValue(FormulaError.REF.getCode());
    broken.createCell(2).setCellFormula("C2");
    addRow(sheet, 3, "Barn").createCell(1).setCellErrorValue(FormulaError.NA.getCode());
    publishPhotos(saveWorkbook());
    assertThat(queryCatalog("SELECT title FROM photos WHERE closed IS NULL OR until IS NULL"))
        .containsExactly("Barn");
    assertThat(readPublishedRows())
        .containsExactly("[Mill, yes, 2040]", "[Pond, null, null]", "[Barn, null, null]");
  }

  @Test
  void refreshFailsIfAColumnHasLostAllResults() throws Exception {
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Title", "Closed", "Unused");
    Row row = addRow(sheet, 1, "Mill", "yes");
    row.createCell(2).setCellFormula("A2");
    publishPhotos(saveWorkbook());
    runImport();
    row.getCell(0).setCellValue("Pond");
    saveWorkbook();
    runImport();
    row.createCell(1).setCellFormula("A2");
    saveWorkbook();
    assertThat(runFailingImport()).contains("photos.closed", "no saved result");
  }

  @Test
  void readsAWorkbookWithManyPictures() throws Exception {
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Title", "Name");
    for (int index = 0; index < 1100; index++) {
      workbook.addPicture(new byte[] {1}, XSSFWorkbook.PICTURE_TYPE_PNG);
    }
    assertThat(runImport(saveWorkbook())).contains("photos: 0 rows");
  }

  @Test
  void namesTablesAfterSheetsAndAsksAboutATitleRow() throws Exception {
    for (String name : new String[] {"Letters 1790", "Persons"}) {
      Sheet sheet = workbook.createSheet(name);
      addRow(sheet, 0, "Inventory");
      addRow(sheet, 1, "Name", "Title");
      addRow(sheet, 2, name, "Ode");
    }
    addRow(workbook.createSheet("Read me"), 0, "Ask the archivist");
    Path file = saveWorkbook();
    assertThat(runFailingImport(file)).contains("sheet Letters 1790, line 2", "--header-line");
    runImport(file, "--header-line", 2, "--sheet", "Letters 1790", "--sheet", "Persons");
    assertThat(directory.resolve("peer/peer.yaml"))
        .content()
        .contains("sheets: [\"Letters 1790\", Persons]");
    assertThat(queryCatalog("SELECT * FROM letters_1790, persons"))
        .containsExactly("Letters 1790|Ode|Persons|Ode");
  }

  @Test
  void readsARowThatIsWiderThanTheFirstWithoutAHeader() throws Exception {
    Sheet sheet = workbook.createSheet();
    addRow(sheet, 0, "Mill");
    addRow(sheet, 1, "Pond", "Uster");
    runImport(saveWorkbook(), "--no-header");
    assertThat(queryCatalog("SELECT * FROM photos")).containsExactly("Mill|null", "Pond|Uster");
  }

  @Test
  void refusesAFileThatIsNoWorkbook() throws Exception {
    assertThat(runFailingImport(writeFile("photos.xlsx", "title\nMill\n")))
        .contains("photos.xlsx: the workbook cannot be read");
  }
}
