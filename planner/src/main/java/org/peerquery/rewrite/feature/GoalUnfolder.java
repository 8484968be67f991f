package org.peerquery.rewrite.feature;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.unfold.Workspace;

/** Unfolds a goal by combining the results of its features. Used by one thread. */
public final class GoalUnfolder {
  /** The most goals that one unfolding may yield through one rule. */
  private static final int MAX_RESULT_COUNT = 4096;

  // The BRANCHES field of a StepTable. Branches that share a bit are joined, which is always right.
  private static final int BRANCH_BIT_COUNT = 30;
  private static final int BRANCH_MASK = (1 << BRANCH_BIT_COUNT) - 1;
  private static final int KNOWN = 1 << BRANCH_BIT_COUNT;
  private static final int DEPENDENCE_TESTED = KNOWN << 1;

  private final Workspace workspace;
  private final FeatureUnfolder features;

  /** By feature of the goal. */
  private int[] branches = {};

  // By member, which is a feature of the goal, or a join of those that share a branch of the rule.
  private int[] firstChoices = {};
  private int[] choices = {};
  private int memberCount;

  private int[] result = new int[16];
  private boolean isComplete;

  /** Whether the results of all members are complete. */
  private boolean isExact;

  public GoalUnfolder(Workspace workspace, ProjectionTable projections) {
    this.workspace = workspace;
    features = new FeatureUnfolder(workspace, projections);
  }

  /** Returns the features of {@code root} in {@code table}, or null if it has no row. */
  public int @Nullable [] splitRoot(FactoredGoal root, FeatureTable table) {
    int[] goal = features.splitRoot(root, table);
    return goal.length == 0 ? null : goal;
  }

  /** Adds the rewritten goals to {@code results}. Returns false if a limit left some out. */
  public boolean unfoldGoal(int[] goal, StepTable anySteps, List<int[]> results) {
    isComplete = true;
    if (goal.length > branches.length) {
      branches = new int[2 * goal.length];
      firstChoices = new int[2 * goal.length];
      choices = new int[2 * goal.length];
    }
    synchronized (anySteps.getSource()) {
      StepTable steps = anySteps.selectRules(goal);
      for (int ruleNumber = 0; ruleNumber < steps.getRuleCount(); ruleNumber++) {
        if (unfoldMembers(goal, steps, ruleNumber)) {
          int resultCount = 0;
          do {
            addResult(steps, results);
            isComplete &= ++resultCount < MAX_RESULT_COUNT && isExact;
          } while (resultCount < MAX_RESULT_COUNT && advanceChoices(steps.getResults()));
        }
      }
    }
    return isComplete;
  }

  /** Returns whether each member has a result, and chooses the first of each. */
  private boolean unfoldMembers(int[] goal, StepTable steps, int ruleNumber) {
    memberCount = 0;
    isExact = true;
    int sharedBranches = findSharedBranches(goal, steps, ruleNumber, 0);
    if (sharedBranches != 0) {
      sharedBranches = findSharedBranches(goal, steps, ruleNumber, sharedBranches);
    }
    for (int index = 0; index < goal.length; index++) {
      if ((branches[index] & sharedBranches) == 0
          && !addMember(unfoldFeature(goal[index], steps, ruleNumber), steps)) {
        return false;
      }
    }
    while (sharedBranches != 0) {
      int joinedBranches = Integer.lowestOneBit(sharedBranches);
      for (int previous = 0; previous != joinedBranches; ) {
        previous = joinedBranches;
        for (int index = 0; index < goal.length; index++) {
          joinedBranches |= (branches[index] & joinedBranches) != 0 ? branches[index] : 0;
        }
      }
      if (!addMember(unfoldJoin(goal, joinedBranches, steps, ruleNumber), steps)) {
        return false;
      }
      sharedBranches &= ~joinedBranches;
    }
    return true;
  }

  /** Returns whether the results at {@code start} have an alternative. */
  private boolean addMember(int start, StepTable steps) {
    int[] unfoldings = steps.getResults();
    if (unfoldings[start + 1] == 0) {
      isComplete &= unfoldings[start] != 0;
      return false;
    }
    isExact &= unfoldings[start] != 0;
    firstChoices[memberCount] = start + 1;
    choices[memberCount++] = start + 1;
    return true;
  }

  /**
   * Fills {@code branches}, and returns those that several features read. A feature that reads one
   * of {@code testedBranches} counts as reading none if its results do not depend on them.
   */
  private int findSharedBranches(int[] goal, StepTable steps, int ruleNumber, int testedBranches) {
    int seenBranches = 0;
    int sharedBranches = 0;
    for (int index = 0; index < goal.length; index++) {
      int field = steps.getField(goal[index], ruleNumber, StepTable.BRANCHES);
      if (field == 0 || ((field & testedBranches) != 0 && (field & DEPENDENCE_TESTED) == 0)) {
        field = loadBranches(goal[index], steps, ruleNumber, field);
      }
      branches[index] = field & BRANCH_MASK;
      sharedBranches |= seenBranches & branches[index];
      seenBranches |= branches[index];
    }
    return sharedBranches;
  }

  private int loadBranches(int feature, StepTable steps, int ruleNumber, int oldField) {
    Factor factor = steps.getTarget().getFactor(feature);
    int ruleIndex = steps.getRuleIndex(ruleNumber);
    int field = KNOWN;
    if (oldField == 0) {
      long rest = steps.getTransition().findBranches(factor, ruleIndex);
      for (; rest != 0; rest >>>= BRANCH_BIT_COUNT) {
        field |= (int) rest & BRANCH_MASK;
      }
    } else if (!steps.getTransition().isIndependent(factor, ruleIndex, workspace)) {
      field = oldField | DEPENDENCE_TESTED;
    }
    return steps.setField(feature, ruleNumber, StepTable.BRANCHES, field);
  }

  private int unfoldFeature(int feature, StepTable steps, int ruleNumber) {
    int start = steps.getField(feature, ruleNumber, StepTable.RESULTS);
    if (start == 0) {
      FeatureTable table = steps.getTarget();
      start =
          features.unfoldFeature(
              table.getFactor(feature), table.getProjection(feature), steps, ruleNumber);
      steps.setField(feature, ruleNumber, StepTable.RESULTS, start);
    }
    return start;
  }

  private int unfoldJoin(int[] goal, int joinedBranches, StepTable steps, int ruleNumber) {
    long key = FeatureKeys.appendFeature(FeatureKeys.JOIN, ruleNumber);
    for (int index = 0; index < goal.length; index++) {
      if ((branches[index] & joinedBranches) != 0) {
        key = FeatureKeys.appendFeature(key, goal[index]);
      }
    }
    Integer known = key == FeatureKeys.NO_KEY ? null : steps.getJoinResults().get(key);
    if (known != null) {
      return known;
    }
    List<Integer> members = new ArrayList<>();
    for (int index = 0; index < goal.length; index++) {
      if ((branches[index] & joinedBranches) != 0) {
        members.add(goal[index]);
      }
    }
    int start = features.unfoldJoin(members, steps, ruleNumber);
    return key == FeatureKeys.NO_KEY ? start : steps.getJoinResults().put(key, start);
  }

  private boolean advanceChoices(int[] unfoldings) {
    for (int index = 0; index < memberCount; index++) {
      choices[index] += unfoldings[choices[index]] + 1;
      if (unfoldings[choices[index]] != 0) {
        return true;
      }
      choices[index] = firstChoices[index];
    }
    return false;
  }

  /** Adds nothing if the chosen results give no row with a known cell. */
  private void addResult(StepTable steps, List<int[]> results) {
    int[] unfoldings = steps.getResults();
    int length = 0;
    long seenFeatures = 0;
    for (int index = 0; index < memberCount; index++) {
      int choice = choices[index];
      if (length + unfoldings[choice] > result.length) {
        result = Arrays.copyOf(result, 2 * (length + unfoldings[choice]));
      }
      for (int position = choice + 1; position <= choice + unfoldings[choice]; position++) {
        int feature = unfoldings[position];
        // Each member brings the filters of the rule.
        if ((seenFeatures >> feature & 1) == 0 || !hasFeature(length, feature)) {
          result[length++] = feature;
          seenFeatures |= 1L << feature;
        }
      }
    }
    int[] goal = Arrays.copyOf(result, length);
    if (steps.getSource().getKnownColumns(goal) != 0) {
      results.add(goal);
    }
  }

  private boolean hasFeature(int length, int feature) {
    for (int index = 0; index < length; index++) {
      if (result[index] == feature) {
        return true;
      }
    }
    return false;
  }
}
