package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.model.IndexedSet;
import org.peerquery.storage.operator.KeyTree.Edge;
import org.peerquery.storage.operator.KeyTree.Node;
import org.peerquery.storage.scheduler.WorkBudget;
import org.peerquery.storage.snapshot.RowArray;
import org.peerquery.storage.snapshot.RowArrays;

/**
 * Numbers the rows of a {@link KeyTree}'s anchor, so that two have the same <i>class</i> only if
 * their count observes the same of them and of the rows that join them. Sets of rows are ascending
 * ids.
 */
final class RowClassifier {
  private static final int ROWS_PER_WORK_UNIT = 16;
  private static final int BYTES_PER_PAIR = 48;

  private final KeyTree tree;
  private final AnchorRows anchorRows;
  private final TableReader reader;
  private final WorkBudget budget;
  private final Map<Node, List<CellClassifier>> cellClassifiers = new HashMap<>();

  /** A class is a list of numbers: 0 if it is empty, and else 1 plus the index of its last pair. */
  private final IndexedSet<Long> pairs = new IndexedSet<>();

  RowClassifier(
      MergedSubquery subquery,
      KeyTree tree,
      CountObservations observations,
      AnchorRows anchorRows,
      TableReader reader,
      WorkBudget budget) {
    this.anchorRows = anchorRows;
    this.tree = tree;
    this.reader = reader;
    this.budget = budget;
    for (Node node : tree.nodes) {
      List<CellClassifier> classifiers = new ArrayList<>();
      observations
          .listGroups(node)
          .forEach(
              group -> classifiers.add(new CellClassifier(subquery, node.atom, group, budget)));
      cellClassifiers.put(node, classifiers);
    }
  }

  /**
   * Omits the observations that are the same for all rows on {@code path}, and returns whether
   * there were any. The node's candidates must then all be on it.
   */
  boolean omitObservations(Node node, AccessPath path) {
    return getClassifiers(node).removeIf(each -> each.isDecidedBy(path.column(), path.domain()));
  }

  /** Requests all arrays that the tree needs, and returns whether they can be used. */
  boolean loadArrays(RowArrays arrays) {
    boolean hasAll = true;
    for (Node node : tree.nodes) {
      for (CellClassifier classifier : getClassifiers(node)) {
        hasAll &= classifier.loadArrays(arrays::findArray);
      }
      for (Edge edge : node.childEdges) {
        hasAll &= anchorRows.loadJoin(edge, arrays);
      }
    }
    return hasAll;
  }

  /** Returns the class of each of {@code rowIds}, or null beyond {@code maxBytes} of heap. */
  int @Nullable [] classifyRows(Node node, int[] rowIds, long maxBytes) throws SQLException {
    int[] classes = new int[rowIds.length];
    for (CellClassifier classifier : getClassifiers(node)) {
      if (!appendNumbers(classes, classifier.classifyRows(rowIds, reader), maxBytes)) {
        return null;
      }
    }
    for (Edge edge : node.childEdges) {
      int[] numbers =
          edge.isToOne()
              ? classifyReferencedRows(edge, rowIds, maxBytes)
              : classifyReferencingRows(edge, rowIds, maxBytes);
      if (numbers == null || !appendNumbers(classes, numbers, maxBytes)) {
        return null;
      }
    }
    return classes;
  }

  /** Returns for each parent row the class of its child plus 1, or 0 without one. */
  private int @Nullable [] classifyReferencedRows(Edge edge, int[] parentIds, long maxBytes)
      throws SQLException {
    RowArray array = anchorRows.getReferences(edge);
    BitSet children = new BitSet();
    for (int parentId : parentIds) {
      children.set(array.getCode(parentId));
    }
    children.clear(0);
    children.and(Objects.requireNonNullElse(anchorRows.findCandidates(edge.child()), children));
    int[] childIds = children.stream().toArray();
    int[] classes = classifyRows(edge.child(), childIds, maxBytes);
    if (classes == null) {
      return null;
    }
    int[] numbers = new int[parentIds.length];
    for (int position = 0; position < numbers.length; position++) {
      int index = Arrays.binarySearch(childIds, array.getCode(parentIds[position]));
      numbers[position] = index < 0 ? 0 : classes[index] + 1;
    }
    return numbers;
  }

  /** Returns for each parent row the number of the set of its children's classes. */
  private int @Nullable [] classifyReferencingRows(Edge edge, int[] parentIds, long maxBytes)
      throws SQLException {
    RowArray array = anchorRows.getReferences(edge);
    BitSet parents = new BitSet();
    Arrays.stream(parentIds).forEach(parents::set);
    BitSet children = new BitSet();
    BitSet possible = anchorRows.findCandidates(edge.child());
    if (possible != null) {
      possible.stream().filter(rowId -> parents.get(array.getCode(rowId))).forEach(children::set);
    } else {
      budget.chargeRows(array.getLength() / AnchorRows.CODES_PER_WORK_UNIT);
      for (int rowId = 1; rowId < array.getLength(); rowId++) {
        if (parents.get(array.getCode(rowId))) {
          children.set(rowId);
        }
      }
    }
    if (children.cardinality() > maxBytes / AnchorRows.BYTES_PER_ROW) {
      return null;
    }
    int[] childIds = children.stream().toArray();
    int[] classes = classifyRows(edge.child(), childIds, maxBytes);
    if (classes == null) {
      return null;
    }
    long[] entries = new long[childIds.length];
    Arrays.setAll(entries, index -> (long) array.getCode(childIds[index]) << 32 | classes[index]);
    Arrays.sort(entries);
    int[] numbers = new int[parentIds.length];
    for (int index = 0, position = 0; index < entries.length; index++) {
      while (parentIds[position] < entries[index] >>> 32) {
        position++;
      }
      if (index == 0 || entries[index] != entries[index - 1]) {
        numbers[position] = appendNumber(numbers[position], (int) entries[index]);
      }
    }
    return numbers;
  }

  /** Returns whether the classes still fit in {@code maxBytes}. */
  private boolean appendNumbers(int[] classes, int[] numbers, long maxBytes) {
    budget.chargeRows(1 + classes.length / ROWS_PER_WORK_UNIT);
    for (int position = 0; position < classes.length; position++) {
      classes[position] = appendNumber(classes[position], numbers[position]);
    }
    return (long) BYTES_PER_PAIR * pairs.size()
            + cellClassifiers.values().stream()
                .flatMap(List::stream)
                .mapToLong(CellClassifier::getByteCount)
                .sum()
        <= maxBytes;
  }

  private int appendNumber(int list, int number) {
    // An odd factor keeps the pairs distinct, and spreads their hash codes.
    return 1 + pairs.addElement(((long) list << 32 | number) * 0x9E3779B97F4A7C15L);
  }

  private List<CellClassifier> getClassifiers(Node node) {
    return Objects.requireNonNull(cellClassifiers.get(node));
  }
}
