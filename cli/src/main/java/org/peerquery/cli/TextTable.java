package org.peerquery.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Aligns rows of text in columns for a terminal. */
public final class TextTable {
  /** A longer cell is printed in full but does not widen its column. */
  private static final int MAX_COLUMN_WIDTH = 80;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(List<String> header) {
    widths = new int[header.size()];
    addRow(header);
  }

  /**
   * Returns a table with a row for each of {@code objects}, and a column for each of {@code
   * fields}.
   */
  public static TextTable ofObjects(Stream<JsonNode> objects, String... fields) {
    TextTable table = new TextTable(List.of(fields));
    objects.forEach(
        object ->
            table.addRow(Stream.of(fields).map(field -> object.path(field).asText()).toList()));
    return table;
  }

  /** Keeps another member's text from moving the cursor or forging a line. */
  public static String escapeControls(String text) {
    int firstControlIndex = 0;
    while (firstControlIndex < text.length()
        && !Character.isISOControl(text.charAt(firstControlIndex))) {
      firstControlIndex++;
    }
    if (firstControlIndex == text.length()) {
      return text;
    }
    StringBuilder escaped = new StringBuilder().append(text, 0, firstControlIndex);
    for (int index = firstControlIndex; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character)) {
        escaped.append("\\x%02x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  public void addRow(List<String> cells) {
    List<String> row = new ArrayList<>(cells);
    row.replaceAll(TextTable::escapeControls);
    for (int column = 0; column < widths.length; column++) {
      widths[column] =
          Math.max(widths[column], Math.min(MAX_COLUMN_WIDTH, measureWidth(row.get(column))));
    }
    rows.add(row);
  }

  public void printTo(PrintWriter out) {
    printRow(rows.getFirst(), out);
    printRow(Arrays.stream(widths).mapToObj("-"::repeat).toList(), out);
    rows.subList(1, rows.size()).forEach(row -> printRow(row, out));
    out.flush();
  }

  private void printRow(List<String> row, PrintWriter out) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      line.append(row.get(column))
          .repeat(' ', Math.max(0, widths[column] - measureWidth(row.get(column))) + 2);
    }
    out.print(line.toString().stripTrailing() + "\n");
  }

  private static int measureWidth(String text) {
    return text.codePointCount(0, text.length());
  }
}
