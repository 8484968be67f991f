package org.peerquery.storage.connector;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.Storage;

/**
 * Plans the probes for stored spellings of periods.
 *
 * <p>A <em>plain</em> spelling is a numeric year of four digits, month, day or timestamp. It lies
 * within the year with which it begins, so a range or prefix finds it. The engine tests all other
 * entries for that form, and returns those that lack it, such as {@code 1790s} and {@code um 950}.
 * A snapshot's period column has only canonical spellings, which begin with their first year.
 */
final class PeriodProbes {
  private static final List<Probe> SCAN = List.of(Probe.SCAN);
  private static final String RANGE_PATTERN = "%/%";

  /** No spelling begins with a lower character than this sign of a negative year. */
  private static final String MIN_SPELLING = "-";

  /** The plain spellings under SQLite's {@code GLOB}, with {@code #} for a digit. */
  private static final List<String> PLAIN_GLOBS =
      List.of("####-[01]#-##", "####", "####-0#", "####-1[0-2]", "####-##-##[ T]##:*");

  /** A spelling without a slash that matches one of these under {@code LIKE} is within its year. */
  private static final List<String> PLAIN_PATTERNS =
      Stream.concat(
              Stream.of(
                  "____-__-__", "____-0_", "____-10", "____-11", "____-12", "____-__-_____:%"),
              IntStream.rangeClosed(0, 9).mapToObj(digit -> "___" + digit))
          .toList();

  private final PublishedColumn column;
  private final int columnIndex;

  private PeriodProbes(PublishedColumn column, int columnIndex) {
    this.column = column;
    this.columnIndex = columnIndex;
  }

  /** Returns null if the probes for ordinary values of {@code column} serve {@code domain}. */
  static @Nullable List<Probe> planProbes(PublishedColumn column, int columnIndex, Domain domain) {
    boolean convertsSpellings = column.probeMethod() == ProbeMethod.PERIOD;
    DatePeriod period = domain.findRequiredPeriod();
    if ((period == null && !convertsSpellings) || column.probeMethod() == ProbeMethod.NONE) {
      return null;
    }
    PeriodProbes planner = new PeriodProbes(column, columnIndex);
    List<Object> points = domain.getPoints();
    if (points != null) {
      return convertsSpellings ? planner.planPoints(points) : null;
    }
    if (period == null) {
      return SCAN;
    }
    return column.type() == ValueType.TEXT || column.type() == ValueType.PERIOD
        ? planner.planYears(
            period.hasStart() ? period.first().getYear() : 1,
            period.hasEnd() ? period.last().getYear() : DatePeriod.MAX_YEAR)
        : null;
  }

  /** Returns the condition of {@link Probe.Kind#PERIOD_RANGE}. */
  static String formatSqliteCondition(String operand, String placeholder) {
    // The index key of a snapshot's long text is a blob.
    String isPlain =
        PLAIN_GLOBS.stream()
            .map(glob -> "CAST(" + operand + " AS TEXT) GLOB '" + glob.replace("#", "[0-9]") + "'")
            .collect(Collectors.joining(" OR "));
    return "%1$s >= %2$s AND (%1$s BETWEEN %2$s AND %2$s OR NOT (%3$s))"
        .formatted(operand, placeholder, isPlain);
  }

  /** One range covers the years in which the periods among {@code points} begin. */
  private List<Probe> planPoints(List<Object> points) {
    SortedSet<Integer> years = new TreeSet<>();
    for (Object point : points) {
      DatePeriod period = point instanceof String text ? DatePeriod.parsePeriod(text) : null;
      if (period != null) {
        years.add(period.hasStart() ? period.first().getYear() : 1);
      }
    }
    return years.isEmpty() ? List.of() : planYears(years.getFirst(), years.getLast());
  }

  private List<Probe> planYears(int firstYear, int lastYear) {
    Storage storage = column.stored().storage();
    Probe numbers = createProbe(Probe.Kind.RANGE, (long) firstYear, (long) lastYear);
    List<Probe> probes = new ArrayList<>();
    switch (storage) {
      case SQLITE_TEXT, SQLITE_NOCASE_TEXT, SQLITE_NUMBER, SQLITE_ANY, SNAPSHOT -> {
        // A tilde sorts after all that can follow a year, and keeps a bound from becoming a number.
        String low = formatYear(firstYear - 1) + "~";
        String high = formatYear(lastYear) + "~";
        if (storage == Storage.SNAPSHOT && column.type() == ValueType.PERIOD) {
          probes.add(createProbe(Probe.Kind.RANGE, low, high));
          probes.add(createProbe(Probe.Kind.MATCHING_RANGE, ".", low, RANGE_PATTERN));
        } else {
          probes.add(createProbe(Probe.Kind.PERIOD_RANGE, MIN_SPELLING, low, high));
        }
        if (storage == Storage.SQLITE_NUMBER || storage == Storage.SQLITE_ANY) {
          probes.add(numbers);
        }
      }
      case TEXT -> {
        List<Probe> parts = new ArrayList<>(planServerPrefixes(firstYear, lastYear));
        parts.add(createProbe(Probe.Kind.PATTERN, RANGE_PATTERN));
        parts.add(createProbe(Probe.Kind.NEGATED_PATTERNS, PLAIN_PATTERNS.toArray()));
        probes.add(createProbe(Probe.Kind.UNION, parts.toArray()));
      }
      case INTEGER, DECIMAL -> probes.add(numbers);
      case DATE, TIMESTAMP ->
          // MariaDB sorts 1793-00-00 before 1793-01-01. The bounds are in the session's time zone.
          probes.add(
              createProbe(
                  Probe.Kind.RANGE,
                  firstYear > 1 ? LocalDate.of(firstYear - 1, 12, 31) : null,
                  lastYear < DatePeriod.MAX_YEAR ? LocalDate.of(lastYear + 1, 1, 2) : null));
      case TEXT_WITHOUT_LIKE, FLOAT, UUID, BINARY_KEY, UNSIGNED_KEY, OTHER ->
          probes.add(Probe.SCAN);
    }
    return probes;
  }

  /** Shortens the prefixes to decades or centuries until they fit in one statement. */
  private List<Probe> planServerPrefixes(int firstYear, int lastYear) {
    for (int length = 4; ; length--) {
      int prefixLength = length;
      int divisor = Math.powExact(10, 4 - length);
      if (lastYear / divisor - firstYear / divisor < ProbePlanner.MAX_UNION_PARTS) {
        return IntStream.rangeClosed(firstYear / divisor, lastYear / divisor)
            .mapToObj(prefix -> formatYear(prefix * divisor).substring(0, prefixLength))
            .map(prefix -> createProbe(Probe.Kind.PREFIX, prefix))
            .toList();
      }
    }
  }

  private Probe createProbe(Probe.Kind kind, @Nullable Object... parameters) {
    return new Probe(kind, columnIndex, Arrays.asList(parameters));
  }

  private static String formatYear(int year) {
    return String.format(Locale.ROOT, "%04d", year);
  }
}
