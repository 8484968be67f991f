package org.peerquery.importer.spreadsheet;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.ImportOptions;

/**
 * The header, delimiter and rows of a CSV file or a sheet. The header is the first row, and the
 * delimiter is the one that splits it. A row that fits another reading of the file is an error that
 * names the option to choose with.
 */
final class CsvFile {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_COLUMNS = 1000;

  /** Starts the line with which a file declares its delimiter to a spreadsheet. */
  private static final String DELIMITER_DECLARATION = "sep=";

  private final ImportOptions options;
  private final RowParser parser;
  private final char delimiter;

  /** Whether the header has no delimiter, and neither an option nor the file names one. */
  private final boolean isDelimiterUnknown;

  private final CsvRow header;
  private final int maxColumnCount;

  CsvFile(RowParser parser, ImportOptions options) throws IOException, SQLException {
    this.options = options;
    this.parser = parser;
    Optional<Character> declaredDelimiter =
        parser.isDelimited() ? findDeclaredDelimiter() : Optional.empty();
    long firstLine =
        Objects.requireNonNullElse(options.headerLine(), declaredDelimiter.isPresent() ? 2 : 1);
    Optional<Character> knownDelimiter =
        parser.isDelimited()
            ? Optional.ofNullable(options.delimiter()).or(() -> declaredDelimiter)
            : Optional.of(',');
    if (knownDelimiter.isEmpty()) {
      knownDelimiter = findHeaderDelimiter(firstLine);
    }
    this.isDelimiterUnknown = knownDelimiter.isEmpty();
    this.delimiter = knownDelimiter.orElse(',');
    this.header =
        findFirstRow(delimiter, firstLine)
            .filter(row -> options.headerLine() == null || row.line() == firstLine)
            .orElseThrow(
                () ->
                    parser.createError(
                        options.headerLine() != null
                            ? "no row starts on --header-line " + firstLine + "."
                            : "the file has no header row."));
    if (header.cells().size() > MAX_COLUMNS) {
      throw createError(header.line(), "the header has more than " + MAX_COLUMNS + " columns.");
    }
    checkQuotes(header);
    this.maxColumnCount =
        isHeaderAssumed() ? header.cells().size() : Math.min(countFields(), MAX_COLUMNS);
  }

  /** A sheet's first row does not show its empty last cells. */
  private int countFields() throws IOException, SQLException {
    IntSummaryStatistics counts = new IntSummaryStatistics();
    counts.accept(header.fieldCount());
    if (!parser.isDelimited()) {
      parser.parseRows(
          delimiter,
          header.line(),
          row -> {
            counts.accept(row.fieldCount());
            return true;
          },
          _ -> {});
    }
    return counts.getMax();
  }

  RowParser getParser() {
    return parser;
  }

  char getDelimiter() {
    return delimiter;
  }

  CsvRow getHeader() {
    return header;
  }

  /** Returns the header's text for {@code column}, which is empty with --no-header. */
  String getColumnName(int column) {
    return options.hasHeader() ? header.getCell(column) : "";
  }

  /** Whether no option says where the header is, so that it may be a title or a record. */
  boolean isHeaderAssumed() {
    return options.hasHeader() && options.headerLine() == null;
  }

  /** Includes the unnamed last columns, unless the header is assumed. */
  int getMaxColumnCount() {
    return maxColumnCount;
  }

  /** Visits the records, and reports the bytes read so far. */
  void readRows(RowParser.RowVisitor visitor, LongConsumer progress)
      throws IOException, SQLException {
    NavigableMap<Integer, Long> linesByFieldCount = new TreeMap<>();
    PaddingCheck padding = new PaddingCheck(header);
    parser.parseRows(
        delimiter,
        header.line(),
        row -> {
          if (options.hasHeader() && row.line() == header.line()) {
            return true;
          }
          if (!parser.isDelimited()) {
            checkColumnNames(row);
            return visitor.visitRow(row);
          }
          checkQuotes(row);
          checkDelimiter(row);
          checkLongRow(row);
          checkColumnNames(row);
          checkShortRow(row);
          checkFieldCount(row, linesByFieldCount);
          padding.addRow(row);
          return visitor.visitRow(row);
        },
        progress);
    CsvRow shifted = padding.findShiftedRow();
    if (shifted != null && options.quoting() == null && (delimiter == ',' || delimiter == ';')) {
      throw createError(
          shifted.line(),
          "a cell starts with a space, so the %s before it may be part of the text. Quote cells that contain %1$s, or pass --quoting if they are quoted already."
              .formatted(formatDelimiter(delimiter)));
    }
  }

  PeerQueryException createError(long line, String message) {
    return parser.createError(line, message);
  }

  private Optional<Character> findDeclaredDelimiter() throws IOException, SQLException {
    for (char candidate : DELIMITERS) {
      if (findSplitRow(candidate, 1)
          .filter(row -> row.line() == 1 && row.fieldCount() == 2 && row.cells().size() == 1)
          .filter(row -> row.getCell(0).equalsIgnoreCase(DELIMITER_DECLARATION))
          .isPresent()) {
        return Optional.of(candidate);
      }
    }
    return Optional.empty();
  }

  private Optional<Character> findHeaderDelimiter(long firstLine) throws IOException, SQLException {
    List<Character> candidates = new ArrayList<>();
    for (char candidate : DELIMITERS) {
      if (findSplitRow(candidate, firstLine).isPresent()) {
        candidates.add(candidate);
      }
    }
    if (candidates.size() > 1) {
      throw parser.createError(
          "the header contains the delimiters %s. Choose one with --delimiter. If the first row is a title, pass the header's line in --header-line."
              .formatted(
                  candidates.stream()
                      .map(CsvFile::formatDelimiter)
                      .collect(Collectors.joining(" and "))));
    }
    return candidates.stream().findFirst();
  }

  /** Returns the first row if {@code candidate} splits it outside of quotes. */
  private Optional<CsvRow> findSplitRow(char candidate, long firstLine)
      throws IOException, SQLException {
    try {
      return findFirstRow(candidate, firstLine)
          .filter(row -> row.fieldCount() > 1)
          .filter(
              row ->
                  row.hasQuotedCell()
                      || Boolean.FALSE.equals(options.quoting())
                      || row.cells().stream().noneMatch(cell -> cell.contains("\"")));
    } catch (PeerQueryException e) {
      // Quotes are misplaced under a wrong delimiter. Reading the header repeats any other error.
      return Optional.empty();
    }
  }

  private Optional<CsvRow> findFirstRow(char candidate, long firstLine)
      throws IOException, SQLException {
    List<CsvRow> rows = new ArrayList<>();
    parser.parseRows(candidate, firstLine, row -> !rows.add(row), _ -> {});
    return rows.stream().findFirst();
  }

  /** Many programs write tab-separated files without quoting, and some write CSV so. */
  private void checkQuotes(CsvRow row) {
    if (!row.hasQuotedCell() || options.quoting() != null) {
      return;
    }
    String problem;
    if (mayHoldSeveralRows(row)) {
      problem = "a quoted cell spans lines that could each be a row.";
    } else if (row.quotedCells().stream().anyMatch(this::mayBeDittoMarks)) {
      problem = "a quote stands alone between delimiters, and may be a ditto mark.";
    } else if (delimiter == '\t' && !header.hasQuotedCell()) {
      problem = "a cell of this tab-separated file is in quotes.";
    } else if (delimiter == '|'
        && !header.hasQuotedCell()
        && row.quotedCells().stream().anyMatch(cell -> cell.matches("[^|\"\r\n]+"))) {
      problem = "a cell of this `|`-separated file is in quotes that it does not need.";
    } else {
      return;
    }
    throw createError(
        row.line(),
        problem
            + " Pass --quoting if quotes enclose cells, or --no-quoting if they are part of the text.");
  }

  /** Returns whether the quotes around {@code quotedCell} could each be a cell. */
  private boolean mayBeDittoMarks(String quotedCell) {
    String text = quotedCell.replace(" ", "");
    String separators = delimiter + "\r\n";
    return !text.isEmpty()
        && separators.indexOf(text.charAt(0)) >= 0
        && separators.indexOf(text.charAt(text.length() - 1)) >= 0;
  }

  /**
   * Returns whether {@code row} spans lines that each fit the header, of which the first and the
   * last have as many cells as {@code row}.
   */
  private boolean mayHoldSeveralRows(CsvRow row) {
    if (row.cells().stream().noneMatch(cell -> cell.indexOf('\n') >= 0)) {
      return false;
    }
    String separator = String.valueOf(delimiter);
    List<String> lines =
        (String.join(separator, row.cells())
                + separator.repeat(row.fieldCount() - row.cells().size()))
            .lines()
            .filter(line -> !line.isBlank())
            .toList();
    Pattern splitter = Pattern.compile(separator, Pattern.LITERAL);
    int fieldCount = Math.min(header.cells().size(), row.fieldCount());
    for (int index = 0; index < lines.size(); index++) {
      boolean isInnerLine = index > 0 && index < lines.size() - 1;
      if (splitter.split(lines.get(index), -1).length
              < (isInnerLine ? Math.min(2, fieldCount) : fieldCount)
          || splitter.split(lines.get(index), 0).length > header.fieldCount()) {
        return false;
      }
    }
    return true;
  }

  /** One cell above a row with a delimiter is either the header of a list or a title. */
  private void checkDelimiter(CsvRow row) {
    if (!isDelimiterUnknown) {
      return;
    }
    for (char candidate : DELIMITERS) {
      if (candidate == delimiter
          ? row.cells().size() > 1
          : !row.hasQuotedCell() && row.getCell(0).indexOf(candidate) >= 0) {
        throw createError(
            row.line(),
            "the row contains the delimiter %s, and the header on line %d does not. If that line is a title, pass the header's line in --header-line. If the file has one column, pass a --delimiter that it does not contain."
                .formatted(formatDelimiter(candidate), header.line()));
      }
    }
  }

  /** An unquoted line break, another delimiter or an omitted cell would shift the others. */
  private void checkShortRow(CsvRow row) {
    if (row.fieldCount() < header.cells().size() && !options.allowsShortRows()) {
      throw createError(
          row.line(),
          "the row has %d cells, and the header on line %d has %d. Quote cells that contain a line break, use one delimiter in all rows, or pass --short-rows if rows omit their empty last cells."
              .formatted(row.fieldCount(), header.line(), header.cells().size()));
    }
  }

  private void checkLongRow(CsvRow row) {
    if (row.cells().size() > header.fieldCount()) {
      throw createError(
          row.line(),
          "the row has %d cells, and the header on line %d has %d. Quote cells that contain %s, name the last column, or set --header-line or --delimiter."
              .formatted(
                  row.cells().size(),
                  header.line(),
                  header.fieldCount(),
                  formatDelimiter(delimiter)));
    }
  }

  /** The first column needs no name, because pandas and R give their row labels none. */
  private void checkColumnNames(CsvRow row) {
    for (int column = 1; column < row.cells().size(); column++) {
      if (header.getCell(column).isEmpty()
          && !row.getCell(column).isEmpty()
          && (isHeaderAssumed() || column >= getMaxColumnCount())) {
        throw createError(
            row.line(),
            "cell %d has a value, but the header on line %d has no name for it. If that line is a title, pass the header's line in --header-line. Otherwise name the column, or pass --header-line %2$d."
                .formatted(column + 1, header.line()));
      }
    }
  }

  /**
   * Some programs end every row with a delimiter. If only some rows have a further empty cell, an
   * unquoted delimiter may have shifted their cells.
   */
  private void checkFieldCount(CsvRow row, NavigableMap<Integer, Long> linesByFieldCount) {
    if (options.quoting() != null) {
      return;
    }
    linesByFieldCount.putIfAbsent(row.fieldCount(), row.line());
    if (linesByFieldCount.size() > 1 && linesByFieldCount.lastKey() > header.fieldCount()) {
      throw createError(
          linesByFieldCount.lastEntry().getValue(),
          "the row has %d cells with its empty last ones, and line %d has %d. Quote cells that contain %s, or pass --quoting if they are quoted already."
              .formatted(
                  linesByFieldCount.lastKey(),
                  linesByFieldCount.firstEntry().getValue(),
                  linesByFieldCount.firstKey(),
                  formatDelimiter(delimiter)));
    }
  }

  private static String formatDelimiter(char delimiter) {
    return delimiter == '\t' ? "tab" : "`" + delimiter + "`";
  }
}
