package org.peerquery.rewrite.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.model.ValueFunction.PeriodFunction.PERIOD;
import static org.peerquery.model.ValueFunction.PeriodFunction.PERIOD_END;
import static org.peerquery.model.ValueFunction.PeriodFunction.PERIOD_START;
import static org.peerquery.model.ValueFunction.PeriodFunction.WHOLE_YEAR;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.Cast;
import org.peerquery.model.ValueType;
import org.peerquery.rewrite.unfold.Workspace;

final class PeriodFactsTest {
  private static final Cast TO_DATE = new Cast(ValueType.TEXT, ValueType.DATE);
  private static final Term FIRST = new Term.Variable(0);
  private static final Term SECOND = new Term.Variable(1);
  private static final Term DATE_PAIR =
      createCall(
          PERIOD,
          createCall(DateTexts.DATE_TO_TEXT, FIRST),
          createCall(DateTexts.DATE_TO_TEXT, SECOND));
  private static final List<Object> TEXTS =
      List.of(
          "1793",
          "1793-06",
          "1793-01-01",
          "1793-12-31",
          "um 1793-12-31",
          "1793-12-31/1795",
          "/1793-12-31",
          "1793/..",
          "../..",
          "1795/1793",
          "0950",
          "undated");
  private static final List<Object> DATES =
      List.of(LocalDate.of(1793, 1, 1), LocalDate.of(1793, 12, 31), LocalDate.of(950, 6, 5));

  private final Workspace workspace = new Workspace();

  @Test
  void boundsOfAPeriodCoverItsCastToADate() {
    Output day = createOutput(createCall(TO_DATE, DATE_PAIR));

    assertThat(workspace.coversOutput(createOutput(FIRST, DATE_PAIR), day)).isTrue();
    assertThat(workspace.coversOutput(createOutput(SECOND, DATE_PAIR), day)).isTrue();
    assertThat(workspace.coversOutput(day, createOutput(FIRST, DATE_PAIR))).isFalse();
  }

  @Test
  void wholeYearHasBothBounds() {
    Term period = createCall(PERIOD, FIRST);
    Term year = createCall(WHOLE_YEAR, FIRST);
    Output closed =
        createOutput(period, createCall(PERIOD_START, FIRST), createCall(PERIOD_END, FIRST));

    assertThat(workspace.coversOutput(closed, createOutput(period, year))).isTrue();
  }

  @Test
  void eachCoverAndReductionHoldsForAllSamples() {
    verifyOutputs(List.of(createCall(PERIOD, FIRST), createCall(PERIOD, FIRST, SECOND)), TEXTS);
    verifyOutputs(List.of(DATE_PAIR), DATES);
  }

  private void verifyOutputs(List<Term> periods, List<Object> values) {
    List<Term> terms = new ArrayList<>(List.of(FIRST, SECOND));
    for (Term period : periods) {
      Term start = createCall(PERIOD_START, period);
      Term end = createCall(PERIOD_END, period);
      Stream.of(period, start, end)
          .flatMap(text -> Stream.of(text, createCall(TO_DATE, text), createCall(WHOLE_YEAR, text)))
          .map(
              term ->
                  TermSimplifier.substituteVariables(term, new ArrayList<>(), Term.Variable::new))
          .map(Objects::requireNonNull)
          .filter(term -> !terms.contains(term))
          .forEachOrdered(terms::add);
    }
    List<Output> outputs =
        terms.stream()
            .flatMap(term -> terms.stream().map(guard -> createOutput(term, guard)))
            .toList();
    List<List<@Nullable Object>> results =
        outputs.stream().map(each -> evaluateOutput(each, values)).toList();
    for (int index = 0; index < outputs.size(); index++) {
      Output covered = outputs.get(index);
      List<@Nullable Object> expected = results.get(index);
      assertThat(evaluateOutput(reduceGuards(covered), values))
          .as("%s", covered)
          .isEqualTo(expected);
      for (int other = 0; other < outputs.size(); other++) {
        if (workspace.coversOutput(outputs.get(other), covered)) {
          List<@Nullable Object> shown = new ArrayList<>(results.get(other));
          for (int row = 0; row < shown.size(); row++) {
            shown.set(row, expected.get(row) == null ? null : shown.get(row));
          }
          assertThat(shown).as("%s covers %s", outputs.get(other), covered).isEqualTo(expected);
        }
      }
    }
  }

  /** Returns the cell for each pair of {@code values}. */
  private static List<@Nullable Object> evaluateOutput(
      @Nullable Output output, List<Object> values) {
    List<@Nullable Object> cells = new ArrayList<>();
    for (Object first : values) {
      for (Object second : values) {
        cells.add(
            output == null ? null : Terms.evaluateOutput(output, new Object[] {first, second}));
      }
    }
    return cells;
  }

  private static @Nullable Output reduceGuards(Output output) {
    return Guards.reduceGuards(0, output.term(), output.guards(), _ -> null);
  }

  private static Output createOutput(Term term, Term... definedTerms) {
    return new Output(
        0,
        term,
        Stream.of(definedTerms).map(each -> new Constraint.Member(each, Domain.VALUES)).toList());
  }

  private static Term createCall(ValueFunction function, Term... arguments) {
    return new Term.Call(function, List.of(arguments));
  }
}
