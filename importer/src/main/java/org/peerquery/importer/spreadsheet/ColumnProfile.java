package org.peerquery.importer.spreadsheet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.xml.ImportNotes;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.PeriodCounter;
import org.peerquery.model.ValueType;

/**
 * Finds the format that reads every cell of a column. A column that no format reads stays text, so
 * nothing is lost.
 */
final class ColumnProfile {
  private static final int MAX_INDEXED_LENGTH = 500;
  private static final int SAMPLE_SIZE = 20;
  private static final Pattern TOTAL_LABEL =
      Pattern.compile("(?i)((grand )?totals?|sum|summe|gesamt):?");
  private static final Pattern SCIENTIFIC_NOTATION =
      Pattern.compile("-?\\d([.,]\\d+)?[Ee][+-]\\d+");

  private static final Pattern ZERO_FRACTION = Pattern.compile("-?\\d+[.,](00?)");

  /** Finds the names that make an integer column local. */
  private static final Pattern KEY_NAME = Pattern.compile("[._]id$");

  private static final Pattern YEAR = Pattern.compile("(1\\d|20)\\d\\d([.,]0)?");

  /** Finds the names of columns in which {@code 3.11.1945} is more likely a shelfmark. */
  private static final Pattern IDENTIFIER_NAME =
      Pattern.compile(
          "shelf|signatur|accession|inventa|inventory|number|nummer|num[eé]ro|identifier|reference|segnatura"
              + "|(^|_)(id|no|nr|ref|sign?|inv|call|code|cote)(_|$)");

  private static final Pattern DATE_NAME = Pattern.compile("dat[aeu]|(^|_)(on|at|am)$");

  private record Cell(long line, String text) {
    String formatExcerpt() {
      return "`%s` on line %d".formatted(text.lines().findFirst().orElse(""), line);
    }
  }

  private final String name;
  private final @Nullable ValueType declaredType;
  private final List<CellFormat> allFormats;
  private final List<CellFormat> formats;
  private final List<Cell> sample = new ArrayList<>();
  private final Map<List<CellFormat>, Cell> disagreements = new HashMap<>();
  private final Map<CellFormat, Cell> possibleIdentifiers = new HashMap<>();
  private int maxLength;

  /** The number of zeros in the first fraction that has no other digit, or 0. */
  private int zeroFractionLength;

  private final PeriodCounter periods = new PeriodCounter();
  private @Nullable Cell firstUnreadPeriod;
  private @Nullable Cell firstWithoutIsoPeriod;
  private boolean hasDay;
  private @Nullable Cell firstRejected;
  private @Nullable Cell firstWithNoBreakSpace;
  private @Nullable Cell firstInScientificNotation;
  private @Nullable Cell lastCell;

  /** Null unless a refresh keeps the column's type, and that is not text. */
  private final @Nullable KeptFormat keptFormat;

  private final boolean hasIdentifierName;
  private boolean hasOnlyYears = true;
  private @Nullable Cell firstInvalid;
  private long invalidCount;
  private long cellCount;
  private boolean hasFailedCell;

  /** {@code name} is {@code table.column}. A few cells of a {@code kept} column may be invalid. */
  ColumnProfile(
      String name,
      @Nullable ValueType optionType,
      KeptTable.@Nullable Column kept,
      List<CellFormat> allFormats) {
    this.name = name;
    this.declaredType = kept != null ? kept.type() : optionType;
    String columnName = name.substring(name.indexOf('.') + 1);
    this.hasIdentifierName =
        IDENTIFIER_NAME.matcher(columnName).find() && !DATE_NAME.matcher(columnName).find();
    this.allFormats = allFormats;
    // A decimal column would be shared, and so join neither its parent nor only within its archive.
    boolean expectsIntegers = declaredType == ValueType.INTEGER || KEY_NAME.matcher(name).find();
    this.formats =
        new ArrayList<>(
            declaredType == ValueType.PERIOD
                ? List.of(CellFormat.PERIOD)
                : allFormats.stream()
                    .filter(format -> declaredType == null || format.type() == declaredType)
                    .map(
                        format ->
                            expectsIntegers && format.type() == ValueType.INTEGER
                                ? format.allowZeroFraction()
                                : format)
                    .toList());
    this.keptFormat =
        kept == null || formats.isEmpty() ? null : new KeptFormat(kept, List.copyOf(formats));
    if (kept != null) {
      formats.clear();
    }
  }

  void addCell(long line, String text) {
    if (text.isEmpty()) {
      return;
    }
    Cell cell = new Cell(line, text);
    cellCount++;
    if (keptFormat != null) {
      keptFormat.addCell(text);
    }
    lastCell = cell;
    if (sample.size() < SAMPLE_SIZE) {
      sample.add(cell);
    }
    if (firstWithNoBreakSpace == null && text.indexOf('\u00A0') >= 0) {
      firstWithNoBreakSpace = cell;
    }
    if (firstInScientificNotation == null && SCIENTIFIC_NOTATION.matcher(text).matches()) {
      firstInScientificNotation = cell;
    }
    maxLength = Math.max(maxLength, text.length());
    recordPeriod(cell);
    if (formats.isEmpty()) {
      return;
    }
    recordZeroFraction(cell);
    hasOnlyYears = hasOnlyYears && YEAR.matcher(text).matches();
    List<Object> values = new ArrayList<>();
    for (Iterator<CellFormat> iterator = formats.iterator(); iterator.hasNext(); ) {
      CellFormat format = iterator.next();
      Object value = format.parser().apply(text);
      if (value == null) {
        iterator.remove();
      } else {
        values.add(value);
        recordPossibleIdentifier(format, cell);
      }
    }
    for (int first = 0; first < values.size(); first++) {
      for (int second = first + 1; second < values.size(); second++) {
        if (!values.get(first).equals(values.get(second))) {
          disagreements.putIfAbsent(List.of(formats.get(first), formats.get(second)), cell);
        }
      }
    }
    if (formats.isEmpty()) {
      firstRejected = cell;
    }
  }

  /** See {@link CsvRow#failedColumns}. */
  void addFailedCell() {
    hasFailedCell = true;
  }

  boolean hasOnlyFailedCells() {
    return hasFailedCell && isEmpty();
  }

  /** Counts a cell that the chosen format does not read. */
  void addInvalidCell(long line, String text) {
    if (invalidCount++ == 0) {
      firstInvalid = new Cell(line, text);
    }
  }

  /** Notes what a refresh could not read in this column, or throws if that is most of it. */
  void reportInvalidCells(CsvFile file, ImportNotes notes) {
    if (firstInvalid == null || declaredType == null) {
      return;
    }
    String message =
        "cells of %s that are no valid %s, and read as NULL: %d, such as %s"
            .formatted(
                name, declaredType.getWireName(), invalidCount, firstInvalid.formatExcerpt());
    if (invalidCount > 1 && 2 * invalidCount > cellCount) {
      throw file.getParser()
          .createError(
              "%s. That is most of the column. Correct them, or set date_format or decimal_separator in `source`. %s"
                  .formatted(message, KeptLayout.REMEDY));
    }
    notes.addMessage(message);
  }

  /** Returns what the next refresh keeps of this column, which {@code format} reads. */
  KeptTable.Column describeColumn(String columnName, String header, CellFormat format) {
    return keptFormat != null
        ? keptFormat.describeColumn(header)
        : new KeptTable.Column(
            columnName,
            format.type(),
            header,
            formats.stream()
                .filter(other -> other.type() == format.type())
                .map(CellFormat::option)
                .toList(),
            declaredType != null);
  }

  private void recordPeriod(Cell cell) {
    if (!periods.addValue(cell.text()) && firstUnreadPeriod == null) {
      firstUnreadPeriod = cell;
    }
    if (firstWithoutIsoPeriod != null) {
      return;
    }
    if (DatePeriod.isIsoPeriod(cell.text())) {
      recordPossibleIdentifier(CellFormat.PERIOD, cell);
      hasDay = hasDay || isDay(cell.text());
    } else {
      firstWithoutIsoPeriod = cell;
    }
  }

  private static boolean isDay(String text) {
    DatePeriod period = DatePeriod.parsePeriod(text);
    return period != null && period.first().equals(period.last());
  }

  /** A program writes whole numbers in one way, so 1962.0 beside 1962.00 may be two identifiers. */
  private void recordZeroFraction(Cell cell) {
    if (declaredType != null || !cell.text().endsWith("0")) {
      return;
    }
    Matcher number = ZERO_FRACTION.matcher(cell.text());
    if (!number.matches()) {
      return;
    }
    if (zeroFractionLength == 0) {
      zeroFractionLength = number.group(1).length();
    } else if (zeroFractionLength != number.group(1).length()) {
      formats.forEach(format -> possibleIdentifiers.putIfAbsent(format, cell));
    }
  }

  private void recordPossibleIdentifier(CellFormat format, Cell cell) {
    if (declaredType == null
        && (format.mayBeIdentifier().test(cell.text())
            || (hasIdentifierName
                && format.type() == ValueType.DATE
                && !DatePeriod.isIsoPeriod(cell.text())))) {
      possibleIdentifiers.putIfAbsent(format, cell);
    }
  }

  /** Throws if the cells contradict the declared type, or can be read in two ways. */
  CellFormat chooseFormat(CsvFile file) {
    if (keptFormat != null) {
      return keptFormat.chooseFormat(file, name);
    }
    if (declaredType != null && firstRejected != null) {
      throw file.createError(
          firstRejected.line(),
          "`%s` in %s is not a valid %s. Correct it, or remove --type."
              .formatted(firstRejected.text(), name, declaredType.getWireName()));
    }
    // Without a whole date, 1985-12 or 1962/1963 may be a shelfmark.
    if (formats.isEmpty() && declaredType == null && firstWithoutIsoPeriod == null && hasDay) {
      return checkNoIdentifier(file, CellFormat.PERIOD);
    }
    if (formats.isEmpty() || (declaredType == null && sample.isEmpty())) {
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
    CellFormat format = checkNoIdentifier(file, formats.getFirst());
    // Programs write a column of years with gaps as floats, and OVERLAPS reads no decimal.
    return declaredType == null && format.type() == ValueType.DECIMAL && hasOnlyYears
        ? allFormats.getFirst().allowZeroFraction()
        : format;
  }

  private CellFormat checkNoIdentifier(CsvFile file, CellFormat format) {
    Cell identifier = possibleIdentifiers.get(format);
    if (identifier != null) {
      throw file.createError(
          identifier.line(),
          "`%s` in %s may be an identifier, whose spelling the type %s would change. Choose --type %2$s=text or --type %2$s=%3$s."
              .formatted(identifier.text(), name, format.type().getWireName()));
    }
    return format;
  }

  /** Returns what the member should check in a column that became text, or an empty string. */
  String explainText() {
    List<String> notes = new ArrayList<>();
    if (firstRejected != null) {
      explainRejection(firstRejected).ifPresent(notes::add);
    } else if (!formats.isEmpty()) {
      notes.add("it is empty");
    }
    if (firstUnreadPeriod != null && periods.getUnreadCount() > 0) {
      notes.add(
          "values that OVERLAPS cannot read: %d, such as %s"
              .formatted(periods.getUnreadCount(), firstUnreadPeriod.formatExcerpt()));
    }
    if (firstWithNoBreakSpace != null) {
      notes.add(
          firstWithNoBreakSpace.formatExcerpt()
              + " has a no-break space, which a space in a query does not match");
    }
    if (firstInScientificNotation != null) {
      notes.add(
          firstInScientificNotation.formatExcerpt()
              + " is in scientific notation and may lack digits, so export the column as plain numbers");
    }
    if (lastCell != null && TOTAL_LABEL.matcher(lastCell.text()).matches()) {
      notes.add(
          lastCell.formatExcerpt() + " may label a row of totals, which was imported as data");
    }
    return String.join("; ", notes);
  }

  /** Names a cell that lacks the format of at least half of {@link #sample}, if there is one. */
  private Optional<String> explainRejection(Cell rejected) {
    return allFormats.stream()
        .min(Comparator.comparingInt(format -> listInvalidCells(format).size()))
        .filter(format -> 2 * listInvalidCells(format).size() <= sample.size())
        .map(
            format ->
                explainCell(
                    listInvalidCells(format).stream().findFirst().orElse(rejected), format.type()));
  }

  /** A partial date among whole ones would make the column a period, so it is not the cause. */
  private String explainCell(Cell invalid, ValueType type) {
    if (type != ValueType.DATE
        || firstWithoutIsoPeriod == null
        || !DatePeriod.isIsoPeriod(invalid.text())) {
      return invalid.formatExcerpt() + " is not a valid " + type.getWireName();
    }
    return firstWithoutIsoPeriod.formatExcerpt()
        + (DatePeriod.parsePeriod(firstWithoutIsoPeriod.text()) == null
            ? " is not a valid period"
            : " would lose its spelling as a period");
  }

  private List<Cell> listInvalidCells(CellFormat format) {
    return sample.stream().filter(cell -> format.parser().apply(cell.text()) == null).toList();
  }

  boolean isEmpty() {
    return cellCount == 0;
  }

  List<String> listSampleCells() {
    return sample.stream().map(Cell::text).toList();
  }

  boolean needsIndex() {
    return !sample.isEmpty() && maxLength <= MAX_INDEXED_LENGTH;
  }
}
