package org.peerquery.logic;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Values;

/**
 * The operands of {@code ||}. Unlike the parts of a template, an argument can contain a separator.
 *
 * @param segments the literal text around {@code arguments}, one more than there are of those
 */
record Concatenation(List<String> segments, List<Term> arguments) {
  /** Bounds the size of a preimage to a multiple of its domain's. */
  private static final int MAX_SEPARATOR_COUNT = 6;

  static Concatenation splitCall(Term.Call call) {
    List<String> segments = new ArrayList<>(List.of(""));
    List<Term> arguments = new ArrayList<>();
    for (Term part : call.arguments()) {
      if (part instanceof Term.Constant(String text)) {
        segments.add(Values.normalizeText(segments.removeLast() + text));
      } else {
        arguments.add(part);
        segments.add("");
      }
    }
    return new Concatenation(segments, arguments);
  }

  /**
   * Returns a superset of the values of the argument at {@code argumentIndex} for which the result
   * is one of {@code points}. Returns null if that is unknown, or if a point has too many splits.
   */
  @Nullable Domain findArgumentDomain(int argumentIndex, List<Object> points) {
    // A single argument can have any type, and NFC can merge a literal with an argument.
    if (arguments.size() < 2 || TemplateComposition.canCompose(segments)) {
      return null;
    }
    List<String> values = new ArrayList<>();
    for (Object point : points) {
      if (!(point instanceof String text)) {
        return null;
      }
      List<Integer> before = findSegmentIndexes(text, argumentIndex);
      List<Integer> after = findSegmentIndexes(text, argumentIndex + 1);
      if (before == null || after == null) {
        return null;
      }
      for (int segmentStart : before) {
        int start = segmentStart + segments.get(argumentIndex).length();
        for (int end : after) {
          if (start <= end) {
            values.add(text.substring(start, end));
          }
        }
      }
    }
    return Domain.ofPoints(values);
  }

  /** Returns the indexes in {@code text} at which a segment can start, or null if too many. */
  private @Nullable List<Integer> findSegmentIndexes(String text, int segmentIndex) {
    String segment = segments.get(segmentIndex);
    if (segmentIndex == 0 || segmentIndex == arguments.size()) {
      int index = segmentIndex == 0 ? 0 : text.length() - segment.length();
      return text.startsWith(segment, index) ? List.of(index) : List.of();
    }
    if (segment.isEmpty()) {
      return null;
    }
    List<Integer> indexes = new ArrayList<>(2);
    for (int index = text.indexOf(segment); index >= 0; index = text.indexOf(segment, index + 1)) {
      if (indexes.size() == MAX_SEPARATOR_COUNT) {
        return null;
      }
      indexes.add(index);
    }
    return indexes;
  }
}
