package org.peerquery.importer.spreadsheet;

import java.io.IOException;
import java.sql.SQLException;
import java.util.function.LongConsumer;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** The rows of a CSV file or of a workbook's sheet. */
interface RowParser {
  /** Returns whether to continue reading. */
  interface RowVisitor {
    boolean visitRow(CsvRow row) throws SQLException;
  }

  /** Names the file, and the sheet, in messages. */
  String getOrigin();

  /** Returns the number of bytes that one pass reads. */
  long getByteCount() throws IOException;

  /** Returns whether a delimiter separates the cells. A sheet's cells have addresses instead. */
  boolean isDelimited();

  /** Visits the rows from line {@code firstLine} on, and reports the bytes read so far. */
  void parseRows(char delimiter, long firstLine, RowVisitor visitor, LongConsumer progress)
      throws IOException, SQLException;

  default PeerQueryException createError(long line, String message) {
    return new PeerQueryException(
        ErrorCode.INVALID_REQUEST, getOrigin() + ", line " + line + ": " + message);
  }

  default PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_REQUEST, getOrigin() + ": " + message);
  }
}
