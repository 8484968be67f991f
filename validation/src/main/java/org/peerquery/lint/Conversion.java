package org.peerquery.lint;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.FractionalMap;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.ParseText;
import org.peerquery.model.ValueType;

/**
 * What a chain of value functions does to one value, with inverse neighbours cancelled. Two chains
 * that differ only by such pairs are equal, so a cycle that cancels yields finitely many.
 */
record Conversion(List<Conversion.Step> steps) {
  static final Conversion IDENTITY = new Conversion(List.of());

  /** The work of a step without text. The unit is about one character read. */
  static final int STEP_WORK = 16;

  private static final int SEGMENTS_PER_PASS = 32;

  sealed interface Step
      permits Spell,
          Calculate,
          SelectDays,
          Irreversible,
          TextSteps.Wrap,
          TextSteps.Strip,
          TextSteps.Join,
          TextSteps.Split {}

  /** A cast from or to text. Integers count as decimals, since both are spelled alike. */
  record Spell(ValueType type, boolean toText) implements Step {}

  record Calculate(FractionalMap map) implements Step {}

  /** Any chain of functions of periods. Finitely many chains differ, so one step stands for all. */
  record SelectDays() implements Step {}

  record Irreversible(ValueFunction.OneWay function) implements Step {}

  /** Lists the steps of {@code function} on argument {@code index}; none if it only copies. */
  static List<Step> listSteps(ValueFunction function, int index) {
    return switch (function) {
      case FormatText(List<String> segments) -> TextSteps.listFormatSteps(segments, index);
      case ParseText(List<String> segments, int placeholder) ->
          TextSteps.listParseSteps(segments, placeholder);
      case ValueFunction.Cast(ValueType from, ValueType to) -> {
        ValueType other = from == ValueType.TEXT ? to : from;
        yield from != ValueType.TEXT && to != ValueType.TEXT
            ? List.of()
            : List.of(
                new Spell(
                    other == ValueType.INTEGER ? ValueType.DECIMAL : other, to == ValueType.TEXT));
      }
      case ValueFunction.Arithmetic arithmetic ->
          List.of(new Calculate(reduceFraction(FractionalMap.ofArithmetic(arithmetic))));
      case ValueFunction.PeriodFunction _ -> List.of(new SelectDays());
      case ValueFunction.OneWay oneWay -> List.of(new Irreversible(oneWay));
      case ValueFunction.NullIf _, ValueFunction.CodeList _ -> List.of();
    };
  }

  /**
   * Returns this conversion followed by {@code appended}, or null if that is always NULL or never
   * carries this value.
   */
  @Nullable Conversion appendSteps(List<Step> appended) {
    if (appended.isEmpty()) {
      return this;
    }
    List<Step> reduced = new ArrayList<>(steps);
    for (Step step : appended) {
      if (!pushStep(reduced, step)) {
        return null;
      }
    }
    return new Conversion(List.copyOf(reduced));
  }

  /** Estimates the time and memory of {@link #appendSteps} and of hashing its result. */
  long estimateWork(List<Step> appended) {
    long size = STEP_WORK;
    for (Step step : steps) {
      size += measureStep(step);
    }
    long segmentCount = 0;
    for (Step step : appended) {
      size += measureStep(step);
      segmentCount += step instanceof TextSteps.Split split ? split.segments().size() : 1;
    }
    return size * (1 + segmentCount / SEGMENTS_PER_PASS);
  }

  private static long measureStep(Step step) {
    return STEP_WORK
        + switch (step) {
          case TextSteps.Wrap wrap -> (long) wrap.before().length() + wrap.after().length();
          case TextSteps.Strip strip -> (long) strip.prefix().length() + strip.suffix().length();
          case TextSteps.Join join -> measureTemplate(join.segments());
          case TextSteps.Split split -> measureTemplate(split.segments());
          case Calculate(FractionalMap map) -> {
            // Reducing the fraction is quadratic in its digits.
            long digitCount =
                (long) map.a().precision()
                    + map.b().precision()
                    + map.c().precision()
                    + map.d().precision();
            yield digitCount * digitCount;
          }
          case Spell _, SelectDays _, Irreversible _ -> 0;
        };
  }

  private static long measureTemplate(List<String> segments) {
    long length = segments.size();
    for (String segment : segments) {
      length += segment.length();
    }
    return length;
  }

  private static boolean pushStep(List<Step> reduced, Step next) {
    switch (next) {
      case TextSteps.Strip strip -> {
        return TextSteps.pushStrip(reduced, strip);
      }
      case TextSteps.Join join -> {
        return TextSteps.pushJoin(reduced, join);
      }
      case TextSteps.Split split -> {
        return TextSteps.pushSplit(reduced, split);
      }
      case Spell spell -> {
        return pushSpell(reduced, spell);
      }
      case TextSteps.Wrap wrap -> TextSteps.pushWrap(reduced, wrap);
      case Calculate(FractionalMap outer) -> {
        FractionalMap map =
            !reduced.isEmpty() && reduced.getLast() instanceof Calculate
                ? reduceFraction(outer.applyAfter(((Calculate) reduced.removeLast()).map()))
                : outer;
        if (!map.isIdentity()) {
          reduced.add(new Calculate(map));
        }
      }
      case SelectDays _ -> {
        if (reduced.isEmpty() || !reduced.getLast().equals(next)) {
          reduced.add(next);
        }
      }
      case Irreversible _ -> reduced.add(next);
    }
    return true;
  }

  private static boolean pushSpell(List<Step> reduced, Spell next) {
    do {
      if (!next.toText() && !TextSteps.canSpell(reduced, next.type())) {
        return false;
      }
    } while (TextSteps.undoLastCut(reduced));
    if (!reduced.isEmpty()
        && reduced.getLast() instanceof Spell last
        && (last.toText() || last.type() == next.type())) {
      reduced.removeLast();
      return last.type() == next.type();
    }
    reduced.add(next);
    return true;
  }

  /**
   * Scales the coefficients to coprime integers, the first of them positive, so that equal maps are
   * equal records.
   */
  private static FractionalMap reduceFraction(FractionalMap map) {
    List<BigDecimal> coefficients = List.of(map.a(), map.b(), map.c(), map.d());
    int scale = coefficients.stream().mapToInt(BigDecimal::scale).max().orElse(0);
    List<BigInteger> integers =
        coefficients.stream()
            .map(value -> value.movePointRight(scale).toBigIntegerExact())
            .toList();
    int sign =
        integers.stream()
            .mapToInt(BigInteger::signum)
            .filter(signum -> signum != 0)
            .findFirst()
            .orElse(1);
    BigInteger divisor =
        integers.stream()
            .reduce(BigInteger.ZERO, BigInteger::gcd)
            .max(BigInteger.ONE)
            .multiply(BigInteger.valueOf(sign));
    List<BigDecimal> reduced =
        integers.stream().map(value -> new BigDecimal(value.divide(divisor))).toList();
    return new FractionalMap(reduced.get(0), reduced.get(1), reduced.get(2), reduced.get(3));
  }
}
