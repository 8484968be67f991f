package org.peerquery.rewrite.graph;

import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedRule;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expressions;
import org.peerquery.model.Select;
import org.peerquery.rewrite.factor.Anchors;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.CompiledRule;
import org.peerquery.rewrite.unfold.RuleSet;

/**
 * What the {@code ONLY} rules of a mapping add to its relayed rules, which apply to stored rows
 * too. An {@code ONLY} rule mostly repeats a relayed one with a further column, and then adds
 * nothing to a goal that does not read that column. Thread-safe once all rules are added.
 */
final class OnlyRules {
  /** The rename of a {@code FROM} entry that the relayed rule lacks. */
  private static final int NO_ENTRY = Integer.MAX_VALUE;

  /**
   * By {@code ONLY} rule, the columns outside which a relayed rule yields each of its rows, or null
   * if no relayed rule does.
   */
  private final Map<CompiledRule, @Nullable BitSet> addedColumns = new IdentityHashMap<>(4);

  /** Adds the compiled forms of {@code rule}, which is none of {@code relayedRules}. */
  void addRule(KeyedRule rule, List<CompiledRule> compiledRules, List<KeyedRule> relayedRules) {
    BitSet fewest = null;
    for (KeyedRule relayed : relayedRules) {
      BitSet columns = findAddedColumns(rule, relayed);
      if (columns != null && (fewest == null || columns.cardinality() < fewest.cardinality())) {
        fewest = columns;
      }
    }
    for (CompiledRule compiled : compiledRules) {
      addedColumns.put(compiled, fewest);
    }
  }

  private static @Nullable BitSet findAddedColumns(KeyedRule rule, KeyedRule relayed) {
    int[] entries =
        rule.targetTableIndex() == relayed.targetTableIndex()
            ? matchEntries(rule.select(), relayed.select())
            : null;
    if (entries == null) {
      return null;
    }
    BitSet columns = new BitSet();
    for (int column = 0; column < rule.select().outputs().size(); column++) {
      columns.set(
          column,
          !Expressions.renameEntries(rule.select().outputs().get(column), index -> entries[index])
              .equals(relayed.select().outputs().get(column)));
    }
    rule.choices().forEach(choice -> choice.targetColumns().forEach(columns::set));
    return columns;
  }

  /**
   * Returns for each {@code FROM} entry of {@code select} the equal one of {@code relayed}. Returns
   * null unless {@code relayed} has the same filter, and only {@code LEFT JOIN}s beside those.
   */
  private static int @Nullable [] matchEntries(Select select, Select relayed) {
    int[] entries = new int[select.from().size()];
    BitSet matched = new BitSet();
    for (int index = 0; index < entries.length; index++) {
      Select.From from = select.from().get(index);
      int candidate = matched.length();
      for (; candidate < relayed.from().size(); candidate++) {
        Select.From other = relayed.from().get(candidate);
        entries[index] = candidate;
        if (from.tableIndex() == other.tableIndex()
            && from.optional() == other.optional()
            && renameEntries(from.on(), entries).equals(other.on())) {
          break;
        }
      }
      if (candidate < relayed.from().size()) {
        matched.set(candidate);
      } else {
        entries[index] = NO_ENTRY;
      }
    }
    for (int index = 0; index < relayed.from().size(); index++) {
      if (!matched.get(index) && !relayed.from().get(index).optional()) {
        return null;
      }
    }
    return renameEntries(select.where(), entries).equals(relayed.where()) ? entries : null;
  }

  private static Condition renameEntries(Condition condition, int[] entries) {
    return Conditions.mapOperands(
        condition, operand -> Expressions.renameEntries(operand, index -> entries[index]));
  }

  /**
   * Returns whether a goal with {@code factor} can need {@code anchorRule} for its anchor. A goal
   * without such a factor gets the same rows from another anchor rule, or from relayed rules alone.
   *
   * @param anchorRule one of {@code rules}, or null if {@code factor} has no anchor
   */
  @SuppressWarnings("ReferenceEquality") // The anchor is one of the atoms.
  boolean needsRule(Factor factor, @Nullable CompiledRule anchorRule, RuleSet rules) {
    Atom anchor = Anchors.findAnchor(factor.getGoal());
    if (anchorRule != null && addedColumns.containsKey(anchorRule)) {
      return addsRows(anchorRule, Objects.requireNonNull(anchor));
    }
    for (Conjunction part : Goals.listParts(factor.getGoal())) {
      for (Atom atom : part.getAtomArray()) {
        if (atom != anchor
            && Arrays.stream(rules.findRules(atom))
                .anyMatch(
                    rule ->
                        addedColumns.containsKey(rule)
                            && addsRows(rule, atom)
                            && !rule.contradictsAtom(atom, part))) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean addsRows(CompiledRule onlyRule, Atom atom) {
    BitSet columns = addedColumns.get(onlyRule);
    return columns == null
        || columns.stream().anyMatch(column -> atom.getVariable(column) != Atom.UNUSED);
  }
}
