package org.peerquery.importer.spreadsheet;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.poi.openxml4j.opc.PackagePart;
import org.apache.poi.ss.util.CellAddress;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.importer.xml.ProgressStream;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.importer.xml.XmlReader;
import org.peerquery.model.PeerQueryException;

/** Streams the rows of one sheet. A row's line is its number in the sheet. */
final class SheetParser implements RowParser {
  private static final int MAX_COLUMN_COUNT = 16_384;

  private final Path file;
  private final String name;
  private final PackagePart part;
  private final CellDecoder decoder;
  private final ImportNotes notes;

  /** The sheet is read several times, and each row is noted once. */
  private long lastNotedLine;

  private boolean hasNotedMergedCells;

  SheetParser(Path file, String name, PackagePart part, CellDecoder decoder, ImportNotes notes) {
    this.file = file;
    this.name = name;
    this.part = part;
    this.decoder = decoder;
    this.notes = notes;
  }

  String getName() {
    return name;
  }

  @Override
  public String getOrigin() {
    return file + ", sheet " + name;
  }

  @Override
  public long getByteCount() {
    return part.getSize();
  }

  @Override
  public boolean isDelimited() {
    return false;
  }

  @Override
  public PeerQueryException createError(long line, String message) {
    return RowParser.super.createError(
        line, message + " To leave this sheet out, name the others with --sheet.");
  }

  boolean hasRows() throws IOException, SQLException {
    List<CsvRow> rows = new ArrayList<>();
    parseRows(',', 1, row -> !rows.add(row), _ -> {});
    return !rows.isEmpty();
  }

  @Override
  public void parseRows(char delimiter, long firstLine, RowVisitor visitor, LongConsumer progress)
      throws IOException, SQLException {
    long line = 0;
    try (XmlReader reader =
        new XmlReader(new ProgressStream(part.getInputStream(), progress), getOrigin(), notes)) {
      while (reader.nextChild()) {
        if (reader.getName().equals("sheetData")) {
          while (reader.nextChild()) {
            XmlElement row = reader.readElement();
            String number = row.getAttribute("r");
            line = number.isEmpty() ? line + 1 : Long.parseLong(number);
            Set<Integer> failedColumns = new HashSet<>();
            List<String> cells = line < firstLine ? List.of() : readCells(row, line, failedColumns);
            if (!cells.isEmpty()
                && !visitor.visitRow(
                    new CsvRow(line, cells, cells.size(), List.of(), 0, failedColumns))) {
              return;
            }
          }
        } else if (reader.getName().equals("mergeCells") && !hasNotedMergedCells) {
          hasNotedMergedCells = true;
          while (reader.nextChild()) {
            notes.addNote(
                "merged ranges, of which only the first cell has the value",
                reader.readElement().getAttribute("ref") + " in " + getOrigin());
          }
        } else {
          reader.skipElement();
        }
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw createError(line, "the sheet is damaged. Save it again. (" + e.getMessage() + ")");
    }
  }

  /** Fills {@code failedColumns} as {@link CsvRow} describes. */
  private List<String> readCells(XmlElement row, long line, Set<Integer> failedColumns) {
    boolean isNewRow = line > lastNotedLine;
    lastNotedLine = Math.max(lastNotedLine, line);
    List<String> cells = new ArrayList<>();
    int column = -1;
    for (XmlElement cell : row.listChildren("c")) {
      String address = cell.attributes().get("r");
      column = address == null ? column + 1 : new CellAddress(address).getColumn();
      if (column < cells.size() || column >= MAX_COLUMN_COUNT) {
        throw new IllegalArgumentException("the cell address " + address + " is out of order");
      }
      String text = CsvRow.cleanCell(decoder.decodeCell(cell));
      if (text.isEmpty() && hasFailed(cell)) {
        failedColumns.add(column);
      }
      if (!text.isEmpty()) {
        while (cells.size() < column) {
          cells.add("");
        }
        cells.add(text);
      } else if (isNewRow
          && cell.getChild("v").getOwnText().equals("0")
          && cell.getAttribute("t").matches("n?")) {
        notes.addNote("dates with the number 0, which are NULL", getOrigin() + ", line " + line);
      } else if (isNewRow && lacksResult(cell)) {
        notes.addNote(
            "cells with an error or a formula without a saved result, which are NULL",
            getOrigin() + ", line " + line);
      }
    }
    if (isNewRow && !cells.isEmpty() && List.of("1", "true").contains(row.getAttribute("hidden"))) {
      notes.addNote("hidden rows that were imported", getOrigin() + ", line " + line);
    }
    return cells;
  }

  private static boolean hasFailed(XmlElement cell) {
    String value = cell.getChild("v").getOwnText();
    return cell.getAttribute("t").equals("e")
        ? !value.equals("#N/A")
        : value.isEmpty() && cell.listChildren("is").isEmpty() && lacksResult(cell);
  }

  private static boolean lacksResult(XmlElement cell) {
    String type = cell.getAttribute("t");
    return type.equals("e") || (!type.equals("str") && !cell.listChildren("f").isEmpty());
  }
}
