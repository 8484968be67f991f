package org.peerquery.importer.spreadsheet;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;

/**
 * Reads a column whose type a refresh keeps. A cell has the value that the formats of the last
 * import give it, or else the only value that any format gives it. A cell with several readings, or
 * one that may be an identifier, is invalid.
 */
final class KeptFormat {
  private final KeptTable.Column column;
  private final List<CellFormat> allFormats;
  private List<CellFormat> keptFormats;

  /** The formats that read each cell that any format reads. */
  private final List<CellFormat> commonFormats;

  /** The first cell that a format reads differently from {@link #keptFormats}. */
  private final Map<CellFormat, String> disagreements = new HashMap<>();

  private boolean isDeclared;
  private boolean hasKeptCell;
  private @Nullable String firstOtherCell;
  private boolean hasPossibleIdentifier;

  /** The numbers of digits in the fractions of a decimal column. */
  private final BitSet fractionLengths = new BitSet();

  /** Whether a cell with a fraction is not a year and a running number. */
  private boolean hasAmount;

  private boolean isWorkbook;

  /** {@code allFormats} are those of the column's type, and not empty. */
  KeptFormat(KeptTable.Column column, List<CellFormat> allFormats) {
    this.column = column;
    this.isDeclared = column.isDeclared();
    this.allFormats = allFormats;
    List<CellFormat> recorded =
        allFormats.stream().filter(format -> column.formats().contains(format.option())).toList();
    keptFormats = recorded.isEmpty() ? allFormats : recorded;
    commonFormats = new ArrayList<>(allFormats);
  }

  void addCell(String text) {
    if (column.type() == ValueType.DECIMAL) {
      recordFraction(text);
    }
    List<CellFormat> readers = listReaders(keptFormats, text);
    if (readers.isEmpty()) {
      List<CellFormat> otherReaders = listReaders(allFormats, text);
      if (!otherReaders.isEmpty()) {
        commonFormats.retainAll(otherReaders);
        firstOtherCell = firstOtherCell == null ? text : firstOtherCell;
      }
      return;
    }
    hasKeptCell = true;
    boolean mayBeIdentifier = mayBeIdentifier(readers, text);
    hasPossibleIdentifier |= mayBeIdentifier;
    if (allowsIdentifiers() || !mayBeIdentifier) {
      keptFormats = readers;
    }
    for (Iterator<CellFormat> formats = commonFormats.iterator(); formats.hasNext(); ) {
      CellFormat format = formats.next();
      if (!readers.contains(format)) {
        Object value = format.parser().apply(text);
        if (value == null) {
          formats.remove();
        } else if (!value.equals(readers.getFirst().parser().apply(text))) {
          disagreements.putIfAbsent(format, text);
        }
      }
    }
  }

  private void recordFraction(String text) {
    int separatorIndex = Math.max(text.lastIndexOf('.'), text.lastIndexOf(','));
    if (separatorIndex >= 0 && !listReaders(allFormats, text).isEmpty()) {
      fractionLengths.set(text.length() - separatorIndex - 1);
      hasAmount = hasAmount || !CellDecoder.ACCESSION_NUMBER.matcher(text).matches();
    }
  }

  /**
   * Returns whether the last zeros of {@code text} only pad an amount: all fractions of the column
   * have one length, or {@link CellDecoder} has added the zeros.
   */
  private boolean isPaddedAmount(String text, Object value) {
    return hasAmount
        && value instanceof BigDecimal
        && (fractionLengths.cardinality() == 1
            || (isWorkbook && CellDecoder.ACCESSION_NUMBER.matcher(text).matches()));
  }

  /** Call it after the last cell. Throws if the export may have changed the meaning of cells. */
  CellFormat chooseFormat(CsvFile file, String name) {
    isWorkbook = !file.getParser().isDelimited();
    for (CellFormat format : commonFormats) {
      if (firstOtherCell != null && disagreements.containsKey(format)) {
        throw file.getParser()
            .createError(
                "`%s` in %s has another format than at the last import, in which `%s` would mean something else. Correct it, or set date_format or decimal_separator in `source`."
                    .formatted(firstOtherCell, name, disagreements.get(format)));
      }
    }
    if (!hasKeptCell && firstOtherCell != null && !commonFormats.isEmpty()) {
      keptFormats = commonFormats;
      // An export that respells all dates, as to 1793/05/13, has not made identifiers of them.
      isDeclared |= column.type() == ValueType.DATE;
    }
    return new CellFormat(column.type(), "", this::parseCell, _ -> false);
  }

  /** Returns the column as the next refresh finds it. */
  KeptTable.Column describeColumn(String header) {
    return new KeptTable.Column(
        column.name(),
        column.type(),
        header,
        keptFormats.stream().map(CellFormat::option).toList(),
        isDeclared || (column.header() == null && hasPossibleIdentifier));
  }

  /**
   * An earlier release did not record whether the member chose the type. A period keeps its
   * spelling in the catalog.
   */
  private boolean allowsIdentifiers() {
    return isDeclared || column.header() == null || column.type() == ValueType.PERIOD;
  }

  private @Nullable Object parseCell(String text) {
    for (List<CellFormat> formats : List.of(keptFormats, allFormats)) {
      Object value = null;
      boolean isAccepted = allowsIdentifiers();
      for (CellFormat format : formats) {
        Object reading = format.parser().apply(text);
        if (reading != null) {
          if (value != null && !value.equals(reading)) {
            return null;
          }
          value = reading;
          isAccepted = isAccepted || !format.mayBeIdentifier().test(text);
        }
      }
      if (value != null) {
        // Only its early year makes such a date look like an identifier.
        boolean isEarlyDate =
            formats.equals(keptFormats)
                && value instanceof LocalDate date
                && date.getYear() < CellFormat.MIN_COMMON_YEAR;
        return isAccepted || isEarlyDate || isPaddedAmount(text, value) ? value : null;
      }
    }
    return null;
  }

  private static boolean mayBeIdentifier(List<CellFormat> readers, String text) {
    for (CellFormat format : readers) {
      if (!format.mayBeIdentifier().test(text)) {
        return false;
      }
    }
    return true;
  }

  private static List<CellFormat> listReaders(List<CellFormat> formats, String text) {
    List<CellFormat> readers = new ArrayList<>(formats);
    readers.removeIf(format -> format.parser().apply(text) == null);
    return readers;
  }
}
