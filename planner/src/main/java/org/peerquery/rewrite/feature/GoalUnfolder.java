package org.peerquery.rewrite.feature;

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

  // By feature of the goal. A packed transfer is valid for an entry without results.
  private long[] entries = {};
  private long[] transfers = {};

  /** The features of one join. */
  private int[] joined = {};

  // By member with several alternatives. A member is a feature of the goal, or a join of those that
  // share a branch of the rule.
  private int[] firstChoices = {};
  private int[] choices = {};
  private int memberCount;

  // The goal in work. The features that all its alternatives have are marked with its stamp.
  private int[] result = new int[Long.SIZE];
  private int resultLength;
  private int[] stamps = new int[Long.SIZE];
  private int stamp;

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
      transfers = new long[2 * goal.length];
      joined = new int[2 * goal.length];
      firstChoices = new int[2 * goal.length];
      choices = new int[2 * goal.length];
    }
    StepTable steps = anySteps.selectRules(goal);
    features.selectTransition(steps, transitionIndex, source);
    int endRule = steps.getFirstRule(transitionIndex + 1);
    for (int rule = steps.getFirstRule(transitionIndex); rule < endRule; rule++) {
      if (unfoldMembers(goal, steps, rule, source)) {
        int commonLength = resultLength;
        int resultCount = 0;
        do {
          resultLength = commonLength;
          addResult(steps.getLists(), source, results);
          isComplete &= ++resultCount < MAX_RESULT_COUNT && isExact;
        } while (resultCount < MAX_RESULT_COUNT && advanceChoices(steps.getLists()));
      }
    }
    return isComplete;
  }

  /**
   * Returns whether each member has a result. Then {@code result} has the features of those with
   * one alternative, and the first of each other is chosen.
   */
  private boolean unfoldMembers(int[] goal, StepTable steps, int rule, FeatureTable source) {
    int seenBranches = 0;
    int sharedBranches = 0;
    int commonFlags = -1;
    boolean mayLackUnfolding = false;
    for (int index = 0; index < goal.length; index++) {
      long entry = steps.getEntry(goal[index], rule);
      if (getResults(entry) == 0) {
        long transfer = features.findPackedTransfer(goal[index], rule);
        entry = entry != 0 ? entry : loadBranches(goal[index], transfer, steps, rule);
        transfers[index] = transfer;
        mayLackUnfolding |= !PackedTransfer.hasOneUnfolding(transfer);
      }
      if (getResults(entry) == StepTable.NO_RESULT) {
        return false;
      }
      entries[index] = entry;
      commonFlags &= (int) entry;
      sharedBranches |= seenBranches & (int) entry;
      seenBranches |= (int) entry;
    }
    if ((commonFlags & REDUNDANT) != 0 && steps.skipsRedundantRules()) {
      return false;
    }
    sharedBranches &= BRANCH_MASK;
    if (sharedBranches != 0) {
      sharedBranches = removeIndependentBranches(goal, steps, rule, sharedBranches);
    }
    if (mayLackUnfolding && !findUnfoldings(goal, steps, rule, sharedBranches)) {
      return false;
    }
    memberCount = 0;
    resultLength = 0;
    isExact = true;
    if (++stamp == 0) {
      Arrays.fill(stamps, stamp++);
    }
    reserveResult(source);
    for (int index = 0; index < goal.length; index++) {
      long entry = entries[index];
      if (((int) entry & sharedBranches) == 0) {
        int results = getResults(entry);
        if (results == 0) {
          results = features.unfoldFeature(goal[index], transfers[index], rule);
          steps.setEntry(goal[index], rule, (int) entry, results);
          reserveResult(source);
        }
        if (!addMember(results, steps)) {
          return false;
        }
      }
    }
    return sharedBranches == 0 || addJoins(goal, steps, rule, sharedBranches, source);
  }

  /** Makes room for all features of {@code source}, and for the write of a duplicate. */
  private void reserveResult(FeatureTable source) {
    if (result.length <= source.getSize()) {
      result = Arrays.copyOf(result, 2 * source.getSize());
      stamps = Arrays.copyOf(stamps, result.length);
    }
  }

  /** Returns false if a feature has no unfolding, before the results of any other are numbered. */
  private boolean findUnfoldings(int[] goal, StepTable steps, int rule, int sharedBranches) {
    for (int index = 0; index < goal.length; index++) {
      long entry = entries[index];
      if (getResults(entry) == 0 && (getBranches(entry) & sharedBranches) == 0) {
        transfers[index] = features.loadTransfer(goal[index], transfers[index], rule);
        if (PackedTransfer.isEmpty(transfers[index])) {
          steps.setEntry(goal[index], rule, (int) entry, StepTable.NO_RESULT);
          return false;
        }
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

  private long loadBranches(int feature, long knownTransfer, StepTable steps, int rule) {
    long packed = knownTransfer;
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
            | (int)
                (branches >>> BRANCH_BIT_COUNT == 0
                    ? branches
                    : PackedFactors.foldBits(branches, BRANCH_BIT_COUNT)),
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

  private boolean addJoins(
      int[] goal, StepTable steps, int rule, int sharedBranches, FeatureTable source) {
    for (int rest = sharedBranches; rest != 0; ) {
      int joinedBranches = Integer.lowestOneBit(rest);
      for (int previous = 0; previous != joinedBranches; ) {
        previous = joinedBranches;
        for (int index = 0; index < goal.length; index++) {
          int branches = getBranches(entries[index]);
          joinedBranches |= (branches & joinedBranches) != 0 ? branches : 0;
        }
      }
      int results = unfoldJoin(goal, joinedBranches, steps, rule);
      reserveResult(source);
      if (!addMember(results, steps)) {
        return false;
      }
      rest &= ~joinedBranches;
    }
    return true;
  }

  private int unfoldJoin(int[] goal, int joinedBranches, StepTable steps, int rule) {
    long key = FeatureKeys.appendFeature(FeatureKeys.JOIN, rule);
    int joinedCount = 0;
    for (int index = 0; index < goal.length; index++) {
      if ((getBranches(entries[index]) & joinedBranches) != 0) {
        key = FeatureKeys.appendFeature(key, goal[index]);
        joined[joinedCount++] = goal[index];
      }
    }
    int results = key == FeatureKeys.NO_KEY ? 0 : steps.findJoinResults(key);
    if (results == 0) {
      results = features.unfoldJoin(joined, joinedCount, rule);
      if (key != FeatureKeys.NO_KEY) {
        steps.addJoinResults(key, results);
      }
    }
    return results;
  }

  /** Returns whether {@code results} have an alternative. */
  private boolean addMember(int results, StepTable steps) {
    if (results < 0) {
      for (int rest = results & Integer.MAX_VALUE; rest != 0; rest >>= StepTable.INLINE_BITS) {
        addCommonFeature((rest & ((1 << StepTable.INLINE_BITS) - 1)) - 1);
      }
      return results != StepTable.NO_RESULT;
    }
    int[] lists = steps.getLists();
    int end = results + 2 + lists[results + 1];
    if (end == results + 2) {
      isComplete &= lists[results] != 0;
      return false;
    }
    isExact &= lists[results] != 0;
    if (lists[end] == 0) {
      for (int position = results + 2; position < end; position++) {
        addCommonFeature(lists[position]);
      }
    } else {
      firstChoices[memberCount] = results + 1;
      choices[memberCount++] = results + 1;
    }
    return true;
  }

  /** Each member brings the filters of the rule, which the goal needs once. */
  private void addCommonFeature(int feature) {
    result[resultLength] = feature;
    resultLength += stamps[feature] == stamp ? 0 : 1;
    stamps[feature] = stamp;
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
        addChosenFeature(lists[position]);
      }
    }
    for (int index = 0; index < resultLength; index++) {
      if (source.getColumns(result[index]) != 0 || keepsNullRows) {
        results.add(Arrays.copyOf(result, resultLength));
        return;
      }
    }
  }

  private void addChosenFeature(int feature) {
    for (int index = 0; index < resultLength; index++) {
      if (result[index] == feature) {
        return;
      }
    }
    result[resultLength++] = feature;
  }
}
