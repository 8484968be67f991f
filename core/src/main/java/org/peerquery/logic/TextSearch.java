package org.peerquery.logic;

import org.peerquery.model.EvaluationMeter;

/**
 * Searches for substrings as {@link String} does, but charges the {@link EvaluationMeter}: a search
 * can take the product of both lengths.
 */
final class TextSearch {
  /** The search for a target of up to this length is linear enough to need no charge. */
  private static final int MAX_PREFIX_LENGTH = 32;

  private TextSearch() {}

  /** See {@link String#indexOf(String, int)}. */
  static int findFirstIndex(String text, String target, int fromIndex) {
    return target.length() <= MAX_PREFIX_LENGTH
        ? text.indexOf(target, fromIndex)
        : findLongTarget(text, target, fromIndex, 1);
  }

  /** See {@link String#lastIndexOf(String, int)}. */
  static int findLastIndex(String text, String target, int fromIndex) {
    return target.length() <= MAX_PREFIX_LENGTH
        ? text.lastIndexOf(target, fromIndex)
        : findLongTarget(text, target, fromIndex, -1);
  }

  private static int findLongTarget(String text, String target, int fromIndex, int direction) {
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    String prefix = target.substring(0, MAX_PREFIX_LENGTH);
    for (int index = fromIndex; ; index += direction) {
      index = direction > 0 ? text.indexOf(prefix, index) : text.lastIndexOf(prefix, index);
      if (index < 0 || text.startsWith(target, index)) {
        return index;
      }
      meter.chargeSteps(Math.max(target.length(), EvaluationMeter.MIN_CHARGED_STEPS));
    }
  }
}
