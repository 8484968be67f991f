package org.peerquery.rewrite.feature;

import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactorPremises;
import org.peerquery.rewrite.factor.Signatures;
import org.peerquery.rewrite.unfold.Workspace;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides containment between {@link FeatureGoal}s from memoized results on their parts. Used by one
 * thread.
 *
 * <p>A feature <i>covers</i> a goal if each of its conversions covers that of the goal, which tells
 * the cell that each of its slots stands for, and its factor contains the join of the factors that
 * hold those cells. Features share only the anchor row, so their results combine into one row of the
 * container. A true result is certain, and a false one only costs work.
 */
public final class FeatureContainment {
  private static final int UNMAPPED = -1;

  private final Workspace workspace;
  private final FactorPremises premises;

  /** For each slot of the container, the slot of the premises that it stands for. */
  private int[] images = new int[32];

  /** By feature of the other goal, its first slot among the premises. */
  private int[] firstSlots = new int[16];

  public FeatureContainment(Workspace workspace) {
    this.workspace = workspace;
    premises = new FactorPremises(workspace);
  }

  public boolean containsGoal(FeatureGoal container, FeatureGoal goal) {
    if (!knowsColumns(container, goal)) {
      return false;
    }
    if (container.getAnchorTable() != goal.getAnchorTable()) {
      return containsAcrossAnchors(container, goal);
    }
    for (Feature feature : container.getFeatures()) {
      if (!coversFeatures(feature, goal.getFeatures())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code container} has each column that {@code goal} has. */
  static boolean knowsColumns(FeatureGoal container, FeatureGoal goal) {
    return (goal.getKnownColumns() & ~container.getKnownColumns()) == 0
        && (goal.getColumnCount() <= Long.SIZE
            || Arrays.stream(goal.getFeatures())
                .flatMap(feature -> Arrays.stream(feature.getBinding().getColumns()))
                .allMatch(
                    column ->
                        Arrays.stream(container.getFeatures())
                            .anyMatch(each -> each.getBinding().findColumn(column.index()) != null)));
  }

  /** Returns {@code goal} without implied filters, or null if its factors contradict each other. */
  public @Nullable FeatureGoal minimizeGoal(FeatureGoal goal) {
    Feature[] features = goal.getFeatures();
    for (int index = 1; index < features.length; index++) {
      for (int other = 0; other < index; other++) {
        if (features[index].getFactor().contradicts(features[other].getFactor())) {
          return null;
        }
      }
    }
    for (int index = features.length - 1; index >= 0 && features.length > 1; index--) {
      if (features[index].getKnownColumns() == 0) {
        Feature[] others = Arrays.copyOf(features, features.length - 1);
        System.arraycopy(features, index + 1, others, index, others.length - index);
        features = coversFeatures(features[index], others) ? others : features;
      }
    }
    return features.length == goal.getFeatures().length
        ? goal
        : new FeatureGoal(features, goal.getColumnCount());
  }

  /**
   * The whole container must map into the factors that hold its cells. That is how a query for
   * persons learns that all persons include the senders of letters.
   */
  private boolean containsAcrossAnchors(FeatureGoal container, FeatureGoal goal) {
    clearPremises(goal.getFeatures());
    Factor[] factors = new Factor[container.getFeatures().length];
    int slotCount = 0;
    for (int index = 0; index < factors.length; index++) {
      Feature feature = container.getFeatures()[index];
      if (!addHolders(feature, slotCount, goal.getFeatures())) {
        return false;
      }
      factors[index] = feature.getFactor();
      slotCount += factors[index].getSlotCount();
    }
    return premises.getFactorCount() > 0 && premises.implyFactors(factors, images, slotCount);
  }

  /** Returns whether {@code feature} covers the join of {@code others}, on the same anchor. */
  @SuppressWarnings("ReferenceEquality") // Factors and features are interned.
  boolean coversFeatures(Feature feature, Feature[] others) {
    Factor factor = feature.getFactor();
    boolean hasFactor = false;
    for (Feature other : others) {
      if (other == feature) {
        return true;
      }
      hasFactor |= other.getFactor() == factor;
    }
    clearPremises(others);
    if (!addHolders(feature, 0, others)) {
      return false;
    }
    if (premises.getFactorCount() > 0
        ? premises.implyFactor(factor, images)
        : hasFactor || !factor.hasRequirement()) {
      return true;
    }
    return addSupporters(factor, others) && premises.implyFactor(factor, images);
  }

  private void clearPremises(Feature[] others) {
    if (firstSlots.length < others.length) {
      firstSlots = new int[2 * others.length];
    }
    for (int index = 0; index < others.length; index++) {
      firstSlots[index] = UNMAPPED;
    }
    premises.clearFactors();
  }

  /**
   * Adds to the premises the factors of {@code others} that hold the cells of {@code feature}, and
   * fills its {@code images}. Returns false if its conversions do not cover theirs.
   */
  private boolean addHolders(Feature feature, int firstImage, Feature[] others) {
    int endImage = firstImage + feature.getFactor().getSlotCount();
    if (images.length < endImage) {
      images = Arrays.copyOf(images, 2 * endImage);
    }
    for (int slot = firstImage; slot < endImage; slot++) {
      images[slot] = UNMAPPED;
    }
    for (Binding.Column column : feature.getBinding().getColumns()) {
      for (int index = 0; index < others.length; index++) {
        Binding.Column covered =
            (others[index].getKnownColumns() & 1L << column.index()) == 0
                ? null
                : others[index].getBinding().findColumn(column.index());
        if (covered != null) {
          if (firstSlots[index] == UNMAPPED) {
            firstSlots[index] = premises.addFactor(others[index].getFactor());
          }
          if (!mapSlots(column, firstImage, covered, firstSlots[index])) {
            return false;
          }
          break;
        }
      }
    }
    return true;
  }

  private boolean mapSlots(
      Binding.Column column, int firstImage, Binding.Column covered, int firstSlot) {
    int[] cover = column.conversion().findCover(covered.conversion(), workspace);
    for (int argument = 0; cover != null && argument < cover.length; argument++) {
      int slot = firstImage + column.arguments()[argument];
      int image = firstSlot + covered.arguments()[cover[argument]];
      if (images[slot] != UNMAPPED && images[slot] != image) {
        return false;
      }
      images[slot] = image;
    }
    return cover != null;
  }

  /**
   * Adds to the premises the other factors whose requirements could satisfy a condition of {@code
   * factor}, and returns whether there are any. The fewer they are, the more tests share a memo.
   */
  private boolean addSupporters(Factor factor, Feature[] others) {
    int holderCount = premises.getFactorCount();
    addSupporters(factor.getConditions() & ~Signatures.NOT_NULL_BITS, others);
    for (long missing = factor.getConditions() & Signatures.NOT_NULL_BITS;
        missing != 0;
        missing &= missing - 1) {
      addSupporters(Long.lowestOneBit(missing), others);
    }
    return premises.getFactorCount() > holderCount;
  }

  /** Adds them in the order of their ids. */
  private void addSupporters(long conditions, Feature[] others) {
    while ((conditions & ~(premises.getGuarantees() & Signatures.NOT_NULL_BITS)) != 0) {
      Factor next = null;
      int nextIndex = 0;
      for (int index = 0; index < others.length; index++) {
        Factor other = others[index].getFactor();
        if (firstSlots[index] == UNMAPPED
            && (other.getGuarantees() & conditions) != 0
            && (next == null || other.getId() < next.getId())) {
          next = other;
          nextIndex = index;
        }
      }
      if (next == null) {
        return;
      }
      firstSlots[nextIndex] = premises.addFactor(next);
    }
  }
}
