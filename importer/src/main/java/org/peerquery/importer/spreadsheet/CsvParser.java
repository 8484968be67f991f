package org.peerquery.importer.spreadsheet;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.config.ImportOptions;

/** Turns the bytes of a file into rows, and names the file and the line in errors. */
final class CsvParser implements RowParser {
  private static final int BYTE_ORDER_MARK = 0xFEFF;
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  /** A Unicode noncharacter. Making it the quote character turns quoting off. */
  private static final char UNUSED_QUOTE = '\uFFFF';

  private static final Pattern LINE_IN_PARSER_ERROR = Pattern.compile("line (\\d+)");

  /** Records the quoted cells of the current row, since a parsed record no longer shows them. */
  private static final class QuoteObserver implements FieldModifier {
    private final List<String> quotedCells = new ArrayList<>();
    private int paddedCellCount;

    @Override
    public String modify(long rowLine, int column, boolean isQuoted, String cell) {
      if (column == 0) {
        quotedCells.clear();
        paddedCellCount = 0;
      }
      if (isQuoted) {
        quotedCells.add(cell);
      } else if (column > 0
          && cell.length() > 1
          && cell.charAt(0) == ' '
          && Character.isLetter(cell.codePointAt(1))) {
        paddedCellCount++;
      }
      return cell;
    }
  }

  private final Path path;
  private final ImportOptions options;

  CsvParser(Path path, ImportOptions options) throws IOException {
    this.path = path;
    this.options = options;
    Optional<String> otherFormat = FormatCheck.findOtherFormat(path, options.encoding());
    if (otherFormat.isPresent()) {
      throw createError("this is not CSV, but " + otherFormat.get());
    }
    if (!options.encoding().equals(StandardCharsets.UTF_8)) {
      checkNotMostlyUtf8();
    }
    if (!options.encoding().equals(StandardCharsets.UTF_8) && isMisreadUtf8()) {
      throw createError(
          "the file is UTF-8 text, which --encoding %s would corrupt. Save all files in UTF-8, and omit --encoding."
              .formatted(options.encoding()));
    }
  }

  @Override
  public String getOrigin() {
    return path.toString();
  }

  @Override
  public long getByteCount() throws IOException {
    return Files.size(path);
  }

  @Override
  public boolean isDelimited() {
    return true;
  }

  @Override
  public void parseRows(char delimiter, long firstLine, RowVisitor visitor, LongConsumer progress)
      throws IOException, SQLException {
    CsvReader.CsvReaderBuilder format =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .quoteCharacter(Boolean.FALSE.equals(options.quoting()) ? UNUSED_QUOTE : '"')
            .trimWhitespacesAroundQuotes(true)
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
    QuoteObserver quotes = new QuoteObserver();
    CsvRecordHandler handler = CsvRecordHandler.builder().fieldModifier(quotes).build();
    long skippedLineCount = 0;
    try (FileChannel channel = FileChannel.open(path);
        BufferedReader reader =
            new BufferedReader(Channels.newReader(channel, options.encoding()))) {
      reader.mark(1);
      if (reader.read() != BYTE_ORDER_MARK) {
        reader.reset();
      }
      while (skippedLineCount < firstLine - 1 && reader.readLine() != null) {
        skippedLineCount++;
      }
      long recordCount = 0;
      for (CsvRecord record : format.build(handler, reader)) {
        CsvRow row = createRow(record, skippedLineCount, quotes);
        if (!row.cells().isEmpty() && !visitor.visitRow(row)) {
          return;
        }
        if (++recordCount % 1024 == 0) {
          progress.accept(channel.position());
        }
      }
      progress.accept(channel.size());
    } catch (CharacterCodingException e) {
      throw createEncodingError();
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw createEncodingError();
      }
      throw e.getCause();
    } catch (CsvParseException e) {
      throw createSyntaxError(e, skippedLineCount);
    }
  }

  /** Text in another encoding has fewer valid UTF-8 sequences than invalid ones. */
  private void checkNotMostlyUtf8() throws IOException {
    long validCount = 0;
    long invalidCount = 0;
    long firstInvalidLine = 0;
    try (LineNumberReader reader =
        new LineNumberReader(
            new InputStreamReader(Files.newInputStream(path), StandardCharsets.UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.indexOf('\0') >= 0) {
          return;
        }
        validCount +=
            line.chars()
                .filter(character -> character > 0x7F && character != REPLACEMENT_CHARACTER)
                .count();
        invalidCount +=
            line.chars().filter(character -> character == REPLACEMENT_CHARACTER).count();
        if (invalidCount > 0 && firstInvalidLine == 0) {
          firstInvalidLine = reader.getLineNumber();
        }
      }
    }
    if (invalidCount > 0 && validCount > invalidCount) {
      throw createError(
          firstInvalidLine,
          "the row is not UTF-8, but the file is mostly UTF-8 text, which --encoding %s would corrupt. Correct the rows in another encoding, and omit --encoding."
              .formatted(options.encoding()));
    }
  }

  /** Returns whether the file is valid UTF-8 text that the chosen encoding reads differently. */
  private boolean isMisreadUtf8() throws IOException {
    boolean isMisread = "a".getBytes(options.encoding()).length > 1;
    try (BufferedReader reader = Files.newBufferedReader(path)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.indexOf('\0') >= 0) {
          return false;
        }
        isMisread = isMisread || line.chars().anyMatch(character -> character > 0x7F);
      }
      return isMisread;
    } catch (CharacterCodingException e) {
      return false;
    }
  }

  private CsvRow createRow(CsvRecord record, long skippedLineCount, QuoteObserver quotes) {
    List<String> cells = new ArrayList<>(record.getFieldCount());
    for (int column = 0; column < record.getFieldCount(); column++) {
      cells.add(cleanCell(record.getField(column)));
    }
    while (!cells.isEmpty() && cells.getLast().isEmpty()) {
      cells.removeLast();
    }
    long line = record.getStartingLineNumber();
    return new CsvRow(
        skippedLineCount + line,
        cells,
        record.getFieldCount(),
        List.copyOf(quotes.quotedCells),
        quotes.paddedCellCount,
        Set.of());
  }

  private String cleanCell(String cell) {
    if (cell.indexOf('\0') >= 0) {
      throw createEncodingError();
    }
    return CsvRow.cleanCell(cell);
  }

  private PeerQueryException createSyntaxError(CsvParseException exception, long skippedLineCount) {
    String message = String.valueOf(exception.getMessage());
    Matcher line = LINE_IN_PARSER_ERROR.matcher(message);
    return createError(
        skippedLineCount + (line.find() ? Long.parseLong(line.group(1)) : 1),
        message.contains("quote")
            ? "a quoted cell is not closed, or text follows its closing quote. Write a quote inside a cell twice, set --delimiter or --header-line, or pass --no-quoting if quotes are part of the text."
            : "the row has more than 16,384 cells, or a cell has more than 16 million characters. Check for an unclosed quote.");
  }

  private PeerQueryException createEncodingError() {
    return createError(
        "the file is not "
            + options.encoding()
            + " text. Save it as CSV in UTF-8, or name its encoding, as in --encoding windows-1252 or --encoding UTF-16.");
  }
}
