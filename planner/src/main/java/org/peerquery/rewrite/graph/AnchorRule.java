package org.peerquery.rewrite.graph;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.rewrite.factor.Anchors;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.MemoTable;
import org.peerquery.rewrite.factor.Transfer;
import org.peerquery.rewrite.unfold.CompiledRule;
import org.peerquery.rewrite.unfold.RuleSet;
import org.peerquery.rewrite.unfold.Unfolder;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * One rule as the source of an anchor row, which fills the {@link Transfer}s of the factors that
 * are unfolded through it. Thread-safe.
 *
 * <p>One required table of the rule's body becomes the new anchor. The other tables fall into
 * <i>branches</i> that connect only through it. Factors that read disjoint branches match
 * independently of each other, so each unfolds by itself. Factors that share a branch must see the
 * same rows of it, and are joined first.
 */
public final class AnchorRule {
  private final Transition transition;
  private final int index;
  private final RuleSet rules;
  private final @Nullable CompiledRule rule;
  private final @Nullable RuleBranches ruleBranches;

  /** The branches that each target column reads, or null if the result has no such anchor. */
  private final long @Nullable [] branchesByColumn;

  private final MemoTable<Boolean> unfilteredMatches = new MemoTable<>();

  /** Creates the instance for goals without an anchor, whose atoms all take any rule. */
  AnchorRule(Transition transition, int index) {
    this.index = index;
    this.transition = transition;
    rules = transition.getRules();
    rule = null;
    ruleBranches = null;
    branchesByColumn = null;
  }

  AnchorRule(Transition transition, int index, CompiledRule rule, int tableIndex) {
    this.index = index;
    this.transition = transition;
    this.rule = rule;
    RuleBranches best =
        RuleBranches.chooseAnchor(
            rule,
            transition.getTargetLayout().tables().get(tableIndex),
            transition.getSourceFactors().getLayout());
    ruleBranches = best;
    branchesByColumn = best == null ? null : best.listBranchesByColumn();
    CompiledRule anchored = rule.appendHead(best == null ? null : best.createRowHead());
    rules =
        transition
            .getRules()
            .withAnchorRule(new RuleSet.SoleRule(anchored, tableIndex, rule.heads().length));
  }

  public int getLine() {
    return rule == null ? 0 : rule.line();
  }

  /** Returns the index of this rule's transfer in each factor. */
  int getIndex() {
    return index;
  }

  Transfer getTransfer(Factor factor) {
    Transfer known = factor.findTransfer(index);
    if (known != null) {
      return known;
    }
    OnlyRules onlyRules = transition.getOnlyRules();
    boolean isRedundant =
        onlyRules != null && !onlyRules.needsRule(factor, rule, transition.getRules());
    return factor.addTransfer(index, new Transfer(findBranches(factor), isRedundant));
  }

  /** Returns a bit for each branch that {@code factor} reads. */
  private long findBranches(Factor factor) {
    if (branchesByColumn == null) {
      // The whole goal unfolds at once, and then chooses a new anchor.
      return 1;
    }
    long branches = 0;
    for (int column : factor.getAnchorColumns()) {
      branches |= branchesByColumn[column];
    }
    return branches;
  }

  /**
   * Returns whether {@code factor} has the same results whichever rows its branches match. A child
   * row that joins through a key made from a branch's row is the usual case. Such a factor unfolds
   * by itself even beside others that read the same branch.
   */
  boolean decideIndependence(Factor factor, Workspace workspace) {
    boolean independent = testIndependence(factor, workspace);
    getTransfer(factor).setIndependence(independent);
    return independent;
  }

  /** Each result beside each match of the branches must also be a result with that very match. */
  private boolean testIndependence(Factor factor, Workspace workspace) {
    long branches = findBranches(factor);
    RuleSet.SoleRule sole = rules.anchorRule();
    if (ruleBranches == null
        || sole == null
        || ruleBranches.includesChoice(branches)
        || (factor.isFunctional() && factor.hasOutputs())) {
      return false;
    }
    CompiledRule extended = sole.rule();
    List<CompiledRule.Head> rowHeads = ruleBranches.createRowHeads(branches);
    for (CompiledRule.Head head : rowHeads) {
      extended = extended.appendHead(head);
    }
    RuleSet rowRules =
        rules.withAnchorRule(new RuleSet.SoleRule(extended, sole.tableIndex(), sole.rowColumn()));
    Goal goal = factor.getGoal();
    Unfolder.Unfolding alone = workspace.minimizeUnfolding(workspace.unfoldGoal(goal, rules));
    Unfolder.Unfolding rows =
        workspace.unfoldGoal(
            Anchors.appendAnchorColumns(Anchors.retainAnchor(goal), rowHeads.size()), rowRules);
    Unfolder.Unfolding together =
        workspace.unfoldGoal(Anchors.appendAnchorColumns(goal, rowHeads.size()), rowRules);
    if (!alone.complete() || !rows.complete()) {
      return false;
    }
    for (Goal result : alone.goals()) {
      for (Goal match : rows.goals()) {
        Goal product = Anchors.joinGoals(List.of(result, workspace.canonicalizeGoal(match)));
        if (together.goals().stream()
            .noneMatch(container -> workspace.containsGoal(container, product))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Each result includes the rule's whole required body, whose branches then become factors. */
  public Transfer transferFactor(Factor factor, Workspace workspace) {
    Transfer transfer = getTransfer(factor);
    if (!transfer.isUnfolded()) {
      AnchorRule relayed = rule == null ? null : transition.findRelayedRule(factor, rule);
      if (relayed != null && relayed.getAnchorIndex() == getAnchorIndex()) {
        transfer.copyUnfoldings(relayed.transferFactor(factor, workspace));
      } else {
        transition.unfoldFactor(factor, selectRules(factor), transfer, workspace);
      }
    }
    return transfer;
  }

  private RuleSet selectRules(Factor factor) {
    if (rule != null && RecordVariants.isVariant(rule)) {
      return rules;
    }
    RuleSet selected = transition.selectRules(factor.getGoal());
    RuleSet.SoleRule anchorRule = rules.anchorRule();
    return anchorRule == null ? selected : selected.withAnchorRule(anchorRule);
  }

  /** Returns the index of the body's table that becomes the new anchor, or -1. */
  int getAnchorIndex() {
    return ruleBranches == null ? -1 : ruleBranches.getAnchorIndex();
  }

  /** Returns whether {@code factor} would unfold if no literal or filter had to match. */
  public boolean matchesWithoutFilters(Factor factor, Workspace workspace) {
    Boolean known = unfilteredMatches.get(factor.getId());
    return known != null
        ? known
        : unfilteredMatches.put(
            factor.getId(),
            !workspace.unfoldGoal(factor.getGoal(), rules.withoutFilters()).goals().isEmpty());
  }
}
