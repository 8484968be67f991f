package org.peerquery.rewrite.factor;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is memoized about one factor under one rule: the branches that it reads and, once needed,
 * whether it is independent of them, and its unfoldings. Thread-safe.
 *
 * <p>A search mostly waits for memory. So the first unfolding, usually the only one, is in this
 * object, and the rule's own factors and the slot map are instances that other transfers share.
 * Further unfoldings are transfers in a linked list.
 */
public final class Transfer {
  private static final Factor[] NO_FACTORS = new Factor[0];

  private final long branches;
  private final boolean isRedundant;
  private volatile @Nullable Boolean isIndependent;

  /** Its write publishes the fields below. */
  private volatile boolean isUnfolded;

  private boolean isComplete;
  private @Nullable Factor firstFactor;
  private Factor[] otherFactors = NO_FACTORS;
  private @Nullable SlotMap slotMap;
  private int slotMapId;
  private @Nullable Transfer next;

  public Transfer(long branches, boolean isRedundant) {
    this.branches = branches;
    this.isRedundant = isRedundant;
  }

  /** Returns a transfer that no factor keeps, whose only unfolding is {@code goal}. */
  public static Transfer ofGoal(FactoredGoal goal) {
    Transfer transfer = new Transfer(0, /* isRedundant= */ false);
    transfer.setGoal(goal);
    return transfer;
  }

  public long getBranches() {
    return branches;
  }

  /** A goal needs no rule for which this holds of all its factors. */
  public boolean isRedundant() {
    return isRedundant;
  }

  /** Returns null until it is set. */
  public @Nullable Boolean getIndependence() {
    return isIndependent;
  }

  public void setIndependence(boolean independent) {
    isIndependent = independent;
  }

  public boolean isUnfolded() {
    return isUnfolded;
  }

  /**
   * Sets the unfoldings, which have a column for each slot, unless another thread has.
   *
   * @param complete false if a work limit left some out
   */
  public synchronized void setUnfoldings(List<FactoredGoal> goals, boolean complete) {
    if (!isUnfolded) {
      Transfer transfer = this;
      for (int index = 0; index < goals.size(); index++) {
        transfer.setGoal(goals.get(index));
        if (index + 1 < goals.size()) {
          transfer.next = new Transfer(branches, isRedundant);
          transfer = transfer.next;
        }
      }
      isComplete = complete;
      isUnfolded = true;
    }
  }

  /** Takes the unfoldings of {@code unfolded}, unless another thread has set some. */
  public synchronized void copyUnfoldings(Transfer unfolded) {
    if (!isUnfolded) {
      firstFactor = unfolded.firstFactor;
      otherFactors = unfolded.otherFactors;
      slotMap = unfolded.slotMap;
      slotMapId = unfolded.slotMapId;
      next = unfolded.next;
      isComplete = unfolded.isComplete;
      isUnfolded = true;
    }
  }

  private void setGoal(FactoredGoal goal) {
    List<Factor> factors = List.of(goal.getFactors());
    FactorTable table = factors.getFirst().getTable();
    firstFactor = factors.getFirst();
    otherFactors =
        factors.size() == 1 ? NO_FACTORS : table.internFactors(factors.subList(1, factors.size()));
    slotMap = table.getConversions().internSlotMap(goal);
    slotMapId = slotMap.getId();
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Returns whether the factor has no unfolding. */
  public boolean isEmpty() {
    return firstFactor == null;
  }

  public Factor getFactor(int index) {
    return index == 0 ? Objects.requireNonNull(firstFactor) : otherFactors[index - 1];
  }

  /** Does not read the slot map. */
  public int getSlotMapId() {
    return slotMapId;
  }

  public SlotMap getSlotMap() {
    return Objects.requireNonNull(slotMap);
  }

  /** Returns the next unfolding, or null. */
  public @Nullable Transfer getNext() {
    return next;
  }
}
