package org.peerquery.spreadsheet;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Values;

/**
 * A CSV file as spreadsheets save it: with any usual delimiter, title rows, blank rows and padding.
 */
final class CsvFile {
  private static final String DELIMITERS = ",;\t|";
  private static final int SAMPLE_ROW_COUNT = 50;
  private static final int BYTE_ORDER_MARK = 0xFEFF;
  private static final int MAX_COLUMNS = 1000;
  private static final Pattern LINE_IN_PARSER_ERROR = Pattern.compile("line (\\d+)");

  /** Returns whether to continue reading. */
  interface RowVisitor {
    boolean visitRow(CsvRow row) throws SQLException;
  }

  private final Path path;
  private final ImportOptions options;
  private final char delimiter;
  private final CsvRow header;

  CsvFile(Path path, ImportOptions options) throws IOException, SQLException {
    this.path = path;
    this.options = options;
    if (Files.isDirectory(path)) {
      throw createError("this is a directory. Name the CSV files in it.");
    }
    if (!Files.isRegularFile(path)) {
      throw createError(
          "this is a pipe or a device, which cannot be read twice. Save it as a file.");
    }
    if (path.toString().matches("(?i).*\\.(xlsx?|ods|numbers)")) {
      throw createError("this is a workbook. Save each sheet as CSV in UTF-8.");
    }
    this.delimiter = options.delimiter() != null ? options.delimiter() : inferDelimiter();
    this.header = findHeader(readSample(delimiter));
    if (header.cells().size() > MAX_COLUMNS) {
      throw createError(header.line(), "the header has more than " + MAX_COLUMNS + " columns.");
    }
  }

  Path getPath() {
    return path;
  }

  char getDelimiter() {
    return delimiter;
  }

  CsvRow getHeader() {
    return header;
  }

  /** Visits the rows below the header, and reports the bytes read so far. */
  void readRows(RowVisitor visitor, LongConsumer progress) throws IOException, SQLException {
    parseRows(
        delimiter,
        row -> {
          if (row.line() > header.line() && row.cells().size() > header.cells().size()) {
            throw createError(
                row.line(),
                "the row has %d cells, and the header on line %d has %d. Quote cells that contain `%s`, name the last column, or set --header-line or --delimiter."
                    .formatted(
                        row.cells().size(), header.line(), header.cells().size(), delimiter));
          }
          return row.line() <= header.line() || visitor.visitRow(row);
        },
        progress);
  }

  PeerQueryException createError(long line, String message) {
    return new PeerQueryException(
        ErrorCode.INVALID_REQUEST, path + ", line " + line + ": " + message);
  }

  private PeerQueryException createError(String message) {
    return new PeerQueryException(ErrorCode.INVALID_REQUEST, path + ": " + message);
  }

  /** Prefers the delimiter that splits the most rows, among those that split the header. */
  private char inferDelimiter() throws IOException, SQLException {
    char best = DELIMITERS.charAt(0);
    long bestScore = 0;
    for (int index = 0; index < DELIMITERS.length(); index++) {
      char candidate = DELIMITERS.charAt(index);
      List<CsvRow> rows = new ArrayList<>();
      try {
        readSample(candidate, rows);
      } catch (PeerQueryException e) {
        // Quotes are misplaced under a wrong delimiter. A real error is reported when the file is
        // read with the right one.
      }
      int width =
          rows.stream()
              .mapToInt(row -> row.cells().size())
              .filter(size -> size > 1)
              .findFirst()
              .orElse(0);
      boolean splitsEarly =
          rows.stream()
              .limit(Math.max(1, rows.size() / 2 + 1))
              .anyMatch(row -> row.cells().size() > 1);
      long score =
          splitsEarly
              ? rows.stream().filter(row -> row.cells().size() > 1).count() * MAX_COLUMNS + width
              : 0;
      if (score > bestScore) {
        best = candidate;
        bestScore = score;
      }
    }
    return best;
  }

  /**
   * The header is the first row that fills more than half as many cells as the fullest row. Titles
   * above it fill fewer.
   */
  private CsvRow findHeader(List<CsvRow> sample) {
    Integer line = options.headerLine();
    long maxValueCount = sample.stream().mapToLong(CsvRow::countValues).max().orElse(0);
    return sample.stream()
        .filter(
            row ->
                line != null
                    ? row.line() == line
                    : row.countValues() > maxValueCount / 2
                        && !row.getCell(0).matches("(?i)sep=.?|#\\s.*"))
        .findFirst()
        .orElseThrow(
            () ->
                createError(
                    line != null
                        ? "no row starts on --header-line " + line + "."
                        : "the file has no header row."));
  }

  private List<CsvRow> readSample(char candidate) throws IOException, SQLException {
    List<CsvRow> rows = new ArrayList<>();
    readSample(candidate, rows);
    return rows;
  }

  private void readSample(char candidate, List<CsvRow> rows) throws IOException, SQLException {
    int rowCount = SAMPLE_ROW_COUNT + Objects.requireNonNullElse(options.headerLine(), 0);
    parseRows(candidate, row -> rows.add(row) && rows.size() < rowCount, _ -> {});
  }

  private void parseRows(char separator, RowVisitor visitor, LongConsumer progress)
      throws IOException, SQLException {
    CsvReader.CsvReaderBuilder format =
        CsvReader.builder()
            .fieldSeparator(separator)
            .trimWhitespacesAroundQuotes(true)
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
    try (FileChannel channel = FileChannel.open(path);
        BufferedReader reader =
            new BufferedReader(Channels.newReader(channel, options.encoding()))) {
      reader.mark(1);
      if (reader.read() != BYTE_ORDER_MARK) {
        reader.reset();
      }
      try {
        long recordCount = 0;
        for (CsvRecord record : format.ofCsvRecord(reader)) {
          CsvRow row = cleanRow(record);
          if (!row.cells().isEmpty() && !visitor.visitRow(row)) {
            return;
          }
          if (++recordCount % 1024 == 0) {
            progress.accept(channel.position());
          }
        }
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
      progress.accept(channel.size());
    } catch (CharacterCodingException e) {
      throw createEncodingError();
    } catch (CsvParseException e) {
      throw createSyntaxError(e);
    }
  }

  private CsvRow cleanRow(CsvRecord record) {
    List<String> cells = new ArrayList<>(record.getFieldCount());
    for (int column = 0; column < record.getFieldCount(); column++) {
      cells.add(cleanCell(record.getField(column)));
    }
    while (!cells.isEmpty() && cells.getLast().isEmpty()) {
      cells.removeLast();
    }
    return new CsvRow(record.getStartingLineNumber(), cells);
  }

  private String cleanCell(String cell) {
    if (cell.indexOf('\0') >= 0) {
      throw createEncodingError();
    }
    String text = cell.indexOf('\r') < 0 ? cell : cell.replace("\r\n", "\n").replace('\r', '\n');
    return Values.normalizeText(text.strip());
  }

  private PeerQueryException createSyntaxError(CsvParseException exception) {
    String message = String.valueOf(exception.getMessage());
    Matcher line = LINE_IN_PARSER_ERROR.matcher(message);
    return createError(
        line.find() ? Long.parseLong(line.group(1)) : 1,
        message.contains("quote")
            ? "a quoted cell is not closed, or text follows its closing quote. Write a quote inside a cell twice, or set --delimiter."
            : "the row has more than 16,384 cells, or a cell has more than 16 million characters. Check for an unclosed quote.");
  }

  private PeerQueryException createEncodingError() {
    return createError(
        "the file is not "
            + options.encoding()
            + " text. Save it as CSV in UTF-8, or name its encoding, as in --encoding windows-1252 or --encoding UTF-16.");
  }
}
