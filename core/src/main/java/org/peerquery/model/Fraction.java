package org.peerquery.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A decimal whose digits repeat, in lowest terms. Only a division yields one, and only an answer
 * rounds it. Every other number has the form that {@link Values} describes. Immutable.
 */
public final class Fraction extends Number {
  private static final long serialVersionUID = 1L;

  /** The significant digits of a fraction in an answer. */
  public static final int ANSWER_DIGITS = 16;

  /** The size of a numerator or denominator past which a result overflows: over 2,000 digits. */
  private static final int MAX_BIT_LENGTH = 7000;

  private static final Pattern SPELLING = Pattern.compile("-?[0-9]{1,2200}/[0-9]{1,2200}");

  private final BigInteger numerator;
  private final BigInteger denominator;

  private Fraction(BigInteger numerator, BigInteger denominator) {
    this.numerator = numerator;
    this.denominator = denominator;
  }

  /** Returns the exact quotient as a canonical value, or null on overflow or division by zero. */
  public static @Nullable Object divideExactly(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      return null;
    }
    int scale = Math.max(dividend.scale(), divisor.scale());
    BigInteger numerator = dividend.movePointRight(scale).toBigIntegerExact();
    BigInteger denominator = divisor.movePointRight(scale).toBigIntegerExact();
    BigInteger common = numerator.gcd(denominator).multiply(BigInteger.valueOf(divisor.signum()));
    numerator = numerator.divide(common);
    denominator = denominator.divide(common);
    if (Math.max(numerator.bitLength(), denominator.bitLength()) > MAX_BIT_LENGTH) {
      return null;
    }
    // The digits end if the denominator divides a power of ten.
    boolean terminates =
        BigInteger.TEN.modPow(BigInteger.valueOf(denominator.bitLength()), denominator).signum()
            == 0;
    return terminates
        ? Values.normalizeNumber(new BigDecimal(numerator).divide(new BigDecimal(denominator)))
        : new Fraction(numerator, denominator);
  }

  /** Returns the fraction whose {@link #toString} is {@code text}, or null. */
  public static @Nullable Fraction parseFraction(String text) {
    if (!SPELLING.matcher(text).matches()) {
      return null;
    }
    int slash = text.indexOf('/');
    Object value =
        divideExactly(
            new BigDecimal(text.substring(0, slash)), new BigDecimal(text.substring(slash + 1)));
    return value instanceof Fraction fraction && fraction.toString().equals(text) ? fraction : null;
  }

  /** Returns the numerator of a fraction, or any other canonical {@code number} itself. */
  public static BigDecimal getNumerator(Object number) {
    return number instanceof Fraction fraction
        ? new BigDecimal(fraction.numerator)
        : Values.toDecimal(number);
  }

  /**
   * Returns the denominator of a fraction, which is positive, or 1 for any other {@code number}.
   */
  public static BigDecimal getDenominator(Object number) {
    return number instanceof Fraction fraction
        ? new BigDecimal(fraction.denominator)
        : BigDecimal.ONE;
  }

  /** Returns {@code row} as an answer shows it: {@code row} itself unless it has a fraction. */
  public static Row roundFractions(Row row) {
    @Nullable Object[] cells = null;
    for (int column = 0; column < row.size(); column++) {
      if (row.get(column) instanceof Fraction fraction) {
        cells = cells == null ? row.toList().toArray() : cells;
        cells[column] = Values.normalizeNumber(fraction.roundDigits(RoundingMode.HALF_EVEN));
      }
    }
    return cells == null ? row : new Row(cells);
  }

  /** Rounds to {@link #ANSWER_DIGITS} significant digits. */
  public BigDecimal roundDigits(RoundingMode mode) {
    return roundNumber(this, mode);
  }

  /**
   * Returns whether two canonical numbers agree in the digits that an answer keeps of a fraction.
   */
  public static boolean mayRoundEqually(Number left, Number right) {
    return roundNumber(left, RoundingMode.HALF_EVEN)
            .compareTo(roundNumber(right, RoundingMode.HALF_EVEN))
        == 0;
  }

  private static BigDecimal roundNumber(Number number, RoundingMode mode) {
    return getNumerator(number)
        .divide(getDenominator(number), new MathContext(ANSWER_DIGITS, mode));
  }

  @Override
  public double doubleValue() {
    return roundDigits(RoundingMode.HALF_EVEN).doubleValue();
  }

  @Override
  public float floatValue() {
    return (float) doubleValue();
  }

  @Override
  public long longValue() {
    return numerator.divide(denominator).longValue();
  }

  @Override
  public int intValue() {
    return (int) longValue();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Fraction fraction
        && numerator.equals(fraction.numerator)
        && denominator.equals(fraction.denominator);
  }

  @Override
  public int hashCode() {
    return 31 * numerator.hashCode() + denominator.hashCode();
  }

  /** Returns the exact form, such as {@code 1/3}. No {@code CAST} reads or writes it. */
  @Override
  public String toString() {
    return numerator + "/" + denominator;
  }
}
