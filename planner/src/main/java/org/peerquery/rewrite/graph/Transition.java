package org.peerquery.rewrite.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.logic.Goal;
import org.peerquery.model.Layout;
import org.peerquery.rewrite.factor.Anchors;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactorTable;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.factor.MemoTable;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.RuleSet;
import org.peerquery.rewrite.unfold.Unfolder;
import org.peerquery.rewrite.unfold.Workspace;

/** The rules that take goals from one layout to another, with their memos. Thread-safe. */
public final class Transition {
  private static final int TRANSFER_BYTES = MemoTable.ENTRY_BYTES + 40;
  private static final int GOAL_BYTES = 140;

  private final Layout targetLayout;
  private final RuleSet rules;
  private final RuleSet codeRules;
  private final FactorTable sourceFactors;
  private final AtomicLong byteCount;
  private final MemoTable<AnchorRule[]> anchorRules = new MemoTable<>();

  /**
   * @param codeRules those that replace the source's constant tables by their rows
   * @param byteCount accumulates the estimated heap use of the memos
   */
  Transition(
      Layout targetLayout,
      RuleSet rules,
      RuleSet codeRules,
      FactorTable sourceFactors,
      AtomicLong byteCount) {
    this.targetLayout = targetLayout;
    this.rules = rules;
    this.codeRules = codeRules;
    this.sourceFactors = sourceFactors;
    this.byteCount = byteCount;
  }

  public Layout getTargetLayout() {
    return targetLayout;
  }

  public RuleSet getRules() {
    return rules;
  }

  /** Returns the rules for an anchor in {@code tableIndex}, in an array not to be modified. */
  public AnchorRule[] getAnchorRules(int tableIndex) {
    AnchorRule[] known = anchorRules.get(tableIndex);
    if (known != null) {
      return known;
    }
    return anchorRules.put(
        tableIndex,
        tableIndex == Anchors.NO_TABLE
            ? new AnchorRule[] {new AnchorRule(this)}
            : Arrays.stream(rules.rulesByTable().apply(tableIndex))
                .map(rule -> new AnchorRule(this, rule, tableIndex))
                .toArray(AnchorRule[]::new));
  }

  FactorTable getSourceFactors() {
    return sourceFactors;
  }

  /** Unfolds an anchored goal through {@code anchoredRules}, into factorized goals. */
  AnchorRule.Transfer unfoldFactor(Factor factor, RuleSet anchoredRules, Workspace workspace) {
    Unfolder.Unfolding unfolding = workspace.unfoldGoal(factor.getGoal(), anchoredRules);
    unfolding = workspace.minimizeUnfolding(workspace.replaceCodeAtoms(unfolding, codeRules));
    List<FactoredGoal> goals = new ArrayList<>();
    for (Goal goal : unfolding.goals()) {
      // A goal without atoms read code rows alone, which the target's stored rows include.
      if (Goals.hasAtoms(goal)) {
        goals.add(
            GoalFactorizer.factorizeGoal(goal, factor.getStrictSlots(), sourceFactors, workspace));
      }
    }
    byteCount.addAndGet(TRANSFER_BYTES + (long) GOAL_BYTES * goals.size());
    return new AnchorRule.Transfer(goals.toArray(FactoredGoal[]::new), unfolding.complete());
  }
}
