package org.peerquery.lint;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Affix;
import org.peerquery.logic.FractionalMap;
import org.peerquery.logic.Templates;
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

  sealed interface Step {}

  record Replace(Affix affix) implements Step {}

  /** Makes the value placeholder {@code index} of a template with several. */
  record Embed(List<String> segments, int index) implements Step {}

  record Extract(List<String> segments, int index) implements Step {}

  /** A cast from or to text. Integers count as decimals, since both are spelled alike. */
  record Spell(ValueType type, boolean toText) implements Step {}

  record Calculate(FractionalMap map) implements Step {}

  record Irreversible(ValueFunction.OneWay function) implements Step {}

  /** Returns the step of {@code function} on argument {@code index}, or null if it only copies. */
  static @Nullable Step createStep(ValueFunction function, int index) {
    Affix affix = Affix.ofTemplate(function);
    if (affix != null) {
      return new Replace(affix);
    }
    return switch (function) {
      case FormatText(List<String> segments) -> new Embed(segments, index);
      case ParseText(List<String> segments, int placeholder) -> new Extract(segments, placeholder);
      case ValueFunction.Cast(ValueType from, ValueType to) -> {
        ValueType other = from == ValueType.TEXT ? to : from;
        yield from != ValueType.TEXT && to != ValueType.TEXT
            ? null
            : new Spell(
                other == ValueType.INTEGER ? ValueType.DECIMAL : other, to == ValueType.TEXT);
      }
      case ValueFunction.Arithmetic arithmetic ->
          new Calculate(reduceFraction(FractionalMap.ofArithmetic(arithmetic)));
      case ValueFunction.OneWay oneWay -> new Irreversible(oneWay);
      case ValueFunction.NullIf _, ValueFunction.CodeList _ -> null;
    };
  }

  /** Returns whether every value that survives comes out unchanged. */
  boolean isIdentity() {
    return steps.stream()
        .allMatch(step -> step instanceof Replace(Affix affix) && affix.isIdentity());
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

  private static boolean pushStep(List<Step> reduced, Step next) {
    Step last = reduced.isEmpty() ? null : reduced.getLast();
    List<String> written =
        last instanceof Replace(Affix affix)
            ? affix.getNewSegments()
            : last instanceof Embed embed ? embed.segments() : null;
    List<String> expected =
        next instanceof Replace(Affix affix)
            ? affix.getOldSegments()
            : next instanceof Extract extract ? extract.segments() : null;
    if (written != null && expected != null && Templates.areDisjoint(written, expected)) {
      return false;
    }
    if (last instanceof Replace(Affix first) && next instanceof Replace(Affix second)) {
      reduced.set(reduced.size() - 1, new Replace(first.composeWith(second)));
    } else if (last instanceof Replace(Affix affix) && affix.isIdentity()) {
      reduced.removeLast();
      return pushStep(reduced, next);
    } else if (last instanceof Embed embed
        && next instanceof Extract extract
        && embed.segments().equals(extract.segments())) {
      reduced.removeLast();
      return embed.index() == extract.index();
    } else if (last instanceof Extract(List<String> segments, int index)
        && next.equals(new Embed(segments, index))) {
      reduced.removeLast();
    } else if (last instanceof Spell first
        && next instanceof Spell second
        && (first.toText() || first.type() == second.type())) {
      reduced.removeLast();
      return first.type() == second.type();
    } else if (next instanceof Calculate(FractionalMap outer)) {
      FractionalMap map =
          last instanceof Calculate
              ? reduceFraction(outer.applyAfter(((Calculate) reduced.removeLast()).map()))
              : outer;
      if (!map.isIdentity()) {
        reduced.add(new Calculate(map));
      }
    } else {
      reduced.add(next);
    }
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
