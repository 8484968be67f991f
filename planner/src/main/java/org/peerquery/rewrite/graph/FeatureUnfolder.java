package org.peerquery.rewrite.graph;

import java.util.BitSet;
import java.util.Objects;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.Transfer;
import org.peerquery.rewrite.feature.BindingTable;
import org.peerquery.rewrite.feature.Feature;
import org.peerquery.rewrite.feature.FeatureGoal;
import org.peerquery.rewrite.feature.FeatureTable;
import org.peerquery.rewrite.feature.Outcome;
import org.peerquery.rewrite.unfold.Workspace;

import java.util.Arrays;
import java.util.List;

/** Unfolds a {@link FeatureGoal} by combining the {@link Outcome}s of its features. Used by one thread. */
public final class FeatureUnfolder {
  /** The most goals that one unfolding may yield through one rule. */
  private static final int MAX_RESULT_COUNT = 4096;

  private final Workspace workspace;
  private final BindingTable bindings;

  // The features that unfold by themselves, and their first and current results.
  private Feature[] groups = new Feature[0];
  private long[] branches = new long[0];
  private Outcome[] outcomes = new Outcome[0];
  private Outcome[] choices = new Outcome[0];
  private int groupCount;

  private Feature[] features = new Feature[16];
  private boolean complete;

  /** A goal that loses one of {@code strictColumns} has no row. */
  public FeatureUnfolder(Workspace workspace, BitSet strictColumns) {
    this.workspace = workspace;
    bindings = new BindingTable(strictColumns, workspace);
  }

  public FeatureGoal splitGoal(FactoredGoal goal, FeatureTable table) {
    return bindings.splitGoal(goal, table);
  }

  /**
   * Adds the rewritten goals to {@code results}. Returns false if a limit left some out.
   *
   * @param table the same for all transitions to one {@link FactorTable}
   */
  public boolean unfoldGoal(
      FeatureGoal goal, Transition transition, FeatureTable table, List<FeatureGoal> results) {
    complete = true;
    long ruleIndexes = transition.getRuleIndexes(goal.getAnchorTable());
    for (int ruleNumber = 0; ruleNumber < ruleIndexes >> Integer.SIZE; ruleNumber++) {
      int ruleIndex = (int) ruleIndexes + ruleNumber;
      groupFeatures(goal.getFeatures(), transition, ruleIndex);
      if (unfoldGroups(transition, ruleIndex, table)) {
        int resultCount = 0;
        do {
          addChosenGoal(goal.getColumnCount(), results);
          complete &= ++resultCount < MAX_RESULT_COUNT;
        } while (resultCount < MAX_RESULT_COUNT && advanceChoices());
      }
    }
    return complete;
  }

  public long getSpentWork() {
    return workspace.getSpentWork();
  }

  private static AnchorRule getRule(Transition transition, Feature feature, int ruleIndex) {
    AnchorRule[] rules = transition.getAnchorRules(feature.getFactor().getAnchorTable());
    return rules[ruleIndex - rules[0].getIndex()];
  }

  private static Outcome getOutcome(Transition transition, Feature feature, int ruleIndex) {
    Outcome known = feature.findOutcome(ruleIndex);
    if (known != null) {
      return known;
    }
    Transfer transfer = feature.getFactor().findTransfer(ruleIndex);
    return feature.addOutcome(
        ruleIndex,
        transfer != null
            ? transfer
            : getRule(transition, feature, ruleIndex).getTransfer(feature.getFactor()));
  }

  /** Joins the features that must see the same rows of a branch of the rule. */
  private void groupFeatures(Feature[] goalFeatures, Transition transition, int ruleIndex) {
    groupCount = goalFeatures.length;
    if (groupCount > groups.length) {
      groups = new Feature[2 * groupCount];
      branches = new long[groups.length];
      outcomes = new Outcome[groups.length];
      choices = new Outcome[groups.length];
    }
    long seenBranches = 0;
    long sharedBranches = 0;
    for (int index = 0; index < groupCount; index++) {
      groups[index] = goalFeatures[index];
      outcomes[index] = getOutcome(transition, groups[index], ruleIndex);
      sharedBranches |= seenBranches & outcomes[index].getBranches();
      seenBranches |= outcomes[index].getBranches();
    }
    if (sharedBranches != 0) {
      for (int index = 0; index < groupCount; index++) {
        boolean isJoined =
            (outcomes[index].getBranches() & sharedBranches) != 0
                && !isIndependent(index, transition, ruleIndex);
        branches[index] = isJoined ? outcomes[index].getBranches() : 0;
      }
      for (int index = 0; index < groupCount; index++) {
        if (branches[index] != 0) {
          joinGroup(index, transition, ruleIndex);
        }
      }
    }
  }

  private boolean isIndependent(int index, Transition transition, int ruleIndex) {
    Boolean known = outcomes[index].getTransfer().getIndependence();
    return known != null
        ? known
        : getRule(transition, groups[index], ruleIndex)
            .decideIndependence(groups[index].getFactor(), workspace);
  }

  /**
   * Replaces the group at {@code first} by its join with the later ones that connect to it. They
   * join in the order of their factors' ids, so that all queries share the result.
   */
  private void joinGroup(int first, Transition transition, int ruleIndex) {
    long connected = branches[first];
    for (long previous = 0; previous != connected; ) {
      previous = connected;
      for (int index = first + 1; index < groupCount; index++) {
        connected |= (branches[index] & connected) == 0 ? 0 : branches[index];
      }
    }
    Feature joined = null;
    for (int next = findLowestFactor(first, connected);
        next >= 0;
        next = findLowestFactor(first, connected)) {
      joined = joined == null ? groups[next] : bindings.joinFeatures(joined, groups[next]);
      if (next == first) {
        branches[first] = 0;
      } else {
        groupCount--;
        groups[next] = groups[groupCount];
        outcomes[next] = outcomes[groupCount];
        branches[next] = branches[groupCount];
      }
    }
    groups[first] = Objects.requireNonNull(joined);
    outcomes[first] = getOutcome(transition, joined, ruleIndex);
  }

  private int findLowestFactor(int first, long connected) {
    int lowest = -1;
    for (int index = first; index < groupCount; index++) {
      if ((branches[index] & connected) != 0
          && (lowest < 0
              || groups[index].getFactor().getId() < groups[lowest].getFactor().getId())) {
        lowest = index;
      }
    }
    return lowest;
  }

  /** Returns whether each group has a result. */
  private boolean unfoldGroups(Transition transition, int ruleIndex, FeatureTable table) {
    boolean isExact = true;
    for (int index = 0; index < groupCount; index++) {
      Outcome outcome = outcomes[index];
      if (!outcome.isUnfolded()) {
        if (!outcome.getTransfer().isUnfolded()) {
          getRule(transition, groups[index], ruleIndex)
              .transferFactor(groups[index].getFactor(), workspace);
        }
        bindings.applyTransfer(groups[index], outcome.getTransfer(), table, outcome);
      }
      if (outcome.isEmpty()) {
        complete &= outcome.isComplete();
        return false;
      }
      isExact &= outcome.isComplete();
      choices[index] = outcome;
    }
    complete &= isExact;
    return true;
  }

  private boolean advanceChoices() {
    for (int index = 0; index < groupCount; index++) {
      Outcome next = choices[index].getNext();
      choices[index] = next != null ? next : outcomes[index];
      if (next != null) {
        return true;
      }
    }
    return false;
  }

  /** Adds nothing if the chosen results give no row with a known cell. */
  private void addChosenGoal(int columnCount, List<FeatureGoal> results) {
    int featureCount = 0;
    long knownColumns = 0;
    for (int index = 0; index < groupCount; index++) {
      Feature[] added = choices[index].getFeatures();
      if (featureCount + added.length > features.length) {
        features = Arrays.copyOf(features, 2 * (featureCount + added.length));
      }
      for (Feature feature : added) {
        if (feature.getKnownColumns() != 0 || !isChosen(feature, featureCount)) {
          features[featureCount++] = feature;
          knownColumns |= feature.getKnownColumns();
        }
      }
    }
    if (knownColumns != 0) {
      results.add(new FeatureGoal(Arrays.copyOf(features, featureCount), columnCount));
    }
  }

  @SuppressWarnings("ReferenceEquality") // Features are interned.
  private boolean isChosen(Feature feature, int featureCount) {
    for (int index = 0; index < featureCount; index++) {
      if (features[index] == feature) {
        return true;
      }
    }
    return false;
  }
}
