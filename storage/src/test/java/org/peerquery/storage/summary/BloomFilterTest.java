package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.storage.RandomGoals;

class BloomFilterTest {
  @Test
  void filterHoldsEveryValueAndPrefixAndFewOthers() {
    BloomFilter.Entries entries = new BloomFilter.Entries();
    List<String> values =
        Stream.concat(
                RandomGoals.TEXTS.stream(),
                IntStream.range(0, 5000).mapToObj(index -> "Name" + index + ", J."))
            .toList();
    values.forEach(entries::addValue);
    BloomFilter filter = entries.createFilter();
    for (String value : values) {
      assertThat(excludesDomain(filter, Domain.ofPoints(List.of(value, "absent")))).isFalse();
      for (int length = 0; length <= value.length(); length++) {
        String pattern = value.substring(0, length).replaceAll("[\\\\%_]", "\\\\$0") + "%";
        assertThat(excludesDomain(filter, Domain.ofPattern(new LikePattern(pattern, false, false))))
            .as(pattern)
            .isFalse();
      }
    }
    assertThat(
            IntStream.range(5000, 15_000)
                .filter(
                    index ->
                        !excludesDomain(filter, Domain.ofPoints(List.of("Name" + index + ", J.")))))
        .hasSizeLessThan(200);
  }

  @Test
  void filterOfAMillionNamesExcludesMostOthers() {
    BloomFilter.Entries entries = new BloomFilter.Entries();
    assertThat(IntStream.range(0, 1_000_000).allMatch(index -> entries.addValue(index + ", J.")))
        .isTrue();
    BloomFilter filter = entries.createFilter();
    assertThat(excludesDomain(filter, Domain.ofPoints(List.of("999999, J.")))).isFalse();
    assertThat(
            IntStream.range(1_000_000, 1_010_000)
                .filter(index -> !excludesDomain(filter, Domain.ofPoints(List.of(index + ", J.")))))
        .hasSizeLessThan(500);
  }

  @Test
  void excludesPatternsByTheirWordsInAnyCaseAndOrder() {
    BloomFilter.Entries entries = new BloomFilter.Entries();
    entries.addValue("Therese Łewonbach");
    BloomFilter filter = entries.createFilter();

    for (String pattern : List.of("therese łew%", "% ŁEWONBACH", "%wonb%", "_herese %", "th%")) {
      assertThat(excludesDomain(filter, Domain.ofPattern(new LikePattern(pattern, true, false))))
          .as(pattern)
          .isFalse();
    }
    for (String pattern : List.of("therese łewski%", "% gijanbach%", "% łewonb")) {
      assertThat(excludesDomain(filter, Domain.ofPattern(new LikePattern(pattern, true, false))))
          .as(pattern)
          .isTrue();
    }
  }

  @Test
  void excludesARangeOfDaysWithoutAValue() {
    BloomFilter.Entries entries = new BloomFilter.Entries();
    LocalDate stored = LocalDate.of(1793, 7, 23);
    entries.addValue(stored);
    BloomFilter filter = entries.createFilter();

    for (int offset = -9; offset < 3; offset++) {
      Interval week =
          new Interval(stored.plusDays(offset), true, stored.plusDays(offset + 6L), true);
      assertThat(excludesDomain(filter, Domain.ofIntervals(List.of(week))))
          .as("%s", week)
          .isEqualTo(offset < -6 || offset > 0);
    }
  }

  private static boolean excludesDomain(BloomFilter filter, Domain domain) {
    return new DomainProbe(domain).isExcludedBy(filter, true);
  }
}
