package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the operations on domains with the same operations on their members. */
final class DomainTest {
  private static final int ROUND_COUNT = 3_000;

  /** Holds each possible bound, and a text below, between and above the bounds. */
  private static final List<String> SAMPLES =
      List.of("", "a", "a0", "ab", "ab0", "b", "b0", "ba", "ba0", "c", "c0");

  private static final List<String> BOUNDS = List.of("a", "ab", "b", "ba", "c");
  private static final List<String> PATTERNS = List.of("a%", "%b%", "_", "%0");

  private final Random random = new Random(1);

  @Test
  void unionOfIntervalsHoldsTheMembersOfEach() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Interval> intervals = drawIntervals();
      assertThat(listMembers(Domain.ofIntervals(intervals)))
          .as("%s", intervals)
          .isEqualTo(
              SAMPLES.stream()
                  .filter(text -> intervals.stream().anyMatch(interval -> isWithin(text, interval)))
                  .toList());
    }
  }

  @Test
  void intersectionHoldsTheCommonMembers() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      Domain left = drawDomain();
      Domain right = drawDomain();
      Domain common = left.intersectDomain(right);
      assertThat(listMembers(common))
          .as("%s and %s", left, right)
          .isEqualTo(listMembers(left).stream().filter(right::contains).toList());
      assertThat(common.allowsKeys()).isEqualTo(left.allowsKeys() && right.allowsKeys());
    }
  }

  @Test
  void complementHoldsTheOtherValues() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      Domain domain = Domain.ofIntervals(drawIntervals());
      assertThat(listMembers(domain.complementValues()))
          .as("%s", domain)
          .isEqualTo(SAMPLES.stream().filter(text -> !domain.contains(text)).toList());
    }
  }

  @Test
  void inclusionIsSoundAndIsExactWithoutPatterns() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      Domain outer = drawDomain();
      Domain inner = drawDomain();
      boolean expected =
          listMembers(outer).containsAll(listMembers(inner))
              && (outer.allowsKeys() || !inner.allowsKeys());
      if (outer.containsAll(inner) || (outer.patterns().isEmpty() && inner.patterns().isEmpty())) {
        assertThat(outer.containsAll(inner)).as("%s includes %s", outer, inner).isEqualTo(expected);
      }
    }
  }

  @Test
  void noDomainHoldsNull() {
    assertThat(List.of(Domain.NOT_NULL, Domain.VALUES, Domain.KEYS))
        .noneMatch(domain -> domain.contains(null));
  }

  private static List<String> listMembers(Domain domain) {
    return SAMPLES.stream().filter(domain::contains).toList();
  }

  private static boolean isWithin(String text, Interval interval) {
    int aboveLow = interval.low() == null ? 1 : text.compareTo((String) interval.low());
    int belowHigh = interval.high() == null ? 1 : ((String) interval.high()).compareTo(text);
    return (aboveLow > 0 || (aboveLow == 0 && interval.lowInclusive()))
        && (belowHigh > 0 || (belowHigh == 0 && interval.highInclusive()));
  }

  private Domain drawDomain() {
    if (random.nextInt(8) == 0) {
      return List.of(Domain.NOT_NULL, Domain.VALUES, Domain.KEYS).get(random.nextInt(3));
    }
    Domain ranges = Domain.ofIntervals(drawIntervals());
    return random.nextInt(3) > 0
        ? ranges
        : ranges.intersectDomain(
            Domain.ofPattern(
                new LikePattern(
                    PATTERNS.get(random.nextInt(PATTERNS.size())), false, random.nextBoolean())));
  }

  private List<Interval> drawIntervals() {
    return Stream.generate(this::drawInterval).limit(random.nextInt(4)).toList();
  }

  private Interval drawInterval() {
    String low = drawBound();
    String high = drawBound();
    return new Interval(
        low, low != null && random.nextBoolean(), high, high != null && random.nextBoolean());
  }

  private @Nullable String drawBound() {
    return random.nextInt(6) == 0 ? null : BOUNDS.get(random.nextInt(BOUNDS.size()));
  }
}
