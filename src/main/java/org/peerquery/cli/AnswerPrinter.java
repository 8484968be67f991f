package org.peerquery.cli;

import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Prints the JSON answer of {@code POST /v1/query} for people and for spreadsheets. */
final class AnswerPrinter {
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

  private AnswerPrinter() {}

  static boolean isComplete(JsonNode answer) {
    return answer.path("status").asText().equals("complete");
  }

  static void printTable(JsonNode answer, PrintWriter out) {
    List<String> header = new ArrayList<>(listTexts(answer.path("columns")));
    header.add("(source)");
    TextTable table = new TextTable(header);
    JsonNode rows = answer.path("rows");
    for (int index = 0; index < rows.size(); index++) {
      List<String> cells = new ArrayList<>();
      rows.get(index).forEach(cell -> cells.add(cell.isNull() ? "NULL" : formatCell(cell)));
      cells.add(String.join(", ", listTexts(answer.path("sources").path(index))));
      table.addRow(cells);
    }
    table.printTo(out);
  }

  static void printCsv(JsonNode answer, PrintWriter out) throws IOException {
    CsvWriter writer = CsvWriter.builder().quoteStrategy(QUOTE_NON_NULL).build(out);
    printCsvRecord(writer, answer.path("columns"));
    for (JsonNode row : answer.path("rows")) {
      printCsvRecord(writer, row);
    }
    writer.flush();
  }

  /** Prints the status and the version, then each unreached peer and each warning. */
  static void printStatus(JsonNode answer, PrintWriter out) {
    out.printf(
        "status: %s, version: %s, rows: %s, peers covered: %s, unreached: %s%n",
        answer.path("status").asText(),
        answer.path("version").asText(),
        answer.path("rows").size(),
        answer.path("covered").size(),
        answer.path("unreached").size());
    for (JsonNode peer : answer.path("unreached")) {
      out.println(
          "unreached: " + peer.path("peer").asText() + " (" + peer.path("reason").asText() + ")");
    }
    printWarnings(answer, out);
  }

  static void printCoverage(JsonNode answer, PrintWriter out) {
    TextTable table = new TextTable(List.of("covered", "hops", "path"));
    for (JsonNode peer : answer.path("covered")) {
      for (JsonNode path : peer.path("paths")) {
        table.addRow(
            List.of(
                peer.path("peer").asText(),
                String.valueOf(path.size()),
                String.join(" < ", listTexts(path))));
      }
    }
    table.printTo(out);
  }

  static void printWarnings(JsonNode response, PrintWriter out) {
    listTexts(response.path("warnings"))
        .forEach(warning -> out.println("warning: " + TextTable.escapeControls(warning)));
  }

  static List<String> listTexts(JsonNode array) {
    List<String> texts = new ArrayList<>(array.size());
    array.forEach(element -> texts.add(element.asText()));
    return texts;
  }

  private static void printCsvRecord(CsvWriter writer, JsonNode cells) {
    CsvWriter.CsvWriterRecord record = writer.writeRecord();
    for (JsonNode cell : cells) {
      record.writeField(
          cell.isNull()
              ? null
              : cell.isTextual() ? neutralizeFormulas(cell.asText()) : formatCell(cell));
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

  private static String formatCell(JsonNode cell) {
    return cell.isBigDecimal() ? cell.decimalValue().toPlainString() : cell.asText();
  }
}
