package org.peerquery.importer.spreadsheet;

import java.util.List;
import java.util.Set;
import org.peerquery.model.Values;

/**
 * A row that is not blank.
 *
 * @param cells stripped, and without the trailing empty ones
 * @param fieldCount includes the trailing empty cells
 * @param quotedCells the unstripped text between each pair of enclosing quotes
 * @param paddedCellCount the unquoted cells after the first that start with a space and a letter
 * @param failedColumns of the empty cells whose formula has no saved result, or an error other than
 *     {@code #N/A}, which means that there is no value
 */
record CsvRow(
    long line,
    List<String> cells,
    int fieldCount,
    List<String> quotedCells,
    int paddedCellCount,
    Set<Integer> failedColumns) {
  boolean hasQuotedCell() {
    return !quotedCells.isEmpty();
  }

  /** Removes surrounding blanks, and gives line breaks and accents one spelling. */
  static String cleanCell(String cell) {
    String text = cell.indexOf('\r') < 0 ? cell : cell.replace("\r\n", "\n").replace('\r', '\n');
    return Values.normalizeText(text.strip());
  }

  String getCell(int column) {
    return column < cells.size() ? cells.get(column) : "";
  }
}
