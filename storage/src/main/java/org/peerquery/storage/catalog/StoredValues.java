package org.peerquery.storage.catalog;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/** Converts what an engine returns into {@link Values canonical values}. */
public final class StoredValues {
  /** A stored value that no type accepts: binary data, or text that is not valid UTF-8. */
  public static final Object INVALID = new Object();

  private static final int DATE_LENGTH = "YYYY-MM-DD".length();
  private static final Pattern NUMERAL =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,4})?");
  private static final Pattern TIME = Pattern.compile(DatePeriod.TIME_SUFFIX);

  private StoredValues() {}

  /**
   * Converts a {@link String}, {@link Long} or {@link Double}. Returns null if it is invalid for
   * {@code type}.
   */
  public static @Nullable Object convertValue(Object stored, ValueType type) {
    if (stored instanceof String text) {
      return parseText(text, type);
    }
    Object number =
        stored instanceof Long
            ? stored
            : stored instanceof Double real ? convertDouble(real) : null;
    return number == null ? null : convertNumber(number, type);
  }

  private static @Nullable Object parseText(String text, ValueType type) {
    return switch (type) {
      case TEXT -> Values.normalizeText(text);
      case INTEGER, DECIMAL -> {
        String numeral = text.strip();
        boolean valid =
            numeral.length() <= 2 * Values.MAX_DECIMAL_DIGITS + 2
                && NUMERAL.matcher(numeral).matches();
        Object number = valid ? Values.normalizeNumber(new BigDecimal(numeral)) : null;
        yield number == null ? null : convertNumber(number, type);
      }
      case DATE -> Values.parseCanonical(type, removeTime(text));
      case PERIOD -> DatePeriod.normalizeSpelling(text);
      case BOOLEAN ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "1" -> true;
            case "false", "f", "0" -> false;
            default -> null;
          };
    };
  }

  private static String removeTime(String text) {
    return text.length() > DATE_LENGTH
            && TIME.matcher(text).region(DATE_LENGTH, text.length()).matches()
        ? text.substring(0, DATE_LENGTH)
        : text;
  }

  static @Nullable Object convertNumber(Object number, ValueType type) {
    return switch (type) {
      case TEXT -> Values.formatValue(number);
      case INTEGER -> number instanceof Long ? number : null;
      case DECIMAL -> number;
      case DATE -> null;
      case PERIOD ->
          number instanceof Long ? DatePeriod.normalizeSpelling(number.toString()) : null;
      case BOOLEAN ->
          number instanceof Long bit && (bit == 0 || bit == 1) ? (Object) (bit == 1) : null;
    };
  }

  /**
   * An integral double converts exactly, as SQLite compares it; any other by its shortest decimal.
   */
  private static @Nullable Object convertDouble(double real) {
    if (!Double.isFinite(real)) {
      return null;
    }
    return real == Math.rint(real) && Math.abs(real) <= 0x1p63
        ? Values.normalizeNumber(new BigDecimal(real))
        : Values.normalizeNumber(BigDecimal.valueOf(real));
  }
}
