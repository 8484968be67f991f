package org.peerquery.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.model.ValueFunction;

class WordPatternTest {
  private static final Term NAME = new Term.Variable(0);

  @Test
  void ignoresAccentsLigaturesAndNonSortingMarks() {
    assertThat(
            parseDomain("京 lodz strasse fin mcadam")
                .contains("Łódź: Straße ﬁn 東京 \u0098Mc\u009cAdam"))
        .isTrue();
  }

  @Test
  void pushesWordsThroughAReorderedName() {
    assertThat(pushPattern("georg forst*", "", " ", "")).isEqualTo(parseDomain("georg forst*"));
    assertThat(pushPattern("dr forster", "Dr. ", " ", "")).isEqualTo(parseDomain("forster"));
  }

  @Test
  void pushesNoWordThroughATemplateThatJoinsWords() {
    assertThat(pushPattern("georgxforster", "", "x", "")).isNull();
    assertThat(pushPattern("forsters", "", " ", "s")).isNull();
  }

  private static Domain parseDomain(String pattern) {
    return Domain.ofPattern(WordPattern.parsePattern(pattern, false));
  }

  private static @Nullable Domain pushPattern(String pattern, String... segments) {
    List<Term> parts =
        Stream.of(1, 0)
            .<Term>map(
                index ->
                    new Term.Call(
                        new ValueFunction.ParseText(List.of("", ", ", ""), index), List.of(NAME)))
            .toList();
    @Nullable Domain[] domains = new Domain[1];
    DomainPushdown.pushDomain(
        new Term.Call(new ValueFunction.FormatText(List.of(segments)), parts),
        parseDomain(pattern),
        domains);
    return domains[0];
  }
}
