package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.WordPattern;
import org.peerquery.logic.Words;
import org.peerquery.storage.connector.Probe;

/** Plans and formats the probes of a {@link WordIndex}. Each finds a superset of the matches. */
public final class WordProbes {
  /** A shorter part of a word selects too many words. */
  private static final int MIN_PART_BYTES = 3;

  private static final int MAX_TERM_COUNT = 16;

  private final String columnTag;
  private final List<String> terms = new ArrayList<>();
  private String longestPart = "";

  private WordProbes(int column) {
    columnTag = WordIndex.formatColumnTag(column);
  }

  /** Returns null if the patterns have no word, or part of one, that narrows the search. */
  static @Nullable Probe planProbe(int column, Domain domain) {
    WordProbes planner = new WordProbes(column);
    domain.listRequiredWords().forEach(planner::addWord);
    for (LikePattern pattern : domain.listRequiredLikes()) {
      List<String> literals = pattern.listLiterals();
      for (int index = 0; index < literals.size(); index++) {
        planner.addLiteral(literals.get(index), index == 0, index == literals.size() - 1);
      }
    }
    return planner.createProbe(column);
  }

  /** Returns the condition of a probe of the kind {@code WORDS} or {@code WORD_PART}. */
  public static String formatCondition(int tableIndex, Probe.Kind kind) {
    return (kind == Probe.Kind.WORDS
            ? "rowid IN (SELECT rowid FROM %1$s WHERE %1$s MATCH ?)"
            : """
            rowid IN (SELECT %1$s.rowid FROM %2$s CROSS JOIN %1$s WHERE word >= ?1 AND word < ?2
            AND (instr(word, ?3) OR word = ?1) AND %1$s MATCH '"' || word || '"')""")
        .formatted(
            WordIndex.formatPostingsName(tableIndex), WordIndex.formatVocabularyName(tableIndex));
  }

  private void addLiteral(String literal, boolean startsText, boolean endsText) {
    String spelling = Words.spellText(literal).getFirst();
    List<String> words = Words.splitWords(spelling);
    for (int index = 0; index < words.size(); index++) {
      String word = words.get(index);
      boolean isStartKnown = startsText || index > 0 || Words.isBoundary(spelling, 0);
      boolean isEndKnown =
          endsText || index < words.size() - 1 || Words.isBoundary(spelling, spelling.length() - 1);
      if (!(isStartKnown && isEndKnown)
          && word.getBytes(StandardCharsets.UTF_8).length < MIN_PART_BYTES) {
        continue;
      }
      if (isStartKnown) {
        addWord(new WordPattern.Word(List.of(word), !isEndKnown));
      } else if (word.length() > longestPart.length()) {
        longestPart = word;
      }
    }
  }

  private void addWord(WordPattern.Word word) {
    if (terms.size() < MAX_TERM_COUNT
        && word.spellings().getLast().length() <= WordIndex.MAX_WORD_LENGTH) {
      terms.add(
          word.spellings().stream()
              .map(
                  spelling ->
                      '"'
                          + columnTag
                          + spelling.replace("\"", "\"\"")
                          + (word.isPrefix() ? "\"*" : "\""))
              .collect(Collectors.joining(" OR ", "(", ")")));
    }
  }

  private @Nullable Probe createProbe(int column) {
    if (!terms.isEmpty()) {
      String query = "(%s) OR \"%s\"".formatted(String.join(" AND ", terms), columnTag);
      return new Probe(Probe.Kind.WORDS, column, Arrays.<@Nullable Object>asList(query));
    }
    return longestPart.isEmpty()
        ? null
        : new Probe(
            Probe.Kind.WORD_PART,
            column,
            Arrays.<@Nullable Object>asList(
                columnTag, Prefixes.findSuccessor(columnTag), longestPart));
  }
}
