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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    "1885-1892, 1885-01-01/1892-12-31",
    "1885 – 1892, 1885-01-01/1892-12-31",
    "950-1100, 0950-01-01/1100-12-31",
    "1885-?, 1885-01-01/..",
    "um 1790, 1790",
    "Circa 1790, 1790",
    "ca.1790-1795, 1790-01-01/1795-12-31",
    "1790s, 1790-01-01/1799-12-31",
    "1800s, 1800-01-01/1809-12-31",
    "1880er-1890er, 1880-01-01/1899-12-31",
    "1538-09-20~, 1538-09-20",
    "1538-09?, 1538-09",
    "1538%/1540?, 1538-01-01/1540-12-31",
    "179X, 1790-01-01/1799-12-31",
    "00XX, 0001-01-01/0099-12-31",
    "1793-XX-XX, 1793",
    "1793-06-XX, 1793-06",
    "1885-92, 1885-01-01/1892-12-31",
    "1914-18, 1914-01-01/1918-12-31",
    "1921-22, 1921-01-01/1922-12-31",
    "ca. 1921/22?, 1921-01-01/1922-12-31",
    "1905-06, 1905-06",
    "1922-22, 1922-06-01/1922-08-31",
    "1921-22/1921-22, 1921-06-01/1921-08-31",
    "1793-21, 1793-03-01/1793-05-31",
    "1795-24, 1795-12-01/1796-02-29",
    "1793-06-05T23:20:30+04:00, 1793-06-05",
    "-0044-03/0014, ../0014-12-31",
    "1793/Y170000002, 1793-01-01/..",
    "Herbst 1925, 1925-09-01/1925-11-30",
    "Winter 1925, 1924-12-01/1926-02-28",
    "April 1925, 1925-04",
    "5. Juni 1793, 1793-06-05",
    "'June 5, 1793', 1793-06-05",
    "[1543 März 12], 1543-03-12",
    "[1925?], 1925",
    "'[1542,1545]', 1542-01-01/1545-12-31",
    "[..1850], ../1850-12-31",
    "vor 1793, ../1793-12-31",
    "Nach September 1788, 1788-09-01/..",
    "1905/06, 1905-01-01/1906-12-31",
    "950, 0950",
    "950-05-02, 0950-05-02",
    "9, 0009",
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
        "093",
        "6/1793",
        "85-06-12",
        "1892-85",
        "1793-25",
        "1793-21-01",
        "9999-24",
        "1793-",
        "-0044",
        "Y170000002",
        "0000",
        "0000-00-00",
        "1793-13",
        "1793-02-29",
        "1793-6",
        " 1793",
        "[1793,Easter]",
        "[12]",
        "Easter 1793",
        "31 June 1793",
        "17X3",
        "1795s",
        "1793??",
        "1794/1793",
        "1792/1793/1794",
        "1794-1793",
        "-793",
        "\uFF11793"
      })
  void rejectsOtherText(String text) {
    assertThat(DatePeriod.parsePeriod(text)).isNull();
  }

  @Test
  @ExpectedToFail("a date in an unlisted spelling is no period, so OVERLAPS misses it")
  void readsADateInAnUnlistedSpelling() {
    assertThat(DatePeriod.parsePeriod("Easter 1925")).isNotNull();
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
