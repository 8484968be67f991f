package org.peerquery.rewrite.feature;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.MemoTable;
import org.peerquery.rewrite.graph.Transition;

/**
 * What one search has learned about the features of one {@link FeatureTable} under the rules of one
 * {@link Transition}. Only {@link GoalUnfolder} fills it, under the lock of its source.
 *
 * <p>The results of a feature start with 1 if they are complete, and else 0. Each alternative
 * follows as a count and that many features. A count of 0 ends them.
 */
public final class StepTable {
  // The fields of the entry for a feature and a rule. Each is 0 until it is known.
  static final int BRANCHES = 0;
  static final int RESULTS = 1;
  private static final int ENTRY_LENGTH = 2;

  private static final int NO_ANCHOR_YET = Integer.MIN_VALUE;
  private static final int INITIAL_RESULT_LENGTH = 64;
  private static final int[] NO_ENTRIES = {};

  private final Transition transition;
  private final FeatureTable target;
  private final FeatureTable source;
  private int anchorTable = NO_ANCHOR_YET;
  private int firstRuleIndex;
  private int ruleCount;
  private int[] entries = NO_ENTRIES;
  private int[] results = NO_ENTRIES;

  /** No results start at 0. */
  private int resultLength = 1;

  private @Nullable MemoTable<Integer> joinResults;

  /** The table for goals with another anchor, which take other rules. */
  private @Nullable StepTable next;

  /** Goals go from {@code target} to {@code source}, against the direction of the rules. */
  public StepTable(Transition transition, FeatureTable target, FeatureTable source) {
    this.transition = transition;
    this.target = target;
    this.source = source;
  }

  /** Returns the table for the rules that fill the anchor of {@code goal}. */
  StepTable selectRules(int[] goal) {
    int goalAnchorTable = target.getAnchorTable(goal);
    if (anchorTable == NO_ANCHOR_YET) {
      anchorTable = goalAnchorTable;
      long ruleIndexes = transition.getRuleIndexes(anchorTable);
      firstRuleIndex = (int) ruleIndexes;
      ruleCount = (int) (ruleIndexes >> Integer.SIZE);
    }
    if (anchorTable == goalAnchorTable) {
      return this;
    }
    if (next == null) {
      next = new StepTable(transition, target, source);
    }
    return next.selectRules(goal);
  }

  /** Loads the start of each array into the cache. Needs no lock; the result means nothing. */
  public int prefetchArrays() {
    return entries.length + results.length + source.prefetchArrays();
  }

  Transition getTransition() {
    return transition;
  }

  FeatureTable getTarget() {
    return target;
  }

  FeatureTable getSource() {
    return source;
  }

  int getRuleCount() {
    return ruleCount;
  }

  /** Returns the index of the rule's transfer in each factor. */
  int getRuleIndex(int ruleNumber) {
    return firstRuleIndex + ruleNumber;
  }

  /** Returns the array that positions refer to, until the next value is appended. */
  int[] getResults() {
    return results;
  }

  /** Returns the position of {@code value}. */
  int appendResult(int value) {
    if (resultLength >= results.length) {
      results = Arrays.copyOf(results, Math.max(INITIAL_RESULT_LENGTH, 2 * resultLength));
    }
    results[resultLength] = value;
    return resultLength++;
  }

  /** Returns the positions of the results of joined features. */
  MemoTable<Integer> getJoinResults() {
    if (joinResults == null) {
      joinResults = new MemoTable<>();
    }
    return joinResults;
  }

  int getField(int feature, int ruleNumber, int field) {
    int index = (feature * ruleCount + ruleNumber) * ENTRY_LENGTH + field;
    return index < entries.length ? entries[index] : 0;
  }

  int setField(int feature, int ruleNumber, int field, int value) {
    int index = (feature * ruleCount + ruleNumber) * ENTRY_LENGTH + field;
    if (index >= entries.length) {
      entries = Arrays.copyOf(entries, target.getCapacity() * ruleCount * ENTRY_LENGTH);
    }
    entries[index] = value;
    return value;
  }
}
