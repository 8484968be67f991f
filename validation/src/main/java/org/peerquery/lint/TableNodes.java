package org.peerquery.lint;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerquery.model.Table;

/** The nodes of a {@link FlowModel} that describe one table of one peer. */
final class TableNodes {
  /** Further combinations of codes share the variant in which no code is known. */
  private static final int MAX_VARIANT_COUNT = 256;

  /**
   * The rows that have the same known codes, such as those of one attribute in an attribute-value
   * table. The stored rows are a variant of their own.
   */
  static final class Variant {
    final TableNodes table;
    final Map<Integer, Object> codes;

    /** For each column, the node with the source columns that arrive in it, or 0. */
    final int[] valueNodes;

    /** Is set if such a row arrives. 0 until an edge needs it. */
    int rowNode;

    private Variant(TableNodes table, Map<Integer, Object> codes) {
      this.table = table;
      this.codes = codes;
      valueNodes = new int[table.filledNodes.length];
    }
  }

  final Table table;
  final int peerIndex;

  /** Is set if any row arrives. */
  final int rowNode;

  /** For each column, a node that is set if a row can have a value or key in it. */
  final int[] filledNodes;

  /** Like {@link #filledNodes}, but also set if a row gets the column's default. */
  final int[] comparableNodes;

  final Variant storedVariant;
  final List<FlowModel.Entry> readers = new ArrayList<>();

  /** The columns by whose code a reader selects rows. */
  final Set<Integer> selectorColumns = new HashSet<>();

  /** By filter, a node that is set if a row passes it. The readers share them. */
  final Map<List<Object>, Integer> acceptedNodes = new HashMap<>();

  private final Map<Map<Integer, Object>, Variant> derivedVariants = new HashMap<>();

  TableNodes(Table table, int peerIndex, MaskGraph masks) {
    this.table = table;
    this.peerIndex = peerIndex;
    rowNode = masks.addCondition();
    filledNodes = IntStream.generate(masks::addCondition).limit(table.columns().size()).toArray();
    comparableNodes = filledNodes.clone();
    for (int column = 0; column < filledNodes.length; column++) {
      if (table.columns().get(column).defaultValue() != null) {
        comparableNodes[column] = masks.addCondition();
        masks.addEdge(filledNodes[column], MaskGraph.TRUE_NODE, comparableNodes[column]);
      }
    }
    storedVariant = new Variant(this, Map.of());
  }

  Variant internVariant(Map<Integer, Object> codes) {
    boolean hasCapacity =
        derivedVariants.size() < MAX_VARIANT_COUNT || derivedVariants.containsKey(codes);
    return derivedVariants.computeIfAbsent(
        hasCapacity ? codes : Map.of(), key -> new Variant(this, key));
  }

  /**
   * Returns whether the column in {@code plane} of lane 0 arrives in {@code column} of a derived
   * row.
   */
  boolean receivesValue(int column, MaskGraph masks, int plane) {
    return derivedVariants.values().stream()
        .mapToInt(variant -> variant.valueNodes[column])
        .anyMatch(node -> node != 0 && masks.isSet(node, plane, 0));
  }

  String formatColumn(int column) {
    return table.name() + "." + table.columns().get(column).name();
  }
}
