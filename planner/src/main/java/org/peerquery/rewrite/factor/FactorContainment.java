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

  /** By factor of the other goal, its first slot among the premises. */
  private int[] firstSlots = new int[0];

  private final FactorPremises premises;

  public FactorContainment(Workspace workspace) {
    this.workspace = workspace;
    premises = new FactorPremises(workspace);
  }

  public boolean containsGoal(FactoredGoal container, FactoredGoal goal) {
    return (goal.getColumns().getKnownColumns() & ~container.getColumns().getKnownColumns()) == 0
        && findFailure(container, goal, 0) == NO_FAILURE;
  }

  /**
   * Returns a column of {@code container} whose conversion does not cover {@code goal}, or the
   * column count plus the index of a factor that does not, or one of the two constants.
   *
   * @param coveringFactors a bit for each of the first 64 factors that is known to cover {@code
   *     goal}
   */
  int findFailure(FactoredGoal container, FactoredGoal goal, long coveringFactors) {
    int failure = mapCells(container, goal);
    if (failure != NO_FAILURE) {
      return failure;
    }
    if (container.getAnchorTable() != goal.getAnchorTable()) {
      return containsAcrossAnchors(container, goal) ? NO_FAILURE : OTHER_FAILURE;
    }
    Factor[] factors = container.getFactors();
    for (int index = 0, firstImage = 0; index < factors.length; index++) {
      boolean isKnown = index < Long.SIZE && (coveringFactors >> index & 1) != 0;
      if (!isKnown && !containsFactors(factors[index], firstImage, goal.getFactors())) {
        return container.getColumns().getColumnCount() + index;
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
    for (int cell : goal.getColumns().getCells()) {
      usedSlots[ColumnMap.getFactorIndex(cell)] |= 1L << ColumnMap.getSlot(cell);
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
    int[] cells = goal.getColumns().getCells().clone();
    for (int index = 0; index < cells.length; index++) {
      cells[index] =
          ColumnMap.packCell(
              newIndexes[ColumnMap.getFactorIndex(cells[index])], ColumnMap.getSlot(cells[index]));
    }
    return new FactoredGoal(sorted, goal.getColumns().withCells(cells));
  }

  /**
   * The whole container must map into the factors that hold its cells. That is how a query for
   * persons learns that all persons include the senders of letters.
   */
  private boolean containsAcrossAnchors(FactoredGoal container, FactoredGoal goal) {
    int slotCount = 0;
    for (Factor factor : container.getFactors()) {
      slotCount += factor.getSlotCount();
    }
    addHolders(0, slotCount, goal.getFactors());
    return premises.getFactorCount() > 0
        && premises.implyFactors(container.getFactors(), images, slotCount);
  }

  /**
   * Makes the factors that hold the cells in {@code images} the premises, and those cells slots of
   * their join.
   */
  private void addHolders(int firstImage, int slotCount, @Nullable Factor[] others) {
    if (firstSlots.length < others.length) {
      firstSlots = new int[2 * others.length];
    }
    for (int index = 0; index < others.length; index++) {
      firstSlots[index] = UNMAPPED;
    }
    premises.clearFactors();
    for (int slot = firstImage; slot < firstImage + slotCount; slot++) {
      if (images[slot] != UNMAPPED) {
        int index = ColumnMap.getFactorIndex(images[slot]);
        if (firstSlots[index] == UNMAPPED) {
          firstSlots[index] = premises.addFactor(Objects.requireNonNull(others[index]));
        }
        images[slot] = firstSlots[index] + ColumnMap.getSlot(images[slot]);
      }
    }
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
    for (int column = 0; column < goal.getColumns().getColumnCount(); column++) {
      Conversion covered = goal.getColumns().getConversion(column);
      if (covered != null) {
        Conversion conversion = container.getColumns().getConversion(column);
        int[] arguments = conversion == null ? null : conversion.findCover(covered, workspace);
        if (arguments == null) {
          return column;
        }
        for (int index = 0; index < arguments.length; index++) {
          int cell = container.getColumns().getCell(column, index);
          int slot = firstImages[ColumnMap.getFactorIndex(cell)] + ColumnMap.getSlot(cell);
          int image = goal.getColumns().getCell(column, arguments[index]);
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
    if (isAmong(factor, firstImage, others)) {
      return true;
    }
    addHolders(firstImage, factor.getSlotCount(), others);
    if (premises.getFactorCount() > 0
        ? premises.implyFactor(factor, images, firstImage)
        : !factor.hasRequirement()) {
      return true;
    }
    return addSupporters(factor, others) && premises.implyFactor(factor, images, firstImage);
  }

  /** Returns whether {@code factor} is one of {@code others}, and each slot stands for itself. */
  @SuppressWarnings("ReferenceEquality") // Factors are interned.
  private boolean isAmong(Factor factor, int firstImage, @Nullable Factor[] others) {
    int holder = UNMAPPED;
    for (int slot = 0; slot < factor.getSlotCount(); slot++) {
      int image = images[firstImage + slot];
      if (image != UNMAPPED) {
        holder = holder == UNMAPPED ? ColumnMap.getFactorIndex(image) : holder;
        if (image != ColumnMap.packCell(holder, slot)) {
          return false;
        }
      }
    }
    for (int index = 0; holder == UNMAPPED && index < others.length; index++) {
      holder = others[index] == factor ? index : UNMAPPED;
    }
    return holder != UNMAPPED && others[holder] == factor;
  }

  /**
   * Adds to the premises the other factors whose requirements could satisfy a condition of {@code
   * factor}, and returns whether there are any. The fewer they are, the more tests share a memo.
   */
  private boolean addSupporters(Factor factor, @Nullable Factor[] others) {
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
  private void addSupporters(long conditions, @Nullable Factor[] others) {
    while ((conditions & ~(premises.getGuarantees() & Signatures.NOT_NULL_BITS)) != 0) {
      Factor next = null;
      int nextIndex = 0;
      for (int index = 0; index < others.length; index++) {
        Factor other = others[index];
        if (other != null
            && firstSlots[index] == UNMAPPED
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
