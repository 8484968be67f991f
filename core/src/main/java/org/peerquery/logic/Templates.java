package org.peerquery.logic;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Values;

/** Text templates, given as the literal segments around their placeholders. */
public final class Templates {
  /** About the size of the objects that hold one listed value. */
  private static final int GROWTH_PER_VALUE = 128;

  private static final int GROWTH_PER_LIST = 1 << 16;

  private Templates() {}

  /**
   * Returns how many characters a function may add to a list of {@code valueCount} values that it
   * converts ahead of the rows. Otherwise a long constant takes memory once for each value.
   */
  public static long computeGrowthLimit(int valueCount) {
    return GROWTH_PER_LIST + (long) GROWTH_PER_VALUE * valueCount;
  }

  /** Returns whether {@code textCount} filled templates stay within {@link #computeGrowthLimit}. */
  static boolean fitsGrowthLimit(List<String> segments, int textCount) {
    return Values.sumLengths(segments) * (textCount - 1) <= computeGrowthLimit(textCount);
  }

  /**
   * Returns the text of each placeholder, or null unless {@code text} matches in exactly one way.
   */
  public static @Nullable List<String> parseText(List<String> segments, String text) {
    int last = segments.size() - 1;
    int start = segments.getFirst().length();
    int end = text.length() - segments.getLast().length();
    if (last == 0
        || start > end
        || !text.startsWith(segments.getFirst())
        || !text.endsWith(segments.getLast())) {
      return null;
    }
    // Every match lies between the leftmost and the rightmost, so it is unique if those agree.
    int[] rightmost = new int[last + 1];
    rightmost[last] = end;
    for (int index = last - 1; index > 0; index--) {
      String segment = segments.get(index);
      rightmost[index] =
          TextSearch.findLastIndex(text, segment, rightmost[index + 1] - segment.length());
      if (rightmost[index] < start) {
        return null;
      }
    }
    List<String> parts = new ArrayList<>(last);
    for (int index = 1; index <= last; index++) {
      if (index < last
          && TextSearch.findFirstIndex(text, segments.get(index), start) != rightmost[index]) {
        return null;
      }
      parts.add(text.substring(start, rightmost[index]));
      start = rightmost[index] + segments.get(index).length();
    }
    return parts;
  }

  /** Returns one element of {@link #parseText}. */
  static @Nullable String parsePart(List<String> segments, String text, int partIndex) {
    if (segments.size() != 3) {
      List<String> parts = parseText(segments, text);
      return parts == null ? null : parts.get(partIndex);
    }
    // Names have two parts, and a peer converts several of them for each row of each goal.
    String head = segments.get(0);
    String separator = segments.get(1);
    String tail = segments.get(2);
    int end = text.length() - tail.length();
    int index = findOnlySeparator(text, head.length(), end, separator);
    if (index < 0 || !text.startsWith(head) || !text.endsWith(tail)) {
      return null;
    }
    return partIndex == 0
        ? text.substring(head.length(), index)
        : text.substring(index + separator.length(), end);
  }

  /** Returns the index of {@code separator} if it occurs once between the bounds, and else -1. */
  private static int findOnlySeparator(String text, int start, int end, String separator) {
    int index = TextSearch.findFirstIndex(text, separator, start);
    return index == TextSearch.findLastIndex(text, separator, end - separator.length())
            && start <= end
        ? index
        : -1;
  }

  /**
   * Returns the filled template in NFC. With several placeholders, returns null unless that text
   * can be parsed into {@code parts} in exactly one way.
   */
  public static @Nullable String formatText(List<String> segments, List<?> parts) {
    long length = Values.sumLengths(segments) + Values.sumLengths(parts);
    EvaluationMeter.getCurrent().chargeText(length);
    StringBuilder builder = new StringBuilder((int) length).append(segments.get(0));
    boolean canCompose = false;
    for (int index = 0; index < parts.size(); index++) {
      String part = Values.formatValue(parts.get(index));
      String segment = segments.get(index + 1);
      canCompose |=
          TemplateComposition.canComposeAtStart(part)
              || TemplateComposition.canComposeAtStart(segment);
      builder.append(part).append(segment);
    }
    String text = builder.toString();
    String normalized = canCompose ? Values.normalizeText(text) : text;
    if (!normalized.equals(text)) {
      return parts.size() == 1 ? normalized : null;
    }
    if (parts.size() == 2) {
      int end = text.length() - segments.get(2).length();
      return findOnlySeparator(text, segments.get(0).length(), end, segments.get(1)) < 0
          ? null
          : text;
    }
    return parts.size() < 2 || parseText(segments, text) != null ? text : null;
  }

  /** Returns whether the literal prefixes or suffixes rule out any text that matches both. */
  public static boolean areDisjoint(List<String> left, List<String> right) {
    return !(left.getFirst().startsWith(right.getFirst())
            || right.getFirst().startsWith(left.getFirst()))
        || !(left.getLast().endsWith(right.getLast()) || right.getLast().endsWith(left.getLast()));
  }
}
