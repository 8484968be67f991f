package org.peerquery.rewrite.term;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Term;
import org.peerquery.model.ValueFunction.PeriodFunction;

/**
 * Flattens nested functions of periods.
 *
 * <p>Each such function reads the first day of its first argument, the last day of its last, or
 * both. Reading that day from an inner call reads a day of one of that call's arguments. So a
 * normal form nests at most two calls below {@code WHOLE_YEAR}, and finitely many exist over the
 * same columns.
 */
final class PeriodTerms {
  private PeriodTerms() {}

  /**
   * Returns a shorter term that equals the call wherever its {@code arguments} are not NULL, or
   * null if the call is in normal form.
   */
  static @Nullable Term flattenCall(PeriodFunction function, List<Term> arguments) {
    Term start = arguments.getFirst();
    Term end = arguments.getLast();
    if (function == PeriodFunction.WHOLE_YEAR) {
      return start instanceof Term.Call call && keepsDays(call)
          ? new Term.Call(function, call.arguments())
          : null;
    }
    if (start.equals(end)
        && (isDay(start)
            || (function == PeriodFunction.PERIOD && isCallOf(start, PeriodFunction.PERIOD)))) {
      return start;
    }
    Term startSource = findSource(start, PeriodFunction.PERIOD_START);
    Term endSource = findSource(end, PeriodFunction.PERIOD_END);
    List<Term> sources =
        switch (function) {
          case PERIOD_START -> List.of(startSource);
          case PERIOD_END -> List.of(endSource);
          case PERIOD, WHOLE_YEAR ->
              startSource.equals(endSource)
                  ? List.of(startSource)
                  : List.of(startSource, endSource);
        };
    return sources.equals(arguments) ? null : new Term.Call(function, sources);
  }

  /** Returns whether each value of {@code term} is the canonical spelling of a date. */
  static boolean isDay(Term term) {
    return isCallOf(term, PeriodFunction.PERIOD_START)
        || isCallOf(term, PeriodFunction.PERIOD_END)
        || (term instanceof Term.Call call && call.function().equals(DateTexts.DATE_TO_TEXT));
  }

  /** Returns the argument of {@code term} that has the same {@code bound}, or else {@code term}. */
  private static Term findSource(Term term, PeriodFunction bound) {
    if (!(term instanceof Term.Call call)
        || (call.function() != PeriodFunction.PERIOD
            && call.function() != bound
            && !keepsDays(call))) {
      return term;
    }
    return bound == PeriodFunction.PERIOD_START
        ? call.arguments().getFirst()
        : call.arguments().getLast();
  }

  /** Returns whether {@code call} only respells its argument, wherever it is not NULL. */
  private static boolean keepsDays(Term.Call call) {
    return call.function() == PeriodFunction.WHOLE_YEAR
        || (call.function() == PeriodFunction.PERIOD && call.getArgumentCount() == 1);
  }

  private static boolean isCallOf(Term term, PeriodFunction function) {
    return term instanceof Term.Call call && call.function() == function;
  }
}
