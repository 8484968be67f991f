package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.peerquery.model.Json;

/** Prints the JSON answer of {@code POST /v1/query} for a spreadsheet. */
final class CsvPrinter {
  /** Quotes all but NULL, which keeps NULL apart from empty text. */
  private static final QuoteStrategy QUOTE_NON_NULL =
      new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int lineNumber, int fieldIndex) {
          return true;
        }

        @Override
        public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
          return true;
        }
      };

  /**
   * Where the list separator is a semicolon, a spreadsheet can start a cell after each of these.
   */
  private static final String CELL_SEPARATORS = ";\t\r\n";

  private static final Pattern CELL_PART = Pattern.compile("[^" + CELL_SEPARATORS + "]+");
  private static final Pattern FORMULA_START = Pattern.compile("[\\p{Z}\\p{Cc}\\uFEFF\"]*[=+\\-@]");

  private static final List<String> PROVENANCE_COLUMNS =
      List.of(
          "(source)",
          "(source name)",
          "(status)",
          "(version)",
          "(data version)",
          "(limit reached)",
          "(unreached)",
          "(query)",
          "(parameters)",
          "(asking peer)",
          "(retrieved at)",
          "(covered)",
          "(excluded)",
          "(sha256)",
          "(confirmed at)");

  private final MessageDigest digest;
  private final CsvWriter writer;

  CsvPrinter(Writer out) {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
    Writer digestWriter =
        new OutputStreamWriter(
            new DigestOutputStream(OutputStream.nullOutputStream(), digest),
            StandardCharsets.UTF_8);
    Writer both =
        new Writer() {
          @Override
          public void write(char[] characters, int offset, int length) throws IOException {
            digestWriter.write(characters, offset, length);
            out.write(characters, offset, length);
          }

          @Override
          public void flush() throws IOException {
            digestWriter.flush();
            out.flush();
          }

          @Override
          public void close() {}
        };
    writer = CsvWriter.builder().quoteStrategy(QUOTE_NON_NULL).build(both);
  }

  /** Returns the result of {@link #finishCsv}. */
  static String printCsv(JsonNode answer, Writer out) throws IOException {
    CsvPrinter printer = new CsvPrinter(out);
    printer.printRecord(answer.path("columns"));
    answer.path("rows").forEach(printer::printRecord);
    return printer.finishCsv();
  }

  /** Flushes the output, and returns its SHA-256 in hexadecimal. */
  String finishCsv() throws IOException {
    writer.flush();
    return HexFormat.of().formatHex(digest.digest());
  }

  /**
   * Returns a copy of an answer with more columns. Only the first row gets the long cells. An empty
   * answer gets one row without a source.
   */
  static JsonNode addProvenance(JsonNode original, Citation citation) throws IOException {
    JsonNode answer = original.deepCopy();
    ArrayNode rows = answer.withArrayProperty("rows");
    if (rows.isEmpty()) {
      ArrayNode placeholder = rows.addArray();
      answer.path("columns").forEach(_ -> placeholder.addNull());
    }
    PROVENANCE_COLUMNS.forEach(answer.withArrayProperty("columns")::add);
    String unreached =
        answer
            .path("unreached")
            .valueStream()
            .map(AnswerPrinter::describeUnreached)
            .collect(Collectors.joining(", "));
    for (int index = 0; index < rows.size(); index++) {
      ArrayNode row = (ArrayNode) rows.get(index);
      List<String> sources = AnswerPrinter.listTexts(answer.path("sources").path(index));
      row.add(String.join(", ", sources));
      row.add(
          sources.stream()
              .map(peer -> answer.path("full_names").path(peer).asText(peer))
              .collect(Collectors.joining(" | ")));
      row.add(answer.get("status")).add(answer.get("version")).add(answer.get("data_version"));
      row.add(answer.path("limit_reached").asBoolean());
      if (index == 0) {
        row.add(unreached).add(citation.query().get("sql"));
        row.add(Json.MAPPER.writeValueAsString(citation.query().get("params")));
        row.add(citation.askingPeer()).add(citation.retrievedAt());
        row.add(String.join(", ", answer.path("covered").findValuesAsText("peer")));
        row.add(
            answer
                .path("excluded")
                .valueStream()
                .flatMap(group -> AnswerPrinter.listTexts(group.path("peers")).stream())
                .collect(Collectors.joining(", ")));
        row.add(citation.sha256()).add(answer.get("confirmed_at"));
      }
      while (row.size() < answer.path("columns").size()) {
        row.addNull();
      }
    }
    return answer;
  }

  void printRecord(Iterable<JsonNode> cells) {
    CsvWriter.CsvWriterRecord record = writer.writeRecord();
    for (JsonNode cell : cells) {
      record.writeField(
          cell.isNull()
              ? null
              : cell.isTextual()
                  ? neutralizeFormulas(cell.asText())
                  : AnswerPrinter.formatCell(cell));
    }
    record.endRecord();
  }

  /**
   * A spreadsheet runs text that starts with an operator as a formula, unless an apostrophe leads.
   */
  private static String neutralizeFormulas(String text) {
    if (!text.isEmpty() && Character.isLetterOrDigit(text.charAt(0)) && !hasCellSeparator(text)) {
      return text;
    }
    return CELL_PART
        .matcher(text)
        .replaceAll(part -> FORMULA_START.matcher(part.group()).lookingAt() ? "'$0" : "$0");
  }

  private static boolean hasCellSeparator(String text) {
    for (int index = 0; index < CELL_SEPARATORS.length(); index++) {
      if (text.indexOf(CELL_SEPARATORS.charAt(index)) >= 0) {
        return true;
      }
    }
    return false;
  }
}
