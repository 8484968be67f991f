package org.peerquery.rewrite.feature;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.graph.Transition;

/**
 * What one search has learned about the features of one {@link FeatureTable} under the rules of
 * some {@link Transition}s. The entries of a feature for all rules are adjacent, because a goal
 * takes them one after the other. Only {@link GoalUnfolder} fills it. Used by one thread.
 *
 * <p>The low half of an entry has the feature's branches, and the high half its <i>results</i>.
 * Each is 0 until it is known. Negative results are inline: they are complete, and hold the at most
 * three features of the only alternative. Positive ones are the position of a list, which starts
 * with 1 if it is complete, and else 0. Each alternative follows as a count and that many features.
 * A count of 0 ends them.
 */
public final class StepTable {
  /** The inline results without an alternative. */
  static final int NO_RESULT = Integer.MIN_VALUE;

  /** Inline results have one more than each feature's number, from the lowest bits on. */
  static final int INLINE_BITS = 10;

  static final int MAX_INLINE_COUNT = 3;

  private static final int NO_ANCHOR_YET = Integer.MIN_VALUE;
  private static final int INITIAL_LIST_LENGTH = 16;
  private static final int[] NO_INTS = {};
  private static final long[] NO_ENTRIES = {};
  private static final long[] NO_JOINS = new long[2];

  private final FeatureTable target;
  private final @Nullable Transition[] transitions;
  private final boolean skipsRedundantRules;
  private int anchorTable = NO_ANCHOR_YET;

  /**
   * For each transition the number of its first rule, then the count of all, then their indexes.
   */
  private int[] rules = NO_INTS;

  private int ruleCount;
  private long[] entries = NO_ENTRIES;
  private int[] lists = NO_INTS;

  /** No list starts at 0. */
  private int listLength = 1;

  /** An open hash table. An entry is the key of joined features, and then their results. */
  private long[] joinResults = NO_JOINS;

  private int joinCount;

  /** The table for goals with another anchor, which take other rules. */
  private @Nullable StepTable next;

  /**
   * Goals leave {@code target}, against the direction of the rules. Those of one transition must
   * always go to the same table. A null transition has no rule.
   */
  public StepTable(FeatureTable target, @Nullable Transition... transitions) {
    this(target, transitions, /* skipsRedundantRules= */ false);
  }

  private StepTable(
      FeatureTable target, @Nullable Transition[] transitions, boolean skipsRedundantRules) {
    this.target = target;
    this.transitions = transitions;
    this.skipsRedundantRules = skipsRedundantRules;
  }

  /**
   * Returns the steps of whole goals that have also taken the relay edges of the mapping, and so
   * need no rule that is {@link Transition#isRedundant redundant} for all their features.
   */
  public static StepTable createBesideRelays(FeatureTable target, @Nullable Transition transition) {
    return new StepTable(target, new Transition[] {transition}, /* skipsRedundantRules= */ true);
  }

  boolean skipsRedundantRules() {
    return skipsRedundantRules;
  }

  /** Returns the table for the rules that fill the anchor of {@code goal}. */
  StepTable selectRules(int[] goal) {
    int goalAnchorTable = target.getAnchorTable(goal);
    if (anchorTable == NO_ANCHOR_YET) {
      anchorTable = goalAnchorTable;
      loadRules();
    }
    if (anchorTable == goalAnchorTable) {
      if (entries.length < target.getSize() * ruleCount) {
        entries = Arrays.copyOf(entries, target.getCapacity() * ruleCount);
      }
      return this;
    }
    if (next == null) {
      next = new StepTable(target, transitions, skipsRedundantRules);
    }
    return next.selectRules(goal);
  }

  private void loadRules() {
    long[] ranges = new long[transitions.length];
    for (int index = 0; index < ranges.length; index++) {
      Transition transition = transitions[index];
      ranges[index] = transition == null ? 0 : transition.getRuleIndexes(anchorTable);
      ruleCount += (int) (ranges[index] >> Integer.SIZE);
    }
    rules = new int[ranges.length + 1 + ruleCount];
    for (int index = 0, rule = 0; index < ranges.length; index++) {
      for (int offset = 0; offset < (int) (ranges[index] >> Integer.SIZE); offset++) {
        rules[ranges.length + 1 + rule++] = (int) ranges[index] + offset;
      }
      rules[index + 1] = rule;
    }
  }

  /**
   * Reads the entries of {@code goal}, and the shared memos of its new features. A cache miss costs
   * an eighth as much in a short loop, where it overlaps with others. The result means nothing.
   */
  public long prefetchEntries(int[] goal) {
    StepTable steps = selectRules(goal);
    long sum = 0;
    if (steps.ruleCount > 0) {
      int ruleIndex = steps.getRuleIndex(steps.ruleCount / 2);
      for (int feature : goal) {
        sum +=
            steps.getEntry(feature, 0) != 0
                ? 0
                : target.getFactors().findTransfer(target.getFactorId(feature), ruleIndex);
      }
    }
    return sum;
  }

  /** As {@link #prefetchEntries}, for all features of the target, which must not be empty. */
  public long prefetchAllEntries() {
    int[] features = new int[target.getSize()];
    Arrays.setAll(features, feature -> feature);
    return prefetchEntries(features);
  }

  Transition getTransition(int transitionIndex) {
    return Objects.requireNonNull(transitions[transitionIndex]);
  }

  FeatureTable getTarget() {
    return target;
  }

  /** The rules of a transition end where those of the next one start. */
  int getFirstRule(int transitionIndex) {
    return rules[transitionIndex];
  }

  /** Returns the index of the rule's transfer in each factor. */
  int getRuleIndex(int rule) {
    return rules[transitions.length + 1 + rule];
  }

  long getEntry(int feature, int rule) {
    return entries[feature * ruleCount + rule];
  }

  long setEntry(int feature, int rule, int branches, int results) {
    long entry = (long) results << Integer.SIZE | Integer.toUnsignedLong(branches);
    entries[feature * ruleCount + rule] = entry;
    return entry;
  }

  /** Returns the array that positions refer to, until the next value is appended. */
  int[] getLists() {
    return lists;
  }

  /** Returns the position of {@code value}. */
  int appendToList(int value) {
    if (listLength >= lists.length) {
      lists = Arrays.copyOf(lists, Math.max(INITIAL_LIST_LENGTH, 2 * listLength));
    }
    lists[listLength] = value;
    return listLength++;
  }

  /** Returns the results of joined features, or 0. {@code key} is one of {@link FeatureKeys}. */
  int findJoinResults(long key) {
    return (int) joinResults[findJoinSlot(key) + 1];
  }

  void addJoinResults(long key, int results) {
    if (4 * ++joinCount > joinResults.length) {
      long[] oldEntries = joinResults;
      joinResults = new long[Math.max(16, 2 * oldEntries.length)];
      for (int slot = 0; slot < oldEntries.length; slot += 2) {
        if (oldEntries[slot] != 0) {
          System.arraycopy(oldEntries, slot, joinResults, findJoinSlot(oldEntries[slot]), 2);
        }
      }
    }
    int slot = findJoinSlot(key);
    joinResults[slot] = key;
    joinResults[slot + 1] = results;
  }

  private int findJoinSlot(long key) {
    int mask = joinResults.length - 2;
    int slot = SmallMap.hashKey(key ^ key >>> 31) & mask;
    while (joinResults[slot] != key && joinResults[slot] != 0) {
      slot = (slot + 2) & mask;
    }
    return slot;
  }
}
