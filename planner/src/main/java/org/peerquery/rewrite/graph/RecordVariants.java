package org.peerquery.rewrite.graph;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyedLayout;
import org.peerquery.keys.KeyedRule;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Goal;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.CompiledRule;
import org.peerquery.rewrite.unfold.RuleSet;

/**
 * The rules of a mapping without those that write the key of a lookup row with its record. The
 * variant without the record has the same cells and joins, so only a goal that reads a record needs
 * both. They would double the cases of an unfolding for each lookup. Immutable.
 */
record RecordVariants(RuleSet otherRules, KeyedLayout targetLayout) {
  /** Returns null if none of {@code rules} is such a variant. */
  static @Nullable RecordVariants findVariants(RuleSet rules, KeyedLayout targetLayout) {
    CompiledRule[][] others = new CompiledRule[targetLayout.getPublishedLayout().tables().size()][];
    boolean hasVariant = false;
    for (int table = 0; table < others.length; table++) {
      CompiledRule[] all = rules.rulesByTable().apply(table);
      others[table] =
          Arrays.stream(all).filter(rule -> !isVariant(rule)).toArray(CompiledRule[]::new);
      hasVariant |= others[table].length < all.length;
    }
    return hasVariant
        ? new RecordVariants(
            new RuleSet(table -> others[table], rules.codeTables(), null), targetLayout)
        : null;
  }

  static boolean isVariant(CompiledRule rule) {
    for (CompiledRule.Head head : rule.heads()) {
      String label = head == null || head.choice() != null ? null : head.keyLabel();
      if (label != null && KeyedRule.isRecordVariant(label)) {
        return true;
      }
    }
    return false;
  }

  boolean readsRecord(Goal goal) {
    return Goals.hasPart(goal, part -> Goals.hasAtom(part, this::readsRecord));
  }

  private boolean readsRecord(Atom atom) {
    return atom.getVariable(targetLayout.getRecordColumn(atom.getTableIndex())) != Atom.UNUSED;
  }
}
