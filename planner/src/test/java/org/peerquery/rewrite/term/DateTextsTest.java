package org.peerquery.rewrite.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueFunction.ParseText;

final class DateTextsTest {
  private static final Term DATE = new Term.Variable(0);
  private static final Term TEXT = createCall(DateTexts.DATE_TO_TEXT, DATE);
  private static final List<String> ISO_TEMPLATE = List.of("", "-", "-", "");
  private static final List<LocalDate> DATES =
      List.of(LocalDate.of(1, 1, 1), LocalDate.of(1793, 7, 23), LocalDate.of(9999, 12, 31));

  @ParameterizedTest
  @CsvSource({"1, 4, 0", "6, 2, 1", "9, 2, 2"})
  void eachSpellingOfAPartHasOneNormalForm(long start, long length, int partIndex) {
    Term part = createCall(new ParseText(ISO_TEMPLATE, partIndex), TEXT);
    for (Term call :
        List.of(
            createCall(OneWay.SUBSTR, TEXT, new Term.Constant(start), new Term.Constant(length)),
            createCall(
                OneWay.SPLIT_PART,
                TEXT,
                new Term.Constant("-"),
                new Term.Constant(partIndex + 1L)))) {
      assertThat(simplifyTerm(call)).isEqualTo(part);
      for (LocalDate date : DATES) {
        Object[] cells = {date};
        assertThat(Terms.evaluateTerm(part, cells)).isEqualTo(Terms.evaluateTerm(call, cells));
      }
    }
  }

  @Test
  void otherSubstringStays() {
    Term decade = createCall(OneWay.SUBSTR, TEXT, new Term.Constant(1L), new Term.Constant(3L));
    assertThat(simplifyTerm(decade)).isEqualTo(decade);
  }

  @Test
  void reorderedPartsNeedOnlyADate() {
    Term reordered =
        createCall(
            new FormatText(List.of("", ".", ".", "")),
            createCall(new ParseText(ISO_TEMPLATE, 2), TEXT),
            createCall(new ParseText(ISO_TEMPLATE, 1), TEXT),
            createCall(new ParseText(ISO_TEMPLATE, 0), TEXT));
    assertThat(listTests(reordered)).containsExactly(new Constraint.Member(DATE, Domain.VALUES));
  }

  /** The first template matches only some dates, and the second matches each in two ways. */
  @ParameterizedTest
  @CsvSource({"17", "-"})
  void templateThatFailsForADateKeepsItsTest(String literal) {
    Term part = createCall(new ParseText(List.of("", literal, ""), 0), TEXT);
    assertThat(listTests(part)).contains(new Constraint.Member(part, Domain.VALUES));
  }

  private static Term createCall(ValueFunction function, Term... arguments) {
    return new Term.Call(function, List.of(arguments));
  }

  private static Term simplifyTerm(Term term) {
    List<Constraint.Member> guards = new ArrayList<>();
    Term simplified = TermSimplifier.substituteVariables(term, guards, Term.Variable::new);
    assertThat(guards).isEmpty();
    return Objects.requireNonNull(simplified);
  }

  private static List<Constraint.Member> listTests(Term term) {
    List<Constraint.Member> tests = new ArrayList<>();
    assertThat(TermSimplifier.simplifyMember(term, Domain.VALUES, tests)).isTrue();
    return tests;
  }
}
