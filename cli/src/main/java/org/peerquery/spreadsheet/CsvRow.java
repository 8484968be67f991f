package org.peerquery.spreadsheet;

import java.util.List;

/**
 * A row that is not blank.
 *
 * @param cells stripped, and without the trailing empty ones
 * @param fieldCount includes the trailing empty cells
 */
record CsvRow(long line, List<String> cells, int fieldCount, boolean hasQuotedCell) {
  String getCell(int column) {
    return column < cells.size() ? cells.get(column) : "";
  }
}
