package org.peerquery.storage.connector;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.model.Values;

class SpellingsTest {
  private static final int[] ALPHABET =
      ("aeuAK;`<=Z \u0300\u0301\u0302\u0308\u0323\u0338\u0340\u0344\u0345üéệẹâÅ\u212A\u212B\u037E\u1FEFαᾴ\u1F71\u0915\u093C\u0958"
              + "\u1112\u1161\u11AB하한\u8C48\uF900\u0F71\u0F72\u0F73\u09C7\u09BE\u09CB😀\uD834\uDD5E")
          .codePoints()
          .toArray();

  private final Random random = new Random(1);

  @Test
  void coversEveryDecomposableCharacter() {
    for (int codePoint = 0;
        codePoint <= Character.MAX_CODE_POINT;
        codePoint += codePoint >= 0xAC00 && codePoint < 0xD700 ? 97 : 1) {
      if (!Normalizer.isNormalized(Character.toString(codePoint), Normalizer.Form.NFD)) {
        checkSpellings("x" + Character.toString(codePoint));
      }
    }
  }

  @Test
  void coversRandomSpellingsAndTheirPrefixes() {
    for (int count = 0; count < 5000; count++) {
      checkSpellings(createText());
    }
  }

  @Test
  void plainTextHasOneSpelling() {
    assertThat(Spellings.listSpellings("Goethe, Johann"))
        .isEqualTo(new Spellings(List.of("Goethe, Johann"), true));
    assertThat(Spellings.listPrefixes("Goe")).containsExactly("Goe");
  }

  @Test
  void storedRangesCoverNormalizedRange() {
    for (int count = 0; count < 30_000; count++) {
      String common = List.of("", "a", "K", "Za").get(random.nextInt(4));
      String stored = common + createText();
      String value = Values.normalizeText(stored);
      List<String> bounds =
          Stream.of(
                  value,
                  random.nextBoolean() ? value : Values.normalizeText(common + createText()),
                  Values.normalizeText(common + createText()))
              .sorted(Values::compareValues)
              .toList();
      List<List<Object>> ranges = new ArrayList<>();
      TextRanges.coverRange(bounds.getFirst(), bounds.getLast(), ranges::add);
      assertThat(ranges)
          .as("%s in %s", stored, bounds)
          .anyMatch(
              range ->
                  Values.compareValues(range.get(0), stored) <= 0
                      && (range.get(1) instanceof byte[]
                          || Values.compareValues(stored, range.get(1)) <= 0));
    }
  }

  private static void checkSpellings(String stored) {
    String value = Values.normalizeText(stored);
    Spellings spellings = Spellings.listSpellings(value);
    assertThat(spellings.texts())
        .as(stored)
        .anyMatch(spellings.complete() ? stored::equals : stored::startsWith);
    for (int end = 0; end < value.length(); ) {
      end = value.offsetByCodePoints(end, 1);
      assertThat(Spellings.listPrefixes(value.substring(0, end)))
          .as("%s up to %d", stored.codePoints().mapToObj(Integer::toHexString).toList(), end)
          .anyMatch(stored::startsWith);
    }
  }

  private String createText() {
    int[] codePoints =
        random
            .ints(1 + random.nextInt(5), 0, random.nextBoolean() ? 26 : ALPHABET.length)
            .map(index -> ALPHABET[index])
            .toArray();
    return new String(codePoints, 0, codePoints.length);
  }
}
