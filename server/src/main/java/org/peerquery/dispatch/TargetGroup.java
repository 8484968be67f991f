package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.proto.DispatchProto;

/**
 * The subqueries of one list that take the same relay. It holds only their indexes, so that caching
 * it does not retain the plan. Its methods are confined to the event loop.
 */
final class TargetGroup {
  private final int[] indexes;

  /** The targets as references into the dictionary of {@code generation}. */
  private DispatchProto.Targets references = DispatchProto.Targets.getDefaultInstance();

  private @Nullable Object generation;

  TargetGroup(int[] indexes) {
    this.indexes = indexes;
  }

  /** Returns each target's index in the list of subqueries. The caller must not modify it. */
  int[] getIndexes() {
    return indexes;
  }

  List<Target> listTargets(List<PeerSubquery> subqueries) {
    List<Target> targets = new ArrayList<>(indexes.length);
    for (int index : indexes) {
      PeerSubquery subquery = subqueries.get(index);
      targets.add(new Target(subquery.peer(), subquery.subquery()));
    }
    return targets;
  }

  DispatchProto.Targets encodeTargets(StreamDictionary dictionary, List<PeerSubquery> subqueries) {
    if (dictionary.getGeneration().equals(generation)) {
      return references;
    }
    DispatchProto.Targets targets = dictionary.encodeTargets(listTargets(subqueries));
    if (targets.getLiteralsCount() == 0) {
      references = targets;
      generation = dictionary.getGeneration();
    }
    return targets;
  }
}
