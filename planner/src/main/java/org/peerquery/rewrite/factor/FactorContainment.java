package org.peerquery.rewrite.factor;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Decides containment between {@link FactoredGoal}s from memoized results on their parts. Used by
 * one thread.
 *
 * <p>Each conversion of the container must cover that of the other goal, which tells the cell that
 * each of its slots stands for. Each factor of the container must then contain the join of the
 * factors that hold those cells. Factors share only the anchor row, so their results combine into
 * one row of the container. A true result is certain, and a false one only costs work.
 */
public final class FactorContainment {
  static final int NO_FAILURE = -1;

  /** A failure that no single column or factor causes. */
  static final int OTHER_FAILURE = -2;

  private static final int UNMAPPED = -1;

  private final Workspace workspace;

  /** For each slot of the container, factor by factor, the cell of the other goal. */
  private int[] images = new int[32];

  /** By factor of the container, the index in {@code images} of its first slot. */
  private int[] firstImages = new int[16];

  /** By factor of the other goal, its first slot in the current join. */
  private int[] firstSlots = new int[0];

  public FactorContainment(Workspace workspace) {
    this.workspace = workspace;
  }

  public boolean containsGoal(FactoredGoal container, FactoredGoal goal) {
    return (goal.getKnownColumns() & ~container.getKnownColumns()) == 0
        && findFailure(container, goal) == NO_FAILURE;
  }

  /**
   * Returns a column of {@code container} whose conversion does not cover {@code goal}, or the
   * column count plus the index of a factor that does not, or one of the two constants.
   */
  int findFailure(FactoredGoal container, FactoredGoal goal) {
    int failure = mapCells(container, goal);
    if (failure != NO_FAILURE) {
      return failure;
    }
    if (container.getAnchorTable() != goal.getAnchorTable()) {
      return containsAcrossAnchors(container, goal) ? NO_FAILURE : OTHER_FAILURE;
    }
    Factor[] factors = container.getFactors();
    for (int index = 0, firstImage = 0; index < factors.length; index++) {
      if (!containsFactors(factors[index], firstImage, goal.getFactors())) {
        return container.getColumnCount() + index;
      }
      firstImage += factors[index].getSlotCount();
    }
    return NO_FAILURE;
  }

  /**
   * Returns {@code goal} without unused slots and implied factors, and with its factors in the
   * order of their ids. Returns null if its factors contradict each other.
   */
  public @Nullable FactoredGoal minimizeGoal(FactoredGoal goal) {
    Factor[] factors = goal.getFactors();
    long[] usedSlots = new long[factors.length];
    for (int cell : goal.getCells()) {
      usedSlots[FactoredGoal.getFactorIndex(cell)] |= 1L << FactoredGoal.getSlot(cell);
    }
    @Nullable Factor[] kept = new Factor[factors.length];
    for (int index = 0; index < factors.length; index++) {
      kept[index] = factors[index].retainSlots(usedSlots[index], workspace);
      for (int other = 0; other < index; other++) {
        if (factors[index].contradicts(factors[other])) {
          return null;
        }
      }
    }
    long[] order = new long[factors.length];
    int count = 0;
    for (int index = 0; index < factors.length; index++) {
      Factor factor = Objects.requireNonNull(kept[index]);
      kept[index] = null;
      boolean isLast = count == 0 && index == factors.length - 1;
      if (usedSlots[index] != 0 || isLast || !isImplied(factor, kept)) {
        kept[index] = factor;
        order[count++] = (long) factor.getId() << Integer.SIZE | index;
      }
    }
    Arrays.sort(order, 0, count);
    Factor[] sorted = new Factor[count];
    int[] newIndexes = new int[factors.length];
    for (int index = 0; index < count; index++) {
      sorted[index] = Objects.requireNonNull(kept[(int) order[index]]);
      newIndexes[(int) order[index]] = index;
    }
    int[] cells = goal.getCells().clone();
    for (int index = 0; index < cells.length; index++) {
      cells[index] =
          FactoredGoal.packCell(
              newIndexes[FactoredGoal.getFactorIndex(cells[index])],
              FactoredGoal.getSlot(cells[index]));
    }
    return goal.withFactors(sorted, cells);
  }

  /**
   * The whole container must map into the factors that hold its cells. That is how a query for
   * persons learns that all persons include the senders of letters.
   */
  private boolean containsAcrossAnchors(FactoredGoal container, FactoredGoal goal) {
    FactorList whole = null;
    for (Factor factor : container.getFactors()) {
      whole = joinFactors(whole, factor);
    }
    FactorList joined =
        joinHolders(0, Objects.requireNonNull(whole).getSlotCount(), goal.getFactors());
    return joined != null && whole.contains(joined, images, 0, workspace);
  }

  /** Joins the factors that hold the cells in {@code images}, and makes those slots of the join. */
  private @Nullable FactorList joinHolders(
      int firstImage, int slotCount, @Nullable Factor[] others) {
    if (firstSlots.length < others.length) {
      firstSlots = new int[2 * others.length];
    }
    for (int index = 0; index < others.length; index++) {
      firstSlots[index] = UNMAPPED;
    }
    FactorList joined = null;
    for (int slot = firstImage; slot < firstImage + slotCount; slot++) {
      if (images[slot] != UNMAPPED) {
        int index = FactoredGoal.getFactorIndex(images[slot]);
        if (firstSlots[index] == UNMAPPED) {
          firstSlots[index] = joined == null ? 0 : joined.getSlotCount();
          joined = joinFactors(joined, Objects.requireNonNull(others[index]));
        }
        images[slot] = firstSlots[index] + FactoredGoal.getSlot(images[slot]);
      }
    }
    return joined;
  }

  /** Fills {@code images}, and returns a failure as {@link #findFailure} does. */
  private int mapCells(FactoredGoal container, FactoredGoal goal) {
    Factor[] factors = container.getFactors();
    if (firstImages.length < factors.length) {
      firstImages = new int[2 * factors.length];
    }
    int slotCount = 0;
    for (int index = 0; index < factors.length; index++) {
      firstImages[index] = slotCount;
      slotCount += factors[index].getSlotCount();
    }
    clearImages(slotCount);
    for (int column = 0; column < goal.getColumnCount(); column++) {
      Conversion covered = goal.getConversion(column);
      if (covered != null) {
        Conversion conversion = container.getConversion(column);
        int[] arguments = conversion == null ? null : conversion.findCover(covered, workspace);
        if (arguments == null) {
          return column;
        }
        for (int index = 0; index < arguments.length; index++) {
          int cell = container.getCell(column, index);
          int slot = firstImages[FactoredGoal.getFactorIndex(cell)] + FactoredGoal.getSlot(cell);
          int image = goal.getCell(column, arguments[index]);
          if (images[slot] != UNMAPPED && images[slot] != image) {
            return OTHER_FAILURE;
          }
          images[slot] = image;
        }
      }
    }
    return NO_FAILURE;
  }

  private void clearImages(int slotCount) {
    if (images.length < slotCount) {
      images = new int[2 * slotCount];
    }
    Arrays.fill(images, 0, slotCount, UNMAPPED);
  }

  private boolean isImplied(Factor factor, @Nullable Factor[] others) {
    clearImages(factor.getSlotCount());
    return containsFactors(factor, 0, others);
  }

  /**
   * Tests {@code factor} against the non-null {@code others}, and overwrites its {@code images}.
   */
  private boolean containsFactors(Factor factor, int firstImage, @Nullable Factor[] others) {
    FactorList joined = joinHolders(firstImage, factor.getSlotCount(), others);
    if (joined == null
        ? isImpliedByOne(factor, firstImage, others)
        : factor.asList().contains(joined, images, firstImage, workspace)) {
      return true;
    }
    // What the other factors require can satisfy a condition of this one.
    boolean hasMorePremises = false;
    for (int index = 0; index < others.length; index++) {
      Factor other = others[index];
      if (other != null && firstSlots[index] == UNMAPPED && other.canSupport(factor)) {
        hasMorePremises = joined != null;
        joined = joinFactors(joined, other);
      }
    }
    return hasMorePremises
        && factor.asList().contains(Objects.requireNonNull(joined), images, firstImage, workspace);
  }

  private boolean isImpliedByOne(Factor factor, int firstImage, @Nullable Factor[] others) {
    if (!factor.hasRequirement()) {
      return true;
    }
    for (Factor other : others) {
      if (factor.equals(other)) {
        return true;
      }
    }
    for (Factor other : others) {
      if (other != null
          && other.canSupport(factor)
          && factor.asList().contains(other.asList(), images, firstImage, workspace)) {
        return true;
      }
    }
    return false;
  }

  private static FactorList joinFactors(@Nullable FactorList first, Factor second) {
    return first == null ? second.asList() : first.appendFactor(second);
  }
}
