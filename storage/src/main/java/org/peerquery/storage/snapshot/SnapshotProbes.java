package org.peerquery.storage.snapshot;

import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Prefixes;
import org.peerquery.model.Fraction;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.connector.PatternProbes;
import org.peerquery.storage.connector.Probe;

/** Chooses the probes of a snapshot's column that together return every row in a domain. */
public final class SnapshotProbes {
  /** A shorter prefix selects more rows than the words of its pattern do. */
  private static final int MIN_SELECTIVE_PREFIX_LENGTH = 3;

  /** No UTF-8 text has this byte, and SQLite sorts a blob after every other value. */
  private static final byte[] ABOVE_ALL = {(byte) 0xFF};

  /** Covers the difference between SQLite's and Java's rounding of a decimal to a double. */
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private static final double MAX_FINITE_BOUND = 1e300;

  private SnapshotProbes() {}

  public static List<Probe> planProbes(PublishedColumn column, int columnIndex, Domain domain) {
    List<Probe> probes = planIndexProbes(column, columnIndex, domain);
    for (int index = 0; index < probes.size(); index++) {
      if (probes.get(index).parameters().contains("")
          && StoreSchema.omitsEmptyText(column.stored())) {
        return List.of(Probe.SCAN);
      }
    }
    return probes;
  }

  private static List<Probe> planIndexProbes(
      PublishedColumn column, int columnIndex, Domain domain) {
    Probe patternProbe =
        domain.patterns().isEmpty() || column.type() != ValueType.TEXT
            ? null
            : planPatternProbe(column, columnIndex, domain);
    if (patternProbe != null) {
      return List.of(patternProbe);
    }
    List<Probe> probes = new ArrayList<>(1);
    List<@Nullable Object> keys = new ArrayList<>();
    for (Interval interval : PatternProbes.narrowIntervals(domain)) {
      Object low = interval.low();
      if (low == null && interval.high() == null) {
        return List.of(Probe.SCAN);
      }
      if (low == null || !interval.isPoint()) {
        probes.add(
            new Probe(Probe.Kind.RANGE, columnIndex, convertBounds(column.type(), interval)));
      } else {
        // A value that the column cannot hold becomes NULL, which equals nothing.
        keys.add(StoredCells.encodeValue(low, column.type()));
      }
    }
    for (int start = 0; start < keys.size(); start += Probe.MAX_KEYS) {
      probes.add(
          new Probe(
              Probe.Kind.KEYS,
              columnIndex,
              keys.subList(start, Math.min(keys.size(), start + Probe.MAX_KEYS))));
    }
    return probes;
  }

  /**
   * Returns two inclusive bounds that enclose {@code range}. A bound of another type is ignored.
   */
  public static List<@Nullable Object> convertBounds(ValueType type, Interval range) {
    if (type == ValueType.DECIMAL) {
      return Arrays.<@Nullable Object>asList(
          widenBound(range.low(), -1), widenBound(range.high(), 1));
    }
    Object low = range.low() == null ? null : StoredCells.encodeValue(range.low(), type);
    Object high = range.high() == null ? null : StoredCells.encodeValue(range.high(), type);
    if (type == ValueType.INTEGER) {
      // An unsigned key above 2^63 is stored as text, which sorts after every number.
      double highBound = widenBound(range.high(), 1);
      low = low instanceof Long ? low : (Object) widenBound(range.low(), -1);
      high = high instanceof Long ? high : highBound < Long.MAX_VALUE ? (Object) highBound : null;
    }
    return Arrays.<@Nullable Object>asList(
        low != null
            ? low
            : type == ValueType.TEXT || type == ValueType.PERIOD ? "" : (Object) Long.MIN_VALUE,
        high != null ? high : ABOVE_ALL);
  }

  /** Returns a double at or beyond {@code bound} in the direction of {@code sign}. */
  private static double widenBound(@Nullable Object bound, int sign) {
    Object decimal =
        bound instanceof Fraction fraction
            ? fraction.roundDigits(sign < 0 ? RoundingMode.FLOOR : RoundingMode.CEILING)
            : bound;
    if (!(decimal instanceof Number number)) {
      return sign * Double.POSITIVE_INFINITY;
    }
    double outward = sign * number.doubleValue();
    return outward > MAX_FINITE_BOUND
        ? sign * Double.POSITIVE_INFINITY
        : sign * widenUpward(Math.max(outward, -MAX_FINITE_BOUND));
  }

  private static double widenUpward(double value) {
    return value + Math.abs(value) * RELATIVE_TOLERANCE + 1 / MAX_FINITE_BOUND;
  }

  /** Returns null if ranges of the B-tree serve {@code domain} best. */
  private static @Nullable Probe planPatternProbe(
      PublishedColumn column, int columnIndex, Domain domain) {
    boolean hasRange = false;
    for (int index = 0; index < domain.intervals().size() && !hasRange; index++) {
      Interval interval = domain.intervals().get(index);
      hasRange = !interval.isPoint() && Prefixes.findPrefix(interval) == null;
    }
    if (!hasRange) {
      return null;
    }
    for (LikePattern pattern : domain.listRequiredLikes()) {
      if (pattern.getPrefix().length() >= MIN_SELECTIVE_PREFIX_LENGTH) {
        // A CasePrefixCursor uses only the characters before a NUL.
        return pattern.ignoreCase() && pattern.getPrefix().charAt(0) != 0
            ? new Probe(Probe.Kind.CASE_PREFIX, columnIndex, List.of(pattern.getPrefix()))
            : null;
      }
    }
    return column.probeMethod().supportsPatterns()
        ? WordProbes.planProbe(columnIndex, domain)
        : null;
  }
}
