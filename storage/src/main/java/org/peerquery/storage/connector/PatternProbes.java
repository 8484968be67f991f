package org.peerquery.storage.connector;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Prefixes;
import org.peerquery.model.Values;

/** Derives conditions that an engine can test from the patterns of a domain. Each is a superset. */
public final class PatternProbes {
  private static final int MAX_CASE_VARIANTS = 16;
  private static final int MAX_PATTERN_LENGTH = 64;

  /** The ASCII characters that a stored character outside ASCII can normalize or fold to. */
  private static final String AMBIGUOUS_CHARACTERS = Spellings.AMBIGUOUS_ASCII + "kSs";

  /**
   * The syntax of a server's {@code LIKE}, and the substitutes for codes that it cannot convert.
   */
  private static final String SERVER_SPECIAL_CHARACTERS = "%_\\?\uFFFD";

  /** Initialized by the first {@code ILIKE}. */
  private static final class CaseVariants {
    /** No character above the supplementary multilingual plane has a case. */
    private static final int CODE_POINT_LIMIT = 0x20000;

    /** The other NFC characters that fold to a code point. */
    static final Map<Integer, List<String>> BY_FOLDED = new HashMap<>();

    static {
      for (int codePoint = 0; codePoint < CODE_POINT_LIMIT; codePoint++) {
        int folded = LikePattern.foldCase(codePoint);
        if (folded != codePoint) {
          String text = Character.toString(codePoint);
          if (Values.normalizeText(text).equals(text)) {
            BY_FOLDED.computeIfAbsent(folded, _ -> new ArrayList<>(1)).add(text);
          }
        }
      }
    }

    private CaseVariants() {}
  }

  private PatternProbes() {}

  /** Returns the intervals of {@code domain}, restricted to the literal prefix of each pattern. */
  public static List<Interval> narrowIntervals(Domain domain) {
    if (domain.patterns().isEmpty()) {
      return domain.intervals();
    }
    Domain narrowed = new Domain(false, domain.intervals(), List.of());
    for (LikePattern pattern : domain.listRequiredLikes()) {
      String prefix = pattern.getPrefix();
      if (prefix.isEmpty()) {
        continue;
      }
      if (!pattern.ignoreCase() && prefix.equals(pattern.pattern())) {
        narrowed = narrowed.intersectDomain(Domain.ofPoints(List.of(prefix)));
        continue;
      }
      List<Interval> intervals = new ArrayList<>();
      for (String variant : pattern.ignoreCase() ? listCaseVariants(prefix) : List.of(prefix)) {
        intervals.add(Prefixes.toInterval(variant));
      }
      narrowed = narrowed.intersectDomain(Domain.ofIntervals(intervals));
    }
    return narrowed.intervals();
  }

  /** Returns the texts that fold to a leading part of {@code prefix}. */
  public static List<String> listCaseVariants(String prefix) {
    List<String> variants = List.of("");
    for (int codePoint : prefix.codePoints().limit(MAX_PATTERN_LENGTH).toArray()) {
      int folded = LikePattern.foldCase(codePoint);
      List<String> others = CaseVariants.BY_FOLDED.getOrDefault(folded, List.of());
      if (variants.size() * (1 + others.size()) > MAX_CASE_VARIANTS) {
        break;
      }
      List<String> extended = new ArrayList<>();
      for (String head : variants) {
        extended.add(head.concat(Character.toString(folded)));
        others.forEach(character -> extended.add(head.concat(character)));
      }
      variants = extended;
    }
    return variants;
  }

  /**
   * Returns a pattern for SQLite's {@code LIKE} that each stored spelling of a text in {@code
   * domain} matches, or null if it would match any. SQLite folds only ASCII and does not normalize,
   * so every other character becomes a wildcard.
   */
  static @Nullable String formatSqlitePattern(Domain domain) {
    for (LikePattern pattern : domain.listRequiredLikes()) {
      StringBuilder text = new StringBuilder();
      boolean hasLiteral = false;
      for (String literal : pattern.listLiterals()) {
        for (int index = 0;
            index < literal.length() && text.length() < MAX_PATTERN_LENGTH;
            index++) {
          char character = literal.charAt(index);
          if (character == 0 || character >= 0x80) {
            appendWildcard(text);
          } else {
            hasLiteral = true;
            text.append(AMBIGUOUS_CHARACTERS.indexOf(character) < 0 ? character : '_');
          }
        }
        appendWildcard(text);
      }
      if (hasLiteral) {
        return text.toString();
      }
    }
    return null;
  }

  /**
   * Returns a probe for a server's {@code LIKE} that each stored spelling of a text in {@code
   * domain} passes, or null if any text would. Only characters with a single spelling stay in its
   * pattern.
   */
  static @Nullable Probe planServerPattern(int columnIndex, Domain domain) {
    for (LikePattern pattern : domain.listRequiredLikes()) {
      StringBuilder text = new StringBuilder();
      for (String literal : pattern.listLiterals()) {
        for (int codePoint : literal.codePoints().toArray()) {
          if (text.length() < MAX_PATTERN_LENGTH
              && hasOneSpelling(codePoint, pattern.ignoreCase())) {
            text.appendCodePoint(codePoint);
          } else {
            appendWildcard(text);
          }
        }
        appendWildcard(text);
      }
      if (text.length() > 1) {
        return new Probe(
            pattern.ignoreCase() ? Probe.Kind.CASELESS_PATTERN : Probe.Kind.PATTERN,
            columnIndex,
            List.of(text.toString()));
      }
    }
    return null;
  }

  private static boolean hasOneSpelling(int codePoint, boolean ignoresCase) {
    if (codePoint == 0 || SERVER_SPECIAL_CHARACTERS.indexOf(codePoint) >= 0) {
      return false;
    }
    if (codePoint < 0x80) {
      return (ignoresCase ? AMBIGUOUS_CHARACTERS : Spellings.AMBIGUOUS_ASCII).indexOf(codePoint)
          < 0;
    }
    String character = Character.toString(codePoint);
    return Spellings.listPrefixes(character).equals(List.of(character))
        && (!ignoresCase || listCaseVariants(character).size() == 1);
  }

  private static void appendWildcard(StringBuilder text) {
    if (text.isEmpty() || text.charAt(text.length() - 1) != '%') {
      text.append('%');
    }
  }
}
