package org.peerquery.spreadsheet;

import java.util.List;

/**
 * A row that is not blank.
 *
 * @param cells stripped, and without the trailing empty ones
 * @param fieldCount includes the trailing empty cells
 * @param quotedCells the unstripped text between each pair of enclosing quotes
 * @param paddedCellCount the unquoted cells after the first that start with a space and a letter
 */
record CsvRow(
    long line, List<String> cells, int fieldCount, List<String> quotedCells, int paddedCellCount) {
  boolean hasQuotedCell() {
    return !quotedCells.isEmpty();
  }

  String getCell(int column) {
    return column < cells.size() ? cells.get(column) : "";
  }
}
