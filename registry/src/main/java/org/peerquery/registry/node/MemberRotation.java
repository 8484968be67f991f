package org.peerquery.registry.node;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.peerquery.transport.Member;

/** Selects from a changing list of members in round-robin order. Thread-safe. */
final class MemberRotation {
  private final Map<String, Long> lastRoundByName = new HashMap<>();
  private long round;

  /** Returns the least recently selected of {@code candidates}, which must not be empty. */
  synchronized Member selectMember(List<Member> candidates) {
    lastRoundByName
        .keySet()
        .retainAll(candidates.stream().map(Member::name).collect(Collectors.toSet()));
    Member selected =
        Collections.min(
            candidates,
            Comparator.comparingLong(member -> lastRoundByName.getOrDefault(member.name(), 0L)));
    lastRoundByName.put(selected.name(), ++round);
    return selected;
  }
}
