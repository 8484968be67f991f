package org.peerquery.importer.spreadsheet;

import org.jspecify.annotations.Nullable;

/**
 * Finds an unquoted delimiter in prose, as in {@code Schiller, F.}, by the space after it. The
 * number of cells does not reveal one if other rows omit their last cells, or if every row has one.
 */
final class PaddingCheck {
  private final CsvRow header;
  private @Nullable CsvRow firstPaddedRow;
  private boolean hasShortRow;
  private boolean hasUnpaddedDelimiter;
  private boolean hasUnpaddedRow;

  PaddingCheck(CsvRow header) {
    this.header = header;
  }

  void addRow(CsvRow row) {
    hasShortRow |= row.fieldCount() < header.cells().size();
    if (row.paddedCellCount() == 0) {
      hasUnpaddedRow = true;
    } else if (firstPaddedRow == null) {
      firstPaddedRow = row;
    }
    hasUnpaddedDelimiter |=
        row.cells().stream()
                .skip(1)
                .filter(cell -> !cell.isEmpty() && Character.isLetter(cell.codePointAt(0)))
                .count()
            > row.paddedCellCount() + row.quotedCells().size();
  }

  /** Returns null too if the file writes a space after each delimiter. */
  @Nullable CsvRow findShiftedRow() {
    return header.paddedCellCount() == 0 && hasUnpaddedDelimiter && (hasShortRow || !hasUnpaddedRow)
        ? firstPaddedRow
        : null;
  }
}
