package org.peerquery.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Functions;
import org.peerquery.logic.LikePattern;
import org.peerquery.model.Fraction;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.ArithmeticOperator;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Compares the two independent implementations of values on inputs that random networks lack. */
final class ScalarsTest {
  private static final List<String> CHARACTERS =
      List.of(
          "a", "a", "A", ",", " ", "ß", "ẞ", "İ", "ı", "i", "I", "ς", "Σ", "\uFFFD", "𐐀", "𐐨",
          "\n");
  private static final List<Object> NUMBERS =
      List.of(
          0L,
          1L,
          -1L,
          2L,
          3L,
          100L,
          Long.MAX_VALUE,
          Long.MIN_VALUE,
          Objects.requireNonNull(Fraction.parseFraction("-10/3")),
          Objects.requireNonNull(Fraction.parseFraction("5/127")),
          new BigDecimal("0.5"),
          new BigDecimal("-1E+30"));
  private static final int TRIAL_COUNT = 5_000;

  private final Random random = new Random(1);

  @Test
  void overflowOfReplaceAgrees() {
    assertThat(
            Scalars.applyFunction(OneWay.REPLACE, List.of("a".repeat(3000), "a", "b".repeat(3000)))
                == null)
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"TRIM, ' '", "UPPER, ß", "LOWER, İ"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void longTextTakesLinearTime(OneWay function, String character) {
    assertResultsAgree(function, "a" + character.repeat(2_000_000) + "a");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void longSeparatorTakesLinearTime() {
    assertResultsAgree(OneWay.SPLIT_PART, "a".repeat(2_000_000), "b" + "a".repeat(1_000_000), 1L);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void templateWithoutAMatchIsNotTriedAtEveryCombinationOfSeparators() {
    assertResultsAgree(
        new ValueFunction.ParseText(List.of("", " ", " ", " ", " ", " ", " ", "!"), 0),
        "word ".repeat(300));
  }

  @Test
  void templateOfManyPlaceholdersNeedsNoStack() {
    assertResultsAgree(
        new ValueFunction.ParseText(Collections.nCopies(50_000, ","), 0),
        "," + "a,".repeat(49_999));
  }

  @Test
  void textFunctionsAgree() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      String text = drawText(7);
      List<String> segments =
          Stream.generate(() -> drawText(1)).limit(2 + random.nextInt(3)).toList();
      assertResultsAgree(
          new ValueFunction.ParseText(segments, random.nextInt(segments.size() - 1)), text);
      assertResultsAgree(
          new ValueFunction.FormatText(segments),
          Stream.generate(() -> drawText(2)).limit(segments.size() - 1).toArray());
      assertResultsAgree(drawOne(List.of(OneWay.LOWER, OneWay.UPPER, OneWay.TRIM)), text);
      assertResultsAgree(OneWay.SUBSTR, text, random.nextLong(-2, 9));
      assertResultsAgree(OneWay.SUBSTR, text, random.nextLong(-2, 9), random.nextLong(-1, 9));
      assertResultsAgree(OneWay.SPLIT_PART, text, drawText(2), random.nextLong(-1, 4));
      assertResultsAgree(OneWay.REPLACE, text, drawText(2), drawText(2));
    }
  }

  @Test
  void arithmeticAgrees() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      assertResultsAgree(
          new ValueFunction.Arithmetic(
              drawOne(List.of(ArithmeticOperator.values())),
              drawOne(NUMBERS),
              random.nextBoolean(),
              drawOne(List.of(ValueType.INTEGER, ValueType.DECIMAL))),
          drawOne(NUMBERS));
    }
  }

  @Test
  void patternsAndTextOrderAgree() {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      String text = drawText(2) + drawOne(List.of("", "", "%", "_", "\\"));
      String pattern =
          Stream.generate(
                  () -> drawOne(List.of(drawText(1), drawText(1), "%", "_", "\\%", "\\_", "\\\\")))
              .limit(random.nextInt(4))
              .collect(Collectors.joining());
      boolean ignoreCase = random.nextBoolean();
      assertThat(new LikePattern(pattern, ignoreCase, false).matches(text))
          .as("'%s' against '%s', ignoreCase %s", text, pattern, ignoreCase)
          .isEqualTo(Scalars.matchLike(text, pattern, ignoreCase));
      assertThat(Integer.signum(Values.compareValues(text, pattern)))
          .as("'%s' and '%s'", text, pattern)
          .isEqualTo(Integer.signum(Scalars.compareValues(text, pattern)));
    }
  }

  private static void assertResultsAgree(ValueFunction function, Object... arguments) {
    assertThat(Functions.applyFunction(function, List.of(arguments)))
        .as("%s on %s", function, List.of(arguments))
        .isEqualTo(Scalars.applyFunction(function, List.of(arguments)));
  }

  private String drawText(int maxLength) {
    return Stream.generate(
            () -> drawOne(random.nextBoolean() ? CHARACTERS : CHARACTERS.subList(0, 5)))
        .limit(random.nextInt(maxLength + 1))
        .collect(Collectors.joining());
  }

  private <T> T drawOne(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
