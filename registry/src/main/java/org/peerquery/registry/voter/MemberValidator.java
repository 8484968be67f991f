package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.transport.Address;
import org.peerquery.transport.Member;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;

/**
 * Checks changes of the membership. Whatever lets one member act for another (replacing a key,
 * granting a role, expelling) is reserved to voters, which members must trust anyway.
 */
final class MemberValidator {

  static final int MAX_MEMBER_COUNT = 4_096;
  static final int MAX_OPEN_INVITATION_COUNT = 1_024;

  private MemberValidator() {}

  /** Returns the member that holds the sender's key, or throws. */
  static Member authenticateSender(RegistryState state, String sender, String fingerprint) {
    Member member = state.findMember(sender);
    if (member == null || !member.fingerprint().equals(fingerprint)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer '" + sender + "' is not a member with this key; ask a member for an invitation");
    }
    return member;
  }

  static Proposal validateAddress(
      RegistryState state, Member author, ChangeCommand.PublishAddress publish) {
    if (publish.address().equals(author.address())) {
      return Proposal.NO_CHANGE;
    }
    if (publish.replaced() != null && !publish.replaced().equals(author.address())) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "the saved address of peer '%s' is %s, not %s"
              .formatted(author.name(), author.address(), publish.replaced()));
    }
    AddressValidator.checkAddress(state, author.name(), publish.address());
    return proposeMember(author, author.replaceAddress(publish.address()));
  }

  static Proposal validateCapacity(Member author, long byteCount) {
    if (byteCount < 0) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST, "the mirror capacity " + byteCount + " is negative");
    }
    return proposeMember(author, author.replaceMirrorCapacity(byteCount));
  }

  static Proposal validateInvite(
      RegistryState state, Member author, ChangeCommand.Invite invite, long nowMillis) {
    NameCheck.checkName("peer", invite.peer());
    if (invite.replacesKey()) {
      checkVoter(author, "replace a member's key");
      // The member stops for the join, which another voter must save.
      if (isLastVoter(state, getMember(state, invite.peer()))) {
        throw new PeerQueryException(
            ErrorCode.INVALID_REQUEST,
            "peer '%1$s' is the only voter, so no voter could save its new key; run 'peer replace-voter %1$s OTHER' for another running member, and send this request to that member"
                .formatted(invite.peer()));
      }
    } else {
      checkNameFree(state, invite.peer());
      if (state.isDeparted(invite.peer())) {
        checkVoter(author, "hand over the mappings that peer '" + invite.peer() + "' left");
      }
    }
    List<Change> changes = deleteInvitations(state, revision -> isExpired(revision, nowMillis));
    if (deleteInvitations(
                state,
                revision ->
                    revision.author().equals(author.name()) && !isExpired(revision, nowMillis))
            .size()
        >= MAX_OPEN_INVITATION_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "peer '"
              + author.name()
              + "' has "
              + MAX_OPEN_INVITATION_COUNT
              + " open invitations; wait until some are used or expire");
    }
    if (state.findLastRevision(new Change.Key(Change.Kind.INVITATION, invite.secretDigest()))
        != null) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN, "an invitation with this secret exists; generate a new secret");
    }
    changes.add(
        new Change.InvitationChange(invite.secretDigest(), invite.peer(), invite.replacesKey()));
    return Proposal.createWithoutWarnings(changes);
  }

  static Proposal validateRevocation(RegistryState state, Member author, String id) {
    List<Change> deletions =
        deleteInvitations(
            state,
            revision ->
                Invitation.canRevoke(author, revision)
                    && Invitation.computeId(revision.change().getKey().name()).equals(id));
    if (deletions.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "no open invitation with id '"
              + id
              + "' can be revoked at peer '"
              + author.name()
              + "'; see 'peerquery peer invitation list'");
    }
    return Proposal.createWithoutWarnings(deletions);
  }

  static Proposal validateJoin(
      RegistryState state,
      String sender,
      String fingerprint,
      ChangeCommand.Join join,
      long nowMillis) {
    Member existing = state.findMember(sender);
    Revision revision =
        state.findLastRevision(
            new Change.Key(Change.Kind.INVITATION, Invitation.computeDigest(join.secret())));
    if (existing != null && existing.fingerprint().equals(fingerprint)) {
      if (revision != null && isInvitationFor(revision, sender)) {
        throw new PeerQueryException(
            ErrorCode.PRECONDITION_FAILED,
            "the invitation replaces the key of peer '"
                + sender
                + "', so the join needs a new key");
      }
      // A repeated join, or one that restores the directory of a member that kept its key.
      return validateAddress(
          state, existing, new ChangeCommand.PublishAddress(join.address(), null));
    }
    if (revision == null
        || isExpired(revision, nowMillis)
        || !(revision.change() instanceof Change.InvitationChange invitation)
        || !sender.equals(invitation.peer())) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "the invitation is used, expired, revoked, or not for peer '"
              + sender
              + "'; ask a member for a new one");
    }
    if (invitation.replacesKey()) {
      checkAuthorStayedVoter(state, revision);
    } else {
      checkNameFree(state, sender);
    }
    List<Change> changes = deleteInvitationsOf(state, sender);
    Member joined =
        createMember(state, sender, join.address(), Set.of(), fingerprint)
            .replaceReleaseNumber(ReleaseValidator.getStorableNumber(state, join.releaseNumber()));
    if (existing != null && existing.hasRole(Role.VOTER)) {
      ReleaseValidator.checkMinimumRelease(state, joined, "a voter");
    }
    changes.add(
        new Change.MemberChange(
            sender,
            existing == null
                ? joined
                : joined
                    .replaceRoles(existing.roles(), existing.approvedRoles())
                    .replaceOffer(existing.offer())));
    return Proposal.createWithoutWarnings(changes);
  }

  static Proposal validateRemove(
      RegistryState state, Member author, String peer, RemovalMode mode) {
    if (!author.name().equals(peer)) {
      checkVoter(author, "expel peer '" + peer + "'");
    }
    if (state.isDeparted(peer)) {
      return Proposal.createWithoutWarnings(deleteLink(state, peer, mode));
    }
    if (state.findMember(peer) == null
        && state.findLastRevision(new Change.Key(Change.Kind.MEMBER, peer)) != null) {
      return Proposal.NO_CHANGE;
    }
    checkNotLastVoter(state, getMember(state, peer));
    AddressValidator.checkVotersStayReachable(state.getDirectory(), peer);
    if (mode == RemovalMode.DELETE_UNLESS_NEEDED) {
      AddressValidator.checkNotLastGateway(state.getDirectory(), peer);
    }
    List<Change> changes = deleteInvitationsOf(state, peer);
    changes.addAll(deleteLink(state, peer, mode));
    changes.add(new Change.MemberChange(peer, null));
    return new Proposal(
        changes,
        ManifestValidator.removeMember(state.getManifests(), peer),
        AddressValidator.listRemovalWarnings(state, peer));
  }

  /**
   * Returns the deletions of the layout and the mappings of {@code peer} that {@code mode} asks
   * for.
   */
  private static List<Change> deleteLink(RegistryState state, String peer, RemovalMode mode) {
    if (mode == RemovalMode.KEEP) {
      return List.of();
    }
    if (mode == RemovalMode.DELETE_UNLESS_NEEDED) {
      state.listNetwork(state.getVersion()).checkRemovable(peer);
    }
    List<Change> changes = new ArrayList<>();
    for (Change.MappingChange mapping : listMappings(state, peer)) {
      changes.add(mapping.createDeletion(OptionalLong.empty()));
      changes.addAll(MappingValidator.deleteSuspension(state, mapping.name()));
    }
    changes.add(new Change.LayoutChange(peer, null));
    return changes;
  }

  /** Lists the mappings in force whose source or target is {@code peer}. */
  static List<Change.MappingChange> listMappings(RegistryState state, String peer) {
    List<Change.MappingChange> mappings = new ArrayList<>();
    for (Revision revision : state.listRevisionsInForce(state.getVersion())) {
      if (revision.change() instanceof Change.MappingChange mapping
          && (mapping.source().equals(peer) || mapping.target().equals(peer))) {
        mappings.add(mapping);
      }
    }
    return mappings;
  }

  static Member createMember(
      RegistryState state, String name, Address address, Set<Role> roles, String fingerprint) {
    NameCheck.checkName("peer", name);
    AddressValidator.checkAddress(state, name, address);
    return new Member(name, address, roles, fingerprint, 0, Offer.NONE, Set.of(), 0);
  }

  static Proposal proposeMember(Member saved, Member proposed) {
    return proposed.equals(saved)
        ? Proposal.NO_CHANGE
        : Proposal.createWithoutWarnings(
            List.of(new Change.MemberChange(proposed.name(), proposed)));
  }

  static Member getMember(RegistryState state, String name) {
    Member member = state.findMember(name);
    if (member == null) {
      throw new PeerQueryException(ErrorCode.NOT_FOUND, "peer '" + name + "' is not a member");
    }
    return member;
  }

  private static void checkNameFree(RegistryState state, String name) {
    if (state.findMember(name) != null) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN,
          "peer name '"
              + name
              + "' is taken; if that member lost its key, run 'peer invite --replace-key' at a voter");
    }
    if (state.getDirectory().members().size() >= MAX_MEMBER_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the network has " + MAX_MEMBER_COUNT + " members, which is the limit");
    }
  }

  static void checkVoter(Member author, String action) {
    if (!author.hasRole(Role.VOTER)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer '"
              + author.name()
              + "' is not a voter, so it cannot "
              + action
              + "; send the request to a voter");
    }
  }

  private static boolean isLastVoter(RegistryState state, Member member) {
    return member.hasRole(Role.VOTER) && state.getDirectory().listVoters().size() == 1;
  }

  static void checkNotLastVoter(RegistryState state, Member member) {
    if (isLastVoter(state, member)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "peer '"
              + member.name()
              + "' is the last voter; first make another running member a voter");
    }
  }

  /** Deletes the invitations by {@code author} that replace a key. */
  static List<Change> deleteKeyInvitations(RegistryState state, String author) {
    return deleteInvitations(
        state, revision -> revision.author().equals(author) && isKeyInvitation(revision));
  }

  static boolean isKeyInvitation(Revision revision) {
    return revision.change() instanceof Change.InvitationChange invitation
        && invitation.replacesKey();
  }

  /**
   * Returns whether {@code name} is no member, and last was one with the key of {@code
   * fingerprint}.
   */
  static boolean hasLeft(RegistryState state, String name, String fingerprint) {
    List<Revision> history =
        state.listHistory(new Change.Key(Change.Kind.MEMBER, name), state.getVersion());
    return history.size() > 1
        && history.getLast().change().isDeletion()
        && history.get(history.size() - 2).change() instanceof Change.MemberChange last
        && last.member() != null
        && last.member().fingerprint().equals(fingerprint);
  }

  /** Release 0.2.0 kept an invitation that replaces a key when its author lost the voter role. */
  private static void checkAuthorStayedVoter(RegistryState state, Revision invitation) {
    for (Revision revision :
        state
            .listHistory(
                new Change.Key(Change.Kind.MEMBER, invitation.author()), state.getVersion())
            .reversed()) {
      if (!(revision.change() instanceof Change.MemberChange change)
          || change.member() == null
          || !change.member().hasRole(Role.VOTER)) {
        throw new PeerQueryException(
            ErrorCode.FORBIDDEN,
            "the invitation is void, since its author '"
                + invitation.author()
                + "' has lost the voter role; ask a voter for a new one");
      }
      if (revision.version() <= invitation.version()) {
        return;
      }
    }
  }

  private static boolean isExpired(Revision invitation, long nowMillis) {
    return nowMillis - invitation.savedAtMillis() > Invitation.LIFETIME.toMillis();
  }

  private static boolean isInvitationFor(Revision revision, String peer) {
    return revision.change() instanceof Change.InvitationChange invitation
        && peer.equals(invitation.peer());
  }

  /** Deletes the invitations by and for {@code peer}, whose key is no longer valid. */
  private static List<Change> deleteInvitationsOf(RegistryState state, String peer) {
    return deleteInvitations(
        state, revision -> revision.author().equals(peer) || isInvitationFor(revision, peer));
  }

  private static List<Change> deleteInvitations(
      RegistryState state, Predicate<Revision> condition) {
    List<Change> deletions = new ArrayList<>();
    for (Revision revision : state.listRevisionsInForce(state.getVersion())) {
      if (revision.change() instanceof Change.InvitationChange invitation
          && condition.test(revision)) {
        deletions.add(new Change.InvitationChange(invitation.secretDigest(), null, false));
      }
    }
    return deletions;
  }
}
