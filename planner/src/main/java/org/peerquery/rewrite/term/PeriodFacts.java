package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Term;
import org.peerquery.model.ValueFunction.Cast;
import org.peerquery.model.ValueFunction.PeriodFunction;
import org.peerquery.model.ValueType;

/**
 * What follows if a period has been cast to a date or to a year: it is one day or one whole year,
 * and so has both bounds. A path through a layout with single dates then adds no row to one that
 * keeps the period.
 */
public final class PeriodFacts {
  private static final Cast TEXT_TO_DATE = new Cast(ValueType.TEXT, ValueType.DATE);

  /** The period from the first day of {@code start} to the last day of {@code end}. */
  private record Bounds(Term start, Term end) {
    static Bounds ofTerm(Term term) {
      return term instanceof Term.Call call && call.function() == PeriodFunction.PERIOD
          ? new Bounds(call.arguments().getFirst(), call.arguments().getLast())
          : new Bounds(term, term);
    }
  }

  private final Set<Term.Call> dayPeriods = new HashSet<>(0);

  /** Collects the facts of the rows in which {@code term} has a value. */
  public void addDefinedTerm(Term term) {
    if (term instanceof Term.Call call) {
      if (isDayCast(call)) {
        dayPeriods.add((Term.Call) call.getArgument(0));
      }
      call.arguments().forEach(this::addDefinedTerm);
    }
  }

  /**
   * Returns {@code term} with the start of each one-day period in place of that period and of its
   * end. The result equals {@code term} wherever these facts and the added {@code guards} hold.
   */
  public @Nullable Term normalizeDays(Term term, List<Constraint.Member> guards) {
    if (dayPeriods.isEmpty()) {
      return term;
    }
    Map<Term, Term> replacements = new HashMap<>();
    for (Term.Call period : dayPeriods) {
      Bounds bounds = Bounds.ofTerm(period);
      Term start = createBound(PeriodFunction.PERIOD_START, bounds.start());
      Term end = createBound(PeriodFunction.PERIOD_END, bounds.end());
      replacements.put(period, start);
      replacements.put(end, start);
      if (end instanceof Term.Call call && call.function().equals(DateTexts.DATE_TO_TEXT)) {
        replacements.put(call.getArgument(0), new Term.Call(TEXT_TO_DATE, List.of(start)));
      }
    }
    return TermSimplifier.substituteVariables(
        replaceTerms(term, replacements), guards, Variables::getVariable);
  }

  private static Term createBound(PeriodFunction bound, Term argument) {
    return PeriodTerms.isDay(argument) ? argument : new Term.Call(bound, List.of(argument));
  }

  private static Term replaceTerms(Term term, Map<Term, Term> replacements) {
    Term replacement = replacements.get(term);
    if (replacement != null || !(term instanceof Term.Call call)) {
      return replacement != null ? replacement : term;
    }
    List<Term> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(argument -> replaceTerms(argument, replacements));
    return new Term.Call(call.function(), arguments);
  }

  /**
   * Returns whether the outermost function of {@code premise} shows that {@code call} has a value.
   */
  static boolean isDefinedBy(Term.Call call, Term.Call premise) {
    if (!(call.function() instanceof PeriodFunction function)) {
      return false;
    }
    if (premise.function() == PeriodFunction.PERIOD_START
        || premise.function() == PeriodFunction.PERIOD_END) {
      return function == PeriodFunction.PERIOD && call.arguments().equals(premise.arguments());
    }
    if (premise.function() != PeriodFunction.WHOLE_YEAR && !isDayCast(premise)) {
      return false;
    }
    Bounds bounds = Bounds.ofTerm(premise.getArgument(0));
    return switch (function) {
      case PERIOD -> bounds.equals(Bounds.ofTerm(call));
      case PERIOD_START -> bounds.start().equals(call.getArgument(0));
      case PERIOD_END -> bounds.end().equals(call.getArgument(0));
      case WHOLE_YEAR -> false;
    };
  }

  private static boolean isDayCast(Term.Call call) {
    return call.function().equals(TEXT_TO_DATE)
        && call.getArgument(0) instanceof Term.Call argument
        && argument.function() == PeriodFunction.PERIOD;
  }
}
