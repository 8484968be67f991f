package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;

/**
 * Keeps a delayed request from running after a later one with a common key. Each attempt of a
 * change first gets a token from the leader. Tokens grow, and are valid only in this process and in
 * the term that issued them, so nothing is stored. Thread-safe.
 */
final class FencingTokens {
  /** Keys that share a slot cost a concurrent request one more attempt. */
  private static final int SLOT_COUNT = 1 << 14;

  private final long[] acceptedTokenBySlot = new long[SLOT_COUNT];
  private long nextToken = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2);
  private long firstTokenOfTerm = nextToken;
  private int currentTerm;

  synchronized long issueToken(int term) {
    if (term > currentTerm) {
      currentTerm = term;
      firstTokenOfTerm = nextToken;
    }
    return nextToken++;
  }

  /**
   * Returns whether {@code change} may run on {@code state}, and then voids all lower tokens for
   * its keys.
   */
  boolean acceptChange(PendingChange change, int term, RegistryState state) {
    int[] slots =
        listKeys(change, state).stream()
            .mapToInt(key -> Math.floorMod(key.hashCode(), SLOT_COUNT))
            .toArray();
    long token = change.request().fencingToken().orElseThrow();
    synchronized (this) {
      if (term != currentTerm
          || token < firstTokenOfTerm
          || token >= nextToken
          || Arrays.stream(slots).anyMatch(slot -> acceptedTokenBySlot[slot] > token)) {
        return false;
      }
      Arrays.stream(slots).forEach(slot -> acceptedTokenBySlot[slot] = token);
      return true;
    }
  }

  /** A removal also changes the mappings from and to its member. */
  private static List<Change.Key> listKeys(PendingChange change, RegistryState state) {
    List<Change.Key> keys = new ArrayList<>(change.getCommand().listKeys(change.getSender()));
    if (change.getCommand() instanceof ChangeCommand.RemoveMember remove) {
      MemberValidator.listMappings(state, remove.peer())
          .forEach(mapping -> keys.add(mapping.getKey()));
    }
    return keys;
  }
}
