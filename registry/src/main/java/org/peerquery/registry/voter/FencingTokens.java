package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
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

  /** Covers a sender's longest pause between attempts, and the round trips of its next one. */
  private static final long RESERVATION_MILLIS = 3_000;

  /**
   * Holds slots for the next attempt of a request whose token was voided, so that it cannot starve.
   */
  private record Reservation(long requestId, Deadline expiry) {}

  private final @Nullable Reservation[] reservationBySlot = new Reservation[SLOT_COUNT];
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
    int[] slots = listKeys(change, state).stream().mapToInt(FencingTokens::getSlot).toArray();
    int barrierSlot = getSlot(new Change.Key(Change.Kind.REQUEST, change.getSender()));
    long token = change.request().fencingToken();
    long requestId = change.request().requestId();
    synchronized (this) {
      if (term != currentTerm
          || token < firstTokenOfTerm
          || token >= nextToken
          || (editsMappings(change.getCommand()) && acceptedTokenBySlot[barrierSlot] > token)
          || Arrays.stream(slots).anyMatch(slot -> isReservedForOther(slot, requestId))) {
        return false;
      }
      if (Arrays.stream(slots).anyMatch(slot -> acceptedTokenBySlot[slot] > token)) {
        Reservation reservation =
            new Reservation(requestId, Deadline.afterMillis(RESERVATION_MILLIS));
        Arrays.stream(slots).forEach(slot -> reservationBySlot[slot] = reservation);
        return false;
      }
      for (int slot : slots) {
        acceptedTokenBySlot[slot] = token;
        reservationBySlot[slot] = null;
      }
      if (slots.length == 0) {
        // An edit that names no mapping voids its sender's earlier edits of all mappings.
        acceptedTokenBySlot[barrierSlot] = token;
      }
      return true;
    }
  }

  private boolean isReservedForOther(int slot, long requestId) {
    Reservation reservation = reservationBySlot[slot];
    return reservation != null
        && reservation.requestId() != requestId
        && !reservation.expiry().isExpired();
  }

  private static boolean editsMappings(ChangeCommand command) {
    return command instanceof ChangeCommand.PutMappings
        || command instanceof ChangeCommand.DeleteMapping;
  }

  private static int getSlot(Change.Key key) {
    return Math.floorMod(key.hashCode(), SLOT_COUNT);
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
