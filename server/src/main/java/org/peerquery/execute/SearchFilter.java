package org.peerquery.execute;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.peerquery.logic.SearchInput;
import org.peerquery.logic.SearchPattern;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Words;
import org.peerquery.model.Query;
import org.peerquery.model.Records;
import org.peerquery.model.Row;

/**
 * Turns the candidates of a {@code SEARCH} into the rows of its query. docs/search.md has the rule.
 * A <i>key</i> is a row of {@link SearchInput.Test#keyColumns}. Used by one thread.
 */
final class SearchFilter {
  private final SearchInput.Test test;
  private final Runnable deadlineCheck;
  private final List<SearchPattern.Phrase> phrases;
  private final Map<String, BitSet> phraseIndexesByText = new HashMap<>();
  private final Map<Object, List<Row>> witnessesByRecord = new HashMap<>();

  SearchFilter(SearchInput.Test test, Runnable deadlineCheck) {
    this.test = test;
    this.deadlineCheck = deadlineCheck;
    phrases = test.pattern().listPhrases();
  }

  /**
   * Returns the sorted rows of {@code query} up to its {@code LIMIT}, and one more if it has any.
   *
   * @param candidates the rows of {@code input} without the witnesses
   * @param target receives the matches, including the subsumed ones
   */
  static List<SourcedRow> selectMatches(
      Query query,
      SearchInput input,
      SourcedRows candidates,
      SourcedRows target,
      Runnable deadlineCheck) {
    addMatches(query, input, candidates, target, deadlineCheck);
    return sortMatches(query, target, deadlineCheck);
  }

  static List<SourcedRow> sortMatches(Query query, SourcedRows matches, Runnable deadlineCheck) {
    List<Row> rows = Subsumption.removeSubsumed(matches.getRows(), deadlineCheck);
    return RelevanceOrder.sortRows(query, rows, deadlineCheck).stream()
        .map(row -> new SourcedRow(row, matches.getSources(row)))
        .toList();
  }

  /** Only fills {@code target}. {@code input} has no witnesses. */
  static void addMatches(
      Query query,
      SearchInput input,
      SourcedRows candidates,
      SourcedRows target,
      Runnable deadlineCheck) {
    int columnCount = query.columnNames().size();
    int branchCount = input.testsByBranch().size();
    for (int branch = 0; branch < branchCount; branch++) {
      Long branchNumber = (long) branch;
      List<SearchFilter> filters =
          input.testsByBranch().get(branch).stream()
              .map(test -> new SearchFilter(test, deadlineCheck))
              .toList();
      for (Row row : candidates.getRows()) {
        if ((branchCount == 1 || branchNumber.equals(row.get(columnCount)))
            && filters.stream().allMatch(filter -> filter.matchesRow(row))) {
          target.addRow(row.getPrefix(columnCount), candidates.getSources(row));
        }
      }
    }
  }

  SearchInput.Test getTest() {
    return test;
  }

  void addWitness(Row key) {
    listRecords(key)
        .forEach(
            record -> witnessesByRecord.computeIfAbsent(record, _ -> new ArrayList<>()).add(key));
  }

  /** Returns whether a witness could change the result of {@link #matchesRow} for {@code row}. */
  boolean needsWitnesses(Row row) {
    return !test.witnessBranches().isEmpty()
        && (test.isRecordScoped()
            || test.keyColumns().subList(0, test.cellCount()).stream()
                .anyMatch(column -> row.get(column) == null));
  }

  /** Tests the candidate {@code row} with the witnesses that were added so far. */
  boolean matchesRow(Row row) {
    return matchesAlternative(row, _ -> true);
  }

  /** Returns whether a further witness could exclude {@code row}, which is a match. */
  boolean dependsOnExclusions(Row row) {
    return !matchesAlternative(row, alternative -> alternative.excluded().isEmpty());
  }

  private boolean matchesAlternative(Row row, Predicate<SearchPattern.Alternative> isTested) {
    deadlineCheck.run();
    Row key = new Row(test.keyColumns().stream().map(row::get).toArray());
    BitSet ownPhrases = findPhrases(key);
    BitSet allPhrases = (BitSet) ownPhrases.clone();
    if (needsWitnesses(row)) {
      for (Object record : listRecords(key)) {
        for (Row witness : witnessesByRecord.getOrDefault(record, List.of())) {
          if (test.isRecordScoped() || isCopy(key, witness)) {
            allPhrases.or(findPhrases(witness));
          }
        }
      }
    }
    if (!test.isRecordScoped()
        && IntStream.range(0, test.cellCount()).allMatch(index -> key.get(index) == null)) {
      return false;
    }
    Predicate<SearchPattern.Phrase> occurs = phrase -> allPhrases.get(phrases.indexOf(phrase));
    Predicate<SearchPattern.Phrase> occursInRow = phrase -> ownPhrases.get(phrases.indexOf(phrase));
    for (SearchPattern.Alternative alternative : test.pattern().alternatives()) {
      if (isTested.test(alternative)
          && alternative.required().stream().allMatch(test.isRecordScoped() ? occurs : occursInRow)
          && alternative.excluded().stream().noneMatch(occurs)) {
        return true;
      }
    }
    return false;
  }

  private List<Object> listRecords(Row key) {
    return IntStream.range(test.cellCount(), test.cellCount() + test.recordCount())
        .mapToObj(key::get)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** Returns the indexes of the {@link #phrases} in the searched cells of {@code key}. */
  private BitSet findPhrases(Row key) {
    BitSet indexes = new BitSet();
    for (int index = 0; index < test.cellCount(); index++) {
      if (key.get(index) instanceof String text) {
        indexes.or(phraseIndexesByText.computeIfAbsent(text, this::findPhrasesInText));
      }
    }
    return indexes;
  }

  private BitSet findPhrasesInText(String text) {
    List<List<String>> words = Words.listWords(text);
    BitSet indexes = new BitSet();
    for (int index = 0; index < phrases.size(); index++) {
      indexes.set(index, phrases.get(index).occursIn(words));
    }
    return indexes;
  }

  /**
   * Returns whether the keys have the same record in some table, and no conflicting cell. A cell
   * with such a record conflicts with none, since a flat layout gives one record to all tables.
   */
  private boolean isCopy(Row key, Row witness) {
    List<Object> sharedRecords = new ArrayList<>();
    for (int index = test.cellCount(); test.isRecordIndex(index); index++) {
      Object record = key.get(index);
      if (record != null && record.equals(witness.get(index))) {
        sharedRecords.add(record);
      }
    }
    for (int index = 0; index < key.size(); index++) {
      Object cell = key.get(index);
      Object other = witness.get(index);
      if (cell != null
          && other != null
          && !cell.equals(other)
          && (test.isRecordIndex(index)
              ? areDistinctRecords((String) cell, (String) other)
              : !sharedRecords.contains(cell) && !sharedRecords.contains(other))) {
        return false;
      }
    }
    return !sharedRecords.isEmpty();
  }

  /**
   * Unequal records in different tables of one peer prove nothing: a path through a flat layout
   * gives a person the record of a letter.
   */
  private static boolean areDistinctRecords(String left, String right) {
    return !Records.getPeer(left).equals(Records.getPeer(right))
        || Records.getOrigin(left).equals(Records.getOrigin(right));
  }
}
