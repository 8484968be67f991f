package org.peerquery.storage.connector;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Prefixes;
import org.peerquery.model.Fraction;
import org.peerquery.model.IndexUse;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.Storage;
import org.peerquery.storage.catalog.StoredColumn;
import org.peerquery.storage.snapshot.SnapshotProbes;

/** Chooses the probes that together return every row whose value in one column is in a domain. */
public final class ProbePlanner {
  /** Each probe of a column without an index is a scan inside the engine. */
  private static final int MAX_UNINDEXED_PROBES = 4;

  /** The prefixes and ranges in one statement of a server. */
  static final int MAX_UNION_PARTS = 64;

  private static final String SUBSTITUTES = "?\uFFFD";
  private static final List<Probe> SCAN = List.of(Probe.SCAN);
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final LocalDate MIN_DATE = LocalDate.of(1, 1, 1);
  private static final LocalDate MAX_DATE = LocalDate.of(9999, 12, 31);

  private final PublishedColumn column;
  private final int columnIndex;
  private final List<@Nullable Object> keys = new ArrayList<>();
  private final List<Probe> probes = new ArrayList<>(1);

  private @Nullable String sqlitePattern;
  private boolean needsMixedSpellings = true;

  private ProbePlanner(PublishedColumn column, int columnIndex) {
    this.column = column;
    this.columnIndex = columnIndex;
  }

  public static List<Probe> planProbes(PublishedColumn column, int columnIndex, Domain domain) {
    return planProbes(column, columnIndex, domain, /* needsMixedSpellings= */ true);
  }

  /**
   * Without {@code needsMixedSpellings}, the probes may miss a text that is stored in neither NFC
   * nor NFD. A text with many spellings then needs no search by prefix, which can be a scan.
   */
  public static List<Probe> planProbes(
      PublishedColumn column, int columnIndex, Domain domain, boolean needsMixedSpellings) {
    List<Probe> probes = planStoredProbes(column, columnIndex, domain, needsMixedSpellings);
    if (column.spellings().isEmpty() || probes.equals(SCAN)) {
      return probes;
    }
    Domain otherSpellings = Domain.ofPoints(column.spellings().listStoredSpellings(domain));
    if (otherSpellings.isEmpty()) {
      return probes;
    }
    List<Probe> otherProbes =
        planStoredProbes(column, columnIndex, otherSpellings, needsMixedSpellings);
    return otherProbes.equals(SCAN)
        ? SCAN
        : Stream.concat(probes.stream(), otherProbes.stream()).toList();
  }

  /** Plans the probes for the rows whose value is in {@code domain} before any respelling. */
  private static List<Probe> planStoredProbes(
      PublishedColumn column, int columnIndex, Domain domain, boolean needsMixedSpellings) {
    if (column.stored().probeSql().equals(StoredColumn.NO_PROBE)) {
      return SCAN;
    }
    List<Probe> periodProbes = PeriodProbes.planProbes(column, columnIndex, domain);
    if (periodProbes != null) {
      return periodProbes;
    }
    if (column.probeMethod().isSnapshot()) {
      return SnapshotProbes.planProbes(column, columnIndex, domain);
    }
    ProbePlanner planner = new ProbePlanner(column, columnIndex);
    planner.needsMixedSpellings = needsMixedSpellings;
    if (column.probeMethod().supportsPatterns()) {
      planner.sqlitePattern = PatternProbes.formatSqlitePattern(domain);
    }
    List<Interval> intervals = PatternProbes.narrowIntervals(domain);
    for (int index = 0; index < intervals.size(); index++) {
      if (!planner.addInterval(intervals.get(index))) {
        return planner.planScan(domain);
      }
    }
    if (planner.isServerText()) {
      if (planner.probes.size() > MAX_UNION_PARTS
          && !column.getIndexUse().includes(IndexUse.PREFIX)) {
        return planner.planScan(domain);
      }
      planner.uniteProbes();
    }
    List<@Nullable Object> keys = planner.keys;
    for (int start = 0; start < keys.size(); start += Probe.MAX_KEYS) {
      planner.probes.add(
          new Probe(
              Probe.Kind.KEYS,
              columnIndex,
              keys.size() <= Probe.MAX_KEYS
                  ? keys
                  : keys.subList(start, Math.min(keys.size(), start + Probe.MAX_KEYS))));
    }
    return column.stored().indexed() || planner.probes.size() <= MAX_UNINDEXED_PROBES
        ? planner.probes
        : planner.planScan(domain);
  }

  /** Each statement is a round trip, and without a usable index also a scan. */
  private void uniteProbes() {
    List<Probe> parts = List.copyOf(probes);
    probes.clear();
    for (int start = 0; start < parts.size(); start += MAX_UNION_PARTS) {
      List<Probe> united = parts.subList(start, Math.min(parts.size(), start + MAX_UNION_PARTS));
      probes.add(
          united.size() == 1
              ? united.getFirst()
              : new Probe(Probe.Kind.UNION, columnIndex, new ArrayList<>(united)));
    }
  }

  private List<Probe> planScan(Domain domain) {
    if (column.probeMethod() == ProbeMethod.TEXT_LIKE || column.hasServerTextOrder()) {
      Probe pattern = PatternProbes.planServerPattern(columnIndex, domain);
      return pattern == null ? SCAN : List.of(pattern);
    }
    return sqlitePattern == null ? SCAN : List.of(createRangeProbe(TextRanges.toBounds("", null)));
  }

  /** Plans the probes for one value. */
  public static List<Probe> planLookup(PublishedColumn column, int columnIndex, Object key) {
    return key instanceof Long
            && (column.probeMethod() == ProbeMethod.SQLITE_NUMBER
                || (column.probeMethod().isSnapshot() && column.isNumeric()))
        ? List.of(new Probe(Probe.Kind.KEYS, columnIndex, List.of(key)))
        : planProbes(
            column, columnIndex, new Domain(false, List.of(Interval.ofPoint(key)), List.of()));
  }

  /**
   * Plans a read of the index from one end of {@code range}. It may miss rows. Requires {@link
   * PublishedColumn#supportsRanges}.
   */
  public static Probe planOrderedProbe(
      PublishedColumn column, int columnIndex, Interval range, boolean descending) {
    List<@Nullable Object> bounds =
        column.probeMethod().isSnapshot()
            ? SnapshotProbes.convertBounds(column.type(), range)
            : column.type() == ValueType.TEXT
                ? TextRanges.toBounds(
                    getText(range.low()), range.high() instanceof String high ? high : null)
                : new ProbePlanner(column, columnIndex).convertBounds(range);
    return new Probe(
        descending ? Probe.Kind.DESCENDING_RANGE : Probe.Kind.ASCENDING_RANGE,
        columnIndex,
        column.hasServerTextOrder() ? TextRanges.toServerBounds(bounds) : bounds);
  }

  /** Returns false if only a scan finds the rows in {@code interval}. */
  private boolean addInterval(Interval interval) {
    ProbeMethod method = column.probeMethod();
    Object low = interval.low();
    if (method == ProbeMethod.NONE || (low == null && interval.high() == null)) {
      return false;
    }
    if (low != null
        && interval.isPoint()
        && method != ProbeMethod.DATE_TEXT
        && method != ProbeMethod.TIMESTAMP) {
      return addKey(low);
    }
    String prefix = column.type() == ValueType.TEXT ? Prefixes.findPrefix(interval) : null;
    if (prefix != null) {
      return addPrefixes(Spellings.listPrefixes(prefix));
    }
    if (method == ProbeMethod.TEXT_RANGE) {
      TextRanges.coverRange(
          getText(low), interval.high() instanceof String high ? high : null, this::addRange);
    } else if (column.hasServerTextOrder()) {
      TextRanges.listServerRanges(
              getText(low), interval.high() instanceof String high ? high : null, MAX_UNION_PARTS)
          .forEach(this::addRange);
    } else if (method.supportsRanges()) {
      addRange(convertBounds(interval));
    }
    return column.supportsRanges();
  }

  /** Skips a key that the column cannot hold. */
  private boolean addKey(Object value) {
    if (column.type() == ValueType.TEXT) {
      return !(value instanceof String text) || addText(text);
    }
    if (column.type() == ValueType.DATE ? value instanceof LocalDate : value instanceof Long) {
      keys.add(value);
    } else if (value instanceof BigDecimal decimal
        && (column.type() == ValueType.DECIMAL
            || column.stored().storage() == Storage.UNSIGNED_KEY)) {
      keys.add(
          column.probeMethod() == ProbeMethod.SQLITE_NUMBER
              ? (Object) decimal.doubleValue()
              : decimal);
    }
    return true;
  }

  private boolean addText(String text) {
    ProbeMethod method = column.probeMethod();
    // A binary key reads as hexadecimal text. SQLite can hold one beside text and numbers.
    if ((method == ProbeMethod.BINARY_KEYS || method == ProbeMethod.TEXT_OR_NUMBER_KEYS)
        && text.length() % 2 == 0
        && text.chars()
            .allMatch(digit -> HexFormat.isHexDigit(digit) && !Character.isUpperCase(digit))) {
      keys.add(HexFormat.of().parseHex(text));
    }
    if (method == ProbeMethod.BINARY_KEYS) {
      return true;
    }
    if (column.probeMethod() == ProbeMethod.UUID) {
      if (UUID.matcher(text).matches()) {
        keys.add(text);
      }
      return true;
    }
    if (column.probeMethod() == ProbeMethod.TEXT_OR_NUMBER_KEYS
        && Values.parseCanonical(ValueType.DECIMAL, text) instanceof Number number) {
      keys.add(number instanceof Long ? number : (Object) number.doubleValue());
    }
    if (isServerText() && findSubstitute(text) < text.length()) {
      return addPrefixes(Spellings.listPrefixes(text));
    }
    Spellings spellings =
        needsMixedSpellings ? Spellings.listSpellings(text) : Spellings.listNormalForms(text);
    if (!spellings.complete()) {
      return addPrefixes(spellings.texts());
    }
    keys.addAll(spellings.texts());
    return true;
  }

  private boolean isServerText() {
    return column.probeMethod() == ProbeMethod.TEXT_LIKE
        || column.probeMethod() == ProbeMethod.TEXT_KEYS;
  }

  /**
   * Returns the index of the first character that can stand for any code that a server cannot
   * convert, or the length of {@code text}.
   */
  private static int findSubstitute(String text) {
    int index = 0;
    while (index < text.length() && SUBSTITUTES.indexOf(text.charAt(index)) < 0) {
      index++;
    }
    return index;
  }

  private boolean addPrefixes(List<String> spelledPrefixes) {
    List<String> prefixes =
        isServerText() || column.probeMethod() == ProbeMethod.NOCASE_PREFIX
            ? spelledPrefixes.stream().map(this::truncatePrefix).distinct().toList()
            : spelledPrefixes;
    ProbeMethod method = column.probeMethod();
    if (!method.supportsPrefixes() || prefixes.contains("")) {
      return false;
    }
    for (String prefix : prefixes) {
      if (method == ProbeMethod.TEXT_LIKE) {
        probes.add(
            new Probe(Probe.Kind.PREFIX, columnIndex, Arrays.<@Nullable Object>asList(prefix)));
      } else {
        String start = method == ProbeMethod.NOCASE_PREFIX ? foldAscii(prefix) : prefix;
        addRange(TextRanges.toBounds(start, Prefixes.findSuccessor(start)));
      }
    }
    return true;
  }

  /** SQLite's NOCASE stops comparing at a NUL character, and then orders by length. */
  private String truncatePrefix(String prefix) {
    int endIndex = isServerText() ? findSubstitute(prefix) : prefix.indexOf(0);
    return endIndex < 0 ? prefix : prefix.substring(0, endIndex);
  }

  private void addRange(List<@Nullable Object> bounds) {
    probes.add(createRangeProbe(bounds));
  }

  private Probe createRangeProbe(List<@Nullable Object> bounds) {
    return sqlitePattern == null
        ? new Probe(Probe.Kind.RANGE, columnIndex, bounds)
        : new Probe(
            Probe.Kind.MATCHING_RANGE,
            columnIndex,
            Arrays.<@Nullable Object>asList(bounds.get(0), bounds.get(1), sqlitePattern));
  }

  /** Converts the bounds of a range of numbers or dates. A bound of another type is ignored. */
  private List<@Nullable Object> convertBounds(Interval range) {
    Object low =
        range.low() instanceof Fraction bound ? bound.roundDigits(RoundingMode.FLOOR) : range.low();
    Object high =
        range.high() instanceof Fraction bound
            ? bound.roundDigits(RoundingMode.CEILING)
            : range.high();
    if (column.probeMethod() == ProbeMethod.SQLITE_NUMBER) {
      return Arrays.<@Nullable Object>asList(
          low instanceof Long
              ? low
              : (Object)
                  (low instanceof BigDecimal decimal
                      ? Math.nextDown(decimal.doubleValue())
                      : Double.NEGATIVE_INFINITY),
          high instanceof Long
              ? high
              : (Object)
                  (high instanceof BigDecimal decimal
                      ? Math.nextUp(decimal.doubleValue())
                      : Double.POSITIVE_INFINITY));
    }
    if (column.isNumeric()) {
      return Arrays.<@Nullable Object>asList(
          low instanceof Number ? low : null, high instanceof Number ? high : null);
    }
    LocalDate first = low instanceof LocalDate date ? date : MIN_DATE;
    LocalDate last = high instanceof LocalDate date ? date : MAX_DATE;
    if (column.probeMethod() == ProbeMethod.DATE_TEXT) {
      // The tilde sorts after the time of day that can follow the date.
      return Arrays.<@Nullable Object>asList(first.toString(), last.toString().concat("~"));
    }
    if (column.probeMethod() == ProbeMethod.DATE) {
      return Arrays.<@Nullable Object>asList(first, last);
    }
    // A zoned timestamp is read in UTC, and compared with midnight in the session's time zone.
    return Arrays.<@Nullable Object>asList(
        first.isAfter(MIN_DATE) ? first.minusDays(1) : null,
        last.plusDays(2).isAfter(MAX_DATE) ? null : last.plusDays(2));
  }

  private static String getText(@Nullable Object bound) {
    return bound instanceof String text ? text : "";
  }

  private static String foldAscii(String text) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] < 0x80) {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }
}
