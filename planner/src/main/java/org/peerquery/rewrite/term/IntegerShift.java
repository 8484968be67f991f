package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Functions;
import org.peerquery.logic.Interval;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.Arithmetic;
import org.peerquery.model.ValueFunction.ArithmeticOperator;
import org.peerquery.model.ValueType;

/**
 * The function {@code x + offset} on 64-bit integers, which is NULL on overflow. The binder gives
 * arithmetic an integer result only if its argument is an integer, so overflow is the only failure,
 * and a range of {@code x} expresses it.
 */
public record IntegerShift(long offset) {
  private static final Domain INTEGERS =
      Domain.ofIntervals(List.of(new Interval(Long.MIN_VALUE, true, Long.MAX_VALUE, true)));

  /** Returns null if {@code function} is no shift. */
  static @Nullable IntegerShift ofFunction(ValueFunction function) {
    if (!(function instanceof Arithmetic arithmetic
        && arithmetic.resultType() == ValueType.INTEGER
        && arithmetic.operand() instanceof Long operand)) {
      return null;
    }
    return switch (arithmetic.operator()) {
      case ADD -> new IntegerShift(operand);
      case SUBTRACT ->
          arithmetic.operandFirst() || operand == Long.MIN_VALUE
              ? null
              : new IntegerShift(-operand);
      case MULTIPLY, DIVIDE -> null;
    };
  }

  /** Returns the sum of both shifts, or null if its offset exceeds 64 bits. */
  @Nullable IntegerShift composeWith(IntegerShift other) {
    try {
      return new IntegerShift(Math.addExact(offset, other.offset));
    } catch (ArithmeticException overflow) {
      return null;
    }
  }

  /** Returns the one spelling that all equal shifts share. */
  public Arithmetic toFunction() {
    return offset < 0 && offset != Long.MIN_VALUE
        ? new Arithmetic(ArithmeticOperator.SUBTRACT, -offset, false, ValueType.INTEGER)
        : new Arithmetic(ArithmeticOperator.ADD, offset, false, ValueType.INTEGER);
  }

  /** Returns a domain that holds exactly those integers which are shifted into {@code domain}. */
  Domain findPreimage(Domain domain) {
    List<Interval> shifted = new ArrayList<>();
    if (domain.patterns().isEmpty()) {
      for (Interval range : domain.intersectDomain(INTEGERS).intervals()) {
        shifted.add(
            new Interval(
                subtractOffset(range.low()),
                range.lowInclusive(),
                subtractOffset(range.high()),
                range.highInclusive()));
      }
    }
    return Domain.ofIntervals(
        Domain.ofIntervals(shifted).intersectDomain(INTEGERS).intervals().stream()
            .map(IntegerShift::removeTrivialBounds)
            .toList());
  }

  private @Nullable Object subtractOffset(@Nullable Object bound) {
    return bound == null
        ? null
        : Functions.applyFunction(
            new Arithmetic(ArithmeticOperator.SUBTRACT, offset, false, ValueType.DECIMAL),
            List.of(bound));
  }

  /** A range with two bounds would look selective to the evaluator's join planner. */
  private static Interval removeTrivialBounds(Interval range) {
    boolean hasLow =
        !(range.lowInclusive() && range.low() instanceof Long low && low == Long.MIN_VALUE);
    boolean hasHigh =
        !(range.highInclusive() && range.high() instanceof Long high && high == Long.MAX_VALUE);
    return new Interval(
        hasLow ? range.low() : null,
        hasLow && range.lowInclusive(),
        hasHigh ? range.high() : null,
        hasHigh && range.highInclusive());
  }
}
