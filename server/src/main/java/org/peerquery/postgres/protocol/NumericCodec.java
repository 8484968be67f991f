package org.peerquery.postgres.protocol;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.peerquery.model.Values;

/**
 * The formats of {@code numeric}. The binary one is 16-bit integers: the digit count, the exponent
 * of the first digit, the sign, the display scale, and the digits in base 10,000.
 */
final class NumericCodec {
  private static final BigInteger BASE = BigInteger.valueOf(10_000);
  private static final int DECIMALS_PER_DIGIT = 4;
  private static final short NEGATIVE_SIGN = 0x4000;

  /** Bounds the quadratic cost of a conversion. */
  private static final int MAX_LENGTH = 2 * Values.MAX_DECIMAL_DIGITS + 2;

  private NumericCodec() {}

  static byte[] encodeNumeric(BigDecimal value) {
    int scale = Math.max(0, value.scale());
    int fractionDigitCount = Math.ceilDiv(scale, DECIMALS_PER_DIGIT);
    Deque<Short> digits = new ArrayDeque<>();
    for (BigInteger rest =
            value.abs().setScale(fractionDigitCount * DECIMALS_PER_DIGIT).unscaledValue();
        rest.signum() > 0;
        rest = rest.divide(BASE)) {
      digits.addFirst(rest.mod(BASE).shortValue());
    }
    ByteBuffer bytes =
        ByteBuffer.allocate(Short.BYTES * (4 + digits.size()))
            .putShort((short) digits.size())
            .putShort((short) (digits.isEmpty() ? 0 : digits.size() - fractionDigitCount - 1))
            .putShort(value.signum() < 0 ? NEGATIVE_SIGN : 0)
            .putShort((short) scale);
    digits.forEach(bytes::putShort);
    return bytes.array();
  }

  static Object decodeNumeric(ByteBuffer bytes) {
    int digitCount = Short.toUnsignedInt(bytes.getShort());
    int exponent = bytes.getShort();
    short sign = bytes.getShort();
    var _ = bytes.getShort();
    if ((sign != 0 && sign != NEGATIVE_SIGN) || digitCount > MAX_LENGTH) {
      throw new IllegalArgumentException("the numeric is not finite, or too long");
    }
    BigInteger magnitude = BigInteger.ZERO;
    for (int index = 0; index < digitCount; index++) {
      magnitude = magnitude.multiply(BASE).add(BigInteger.valueOf(bytes.getShort()));
    }
    return normalizeNumber(
        new BigDecimal(
            sign == 0 ? magnitude : magnitude.negate(),
            (digitCount - 1 - exponent) * DECIMALS_PER_DIGIT));
  }

  static Object parseNumeric(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new IllegalArgumentException("text exceeds " + MAX_LENGTH + " characters");
    }
    return normalizeNumber(new BigDecimal(text));
  }

  private static Object normalizeNumber(BigDecimal number) {
    Object value = Values.normalizeNumber(number);
    if (value == null) {
      throw new IllegalArgumentException("number is out of range");
    }
    // The fraction marks a whole number as a decimal in the JSON of a query.
    return value instanceof Long integer ? BigDecimal.valueOf(integer).setScale(1) : value;
  }
}
