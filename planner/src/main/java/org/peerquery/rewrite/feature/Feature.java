package org.peerquery.rewrite.feature;

import java.util.Arrays;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.Transfer;

import org.jspecify.annotations.Nullable;

/**
 * A {@link Factor} with the result columns that read it, or a filter if none does. The goals of one
 * search at one peer are different combinations of few features, so it unfolds each only once. A
 * {@link FeatureTable} interns it. Only its search may modify it.
 */
public final class Feature {
  static final int UNNUMBERED = -1;

  private static final Outcome[] NO_OUTCOMES = new Outcome[0];

  private final FeatureTable table;
  private final Factor factor;
  private final Binding binding;
  private final long knownColumns;
  private int number = UNNUMBERED;

  /** By the index of the rule, as the factor's transfers are. */
  private @Nullable Outcome[] outcomes = NO_OUTCOMES;

  Feature(FeatureTable table, Factor factor, Binding binding) {
    this.table = table;
    this.factor = factor;
    this.binding = binding;
    knownColumns = binding.getKnownColumns();
  }

  FeatureTable getTable() {
    return table;
  }

  public Factor getFactor() {
    return factor;
  }

  Binding getBinding() {
    return binding;
  }

  /** Returns a bit for each column. Past 64 columns the bits repeat. */
  public long getKnownColumns() {
    return knownColumns;
  }

  /** Returns its number among the features of its table that a kept goal has, or UNNUMBERED. */
  int getNumber() {
    return number;
  }

  int assignNumber() {
    if (number == UNNUMBERED) {
      number = table.takeNumber();
    }
    return number;
  }

  public @Nullable Outcome findOutcome(int ruleIndex) {
    return ruleIndex < outcomes.length ? outcomes[ruleIndex] : null;
  }

  public Outcome addOutcome(int ruleIndex, Transfer transfer) {
    if (ruleIndex >= outcomes.length) {
      outcomes = Arrays.copyOf(outcomes, factor.getRuleCapacity());
    }
    Outcome outcome = new Outcome(transfer);
    outcomes[ruleIndex] = outcome;
    return outcome;
  }
}
