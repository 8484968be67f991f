package org.peerquery.logic;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the domain of a text that matches a template and the domains of its parts. Each
 * result is a superset.
 */
final class TemplateDomains {
  /** The most combinations of several parts' values that are enumerated. */
  private static final int MAX_COMBINATION_COUNT = 256;

  private TemplateDomains() {}

  /** Returns the domain of one part of the texts in {@code domain}. */
  static Domain findPartDomain(List<String> segments, int partIndex, Domain domain) {
    List<Interval> intervals = new ArrayList<>();
    for (Interval interval : domain.intervals()) {
      if (interval.isPoint() && interval.low() instanceof String text) {
        if (TemplateComposition.canBeComposed(segments, text, false)) {
          return Domain.VALUES;
        }
        List<String> parts = Templates.parseText(segments, text);
        if (parts != null) {
          intervals.add(Interval.ofPoint(parts.get(partIndex)));
        }
      } else {
        String prefix = Prefixes.findPrefix(interval);
        if (prefix != null && TemplateComposition.canBeComposed(segments, prefix, false)) {
          return Domain.VALUES;
        }
        if (prefix != null && Templates.areDisjoint(segments, List.of(prefix, ""))) {
          continue;
        }
        Part part = prefix == null ? null : findPart(segments, partIndex, prefix, false);
        intervals.add(
            part == null
                ? Interval.ALL
                : part.isComplete()
                    ? Interval.ofPoint(part.text())
                    : Prefixes.toInterval(part.text()));
      }
    }
    Domain result = Domain.ofIntervals(intervals);
    for (LikePattern pattern : domain.listRequiredLikes()) {
      String lastPart = partIndex == segments.size() - 2 ? findLastPart(segments, pattern) : null;
      if (lastPart != null) {
        result = result.intersectDomain(Domain.ofPoints(List.of(lastPart)));
      }
      Part part = findPart(segments, partIndex, pattern.getPrefix(), pattern.ignoreCase());
      if (part != null
          && !TemplateComposition.canBeComposed(
              segments, pattern.getPrefix(), pattern.ignoreCase())) {
        String partPattern = LikePattern.escapeText(part.text()) + (part.isComplete() ? "" : "%");
        result =
            result.intersectDomain(
                Domain.ofPattern(new LikePattern(partPattern, pattern.ignoreCase(), false)));
      }
    }
    return result;
  }

  /**
   * Returns the last of several parts if the end of {@code pattern} fixes it, as {@code %.1790}
   * does, or null. A text matches its template in one way only, so the last separator is at its
   * rightmost occurrence.
   */
  private static @Nullable String findLastPart(List<String> segments, LikePattern pattern) {
    String suffix = pattern.listLiterals().getLast();
    if (segments.size() < 3 || pattern.ignoreCase() || !suffix.endsWith(segments.getLast())) {
      return null;
    }
    String separator = segments.get(segments.size() - 2);
    int end = suffix.length() - segments.getLast().length();
    int start = TextSearch.findLastIndex(suffix, separator, end - separator.length());
    return start < 0 ? null : suffix.substring(start + separator.length(), end);
  }

  /** A part of a text, or the start of that part. */
  private record Part(String text, boolean isComplete) {}

  /**
   * Returns what {@code prefix} fixes of a part, or null if nothing. A text matches its template in
   * one way only, so each separator is at its leftmost occurrence.
   */
  private static @Nullable Part findPart(
      List<String> segments, int partIndex, String prefix, boolean ignoreCase) {
    int start = segments.getFirst().length();
    for (int index = 0; start <= prefix.length(); index++) {
      String separator = segments.get(index + 1);
      if (ignoreCase && !separator.chars().allMatch(TemplateDomains::isCaseless)) {
        return null;
      }
      boolean isLastPart = index == segments.size() - 2;
      int end = isLastPart ? -1 : prefix.indexOf(separator, start);
      if (end < 0) {
        end = findSeparatorStart(prefix, start, separator);
        return index == partIndex && end > start
            ? new Part(prefix.substring(start, end), false)
            : null;
      }
      if (index == partIndex) {
        return new Part(prefix.substring(start, end), true);
      }
      start = end + separator.length();
    }
    return null;
  }

  private static boolean isCaseless(int character) {
    return character < 0x80 && !Character.isLetter(character);
  }

  /**
   * Returns the first index at which the rest of {@code prefix} can be a start of {@code
   * separator}.
   */
  private static int findSeparatorStart(String prefix, int start, String separator) {
    int end = Math.max(start, prefix.length() - separator.length());
    while (!prefix.regionMatches(end, separator, 0, prefix.length() - end)) {
      end++;
    }
    return end;
  }

  /** Returns the domain of the texts whose parts lie in {@code parts}, where null allows any. */
  static Domain findTextDomain(List<String> segments, @Nullable Domain[] parts) {
    List<String> heads = List.of(segments.getFirst());
    for (int index = 0; index < parts.length; index++) {
      Domain part = parts[index];
      List<Object> points = part == null ? null : part.getPoints();
      if (points == null
          || !fitsGrowthLimit(heads, segments.get(index + 1), points.size())
          || (heads.size() > 1 && (long) heads.size() * points.size() > MAX_COMBINATION_COUNT)) {
        List<Interval> prefixes = new ArrayList<>(heads.size());
        for (String head : heads) {
          prefixes.add(head.isEmpty() ? Interval.ALL : Prefixes.toInterval(head));
        }
        return new Domain(
            false, Domain.ofIntervals(prefixes).intervals(), listPatterns(segments, parts));
      }
      List<String> extended = new ArrayList<>(heads.size() * points.size());
      for (String head : heads) {
        for (Object point : points) {
          if (point instanceof String text) {
            extended.add(head.concat(text).concat(segments.get(index + 1)));
          }
        }
      }
      heads = extended;
    }
    return Domain.ofPoints(heads);
  }

  private static boolean fitsGrowthLimit(List<String> heads, String separator, int pointCount) {
    return heads.stream()
        .allMatch(
            head -> Templates.fitsGrowthLimit(List.of(head, separator), heads.size() * pointCount));
  }

  /**
   * Returns the template filled with a pattern for each part, unless all of those are wildcards.
   */
  private static List<TextPattern> listPatterns(List<String> segments, @Nullable Domain[] parts) {
    StringBuilder text = new StringBuilder(LikePattern.escapeText(segments.getFirst()));
    boolean ignoreCase = false;
    boolean isRestricted = false;
    for (int index = 0; index < parts.length; index++) {
      Domain part = parts[index];
      LikePattern pattern = part == null ? null : findPattern(part);
      isRestricted |= pattern != null;
      ignoreCase |= pattern != null && pattern.ignoreCase();
      text.append(pattern == null ? "%" : pattern.pattern())
          .append(LikePattern.escapeText(segments.get(index + 1)));
    }
    return isRestricted ? List.of(new LikePattern(text.toString(), ignoreCase, false)) : List.of();
  }

  /** Returns a pattern that all of {@code domain} matches, or null. */
  private static @Nullable LikePattern findPattern(Domain domain) {
    Interval interval =
        domain.intervals().size() == 1 ? domain.intervals().getFirst() : Interval.ALL;
    if (interval.isPoint() && interval.low() instanceof String text) {
      return new LikePattern(LikePattern.escapeText(text), false, false);
    }
    for (LikePattern pattern : domain.listRequiredLikes()) {
      // A final backslash is a literal, but would escape the text that is appended to it.
      if (!pattern.pattern().endsWith("\\")) {
        return pattern;
      }
    }
    String prefix = Prefixes.findPrefix(interval);
    return prefix == null
        ? null
        : new LikePattern(LikePattern.escapeText(prefix) + "%", false, false);
  }
}
