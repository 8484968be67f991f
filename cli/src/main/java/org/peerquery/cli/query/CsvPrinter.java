package org.peerquery.cli.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.PrintWriter;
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
          "(parameters)");

  private CsvPrinter() {}

  static void printCsv(JsonNode answer, PrintWriter out) throws IOException {
    CsvWriter writer = CsvWriter.builder().quoteStrategy(QUOTE_NON_NULL).build(out);
    printCsvRecord(writer, answer.path("columns"));
    for (JsonNode row : answer.path("rows")) {
      printCsvRecord(writer, row);
    }
    writer.flush();
  }

  /**
   * Returns a copy of an answer with more columns; {@code statement} has its sql and params. Only
   * the first row gets the long cells. An empty answer gets one row without a source.
   */
  static JsonNode addProvenance(JsonNode original, JsonNode statement) throws IOException {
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
        row.add(unreached).add(statement.get("sql"));
        row.add(Json.MAPPER.writeValueAsString(statement.get("params")));
      } else {
        row.addNull().addNull().addNull();
      }
    }
    return answer;
  }

  private static void printCsvRecord(CsvWriter writer, JsonNode cells) {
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
