package org.peerquery.record;

import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;

/** The goals of a subquery that can also run on fetched records. */
public interface RecordBody extends PeerSubquery.Body {
  /** Returns null unless equijoins connect all atoms of each goal to one anchor. */
  @Nullable RecordPlan findRecordPlan();

  /** Returns null if {@code subquery} has to run at its member. */
  static @Nullable RecordPlan findRecordPlan(PeerSubquery subquery) {
    return subquery.body() instanceof RecordBody body ? body.findRecordPlan() : null;
  }
}
