package org.peerquery.logic;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.CaseConverter;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.ValueFunction.OneWay;
import org.peerquery.model.Values;

/** Evaluates the irreversible functions. */
final class OneWayFunctions {
  private OneWayFunctions() {}

  static @Nullable Object applyFunction(OneWay function, List<Object> arguments) {
    String text = Values.formatValue(arguments.getFirst());
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    meter.chargeText(function == OneWay.CONCAT ? Values.sumLengths(arguments) : text.length());
    return switch (function) {
      case CONCAT ->
          Values.normalizeText(
              arguments.stream().map(Values::formatValue).collect(Collectors.joining()));
      case LOWER -> CaseConverter.toLowerCase(text);
      case UPPER -> CaseConverter.toUpperCase(text);
      case YEAR ->
          arguments.getFirst() instanceof LocalDate date ? Long.valueOf(date.getYear()) : null;
      case PERIOD_YEAR -> PeriodFunctions.findYear(text);
      case TRIM -> trimSpaces(text);
      case SUBSTR -> extractSubstring(text, arguments);
      case SPLIT_PART ->
          arguments.get(1) instanceof String delimiter && arguments.get(2) instanceof Long number
              ? extractPart(text, delimiter, number)
              : null;
      case REPLACE ->
          arguments.get(1) instanceof String target
                  && arguments.get(2) instanceof String replacement
              ? replaceAll(text, target, replacement, meter)
              : null;
    };
  }

  private static String trimSpaces(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && text.charAt(start) == ' ') {
      start++;
    }
    while (start < end && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(start, end);
  }

  private static @Nullable String extractSubstring(String text, List<Object> arguments) {
    if (!(arguments.get(1) instanceof Long position)) {
      return null;
    }
    int codePointCount = text.codePointCount(0, text.length());
    long start = Math.clamp(position, Integer.MIN_VALUE, Integer.MAX_VALUE) - 1L;
    long end = codePointCount;
    if (arguments.size() > 2) {
      if (!(arguments.get(2) instanceof Long length) || length < 0) {
        return null;
      }
      end = start + Math.min(length, Long.MAX_VALUE / 2);
    }
    return text.substring(
        text.offsetByCodePoints(0, Math.clamp(start, 0, codePointCount)),
        text.offsetByCodePoints(0, Math.clamp(end, 0, codePointCount)));
  }

  private static @Nullable String extractPart(String text, String delimiter, long number) {
    if (number < 1 || delimiter.isEmpty()) {
      return number == 1 ? text : null;
    }
    int start = 0;
    for (long skipped = 1; skipped < number; skipped++) {
      int found = TextSearch.findFirstIndex(text, delimiter, start);
      if (found < 0) {
        return null;
      }
      start = found + delimiter.length();
    }
    int end = TextSearch.findFirstIndex(text, delimiter, start);
    return text.substring(start, end < 0 ? text.length() : end);
  }

  private static @Nullable String replaceAll(
      String text, String target, String replacement, EvaluationMeter meter) {
    if (target.isEmpty()) {
      return text;
    }
    long length = text.length();
    for (int found = TextSearch.findFirstIndex(text, target, 0);
        found >= 0;
        found = TextSearch.findFirstIndex(text, target, found + target.length())) {
      length += replacement.length() - target.length();
    }
    if (length > Math.max(Values.MAX_REPLACED_LENGTH, text.length())) {
      return null;
    }
    meter.chargeText(length);
    StringBuilder result = new StringBuilder((int) length);
    int start = 0;
    for (int found = TextSearch.findFirstIndex(text, target, 0);
        found >= 0;
        found = TextSearch.findFirstIndex(text, target, start)) {
      result.append(text, start, found).append(replacement);
      start = found + target.length();
    }
    return Values.normalizeText(result.append(text, start, text.length()).toString());
  }
}
