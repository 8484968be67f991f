package org.peerquery.rewrite.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Layout;
import org.peerquery.model.Table;
import org.peerquery.rewrite.unfold.CompiledRule;

/**
 * The parts of a rule's body that connect only through one of its tables; see {@link AnchorRule}.
 */
final class RuleBranches {
  private final CompiledRule rule;
  private final int anchorIndex;

  /** The variables of the anchor, and those that the required joins make equal to one of them. */
  private final BitSet anchorVariables = new BitSet();

  /** For each table of the body, a bit for each table in its branch. */
  private final long[] branches;

  private RuleBranches(CompiledRule rule, int anchorIndex, boolean followsJoins) {
    this.rule = rule;
    this.anchorIndex = anchorIndex;
    CompiledRule.SourceTable anchor = rule.tables()[anchorIndex];
    anchorVariables.set(anchor.firstVariable(), anchor.getRowVariable() + 1);
    int[] joins = rule.where().joins();
    for (int index = 0; followsJoins && index < joins.length; index++) {
      if (anchorVariables.get(joins[index]) && !anchorVariables.get(joins[index ^ 1])) {
        anchorVariables.set(joins[index ^ 1]);
        index = -1;
      }
    }
    branches = new long[rule.tables().length];
    Arrays.setAll(branches, index -> 1L << index);
    connectTables(rule.where(), 0);
    for (int index = 0; index < branches.length; index++) {
      connectTables(rule.tables()[index].on(), index == anchorIndex ? 0 : 1L << index);
    }
  }

  /**
   * Returns the branches around the hub of the body: the required table that separates the most
   * target columns, and among equals the one that the record key is made from. That is the same
   * table in most rules that read a layout, so goals from different paths get the same anchor and
   * can prune each other. Returns null if the body requires code tables alone, whose rows no later
   * rule yields.
   */
  static @Nullable RuleBranches chooseAnchor(CompiledRule rule, Table target, Layout sourceLayout) {
    BitSet keyTables = new BitSet();
    for (int column : target.getRecordKey()) {
      CompiledRule.Head head = rule.heads()[column];
      for (Term term : head == null ? List.<Term>of() : head.terms()) {
        Terms.visitVariables(term, read -> keyTables.set(rule.findTable(read)));
      }
    }
    int bestIndex = -1;
    int bestScore = -1;
    for (int index = 0; index < rule.tables().length; index++) {
      Table table = sourceLayout.tables().get(rule.tables()[index].tableIndex());
      int score =
          2 * new RuleBranches(rule, index, false).countSeparateColumns()
              + (keyTables.get(index) ? 1 : 0);
      if ((rule.requiredTables() >> index & 1) != 0 && !table.isCodeTable() && score > bestScore) {
        bestIndex = index;
        bestScore = score;
      }
    }
    return bestIndex < 0 ? null : new RuleBranches(rule, bestIndex, true);
  }

  private int countSeparateColumns() {
    long[] columns = listBranchesByColumn();
    Set<CompiledRule.Head> heads = new HashSet<>();
    long seen = 0;
    int count = 0;
    for (int column = 0; column < columns.length; column++) {
      CompiledRule.Head head = rule.heads()[column];
      count += head != null && heads.add(head) && (columns[column] & seen) == 0 ? 1 : 0;
      seen |= columns[column];
    }
    return count;
  }

  /** Returns the cells that stand for the rows of the tables in {@code selected} branches. */
  List<CompiledRule.Head> createRowHeads(long selected) {
    List<CompiledRule.Head> heads = new ArrayList<>();
    for (int index = 0; index < branches.length; index++) {
      if ((selected >> index & 1) != 0) {
        heads.add(rule.createRowHead(index));
      }
    }
    return heads;
  }

  /** Returns whether one of {@code selected} is a choice of keys, or could be. */
  boolean includesChoice(long selected) {
    return selected >>> branches.length != 0 || branches.length + rule.choiceCount() > Long.SIZE;
  }

  int getAnchorIndex() {
    return anchorIndex;
  }

  CompiledRule.Head createRowHead() {
    return rule.createRowHead(anchorIndex);
  }

  /** A choice of keys counts as a branch. Past 64 the bits repeat, which is still exact. */
  long[] listBranchesByColumn() {
    long[] result = new long[rule.heads().length];
    for (int column = 0; column < result.length; column++) {
      CompiledRule.Head head = rule.heads()[column];
      CompiledRule.Choice choice = head == null ? null : head.choice();
      if (choice != null) {
        result[column] = 1L << (branches.length + choice.index());
        for (CompiledRule.Head alternative : choice.alternatives()) {
          result[column] |= findBranches(alternative);
        }
      } else if (head != null) {
        result[column] = findBranches(head);
      }
    }
    return result;
  }

  private long findBranches(CompiledRule.Head head) {
    long[] found = {0};
    head.terms().forEach(term -> Terms.visitVariables(term, read -> found[0] |= findBranch(read)));
    return found[0];
  }

  private long findBranch(int variable) {
    return anchorVariables.get(variable) ? 0 : branches[rule.findTable(variable)];
  }

  /**
   * Connects the tables that each of {@code conditions} reads with each other and {@code owner}.
   */
  private void connectTables(CompiledRule.Conditions conditions, long owner) {
    int[] joins = conditions.joins();
    for (int index = 0; index < joins.length; index += 2) {
      mergeBranches(owner | findBranch(joins[index]) | findBranch(joins[index + 1]));
    }
    for (Constraint constraint : conditions.others().constraints()) {
      long[] tables = {owner};
      Terms.visitVariables(constraint, read -> tables[0] |= findBranch(read));
      mergeBranches(tables[0]);
    }
  }

  private void mergeBranches(long tables) {
    long merged = tables;
    for (long branch : branches) {
      merged |= (branch & tables) != 0 ? branch : 0;
    }
    for (int index = 0; index < branches.length; index++) {
      branches[index] = (merged >> index & 1) != 0 ? merged : branches[index];
    }
  }
}
