package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * A list of factors on either side of a containment test, with the memo of those tests. The factors
 * are joined only when the memo misses. Thread-safe.
 */
final class FactorList {
  private static final AtomicInteger NEXT_ID = new AtomicInteger();
  private static final int LIST_BYTES = MemoTable.ENTRY_BYTES + 80;

  /** The bits for one slot in a memo key, and the slots that fit beside an id. */
  private static final int IMAGE_BITS = 4;

  private static final int MAX_PACKED_SLOT_COUNT = (Integer.SIZE - 1) / IMAGE_BITS;

  private final int id = NEXT_ID.incrementAndGet();
  private final @Nullable FactorList previous;
  private final Factor factor;
  private final int slotCount;
  private final long requiredTables;
  private final MemoTable<FactorList> extensions = new MemoTable<>();
  private final MemoTable<Boolean> containments = new MemoTable<>();

  FactorList(@Nullable FactorList previous, Factor factor) {
    this.previous = previous;
    this.factor = factor;
    slotCount = (previous == null ? 0 : previous.slotCount) + factor.getSlotCount();
    requiredTables = (previous == null ? 0 : previous.requiredTables) | factor.getRequiredTables();
  }

  int getSlotCount() {
    return slotCount;
  }

  /**
   * Returns this list with {@code next} at its end, and the slots of {@code next} after all others.
   */
  FactorList appendFactor(Factor next) {
    FactorList known = extensions.get(next.getId());
    if (known != null) {
      return known;
    }
    factor.getTable().addBytes(LIST_BYTES);
    return extensions.put(next.getId(), new FactorList(this, next));
  }

  /**
   * Returns whether each result of {@code other} is subsumed by one of these factors: for the same
   * anchor row if both have their anchor in one table, and for any row otherwise. Slot i stands for
   * the slot {@code images[firstImage + i]} of {@code other}, or for NULL if that is negative.
   */
  boolean contains(FactorList other, int[] images, int firstImage, Workspace workspace) {
    if ((requiredTables & ~other.requiredTables) != 0) {
      return false;
    }
    boolean isSame = equals(other);
    int imageKey = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      int image = images[firstImage + slot];
      isSame &= image < 0 || image == slot;
      imageKey = imageKey << IMAGE_BITS | (image + 1);
    }
    if (isSame) {
      return true;
    }
    if (slotCount > MAX_PACKED_SLOT_COUNT || other.slotCount >= 1 << IMAGE_BITS) {
      imageKey =
          ~factor
              .getTable()
              .internImages(Arrays.copyOfRange(images, firstImage, firstImage + slotCount));
    }
    long key = (long) other.id << Integer.SIZE | Integer.toUnsignedLong(imageKey);
    Boolean known = containments.get(key);
    return known != null
        ? known
        : containments.put(
            key,
            testContainment(
                other, Arrays.copyOfRange(images, firstImage, firstImage + slotCount), workspace));
  }

  private boolean testContainment(FactorList other, int[] images, Workspace workspace) {
    int[] columns = new int[slotCount + 1];
    for (int slot = 0; slot < slotCount; slot++) {
      columns[slot + 1] = images[slot] < 0 ? -1 : images[slot] + 1;
    }
    boolean sharesAnchor = factor.getAnchorTable() == other.factor.getAnchorTable();
    columns[Anchors.ANCHOR_COLUMN] = sharesAnchor ? Anchors.ANCHOR_COLUMN : -1;
    return factor
        .getTable()
        .containsGoal(joinGoals(), Goals.selectColumns(other.joinGoals(), columns), workspace);
  }

  private Goal joinGoals() {
    List<Goal> goals = new ArrayList<>();
    for (FactorList list = this; list != null; list = list.previous) {
      goals.addFirst(list.factor.getGoal());
    }
    return Anchors.joinGoals(goals);
  }
}
