package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Prefixes;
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
  static @Nullable Probe planProbe(int column, List<LikePattern> patterns) {
    WordProbes planner = new WordProbes(column);
    WordTokenizer tokenizer = new WordTokenizer();
    for (LikePattern pattern : patterns) {
      List<String> literals = pattern.negated() ? List.of() : pattern.listLiterals();
      for (int index = 0; index < literals.size(); index++) {
        boolean startsText = index == 0;
        boolean endsText = index == literals.size() - 1;
        tokenizer.visitWords(
            literals.get(index),
            /* usesSecondSpelling= */ false,
            (bytes, length, isFirst, isLast) ->
                planner.addWord(bytes, length, startsText || !isFirst, endsText || !isLast));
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

  private void addWord(byte[] bytes, int length, boolean isStartKnown, boolean isEndKnown) {
    boolean isWhole = isStartKnown && isEndKnown;
    if (length > WordIndex.MAX_WORD_BYTES || (length < MIN_PART_BYTES && !isWhole)) {
      return;
    }
    String word = new String(bytes, 0, length, StandardCharsets.UTF_8);
    if (isStartKnown && terms.size() < MAX_TERM_COUNT) {
      terms.add('"' + columnTag + word + (isWhole ? "\"" : "\"*"));
    } else if (word.length() > longestPart.length()) {
      longestPart = word;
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
