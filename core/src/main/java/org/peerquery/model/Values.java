package org.peerquery.model;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The canonical Java representation of values, in which {@code equals} is SQL equality.
 *
 * <p>Text is a {@link String}, a date a {@link LocalDate} in the years 1 to 9999, and a boolean a
 * {@link Boolean}. A period is the {@link String} that {@link DatePeriod} spells. A number of
 * either type is a {@link Long} if it is integral and fits, a {@link Fraction} if its digits
 * repeat, and otherwise a {@link BigDecimal} without trailing zeros.
 */
public final class Values {
  /** The most digits that a decimal can have on either side of its point. */
  public static final int MAX_DECIMAL_DIGITS = 1000;

  /** A longer result of {@code REPLACE} counts as an overflow, so nested calls cannot explode. */
  public static final int MAX_REPLACED_LENGTH = 1 << 22;

  public static final char FIRST_COMBINING_MARK = 0x0300;

  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

  private Values() {}

  public static String normalizeText(String text) {
    return isBelowCombiningMarks(text)
        ? text
        : TextNormalizer.normalizeText(text, Normalizer.Form.NFC);
  }

  /** Such text is in NFC, and no character of it combines with its neighbor. */
  public static boolean isBelowCombiningMarks(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= FIRST_COMBINING_MARK) {
        return false;
      }
    }
    return true;
  }

  /** Returns the canonical form of {@code number}, or null if it exceeds the digit limit. */
  public static @Nullable Object normalizeNumber(BigDecimal number) {
    BigDecimal stripped = number.stripTrailingZeros();
    if (stripped.scale() > MAX_DECIMAL_DIGITS
        || (long) stripped.precision() - stripped.scale() > MAX_DECIMAL_DIGITS) {
      return null;
    }
    boolean fitsLong =
        stripped.scale() <= 0
            && stripped.compareTo(MIN_LONG) >= 0
            && stripped.compareTo(MAX_LONG) <= 0;
    return fitsLong ? (Object) stripped.longValue() : stripped;
  }

  /** Converts a number that is not a {@link Fraction}. */
  public static BigDecimal toDecimal(Object number) {
    return number instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) number;
  }

  /** Returns the canonical spelling of {@code value}. */
  public static String formatValue(Object value) {
    return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
  }

  /** Returns the total length of the canonical spellings of {@code values}. */
  public static long sumLengths(List<?> values) {
    long length = 0;
    for (int index = 0; index < values.size(); index++) {
      length += formatValue(values.get(index)).length();
    }
    return length;
  }

  /** Returns the value of {@code type} whose canonical spelling is {@code text}, or null. */
  public static @Nullable Object parseCanonical(ValueType type, String text) {
    if (type == ValueType.TEXT) {
      return text;
    }
    if (text.length() > 2 * MAX_DECIMAL_DIGITS + 2) {
      return null;
    }
    try {
      return switch (type) {
        case TEXT -> text;
        case INTEGER -> keepIfSpelled(Long.valueOf(text), text);
        case DECIMAL -> keepIfSpelled(normalizeNumber(new BigDecimal(text)), text);
        case DATE -> parseDate(text);
        case PERIOD -> keepIfSpelled(DatePeriod.normalizeSpelling(text), text);
        case BOOLEAN -> keepIfSpelled(Boolean.valueOf(text), text);
      };
    } catch (NumberFormatException | ArithmeticException | DateTimeException e) {
      return null;
    }
  }

  private static @Nullable Object keepIfSpelled(@Nullable Object value, String text) {
    return value != null && formatValue(value).equals(text) ? value : null;
  }

  private static @Nullable LocalDate parseDate(String text) {
    if (text.length() != 10) {
      return null;
    }
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      boolean isSeparator = index == 4 || index == 7;
      if (isSeparator ? character != '-' : (character < '0' || character > '9')) {
        return null;
      }
    }
    int year = Integer.parseInt(text, 0, 4, 10);
    return year < 1
        ? null
        : LocalDate.of(year, Integer.parseInt(text, 5, 7, 10), Integer.parseInt(text, 8, 10, 10));
  }

  /** Orders values: text by code point, false before true, and different types by type. */
  public static int compareValues(Object left, Object right) {
    if (left instanceof Long a && right instanceof Long b) {
      return a.compareTo(b);
    }
    if (left instanceof String a && right instanceof String b) {
      return compareCodePoints(a, b);
    }
    if (left instanceof LocalDate a && right instanceof LocalDate b) {
      return a.compareTo(b);
    }
    if (left instanceof Boolean a && right instanceof Boolean b) {
      return a.compareTo(b);
    }
    if (left instanceof Number && right instanceof Number) {
      return left instanceof Fraction || right instanceof Fraction
          ? Fraction.getNumerator(left)
              .multiply(Fraction.getDenominator(right))
              .compareTo(Fraction.getNumerator(right).multiply(Fraction.getDenominator(left)))
          : toDecimal(left).compareTo(toDecimal(right));
    }
    return getType(left).compareTo(getType(right));
  }

  /** Returns the narrowest type that holds {@code value}. */
  public static ValueType getType(Object value) {
    return switch (value) {
      case String _ -> ValueType.TEXT;
      case Long _ -> ValueType.INTEGER;
      case BigDecimal _, Fraction _ -> ValueType.DECIMAL;
      case LocalDate _ -> ValueType.DATE;
      case Boolean _ -> ValueType.BOOLEAN;
      default -> throw new IllegalArgumentException("not a value: " + value.getClass());
    };
  }

  private static int compareCodePoints(String left, String right) {
    int length = Math.min(left.length(), right.length());
    for (int index = 0; index < length; index++) {
      char a = left.charAt(index);
      char b = right.charAt(index);
      if (a != b) {
        // A surrogate encodes a code point above every other UTF-16 unit.
        return Character.isSurrogate(a) == Character.isSurrogate(b)
            ? a - b
            : Character.isSurrogate(a) ? 1 : -1;
      }
    }
    return left.length() - right.length();
  }

  /** Returns {@code value} as SQL writes it. */
  public static String formatLiteral(Object value) {
    String text = formatValue(value);
    return value instanceof String || value instanceof LocalDate
        ? "'" + text.replace("'", "''") + "'"
        : text;
  }

  /** Returns a hash that is equal in every JVM, since it uses only those that the JDK specifies. */
  public static int computePortableHash(Object value) {
    if (value instanceof String || value instanceof Long) {
      return value.hashCode();
    }
    return value instanceof LocalDate date
        ? Long.hashCode(date.toEpochDay())
        : formatValue(value).hashCode();
  }
}
