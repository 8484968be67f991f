package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.PackedFactors;
import org.peerquery.rewrite.factor.PackedTransfer;
import org.peerquery.rewrite.unfold.Workspace;

/** Unfolds a goal by combining the results of its features. Used by one thread. */
public final class GoalUnfolder {
  /** The most goals that one unfolding may yield through one rule. */
  private static final int MAX_RESULT_COUNT = 4096;

  // The branches in a StepTable. Branches that share a bit are joined, which is always right.
  private static final int BRANCH_BIT_COUNT = 29;
  private static final int BRANCH_MASK = (1 << BRANCH_BIT_COUNT) - 1;
  private static final int KNOWN = 1 << BRANCH_BIT_COUNT;
  private static final int DEPENDENCE_TESTED = KNOWN << 1;
  private static final int REDUNDANT = KNOWN << 2;

  private final FeatureUnfolder features;
  private final boolean keepsNullRows;

  /** By feature of the goal. */
  private long[] entries = {};

  // By member whose results are a list. A member is a feature of the goal, or a join of those that
  // share a branch of the rule.
  private int[] firstChoices = {};
  private int[] choices = {};
  private int memberCount;

  // The goal in work, and a bit for each of its features, modulo 64.
  private int[] result = new int[16];
  private int resultLength;
  private long resultBits;

  private boolean isComplete;

  /** Whether the results of all members are complete. */
  private boolean isExact;

  public GoalUnfolder(Workspace workspace, ProjectionTable projections) {
    this(workspace, projections, /* keepsNullRows= */ false);
  }

  /** With {@code keepsNullRows}, the results include the goals that have lost all columns. */
  GoalUnfolder(Workspace workspace, ProjectionTable projections, boolean keepsNullRows) {
    this.keepsNullRows = keepsNullRows;
    features = new FeatureUnfolder(workspace, projections);
  }

  /** Returns the features of {@code root} in {@code table}, or null if it has no row. */
  public int @Nullable [] splitRoot(FactoredGoal root, FeatureTable table) {
    int[] goal = features.splitRoot(root, table);
    return goal.length == 0 ? null : goal;
  }

  /**
   * Adds to {@code results} the goals over {@code source} that one transition of {@code anySteps}
   * makes of {@code goal}. Returns false if a limit left some out.
   */
  public boolean unfoldGoal(
      int[] goal,
      StepTable anySteps,
      int transitionIndex,
      FeatureTable source,
      List<int[]> results) {
    isComplete = true;
    if (goal.length > entries.length) {
      entries = new long[2 * goal.length];
      firstChoices = new int[2 * goal.length];
      choices = new int[2 * goal.length];
    }
    StepTable steps = anySteps.selectRules(goal);
    features.selectTransition(steps, transitionIndex, source);
    int endRule = steps.getFirstRule(transitionIndex + 1);
    for (int rule = steps.getFirstRule(transitionIndex); rule < endRule; rule++) {
      if (unfoldMembers(goal, steps, rule)) {
        int inlineLength = resultLength;
        int resultCount = 0;
        do {
          resultLength = inlineLength;
          addResult(steps.getLists(), source, results);
          isComplete &= ++resultCount < MAX_RESULT_COUNT && isExact;
        } while (resultCount < MAX_RESULT_COUNT && advanceChoices(steps.getLists()));
      }
    }
    return isComplete;
  }

  /**
   * Returns whether each member has a result. Then {@code result} has the inline ones, and the
   * first of each list is chosen.
   */
  private boolean unfoldMembers(int[] goal, StepTable steps, int rule) {
    int seenBranches = 0;
    int sharedBranches = 0;
    boolean hasNewFeature = false;
    int redundancy = steps.skipsRedundantRules() ? REDUNDANT : 0;
    for (int index = 0; index < goal.length; index++) {
      long entry = steps.getEntry(goal[index], rule);
      if (entry == 0) {
        entry = loadBranches(goal[index], steps, rule);
      }
      if (getResults(entry) == StepTable.NO_RESULT) {
        return false;
      }
      entries[index] = entry;
      redundancy &= (int) entry;
      hasNewFeature |= getResults(entry) == 0;
      sharedBranches |= seenBranches & getBranches(entry);
      seenBranches |= getBranches(entry);
    }
    if (redundancy != 0) {
      return false;
    }
    if (sharedBranches != 0) {
      sharedBranches = removeIndependentBranches(goal, steps, rule, sharedBranches);
    }
    if (hasNewFeature && !findUnfoldings(goal, steps, rule, sharedBranches)) {
      return false;
    }
    memberCount = 0;
    resultLength = 0;
    resultBits = 0;
    isExact = true;
    for (int index = 0; index < goal.length; index++) {
      long entry = entries[index];
      if ((getBranches(entry) & sharedBranches) == 0) {
        int results = getResults(entry);
        if (results == 0) {
          results = features.unfoldFeature(goal[index], rule);
          steps.setEntry(goal[index], rule, (int) entry, results);
        }
        if (!addMember(results, steps)) {
          return false;
        }
      }
    }
    return sharedBranches == 0 || addJoins(goal, steps, rule, sharedBranches);
  }

  /** Returns false if a feature has no unfolding, before the results of any other are numbered. */
  private boolean findUnfoldings(int[] goal, StepTable steps, int rule, int sharedBranches) {
    for (int index = 0; index < goal.length; index++) {
      long entry = entries[index];
      if (getResults(entry) == 0
          && (getBranches(entry) & sharedBranches) == 0
          && features.hasNoUnfolding(goal[index], rule)) {
        steps.setEntry(goal[index], rule, (int) entry, StepTable.NO_RESULT);
        return false;
      }
    }
    return true;
  }

  private static int getBranches(long entry) {
    return (int) entry & BRANCH_MASK;
  }

  private static int getResults(long entry) {
    return (int) (entry >> Integer.SIZE);
  }

  private long loadBranches(int feature, StepTable steps, int rule) {
    long packed = features.findPackedTransfer(feature, rule);
    long branches = PackedTransfer.getBranches(packed, steps.getTarget().getFactors());
    if (!PackedTransfer.hasBranches(packed)) {
      branches = features.findBranches(feature, rule);
      packed = features.findPackedTransfer(feature, rule);
    }
    return steps.setEntry(
        feature,
        rule,
        KNOWN
            | (PackedTransfer.isRedundant(packed) ? REDUNDANT : 0)
            | (int) PackedFactors.foldBits(branches, BRANCH_BIT_COUNT),
        PackedTransfer.isEmpty(packed) ? StepTable.NO_RESULT : 0);
  }

  /**
   * A feature that reads one of {@code testedBranches} counts as reading none if its results do not
   * depend on them. Returns the branches that several features then read.
   */
  private int removeIndependentBranches(int[] goal, StepTable steps, int rule, int testedBranches) {
    int seenBranches = 0;
    int sharedBranches = 0;
    for (int index = 0; index < goal.length; index++) {
      long entry = entries[index];
      if ((getBranches(entry) & testedBranches) != 0 && ((int) entry & DEPENDENCE_TESTED) == 0) {
        int field =
            features.isIndependent(goal[index], rule)
                ? (int) entry & ~BRANCH_MASK
                : (int) entry | DEPENDENCE_TESTED;
        entries[index] = steps.setEntry(goal[index], rule, field, getResults(entry));
      }
      sharedBranches |= seenBranches & getBranches(entries[index]);
      seenBranches |= getBranches(entries[index]);
    }
    return sharedBranches;
  }

  private boolean addJoins(int[] goal, StepTable steps, int rule, int sharedBranches) {
    for (int rest = sharedBranches; rest != 0; ) {
      int joinedBranches = Integer.lowestOneBit(rest);
      for (int previous = 0; previous != joinedBranches; ) {
        previous = joinedBranches;
        for (int index = 0; index < goal.length; index++) {
          int branches = getBranches(entries[index]);
          joinedBranches |= (branches & joinedBranches) != 0 ? branches : 0;
        }
      }
      if (!addMember(unfoldJoin(goal, joinedBranches, steps, rule), steps)) {
        return false;
      }
      rest &= ~joinedBranches;
    }
    return true;
  }

  private int unfoldJoin(int[] goal, int joinedBranches, StepTable steps, int rule) {
    long key = FeatureKeys.appendFeature(FeatureKeys.JOIN, rule);
    for (int index = 0; index < goal.length; index++) {
      if ((getBranches(entries[index]) & joinedBranches) != 0) {
        key = FeatureKeys.appendFeature(key, goal[index]);
      }
    }
    Integer known = key == FeatureKeys.NO_KEY ? null : steps.getJoinResults().get(key);
    if (known != null) {
      return known;
    }
    List<Integer> members = new ArrayList<>();
    for (int index = 0; index < goal.length; index++) {
      if ((getBranches(entries[index]) & joinedBranches) != 0) {
        members.add(goal[index]);
      }
    }
    int results = features.unfoldJoin(members, rule);
    return key == FeatureKeys.NO_KEY ? results : steps.getJoinResults().put(key, results);
  }

  /** Returns whether {@code results} have an alternative. */
  private boolean addMember(int results, StepTable steps) {
    if (results < 0) {
      for (int rest = results & Integer.MAX_VALUE; rest != 0; rest >>= StepTable.INLINE_BITS) {
        addFeature((rest & ((1 << StepTable.INLINE_BITS) - 1)) - 1);
      }
      return results != StepTable.NO_RESULT;
    }
    int[] lists = steps.getLists();
    if (lists[results + 1] == 0) {
      isComplete &= lists[results] != 0;
      return false;
    }
    isExact &= lists[results] != 0;
    firstChoices[memberCount] = results + 1;
    choices[memberCount++] = results + 1;
    return true;
  }

  private boolean advanceChoices(int[] lists) {
    for (int index = 0; index < memberCount; index++) {
      choices[index] += lists[choices[index]] + 1;
      if (lists[choices[index]] != 0) {
        return true;
      }
      choices[index] = firstChoices[index];
    }
    return false;
  }

  /** Adds nothing if the chosen results give no row with a known cell. */
  private void addResult(int[] lists, FeatureTable source, List<int[]> results) {
    for (int index = 0; index < memberCount; index++) {
      int choice = choices[index];
      for (int position = choice + 1; position <= choice + lists[choice]; position++) {
        addFeature(lists[position]);
      }
    }
    int[] goal = Arrays.copyOf(result, resultLength);
    if (source.getKnownColumns(goal) != 0 || keepsNullRows) {
      results.add(goal);
    }
  }

  /** Each member brings the filters of the rule, which the goal needs once. */
  private void addFeature(int feature) {
    if ((resultBits >> feature & 1) != 0) {
      for (int index = 0; index < resultLength; index++) {
        if (result[index] == feature) {
          return;
        }
      }
    }
    if (resultLength == result.length) {
      result = Arrays.copyOf(result, 2 * resultLength);
    }
    result[resultLength++] = feature;
    resultBits |= 1L << feature;
  }
}
