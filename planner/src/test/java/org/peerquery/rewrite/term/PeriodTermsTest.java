package org.peerquery.rewrite.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.ValueFunction.PeriodFunction;

final class PeriodTermsTest {
  private static final List<String> TEXTS =
      List.of(
          "1793",
          "1793-06-00",
          "1793-06-05",
          "1792/1793-02",
          "/1793-06",
          "1794/..",
          "undated",
          "950",
          "0950",
          "1790s");

  /**
   * Each column, its first day and its last day can be either bound, below an optional WHOLE_YEAR.
   */
  private static final int MAX_TERM_COUNT = 2 * (2 + 6 * 6);

  @Test
  void callsOverTwoColumnsHaveFinitelyManyEqualNormalForms() {
    Set<Term> terms = new LinkedHashSet<>(List.of(new Term.Variable(0), new Term.Variable(1)));
    for (List<Term> known = List.of(); known.size() < terms.size(); ) {
      known = List.copyOf(terms);
      for (Term first : known) {
        for (PeriodFunction function : PeriodFunction.values()) {
          terms.add(simplifyAndCompare(new Term.Call(function, List.of(first))));
        }
        for (Term second : known) {
          terms.add(
              simplifyAndCompare(new Term.Call(PeriodFunction.PERIOD, List.of(first, second))));
        }
      }
      assertThat(terms).hasSizeLessThanOrEqualTo(MAX_TERM_COUNT);
    }
  }

  private static Term simplifyAndCompare(Term call) {
    List<Constraint.Member> guards = new ArrayList<>();
    Term simplified = TermSimplifier.substituteVariables(call, guards, Term.Variable::new);
    assertThat(simplified).isNotNull();
    for (String first : TEXTS) {
      for (String second : TEXTS) {
        @Nullable Object[] cells = {first, second};
        boolean passesGuards =
            guards.stream()
                .allMatch(
                    guard -> guard.domain().contains(Terms.evaluateTerm(guard.term(), cells)));
        assertThat(passesGuards ? Terms.evaluateTerm(simplified, cells) : null)
            .as("%s of %s and %s", call, first, second)
            .isEqualTo(Terms.evaluateTerm(call, cells));
      }
    }
    return simplified;
  }
}
