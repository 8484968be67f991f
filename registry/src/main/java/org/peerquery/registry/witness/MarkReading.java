package org.peerquery.registry.witness;

import java.util.Collection;
import java.util.Map;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.LogPosition;

/** What the members that answered know about a starting voter. */
public final class MarkReading {
  private final Mark mark;
  private final Map<String, Versions> seenVersionByMember;

  MarkReading(Mark mark, Map<String, Versions> seenVersionByMember) {
    this.mark = mark;
    this.seenVersionByMember = Map.copyOf(seenVersionByMember);
  }

  /** Returns a term that the voter has reached. */
  public int getTerm() {
    return mark.term();
  }

  /** Returns a position that the voter's log has held. */
  public LogPosition getPosition() {
    return mark.position();
  }

  /** Returns the highest version that each member that answered has seen. */
  public Map<String, Versions> getSeenVersions() {
    return seenVersionByMember;
  }

  public long getIncarnation() {
    return mark.policy().incarnation();
  }

  public boolean hasWitnesses() {
    return !mark.policy().groups().contains(WitnessGroup.NONE);
  }

  /**
   * Returns whether the term and the position cover every flush of {@link #getIncarnation}.
   *
   * @param replicas the voters that answered, with their mark and with the status of their replica
   */
  public boolean isComplete(Collection<String> replicas) {
    return mark.policy().groups().stream()
        .allMatch(group -> group.hasReadQuorum(seenVersionByMember.keySet(), replicas));
  }

  /**
   * Returns whether {@code voters} include one of each majority that {@code peer resume} can have
   * let go on without the witnesses that answered.
   */
  public boolean excludesResumption(Collection<String> voters) {
    return mark.policy().groups().stream().allMatch(group -> group.hasVoterQuorum(voters));
  }

  Mark getMark() {
    return mark;
  }
}
