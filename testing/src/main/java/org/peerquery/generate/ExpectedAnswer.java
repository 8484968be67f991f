package org.peerquery.generate;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.LetterQuery.Page;
import org.peerquery.model.Row;

/**
 * The answer that a query must have, with dates as ISO text and integers as {@link Long}.
 *
 * <p>Subsumption and ordering are written here a second time on purpose: the oracle must not share
 * a defect with the code that it checks.
 *
 * @param derivations every row that some path yields, before subsumption; for a count, the group
 *     values of each letter
 * @param requiredPeers peers that the answer must list as covered or unreached
 */
public record ExpectedAnswer(
    LetterQuery query, List<Derivation> derivations, BitSet requiredPeers) {
  /** A row and the peers that store it. They are equal unless the query joins a biography. */
  public record Derivation(Row row, int letterPeer, int biographyPeer) {}

  /** Returns the complete answer, sorted by {@link #compareRows}. */
  public List<Row> listRows() {
    return listRows(_ -> true);
  }

  /**
   * Returns the answer of a network in which only the peers that {@code hasData} accepts store
   * rows.
   */
  public List<Row> listRows(IntPredicate hasData) {
    if (query.grouping() != null) {
      return groupLetters(hasData).entrySet().stream()
          .map(
              group ->
                  new Row(
                      Stream.concat(
                              group.getKey().toList().stream(),
                              Stream.of((long) group.getValue().size()))
                          .toArray()))
          .sorted(this::compareRows)
          .toList();
    }
    Set<Row> rows =
        derivations.stream()
            .filter(
                derivation ->
                    hasData.test(derivation.letterPeer())
                        && hasData.test(derivation.biographyPeer()))
            .map(Derivation::row)
            .collect(Collectors.toSet());
    RowIndex<Row> index = new RowIndex<>(rows, row -> row);
    return rows.stream()
        .filter(row -> !index.hasSubsuming(row, other -> !other.equals(row)))
        .sorted(this::compareRows)
        .limit(query.getLimit())
        .toList();
  }

  /** Returns the counted letters of the peers that {@code hasData} accepts, by group values. */
  public Map<Row, List<Derivation>> groupLetters(IntPredicate hasData) {
    Map<Row, List<Derivation>> groups =
        derivations.stream()
            .filter(letter -> hasData.test(letter.letterPeer()))
            .collect(Collectors.groupingBy(Derivation::row, HashMap::new, Collectors.toList()));
    if (query.grouping() == Grouping.TOTAL) {
      groups.putIfAbsent(new Row(new Object[0]), List.of());
    }
    return groups;
  }

  public int compareRows(Row left, Row right) {
    int order = 0;
    Page page = query.page();
    if (page != null) {
      int column = query.outputs().indexOf(page.orderBy());
      order = compareCells(left.get(column), right.get(column), page.descending());
    }
    for (int column = 0; order == 0 && column < left.size(); column++) {
      order = compareCells(left.get(column), right.get(column), false);
    }
    return order;
  }

  /**
   * Generated text lies in the Basic Multilingual Plane, where UTF-16 order is code point order.
   */
  private static int compareCells(
      @Nullable Object left, @Nullable Object right, boolean descending) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    int order =
        left instanceof Long leftNumber && right instanceof Long rightNumber
            ? leftNumber.compareTo(rightNumber)
            : left.toString().compareTo(right.toString());
    return descending ? -order : order;
  }
}
