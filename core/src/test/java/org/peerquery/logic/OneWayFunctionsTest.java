package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.Values;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OneWayFunctionsTest {
  @Test
  void resultsAreInNfc() {
    assertThat(applyFunction(OneWay.CONCAT, "u", "\u0308")).isEqualTo("ü");
    assertThat(applyFunction(OneWay.UPPER, "\u0390")).isEqualTo("\u03AA\u0301");
    assertThat(applyFunction(OneWay.LOWER, "J\u030C")).isEqualTo("\u01F0");
    assertThat(applyFunction(OneWay.REPLACE, "q\u0308", "q", "u")).isEqualTo("ü");
  }

  @Test
  void textJoinedToALeadingCombiningMarkIsInNfc() {
    assertThat(applyFunction(new ValueFunction.FormatText(List.of("u", "")), "\u0308"))
        .isEqualTo("ü");
  }

  @Test
  void longTextsConvertAsTheJdkConvertsThem() {
    Random random = new Random(1);
    for (int trial = 0; trial < 100; trial++) {
      String text = drawText(random, "aΣΣß İΐ.𐐀𐐨", 5000);
      assertThat(applyFunction(OneWay.UPPER, text))
          .isEqualTo(Values.normalizeText(text.toUpperCase(Locale.ROOT)));
      assertThat(applyFunction(OneWay.LOWER, text))
          .isEqualTo(Values.normalizeText(text.toLowerCase(Locale.ROOT)));
      String marks =
          "ệ"
              + drawText(
                  random, "\u0301\u0323\u0308\u0334\u0344\u0345\u0F73\u09BE\uD834\uDD65", 300)
              + "한u\u0308";
      assertThat(Values.normalizeText(marks))
          .isEqualTo(Normalizer.normalize(marks, Normalizer.Form.NFC));
    }
  }

  @Test
  void caseConversionTakesLinearTime() {
    assertThat((String) applyFunction(OneWay.UPPER, "ß".repeat(2_000_000))).hasSize(4_000_000);
  }

  @Test
  void normalizationTakesLinearTime() {
    assertThat(Values.normalizeText("a" + "\u0301\u0323".repeat(500_000))).hasSize(1_000_000);
    assertThat(WordPattern.parsePattern("a" + "\u0301\uFF9E".repeat(500_000), false).words())
        .hasSize(1);
  }

  @Test
  void patternTestWithoutADeadlineIsBounded() {
    LikePattern pattern = new LikePattern("%" + "_".repeat(500_000) + "x", false, false);
    assertThatThrownBy(() -> pattern.matches("a".repeat(1_000_000)))
        .isInstanceOf(PeerQueryException.class);
  }

  private static Object applyFunction(ValueFunction function, Object... arguments) {
    return Functions.applyFunction(function, List.of(arguments));
  }

  private static String drawText(Random random, String alphabet, int length) {
    int[] codePoints = alphabet.codePoints().toArray();
    return random
        .ints(length, 0, codePoints.length)
        .mapToObj(index -> Character.toString(codePoints[index]))
        .collect(Collectors.joining());
  }
}
