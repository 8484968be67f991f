package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.ColumnMap;
import org.peerquery.rewrite.factor.GoalShape;

import java.util.List;

/**
 * How the factors of any goal with one {@link GoalShape} become features. Immutable.
 *
 * @param parts null if the goal has no row
 * @param complete false if a conversion was too deep
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Split(Part @Nullable [] parts, boolean complete) {
  /**
   * One feature: the join of the factors at {@code factorIndexes}, each with its {@code usedSlots}
   * alone, or the bare anchor if there is none.
   */
  record Part(int[] factorIndexes, long[] usedSlots, Binding binding) {}

  /**
   * Groups {@code columns}, which read cells, by the factors that they share. Two uses of a
   * functional factor equal one, so each column gets its own, however the mappings were written.
   */
  static Part[] listParts(List<Binding.Column> columns, GoalShape shape, BindingTable bindings) {
    List<List<Binding.Column>> groups = new ArrayList<>();
    for (Binding.Column column : columns) {
      List<Binding.Column> merged = new ArrayList<>(List.of(column));
      BitSet factors = collectFactors(merged, shape);
      for (int index = 0; index < shape.factors().size(); index++) {
        GoalShape.FactorShape factor = shape.factors().get(index);
        factors.set(index, factors.get(index) && !(factor.isFunctional() && factor.hasAnchor()));
      }
      groups.removeIf(
          group -> collectFactors(group, shape).intersects(factors) && merged.addAll(group));
      groups.add(merged);
    }
    List<Part> parts = new ArrayList<>();
    groups.forEach(group -> parts.add(createPart(group, shape, bindings)));
    BitSet read = collectFactors(columns, shape);
    for (int index = read.nextClearBit(0);
        index < shape.factors().size();
        index = read.nextClearBit(index + 1)) {
      parts.add(new Part(new int[] {index}, new long[1], bindings.internBinding(List.of())));
    }
    return parts.toArray(new Part[0]);
  }

  /** A goal without an anchor is one factor, which then stands in for it under a constant. */
  private static BitSet collectFactors(List<Binding.Column> columns, GoalShape shape) {
    BitSet factors = new BitSet();
    for (Binding.Column column : columns) {
      factors.set(0, factors.get(0) || !shape.factors().getFirst().hasAnchor());
      for (int cell : column.arguments()) {
        factors.set(ColumnMap.getFactorIndex(cell));
      }
    }
    return factors;
  }

  private static Part createPart(
      List<Binding.Column> columns, GoalShape shape, BindingTable bindings) {
    int[] factorIndexes = collectFactors(columns, shape).stream().toArray();
    int[] firstSlots = new int[factorIndexes.length];
    for (int position = 1; position < factorIndexes.length; position++) {
      firstSlots[position] =
          firstSlots[position - 1] + shape.factors().get(factorIndexes[position - 1]).slotCount();
    }
    long[] usedSlots = new long[factorIndexes.length];
    List<Binding.Column> joined = new ArrayList<>();
    for (Binding.Column column : columns) {
      joined.add(
          column.mapArguments(
              cell -> {
                int position = Arrays.binarySearch(factorIndexes, ColumnMap.getFactorIndex(cell));
                usedSlots[position] |= 1L << ColumnMap.getSlot(cell);
                return firstSlots[position] + ColumnMap.getSlot(cell);
              }));
    }
    return new Part(factorIndexes, usedSlots, bindings.internBinding(joined));
  }
}
