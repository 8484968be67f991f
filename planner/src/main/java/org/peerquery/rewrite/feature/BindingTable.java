package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import org.peerquery.logic.GoalCodec;
import org.peerquery.rewrite.factor.ColumnMap;
import org.peerquery.rewrite.factor.Conversion;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalShape;
import org.peerquery.rewrite.factor.MemoTable;
import org.peerquery.rewrite.factor.Transfer;
import org.peerquery.rewrite.unfold.Workspace;

import java.util.Map;

/**
 * The {@link Binding}s of one search, and what becomes of them under the unfoldings of factors. That
 * depends on no peer, so few results serve the whole graph. Used by one thread.
 */
public final class BindingTable {
  /** The deepest nesting of functions, within what peers accept. */
  private static final int MAX_DEPTH = GoalCodec.MAX_TERM_DEPTH - 1;

  private static final int ID_BITS = 24;

  private final BitSet strictColumns;
  private final Workspace workspace;
  private final Map<List<Binding.Column>, Binding> bindings = new HashMap<>();
  private final MemoTable<Split> splits = new MemoTable<>();
  private final MemoTable<Binding> joins = new MemoTable<>();
  private final List<Feature> features = new ArrayList<>();

  /** A goal that loses one of {@code strictColumns} has no row. */
  public BindingTable(BitSet strictColumns, Workspace workspace) {
    this.strictColumns = strictColumns;
    this.workspace = workspace;
  }

  Binding internBinding(List<Binding.Column> columns) {
    List<Binding.Column> sorted = new ArrayList<>(columns);
    sorted.sort(Comparator.comparingInt(Binding.Column::index));
    return bindings.computeIfAbsent(sorted, _ -> new Binding(bindings.size(), sorted));
  }

  /** Returns a root goal as features of {@code table}. */
  public FeatureGoal splitGoal(FactoredGoal goal, FeatureTable table) {
    ColumnMap map = goal.getColumns();
    List<Binding.Column> columns = new ArrayList<>();
    for (int index = 0; index < map.getColumnCount(); index++) {
      Conversion conversion = map.getConversion(index);
      if (conversion != null) {
        int column = index;
        int[] cells = new int[conversion.getArity()];
        Arrays.setAll(cells, argument -> map.getCell(column, argument));
        columns.add(new Binding.Column(column, conversion, cells));
      }
    }
    Factor[] factors = goal.getFactors();
    Feature[] parts =
        createFeatures(
            Split.listParts(columns, goal.internShape(), this),
            factors[0],
            Arrays.copyOfRange(factors, 1, factors.length),
            table);
    return new FeatureGoal(
        parts.length > 0
            ? parts
            : new Feature[] {table.internFeature(factors[0], internBinding(List.of()))},
        map.getColumnCount());
  }

  /**
   * Sets the results of {@code outcome} to {@code feature} under each unfolding in {@code
   * transfer}, as features of {@code table}.
   */
  public void applyTransfer(Feature feature, Transfer transfer, FeatureTable table, Outcome outcome) {
    boolean complete = transfer.isComplete();
    for (Transfer next = transfer.isEmpty() ? null : transfer; next != null; next = next.getNext()) {
      Split split = splitUnfolding(feature.getBinding(), next.getShape());
      complete &= split.complete();
      if (split.parts() != null) {
        outcome.addResult(
            createFeatures(split.parts(), next.getFirstFactor(), next.getOtherFactors(), table));
      }
    }
    outcome.markUnfolded(complete);
  }

  private Split splitUnfolding(Binding binding, GoalShape shape) {
    long key = (long) binding.getId() << Integer.SIZE | shape.id();
    Split known = splits.get(key);
    if (known != null) {
      return known;
    }
    List<Binding.Column> columns = new ArrayList<>();
    boolean complete = true;
    boolean hasRows = true;
    for (Binding.Column column : binding.getColumns()) {
      Binding.Column composed = ColumnComposer.composeColumn(column, shape.columns());
      if (composed != null && composed.conversion().getDepth() <= MAX_DEPTH) {
        columns.add(composed);
      } else {
        complete &= composed == null;
        hasRows &= !strictColumns.get(column.index());
      }
    }
    return splits.put(
        key, new Split(hasRows ? Split.listParts(columns, shape, this) : null, complete));
  }

  /** Leaves out the factors that neither yield a column nor can fail. */
  private Feature[] createFeatures(
      Split.Part[] parts, Factor first, Factor[] others, FeatureTable table) {
    features.clear();
    for (Split.Part part : parts) {
      Factor joined = null;
      for (int position = 0; position < part.factorIndexes().length; position++) {
        int index = part.factorIndexes()[position];
        Factor factor =
            (index == 0 ? first : others[index - 1])
                .retainSlots(part.usedSlots()[position], workspace);
        joined = joined == null ? factor : joined.joinWith(factor);
      }
      Factor factor = joined != null ? joined : first.retainAnchor();
      if (part.binding().getKnownColumns() != 0 || factor.hasRequirement()) {
        features.add(table.internFeature(factor, part.binding()));
      }
    }
    return features.toArray(new Feature[features.size()]);
  }

  /** Returns the one feature that has the factors and columns of both. */
  public Feature joinFeatures(Feature first, Feature second) {
    int slotCount = first.getFactor().getSlotCount();
    long key =
        ((long) slotCount << ID_BITS | first.getBinding().getId()) << ID_BITS
            | second.getBinding().getId();
    Binding binding = joins.get(key);
    if (binding == null) {
      List<Binding.Column> columns = new ArrayList<>(List.of(first.getBinding().getColumns()));
      for (Binding.Column column : second.getBinding().getColumns()) {
        columns.add(column.mapArguments(slot -> slotCount + slot));
      }
      binding = joins.put(key, internBinding(columns));
    }
    return first.getTable().internFeature(first.getFactor().joinWith(second.getFactor()), binding);
  }
}
