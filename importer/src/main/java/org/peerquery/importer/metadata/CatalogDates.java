package org.peerquery.importer.metadata;

import java.time.Month;
import java.time.format.TextStyle;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;

/** Finds a period that certainly contains a catalog's date. */
final class CatalogDates {
  private static final Pattern BASIC_ISO_DATE = Pattern.compile("\\b(\\d{4})(\\d\\d)(\\d\\d)\\b");
  private static final Pattern TOKEN = Pattern.compile("\\d{4}s\\b|\\d+|\\p{L}+");
  private static final Pattern OPEN_RANGE =
      Pattern.compile("^\\W*([-–—/<>…]|\\.\\.)|([-–—/<>+…]|\\.\\.)\\W*$");

  /** A word between two dates that makes them a range. */
  private static final Pattern RANGE_WORD =
      Pattern.compile("(?iu)^(?:(?:from|von|de) )?(.*\\d) (?:to|through|until|bis|à) (?=.*\\d)");

  private static final Pattern DATE_SIGN =
      Pattern.compile("(?iu)\\d|centur|jahrhundert|\\bjh\\b|siècle|secolo|siglo|eeuw");

  /** Two years in an archive's spelling, and a month in that of ISO 8601. */
  private static final Pattern YEARS_OR_MONTH = Pattern.compile("(\\d\\d)(\\d\\d)-(0\\d|1[0-2])");

  private static final Set<String> MONTH_NAMES =
      Stream.of("en", "de", "fr", "it", "es", "nl")
          .map(Locale::of)
          .flatMap(
              locale ->
                  Arrays.stream(Month.values())
                      .map(month -> month.getDisplayName(TextStyle.FULL, locale)))
          .map(name -> name.toLowerCase(Locale.ROOT))
          .flatMap(
              name ->
                  Stream.of(name.length(), 3, Math.min(4, name.length()))
                      .map(length -> name.substring(0, length)))
          .collect(Collectors.toUnmodifiableSet());

  /** Words that move no bound, unlike {@code before} or {@code after}. */
  private static final Set<String> NEUTRAL_WORDS =
      Set.of(
          "and",
          "or",
          "und",
          "oder",
          "et",
          "ou",
          "c",
          "ca",
          "circa",
          "um",
          "vers",
          "bulk",
          "inclusive",
          "undated",
          "er",
          "st",
          "nd",
          "rd",
          "th");

  private CatalogDates() {}

  /** Returns false for a text such as {@code undated}, which widens no period. */
  static boolean statesDate(String text) {
    return DATE_SIGN.matcher(text).find();
  }

  /**
   * Parses a date that a cataloguer wrote for readers. {@code 1905-06} gives both years, which
   * contain that June.
   */
  static @Nullable DatePeriod parseCataloguedDate(String text) {
    Matcher years = YEARS_OR_MONTH.matcher(text);
    return years.matches() && years.group(3).compareTo(years.group(2)) > 0
        ? parseRange(years.group(1) + years.group(2), years.group(1) + years.group(3))
        : parseDisplayDate(text);
  }

  /** Parses a machine-readable date or range, also in ISO 8601's basic format. */
  static @Nullable DatePeriod parseNormalDate(String text) {
    if (text.isEmpty()) {
      return null;
    }
    DatePeriod period = DatePeriod.parsePeriod(text);
    return period != null
        ? period
        : DatePeriod.parsePeriod(BASIC_ISO_DATE.matcher(text).replaceAll("$1-$2-$3"));
  }

  /** Parses a range of which one bound may be empty, and is then open. */
  static @Nullable DatePeriod parseRange(String first, String last) {
    return first.isEmpty() && last.isEmpty() ? null : parseNormalDate(first + "/" + last);
  }

  /**
   * Parses a date for readers. Text such as {@code 3 May 1925, 1930} gives the range of its years.
   * An unknown word, an open range or an abbreviated year gives null.
   */
  static @Nullable DatePeriod parseDisplayDate(String displayText) {
    String text =
        displayText.indexOf(' ') < 0
            ? displayText
            : RANGE_WORD.matcher(displayText).replaceFirst("$1 - ");
    // A bare short number is more often a day or a count than an early year.
    DatePeriod period = text.length() < "1790".length() ? null : DatePeriod.parsePeriod(text);
    if (period != null || OPEN_RANGE.matcher(text).find()) {
      return period;
    }
    int dayCount = 0;
    int monthCount = 0;
    for (Matcher tokens = TOKEN.matcher(text.toLowerCase(Locale.ROOT)); tokens.find(); ) {
      String token = tokens.group();
      if (MONTH_NAMES.contains(token)) {
        monthCount++;
      } else if (token.matches("[0-2]?\\d|3[01]") && !followsYearAndDash(text, tokens.start())) {
        dayCount++;
      } else if (!NEUTRAL_WORDS.contains(token)) {
        DatePeriod year = token.matches("[12]\\d{3}s?") ? DatePeriod.parsePeriod(token) : null;
        if (year == null) {
          return null;
        }
        period = period == null ? year : period.extendPeriod(year);
      }
    }
    boolean isNumericDate = text.matches("\\d\\d?[./] ?\\d\\d?[./] ?\\d{4}");
    return dayCount <= 2 * monthCount || isNumericDate ? period : null;
  }

  /** The number in {@code May 1914-18} is a year, and that in {@code 1914-18 May 1915} a day. */
  private static boolean followsYearAndDash(String text, int index) {
    return index <= text.length()
        && text.substring(0, index).matches(".*\\d{4} ?[-–/] ?")
        && !text.substring(index).matches(".*\\d{4}.*");
  }
}
