package org.peerquery.rewrite.graph;

import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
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
 * nothing to a goal that does not read that column. Immutable.
 */
final class OnlyRules {
  /** The rename of a {@code FROM} entry that the relayed rule lacks. */
  private static final int NO_ENTRY = Integer.MAX_VALUE;

  /**
   * By {@code ONLY} rule, the columns outside which a relayed rule yields each of its rows, or null
   * if no relayed rule does.
   */
  private final IdentityHashMap<CompiledRule, @Nullable BitSet> addedColumns =
      new IdentityHashMap<>(4);

  /**
   * By rule, the index among the relayed rules of its table of one with the same required body, and
   * the same cells outside {@link #addedColumns}.
   */
  private final IdentityHashMap<CompiledRule, Integer> relayedIndexes = new IdentityHashMap<>();

  /** {@code compiledRules} has the compiled forms of each of {@code rules}. */
  OnlyRules(List<KeyedRule> rules, List<List<CompiledRule>> compiledRules) {
    Map<Integer, Integer> countsByTable = new HashMap<>();
    for (int index = 0; index < rules.size(); index++) {
      if (!rules.get(index).select().storedOnly()) {
        int table = rules.get(index).targetTableIndex();
        for (CompiledRule compiled : compiledRules.get(index)) {
          relayedIndexes.put(compiled, countsByTable.merge(table, 1, Integer::sum) - 1);
        }
      }
    }
    for (int index = 0; index < rules.size(); index++) {
      if (rules.get(index).select().storedOnly()) {
        addOnlyRule(index, rules, compiledRules);
      }
    }
  }

  private void addOnlyRule(
      int index, List<KeyedRule> rules, List<List<CompiledRule>> compiledRules) {
    BitSet fewest = null;
    int closestIndex = -1;
    for (int other = 0; other < rules.size(); other++) {
      BitSet columns = findAddedColumns(rules.get(index), rules.get(other));
      if (columns != null && (fewest == null || columns.cardinality() < fewest.cardinality())) {
        fewest = columns;
        closestIndex = other;
      }
    }
    List<CompiledRule> own = compiledRules.get(index);
    for (CompiledRule compiled : own) {
      addedColumns.put(compiled, fewest);
    }
    List<CompiledRule> closest = fewest == null ? List.of() : compiledRules.get(closestIndex);
    if (own.size() == 1 && closest.size() == 1 && closest.getFirst().choiceCount() == 0) {
      int[] entries =
          Objects.requireNonNull(
              matchEntries(rules.get(index).select(), rules.get(closestIndex).select()));
      long required = own.getFirst().requiredTables();
      if (required == closest.getFirst().requiredTables()
          && IntStream.range(0, entries.length)
              .allMatch(entry -> ((required >> entry) & 1) == 0 || entries[entry] == entry)) {
        relayedIndexes.put(own.getFirst(), relayedIndexes.get(closest.getFirst()));
      }
    }
  }

  private static @Nullable BitSet findAddedColumns(KeyedRule rule, KeyedRule relayed) {
    int[] entries =
        rule.targetTableIndex() == relayed.targetTableIndex() && !relayed.select().storedOnly()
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
  boolean needsRule(Factor factor, @Nullable CompiledRule anchorRule, RuleSet rules) {
    return (anchorRule != null && addedColumns.containsKey(anchorRule))
        ? addsAnchorRows(factor, anchorRule)
        : addsOtherRows(factor, rules);
  }

  /**
   * Returns the index among the relayed rules of its table of one through which {@code factor}
   * unfolds as through {@code anchorRule}, or -1.
   */
  int findRelayedIndex(Factor factor, CompiledRule anchorRule, RuleSet rules) {
    Integer index = relayedIndexes.get(anchorRule);
    return (index == null || addsAnchorRows(factor, anchorRule) || addsOtherRows(factor, rules))
        ? -1
        : index;
  }

  private boolean addsAnchorRows(Factor factor, CompiledRule anchorRule) {
    return addsRows(anchorRule, Objects.requireNonNull(Anchors.findAnchor(factor.getGoal())));
  }

  @SuppressWarnings("ReferenceEquality") // The anchor is one of the atoms.
  private boolean addsOtherRows(Factor factor, RuleSet rules) {
    Atom anchor = Anchors.findAnchor(factor.getGoal());
    for (Conjunction part : Goals.listParts(factor.getGoal())) {
      for (Atom atom : part.getAtomArray()) {
        for (CompiledRule rule : atom == anchor ? RuleSet.NO_RULES : rules.findRules(atom)) {
          if (addsRows(rule, atom) && !rule.contradictsAtom(atom, part)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean addsRows(CompiledRule rule, Atom atom) {
    BitSet columns = addedColumns.get(rule);
    if (columns == null) {
      return addedColumns.containsKey(rule);
    }
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      if (atom.getVariable(column) != Atom.UNUSED) {
        return true;
      }
    }
    return false;
  }
}
