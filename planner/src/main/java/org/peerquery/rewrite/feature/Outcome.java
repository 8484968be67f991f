package org.peerquery.rewrite.feature;

import java.util.Objects;
import org.peerquery.rewrite.factor.Transfer;

import org.jspecify.annotations.Nullable;

/**
 * A {@link Transfer} as one search sees it: what one feature becomes under one rule. Each
 * alternative result is an outcome in a linked list. Used by one thread.
 */
public final class Outcome {
  private final Transfer transfer;
  private final long branches;
  private boolean isUnfolded;
  private boolean isComplete;
  private Feature @Nullable [] features;
  private @Nullable Outcome next;

  public Outcome(Transfer transfer) {
    this.transfer = transfer;
    branches = transfer.getBranches();
  }

  public Transfer getTransfer() {
    return transfer;
  }

  public long getBranches() {
    return branches;
  }

  void addResult(Feature[] result) {
    Outcome last = this;
    while (last.features != null) {
      last.next = last.next != null ? last.next : new Outcome(transfer);
      last = last.next;
    }
    last.features = result;
  }

  void markUnfolded(boolean complete) {
    isUnfolded = true;
    isComplete = complete;
  }

  public boolean isUnfolded() {
    return isUnfolded;
  }

  /** Returns false if a limit left out some results. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns whether the feature has no result. */
  public boolean isEmpty() {
    return features == null;
  }

  /** Returns an array that the caller must not modify. */
  public Feature[] getFeatures() {
    return Objects.requireNonNull(features);
  }

  public @Nullable Outcome getNext() {
    return next;
  }
}
