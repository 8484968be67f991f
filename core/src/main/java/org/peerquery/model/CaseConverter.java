package org.peerquery.model;

import java.util.Locale;
import java.util.function.UnaryOperator;

/** Unicode case conversion in linear time. The results are in NFC. */
public final class CaseConverter {
  private static final int CASE_CHUNK_LENGTH = 1024;

  /** The lower case of a sigma depends on the letters around it. */
  private static final int CASE_CONTEXT_LENGTH = 64;

  private CaseConverter() {}

  public static String toLowerCase(String text) {
    return convertCase(text, part -> part.toLowerCase(Locale.ROOT));
  }

  public static String toUpperCase(String text) {
    return convertCase(text, part -> part.toUpperCase(Locale.ROOT));
  }

  /**
   * Converts a long text in chunks, because the JDK copies its whole result for each letter that
   * expands, such as ß.
   */
  private static String convertCase(String text, UnaryOperator<String> converter) {
    if (text.length() <= CASE_CHUNK_LENGTH) {
      return Values.normalizeText(converter.apply(text));
    }
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    StringBuilder result = new StringBuilder(text.length());
    for (int start = 0; start < text.length(); start += CASE_CHUNK_LENGTH) {
      int end = Math.min(text.length(), start + CASE_CHUNK_LENGTH);
      String before = text.substring(Math.max(0, start - CASE_CONTEXT_LENGTH), start);
      String after = text.substring(end, Math.min(text.length(), end + CASE_CONTEXT_LENGTH));
      String converted = converter.apply(before + text.substring(start, end) + after);
      meter.chargeSteps(EvaluationMeter.STEPS_PER_CONVERSION * converted.length());
      meter.reserveText((long) result.length() + converted.length());
      result.append(
          converted,
          converter.apply(before).length(),
          converted.length() - converter.apply(after).length());
    }
    return Values.normalizeText(result.toString());
  }
}
