package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DatePeriodTest {
  @ParameterizedTest
  @CsvSource({
    "1793, 1793",
    "1793-00-00, 1793",
    "1793-00-05, 1793",
    "1793-01-01/1793-12-31, 1793",
    "1793-06-00, 1793-06",
    "1796-02-01/1796-02-29, 1796-02",
    "1796-02-01/1796-02-28, 1796-02-01/1796-02-28",
    "1793-06-05/1793-06-05, 1793-06-05",
    "1792/1793-06, 1792-01-01/1793-06-30",
    "/1793, ../1793-12-31",
    "1793-06/, 1793-06-01/..",
    "0001/9999, 0001-01-01/9999-12-31"
  })
  void normalizesEachSpelling(String text, String expected) {
    assertThat(DatePeriod.normalizeSpelling(text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/",
        "..",
        "../..",
        "793",
        "0000",
        "0000-00-00",
        "1793-13",
        "1793-02-29",
        "1793-6",
        " 1793",
        "c. 1793",
        "1793?",
        "1794/1793",
        "1792/1793/1794",
        "1793-1794",
        "-793",
        "\uFF11793"
      })
  void rejectsOtherText(String text) {
    assertThat(DatePeriod.parsePeriod(text)).isNull();
  }

  @Test
  void canonicalSpellingsSortByTheirFirstDay() {
    Random random = new Random(1);
    List<DatePeriod> periods = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      String start =
          "179%d-%02d-%02d".formatted(random.nextInt(3), random.nextInt(4), random.nextInt(3));
      String text = List.of(start, start + "/1793", start + "/", "/" + start).get(index % 4);
      periods.add(Objects.requireNonNull(DatePeriod.parsePeriod(text)));
    }
    periods.sort(Comparator.comparing(DatePeriod::formatPeriod, Values::compareValues));
    assertThat(periods.stream().map(DatePeriod::first)).isSorted().startsWith(LocalDate.MIN);
    assertThat(periods)
        .allMatch(period -> period.equals(DatePeriod.parsePeriod(period.formatPeriod())));
  }
}
