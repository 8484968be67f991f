package org.peerquery.reference;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.SearchScopes;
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

  /** Returns the rows of {@code select}. {@code evaluator} takes a select without searches. */
  static List<Row> selectMatches(Select select, Function<Select, Collection<Row>> evaluator) {
    List<Condition.Search> searches = Conditions.listSearches(select);
    if (searches.isEmpty()) {
      return List.copyOf(evaluator.apply(select));
    }
    Select joined = SearchScopes.copySearchedTables(select);
    List<Expression> outputs = new ArrayList<>(select.outputs());
    Conditions.listSearches(joined).forEach(search -> outputs.addAll(search.listKeyExpressions()));
    Condition where =
        Conditions.mapComparisons(
            joined.where(), each -> each instanceof Condition.Search ? Condition.TRUE : each);
    List<Row> rows =
        new ArrayList<>(
            Rows.removeSubsumed(
                evaluator.apply(new Select(joined.from(), where, outputs, select.storedOnly()))));
    int start = select.outputs().size();
    for (Condition.Search search : searches) {
      List<Row> witnesses = new ArrayList<>();
      if (!search.records().isEmpty()) {
        SearchScopes.listWitnessSelects(select, search)
            .forEach(each -> witnesses.addAll(Rows.removeSubsumed(evaluator.apply(each))));
      }
      int keyStart = start;
      int keyEnd = start + search.listKeyExpressions().size();
      Predicate<Row> test =
          search.isRecordScoped()
              ? createRecordTest(search, witnesses)
              : createRowTest(search, witnesses);
      rows.removeIf(row -> !test.test(sliceRow(row, keyStart, keyEnd)));
      start = keyEnd;
    }
    return rows.stream().map(row -> sliceRow(row, 0, select.outputs().size())).toList();
  }

  private static Row sliceRow(Row row, int start, int end) {
    return new Row(row.toList().subList(start, end).toArray());
  }

  /** A key has the searched cells, then their records, then the distinguishing cells. */
  private static Predicate<Row> createRowTest(Condition.Search search, List<Row> witnesses) {
    int cellCount = search.operands().size();
    Predicate<Row> test = _ -> false;
    for (List<Term> terms : parseAlternatives(search.text())) {
      Predicate<Row> hasExcluded =
          key -> terms.stream().anyMatch(term -> term.isExcluded && hasTerm(key, cellCount, term));
      List<Row> excluded = witnesses.stream().filter(hasExcluded).toList();
      test =
          test.or(
              key ->
                  terms.stream().allMatch(term -> term.isExcluded != hasTerm(key, cellCount, term))
                      && excluded.stream().noneMatch(other -> isCopy(search, key, other)));
    }
    return test.and(key -> !Rows.findKnownColumns(sliceRow(key, 0, cellCount)).isEmpty());
  }

  private static boolean isCopy(Condition.Search search, Row key, Row other) {
    int recordStart = search.operands().size();
    int recordEnd = recordStart + search.records().size();
    BitSet columns = Rows.findKnownColumns(key);
    columns.and(Rows.findKnownColumns(other));
    for (int column = recordStart; column < recordEnd; column++) {
      if (key.get(column) instanceof String left && other.get(column) instanceof String right) {
        String[] leftParts = left.split("/", -1);
        String[] rightParts = right.split("/", -1);
        columns.set(
            column, !leftParts[0].equals(rightParts[0]) || leftParts[1].equals(rightParts[1]));
      }
    }
    List<@Nullable Object> sharedRecords = new ArrayList<>();
    columns.stream()
        .filter(column -> column >= recordStart && column < recordEnd)
        .forEach(column -> sharedRecords.add(key.get(column)));
    for (int column = recordEnd; column < key.size(); column++) {
      if (sharedRecords.contains(key.get(column)) || sharedRecords.contains(other.get(column))) {
        columns.clear(column);
      }
    }
    return !sharedRecords.isEmpty()
        && Rows.projectRow(key, columns).equals(Rows.projectRow(other, columns));
  }

  private static Predicate<Row> createRecordTest(Condition.Search search, List<Row> witnesses) {
    int cellCount = search.operands().size();
    List<List<Term>> alternatives = parseAlternatives(search.text());
    Map<Row, List<Row>> witnessesByRecord =
        witnesses.stream()
            .collect(Collectors.groupingBy(row -> sliceRow(row, cellCount, cellCount + 1)));
    return key -> {
      List<Row> rows =
          witnessesByRecord.getOrDefault(sliceRow(key, cellCount, cellCount + 1), List.of());
      Predicate<Term> holds =
          term -> term.isExcluded != rows.stream().anyMatch(row -> hasTerm(row, cellCount, term));
      return alternatives.stream().anyMatch(terms -> terms.stream().allMatch(holds))
          && alternatives.stream().anyMatch(terms -> hasLongestTerm(key, cellCount, terms));
    };
  }

  /** Returns whether a cell has each word of the first longest required term, if there is one. */
  private static boolean hasLongestTerm(Row key, int cellCount, List<Term> terms) {
    return terms.stream()
        .filter(term -> !term.isExcluded)
        .min(Comparator.comparingInt(term -> -computeLength(term)))
        .map(
            term ->
                sliceRow(key, 0, cellCount).toList().stream()
                    .anyMatch(
                        cell ->
                            cell instanceof String text
                                && term.words.stream()
                                    .allMatch(word -> WordMatcher.hasPhrase(text, List.of(word)))))
        .orElse(true);
  }

  /** Returns the length in half letters. A near spelling has none, and a prefix one less. */
  private static int computeLength(Term term) {
    return term.words.stream()
        .filter(word -> word.maxEditCount() == 0)
        .mapToInt(word -> 2 * word.spellings().getFirst().length() - (word.isPrefix() ? 1 : 0))
        .sum();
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

  /**
   * Returns the relevance of a result row of {@code query}. In a search of records it is the best
   * one among the {@code rows} with its record id.
   */
  static ToLongFunction<Row> createScorer(Query query, Collection<Row> rows) {
    Select branch = query.branches().getFirst();
    for (Condition.Search search : Conditions.listSearches(branch)) {
      int column = search.findRecordOutput(branch.outputs());
      if (column >= 0) {
        Map<@Nullable Object, Long> scores = new HashMap<>();
        rows.forEach(row -> scores.merge(row.get(column), computeScore(query, row), Math::max));
        return row -> scores.getOrDefault(row.get(column), computeScore(query, row));
      }
    }
    return row -> computeScore(query, row);
  }

  private static long computeScore(Query query, Row row) {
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
