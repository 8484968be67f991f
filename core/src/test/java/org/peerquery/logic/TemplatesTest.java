package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares templates with an exhaustive matcher, on two letters so that ambiguity is common. */
final class TemplatesTest {
  private static final int ROUND_COUNT = 20_000;

  private final Random random = new Random(1);

  @Test
  void parsesOnlyTextWithExactlyOneMatch() {
    int ambiguousCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<String> segments = drawTexts(2 + random.nextInt(3), 2);
      String text = drawText(7);
      List<List<String>> matches = listMatches(segments, text);
      ambiguousCount += matches.size() > 1 ? 1 : 0;
      assertThat(Templates.parseText(segments, text))
          .as("%s on '%s'", segments, text)
          .isEqualTo(matches.size() == 1 ? matches.getFirst() : null);
    }
    assertThat(ambiguousCount).isGreaterThan(100);
  }

  @Test
  void formattedTextParsesIntoItsParts() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<String> segments = drawTexts(2 + random.nextInt(3), 2);
      List<String> parts = drawTexts(segments.size() - 1, 2);
      String text = Templates.formatText(segments, parts);
      if (text != null || parts.size() == 1) {
        assertThat(listMatches(segments, text))
            .as("%s of %s", segments, parts)
            .containsExactly(parts);
      }
    }
  }

  @Test
  void noTextMatchesTwoDisjointTemplates() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<String> left = drawTexts(2, 2);
      List<String> right = drawTexts(2 + random.nextInt(2), 2);
      String text = left.getFirst() + drawText(3) + left.getLast();
      if (Templates.areDisjoint(left, right)) {
        assertThat(listMatches(right, text)).as("%s and %s on '%s'", left, right, text).isEmpty();
      }
    }
  }

  @Test
  void exactCompositionOfAffixesEqualsBothSteps() {
    int definedCount = 0;
    for (int round = 0; round < 10 * ROUND_COUNT; round++) {
      Affix first = new Affix(drawText(1), drawText(1), drawText(2), drawText(2));
      Affix second = new Affix(drawText(2), drawText(2), drawText(1), drawText(1));
      if (!Templates.areDisjoint(first.getNewSegments(), second.getOldSegments())
          && first.composesExactlyWith(second)) {
        String text = drawText(4);
        String expected = applyAffix(second, applyAffix(first, text));
        definedCount += expected == null ? 0 : 1;
        assertThat(applyAffix(first.composeWith(second), text))
            .as("%s, %s on '%s'", first, second, text)
            .isEqualTo(expected);
      }
    }
    assertThat(definedCount).isGreaterThan(1_000);
  }

  private static @Nullable String applyAffix(Affix affix, @Nullable String text) {
    List<String> parts = text == null ? null : Templates.parseText(affix.getOldSegments(), text);
    return parts == null ? null : Templates.formatText(affix.getNewSegments(), parts);
  }

  private static List<List<String>> listMatches(List<String> segments, String text) {
    if (!text.startsWith(segments.getFirst())) {
      return List.of();
    }
    String rest = text.substring(segments.getFirst().length());
    if (segments.size() == 1) {
      return rest.isEmpty() ? List.of(List.of()) : List.of();
    }
    List<List<String>> matches = new ArrayList<>();
    for (int length = 0; length <= rest.length(); length++) {
      for (List<String> laterParts :
          listMatches(segments.subList(1, segments.size()), rest.substring(length))) {
        matches.add(
            Stream.concat(Stream.of(rest.substring(0, length)), laterParts.stream()).toList());
      }
    }
    return matches;
  }

  private List<String> drawTexts(int count, int maxLength) {
    return Stream.generate(() -> drawText(maxLength)).limit(count).toList();
  }

  private String drawText(int maxLength) {
    return Stream.generate(() -> random.nextBoolean() ? "a" : "b")
        .limit(random.nextInt(maxLength + 1))
        .collect(Collectors.joining());
  }
}
