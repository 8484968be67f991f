package org.peerquery.logic;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.EvaluationMeter;

/**
 * A set of cells that never includes NULL.
 *
 * @param allowsKeys whether every key is a member
 * @param intervals sorted, disjoint ranges, one of which holds each member value
 * @param patterns the tests that each member value also passes
 */
public record Domain(boolean allowsKeys, List<Interval> intervals, List<TextPattern> patterns) {
  public static final Domain NOT_NULL = new Domain(true, List.of(Interval.ALL), List.of());
  public static final Domain VALUES = new Domain(false, List.of(Interval.ALL), List.of());
  public static final Domain KEYS = new Domain(true, List.of(), List.of());
  private static final long STEPS_PER_PATTERN_TEST = 64;

  public Domain {
    intervals = List.copyOf(intervals);
    patterns = List.copyOf(patterns);
  }

  public static Domain ofPoints(Collection<?> values) {
    List<Interval> points = new ArrayList<>(values.size());
    for (Object value : values) {
      points.add(Interval.ofPoint(value));
    }
    return ofIntervals(points);
  }

  /** Returns the union of {@code ranges}, which may be unsorted and may overlap. */
  public static Domain ofIntervals(List<Interval> ranges) {
    List<Interval> sorted = new ArrayList<>(ranges);
    sorted.removeIf(Interval::isEmpty);
    sorted.sort(Interval::compareLow);
    List<Interval> merged = new ArrayList<>(sorted.size());
    for (Interval range : sorted) {
      if (merged.isEmpty() || !merged.getLast().reachesInterval(range)) {
        merged.add(range);
      } else if (merged.getLast().compareHigh(range) < 0) {
        merged.add(merged.removeLast().extendTo(range));
      }
    }
    return new Domain(false, merged, List.of());
  }

  public static Domain ofPattern(TextPattern pattern) {
    return new Domain(false, VALUES.intervals, List.of(pattern));
  }

  /** Returns the texts that have {@code word}. */
  public static Domain ofWord(WordPattern.Word word) {
    return ofPattern(new WordPattern(List.of(word), /* negated= */ false));
  }

  /** Lists the {@code LIKE} patterns that are not negated. */
  public List<LikePattern> listRequiredLikes() {
    return listRequiredPatterns(LikePattern.class);
  }

  /** Lists the words that each member has. */
  public List<WordPattern.Word> listRequiredWords() {
    List<WordPattern> required = listRequiredPatterns(WordPattern.class);
    return switch (required.size()) {
      case 0 -> List.of();
      case 1 -> required.getFirst().words();
      default -> required.stream().flatMap(pattern -> pattern.words().stream()).toList();
    };
  }

  /** Like {@link #listRequiredWords}, but lists the words of the only text if there is one. */
  public List<WordPattern.Word> listImpliedWords() {
    if (intervals.size() != 1
        || !intervals.getFirst().isPoint()
        || !(intervals.getFirst().low() instanceof String text)) {
      return listRequiredWords();
    }
    WordPattern pattern = WordPattern.parsePattern(text, /* negated= */ false);
    return pattern.matches(text) ? pattern.words() : List.of();
  }

  public boolean hasPeriodPattern() {
    return !patterns.isEmpty() && patterns.stream().anyMatch(PeriodPattern.class::isInstance);
  }

  /** Returns a period that each member overlaps, or null if no pattern requires one. */
  public @Nullable DatePeriod findRequiredPeriod() {
    List<PeriodPattern> required = listRequiredPatterns(PeriodPattern.class);
    return required.isEmpty() ? null : required.getFirst().period();
  }

  private <T extends TextPattern> List<T> listRequiredPatterns(Class<T> kind) {
    if (patterns.isEmpty()) {
      return List.of();
    }
    List<T> required = new ArrayList<>(patterns.size());
    for (TextPattern pattern : patterns) {
      if (kind.isInstance(pattern) && !pattern.negated()) {
        required.add(kind.cast(pattern));
      }
    }
    return required;
  }

  /** Returns false for some unsatisfiable domains, such as one with contradictory patterns. */
  public boolean isEmpty() {
    return !allowsKeys && intervals.isEmpty();
  }

  @SuppressWarnings("ReferenceEquality") // A shortcut for the shared constants.
  public boolean contains(@Nullable Object value) {
    if (value == null || this == VALUES || this == NOT_NULL) {
      return value != null;
    }
    int low = 0;
    int high = intervals.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int side = intervals.get(middle).locateValue(value);
      if (side == 0) {
        return matchesPatterns(value);
      }
      if (side < 0) {
        high = middle - 1;
      } else {
        low = middle + 1;
      }
    }
    return false;
  }

  /** Returns the member values in order, or null unless each interval is a single value. */
  public @Nullable List<Object> getPoints() {
    List<Object> points = new ArrayList<>(intervals.size());
    for (int intervalIndex = 0; intervalIndex < intervals.size(); intervalIndex++) {
      Interval interval = intervals.get(intervalIndex);
      Object value = interval.low();
      if (value == null || !interval.isPoint()) {
        return null;
      }
      if (!patterns.isEmpty()) {
        // A pattern does not charge its test of a short value.
        EvaluationMeter.chargeIfMetered(STEPS_PER_PATTERN_TEST * patterns.size(), 0);
      }
      if (matchesPatterns(value)) {
        points.add(value);
      }
    }
    return points;
  }

  public Domain intersectDomain(Domain other) {
    if (containsAll(other)) {
      return other;
    }
    if (other.containsAll(this)) {
      return this;
    }
    List<Interval> common = new ArrayList<>();
    for (int left = 0, right = 0; left < intervals.size() && right < other.intervals.size(); ) {
      Interval a = intervals.get(left);
      Interval b = other.intervals.get(right);
      boolean leftEndsFirst = a.compareHigh(b) <= 0;
      Interval overlap = (a.compareLow(b) >= 0 ? a : b).extendTo(leftEndsFirst ? a : b);
      if (!overlap.isEmpty()) {
        common.add(overlap);
      }
      if (leftEndsFirst) {
        left++;
      } else {
        right++;
      }
    }
    Set<TextPattern> allPatterns = new LinkedHashSet<>(patterns);
    allPatterns.addAll(other.patterns);
    Domain result = new Domain(allowsKeys && other.allowsKeys, common, List.copyOf(allPatterns));
    List<Object> points = allPatterns.isEmpty() ? null : result.getPoints();
    return points == null ? result : ofPoints(points);
  }

  /** Returns the values outside the intervals. Requires that there are no patterns. */
  public Domain complementValues() {
    List<Interval> gaps = new ArrayList<>();
    Interval rest = Interval.ALL;
    for (Interval interval : intervals) {
      if (interval.low() != null) {
        gaps.add(
            new Interval(
                rest.low(), rest.lowInclusive(), interval.low(), !interval.lowInclusive()));
      }
      if (interval.high() == null) {
        return new Domain(false, gaps, List.of());
      }
      rest = new Interval(interval.high(), !interval.highInclusive(), null, false);
    }
    gaps.add(rest);
    return new Domain(false, gaps, List.of());
  }

  /** Tests inclusion. A true result is certain, and a false one is conservative. */
  @SuppressWarnings("ReferenceEquality") // A shortcut for the shared constants.
  public boolean containsAll(Domain other) {
    if (this == other || this == NOT_NULL) {
      return true;
    }
    if (other.allowsKeys && !allowsKeys) {
      return false;
    }
    if (this == VALUES) {
      return true;
    }
    if (!patterns.isEmpty() && !other.patterns.containsAll(patterns)) {
      List<Object> points = other.getPoints();
      return points != null && points.stream().allMatch(this::contains);
    }
    int index = 0;
    for (int otherIndex = 0; otherIndex < other.intervals.size(); otherIndex++) {
      Interval inner = other.intervals.get(otherIndex);
      while (index < intervals.size() && intervals.get(index).compareHigh(inner) < 0) {
        index++;
      }
      if (index == intervals.size() || intervals.get(index).compareLow(inner) > 0) {
        return false;
      }
    }
    return true;
  }

  private boolean matchesPatterns(Object value) {
    for (int index = 0; index < patterns.size(); index++) {
      if (!(value instanceof String text && patterns.get(index).matches(text))) {
        return false;
      }
    }
    return true;
  }
}
