package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerquery.wire.PackedValues;

final class FractionTest {
  private static Object divideNumbers(String dividend, String divisor) {
    return Objects.requireNonNull(
        Fraction.divideExactly(new BigDecimal(dividend), new BigDecimal(divisor)));
  }

  @ParameterizedTest
  @CsvSource({
    "394.5, 25.4, 3945/254, 15.53149606299213",
    "2, -6, -1/3, -0.3333333333333333",
    "2E+20, 3, 200000000000000000000/3, 66666666666666670000",
    "1, 1099511627776, 0.0000000000009094947017729282379150390625, 0.0000000000009094947017729282379150390625",
    "127, 25.4, 5, 5"
  })
  void roundsOnlyRepeatingQuotients(String dividend, String divisor, String exact, String rounded) {
    Row row = new Row(new Object[] {divideNumbers(dividend, divisor)});
    assertThat(Values.formatValue(Objects.requireNonNull(row.get(0)))).isEqualTo(exact);
    assertThat(Fraction.roundFractions(row).get(0))
        .isEqualTo(Values.parseCanonical(ValueType.DECIMAL, rounded));
    assertThat(PackedValues.unpackRow(PackedValues.packRow(row))).isEqualTo(row);
  }

  @Test
  void comparesExactly() {
    Object third = divideNumbers("1", "3");
    assertThat(Values.compareValues(third, new BigDecimal("0.33333333333333333333"))).isPositive();
    assertThat(Values.compareValues(divideNumbers("-1", "3"), third)).isNegative();
    assertThat(Values.compareValues(third, divideNumbers("0.2", "0.6"))).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1/0", "2/6", "1/2", "01/3", "1/-3", "1/3/3", "1e9/3"})
  void rejectsOtherSpellings(String text) {
    assertThat(Fraction.parseFraction(text)).isNull();
  }
}
