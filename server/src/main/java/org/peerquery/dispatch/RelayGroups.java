package org.peerquery.dispatch;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;

/**
 * The route of each peer: all relays in order of preference. Immutable.
 *
 * <p>The order is that of rendezvous hashing, so a join or a leave moves few peers, and the group
 * of a failed relay spreads over all others. A peer skips relays whose group is full, and a relay
 * is in its own group. Members with the same directory compute the same routes. Members that
 * disagree lose only batching, because any relay serves any peer.
 */
final class RelayGroups {
  static final RelayGroups NONE = new RelayGroups(List.of());

  /** The size of a full group relative to the mean. The slack keeps groups stable. */
  private static final double LOAD_FACTOR = 1.15;

  private final List<Member> members;
  private final List<String> relays;
  private final long[] relayHashes;
  private final Map<String, Integer> primaryRelays = new HashMap<>();

  RelayGroups(List<Member> members) {
    this.members = members;
    this.relays = Releases.listActiveHolders(members, Role.RELAY);
    this.relayHashes = relays.stream().mapToLong(relay -> mixBits(relay.hashCode())).toArray();
    if (!relays.isEmpty()) {
      assignPeers();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The address book replaces the list on each change.
  boolean isComputedFrom(List<Member> memberList) {
    return members == memberList;
  }

  List<String> getRelays() {
    return relays;
  }

  /** Returns the indexes of the relays that pass {@code test}. */
  BitSet findRelays(Predicate<String> test) {
    BitSet found = new BitSet();
    for (int relay = 0; relay < relays.size(); relay++) {
      found.set(relay, test.test(relays.get(relay)));
    }
    return found;
  }

  /** Returns the index of the first relay of the route not in {@code excluded}, else the count. */
  int selectRelay(String peer, BitSet excluded) {
    Integer primary = primaryRelays.get(peer);
    if (primary == null) {
      return findHighestScore(peer, excluded);
    }
    if (!excluded.get(primary)) {
      return primary;
    }
    // Another relay would have to detect the failure of this one again, and double the delay.
    return relays.get(primary).equals(peer) ? relays.size() : findHighestScore(peer, excluded);
  }

  /** Returns the peers whose route has {@code relay} first or second. */
  Set<String> listServedPeers(String relay) {
    int relayIndex = relays.indexOf(relay);
    Set<String> peers = new HashSet<>();
    primaryRelays.forEach(
        (peer, primary) -> {
          BitSet excluded = new BitSet();
          excluded.set(primary);
          if (primary == relayIndex || selectRelay(peer, excluded) == relayIndex) {
            peers.add(peer);
          }
        });
    return peers;
  }

  private void assignPeers() {
    int capacity = (int) Math.ceil(LOAD_FACTOR * members.size() / relays.size());
    int[] peerCounts = new int[relays.size()];
    BitSet fullRelays = new BitSet();
    for (int relay = 0; relay < relays.size(); relay++) {
      primaryRelays.put(relays.get(relay), relay);
      peerCounts[relay] = 1;
    }
    for (Member member : members) {
      if (!primaryRelays.containsKey(member.name())) {
        int relay = findHighestScore(member.name(), fullRelays);
        primaryRelays.put(member.name(), relay);
        fullRelays.set(relay, ++peerCounts[relay] >= capacity);
      }
    }
  }

  private int findHighestScore(String peer, BitSet excluded) {
    int bestRelay = relays.size();
    long bestScore = Long.MIN_VALUE;
    for (int relay = excluded.nextClearBit(0);
        relay < relays.size();
        relay = excluded.nextClearBit(relay + 1)) {
      long score = mixBits(relayHashes[relay] + peer.hashCode());
      if (score >= bestScore) {
        bestRelay = relay;
        bestScore = score;
      }
    }
    return bestRelay;
  }

  /** Spreads similar inputs apart. The multiplier is 2^64 divided by the golden ratio. */
  private static long mixBits(long input) {
    long bits = input;
    for (int round = 0; round < 3; round++) {
      bits = (bits ^ (bits >>> 31)) * 0x9E3779B97F4A7C15L;
    }
    return bits;
  }
}
