package org.peerquery.rewrite.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueType;

final class TemplateTermsTest {
  private static final List<String> TOKENS = List.of("a", "1", ",", ";", ",a", " ");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void simplifiedTemplatesKeepTheirValues() {
    int knownValueCount = 0;
    int alwaysNullCount = 0;
    for (int trial = 0; trial < 30_000; trial++) {
      Term term = drawTerm(3);
      List<Constraint.Member> guards = new ArrayList<>();
      Term simplified = TermSimplifier.substituteVariables(term, guards, Term.Variable::new);
      alwaysNullCount += simplified == null ? 1 : 0;
      for (int sample = 0; sample < 20; sample++) {
        Object[] values = {drawText(0, 3), drawText(0, 3)};
        Object expected = Terms.evaluateTerm(term, values);
        Object actual =
            simplified != null
                    && guards.stream().allMatch(guard -> Terms.testConstraint(guard, values))
                ? Terms.evaluateTerm(simplified, values)
                : null;
        assertThat(actual).as(() -> term + " on " + List.of(values)).isEqualTo(expected);
        knownValueCount += expected == null ? 0 : 1;
      }
    }
    assertThat(knownValueCount).isGreaterThan(50_000);
    assertThat(alwaysNullCount).isGreaterThan(1_000);
  }

  @Test
  void deepTemplatesWithAnEmptyLanguageHaveNoValue() {
    int emptyCount = 0;
    int knownValueCount = 0;
    for (int trial = 0; trial < 3_000; trial++) {
      Term term = drawTerm(4);
      boolean isEmpty = term instanceof Term.Call call && TemplateLanguage.isEmpty(call);
      emptyCount += isEmpty ? 1 : 0;
      for (int sample = 0; sample < 200; sample++) {
        Object[] values = {drawText(0, 6), drawText(0, 6)};
        if (Terms.evaluateTerm(term, values) != null) {
          assertThat(isEmpty).as(() -> term + " on " + List.of(values)).isFalse();
          knownValueCount++;
        }
      }
    }
    assertThat(emptyCount).isGreaterThan(300);
    assertThat(knownValueCount).isGreaterThan(30_000);
  }

  @Test
  void templateHasAValueWhereverOneThatDefinesItHas() {
    int definedCount = 0;
    int knownValueCount = 0;
    for (int trial = 0; trial < 5_000; trial++) {
      Term term = drawFormat(2);
      Term premise = drawFormat(random.nextInt(2, 4));
      if (!term.equals(premise) && TermSimplifier.isDefinedBy(term, premise)) {
        definedCount++;
        for (int sample = 0; sample < 200; sample++) {
          Object[] values = {drawPart(), drawPart()};
          if (Terms.evaluateTerm(premise, values) != null) {
            assertThat(Terms.evaluateTerm(term, values))
                .as(() -> term + " given " + premise + " on " + List.of(values))
                .isNotNull();
            knownValueCount++;
          }
        }
      }
    }
    assertThat(definedCount).isGreaterThan(200);
    assertThat(knownValueCount).isGreaterThan(10_000);
  }

  /** Some start with a mark, which NFC merges with a letter before it. */
  private String drawPart() {
    return (random.nextInt(8) == 0 ? "\u0308" : "") + drawText(0, 3);
  }

  private Term drawFormat(int placeholderCount) {
    List<String> segments = new ArrayList<>(List.of(drawText(0, 1)));
    Stream.generate(() -> drawText(1, 2)).limit(placeholderCount - 1L).forEach(segments::add);
    segments.add(drawText(0, 1));
    return new Term.Call(
        new ValueFunction.FormatText(segments),
        Stream.generate(() -> drawTerm(0)).limit(placeholderCount).toList());
  }

  private String drawText(int minTokenCount, int maxTokenCount) {
    return Stream.generate(() -> TOKENS.get(random.nextInt(TOKENS.size())))
        .limit(random.nextInt(minTokenCount, maxTokenCount + 1))
        .collect(Collectors.joining());
  }

  private Term drawTerm(int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return new Term.Variable(random.nextInt(2));
    }
    if (random.nextInt(12) == 0) {
      Term number =
          new Term.Call(
              new ValueFunction.Cast(ValueType.TEXT, ValueType.INTEGER),
              List.of(drawTerm(depth - 1)));
      return new Term.Call(
          new ValueFunction.Cast(ValueType.INTEGER, ValueType.TEXT), List.of(number));
    }
    int placeholderCount = 1 + random.nextInt(5) / 2;
    List<String> segments = new ArrayList<>(List.of(drawText(0, random.nextInt(2))));
    Stream.generate(() -> drawText(random.nextInt(10) == 0 ? 0 : 1, 1))
        .limit(placeholderCount - 1L)
        .forEach(segments::add);
    segments.add(drawText(0, random.nextInt(2)));
    return random.nextBoolean()
        ? new Term.Call(
            new ValueFunction.ParseText(segments, random.nextInt(placeholderCount)),
            List.of(drawTerm(depth - 1)))
        : new Term.Call(
            new ValueFunction.FormatText(segments),
            Stream.generate(() -> drawTerm(depth - 1)).limit(placeholderCount).toList());
  }
}
