package org.peerquery.importer.spreadsheet;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.poi.ss.usermodel.CellStyle;
import org.apache.poi.ss.usermodel.DataFormatter;
import org.apache.poi.xssf.model.Styles;
import org.jspecify.annotations.Nullable;
import org.peerquery.importer.xml.XmlElement;
import org.peerquery.model.DatePeriod;

/** Spells a workbook's cells so that they read in one way: ISO dates, and a decimal point. */
final class CellDecoder {
  /** Excel shows 15 digits of a number. Further ones are rounding errors. */
  private static final MathContext PRECISION = new MathContext(15);

  /** The parts of a format that show no field of a number or date. Group 1 or 2 has a text. */
  private static final Pattern LITERAL =
      Pattern.compile("\"([^\"]*)\"|\\\\(.)|\\[(?![hms]+])[^]]*]|[_*].");

  /** Padding, or a character between digits, in a format whose literals are {@code '}. */
  private static final Pattern IDENTIFIER_FIELDS = Pattern.compile("00|[0#][^0#]+[0#]");

  /** Groups of three digits whose separator is a literal, as in {@code # ##0}. */
  private static final Pattern DIGIT_GROUPS =
      Pattern.compile("#[\\\\\"]?[ .'’\u00A0\u202F]\"?##[0#]");

  /** A digit that is not the exponent of a unit such as m2. */
  private static final Pattern IDENTIFIER_DIGIT = Pattern.compile("(?!(?<=m)[23](?!\\d))\\p{Nd}");

  /** A year and a running number, such as the accession number 1962.10. */
  static final Pattern ACCESSION_NUMBER = Pattern.compile("(1[4-9]|20)\\d\\d\\.\\d+");

  /** The ids of the built-in formats for dates and times of East Asia and Thailand. */
  private static final Pattern REGIONAL_DATE_FORMAT_ID =
      Pattern.compile("2[7-9]|3[0-6]|5[0-8]|7[1-9]|8[01]");

  /** Excel counts a 29 February 1900 as this day, and LibreOffice does not. */
  private static final int FALSE_LEAP_DAY = 60;

  private static final long SECONDS_PER_DAY = Duration.ofDays(1).toSeconds();
  private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);

  private final boolean isFromLibreOffice;
  private final SharedStrings strings;
  private final @Nullable Styles styles;
  private final boolean countsFrom1904;
  private final Map<String, Function<String, String>> numberFormatsByStyle = new HashMap<>();

  CellDecoder(
      SharedStrings strings,
      @Nullable Styles styles,
      boolean countsFrom1904,
      boolean isFromLibreOffice) {
    this.isFromLibreOffice = isFromLibreOffice;
    this.strings = strings;
    this.styles = styles;
    this.countsFrom1904 = countsFrom1904;
  }

  /** A formula gives its saved result, and an error such as {@code #N/A} an empty string. */
  String decodeCell(XmlElement cell) {
    String value = cell.getChild("v").getOwnText();
    String type = cell.attributes().getOrDefault("t", "n");
    if (value.isEmpty() && !type.equals("inlineStr")) {
      return "";
    }
    return switch (type) {
      case "s" -> strings.getText(Long.parseLong(value));
      case "inlineStr" -> SharedStrings.readRichText(cell.getChild("is"));
      case "b" -> Boolean.toString(value.equals("1"));
      case "e" -> "";
      case "d" -> value.replaceFirst("T00:00:00(\\.0+)?Z?$", "");
      case "n" ->
          numberFormatsByStyle
              .computeIfAbsent(cell.attributes().getOrDefault("s", "0"), this::createNumberFormat)
              .apply(value);
      default -> value;
    };
  }

  private Function<String, String> createNumberFormat(String styleIndex) {
    CellStyle style = styles == null ? null : styles.getStyleAt(Integer.parseInt(styleIndex));
    if (style == null) {
      return CellDecoder::formatNumber;
    }
    int formatIndex = style.getDataFormat();
    String pattern = Objects.requireNonNullElse(style.getDataFormatString(), "");
    if ((pattern.isEmpty() || pattern.startsWith("reserved-"))
        && REGIONAL_DATE_FORMAT_ID.matcher(String.valueOf(formatIndex)).matches()) {
      // These ids mean a date in some languages and a time in others.
      return value -> formatDate(value, "ymdh");
    }
    String fields =
        LITERAL
            .matcher(pattern)
            .replaceAll(literal -> literal.group(1) != null || literal.group(2) != null ? "'" : "")
            .toLowerCase(Locale.ROOT)
            .replace("general", "#")
            .split(";", -1)[0];
    // The year of an era is e or b. Only a fraction of seconds gives a date a digit placeholder.
    String dateFields =
        fields.replaceAll("s\\.0+", "s").matches(".*[0#?].*")
            ? ""
            : fields.replaceAll("am/pm|a/p", "").replaceAll("[eb]", "y");
    if (dateFields.contains("y") || dateFields.contains("d")) {
      return value -> formatDate(value, dateFields);
    }
    if (dateFields.matches(".*[hms].*")) {
      DataFormatter formatter = new DataFormatter(Locale.ROOT);
      return value ->
          formatter.formatRawCellContents(Double.parseDouble(value), formatIndex, pattern);
    }
    if (fields.matches("0\\.00+")) {
      return value -> padFraction(formatNumber(value), fields.length() - "0.".length());
    }
    if (!showsIdentifier(pattern, fields)) {
      return CellDecoder::formatNumber;
    }
    org.apache.poi.ss.format.CellFormat format =
        org.apache.poi.ss.format.CellFormat.getInstance(
            Locale.ROOT, pattern.replaceAll("(?i)general(?=([^\"]*\"[^\"]*\")*[^\"]*$)", "0"));
    return value -> {
      String number = formatNumber(value);
      return number.matches("\\d{1,15}") ? format.apply(Double.valueOf(number)).text : number;
    };
  }

  /**
   * Returns whether a format makes an identifier of a whole number, as {@code "Ms. "0} and {@code
   * 000} do. One for amounts has a fraction or grouped digits, or only a unit after the number.
   */
  private static boolean showsIdentifier(String pattern, String fields) {
    if (!fields.matches("[^.,%?e]*[0#][^.,%?e]*") || DIGIT_GROUPS.matcher(pattern).find()) {
      return false;
    }
    String literals =
        LITERAL
            .matcher(pattern)
            .results()
            .map(
                literal ->
                    Objects.toString(literal.group(1), Objects.toString(literal.group(2), "")))
            .collect(Collectors.joining());
    return IDENTIFIER_FIELDS.matcher(fields).find()
        || IDENTIFIER_DIGIT.matcher(literals).find()
        || (fields.matches("[^0#]*'.*") && literals.codePoints().anyMatch(Character::isLetter));
  }

  /** Keeps the last zeros of an accession number, so that the import asks for the column's type. */
  private static String padFraction(String number, int digitCount) {
    return ACCESSION_NUMBER.matcher(number).matches()
        ? number + "0".repeat(Math.max(0, "1962.".length() + digitCount - number.length()))
        : number;
  }

  private static String formatNumber(String value) {
    BigDecimal number = new BigDecimal(value.strip());
    return (number.scale() == 0 ? number : number.round(PRECISION).stripTrailingZeros())
        .toPlainString();
  }

  /** Excel stores a typed month as its first day, so a format without a day gives none. */
  private String formatDate(String value, String fields) {
    long seconds = Math.round(Double.parseDouble(value) * (double) SECONDS_PER_DAY);
    long serial = Math.floorDiv(seconds, SECONDS_PER_DAY);
    LocalTime time = LocalTime.ofSecondOfDay(Math.floorMod(seconds, SECONDS_PER_DAY));
    if (serial == 0 && !countsFrom1904) {
      // That is a time alone, or what a formula gives for an empty cell.
      return seconds == 0 ? "" : DateTimeFormatter.ISO_LOCAL_TIME.format(time);
    }
    String day = formatDay(serial);
    if (day == null) {
      return formatNumber(value);
    }
    if (!fields.contains("d")) {
      return day.substring(0, (fields.contains("m") ? "yyyy-MM" : "yyyy").length());
    }
    return !fields.contains("h") || time.equals(LocalTime.MIDNIGHT)
        ? day
        : day + "T" + DateTimeFormatter.ISO_LOCAL_TIME.format(time);
  }

  /** Returns the day that the sheet shows, or null outside the years 1 to 9999. */
  private @Nullable String formatDay(long serial) {
    boolean skipsLeapDay = !isFromLibreOffice && serial > 0 && serial <= FALSE_LEAP_DAY;
    LocalDate base =
        countsFrom1904 ? LocalDate.of(1904, 1, 1) : LocalDate.of(1899, 12, skipsLeapDay ? 31 : 30);
    if (Math.abs((double) serial) > 366.0 * DatePeriod.MAX_YEAR) {
      return null;
    }
    LocalDate day = base.plusDays(serial);
    if (day.getYear() < 1 || day.getYear() > DatePeriod.MAX_YEAR) {
      return null;
    }
    if (!day.isBefore(FIRST_GREGORIAN_DAY)) {
      return day.toString();
    }
    // LibreOffice shows earlier days in the Julian calendar, as this class does.
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC), Locale.ROOT);
    calendar.setTimeInMillis(Duration.ofDays(day.toEpochDay()).toMillis());
    return String.format(Locale.ROOT, "%tF", calendar);
  }
}
