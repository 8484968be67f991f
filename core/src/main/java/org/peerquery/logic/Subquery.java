package org.peerquery.logic;

import java.util.List;

/** All that one peer evaluates for one root goal: the union of {@code goals} on its stored rows. */
public record Subquery(long layoutFingerprint, List<Goal> goals) {
  public Subquery {
    goals = List.copyOf(goals);
  }
}
