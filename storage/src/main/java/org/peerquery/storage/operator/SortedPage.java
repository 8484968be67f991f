package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Selection;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.snapshot.RowArray;
import org.peerquery.storage.snapshot.RowArrays;

/**
 * Computes a page of many candidates on a snapshot. It sorts their anchor rows by the {@linkplain
 * RowArray arrays} of the first sort key's columns, and reads only the first of them. Used once.
 */
final class SortedPage implements Iterator<Probe> {
  private static final int ROWS_PER_PROBE = 32;

  /** No result of the row that follows the previous page sorts before {@code value}. */
  private record Candidate(@Nullable Object value, int rowId) {}

  private final MergedSubquery subquery;
  private final KeyTree tree;
  private final AnchorRows anchorRows;
  private final TaskState task;
  private final SortKey key;
  private final @Nullable Row after;
  private final Comparator<Candidate> order;
  private PriorityQueue<Candidate> queue = new PriorityQueue<>();

  /** {@code task} is that of {@code anchorRows}, and {@code page} must have a sort key. */
  SortedPage(
      MergedSubquery subquery,
      KeyTree tree,
      AnchorRows anchorRows,
      Selection.Page page,
      TaskState task) {
    this.subquery = subquery;
    this.tree = tree;
    this.anchorRows = anchorRows;
    this.task = task;
    key = page.order().getFirst();
    after = page.after();
    order = (left, right) -> RowOrder.compareCells(left.value, right.value, key.descending());
  }

  /** Lists the terms with which any part fills the column of {@code key}. */
  static int[] listTerms(MergedSubquery subquery, SortKey key) {
    return Arrays.stream(subquery.parts())
        .mapToInt(part -> part.findOutput(key.column()))
        .filter(output -> output >= 0)
        .map(subquery::getOutputTerm)
        .distinct()
        .toArray();
  }

  /**
   * Adds the page's rows to the collector. Returns false, and adds none, if the sort key has no
   * arrays or a start has over {@code maxCount} rows.
   */
  boolean collectRows(RowArrays arrays, long maxCount) throws SQLException {
    int[] terms = listTerms(subquery, key);
    int[] variables =
        Arrays.stream(terms)
            .flatMap(term -> tree.findVariables(term).stream())
            .distinct()
            .toArray();
    Atom anchor = tree.getAnchor().atom;
    if (anchorRows.startsFromAllRows()
        || variables.length == 0
        || Arrays.stream(variables)
            .map(anchor::findColumn)
            .anyMatch(column -> column < 0 || column == tree.getRecordColumn(anchor))) {
      return false;
    }
    List<RowArray> cells =
        Arrays.stream(variables)
            .mapToObj(
                variable ->
                    new RowArray.Key(
                        RowArray.Kind.CELLS, anchor.getTableIndex(), anchor.findColumn(variable)))
            .map(each -> Objects.requireNonNullElse(arrays.findArray(each), RowArray.INAPPLICABLE))
            .toList();
    long maxRowCount = task.collector().getMemoryLimit() / AnchorRows.BYTES_PER_ROW;
    BitSet rowIds =
        anchorRows.loadStartJoins(arrays) && cells.stream().allMatch(RowArray::isApplicable)
            ? anchorRows.findRowIds(/* isExact= */ false, Math.min(maxCount, maxRowCount))
            : null;
    if (rowIds == null || rowIds.cardinality() > maxRowCount) {
      return false;
    }
    queue = new PriorityQueue<>(order);
    TreeBinding binding = new TreeBinding(subquery.expressions());
    for (int rowId = rowIds.nextSetBit(0); rowId >= 0; rowId = rowIds.nextSetBit(rowId + 1)) {
      task.budget().chargeRows(1);
      binding.clearVariables();
      for (int index = 0; index < variables.length; index++) {
        RowArray array = cells.get(index);
        binding.bindVariable(variables[index], array.findValue(array.getCode(rowId)));
      }
      queue.add(new Candidate(findFirstValue(binding, terms), rowId));
    }
    evaluateCandidates();
    return true;
  }

  @Override
  public boolean hasNext() {
    Row bound = task.collector().findPageBound();
    Candidate first = queue.peek();
    return first != null
        && (bound == null || order.compare(first, new Candidate(bound.get(key.column()), 0)) <= 0);
  }

  @Override
  public Probe next() {
    return RowIdProbes.createProbe(
        IntStream.generate(() -> queue.remove().rowId)
            .limit(Math.min(ROWS_PER_PROBE, queue.size())));
  }

  /** A guard, or a goal that loses the column, gives NULL instead, which sorts last. */
  private @Nullable Object findFirstValue(TreeBinding binding, int[] terms) {
    Object first = null;
    for (int term : terms) {
      Object value = binding.evaluateExpression(term);
      if (RowOrder.compareCells(value, first, key.descending()) < 0
          && (after == null
              || RowOrder.compareCells(value, after.get(key.column()), key.descending()) >= 0)) {
        first = value;
      }
    }
    return first;
  }

  /** One stream numbers all equal rows without a key. */
  private void evaluateCandidates() throws SQLException {
    try (RowStream rows = anchorRows.openRows(this)) {
      for (List<Row> batch = rows.readBatch(ROWS_PER_PROBE);
          !batch.isEmpty();
          batch = rows.readBatch(ROWS_PER_PROBE)) {
        anchorRows.evaluateGoals(batch);
      }
    }
  }
}
