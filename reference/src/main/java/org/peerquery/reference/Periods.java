package org.peerquery.reference;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueFunction.PeriodFunction;

/** The functions of periods, written independently of the versions that the peers use. */
final class Periods {
  private static final int MAX_LENGTH = 64;
  private static final List<String> PREFIXES =
      List.of("UM ", "CIRCA ", "CA. ", "CA.", "CA ", "C. ", "C.", "C ");
  private static final List<Integer> SEASON_MONTHS = List.of(3, 6, 9, 12);

  /** The twelve months, then the four seasons. */
  private static final List<String> MONTH_PATTERNS =
      List.of(
          "JAN(UARY?|VIER)?|JÄNNER",
          "FEB(RUARY?)?|FÉVRIER",
          "MAR(CH|S)?|MÄRZ",
          "APR(IL)?|AVRIL",
          "MA[YI]",
          "JUN[EI]?|JUIN",
          "JUL[YI]?|JUILLET",
          "AUG(UST)?|AOÛT",
          "SEP(T(EMBER|EMBRE)?)?",
          "O[CK]T(OBER)?|OCTOBRE",
          "NOV(EMBER|EMBRE)?",
          "DE[CZ](EMBER)?|DÉCEMBRE",
          "SPRING|FRÜH(LING|JAHR)|PRINTEMPS",
          "S[UO]MMER|ÉTÉ",
          "AUTUMN|FALL|HERBST|AUTOMNE",
          "WINTER|HIVER");

  private static final Pattern PARTIAL_DATE =
      Pattern.compile("(?!0000)([0-9]{4})(?:-([0-9]{2})(?:-([0-2][0-9]|3[01]))?)?");
  private static final Pattern ABBREVIATED_RANGE =
      Pattern.compile("([A-Za-z. ]*([1-9][0-9])([0-9]{2})) ?[-–/] ?([0-9]{2})[?~%]?");
  private static final String TIMESTAMP =
      "[0-9]{4}-[0-9]{2}-[0-9]{2}[T ]([01][0-9]|2[0-3]):[0-5][0-9](:[0-6][0-9]([.][0-9]+)?)?"
          + "(Z|[-+][0-9]{2}|[-+][0-9]{2}:?[0-9]{2})?";

  /** The bounds are inclusive, and an open one is the least or greatest {@link LocalDate}. */
  private record Days(LocalDate first, LocalDate last) {}

  private static final Days ALL_DAYS = new Days(LocalDate.MIN, LocalDate.MAX);

  private Periods() {}

  static @Nullable String applyFunction(PeriodFunction function, List<Object> arguments) {
    Days start = parseDays((String) arguments.getFirst());
    Days end = parseDays((String) arguments.getLast());
    if (start == null || end == null) {
      return null;
    }
    return switch (function) {
      case PERIOD -> formatDays(joinDays(start, end));
      case PERIOD_START -> start.first.equals(LocalDate.MIN) ? null : start.first.toString();
      case PERIOD_END -> end.last.equals(LocalDate.MAX) ? null : end.last.toString();
      case WHOLE_YEAR -> {
        String year = Integer.toString(start.first.getYear());
        yield start.equals(parseDays(year)) ? year : null;
      }
    };
  }

  static @Nullable Long findYear(String text) {
    Days days = parseDays(text);
    return days == null || days.first.getYear() != days.last.getYear()
        ? null
        : Long.valueOf(days.last.getYear());
  }

  /** Returns null if {@code text} spells no period. */
  static @Nullable Boolean testOverlap(String text, DatePeriod period) {
    Days days = parseDays(text);
    return days == null
        ? null
        : Boolean.valueOf(
            !(days.last.isBefore(period.first()) || period.last().isBefore(days.first)));
  }

  private static @Nullable Days parseDays(String text) {
    if (text.length() > MAX_LENGTH) {
      return null;
    }
    Days days = parseNumericDays(text);
    if (days != null) {
      return days;
    }
    if (!text.matches("\\[.*]")) {
      return parsePhrase(text);
    }
    String content = text.substring(1, text.length() - 1);
    List<@Nullable Days> members = new ArrayList<>();
    members.add(parsePhrase(content));
    if (members.getFirst() == null) {
      members.clear();
      for (String member : content.split(", ?", -1)) {
        members.add(parsePhrase(member.replace("..", "/")));
      }
    }
    LocalDate first = LocalDate.MAX;
    LocalDate last = LocalDate.MIN;
    for (Days member : members) {
      if (member == null) {
        return null;
      }
      first = Collections.min(List.of(first, member.first));
      last = Collections.max(List.of(last, member.last));
    }
    return joinDays(new Days(first, last), new Days(first, last));
  }

  private static @Nullable Days parsePhrase(String text) {
    String[] words = text.toLowerCase(Locale.ROOT).split(" ", 2);
    if (words.length == 2 && List.of("before", "vor", "avant").contains(words[0])) {
      return joinDays(ALL_DAYS, parseNumericDays(removeWords(words[1])));
    }
    if (words.length == 2 && List.of("after", "nach", "après").contains(words[0])) {
      return joinDays(parseNumericDays(removeWords(words[1])), ALL_DAYS);
    }
    return parseNumericDays(removeWords(text));
  }

  /** Rewrites a date with the name of a month or season, or two years, to a numeric spelling. */
  private static String removeWords(String text) {
    if (text.length() < 3) {
      return "";
    }
    if (text.matches("[1-9][0-9]{3}[/–][01][0-9]")
        && text.substring(5).compareTo(text.substring(2, 4)) > 0) {
      return text.substring(0, 4) + "/" + text.substring(0, 2) + text.substring(5);
    }
    String upper = text.toUpperCase(Locale.ROOT);
    String prefix = PREFIXES.stream().filter(upper::startsWith).findFirst().orElse("");
    // The order becomes year, name and day.
    String[] words =
        upper
            .substring(prefix.length())
            .replaceFirst("[?]\\z", "")
            .replaceFirst("^([0-9]{1,2})[.]? ([^ ]+) ([0-9]{4})\\z", "$3 $2 $1")
            .replaceFirst("^([^ 0-9]+) ([0-9]{1,2}),? ([0-9]{4})\\z", "$3 $1 $2")
            .replaceFirst("^([^ 0-9]+) ([0-9]{4})\\z", "$2 $1")
            .split(" ", -1);
    if (words.length < 2
        || words.length > 3
        || !words[0].matches("[1-9][0-9]{3}")
        || (words.length == 3 && !words[2].matches("(?!0+\\z)[0-9]{1,2}"))) {
      return text;
    }
    for (int index = 0; index < MONTH_PATTERNS.size(); index++) {
      if (words[1].matches("(" + MONTH_PATTERNS.get(index) + ")[.]?")) {
        int year = Integer.parseInt(words[0]);
        int month = index < 12 ? index + 1 : index + 9;
        String date = String.format(Locale.ROOT, "%d-%02d", year, month);
        if (words.length == 3) {
          return String.format(Locale.ROOT, "%s-%02d", date, Integer.parseInt(words[2]));
        }
        return (month == 24 ? String.format(Locale.ROOT, "%04d-24", year - 1) : date) + "/" + date;
      }
    }
    return text;
  }

  private static @Nullable Days parseNumericDays(String text) {
    if (text.matches("[1-9][0-9]?")) {
      return parsePartialDate("0".repeat(4 - text.length()) + text);
    }
    if (text.matches(TIMESTAMP)) {
      return parsePartialDate(text.substring(0, 10));
    }
    Matcher abbreviated = ABBREVIATED_RANGE.matcher(text);
    if (abbreviated.matches()) {
      String start = abbreviated.group(1);
      String century = abbreviated.group(2);
      String endYear = abbreviated.group(4);
      if (endYear.compareTo("12") > 0 && endYear.compareTo(abbreviated.group(3)) > 0) {
        return joinDays(parseDate(start), parseDate(century + endYear));
      }
    }
    Days date = parseDate(text);
    String[] bounds = text.split(text.contains("/") ? "/" : " ?[-–] ?", -1);
    if (date != null || bounds.length != 2) {
      return date;
    }
    if (!text.contains("/") && List.of(bounds).contains("")) {
      return null;
    }
    return joinDays(
        parseBound(bounds[0], "(0000|-[0-9]{4})(-[0-9]{2}(-[0-9]{2})?)?|Y-[0-9]{5,}"),
        parseBound(bounds[1], "Y[1-9][0-9]{4,}"));
  }

  private static @Nullable Days joinDays(@Nullable Days start, @Nullable Days end) {
    if (start == null || end == null || end.last.isBefore(start.first)) {
      return null;
    }
    Days joined = new Days(start.first, end.last);
    return joined.equals(ALL_DAYS) ? null : joined;
  }

  /** {@code remoteYear} matches the years outside 1 to 9999 on the side of this bound. */
  private static @Nullable Days parseBound(String text, String remoteYear) {
    return List.of("", "..", "?").contains(text) || text.matches("(" + remoteYear + ")[?~%]?")
        ? ALL_DAYS
        : parseDate(text);
  }

  /** Rewrites {@code text} step by step to a partial date, or to one for each end. */
  private static @Nullable Days parseDate(String text) {
    if (!text.chars().allMatch(character -> character < 128)) {
      return null;
    }
    String upper = text.toUpperCase(Locale.ROOT);
    String prefix = PREFIXES.stream().filter(upper::startsWith).findFirst().orElse("");
    String date =
        upper
            .substring(prefix.length())
            .replaceFirst("[?~%]\\z", "")
            .replaceFirst("^([1-9][0-9]{2})(?![0-9X])", "0$1")
            .replaceFirst("^([0-9]{3})0(S|'S|ER)\\z", "$1X")
            .replace("-XX", "-00");
    if (date.length() != 4 || !date.matches("[0-9]+X+")) {
      return parsePartialDate(date);
    }
    return joinDays(
        parsePartialDate(date.replace('X', '0').replace("0000", "0001")),
        parsePartialDate(date.replace('X', '9')));
  }

  private static @Nullable Days parsePartialDate(String text) {
    Matcher matcher = PARTIAL_DATE.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    int year = Integer.parseInt(matcher.group(1));
    int month = matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2));
    int day = month == 0 || matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3));
    if (month > 20 && month <= 20 + SEASON_MONTHS.size() && day == 0) {
      LocalDate first = LocalDate.of(year, SEASON_MONTHS.get(month - 21), 1);
      LocalDate last = first.plusMonths(3).minusDays(1);
      return last.getYear() > 9999 ? null : new Days(first, last);
    }
    try {
      YearMonth lastMonth = YearMonth.of(year, month == 0 ? 12 : month);
      return new Days(
          LocalDate.of(year, Math.max(month, 1), Math.max(day, 1)),
          day == 0 ? lastMonth.atEndOfMonth() : lastMonth.atDay(day));
    } catch (DateTimeException e) {
      return null;
    }
  }

  /** Returns the shortest beginning of the first day that spells {@code days}, or both bounds. */
  private static @Nullable String formatDays(@Nullable Days days) {
    if (days == null) {
      return null;
    }
    String first = days.first.equals(LocalDate.MIN) ? ".." : days.first.toString();
    for (int length = 4; length <= first.length(); length++) {
      if (days.equals(parseDays(first.substring(0, length)))) {
        return first.substring(0, length);
      }
    }
    return first + "/" + (days.last.equals(LocalDate.MAX) ? ".." : days.last.toString());
  }
}
