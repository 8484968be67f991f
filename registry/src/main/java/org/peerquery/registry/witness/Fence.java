package org.peerquery.registry.witness;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.peerquery.proto.WitnessProto;
import org.peerquery.registry.protocol.Configuration;

/**
 * Decides whether enough members have stored the directory of a recovery that the former voters
 * cannot form a majority again. Such a member refuses their marks.
 *
 * <p>A former voter is fenced once it has the directory itself, or so many of its witnesses do that
 * the rest are no quorum. Those witnesses overlap every quorum, so they report any later policy.
 */
public final class Fence {
  private final Configuration formerVoters;
  private final Set<String> informedMembers = new HashSet<>();
  private final Map<String, WitnessPolicy> policiesByVoter = new HashMap<>();

  public Fence(List<String> formerVoters) {
    this.formerVoters = new Configuration(0, formerVoters);
  }

  /** Records that {@code member} has stored the directory, and holds the marks in {@code reply}. */
  public void addReply(String member, byte[] reply) {
    informedMembers.add(member);
    for (var held : parseMessage(WitnessProto.FenceReply.parser(), reply).getMarksList()) {
      policiesByVoter.merge(
          held.getVoter(), Mark.decodeMark(held.getMark()).policy(), WitnessPolicy::mergePolicy);
    }
  }

  public boolean isInformed(String member) {
    return informedMembers.contains(member);
  }

  /**
   * Returns the former voters and witnesses that the fence waits for, or none if it is in force. A
   * voter without witnesses cannot be fenced, and is not waited for.
   */
  public SortedSet<String> listAwaitedMembers() {
    SortedSet<String> awaitedMembers = new TreeSet<>();
    Set<String> unfencedVoters = new HashSet<>();
    for (String voter : formerVoters.voters()) {
      WitnessPolicy policy = policiesByVoter.get(voter);
      if (policy != null && !isInformed(voter) && hasUninformedQuorum(policy)) {
        unfencedVoters.add(voter);
        awaitedMembers.addAll(policy.listHolders());
      }
    }
    awaitedMembers.removeIf(
        member -> isInformed(member) || !formerVoters.isMajorityIn(unfencedVoters));
    return awaitedMembers;
  }

  /** Returns the awaited members without the former voters, which would resume if they started. */
  public List<String> listMembersToStart() {
    return listAwaitedMembers().stream()
        .filter(member -> !formerVoters.voters().contains(member))
        .toList();
  }

  private boolean hasUninformedQuorum(WitnessPolicy policy) {
    Set<String> uninformedHolders = new HashSet<>(policy.listHolders());
    uninformedHolders.removeAll(informedMembers);
    return policy.groups().stream().allMatch(group -> group.hasWitnessQuorum(uninformedHolders));
  }
}
