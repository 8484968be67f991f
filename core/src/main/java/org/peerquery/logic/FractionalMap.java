package org.peerquery.logic;

import java.math.BigDecimal;
import org.peerquery.model.ValueFunction.Arithmetic;
import org.peerquery.model.Values;

/** The exact map from x to (a x + b) / (c x + d). Arithmetic with literals composes into one. */
public record FractionalMap(BigDecimal a, BigDecimal b, BigDecimal c, BigDecimal d) {
  private static final BigDecimal ZERO = BigDecimal.ZERO;
  private static final BigDecimal ONE = BigDecimal.ONE;

  public static final FractionalMap IDENTITY = new FractionalMap(ONE, ZERO, ZERO, ONE);

  public static FractionalMap ofArithmetic(Arithmetic arithmetic) {
    BigDecimal operand = Values.toDecimal(arithmetic.operand());
    boolean first = arithmetic.operandFirst();
    return switch (arithmetic.operator()) {
      case ADD -> new FractionalMap(ONE, operand, ZERO, ONE);
      case SUBTRACT ->
          first
              ? new FractionalMap(ONE.negate(), operand, ZERO, ONE)
              : new FractionalMap(ONE, operand.negate(), ZERO, ONE);
      case MULTIPLY -> new FractionalMap(operand, ZERO, ZERO, ONE);
      case DIVIDE ->
          first
              ? new FractionalMap(ZERO, operand, ONE, ZERO)
              : new FractionalMap(ONE, ZERO, ZERO, operand);
    };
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
