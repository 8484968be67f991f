package org.peerquery.logic;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueFunction;
import org.peerquery.model.ValueFunction.FormatText;
import org.peerquery.model.ValueFunction.ParseText;

/** Replaces one prefix and suffix with another. Templates with one placeholder compose into it. */
public record Affix(String oldPrefix, String oldSuffix, String newPrefix, String newSuffix) {
  /** Returns null unless {@code function} is a template with one placeholder. */
  public static @Nullable Affix ofTemplate(ValueFunction function) {
    if (function instanceof FormatText(List<String> segments) && segments.size() == 2) {
      return new Affix("", "", segments.getFirst(), segments.getLast());
    }
    if (function instanceof ParseText(List<String> segments, int _) && segments.size() == 2) {
      return new Affix(segments.getFirst(), segments.getLast(), "", "");
    }
    return null;
  }

  public List<String> getOldSegments() {
    return List.of(oldPrefix, oldSuffix);
  }

  public List<String> getNewSegments() {
    return List.of(newPrefix, newSuffix);
  }

  public boolean isIdentity() {
    return oldPrefix.equals(newPrefix) && oldSuffix.equals(newSuffix);
  }

  /**
   * Returns this replacement followed by {@code next}. Requires that the templates between them are
   * not disjoint, so that on each side one text extends the other.
   */
  public Affix composeWith(Affix next) {
    int prefixOverlap = Math.min(newPrefix.length(), next.oldPrefix.length());
    int suffixOverlap = Math.min(newSuffix.length(), next.oldSuffix.length());
    return new Affix(
        oldPrefix + next.oldPrefix.substring(prefixOverlap),
        next.oldSuffix.substring(0, next.oldSuffix.length() - suffixOverlap) + oldSuffix,
        next.newPrefix + newPrefix.substring(prefixOverlap),
        newSuffix.substring(0, newSuffix.length() - suffixOverlap) + next.newSuffix);
  }

  /**
   * Returns whether {@link #composeWith} is defined on all the texts on which the two steps are. It
   * is not if a short placeholder lets the prefix that {@code next} removes extend into the suffix
   * that this one adds, or the reverse: removing the prefix "a" after adding the suffix "ab" maps
   * the empty text to "b".
   */
  public boolean composesExactlyWith(Affix next) {
    Affix middle =
        new Affix("", "", newPrefix, newSuffix)
            .composeWith(new Affix(next.oldPrefix, next.oldSuffix, "", ""));
    return !canOverlap(middle.oldPrefix, middle.newSuffix)
        && !canOverlap(middle.newPrefix, middle.oldSuffix);
  }

  /** Returns whether a non-empty suffix of {@code left} is a prefix of {@code right}. */
  private static boolean canOverlap(String left, String right) {
    for (int length = Math.min(left.length(), right.length()); length > 0; length--) {
      if (left.regionMatches(left.length() - length, right, 0, length)) {
        return true;
      }
    }
    return false;
  }
}
