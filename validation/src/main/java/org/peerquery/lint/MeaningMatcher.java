package org.peerquery.lint;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.ColumnMeanings.Guess;
import org.peerquery.logic.Meaning;
import org.peerquery.model.Column;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** Pairs the tables and columns whose names differ, and whose guessed meanings agree. */
record MeaningMatcher(ColumnMeanings source, ColumnMeanings target) {
  private static final int MIN_TABLE_SCORE = 2;

  /**
   * Returns source columns by target column, for those that no name matches on either side. It uses
   * each once.
   */
  Map<Column, Column> matchColumns(Table from, Table table) {
    Set<Column> usedColumns = new HashSet<>();
    Set<Column> namedColumns = new HashSet<>();
    for (Column column : table.columns()) {
      Column match = NameMatcher.findColumn(from, column.name());
      if (match != null) {
        usedColumns.add(match);
        namedColumns.add(column);
      }
    }
    List<Guess> guesses = target.listGuesses(table);
    Map<Column, Column> matches = new LinkedHashMap<>();
    for (int index : sortByExtraWords(guesses)) {
      Column column = table.columns().get(index);
      if (!namedColumns.contains(column) && mayHoldValue(table, column)) {
        Column match = findColumn(from, guesses.get(index).meanings(), column.type(), usedColumns);
        // Two foreign keys need their tables paired too, which only equal names show.
        if (match != null && !(match.local() && column.local())) {
          matches.put(column, match);
          usedColumns.add(match);
        }
      }
    }
    return matches;
  }

  /** Returns the one of {@code tables} that is most like {@code table}, or null if none is. */
  @Nullable Table findTable(List<Table> tables, Table table) {
    return tables.stream()
        .filter(from -> !from.isCodeTable() && !table.isCodeTable())
        .map(from -> Map.entry(from, scoreTable(from, table)))
        .filter(entry -> entry.getValue() >= MIN_TABLE_SCORE)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  private long scoreTable(Table from, Table table) {
    Set<Meaning> fromMeanings = ColumnMeanings.guessTable(from);
    Set<Meaning> meanings = ColumnMeanings.guessTable(table);
    if (fromMeanings.stream().anyMatch(ColumnMeanings.ENTITIES::contains)
        != meanings.stream().anyMatch(ColumnMeanings.ENTITIES::contains)) {
      return 0;
    }
    long matchCount =
        matchColumns(from, table).size()
            + table.columns().stream()
                .filter(
                    column ->
                        !column.local() && NameMatcher.findColumn(from, column.name()) != null)
                .count();
    return matchCount > 0 && !meanings.isEmpty() && meanings.equals(fromMeanings)
        ? matchCount + 1
        : matchCount;
  }

  private @Nullable Column findColumn(
      Table from, Set<Meaning> meanings, ValueType type, Set<Column> usedColumns) {
    List<Guess> guesses = source.listGuesses(from);
    EvaluationMeter.chargeIfMetered((long) EvaluationMeter.MIN_CHARGED_STEPS * guesses.size(), 0);
    return IntStream.range(0, guesses.size())
        .filter(index -> !meanings.isEmpty() && guesses.get(index).meanings().equals(meanings))
        .boxed()
        .sorted(
            Comparator.comparing((Integer index) -> from.columns().get(index).type() != type)
                .thenComparingInt(index -> guesses.get(index).extraWordCount()))
        .map(from.columns()::get)
        .filter(column -> !usedColumns.contains(column) && mayHoldValue(from, column))
        .findFirst()
        .orElse(null);
  }

  /** A local column holds a value only as a reference to a row of another table. */
  private static boolean mayHoldValue(Table table, Column column) {
    return !column.local()
        || (column.referencedTable() != null && !column.referencedTable().equals(table.name()));
  }

  static List<Integer> sortByExtraWords(List<Guess> guesses) {
    return IntStream.range(0, guesses.size())
        .boxed()
        .sorted(Comparator.comparingInt(index -> guesses.get(index).extraWordCount()))
        .toList();
  }
}
