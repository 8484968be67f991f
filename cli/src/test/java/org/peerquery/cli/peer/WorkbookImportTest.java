package org.peerquery.cli.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import org.apache.poi.ss.usermodel.Cell;
import org.apache.poi.ss.usermodel.CellStyle;
import org.apache.poi.ss.usermodel.Row;
import org.apache.poi.ss.usermodel.Sheet;
import org.apache.poi.xssf.usermodel.XSSFWorkbook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
