package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.WordPattern;

class WordPairsTest {
  private static final List<String> WORDS =
      List.of(
          "Müller", "Mueller", "Muller", "Anna", "ANNA", "Straße", "1790", "d'Alembert", "Émile");

  @Test
  void wordsOfDifferentRowsAreExcluded() {
    BloomFilter filter =
        createFilter(List.of(List.of("Forster", "Georg"), List.of("Heyne", "Therese")));
    assertThat(WordPairs.excludesWords(filter, parsePattern("therese forster").words())).isTrue();
    assertThat(WordPairs.excludesWords(filter, parsePattern("georg forster").words())).isFalse();
  }

  @Test
  void wordsOfOneRowAreNeverExcluded() {
    Random random = new Random(1);
    int matchCount = 0;
    for (int round = 0; round < 3_000; round++) {
      String first = createText(random, 1 + random.nextInt(round % 3 == 0 ? 40 : 5));
      String second = createText(random, 1 + random.nextInt(3));
      WordPattern pattern = parsePattern(createText(random, 2 + random.nextInt(2)));
      if (pattern.matches(first + " " + second)) {
        matchCount++;
        assertThat(
                WordPairs.excludesWords(
                    createFilter(List.of(List.of(first, second))), pattern.words()))
            .as("%s in %s | %s", pattern, first, second)
            .isFalse();
      }
    }
    assertThat(matchCount).isGreaterThan(100);
  }

  private static WordPattern parsePattern(String text) {
    return WordPattern.parsePattern(text, /* negated= */ false);
  }

  private static String createText(Random random, int wordCount) {
    return random
        .ints(wordCount, 0, 40)
        .mapToObj(index -> index < 27 ? WORDS.get(index % WORDS.size()) : "word" + index)
        .collect(Collectors.joining(random.nextBoolean() ? " " : ", "));
  }

  private static BloomFilter createFilter(List<List<Object>> rows) {
    ByteBuffer words = ByteBuffer.allocate(1 << 10);
    rows.forEach(row -> WordPairs.visitEntries(row, hash -> BloomFilter.addHash(words, hash)));
    return new BloomFilter(new FilterWords(words));
  }
}
