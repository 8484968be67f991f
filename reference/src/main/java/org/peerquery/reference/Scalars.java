package org.peerquery.reference;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Fraction;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.Arithmetic;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Value functions, comparison and {@code LIKE}, written for clarity and independently of the
 * versions that the planner and the peers use.
 */
final class Scalars {
  private static final int CAPITAL_I_WITH_DOT = 0x130;
  private static final int SMALL_DOTLESS_I = 0x131;

  private Scalars() {}

  /** Orders two values of one type, or two numbers. */
  static int compareValues(Object left, Object right) {
    return switch (left) {
      case String text -> Arrays.compare(toCodePoints(text), toCodePoints((String) right));
      case LocalDate date -> date.compareTo((LocalDate) right);
      case Boolean flag -> flag.compareTo((Boolean) right);
      default -> scaleNumerator(left, right).compareTo(scaleNumerator(right, left));
    };
  }

  /** Applies {@code function} to values, none of which is NULL or a key. Failure yields null. */
  static @Nullable Object applyFunction(ValueFunction function, List<Object> arguments) {
    Object first = arguments.getFirst();
    EvaluationMeter.getCurrent().chargeText(Values.sumLengths(arguments));
    return switch (function) {
      case ValueFunction.CodeList codeList -> translateCode(codeList, first);
      case ValueFunction.NullIf nullIf -> first.equals(nullIf.value()) ? null : first;
      case ValueFunction.FormatText format -> formatText(format.segments(), arguments);
      case ValueFunction.ParseText parse -> {
        List<String> parts = parseText(parse.segments(), (String) first);
        yield parts == null ? null : parts.get(parse.placeholderIndex());
      }
      // Every cast goes through the canonical spelling, so 2.5 is no integer and '02' no number.
      case ValueFunction.Cast cast ->
          first instanceof Fraction
              ? null
              : Values.parseCanonical(cast.to(), Values.formatValue(first));
      case Arithmetic arithmetic -> calculateNumber(arithmetic, first);
      case ValueFunction.PeriodFunction period -> Periods.applyFunction(period, arguments);
      case OneWay oneWay -> transformText(oneWay, Values.formatValue(first), arguments);
    };
  }

  private static @Nullable Object translateCode(ValueFunction.CodeList codeList, Object value) {
    for (ValueFunction.Code code : codeList.codes()) {
      if (code.input().equals(value)) {
        return code.output();
      }
    }
    return codeList.otherwise();
  }

  private static @Nullable String formatText(List<String> segments, List<Object> arguments) {
    StringBuilder text = new StringBuilder(segments.getFirst());
    for (int index = 0; index < arguments.size(); index++) {
      text.append((String) arguments.get(index)).append(segments.get(index + 1));
    }
    return parseText(segments, text.toString()) == null ? null : text.toString();
  }

  /**
   * Returns the text of each placeholder, or null unless {@code text} matches in exactly one way.
   */
  private static @Nullable List<String> parseText(List<String> segments, String text) {
    List<List<String>> matches = listMatches(segments, text);
    return matches.size() == 1 ? matches.getFirst() : null;
  }

  /** Lists the ways in which {@code text} matches, and stops once it has two. */
  private static List<List<String>> listMatches(List<String> segments, String text) {
    if (segments.size() == 1) {
      return text.equals(segments.getFirst()) ? List.of(List.of()) : List.of();
    }
    List<List<String>> matches = new ArrayList<>();
    if (text.startsWith(segments.getFirst())) {
      int start = segments.getFirst().length();
      for (int end = start; end <= text.length() && matches.size() < 2; end++) {
        if (text.startsWith(segments.get(1), end)) {
          for (List<String> rest :
              listMatches(segments.subList(1, segments.size()), text.substring(end))) {
            matches.add(
                Stream.concat(Stream.of(text.substring(start, end)), rest.stream()).toList());
          }
        }
      }
    }
    return matches;
  }

  private static @Nullable Object calculateNumber(Arithmetic arithmetic, Object value) {
    Object left = arithmetic.operandFirst() ? arithmetic.operand() : value;
    Object right = arithmetic.operandFirst() ? value : arithmetic.operand();
    BigDecimal denominator = Fraction.getDenominator(left).multiply(Fraction.getDenominator(right));
    BigDecimal leftNumerator = scaleNumerator(left, right);
    BigDecimal rightNumerator = scaleNumerator(right, left);
    Object result =
        switch (arithmetic.operator()) {
          case ADD -> Fraction.divideExactly(leftNumerator.add(rightNumerator), denominator);
          case SUBTRACT ->
              Fraction.divideExactly(leftNumerator.subtract(rightNumerator), denominator);
          case MULTIPLY ->
              Fraction.divideExactly(leftNumerator.multiply(rightNumerator), denominator.pow(2));
          case DIVIDE -> Fraction.divideExactly(leftNumerator, rightNumerator);
        };
    return arithmetic.resultType() == ValueType.DECIMAL || result instanceof Long ? result : null;
  }

  /** Returns the numerator of {@code number} over the product of both denominators. */
  private static BigDecimal scaleNumerator(Object number, Object other) {
    return Fraction.getNumerator(number).multiply(Fraction.getDenominator(other));
  }

  private static @Nullable Object transformText(
      OneWay function, String text, List<Object> arguments) {
    return switch (function) {
      case CONCAT ->
          Values.normalizeText(
              arguments.stream().map(String.class::cast).collect(Collectors.joining()));
      case YEAR -> Long.valueOf(splitText(text, "-").getFirst());
      case PERIOD_YEAR -> Periods.findYear(text);
      case LOWER -> Values.normalizeText(text.toLowerCase(Locale.ROOT));
      case UPPER -> Values.normalizeText(text.toUpperCase(Locale.ROOT));
      case TRIM -> text.replaceAll("\\A +| +\\z", "");
      case SUBSTR ->
          takeSubstring(
              text, (Long) arguments.get(1), arguments.size() > 2 ? (Long) arguments.get(2) : null);
      case SPLIT_PART -> {
        List<String> parts = splitText(text, (String) arguments.get(1));
        long position = (Long) arguments.get(2);
        yield position >= 1 && position <= parts.size() ? parts.get((int) position - 1) : null;
      }
      case REPLACE ->
          joinParts(
              splitText(text, (String) arguments.get(1)),
              (String) arguments.get(2),
              Math.max(Values.MAX_REPLACED_LENGTH, text.length()));
    };
  }

  /** Returns null for a result of more than {@code maxLength} characters. */
  private static @Nullable String joinParts(List<String> parts, String separator, int maxLength) {
    long length = Values.sumLengths(parts) + (parts.size() - 1L) * separator.length();
    if (length > maxLength) {
      return null;
    }
    EvaluationMeter.getCurrent().chargeText(length);
    return Values.normalizeText(String.join(separator, parts));
  }

  /** Keeps the positions from {@code start} to {@code start + length - 1} that the text has. */
  private static @Nullable String takeSubstring(String text, long start, @Nullable Long length) {
    if (length != null && length < 0) {
      return null;
    }
    int[] characters = toCodePoints(text);
    StringBuilder kept = new StringBuilder();
    for (int position = 1; position <= characters.length; position++) {
      if (position >= start && (length == null || position - length < start)) {
        kept.appendCodePoint(characters[position - 1]);
      }
    }
    return kept.toString();
  }

  private static List<String> splitText(String text, String separator) {
    return separator.isEmpty() ? List.of(text) : List.of(text.split(Pattern.quote(separator), -1));
  }

  /** Tests {@code text} against a pattern of {@code %}, {@code _} and backslash escapes. */
  static boolean matchLike(String text, String pattern, boolean ignoreCase) {
    int[] characters = toCodePoints(text);
    int[] symbols = toCodePoints(pattern);
    // The lengths of the prefixes of the text that match the symbols read so far.
    BitSet lengths = new BitSet();
    lengths.set(0);
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    for (int index = 0; index < symbols.length && !lengths.isEmpty(); index++) {
      boolean escaped = symbols[index] == '\\';
      if (escaped) {
        index++;
      }
      int symbol = symbols[index];
      meter.chargeSteps(characters.length);
      BitSet nextLengths = new BitSet();
      if (!escaped && symbol == '%') {
        nextLengths.set(lengths.nextSetBit(0), characters.length + 1);
      } else {
        for (int length = 0; length < characters.length; length++) {
          boolean matches =
              (!escaped && symbol == '_')
                  || symbol == characters[length]
                  || (ignoreCase && foldCase(symbol) == foldCase(characters[length]));
          nextLengths.set(length + 1, lengths.get(length) && matches);
        }
      }
      lengths = nextLengths;
    }
    return lengths.get(characters.length);
  }

  /** Simple case folding, which leaves the two Turkish letters alone. */
  private static int foldCase(int codePoint) {
    return codePoint == CAPITAL_I_WITH_DOT || codePoint == SMALL_DOTLESS_I
        ? codePoint
        : Character.toLowerCase(Character.toUpperCase(codePoint));
  }

  private static int[] toCodePoints(String text) {
    return text.codePoints().toArray();
  }
}
