package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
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
   */
  private record Search(List<Phrase> phrases, List<Phrase> exactPhrases, List<Integer> columns) {}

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

  /** May reorder {@code rows} itself. */
  static List<Row> sortRows(Query query, List<Row> rows, Runnable deadlineCheck) {
    if (!query.orderBy().contains(SortKey.RELEVANCE)) {
      rows.sort(new RowOrder(query.orderBy()));
      return rows;
    }
    RelevanceOrder order = new RelevanceOrder(query);
    int scoreColumn = query.columnNames().size();
    List<Row> scoredRows = new ArrayList<>(rows.size());
    for (Row row : rows) {
      deadlineCheck.run();
      @Nullable Object[] cells = Arrays.copyOf(row.toList().toArray(), scoreColumn + 1);
      cells[scoreColumn] = order.computeScore(row);
      scoredRows.add(new Row(cells));
    }
    scoredRows.sort(
        new RowOrder(
            query.orderBy().stream()
                .map(key -> key.equals(SortKey.RELEVANCE) ? new SortKey(scoreColumn, true) : key)
                .toList()));
    return scoredRows.stream().map(row -> row.getPrefix(scoreColumn)).toList();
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
                  search.operands().stream().map(branch.outputs()::indexOf).toList());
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
    int[] points = new int[search.phrases.size()];
    long cellScores = 0;
    for (int rank = 0; rank < search.columns.size(); rank++) {
      int column = search.columns.get(rank);
      if (column < 0 || !(row.get(column) instanceof String text)) {
        continue;
      }
      List<List<String>> words = Words.listWords(text);
      long foundCount = 0;
      for (int index = 0; index < points.length; index++) {
        if (search.phrases.get(index).occursIn(words)) {
          foundCount += search.phrases.get(index).words().size();
          points[index] =
              Math.max(points[index], search.exactPhrases.get(index).occursIn(words) ? 2 : 1);
        }
      }
      long share =
          SHARE_SCALE * foundCount / Math.max(1, Math.max(foundCount, words.getFirst().size()));
      cellScores += (4 >> Math.min(rank, 2)) * foundCount * (SHARE_SCALE + share);
    }
    return TERM_POINT * Arrays.stream(points).sum() + levelWeight * cellScores;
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
