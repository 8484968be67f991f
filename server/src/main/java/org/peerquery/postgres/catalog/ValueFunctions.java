package org.peerquery.postgres.catalog;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.LikePattern;
import org.peerquery.model.Deadline;

/** The operators and the functions on text, numbers and arrays, where SQLite's would differ. */
final class ValueFunctions {
  static final String CAST = "cast_value";
  static final String CALCULATE = "calculate_integer";
  static final String MATCH = "match_pattern";
  static final String CONTAINS = "contains_element";
  static final String ELEMENT = "get_element";
  static final String CONCATENATE = "concatenate_arrays";
  static final String SINGLE_VALUE = "require_single_value";
  static final String SERIES = "list_series";
  static final String DIVISION_BY_ZERO = "division by zero";
  private static final int MAX_SERIES_LENGTH = 1000;

  /** Ends the backtracking of a regular expression at {@code deadline}. */
  private record TimedText(String text, Deadline deadline) implements CharSequence {
    @Override
    public char charAt(int index) {
      if (deadline.isExpired()) {
        throw new CancellationException();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int startIndex, int endIndex) {
      return text.substring(startIndex, endIndex);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  private ValueFunctions() {}

  static void addFunctions(CatalogFunctions functions, Casts casts) {
    functions.addStrict(
        CAST,
        "",
        call ->
            casts.castValue(
                call.getValue(0),
                CatalogType.valueOf(call.getText(1)),
                CatalogType.valueOf(call.getText(2))));
    functions.addStrict(
        CALCULATE, "", call -> calculateInteger(call.getLong(0), call.getLong(1), call.getText(2)));
    functions.addStrict(MATCH, "", ValueFunctions::matchPattern);
    functions.addStrict("like_escape", "text text: text", ValueFunctions::replaceEscape);
    functions.addLenient(CONTAINS, "", ValueFunctions::containsElement);
    functions.addStrict(ELEMENT, "", ValueFunctions::getElement);
    functions.addLenient(CONCATENATE, "", ValueFunctions::concatenateArrays);
    functions.addLenient(SINGLE_VALUE, "", ValueFunctions::requireSingleValue);
    functions.addStrict(
        SERIES, "int int: int_array | int8 int8: int8_array", ValueFunctions::listSeries);
    functions.addStrict("abs", "int: int | int8: int8", call -> Math.absExact(call.getLong(0)));
    functions.addStrict("length", "text: int", call -> call.getText(0).codePoints().count());
    functions.addStrict("lower", "text: text", call -> call.getText(0).toLowerCase(Locale.ROOT));
    functions.addStrict("upper", "text: text", call -> call.getText(0).toUpperCase(Locale.ROOT));
    functions.addStrict(
        "substr substring", "text int: text | text int int: text", ValueFunctions::getSubstring);
    // SQLite's own versions take quadratic time, and it checks no deadline within one row.
    functions.addStrict("trim", "text: text | text text: text", ValueFunctions::trimText);
    functions.addStrict("replace", "text text text: text", ValueFunctions::replaceText);
    functions.addStrict(
        "array_to_string",
        "text_array text: text | int8_array text: text | oid_array text: text",
        call ->
            joinParts(
                call.getArray(0).stream().filter(Objects::nonNull).map(String::valueOf).toList(),
                call.getText(1)));
    functions.addStrict(
        "array_length array_upper",
        "text_array int: int | oid_array int: int | bool_array int: int",
        call ->
            call.getLong(1) != 1 || call.getArray(0).isEmpty() ? null : call.getArray(0).size());
  }

  /** SQLite gives NULL for a division by zero, and a floating-point number for an overflow. */
  private static long calculateInteger(long left, long right, String symbol) {
    if (right == 0 && (symbol.equals("/") || symbol.equals("%"))) {
      throw new ArithmeticException(DIVISION_BY_ZERO);
    }
    return switch (symbol) {
      case "+" -> Math.addExact(left, right);
      case "-" -> Math.subtractExact(left, right);
      case "*" -> Math.multiplyExact(left, right);
      case "/" -> Math.divideExact(left, right);
      default -> left % right;
    };
  }

  private static boolean matchPattern(FunctionCall call) {
    String text = call.getText(0);
    String symbol = call.getText(2);
    boolean ignoresCase = symbol.endsWith("*");
    return symbol.startsWith("~~")
        ? new LikePattern(call.getText(1), ignoresCase, false).matches(text)
        : BoundedRegex.compilePattern((ignoresCase ? "(?iu)" : "") + call.getText(1), text.length())
            .matcher(new TimedText(text, call.deadline()))
            .find();
  }

  /** Rewrites a {@code LIKE} pattern from another escape character, or none, to a backslash. */
  private static String replaceEscape(FunctionCall call) {
    String escape = call.getText(1);
    if (escape.length() > 1) {
      throw new IllegalArgumentException("ESCAPE must be one character or empty");
    }
    StringBuilder pattern = new StringBuilder();
    boolean isEscaped = false;
    String text = call.getText(0);
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      boolean isEscape = !isEscaped && escape.indexOf(character) == 0;
      if (!isEscape && !isEscaped && character == '\\') {
        pattern.append('\\');
      }
      pattern.append(isEscape ? '\\' : character);
      isEscaped = isEscape;
    }
    return pattern.toString();
  }

  private static @Nullable Boolean containsElement(FunctionCall call) {
    if (call.isNull(0)) {
      return null;
    }
    List<@Nullable Object> elements = call.getArray(0);
    if (!call.isNull(1) && elements.contains(call.getValue(1))) {
      return true;
    }
    boolean isUnknown = !elements.isEmpty() && (call.isNull(1) || elements.contains(null));
    return isUnknown ? null : false;
  }

  private static @Nullable Object getElement(FunctionCall call) {
    List<@Nullable Object> elements = call.getArray(0);
    long position = call.getLong(1);
    return position < 1 || position > elements.size() ? null : elements.get((int) position - 1);
  }

  /** A NULL array counts as empty, unless both are NULL. */
  private static @Nullable Object concatenateArrays(FunctionCall call) {
    if (call.isNull(0) || call.isNull(1)) {
      return call.arguments().get(call.isNull(0) ? 1 : 0);
    }
    List<@Nullable Object> elements = call.getArray(0);
    elements.addAll(call.getArray(1));
    return ArrayValues.writeJson(elements);
  }

  /** Takes a subquery's row count and its value. */
  private static @Nullable Object requireSingleValue(FunctionCall call) {
    if (call.getLong(0) > 1) {
      throw new IllegalArgumentException("a subquery in an expression has more than one row");
    }
    return call.arguments().get(1);
  }

  private static String listSeries(FunctionCall call) {
    if (Math.subtractExact(call.getLong(1), call.getLong(0)) >= MAX_SERIES_LENGTH) {
      throw new IllegalArgumentException(
          "generate_series takes two bounds, for at most " + MAX_SERIES_LENGTH + " values");
    }
    return ArrayValues.writeJson(
        LongStream.rangeClosed(call.getLong(0), call.getLong(1)).boxed().toList());
  }

  private static String getSubstring(FunctionCall call) {
    int[] codePoints = call.getText(0).codePoints().toArray();
    long startIndex = call.getLong(1) - 1;
    boolean hasLength = call.arguments().size() > 2;
    if (hasLength && call.getLong(2) < 0) {
      throw new IllegalArgumentException("the length of a substring is negative");
    }
    int offset = Math.clamp(startIndex, 0, codePoints.length);
    long endIndex = hasLength ? startIndex + call.getLong(2) : codePoints.length;
    return new String(codePoints, offset, Math.clamp(endIndex, offset, codePoints.length) - offset);
  }

  private static String trimText(FunctionCall call) {
    String characters = call.arguments().size() > 1 ? call.getText(1) : " ";
    int[] rest =
        call.getText(0)
            .codePoints()
            .dropWhile(codePoint -> characters.indexOf(codePoint) >= 0)
            .toArray();
    int length = rest.length;
    while (length > 0 && characters.indexOf(rest[length - 1]) >= 0) {
      length--;
    }
    return new String(rest, 0, length);
  }

  private static String replaceText(FunctionCall call) {
    return call.getText(1).isEmpty()
        ? call.getText(0)
        : joinParts(
            List.of(
                Pattern.compile(call.getText(1), Pattern.LITERAL)
                    .split(new TimedText(call.getText(0), call.deadline()), -1)),
            call.getText(2));
  }

  private static String joinParts(List<String> parts, String separator) {
    if ((parts.size() - 1L) * separator.length() > CatalogDatabase.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "the text would exceed " + CatalogDatabase.MAX_VALUE_BYTES + " bytes");
    }
    return String.join(separator, parts);
  }
}
