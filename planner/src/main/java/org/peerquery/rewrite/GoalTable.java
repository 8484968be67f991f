package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;

/** Finds the one {@link GoalNode} of each goal. Thread-safe; holds its nodes weakly. */
final class GoalTable {
  @SuppressWarnings("ArrayRecordComponent") // The methods below compare the array's content.
  private record Key(CompiledPeer peer, byte[] encodedGoal) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key
          && peer.equals(key.peer)
          && Arrays.equals(encodedGoal, key.encodedGoal);
    }

    @Override
    public int hashCode() {
      return 31 * peer.hashCode() + Arrays.hashCode(encodedGoal);
    }
  }

  private final Cache<Key, GoalNode> nodes =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  GoalNode internGoal(Goal goal, CompiledPeer peer) {

    return nodes.get(
        new Key(peer, GoalCodec.encodeGoal(goal)),
        key -> new GoalNode(key.encodedGoal(), GoalMeasures.measureGoal(goal, peer)));
  }
}
