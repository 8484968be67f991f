package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;

/** Checks the members' release numbers, and keeps the network's minimum release from falling. */
final class ReleaseValidator {
  private ReleaseValidator() {}

  static Proposal validateNumbers(
      RegistryState state, Member author, Map<String, Integer> numbersByMember) {
    MemberValidator.checkVoter(author, "record release numbers");
    List<Member> members = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (Member saved : state.getDirectory().members()) {
      Member member =
          saved.replaceReleaseNumber(
              numbersByMember.getOrDefault(saved.name(), saved.releaseNumber()));
      members.add(member);
      changes.addAll(MemberValidator.proposeMember(saved, member).changes());
    }
    int requiredNumber = Math.max(1, getMinimum(state));
    if (Releases.getMinimum(members) < requiredNumber) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED, "a voter has a release number below " + requiredNumber);
    }
    return Proposal.createWithoutWarnings(changes);
  }

  /** Returns the number to save for a joining member: 0 while a voter would drop the field. */
  static int getStorableNumber(RegistryState state, int releaseNumber) {
    return getMinimum(state) == 0 ? 0 : releaseNumber;
  }

  /** Refuses {@code function}, such as "a relay", to a member below the minimum release. */
  static void checkMinimumRelease(RegistryState state, Member member, String function) {
    int minimum = getMinimum(state);
    if (member.releaseNumber() < minimum) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "peer '%s' cannot be %s, since its release number %d is below the network's minimum of %d; upgrade it, and wait until 'peerquery network status' no longer names it"
              .formatted(member.name(), function, member.releaseNumber(), minimum));
    }
  }

  private static int getMinimum(RegistryState state) {
    return Releases.getMinimum(state.getDirectory().members());
  }
}
