package org.peerquery.spreadsheet;

import java.util.List;

/** A row that is not blank, with stripped cells and without trailing empty ones. */
record CsvRow(long line, List<String> cells) {
  String getCell(int column) {
    return column < cells.size() ? cells.get(column) : "";
  }

  long countValues() {
    return cells.stream().filter(cell -> !cell.isEmpty()).count();
  }
}
