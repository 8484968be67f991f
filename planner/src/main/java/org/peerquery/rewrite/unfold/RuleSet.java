package org.peerquery.rewrite.unfold;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.model.Layout;
import org.peerquery.rewrite.term.Goals;

/**
 * The rules through which a goal unfolds.
 *
 * @param codeTables by table index, the rows that each path has beside those of the rules
 * @param storedLayout if not null, the rules copy stored rows, which hold no keys and respect the
 *     unique columns of this layout
 * @param anchorRule if not null, the only rule for the goal's {@code Anchors}
 * @param ignoresFilters whether each comparison with a literal only requires a value
 */
public record RuleSet(
    IntFunction<CompiledRule[]> rulesByTable,
    Map<Integer, CodeTable> codeTables,
    @Nullable Layout storedLayout,
    @Nullable SoleRule anchorRule,
    boolean ignoresFilters) {
  public static final CompiledRule[] NO_RULES = new CompiledRule[0];

  /** The rule for the atom of {@code tableIndex} that has a variable in {@code rowColumn}. */
  public record SoleRule(CompiledRule rule, int tableIndex, int rowColumn) {}

  public RuleSet(
      IntFunction<CompiledRule[]> rulesByTable,
      Map<Integer, CodeTable> codeTables,
      @Nullable Layout storedLayout) {
    this(rulesByTable, codeTables, storedLayout, null, false);
  }

  /** Returns the rules that can yield the row of {@code atom}. */
  public CompiledRule[] findRules(Atom atom) {
    return anchorRule != null
            && atom.getTableIndex() == anchorRule.tableIndex()
            && atom.getWidth() > anchorRule.rowColumn()
        ? new CompiledRule[] {anchorRule.rule()}
        : rulesByTable.apply(atom.getTableIndex());
  }

  public RuleSet withAnchorRule(SoleRule rule) {
    return new RuleSet(rulesByTable, codeTables, storedLayout, rule, ignoresFilters);
  }

  public RuleSet withoutFilters() {
    return new RuleSet(rulesByTable, codeTables, storedLayout, anchorRule, true);
  }

  boolean isCodeAtom(Atom atom) {
    return codeTables.containsKey(atom.getTableIndex());
  }

  /** Orders the atoms so that the others bind the columns by which code rows are looked up. */
  Conjunction moveCodeAtomsLast(Conjunction part) {
    if (codeTables.isEmpty()) {
      return part;
    }
    Atom[] atoms = part.getAtomArray().clone();
    Arrays.sort(atoms, Comparator.comparing(this::isCodeAtom));
    return Goals.replaceAtoms(part, atoms);
  }
}
