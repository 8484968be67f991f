package org.peerquery.storage.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverflowForecastTest {
  @ParameterizedTest
  @CsvSource({
    // Millions of rows, which take several times the timeout.
    "1024, 0.2, 5000000, true",
    // The same, while most of the time is left.
    "1024, 0.01, 5000000, false",
    // The rows fit the limit, although the time does not suffice.
    "1024, 0.2, 90000, false",
    "1, 0.2, 5000000, false",
    "0, 0.2, 5000000, false",
    // The limit is reached in time, so the result gets all rows that fit.
    "90000, 0.2, 5000, false"
  })
  void predictsOnlyAnOverflowThatWouldComeTooLate(
      int resultRowCount, double timeShare, long startRowCount, boolean isExpected)
      throws Exception {
    AtomicInteger rowCount = new AtomicInteger();
    OverflowForecast forecast =
        new OverflowForecast(
            100_000, rowCount::get, () -> timeShare, count -> startRowCount > count);
    rowCount.set(resultRowCount);

    assertThat(forecast.predictsOverflow(1024)).isEqualTo(isExpected);
  }
}
