package org.peerquery.model;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Unicode normalization in linear time. {@link Normalizer} orders combining marks by insertion
 * sort, so this class sorts long runs of them first.
 */
public final class TextNormalizer {
  private static final int MAX_UNSORTED_RUN_LENGTH = 128;
  private static final int LOWEST_CLASS_MARK = 0x0334;
  private static final int HIGHEST_CLASS_MARK = 0x0345;

  private final StringBuilder output = new StringBuilder();

  /** The marks of the current run, by any mark of their combining class. */
  private final SortedMap<Integer, StringBuilder> marksByClass =
      new TreeMap<>(TextNormalizer::compareClasses);

  /** The buffer for each code point: {@code output} for a starter. */
  private final Map<Integer, StringBuilder> buffersByCodePoint = new HashMap<>();

  private boolean hasPendingMarks;

  private TextNormalizer() {}

  /** Returns the result of {@link Normalizer#normalize}. */
  public static String normalizeText(String text, Normalizer.Form form) {
    if (!hasLongRun(text)) {
      return Normalizer.normalize(text, form);
    }
    Normalizer.Form decomposedForm =
        switch (form) {
          case NFC, NFD -> Normalizer.Form.NFD;
          case NFKC, NFKD -> Normalizer.Form.NFKD;
        };
    TextNormalizer sorter = new TextNormalizer();
    text.codePoints()
        .flatMap(
            codePoint ->
                Normalizer.normalize(Character.toString(codePoint), decomposedForm).codePoints())
        .forEach(sorter::appendCodePoint);
    sorter.flushMarks();
    return Normalizer.normalize(sorter.output, form);
  }

  private static boolean hasLongRun(String text) {
    int runLength = 0;
    for (int index = 0; index < text.length() && runLength <= MAX_UNSORTED_RUN_LENGTH; ) {
      int codePoint = text.codePointAt(index);
      index += Character.charCount(codePoint);
      // The half-width voicing marks are modifier letters that decompose to combining marks.
      runLength =
          switch (Character.getType(codePoint)) {
            case Character.NON_SPACING_MARK,
                Character.COMBINING_SPACING_MARK,
                Character.MODIFIER_LETTER ->
                runLength + 1;
            default -> 0;
          };
    }
    return runLength > MAX_UNSORTED_RUN_LENGTH;
  }

  @SuppressWarnings("ReferenceEquality") // The buffers are compared by identity.
  private void appendCodePoint(int codePoint) {
    StringBuilder buffer = buffersByCodePoint.computeIfAbsent(codePoint, this::chooseBuffer);
    if (buffer != output) {
      hasPendingMarks = true;
    } else if (hasPendingMarks) {
      flushMarks();
    }
    buffer.appendCodePoint(codePoint);
  }

  private StringBuilder chooseBuffer(int codePoint) {
    return isReordered(HIGHEST_CLASS_MARK, codePoint) || isReordered(codePoint, LOWEST_CLASS_MARK)
        ? marksByClass.computeIfAbsent(codePoint, _ -> new StringBuilder())
        : output;
  }

  private void flushMarks() {
    for (StringBuilder marks : marksByClass.values()) {
      output.append(marks);
      marks.setLength(0);
    }
    hasPendingMarks = false;
  }

  /** The JDK does not expose combining classes, but its normalizer shows their order. */
  private static int compareClasses(int left, int right) {
    return Boolean.compare(isReordered(left, right), isReordered(right, left));
  }

  private static boolean isReordered(int first, int second) {
    return !Normalizer.isNormalized(
        Character.toString(first) + Character.toString(second), Normalizer.Form.NFD);
  }
}
