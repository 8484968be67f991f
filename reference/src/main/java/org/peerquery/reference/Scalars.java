package org.peerquery.reference;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.CaseConverter;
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

  /** The memory of a list entry, and of one with a string object, in characters. */
  private static final int EMPTY_PART_SIZE = 3;

  private static final int PART_SIZE = 24;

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
    String normalized = Values.normalizeText(text.toString());
    return arguments.size() == 1 || arguments.equals(parseText(segments, normalized))
        ? normalized
        : null;
  }

  /**
   * Returns the text of each placeholder, or null unless {@code text} matches in exactly one way.
   */
  private static @Nullable List<String> parseText(List<String> segments, String text) {
    if (!text.startsWith(segments.getFirst()) || !text.endsWith(segments.getLast())) {
      return null;
    }
    List<PrefixMatch> matches = List.of(new PrefixMatch(null, 0, segments.getFirst().length()));
    for (String separator : segments.subList(1, segments.size() - 1)) {
      // Whatever continues a longer prefix continues a shorter one, so two show any ambiguity.
      matches =
          matches.stream()
              .flatMap(match -> extendMatch(match, text, separator))
              .sorted(Comparator.comparingInt(PrefixMatch::segmentEnd))
              .limit(2)
              .toList();
    }
    int end = text.length() - segments.getLast().length();
    matches = matches.stream().filter(match -> match.segmentEnd() <= end).toList();
    if (matches.size() != 1) {
      return null;
    }
    List<String> parts = new ArrayList<>();
    int partEnd = end;
    for (PrefixMatch match = matches.getFirst(); match != null; match = match.previous()) {
      parts.add(text.substring(match.segmentEnd(), partEnd));
      partEnd = match.segmentStart();
    }
    return parts.reversed();
  }

  /** A way in which a template's first segments match, with the position of the last of them. */
  private record PrefixMatch(@Nullable PrefixMatch previous, int segmentStart, int segmentEnd) {}

  /** Extends {@code match} to each of the next two occurrences of {@code separator}. */
  private static Stream<PrefixMatch> extendMatch(PrefixMatch match, String text, String separator) {
    int first = findSeparator(text, separator, match.segmentEnd());
    return Stream.of(first, first < 0 ? -1 : findSeparator(text, separator, first + 1))
        .filter(index -> index >= 0)
        .map(index -> new PrefixMatch(match, index, index + separator.length()));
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
      case LOWER -> CaseConverter.toLowerCase(text);
      case UPPER -> CaseConverter.toUpperCase(text);
      case TRIM -> text.replaceAll("\\A +|(?<! ) ++\\z", "");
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
    List<String> parts = new ArrayList<>();
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    long size = text.length();
    int start = 0;
    for (int end = separator.isEmpty() ? -1 : findSeparator(text, separator, 0);
        end >= 0;
        end = findSeparator(text, separator, start)) {
      size += end == start ? EMPTY_PART_SIZE : PART_SIZE;
      meter.reserveText(size);
      parts.add(text.substring(start, end));
      start = end + separator.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  /** Returns the first index of {@code separator} from {@code start} on, or -1. */
  private static int findSeparator(String text, String separator, int start) {
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    long stepCount = 0;
    for (int index = start; index + separator.length() <= text.length(); index++) {
      int length = 0;
      while (length < separator.length()
          && text.charAt(index + length) == separator.charAt(length)) {
        length++;
      }
      if (length == separator.length()) {
        return index;
      }
      stepCount += length + 1;
      if (stepCount >= EvaluationMeter.MIN_CHARGED_STEPS) {
        meter.chargeSteps(stepCount);
        stepCount = 0;
      }
    }
    return -1;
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
