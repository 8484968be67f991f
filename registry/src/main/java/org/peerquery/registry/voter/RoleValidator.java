package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Volunteering;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

/** Checks the offers, approvals, grants and revocations of roles. */
final class RoleValidator {
  private RoleValidator() {}

  static Proposal validateOffer(Member author, Offer offer) {
    checkLine("contact", offer.contact());
    checkLine("full_name", offer.fullName());
    checkLine("site", offer.site());
    return MemberValidator.proposeMember(author, author.replaceOffer(offer));
  }

  private static void checkLine(String setting, String text) {
    if (!Volunteering.isValidLine(text)) {
      throw new PeerQueryException(ErrorCode.INVALID_REQUEST, Volunteering.formatLineRule(setting));
    }
  }

  static Proposal validateApproval(
      RegistryState state, Member author, ChangeCommand.ApproveRole approve) {
    MemberValidator.checkVoter(author, "approve a role of peer '" + approve.peer() + "'");
    Member member = MemberValidator.getMember(state, approve.peer());
    if (!member.offer().roles().contains(approve.role())) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "peer '%s' has not volunteered; add `volunteer: [%s]` to its peer.yaml, start it and wait until it is ready"
              .formatted(member.name(), approve.role().getWireName()));
    }
    return MemberValidator.proposeMember(member, replaceApproval(member, approve.role(), true));
  }

  static Proposal validateRole(RegistryState state, Member author, ChangeCommand.SetRole set) {
    if (set.granted() || !author.name().equals(set.peer())) {
      MemberValidator.checkVoter(author, "change the roles of peer '" + set.peer() + "'");
    }
    long directoryVersion = state.getDirectory().version();
    if (set.baseDirectoryVersion().orElse(directoryVersion) != directoryVersion) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED, "the members changed in version " + directoryVersion);
    }
    Member member = MemberValidator.getMember(state, set.peer());
    if (set.role() == Role.VOTER && !set.granted()) {
      MemberValidator.checkNotLastVoter(state, member);
    }
    if (set.granted() && !member.hasRole(set.role())) {
      ReleaseValidator.checkMinimumRelease(state, member, "a " + set.role().getWireName());
    }
    Member changed = replaceRole(member, set.role(), set.granted());
    // An approval ends where it would let the network undo an administrator's change.
    boolean keepsApproval =
        set.baseDirectoryVersion().isPresent() || (set.granted() && member.isEligible(set.role()));
    List<Change> changes =
        new ArrayList<>(
            MemberValidator.proposeMember(
                    member, keepsApproval ? changed : replaceApproval(changed, set.role(), false))
                .changes());
    if (member.hasRole(Role.VOTER) != changed.hasRole(Role.VOTER)) {
      changes.addAll(MemberValidator.deleteKeyInvitations(state, member.name()));
    }
    return Proposal.createWithoutWarnings(changes);
  }

  static void checkRemainingVoters(RegistryState state, ChangeCommand.RemoveMember remove) {
    if (state.getDirectory().hasVoter(remove.peer())
        && state.getDirectory().listVoters().size() <= remove.minVoterCount()) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "another voter was removed meanwhile, so fewer than "
              + remove.minVoterCount()
              + " would remain; repeat the removal");
    }
  }

  static Member replaceRole(Member member, Role role, boolean granted) {
    return member.replaceRoles(updateSet(member.roles(), role, granted), member.approvedRoles());
  }

  static Member replaceApproval(Member member, Role role, boolean approved) {
    return member.replaceRoles(member.roles(), updateSet(member.approvedRoles(), role, approved));
  }

  private static Set<Role> updateSet(Set<Role> roles, Role role, boolean isIncluded) {
    Set<Role> updated = new HashSet<>(roles);
    if (isIncluded) {
      updated.add(role);
    } else {
      updated.remove(role);
    }
    return updated;
  }
}
