package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.model.Row;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.snapshot.RowArray;
import org.peerquery.storage.snapshot.RowArrays;

/**
 * Computes a large count on a snapshot without reading most of its rows. It divides the candidate
 * records into the classes of a {@link RowClassifier}, and evaluates the goals on one record of
 * each class, which counts for all. See journal/large-members.md. Used once.
 */
final class ClassCount {
  private final MergedSubquery subquery;
  private final KeyTree tree;
  private final AnchorRows anchorRows;
  private final RowClassifier classifier;
  private final ResultCollector collector;

  // By class, the id of its first row and the number of its rows.
  private int[] firstRowIds = new int[64];
  private int[] rowCounts = new int[64];

  /** {@code collector} is that of {@code anchorRows}, and must have no row yet. */
  ClassCount(
      MergedSubquery subquery,
      KeyTree tree,
      AnchorRows anchorRows,
      RowClassifier classifier,
      ResultCollector collector) {
    this.subquery = subquery;
    this.tree = tree;
    this.anchorRows = anchorRows;
    this.classifier = classifier;
    this.collector = collector;
  }

  /**
   * Adds all records to the collector, with the ids that the expression {@code record} gives them.
   * Returns false, and adds none, if an array is missing or the classes are too many.
   */
  boolean collectRecords(RowArrays arrays, int record) throws SQLException {
    AnchorRows.Start start = anchorRows.findOnlyStart();
    AccessPath path = start == null ? null : start.path();
    boolean isExact =
        start != null
            && path != null
            && classifier.omitObservations(tree.getNode(start.atomIndex()), path);
    RowArray records =
        arrays.findArray(
            new RowArray.Key(RowArray.Kind.RECORDS, tree.getAnchor().atom.getTableIndex(), 0));
    if (!classifier.loadArrays(arrays) || records == null || !records.isApplicable()) {
      return false;
    }
    BitSet rowIds =
        anchorRows.startsFromAllRows()
            ? listRowIds(records)
            : Objects.requireNonNull(anchorRows.findRowIds(isExact, Long.MAX_VALUE));
    long maxBytes = collector.getMemoryLimit() / 2;
    int batchLength = Math.clamp(maxBytes / AnchorRows.BYTES_PER_ROW, 1, Integer.MAX_VALUE);
    for (int next = rowIds.nextSetBit(0); next >= 0; ) {
      int[] batch = new int[Math.min(batchLength, rowIds.get(next, rowIds.length()).cardinality())];
      for (int index = 0; index < batch.length; index++, next = rowIds.nextSetBit(next + 1)) {
        batch[index] = next;
      }
      int[] classes = classifier.classifyRows(tree.getAnchor(), batch, maxBytes);
      if (classes == null) {
        return false;
      }
      for (int index = 0; index < batch.length; index++) {
        addRow(batch[index], classes[index]);
      }
    }
    evaluateClasses(record);
    return true;
  }

  private static BitSet listRowIds(RowArray records) {
    BitSet rowIds = new BitSet(records.getLength());
    IntStream.range(1, records.getLength())
        .filter(id -> records.getCode(id) != 0)
        .forEach(rowIds::set);
    return rowIds;
  }

  private void addRow(int rowId, int rowClass) {
    if (rowClass >= rowCounts.length) {
      rowCounts = Arrays.copyOf(rowCounts, 2 * rowClass);
      firstRowIds = Arrays.copyOf(firstRowIds, 2 * rowClass);
    }
    if (rowCounts[rowClass]++ == 0) {
      firstRowIds[rowClass] = rowId;
    }
  }

  /**
   * Equal rows without a key are in one class, so each row read here has a record id of its own.
   */
  private void evaluateClasses(int record) throws SQLException {
    Atom anchor = tree.getAnchor().atom;
    int recordColumn = tree.getRecordColumn(anchor);
    TreeBinding binding = new TreeBinding(subquery.expressions());
    int[] classes =
        IntStream.range(0, rowCounts.length).filter(each -> rowCounts[each] > 0).toArray();
    for (int start = 0; start < classes.length; start += RowIdProbes.ROWS_PER_PROBE) {
      int[] batch =
          Arrays.copyOfRange(
              classes, start, Math.min(classes.length, start + RowIdProbes.ROWS_PER_PROBE));
      Map<Object, Integer> weights = new HashMap<>();
      collector.setRecordWeights(id -> Objects.requireNonNull(weights.get(id)));
      Probe probe = RowIdProbes.createProbe(Arrays.stream(batch).map(each -> firstRowIds[each]));
      try (RowStream stream = anchorRows.openRows(List.of(probe).iterator())) {
        int rowIndex = 0;
        for (List<Row> rows = stream.readBatch(batch.length);
            !rows.isEmpty();
            rows = stream.readBatch(batch.length)) {
          for (Row row : rows) {
            binding.clearVariables();
            binding.bindVariable(anchor.getVariable(recordColumn), row.get(recordColumn));
            weights.put(binding.evaluateExpression(record), rowCounts[batch[rowIndex++]]);
          }
          anchorRows.evaluateGoals(rows);
        }
      }
    }
  }
}
