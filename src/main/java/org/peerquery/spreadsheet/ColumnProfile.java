package org.peerquery.spreadsheet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;

/**
 * Finds the format that reads every cell of a column. A column that no format reads stays text, so
 * nothing is lost.
 */
final class ColumnProfile {
  private static final int MAX_INDEXED_LENGTH = 500;

  private record Cell(long line, String text) {}

  private final String name;
  private final @Nullable ValueType declaredType;
  private final List<CellFormat> formats;
  private final Map<List<CellFormat>, Cell> disagreements = new HashMap<>();
  private final Set<Integer> fractionLengths = new HashSet<>();
  private boolean hasTrailingZero;
  private long valueCount;
  private int maxLength;
  private @Nullable Cell firstRejected;
  private @Nullable ValueType rejectedType;

  /** {@code name} is {@code table.column}. */
  ColumnProfile(String name, @Nullable ValueType declaredType, List<CellFormat> allFormats) {
    this.name = name;
    this.declaredType = declaredType;
    this.formats =
        new ArrayList<>(
            allFormats.stream()
                .filter(format -> declaredType == null || format.type() == declaredType)
                .toList());
  }

  void addCell(long line, String text) {
    if (text.isEmpty()) {
      return;
    }
    valueCount++;
    maxLength = Math.max(maxLength, text.length());
    if (formats.isEmpty()) {
      return;
    }
    ValueType previousType = formats.getFirst().type();
    List<Object> values = new ArrayList<>();
    for (Iterator<CellFormat> iterator = formats.iterator(); iterator.hasNext(); ) {
      Object value = iterator.next().parser().apply(text);
      if (value == null) {
        iterator.remove();
      } else {
        values.add(value);
      }
    }
    for (int first = 0; first < values.size(); first++) {
      for (int second = first + 1; second < values.size(); second++) {
        if (!values.get(first).equals(values.get(second))) {
          disagreements.putIfAbsent(
              List.of(formats.get(first), formats.get(second)), new Cell(line, text));
        }
      }
    }
    if (formats.isEmpty()) {
      firstRejected = new Cell(line, text);
      rejectedType = valueCount > 1 ? previousType : null;
    }
    int separatorIndex = Math.max(text.lastIndexOf('.'), text.lastIndexOf(','));
    if (separatorIndex >= 0) {
      fractionLengths.add(text.length() - separatorIndex);
      hasTrailingZero |= text.endsWith("0") && text.length() - separatorIndex > 2;
    }
  }

  /** Throws if the cells contradict the declared type, or can be read in two ways. */
  CellFormat chooseFormat(CsvFile file) {
    if (declaredType != null && firstRejected != null) {
      throw file.createError(
          firstRejected.line(),
          "`%s` in %s is not a valid %s. Correct it, or remove --type."
              .formatted(firstRejected.text(), name, declaredType.getWireName()));
    }
    if (formats.isEmpty() || (declaredType == null && (valueCount == 0 || hasSignificantZeros()))) {
      return CellFormat.TEXT;
    }
    for (CellFormat other : formats) {
      Cell cell = disagreements.get(List.of(formats.getFirst(), other));
      if (cell != null) {
        throw file.createError(
            cell.line(),
            "`%s` in %s can be read in two ways. Choose %s, %s or --type %s=text."
                .formatted(cell.text(), name, formats.getFirst().option(), other.option(), name));
      }
    }
    return formats.getFirst();
  }

  /** Returns why a column whose first cells had another type is text, or an empty string. */
  String explainText() {
    if (firstRejected != null && rejectedType != null) {
      return "`%s` on line %d is not a valid %s"
          .formatted(
              firstRejected.text().lines().findFirst().orElse(""),
              firstRejected.line(),
              rejectedType.getWireName());
    }
    if (formats.isEmpty()) {
      return "";
    }
    return valueCount == 0
        ? "it is empty"
        : "its trailing zeros may matter; otherwise use --type " + name + "=decimal";
  }

  boolean isWorthIndexing() {
    return valueCount > 0 && maxLength <= MAX_INDEXED_LENGTH;
  }

  /** The shelfmarks 1.1 and 1.10 differ, while the prices 1.10 and 2.25 are numbers. */
  private boolean hasSignificantZeros() {
    return formats.getFirst().type() == ValueType.DECIMAL
        && hasTrailingZero
        && fractionLengths.size() > 1;
  }
}
