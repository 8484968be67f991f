package org.peerquery.rewrite.containment;

import java.util.Arrays;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.WorkMeter;

/**
 * Decides whether one goal makes another redundant: on every instance, each row of the contained
 * goal equals a row of the container or is subsumed by one.
 *
 * <p>The test extends the homomorphism criterion for conjunctive queries. One homomorphism maps the
 * container's required part into the other's. For each group of the container, and each combination
 * of the other goal's alternatives on its columns, it extends to an alternative that shows every
 * value of that combination. Groups share only required variables, so the extensions combine into
 * one row of the container.
 *
 * <p>Pruning preserves answers because a goal's rows on a path are its rows on the instance that
 * the path delivers, and containment holds on every instance, keys and NULLs included. A true
 * result is certain. A false one is conservative, and only costs work.
 */
public final class Containment {
  private static final int UNKNOWN = -2;
  private static final int REQUIRED = -1;

  private final Premises premises = new Premises();
  private final WorkMeter meter;
  private final Homomorphism homomorphism;
  private final OutputCover cover;

  /** For each column, the group of the container that outputs it. */
  private int[] owners = new int[0];

  public Containment(WorkMeter meter) {
    this.meter = meter;
    homomorphism = new Homomorphism(premises, meter);
    cover = new OutputCover(homomorphism, premises);
  }

  public boolean containsGoal(Goal container, Goal goal) {
    meter.spendWork();
    assignOwners(container);
    Output[] outputs = goal.required().getOutputArray();
    if (hasColumnOf(outputs, UNKNOWN)) {
      return false;
    }
    for (Conjunction[] group : goal.getGroupArrays()) {
      if (hasColumnOf(group, UNKNOWN)) {
        return false;
      }
    }
    homomorphism.resetImages(container.variableCount());
    premises.pushConjunction(goal.required());
    boolean contains =
        cover.mapOutputVariables(container.required().getOutputArray(), outputs)
            && homomorphism.findExtension(
                container.required(), () -> coversAllParts(container, goal));
    premises.popConjunction(goal.required());
    return contains;
  }

  /** Returns whether {@code output} shows the value of {@code covered} wherever that shows one. */
  public boolean coversOutput(Output output, Output covered) {
    return cover.coversOutput(output, covered);
  }

  private void assignOwners(Goal container) {
    if (owners.length != container.columnCount()) {
      owners = new int[container.columnCount()];
    }
    Arrays.fill(owners, UNKNOWN);
    for (Output output : container.required().getOutputArray()) {
      owners[output.column()] = REQUIRED;
    }
    Conjunction[][] groups = container.getGroupArrays();
    for (int index = 0; index < groups.length; index++) {
      for (Conjunction alternative : groups[index]) {
        for (Output output : alternative.getOutputArray()) {
          owners[output.column()] = index;
        }
      }
    }
  }

  private boolean coversAllParts(Goal container, Goal goal) {
    Output[] required = container.required().getOutputArray();
    if (!cover.coversOutputs(required, goal.required().getOutputArray())) {
      return false;
    }
    for (Conjunction[] group : goal.getGroupArrays()) {
      for (Conjunction alternative : group) {
        if (hasColumnOf(alternative.getOutputArray(), REQUIRED)) {
          premises.pushConjunction(alternative);
          boolean covered = cover.coversOutputs(required, alternative.getOutputArray());
          premises.popConjunction(alternative);
          if (!covered) {
            return false;
          }
        }
      }
    }
    Conjunction[][] groups = container.getGroupArrays();
    for (int owner = 0; owner < groups.length; owner++) {
      if (!coversCombinations(
          groups[owner],
          owner,
          goal.getGroupArrays(),
          0,
          appendOwned(ConjunctionBuilder.NO_OUTPUTS, goal.required(), owner))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Tests each choice of one alternative or none from the groups that share a column with {@code
   * owner}.
   */
  private boolean coversCombinations(
      Conjunction[] ownerGroup,
      int owner,
      Conjunction[][] groups,
      int groupIndex,
      Output[] expected) {
    if (groupIndex == groups.length) {
      for (int index = 0; index < ownerGroup.length && expected.length > 0; index++) {
        if (homomorphism.spendWork() && cover.findCoveringExtension(ownerGroup[index], expected)) {
          return true;
        }
      }
      return expected.length == 0;
    }
    for (Conjunction alternative : groups[groupIndex]) {
      if (hasColumnOf(alternative.getOutputArray(), owner)) {
        premises.pushConjunction(alternative);
        boolean covered =
            coversCombinations(
                ownerGroup,
                owner,
                groups,
                groupIndex + 1,
                appendOwned(expected, alternative, owner));
        premises.popConjunction(alternative);
        if (!covered) {
          return false;
        }
      }
    }
    return coversCombinations(ownerGroup, owner, groups, groupIndex + 1, expected);
  }

  private Output[] appendOwned(Output[] outputs, Conjunction part, int owner) {
    Output[] extended = outputs;
    for (Output output : part.getOutputArray()) {
      extended =
          owners[output.column()] == owner ? Outputs.appendOutput(extended, output) : extended;
    }
    return extended;
  }

  private boolean hasColumnOf(Conjunction[] group, int owner) {
    for (Conjunction alternative : group) {
      if (hasColumnOf(alternative.getOutputArray(), owner)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasColumnOf(Output[] outputs, int owner) {
    for (Output output : outputs) {
      if (owners[output.column()] == owner) {
        return true;
      }
    }
    return false;
  }
}
