package org.peerquery.logic;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Fraction;
import org.peerquery.model.ValueFunction.Arithmetic;
import org.peerquery.model.Values;

/** The exact map from x to (a x + b) / (c x + d). Arithmetic with literals composes into one. */
public record FractionalMap(BigDecimal a, BigDecimal b, BigDecimal c, BigDecimal d) {
  private static final BigDecimal ZERO = BigDecimal.ZERO;
  private static final BigDecimal ONE = BigDecimal.ONE;

  public static final FractionalMap IDENTITY = new FractionalMap(ONE, ZERO, ZERO, ONE);

  public static FractionalMap ofArithmetic(Arithmetic arithmetic) {
    BigDecimal numerator = Fraction.getNumerator(arithmetic.operand());
    BigDecimal denominator = Fraction.getDenominator(arithmetic.operand());
    boolean first = arithmetic.operandFirst();
    return switch (arithmetic.operator()) {
      case ADD -> new FractionalMap(denominator, numerator, ZERO, denominator);
      case SUBTRACT ->
          first
              ? new FractionalMap(denominator.negate(), numerator, ZERO, denominator)
              : new FractionalMap(denominator, numerator.negate(), ZERO, denominator);
      case MULTIPLY -> new FractionalMap(numerator, ZERO, ZERO, denominator);
      case DIVIDE ->
          first
              ? new FractionalMap(ZERO, numerator, denominator, ZERO)
              : new FractionalMap(denominator, ZERO, ZERO, numerator);
    };
  }

  /** Returns the exact image of {@code number}, or null on overflow or division by zero. */
  public @Nullable Object mapNumber(Object number) {
    BigDecimal numerator = Fraction.getNumerator(number);
    BigDecimal denominator = Fraction.getDenominator(number);
    BigDecimal dividend = a.multiply(numerator).add(b.multiply(denominator));
    BigDecimal divisor = c.multiply(numerator).add(d.multiply(denominator));
    return divisor.compareTo(ONE) == 0
        ? Values.normalizeNumber(dividend)
        : Fraction.divideExactly(dividend, divisor);
  }

  /** Returns the map that applies {@code inner} and then this one. */
  public FractionalMap applyAfter(FractionalMap inner) {
    return new FractionalMap(
        a.multiply(inner.a).add(b.multiply(inner.c)),
        a.multiply(inner.b).add(b.multiply(inner.d)),
        c.multiply(inner.a).add(d.multiply(inner.c)),
        c.multiply(inner.b).add(d.multiply(inner.d)));
  }

  public boolean isIdentity() {
    return b.signum() == 0 && c.signum() == 0 && a.signum() != 0 && a.compareTo(d) == 0;
  }
}
