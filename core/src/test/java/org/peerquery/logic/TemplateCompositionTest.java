package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.text.Normalizer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TemplateCompositionTest {
  @Test
  void asciiSymbolComposesOnlyWhereNfcMergesItWithAMark() {
    for (char character = 0; character < 0x80; character++) {
      String literal = String.valueOf(character);
      boolean composes =
          IntStream.rangeClosed(0x300, 0x36F)
              .mapToObj(mark -> Normalizer.normalize(literal + (char) mark, Normalizer.Form.NFC))
              .anyMatch(text -> !text.startsWith(literal));
      assertThat(TemplateComposition.canComposeAtEnd(literal))
          .as(literal)
          .isEqualTo(composes || Character.isLetter(character));
    }
  }
}
