package org.peerquery.storage.summary;

import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.WordPattern;

/**
 * The entries that a {@link BloomFilter} has if its column has a value of one domain. They are
 * hashed once, for the filters of all peers. Immutable.
 */
final class DomainProbe {
  /** Holds if a filter has all hashes of one alternative. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Condition(int[][] alternatives) {
    static Condition ofAll(int... hashes) {
      return new Condition(new int[][] {hashes});
    }

    boolean holdsIn(BloomFilter filter) {
      for (int[] hashes : alternatives) {
        if (filter.mayContainAll(hashes)) {
          return true;
        }
      }
      return false;
    }

    int findSpan(DatedValues filter) {
      int span = DateSpan.EMPTY;
      for (int[] hashes : alternatives) {
        span = DateSpan.uniteSpans(span, filter.findCommonSpan(hashes));
      }
      return span;
    }
  }

  private final int[] literalHashes;
  private final Condition[] words;

  /** The {@link BloomFilter#mixHash mixed hash} of each interval, if all are single values. */
  private final long @Nullable [] points;

  /** Empty if {@code points} is set. */
  private final Condition[] intervals;

  private final boolean isApplicable;

  DomainProbe(Domain domain) {
    isApplicable = domain.isEmpty() || appliesTo(domain);
    IntStream.Builder hashes = IntStream.builder();
    for (LikePattern like : domain.listRequiredLikes()) {
      List<String> literals = like.listLiterals();
      for (int index = 0; index < literals.size(); index++) {
        BloomFilter.visitWords(
            literals.get(index), index == 0, index == literals.size() - 1, hashes);
      }
    }
    literalHashes = hashes.build().toArray();
    words =
        domain.listRequiredWords().stream()
            .filter(word -> word.maxEditCount() == 0)
            .map(DomainProbe::hashWord)
            .toArray(Condition[]::new);
    points = hashPoints(domain.intervals());
    intervals =
        points != null
            ? new Condition[0]
            : domain.intervals().stream().map(DomainProbe::hashInterval).toArray(Condition[]::new);
  }

  /** Creates the probe of a filter of several columns, for one tuple of their {@code values}. */
  DomainProbe(List<Object> values) {
    isApplicable = true;
    literalHashes = new int[0];
    words = new Condition[0];
    points = new long[] {BloomFilter.mixHash(BloomFilter.hashTuple(values))};
    intervals = words;
  }

  /** Returns whether a filter could exclude the domain. */
  boolean isApplicable() {
    return isApplicable;
  }

  private static boolean appliesTo(Domain domain) {
    Interval interval = domain.intervals().isEmpty() ? Interval.ALL : domain.intervals().getFirst();
    return domain.patterns().size() > (domain.findRequiredPeriod() == null ? 0 : 1)
        || interval.isPoint()
        || Prefixes.findPrefix(interval) != null
        || interval.listDays() != null;
  }

  /**
   * Returns true only if no value of {@code filter} is in the domain.
   *
   * @param hasSpellings whether {@code filter} holds the spellings that this JVM gives words
   */
  boolean isExcludedBy(BloomFilter filter, boolean hasSpellings) {
    for (int index = 0; hasSpellings && index < words.length; index++) {
      if (!words[index].holdsIn(filter)) {
        return true;
      }
    }
    return !filter.mayContainAll(literalHashes) || findNextInterval(filter, 0) < 0;
  }

  /** Returns a {@link DateSpan} that has the dates of all records with a value in the domain. */
  int findSpan(DatedValues filter, boolean hasSpellings) {
    int span = DateSpan.EMPTY;
    for (int index = 0; points != null && index < points.length; index++) {
      span = DateSpan.uniteSpans(span, filter.findSpan(points[index]));
    }
    for (Condition interval : intervals) {
      span = DateSpan.uniteSpans(span, interval.findSpan(filter));
    }
    for (int index = 0; hasSpellings && index < words.length; index++) {
      span = DateSpan.intersectSpans(span, words[index].findSpan(filter));
    }
    return DateSpan.intersectSpans(span, filter.findCommonSpan(literalHashes));
  }

  /** Sets in {@code indexes} each interval that may hold a value of {@code filter}. */
  void collectIntervals(BloomFilter filter, BitSet indexes) {
    for (int index = findNextInterval(filter, 0);
        index >= 0;
        index = findNextInterval(filter, index + 1)) {
      indexes.set(index);
    }
  }

  private int findNextInterval(BloomFilter filter, int startIndex) {
    if (points != null) {
      return filter.findNextEntry(points, startIndex);
    }
    for (int index = startIndex; index < intervals.length; index++) {
      if (intervals[index].holdsIn(filter)) {
        return index;
      }
    }
    return -1;
  }

  private static long @Nullable [] hashPoints(List<Interval> intervals) {
    long[] hashes = new long[intervals.size()];
    for (int index = 0; index < hashes.length; index++) {
      Interval interval = intervals.get(index);
      if (!interval.isPoint()) {
        return null;
      }
      hashes[index] = BloomFilter.mixHash(hashPoint(interval));
    }
    return hashes;
  }

  private static int hashPoint(Interval point) {
    return BloomFilter.hashValue(Objects.requireNonNull(point.low()));
  }

  private static Condition hashInterval(Interval interval) {
    if (interval.isPoint()) {
      return Condition.ofAll(hashPoint(interval));
    }
    String prefix = Prefixes.findPrefix(interval);
    if (prefix != null) {
      return Condition.ofAll(hashPrefix(prefix, false));
    }
    List<LocalDate> days = interval.listDays();
    return days == null
        ? Condition.ofAll()
        : new Condition(
            days.stream().map(day -> new int[] {BloomFilter.hashValue(day)}).toArray(int[][]::new));
  }

  private static Condition hashWord(WordPattern.Word word) {
    return new Condition(
        word.spellings().stream()
            .map(spelling -> hashPrefix(spelling, !word.isPrefix()))
            .toArray(int[][]::new));
  }

  private static int[] hashPrefix(String prefix, boolean endsText) {
    IntStream.Builder hashes = IntStream.builder();
    BloomFilter.visitWords(prefix, true, endsText, hashes);
    return hashes.build().toArray();
  }
}
