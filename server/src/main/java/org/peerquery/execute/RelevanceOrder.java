package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.SearchPattern;
import org.peerquery.logic.SearchPattern.Phrase;
import org.peerquery.logic.Words;
import org.peerquery.model.Conditions;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.SortKey;

/**
 * Sorts rows by an {@code ORDER BY} that may name {@code RELEVANCE}. docs/search.md defines the
 * score. It uses no statistics, which would make the order depend on the members that replied.
 */
final class RelevanceOrder {
  /** Exceeds every sum of cell scores, so that those only break the ties of the terms' points. */
  private static final long TERM_POINT = 1L << 40;

  private static final int SHARE_SCALE = 1000;

  /**
   * @param exactPhrases each of {@code phrases} without prefixes and near spellings
   * @param columns for each operand, the result column that selects it, or -1
   * @param cellScores those of the texts seen so far, since names recur
   */
  private record Search(
      List<Phrase> phrases,
      List<Phrase> exactPhrases,
      List<Integer> columns,
      Map<String, CellScore> cellScores) {}

  /** The indexes of the phrases that a cell has, of those that it has exactly, and its score. */
  private record CellScore(long foundPhrases, long exactPhrases, long score) {}

  private final List<List<Search>> searchesByBranch;
  private final int levelColumn;

  private RelevanceOrder(Query query) {
    searchesByBranch =
        query.branches().stream().map(RelevanceOrder::listSearches).distinct().toList();
    levelColumn =
        IntStream.range(0, query.columnNames().size())
            .filter(column -> query.columnNames().get(column).matches("(?i)level|kind"))
            .findFirst()
            .orElse(-1);
  }

  /** May reorder {@code rows} itself, and omit those after the first one past the {@code LIMIT}. */
  static List<Row> sortRows(Query query, List<Row> rows, Runnable deadlineCheck) {
    if (!query.orderBy().contains(SortKey.RELEVANCE)) {
      rows.sort(new RowOrder(query.orderBy()));
      return rows;
    }
    RelevanceOrder order = new RelevanceOrder(query);
    int scoreColumn = query.columnNames().size();
    long[] scores = new long[rows.size()];
    for (int index = 0; index < scores.length; index++) {
      deadlineCheck.run();
      scores[index] = order.computeScore(rows.get(index));
    }
    shareRecordScores(query, rows, scores);
    long minScore = findMinScore(query, scores);
    List<Row> scoredRows = new ArrayList<>();
    for (int index = 0; index < scores.length; index++) {
      if (scores[index] >= minScore) {
        @Nullable Object[] cells =
            Arrays.copyOf(rows.get(index).toList().toArray(), scoreColumn + 1);
        cells[scoreColumn] = scores[index];
        scoredRows.add(new Row(cells));
      }
    }
    scoredRows.sort(
        new RowOrder(
            query.orderBy().stream()
                .map(key -> key.equals(SortKey.RELEVANCE) ? new SortKey(scoreColumn, true) : key)
                .toList()));
    return scoredRows.stream().map(row -> row.getPrefix(scoreColumn)).toList();
  }

  /** In a search of records, gives all rows of a selected record id the best of their scores. */
  private static void shareRecordScores(Query query, List<Row> rows, long[] scores) {
    Select branch = query.branches().getFirst();
    int column =
        Conditions.listSearches(branch).stream()
            .mapToInt(search -> search.findRecordOutput(branch.outputs()))
            .max()
            .orElse(-1);
    if (column < 0) {
      return;
    }
    Map<@Nullable Object, Long> bestScores = new HashMap<>();
    for (int index = 0; index < scores.length; index++) {
      bestScores.merge(rows.get(index).get(column), scores[index], Math::max);
    }
    Arrays.setAll(scores, index -> bestScores.getOrDefault(rows.get(index).get(column), 0L));
  }

  /** Returns the least score up to the first row past the {@code LIMIT}. */
  private static long findMinScore(Query query, long[] scores) {
    long limit = query.limit().orElse(Long.MAX_VALUE);
    if (!query.orderBy().getFirst().equals(SortKey.RELEVANCE)
        || limit >= scores.length - query.offset()) {
      return 0;
    }
    long[] sorted = scores.clone();
    Arrays.sort(sorted);
    return sorted[(int) (scores.length - 1 - limit - query.offset())];
  }

  private static List<Search> listSearches(Select branch) {
    return Conditions.listSearches(branch).stream()
        .map(
            search -> {
              List<Phrase> phrases =
                  SearchPattern.parsePattern(search.text()).listRequiredPhrases();
              return new Search(
                  phrases,
                  phrases.stream().map(Phrase::requireExactWords).toList(),
                  search.operands().stream().map(branch.outputs()::indexOf).toList(),
                  new HashMap<>());
            })
        .toList();
  }

  private long computeScore(Row row) {
    int levelWeight =
        levelColumn >= 0 && row.get(levelColumn) instanceof String level ? getWeight(level) : 1;
    long bestScore = 0;
    for (List<Search> searches : searchesByBranch) {
      long score = 0;
      for (Search search : searches) {
        score += computeScore(search, row, levelWeight);
      }
      bestScore = Math.max(bestScore, score);
    }
    return bestScore;
  }

  private static long computeScore(Search search, Row row, int levelWeight) {
    long foundPhrases = 0;
    long exactPhrases = 0;
    long cellScores = 0;
    for (int rank = 0; rank < search.columns.size(); rank++) {
      int column = search.columns.get(rank);
      if (column >= 0 && row.get(column) instanceof String text) {
        CellScore cell = search.cellScores.computeIfAbsent(text, _ -> scoreCell(search, text));
        foundPhrases |= cell.foundPhrases;
        exactPhrases |= cell.exactPhrases;
        cellScores += (4 >> Math.min(rank, 2)) * cell.score;
      }
    }
    return TERM_POINT * (Long.bitCount(foundPhrases) + Long.bitCount(exactPhrases))
        + levelWeight * cellScores;
  }

  /** A pattern has at most 32 words, so its phrases fit the bits of a long. */
  private static CellScore scoreCell(Search search, String text) {
    List<List<String>> words = Words.listWords(text);
    long foundPhrases = 0;
    long exactPhrases = 0;
    long foundCount = 0;
    for (int index = 0; index < search.phrases.size(); index++) {
      if (search.phrases.get(index).occursIn(words)) {
        foundCount += search.phrases.get(index).words().size();
        foundPhrases |= 1L << index;
        exactPhrases |= search.exactPhrases.get(index).occursIn(words) ? 1L << index : 0;
      }
    }
    long share =
        foundCount == 0
            ? 0
            : SHARE_SCALE * foundCount / Math.max(foundCount, words.getFirst().size());
    return new CellScore(foundPhrases, exactPhrases, foundCount * (SHARE_SCALE + share));
  }

  /** The levels are those of EAD. */
  private static int getWeight(String level) {
    return switch (level.toLowerCase(Locale.ROOT)) {
      case "collection", "fonds", "recordgrp" -> 4;
      case "class", "series", "subfonds", "subgrp", "subseries" -> 2;
      default -> 1;
    };
  }
}
