package org.peerquery.rewrite.graph;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedLayout;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Condition;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Records;
import org.peerquery.model.Select;
import org.peerquery.model.Table;
import org.peerquery.model.ValueFunction;
import org.peerquery.rewrite.factor.ConversionTable;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactorTable;
import org.peerquery.rewrite.factor.PlainFactor;
import org.peerquery.rewrite.factor.RecordFactors;
import org.peerquery.rewrite.factor.Transfer;
import org.peerquery.rewrite.unfold.CodeTable;
import org.peerquery.rewrite.unfold.CompiledRule;
import org.peerquery.rewrite.unfold.RuleCompiler;
import org.peerquery.rewrite.unfold.RuleSet;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * A peer with one layout, and the factors over it. Graph versions share the instance until the
 * layout changes. Thread-safe.
 */
public final class CompiledPeer {
  private final String name;
  private final KeyedLayout layout;
  private final long layoutFingerprint;
  private final BitSet[] pathColumns;
  private final Map<Integer, CodeTable> codeTables = new HashMap<>(0);
  private final List<Object> codes;
  private final FactorTable factors;
  private final FactorTable storedFactors;

  private final Map<Integer, CompiledRule[]> identityRules = new ConcurrentHashMap<>(4);
  private final Map<Set<Integer>, RuleSet> codeRules = new ConcurrentHashMap<>(1);
  private final Transition storedTransition;
  private final RecordFactors recordFactors;

  CompiledPeer(String name, Layout publishedLayout, ConversionTable conversions) {
    this.name = name.intern();
    layout = KeyedLayout.of(publishedLayout);
    layoutFingerprint = publishedLayout.computeFingerprint();
    codes = MappingCodes.listCodes(publishedLayout);
    Layout extended = layout.getExtendedLayout();
    int tableCount = extended.tables().size();
    pathColumns = new BitSet[tableCount];
    for (int tableIndex = 0; tableIndex < tableCount; tableIndex++) {
      pathColumns[tableIndex] = findPathColumns(extended, tableIndex);
      if (extended.tables().get(tableIndex).isCodeTable()) {
        codeTables.put(tableIndex, new CodeTable(name, layout, tableIndex));
      }
    }

    RuleSet storedRules = new RuleSet(this::getIdentityRules, Map.of(), extended);
    factors = new FactorTable(extended, null, conversions);
    storedFactors = new FactorTable(extended, storedRules, conversions);
    storedTransition =
        new Transition(
            factors, storedRules, getCodeRules(Set.of()), storedFactors, null, null, () -> null);
    recordFactors = new RecordFactors(publishedLayout, layoutFingerprint, storedFactors);
  }

  public String getName() {
    return name;
  }

  public KeyedLayout getKeyedLayout() {
    return layout;
  }

  public Layout getPublishedLayout() {
    return layout.getPublishedLayout();
  }

  /** Returns the layout with the hidden columns, which goals are over until they are subqueries. */
  public Layout getLayout() {
    return layout.getExtendedLayout();
  }

  public long getLayoutFingerprint() {
    return layoutFingerprint;
  }

  /** Returns whether a join on the column holds only between rows of one path. */
  public boolean isPathColumn(int tableIndex, int column) {
    return pathColumns[tableIndex].get(column);
  }

  List<Object> getCodes() {
    return codes;
  }

  Map<Integer, CodeTable> getCodeTables() {
    return codeTables;
  }

  /** Returns the rules that replace each atom of {@code constantTables} by the table's rows. */
  public RuleSet getCodeRules(Set<Integer> constantTables) {
    return codeRules.computeIfAbsent(constantTables, this::createCodeRules);
  }

  private RuleSet createCodeRules(Set<Integer> constantTables) {
    Map<Integer, CodeTable> replaced = new HashMap<>(codeTables);
    replaced.keySet().retainAll(constantTables);
    Map<Integer, CompiledRule[]> copies = new ConcurrentHashMap<>(4);
    return new RuleSet(
        table ->
            replaced.containsKey(table)
                ? RuleSet.NO_RULES
                : copies.computeIfAbsent(table, _ -> compileCopy(table, column -> column)),
        replaced,
        null);
  }

  public FactorTable getFactors() {
    return factors;
  }

  /** Returns the factors over the stored rows. */
  public FactorTable getStoredFactors() {
    return storedFactors;
  }

  /** Returns the step from the rows of any path to the stored rows, without hidden columns. */
  public Transition getStoredTransition() {
    return storedTransition;
  }

  public RecordFactors getRecordFactors() {
    return recordFactors;
  }

  /** Returns null unless the factor of {@link #getFactors} is plain. */
  public @Nullable PlainFactor findPlainFactor(int factorId, Workspace workspace) {
    if (!recordFactors.hasUnfolding(factorId)) {
      Factor factor = factors.getPackedFactors().getFactor(factorId);
      recordFactors.addUnfolding(factor, findStoredTransfer(factor, workspace));
    }
    return recordFactors.findPlainFactor(factorId);
  }

  /** Returns true only if the factor of {@link #getFactors} unfolds to the stored rows. */
  public boolean isMatchable(int factorId, Workspace workspace) {
    if (!recordFactors.isKnownMatchable(factorId)) {
      Transfer transfer =
          findStoredTransfer(factors.getPackedFactors().getFactor(factorId), workspace);
      if (transfer == null || !transfer.isComplete() || transfer.isEmpty()) {
        return false;
      }
      recordFactors.addMatchableFactor(factorId);
    }
    return true;
  }

  /** Returns null if {@code factor} unfolds only together with the rest of its goal. */
  private @Nullable Transfer findStoredTransfer(Factor factor, Workspace workspace) {
    AnchorRule[] rules = storedTransition.getAnchorRules(factor.getAnchorTable());
    return rules.length == 1 && rules[0].getTransfer(factor).getBranches() == 0
        ? rules[0].transferFactor(factor, workspace)
        : null;
  }

  /** Returns the estimated heap use of the memos. */
  long getByteCount() {
    return factors.getByteCount() + storedFactors.getByteCount();
  }

  /** Compiles on first use, since most tables are never queried. */
  private CompiledRule[] getIdentityRules(int tableIndex) {
    return identityRules.computeIfAbsent(
        tableIndex,
        _ -> compileCopy(tableIndex, column -> layout.getStoredColumn(tableIndex, column)));
  }

  /**
   * Returns the rule that copies each row, with {@code sourceColumns} negative for a stored record
   * or path marker.
   */
  private CompiledRule[] compileCopy(int tableIndex, IntUnaryOperator sourceColumns) {
    List<Expression> cells = new ArrayList<>();
    for (int column = 0; column < getLayout().tables().get(tableIndex).columns().size(); column++) {
      int source = sourceColumns.applyAsInt(column);
      cells.add(
          source >= 0
              ? new Expression.ColumnRef(0, source)
              : layout.isMarkerColumn(tableIndex, column)
                  ? new Expression.Literal(KeyedLayout.PATH_MARKER)
                  : createStoredRecord(tableIndex));
    }
    Select.From table = new Select.From(tableIndex, false, Condition.TRUE);
    CompiledRule rule =
        RuleCompiler.compileSelect(
                new Select(List.of(table), Condition.TRUE, cells, false), getLayout())
            .getFirst();
    return new CompiledRule[] {rule.appendHead(rule.createRowHead(0))};
  }

  private Expression createStoredRecord(int tableIndex) {
    return new Expression.Call(
        new ValueFunction.FormatText(List.of(Records.formatPrefix(name), "")),
        List.of(new Expression.ColumnRef(0, layout.getRecordColumn(tableIndex))));
  }

  /** The key of a code table is an ordinary value on every path, as is a reference to it. */
  private static BitSet findPathColumns(Layout layout, int tableIndex) {
    Table table = layout.tables().get(tableIndex);
    BitSet columns = new BitSet();
    for (int column = 0; column < table.columns().size() && !table.isCodeTable(); column++) {
      ColumnId reference = layout.findReference(new ColumnId(tableIndex, column));
      columns.set(
          column,
          table.columns().get(column).local()
              && (reference == null || !layout.tables().get(reference.tableIndex()).isCodeTable()));
    }
    return columns;
  }
}
