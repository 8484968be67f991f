package org.peerquery.sql;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Fraction;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Converts literals and parameters to the type of the column that they meet. */
final class ValueConverter {
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(?:[0-9]++\\.?[0-9]*+|\\.[0-9]++)(?:[eE][+-]?[0-9]{1,6})?");

  private ValueConverter() {}

  /**
   * Returns the canonical form of a parameter, or null if it is not a value. A decimal stays a
   * {@code BigDecimal} even if it is whole.
   */
  static @Nullable Object normalizeParameter(Object parameter) {
    return switch (parameter) {
      case String text -> hasUnpairedSurrogate(text) ? null : Values.normalizeText(text);
      case Long _, Boolean _, LocalDate _ -> parameter;
      case BigDecimal _, Double _, Float _ -> {
        Object number = parseNumber(parameter.toString());
        yield number == null ? null : Values.toDecimal(number);
      }
      case Number number -> parseNumber(number.toString());
      default -> null;
    };
  }

  /** Returns the canonical {@code value} as a value of {@code type}, or null if that is inexact. */
  static @Nullable Object convertValue(Object value, ValueType type) {
    return switch (type) {
      case TEXT -> value instanceof Fraction ? null : Values.formatValue(value);
      case DECIMAL ->
          value instanceof String text ? parseNumber(text) : value instanceof Number ? value : null;
      case INTEGER ->
          convertValue(value, ValueType.DECIMAL) instanceof Long integer ? integer : null;
      case DATE -> Values.parseCanonical(type, Values.formatValue(value));
      case PERIOD -> DatePeriod.normalizeSpelling(Values.formatValue(value));
      case BOOLEAN ->
          switch (Values.formatValue(value).toLowerCase(Locale.ROOT)) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            default -> null;
          };
    };
  }

  /** Such text has no UTF-8 form, so it would reach the peers as a different value. */
  static boolean hasUnpairedSurrogate(String text) {
    return text.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE);
  }

  static boolean isNumberSpelling(String text) {
    return NUMBER.matcher(text).matches();
  }

  private static @Nullable Object parseNumber(String text) {
    return text.length() <= 2 * Values.MAX_DECIMAL_DIGITS + 2 && isNumberSpelling(text)
        ? Values.normalizeNumber(new BigDecimal(text))
        : null;
  }
}
