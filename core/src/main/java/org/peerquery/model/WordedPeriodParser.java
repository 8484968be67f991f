package org.peerquery.model;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the spellings of a {@link DatePeriod} with words or brackets. Where one has several
 * readings, the period contains all of them.
 */
final class WordedPeriodParser {
  /** Spelled out, so that no JDK's locale data changes what a stored value means. */
  private static final List<String> MONTH_NAMES =
      List.of(
          "january januar jänner janvier jan",
          "february februar février feb",
          "march märz mars mar",
          "april avril apr",
          "may mai",
          "june juni juin jun",
          "july juli juillet jul",
          "august août aug",
          "september septembre sep sept",
          "october oktober octobre oct okt",
          "november novembre nov",
          "december dezember décembre dec dez");

  private static final List<String> SEASON_NAMES =
      List.of(
          "spring frühling frühjahr printemps",
          "summer sommer été",
          "autumn fall herbst automne",
          "winter hiver");

  private static final int WINTER = PeriodParser.FIRST_SEASON + 3;
  private static final Map<String, Integer> MONTHS_BY_NAME = indexNames();

  private static final String YEAR = "(?<year>[1-9]\\d{3})";
  private static final String NAME = "(?<name>\\p{L}+)\\.?";
  private static final String DAY = "(?<day>0?[1-9]|[12]\\d|3[01])";
  private static final List<Pattern> NAMED_DATES =
      List.of(
              "(?:" + DAY + "\\.? )?" + NAME + " " + YEAR,
              NAME + " " + DAY + ",? " + YEAR,
              YEAR + " " + NAME + "(?: " + DAY + ")?")
          .stream()
          .map(date -> Pattern.compile(PeriodParser.APPROXIMATION_PREFIX + date + "\\??"))
          .toList();

  private static final Pattern OPEN_RANGE =
      Pattern.compile("(?:(?<before>before|vor|avant)|after|nach|après) (?<date>.+)");
  private static final Pattern TWO_YEARS = Pattern.compile("([1-9]\\d)(\\d\\d)[/–](0\\d|1[0-2])");

  private WordedPeriodParser() {}

  private static Map<String, Integer> indexNames() {
    Map<String, Integer> months = new HashMap<>();
    for (int index = 0; index < MONTH_NAMES.size(); index++) {
      for (String name : MONTH_NAMES.get(index).split(" ", -1)) {
        months.put(name, index + 1);
      }
    }
    for (int index = 0; index < SEASON_NAMES.size(); index++) {
      for (String name : SEASON_NAMES.get(index).split(" ", -1)) {
        months.put(name, PeriodParser.FIRST_SEASON + index);
      }
    }
    return months;
  }

  static @Nullable DatePeriod parsePeriod(String text) {
    if (!text.startsWith("[") || !text.endsWith("]")) {
      return parseItem(text);
    }
    // Brackets mark an inferred date, and in EDTF a set of which one member is right.
    String content = text.substring(1, text.length() - 1);
    DatePeriod period = parseItem(content);
    if (period != null) {
      return period;
    }
    for (String member : content.split(", ?", -1)) {
      DatePeriod item = parseItem(member.replace("..", "/"));
      if (item == null) {
        return null;
      }
      period = period == null ? item : period.extendPeriod(item);
    }
    return DatePeriod.UNBOUNDED.equals(period) ? null : period;
  }

  private static @Nullable DatePeriod parseItem(String text) {
    Matcher open = OPEN_RANGE.matcher(text.toLowerCase(Locale.ROOT));
    if (!open.matches()) {
      return parseDate(text);
    }
    DatePeriod bound = parseDate(open.group("date"));
    if (bound == null) {
      return null;
    }
    return open.group("before") != null
        ? DatePeriod.createPeriod(LocalDate.MIN, bound.last())
        : DatePeriod.createPeriod(bound.first(), LocalDate.MAX);
  }

  private static @Nullable DatePeriod parseDate(String text) {
    // Within brackets or after a word, a short number is a day or a count.
    DatePeriod period =
        text.length() < "950".length() ? null : PeriodParser.parseNumericPeriod(text);
    if (period != null) {
      return period;
    }
    Matcher years = TWO_YEARS.matcher(text);
    if (years.matches() && years.group(3).compareTo(years.group(2)) > 0) {
      return PeriodParser.parseNumericPeriod(
          years.group(1) + years.group(2) + "/" + years.group(1) + years.group(3));
    }
    String lowerCase = text.toLowerCase(Locale.ROOT);
    for (Pattern pattern : NAMED_DATES) {
      Matcher date = pattern.matcher(lowerCase);
      Integer month = date.matches() ? MONTHS_BY_NAME.get(date.group("name")) : null;
      if (month != null) {
        int year = Integer.parseInt(date.group("year"));
        int day = date.group("day") == null ? 0 : Integer.parseInt(date.group("day"));
        period = PeriodParser.createPartialDate(year, month, day);
        // A year has a winter at each end.
        return (period != null && month == WINTER)
            ? new DatePeriod(period.first().minusYears(1), period.last())
            : period;
      }
    }
    return null;
  }
}
