package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.WordPattern;
import org.peerquery.storage.connector.Probe;

/** Plans and formats the probes of a {@link WordIndex}. Each finds a superset of the matches. */
public final class WordProbes {
  /** A shorter part of a word selects too many words. */
  private static final int MIN_PART_BYTES = 3;

  private static final int MAX_TERM_COUNT = 16;

  /** Two spellings have up to three pieces each. */
  private static final int NEAR_PATTERN_COUNT = 2 * (WordPattern.MAX_EDIT_COUNT + 1);

  private static final String NEAR_CONDITION =
      IntStream.range(0, NEAR_PATTERN_COUNT)
          .mapToObj(index -> "word GLOB ?" + (index + 5))
          .collect(Collectors.joining(" OR ", "length(word) BETWEEN ?3 AND ?4 AND (", ")"));

  private final String columnTag;
  private final StringBuilder query = new StringBuilder();
  private int termCount;
  private String longestPart = "";
  private WordPattern.@Nullable Word nearWord;

  private WordProbes(int column) {
    columnTag = WordIndex.formatColumnTag(column);
  }

  /** Returns null if the patterns have no word, or part of one, that narrows the search. */
  static @Nullable Probe planProbe(int column, Domain domain) {
    WordProbes planner = new WordProbes(column);
    for (WordPattern.Word word : domain.listRequiredWords()) {
      planner.addWord(word);
    }
    for (LikePattern pattern : domain.listRequiredLikes()) {
      pattern.listWordParts().forEach(planner::addPart);
    }
    return planner.createProbe(column);
  }

  /**
   * Returns the probe for the only rows of {@code probe} that can be outside {@code domain}, which
   * are those with a word that is too long for the index. Returns null if any row can be.
   */
  public static @Nullable Probe findInexactRows(Probe probe, Domain domain) {
    List<WordPattern.Word> words = domain.listRequiredWords();
    WordProbes planner = new WordProbes(probe.column());
    words.forEach(planner::addWord);
    return probe.kind() == Probe.Kind.WORDS
            && planner.termCount == words.size()
            && domain.intervals().equals(Domain.VALUES.intervals())
            && domain.patterns().stream()
                .allMatch(
                    each ->
                        each instanceof WordPattern(var required, boolean negated)
                            && !negated
                            && !required.isEmpty())
        ? new Probe(Probe.Kind.WORDS, probe.column(), List.of('"' + planner.columnTag + '"'))
        : null;
  }

  /** Returns the query for the {@code peerquery_id} of each row of a {@link Probe.Kind#WORDS}. */
  public static String formatRowIdQuery(int tableIndex) {
    return "SELECT rowid AS peerquery_id FROM %1$s WHERE %1$s MATCH ?"
        .formatted(WordIndex.formatPostingsName(tableIndex));
  }

  /** Returns the condition of a probe of the word index. */
  public static String formatCondition(int tableIndex, Probe.Kind kind) {
    return """
            rowid IN (SELECT %1$s.rowid FROM %2$s CROSS JOIN %1$s WHERE word >= ?1 AND word < ?2
            AND (%3$s OR word = ?1) AND %1$s MATCH '"' || word || '"')"""
        .formatted(
            WordIndex.formatPostingsName(tableIndex),
            WordIndex.formatVocabularyName(tableIndex),
            kind == Probe.Kind.WORD_PART ? "instr(word, ?3)" : NEAR_CONDITION);
  }

  private void addPart(LikePattern.WordPart part) {
    if (!(part.startsWord() && part.endsWord())
        && part.spelling().getBytes(StandardCharsets.UTF_8).length < MIN_PART_BYTES) {
      return;
    }
    if (part.startsWord()) {
      addWord(part.toWord());
    } else if (part.spelling().length() > longestPart.length()) {
      longestPart = part.spelling();
    }
  }

  private void addWord(WordPattern.Word word) {
    if (word.maxEditCount() > 0) {
      nearWord = word;
    } else if (termCount < MAX_TERM_COUNT
        && word.spellings().getLast().length() <= WordIndex.MAX_WORD_LENGTH) {
      query.append(termCount++ == 0 ? "((" : " AND (");
      for (int index = 0; index < word.spellings().size(); index++) {
        query
            .append(index == 0 ? "\"" : " OR \"")
            .append(columnTag)
            .append(word.spellings().get(index).replace("\"", "\"\""))
            .append(word.isPrefix() ? "\"*" : "\"");
      }
      query.append(')');
    }
  }

  /**
   * Cuts each spelling into one more piece than there are edits, so that one piece is unchanged. A
   * letter is skipped between two pieces, because one swap could otherwise change both.
   */
  private @Nullable Probe createNearProbe(int column, WordPattern.Word word) {
    int editCount = word.maxEditCount();
    List<String> patterns = new ArrayList<>();
    IntSummaryStatistics lengths = new IntSummaryStatistics();
    for (String spelling : word.spellings()) {
      int[] letters = spelling.codePoints().toArray();
      lengths.accept(columnTag.length() + letters.length);
      for (int piece = 0; piece <= editCount && letters.length > 2 * editCount; piece++) {
        int start = piece * (letters.length + 1) / (editCount + 1);
        int end = (piece + 1) * (letters.length + 1) / (editCount + 1) - 1;
        patterns.add(
            (piece == 0 ? columnTag : "*")
                + new String(letters, start, end - start)
                + (piece == editCount ? "" : "*"));
      }
    }
    if (patterns.size() != word.spellings().size() * (editCount + 1)
        || patterns.size() > NEAR_PATTERN_COUNT) {
      return null;
    }
    List<@Nullable Object> parameters = new ArrayList<>();
    parameters.add(columnTag);
    parameters.add(Prefixes.findSuccessor(columnTag));
    parameters.add((long) lengths.getMin() - editCount);
    parameters.add((long) lengths.getMax() + editCount);
    parameters.addAll(patterns);
    parameters.addAll(Collections.nCopies(NEAR_PATTERN_COUNT - patterns.size(), ""));
    return new Probe(Probe.Kind.NEAR_WORD, column, parameters);
  }

  private @Nullable Probe createProbe(int column) {
    if (termCount > 0) {
      query.append(") OR \"").append(columnTag).append('"');
      return new Probe(Probe.Kind.WORDS, column, Arrays.<@Nullable Object>asList(query.toString()));
    }
    if (nearWord != null) {
      return createNearProbe(column, nearWord);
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
