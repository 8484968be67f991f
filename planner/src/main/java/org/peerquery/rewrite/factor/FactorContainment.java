package org.peerquery.rewrite.factor;

import java.util.Arrays;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Decides whether a factor contains the join of others, from memoized results on as few of them as
 * possible. Used by one thread.
 *
 * <p>Each method takes {@code images}: for each slot of the container, the {@link
 * ColumnMap#packCell cell} of the first {@code count} {@code others} that it stands for, or {@link
 * #UNMAPPED}. It overwrites them.
 */
public final class FactorContainment {
  public static final int UNMAPPED = -1;

  /** By other factor, its first slot among the premises. */
  private int[] firstSlots = new int[0];

  private final FactorPremises premises;

  public FactorContainment(Workspace workspace) {
    premises = new FactorPremises(workspace);
  }

  public Cover testFactor(Factor factor, int[] images, Factor[] others, int count) {
    if (isHolder(factor, images, others)) {
      return Cover.ALWAYS;
    }
    addHolders(images, factor.getSlotCount(), others, count);
    if (premises.getFactorCount() > 0
        ? premises.implyFactor(factor, images)
        : !factor.hasRequirement()) {
      return Cover.ALWAYS;
    }
    if (premises.getFactorCount() > 0 && !premises.admitSupport(factor, images)) {
      return Cover.NEVER;
    }
    return (premises.getFactorCount() == 0
                && Arrays.asList(others).subList(0, count).contains(factor))
            || (addSupporters(factor, others, count) && premises.implyFactor(factor, images))
        ? Cover.SUPPORTED
        : Cover.UNSUPPORTED;
  }

  /** Tests the join of {@code containers}, whose anchor is in another table. */
  public boolean containsAcrossAnchors(
      Factor[] containers, int[] images, int slotCount, Factor[] others, int count) {
    addHolders(images, slotCount, others, count);
    return premises.getFactorCount() > 0 && premises.implyFactors(containers, images, slotCount);
  }

  /**
   * Makes the factors that hold the cells in {@code images} the premises, and those cells slots of
   * their join.
   */
  private void addHolders(int[] images, int slotCount, Factor[] others, int count) {
    if (firstSlots.length < count) {
      firstSlots = new int[2 * count];
    }
    for (int index = 0; index < count; index++) {
      firstSlots[index] = UNMAPPED;
    }
    premises.clearFactors();
    for (int slot = 0; slot < slotCount; slot++) {
      if (images[slot] != UNMAPPED) {
        int index = ColumnMap.getFactorIndex(images[slot]);
        if (firstSlots[index] == UNMAPPED) {
          firstSlots[index] = premises.addFactor(others[index]);
        }
        images[slot] = firstSlots[index] + ColumnMap.getSlot(images[slot]);
      }
    }
  }

  /** Returns whether {@code factor} holds its own slots, each of which stands for itself. */
  @SuppressWarnings("ReferenceEquality") // Factors are interned.
  private static boolean isHolder(Factor factor, int[] images, Factor[] others) {
    int holder = UNMAPPED;
    for (int slot = 0; slot < factor.getSlotCount(); slot++) {
      if (images[slot] != UNMAPPED) {
        holder = holder == UNMAPPED ? ColumnMap.getFactorIndex(images[slot]) : holder;
        if (images[slot] != ColumnMap.packCell(holder, slot)) {
          return false;
        }
      }
    }
    return holder != UNMAPPED && others[holder] == factor;
  }

  /**
   * Adds to the premises the other factors whose requirements could satisfy a condition of {@code
   * factor}, and returns whether there are any. The fewer they are, the more tests share a memo.
   */
  private boolean addSupporters(Factor factor, Factor[] others, int count) {
    int holderCount = premises.getFactorCount();
    addSupporters(factor.getConditions() & ~Signatures.NOT_NULL_BITS, others, count);
    for (long missing = factor.getConditions() & Signatures.NOT_NULL_BITS;
        missing != 0;
        missing &= missing - 1) {
      addSupporters(Long.lowestOneBit(missing), others, count);
    }
    return premises.getFactorCount() > holderCount;
  }

  /** Adds them in the order of their ids. */
  private void addSupporters(long conditions, Factor[] others, int count) {
    while ((conditions & ~(premises.getGuarantees() & Signatures.NOT_NULL_BITS)) != 0) {
      Factor next = null;
      int nextIndex = 0;
      for (int index = 0; index < count; index++) {
        Factor other = others[index];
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
