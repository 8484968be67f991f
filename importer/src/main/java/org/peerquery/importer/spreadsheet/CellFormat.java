package org.peerquery.importer.spreadsheet;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * One way to read the cells of a column.
 *
 * @param option the command line option that selects this format among those of its type
 * @param parser returns null for a cell in another format
 * @param mayBeIdentifier whether a cell in this format is also a usual spelling of a shelfmark or
 *     an accession number, which the conversion would change
 */
record CellFormat(
    ValueType type,
    String option,
    Function<String, @Nullable Object> parser,
    Predicate<String> mayBeIdentifier) {
  static final CellFormat TEXT = new CellFormat(ValueType.TEXT, "", cell -> cell, _ -> false);

  static final CellFormat PERIOD =
      new CellFormat(
          ValueType.PERIOD,
          "",
          // The catalog keeps the spelling, and with it a qualifier such as circa.
          cell -> DatePeriod.parsePeriod(cell) == null ? null : cell,
          // A period cannot hold a day without its month, as in 1793-00-15.
          Pattern.compile("-00-(?!00)").asPredicate());

  /** A double keeps this many digits, so a plain number of this length needs no further check. */
  private static final int MAX_PLAIN_NUMBER_LENGTH = 15;

  static final int MIN_COMMON_YEAR = 1400;

  /** The years from {@link #MIN_COMMON_YEAR} to 2099. */
  private static final Pattern COMMON_YEAR_SUFFIX = Pattern.compile("(1[4-9]|20)\\d\\d$");

  private static final Pattern ZERO_FRACTION_SUFFIX = Pattern.compile("[.,]00?$");

  private static final String ISO_DATE_PATTERN = "yyyy-M-d";
  private static final List<String> DATE_PATTERNS =
      List.of(
          ISO_DATE_PATTERN,
          "yyyy-MM-dd' 00:00:00'",
          "yyyy-MM-dd'T00:00:00'",
          "yyyy/M/d",
          "d.M.yyyy",
          "d/M/yyyy",
          "M/d/yyyy",
          "d-M-yyyy",
          "M-d-yyyy",
          "d-MMM-yyyy",
          "d MMM yyyy",
          "d MMMM yyyy",
          "MMM d, yyyy",
          "MMMM d, yyyy");

  /**
   * Lists the formats other than text and period. In a comma-separated file, a decimal comma needs
   * its option.
   */
  static List<CellFormat> listFormats(
      @Nullable String datePattern, @Nullable Character decimalSeparator, char delimiter) {
    List<CellFormat> formats = new ArrayList<>();
    String separators =
        decimalSeparator != null ? decimalSeparator.toString() : delimiter == ',' ? "." : ".,";
    for (ValueType type : List.of(ValueType.INTEGER, ValueType.DECIMAL)) {
      separators
          .chars()
          .forEach(
              separator ->
                  formats.add(
                      createNumberFormat(type, (char) separator, decimalSeparator != null)));
    }
    for (String pattern :
        datePattern != null ? List.of(datePattern, ISO_DATE_PATTERN) : DATE_PATTERNS) {
      formats.add(createDateFormat(pattern, pattern.equals(datePattern)));
    }
    formats.add(
        new CellFormat(
            ValueType.BOOLEAN,
            "",
            cell -> Values.parseCanonical(ValueType.BOOLEAN, cell.toLowerCase(Locale.ROOT)),
            _ -> false));
    return formats;
  }

  /** Returns a format that also reads the integers of this one as programs write floats: 17.0. */
  CellFormat allowZeroFraction() {
    return new CellFormat(
        type,
        option,
        cell -> parser.apply(removeZeroFraction(cell)),
        cell -> mayBeIdentifier.test(removeZeroFraction(cell)));
  }

  private static String removeZeroFraction(String cell) {
    return cell.endsWith("0") ? ZERO_FRACTION_SUFFIX.matcher(cell).replaceFirst("") : cell;
  }

  /** Refuses leading zeros, which mark an identifier, and decimals that SQLite would round. */
  private static CellFormat createNumberFormat(ValueType type, char separator, boolean isDeclared) {
    char otherSeparator = separator == '.' ? ',' : '.';
    String grouping = "[" + otherSeparator + "'\u00A0\u202F]";
    Pattern numeral =
        Pattern.compile(
            "-?(0|[1-9]\\d{0,18}|[1-9]\\d{0,2}(%s\\d{3}){1,6})%s"
                .formatted(
                    grouping, type == ValueType.DECIMAL ? "([" + separator + "]\\d{1,30})?" : ""));
    Pattern groupSeparator = Pattern.compile(grouping);
    return new CellFormat(
        type,
        "--decimal-separator " + separator,
        cell -> {
          int integerLength = findDigitsEnd(cell, 0);
          if (cell.length() <= MAX_PLAIN_NUMBER_LENGTH
              && (integerLength == 1 || (integerLength > 1 && cell.charAt(0) != '0'))) {
            if (integerLength == cell.length()) {
              return Long.valueOf(cell);
            }
            if (type == ValueType.DECIMAL && isFraction(cell, integerLength, separator)) {
              return Values.normalizeNumber(new BigDecimal(cell.replace(separator, '.')));
            }
          }
          if (!numeral.matcher(cell).matches()) {
            return null;
          }
          Object number =
              Values.normalizeNumber(
                  new BigDecimal(
                      groupSeparator.matcher(cell).replaceAll("").replace(separator, '.')));
          return number instanceof BigDecimal decimal
                  && (decimal.scale() <= 0
                      || BigDecimal.valueOf(decimal.doubleValue()).compareTo(decimal) != 0)
              ? null
              : number;
        },
        // 1962.010 loses a zero. Without a fraction, 1,234 and 1.234.567 need not be grouped
        // digits.
        cell ->
            cell.indexOf(separator) >= 0
                ? hasTrailingZero(cell, separator)
                : !isDeclared && cell.indexOf(otherSeparator) >= 0);
  }

  /** A fraction of one or two zeros, as in 1793.0, is how programs write a whole number. */
  private static boolean hasTrailingZero(String number, char separator) {
    return number.endsWith("0")
        && !number.endsWith(separator + "0")
        && !number.endsWith(separator + "00");
  }

  private static boolean isFraction(String cell, int startIndex, char separator) {
    return cell.charAt(startIndex) == separator
        && startIndex + 1 < cell.length()
        && findDigitsEnd(cell, startIndex + 1) == cell.length();
  }

  private static int findDigitsEnd(String cell, int startIndex) {
    int index = startIndex;
    while (index < cell.length() && cell.charAt(index) >= '0' && cell.charAt(index) <= '9') {
      index++;
    }
    return index;
  }

  private static CellFormat createDateFormat(String pattern, boolean isDeclared) {
    String letters = pattern.replaceAll("'[^']*'", "");
    if (!letters.contains("yyyy") || !letters.contains("M") || !letters.contains("d")) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "--date-format "
              + pattern
              + " needs d for the day, M for the month and a four-digit year, as in d/M/yyyy.");
    }
    DateTimeFormatter formatter;
    try {
      formatter =
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern(pattern)
              .parseDefaulting(ChronoField.ERA, 1)
              .toFormatter(Locale.ENGLISH)
              .withResolverStyle(ResolverStyle.STRICT);
    } catch (IllegalArgumentException e) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "--date-format "
              + pattern
              + " is invalid: "
              + e.getMessage()
              + ". Write it like d/M/yyyy.",
          e);
    }
    return new CellFormat(
        ValueType.DATE,
        "--date-format " + pattern,
        cell -> {
          if (pattern.equals(ISO_DATE_PATTERN)
              && Values.parseCanonical(ValueType.DATE, cell) instanceof LocalDate date) {
            return date;
          }
          try {
            return Values.parseCanonical(
                ValueType.DATE, LocalDate.parse(cell, formatter).toString());
          } catch (DateTimeException e) {
            return null;
          }
        },
        // A date may be an accession number or a shelfmark, such as 1985-1-2 or 3.11.4045.
        cell ->
            !isDeclared
                && (pattern.startsWith("yyyy")
                    ? !hasIsoSpelling(cell)
                    : !pattern.contains("MMM") && !COMMON_YEAR_SUFFIX.matcher(cell).find()));
  }

  private static boolean hasIsoSpelling(String date) {
    return date.length() >= "yyyy-MM-dd".length() && date.charAt("yyyy-MM".length()) == '-';
  }
}
