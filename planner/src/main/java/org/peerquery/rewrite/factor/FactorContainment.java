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
  private static final int UNMAPPED = -1;

  private final Workspace workspace;

  /** By factor and slot of the container, the cell of the other goal. */
  private int[][] cellImages = new int[0][];

  /** By factor of the other goal, its first slot in the current join. */
  private int[] firstSlots = new int[0];

  public FactorContainment(Workspace workspace) {
    this.workspace = workspace;
  }

  public boolean containsGoal(FactoredGoal container, FactoredGoal goal) {
    if ((goal.getKnownColumns() & ~container.getKnownColumns()) != 0
        || !mapCells(container, goal)) {
      return false;
    }
    if (container.getAnchorTable() != goal.getAnchorTable()) {
      return containsAcrossAnchors(container, goal);
    }
    Factor[] factors = container.getFactors();
    for (int index = 0; index < factors.length; index++) {
      if (!containsFactors(factors[index], cellImages[index], goal.getFactors())) {
        return false;
      }
    }
    return true;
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
      if (usedSlots[index] != 0
          || isLast
          || !containsFactors(factor, clearImages(0, factor), kept)) {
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
    int[] images = new int[Objects.requireNonNull(whole).getSlotCount()];
    for (int index = 0, slotCount = 0; index < container.getFactors().length; index++) {
      int count = container.getFactors()[index].getSlotCount();
      System.arraycopy(cellImages[index], 0, images, slotCount, count);
      slotCount += count;
    }
    FactorList joined = joinHolders(images, images.length, goal.getFactors());
    return joined != null && whole.contains(joined, images, workspace);
  }

  /** Joins the factors that hold the cells in {@code images}, and makes those slots of the join. */
  private @Nullable FactorList joinHolders(int[] images, int slotCount, @Nullable Factor[] others) {
    if (firstSlots.length < others.length) {
      firstSlots = new int[2 * others.length];
    }
    for (int index = 0; index < others.length; index++) {
      firstSlots[index] = UNMAPPED;
    }
    FactorList joined = null;
    for (int slot = 0; slot < slotCount; slot++) {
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

  private boolean mapCells(FactoredGoal container, FactoredGoal goal) {
    Factor[] factors = container.getFactors();
    for (int index = 0; index < factors.length; index++) {
      clearImages(index, factors[index]);
    }
    for (int column = 0; column < goal.getColumnCount(); column++) {
      Conversion covered = goal.getConversion(column);
      if (covered != null) {
        Conversion conversion = container.getConversion(column);
        int[] arguments = conversion == null ? null : conversion.findCover(covered, workspace);
        if (arguments == null) {
          return false;
        }
        for (int index = 0; index < arguments.length; index++) {
          int cell = container.getCell(column, index);
          int[] images = cellImages[FactoredGoal.getFactorIndex(cell)];
          int slot = FactoredGoal.getSlot(cell);
          int image = goal.getCell(column, arguments[index]);
          if (images[slot] != UNMAPPED && images[slot] != image) {
            return false;
          }
          images[slot] = image;
        }
      }
    }
    return true;
  }

  private int[] clearImages(int index, Factor factor) {
    if (index >= cellImages.length) {
      int oldLength = cellImages.length;
      cellImages = Arrays.copyOf(cellImages, 2 * index + 2);
      Arrays.fill(cellImages, oldLength, cellImages.length, new int[0]);
    }
    int slotCount = factor.getSlotCount();
    if (cellImages[index].length < slotCount) {
      cellImages[index] = new int[slotCount];
    }
    int[] images = cellImages[index];
    for (int slot = 0; slot < slotCount; slot++) {
      images[slot] = UNMAPPED;
    }
    return images;
  }

  /** Tests {@code factor} against the non-null {@code others}, and overwrites {@code images}. */
  private boolean containsFactors(Factor factor, int[] images, @Nullable Factor[] others) {
    FactorList joined = joinHolders(images, factor.getSlotCount(), others);
    if (joined == null
        ? isImpliedByOne(factor, images, others)
        : factor.asList().contains(joined, images, workspace)) {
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
        && factor.asList().contains(Objects.requireNonNull(joined), images, workspace);
  }

  private boolean isImpliedByOne(Factor factor, int[] images, @Nullable Factor[] others) {
    if (!factor.hasRequirement()) {
      return true;
    }
    for (Factor other : others) {
      if (other != null
          && other.canSupport(factor)
          && factor.asList().contains(other.asList(), images, workspace)) {
        return true;
      }
    }
    return false;
  }

  private static FactorList joinFactors(@Nullable FactorList first, Factor second) {
    return first == null ? second.asList() : first.appendFactor(second);
  }
}
