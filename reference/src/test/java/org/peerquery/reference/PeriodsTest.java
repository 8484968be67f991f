package org.peerquery.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueFunction.PeriodFunction;

final class PeriodsTest {
  private static final List<List<String>> DATE_PARTS =
      List.of(
          List.of("", "", "", "", "um ", "Circa ", "ca.", "c. ", "c ", "-", "Y", "Y-", " "),
          List.of(
              "1790", "1793", "1800", "1921", "950", "0950", "95", "9", "0000", "9999", "179X",
              "17xx", "00XX", "95X", "090", "17930", "..", ""),
          List.of(
              "", "", "", "", "-06", "-00", "-XX", "-13", "-21", "-22", "/22", " – 95", "-24", "s",
              "'s", "er"),
          List.of("", "", "", "", "", "-05", "-31", "-00", "-XX", "-05T10:30Z"),
          List.of("", "", "", "?", "~", "%"));
  private static final List<String> SEPARATORS = List.of("/", "/", "-", "–", " - ");

  @Test
  void bothParsersReadRandomSpellingsAlike() {
    Random random = new Random(1);
    int periodCount = 0;
    for (int index = 0; index < 30_000; index++) {
      String text = generateDate(random);
      if (random.nextBoolean()) {
        text += SEPARATORS.get(random.nextInt(SEPARATORS.size())) + generateDate(random);
      }
      String canonical = DatePeriod.normalizeSpelling(text);
      assertThat(Periods.applyFunction(PeriodFunction.PERIOD, List.of(text)))
          .as(text)
          .isEqualTo(canonical);
      if (canonical != null) {
        periodCount++;
        assertThat(DatePeriod.parsePeriod(canonical)).isEqualTo(DatePeriod.parsePeriod(text));
      }
    }
    assertThat(periodCount).isGreaterThan(2_000);
  }

  @Test
  void bothParsersReadRandomWordedSpellingsAlike() {
    List<List<String>> parts =
        List.of(
            List.of("", "", "", "vor ", "After ", "um ", "ca.", "..", "1542,", "1542-03, "),
            List.of("", "", "", "5 ", "05. ", "31. ", "0 ", "1793 "),
            List.of("", "", "Herbst ", "winter ", "März ", "Sept. ", "juin ", "Easter ", "Feb"),
            List.of("", "", "", "5, ", "30 "),
            List.of("1793", "1793", "1921", "1000", "9999", "950", "9", "1905/06", "1910–06", ""),
            List.of("", "", "", "?", "..", "..1800", "-06"));
    Random random = new Random(1);
    int periodCount = 0;
    for (int index = 0; index < 30_000; index++) {
      StringBuilder date = new StringBuilder();
      parts.forEach(choices -> date.append(choices.get(random.nextInt(choices.size()))));
      String text = random.nextBoolean() ? date.toString() : "[" + date + "]";
      String canonical = DatePeriod.normalizeSpelling(text);
      assertThat(Periods.applyFunction(PeriodFunction.PERIOD, List.of(text)))
          .as(text)
          .isEqualTo(canonical);
      periodCount += canonical == null ? 0 : 1;
    }
    assertThat(periodCount).isGreaterThan(2_000);
  }

  private static String generateDate(Random random) {
    StringBuilder text = new StringBuilder();
    for (List<String> choices : DATE_PARTS) {
      text.append(choices.get(random.nextInt(choices.size())));
    }
    return text.toString();
  }
}
