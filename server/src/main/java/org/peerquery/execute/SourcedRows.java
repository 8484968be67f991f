package org.peerquery.execute;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerquery.model.Fraction;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;

/**
 * Distinct rows, each with the peers that derive it as indexes into the query's {@link Coverage}.
 * Rows share their sets of sources, so a set is never modified. Not thread-safe.
 */
final class SourcedRows {
  private final IndexedSet<Row> rows = new IndexedSet<>();
  private final List<BitSet> sourcesByIndex = new ArrayList<>();
  private boolean roundsFractions;

  /** Creates the set for the rows of an answer, the only place where fractions are rounded. */
  static SourcedRows createAnswerRows() {
    SourcedRows answerRows = new SourcedRows();
    answerRows.roundsFractions = true;
    return answerRows;
  }

  static BitSet uniteSources(BitSet left, BitSet right) {
    if (left.isEmpty() || left.equals(right)) {
      return right;
    }
    BitSet union = (BitSet) left.clone();
    union.or(right);
    return union;
  }

  /** Returns whether the row or one of its sources is new. */
  boolean addRow(Row row, BitSet sources) {
    int index = rows.addElement(roundsFractions ? Fraction.roundFractions(row) : row);
    if (index == sourcesByIndex.size()) {
      return sourcesByIndex.add(sources);
    }
    BitSet known = sourcesByIndex.get(index);
    BitSet union = uniteSources(known, sources);
    if (union.equals(known)) {
      return false;
    }
    sourcesByIndex.set(index, union);
    return true;
  }

  int size() {
    return rows.size();
  }

  Set<Row> getRows() {
    return rows;
  }

  Iterable<Map.Entry<Row, BitSet>> getEntries() {
    return new AbstractList<>() {
      @Override
      public Map.Entry<Row, BitSet> get(int index) {
        return Map.entry(rows.getElement(index), sourcesByIndex.get(index));
      }

      @Override
      public int size() {
        return rows.size();
      }
    };
  }

  BitSet getSources(Row row) {
    return sourcesByIndex.get(rows.findIndex(row));
  }

  BitSet collectAllSources() {
    BitSet all = new BitSet();
    sourcesByIndex.forEach(all::or);
    return all;
  }

  /** Adds the rows that pass {@code filters} to {@code target}, which it returns. */
  SourcedRows copyMatches(Filters filters, SourcedRows target) {
    for (Map.Entry<Row, BitSet> entry : getEntries()) {
      if (filters.matchesRow(entry.getKey())) {
        target.addRow(entry.getKey(), entry.getValue());
      }
    }
    return target;
  }
}
