package org.peerquery.reference;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.reference.WordMatcher.Word;

/** {@code SEARCH} and {@code RELEVANCE}, written independently of the coordinator's version. */
final class SearchMatcher {
  private static final Pattern TOKEN = Pattern.compile("-?\"[^\"]*\"?|[^\"\\s]+");
  private static final Map<String, Integer> LEVEL_WEIGHTS =
      Map.of(
          "collection",
          4,
          "fonds",
          4,
          "recordgrp",
          4,
          "class",
          2,
          "series",
          2,
          "subfonds",
          2,
          "subgrp",
          2,
          "subseries",
          2);

  private record Term(List<Word> words, boolean isExcluded) {}

  private SearchMatcher() {}

  /** Returns {@code select} without its searches, and with their operands and records selected. */
  static Select createInputSelect(Select select) {
    List<Expression> outputs = new ArrayList<>(select.outputs());
    for (Condition.Search search : Conditions.listSearches(select)) {
      outputs.addAll(search.operands());
      outputs.addAll(search.records());
    }
    Condition where =
        Conditions.mapComparisons(
            select.where(), each -> each instanceof Condition.Search ? Condition.TRUE : each);
    return new Select(select.from(), where, outputs, select.storedOnly());
  }

  /** Returns the rows of {@code select}, given those of {@link #createInputSelect}. */
  static List<Row> selectMatches(Select select, Collection<Row> inputRows) {
    List<Row> rows = new ArrayList<>(inputRows);
    int start = select.outputs().size();
    for (Condition.Search search : Conditions.listSearches(select)) {
      int keyStart = start;
      int keyEnd = start + search.operands().size() + search.records().size();
      Set<Row> matchingKeys =
          findMatchingKeys(
              search, inputRows.stream().map(row -> sliceRow(row, keyStart, keyEnd)).toList());
      rows.removeIf(row -> !matchingKeys.contains(sliceRow(row, keyStart, keyEnd)));
      start = keyEnd;
    }
    return rows.stream().map(row -> sliceRow(row, 0, select.outputs().size())).toList();
  }

  private static Row sliceRow(Row row, int start, int end) {
    return new Row(row.toList().subList(start, end).toArray());
  }

  /** A key has the searched cells, then their records. */
  private static Set<Row> findMatchingKeys(Condition.Search search, List<Row> keys) {
    int cellCount = search.operands().size();
    List<Row> matches = new ArrayList<>();
    for (List<Term> terms : parseAlternatives(search.text())) {
      Predicate<Row> hasExcluded =
          key -> terms.stream().anyMatch(term -> term.isExcluded && hasTerm(key, cellCount, term));
      Predicate<Row> hasRequired =
          key -> terms.stream().allMatch(term -> term.isExcluded || hasTerm(key, cellCount, term));
      matches.addAll(
          Rows.findUncovered(
              keys.stream()
                  .filter(key -> !Rows.findKnownColumns(sliceRow(key, 0, cellCount)).isEmpty())
                  .filter(hasRequired)
                  .toList(),
              keys.stream().filter(hasExcluded).toList()));
    }
    return Set.copyOf(matches);
  }

  private static boolean hasTerm(Row key, int cellCount, Term term) {
    return IntStream.range(0, cellCount)
        .anyMatch(
            column ->
                key.get(column) instanceof String text && WordMatcher.hasPhrase(text, term.words));
  }

  private static List<List<Term>> parseAlternatives(String text) {
    List<List<Term>> alternatives = new ArrayList<>(List.of(new ArrayList<>()));
    String normalized =
        Normalizer.normalize(text, Normalizer.Form.NFKD).replaceAll("[“”„«»]", "\"");
    for (String token : TOKEN.matcher(normalized).results().map(MatchResult::group).toList()) {
      List<Word> words = WordMatcher.listSearchedWords(token);
      if (token.equals("OR")) {
        alternatives.add(new ArrayList<>());
      } else if (!token.startsWith("-") && !token.startsWith("\"")) {
        words.forEach(word -> alternatives.getLast().add(new Term(List.of(word), false)));
      } else if (!words.isEmpty()) {
        alternatives.getLast().add(new Term(words, token.startsWith("-")));
      }
    }
    alternatives.removeIf(List::isEmpty);
    return alternatives;
  }

  /** Returns the relevance of {@code row}, a result row of {@code query}. */
  static long computeScore(Query query, Row row) {
    int levelColumn =
        query.columnNames().stream()
            .map(name -> name.toLowerCase(Locale.ROOT).replaceAll("^kind$", "level"))
            .toList()
            .indexOf("level");
    int levelWeight =
        levelColumn >= 0 && row.get(levelColumn) instanceof String level
            ? LEVEL_WEIGHTS.getOrDefault(level.toLowerCase(Locale.ROOT), 1)
            : 1;
    return query.branches().stream()
        .mapToLong(
            branch ->
                Conditions.listSearches(branch).stream()
                    .mapToLong(search -> scoreSearch(search, branch, row, levelWeight))
                    .sum())
        .max()
        .orElse(0);
  }

  private static long scoreSearch(
      Condition.Search search, Select branch, Row row, int levelWeight) {
    List<String> cells =
        search.operands().stream()
            .map(branch.outputs()::indexOf)
            .map(column -> column >= 0 && row.get(column) instanceof String text ? text : "")
            .toList();
    List<List<Word>> phrases =
        parseAlternatives(search.text()).stream()
            .flatMap(List::stream)
            .filter(term -> !term.isExcluded)
            .map(Term::words)
            .distinct()
            .toList();
    long pointCount = 0;
    for (List<Word> phrase : phrases) {
      List<Word> exact = phrase.stream().map(word -> new Word(word.spellings(), false, 0)).toList();
      for (List<Word> form : List.of(phrase, exact)) {
        pointCount += cells.stream().anyMatch(cell -> WordMatcher.hasPhrase(cell, form)) ? 1 : 0;
      }
    }
    long score = pointCount << 40;
    for (int rank = 0; rank < cells.size(); rank++) {
      String cell = cells.get(rank);
      long foundCount =
          phrases.stream()
              .filter(phrase -> WordMatcher.hasPhrase(cell, phrase))
              .mapToInt(List::size)
              .sum();
      long share =
          foundCount == 0 ? 0 : Math.min(1000, 1000 * foundCount / WordMatcher.countWords(cell));
      score +=
          (long) levelWeight * (rank == 0 ? 4 : rank == 1 ? 2 : 1) * foundCount * (1000 + share);
    }
    return score;
  }
}
