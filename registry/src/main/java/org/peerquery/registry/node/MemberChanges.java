package org.peerquery.registry.node;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.RoleTargets;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Invitation;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.voter.AddressValidator;
import org.peerquery.security.Secrets;
import org.peerquery.transport.Address;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;
import org.peerquery.transport.Sites;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The changes of the membership that take more than one command. Methods block. */
final class MemberChanges {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberChanges.class);
  private static final int MAX_CANDIDATE_COUNT = 8;

  private final String localName;
  private final MemberDirectory directory;
  private final ChangeSender sender;
  private final RemoteReads reads;
  private final Function<Deadline, Configuration> configurationReader;

  MemberChanges(
      String localName,
      MemberDirectory directory,
      ChangeSender sender,
      RemoteReads reads,
      Function<Deadline, Configuration> configurationReader) {
    this.configurationReader = configurationReader;
    this.reads = reads;
    this.localName = localName;
    this.directory = directory;
    this.sender = sender;
  }

  /** The secret is generated here, and only its digest goes to the leader. */
  String invitePeer(String name, boolean replacesKey, List<String> gateways, Deadline deadline) {
    if (!gateways.isEmpty()) {
      Tasks.awaitResultOrNull(directory.refreshMembers());
    }
    for (String gateway : gateways) {
      Member member = directory.findMember(gateway);
      if (member == null || member.address().usesGateways()) {
        throw Address.createGatewayError(gateway);
      }
    }
    String secret = Secrets.generateToken();
    sender.sendChange(
        new ChangeCommand.Invite(name, Invitation.computeDigest(secret), replacesKey), deadline);
    return new Invitation(name, secret, listContacts(gateways)).formatInvitation();
  }

  /** Lists the voters, their gateways and {@code gateways}. */
  private List<Member> listContacts(List<String> gateways) {
    Set<String> names = new HashSet<>(gateways);
    directory
        .getDirectory()
        .listVoters()
        .forEach(voter -> names.addAll(voter.address().gateways()));
    return directory.listMembers().stream()
        .filter(member -> member.hasRole(Role.VOTER) || names.contains(member.name()))
        .toList();
  }

  /** Starts over if a concurrent removal has used up the replacement of a voter. */
  SavedChange removePeer(String name, RemovalMode mode, Deadline deadline) {
    while (true) {
      try {
        return replaceAndRemove(name, mode, deadline);
      } catch (PeerQueryException e) {
        if (e.getCode() != ErrorCode.PRECONDITION_FAILED) {
          throw e;
        }
      }
    }
  }

  private SavedChange replaceAndRemove(String name, RemovalMode mode, Deadline deadline) {
    CompletableFuture<?> refresh = directory.refreshMembers();
    Tasks.awaitResultOrNull(refresh);
    List<String> voters = directory.listVoterNames();
    if (voters.contains(name) && voters.contains(localName)) {
      // Without a majority this fails once, and not for each candidate.
      Tasks.awaitResult(refresh);
      completeGrants(voters, name, deadline);
    }
    String replacement = null;
    if (voters.contains(name)
        && voters.contains(localName)
        && voters.size() <= RoleTargets.VOTER_COUNT) {
      if (mode == RemovalMode.DELETE_UNLESS_NEEDED) {
        // The leader checks this too, but a refused removal must not add a voter.
        reads.listNetwork(OptionalLong.empty(), deadline).checkRemovable(name);
        AddressValidator.checkNotLastGateway(directory.getDirectory(), name);
      }
      replacement = addReplacementVoter(name, deadline);
    }
    int minVoterCount =
        replacement != null
            ? voters.size()
            : voters.size() > RoleTargets.VOTER_COUNT ? RoleTargets.VOTER_COUNT : 0;
    try {
      return sender
          .sendChange(new ChangeCommand.RemoveMember(name, mode, minVoterCount), deadline)
          .change();
    } catch (PeerQueryException e) {
      if (replacement != null
          && e.getCode() != ErrorCode.OUTCOME_UNKNOWN
          && e.getCode() != ErrorCode.PRECONDITION_FAILED) {
        removeReplacementVoter(replacement, deadline);
      }
      throw e;
    }
  }

  /**
   * An interrupted removal can leave a replacement that holds the role and does not vote yet. It is
   * needed unless five others vote.
   */
  private void completeGrants(List<String> holders, String leavingName, Deadline deadline) {
    List<String> votingMembers = configurationReader.apply(deadline).voters();
    if (votingMembers.contains(leavingName) && votingMembers.size() <= RoleTargets.VOTER_COUNT) {
      holders.stream()
          .filter(holder -> !votingMembers.contains(holder))
          .forEach(holder -> setRole(holder, Role.VOTER, true, deadline));
    }
  }

  SavedChange setRole(String name, Role role, boolean granted, Deadline deadline) {
    SavedChange saved =
        sender
            .sendChange(
                new ChangeCommand.SetRole(name, role, granted, OptionalLong.empty()), deadline)
            .change();
    Tasks.awaitResultOrNull(directory.refreshMembers());
    return saved;
  }

  /**
   * Prefers members with an inbound port. Of those, it prefers approved volunteers, then other
   * volunteers, then members at the sites with the fewest voters, then coordinators, which already
   * have the memory for the whole graph. Returns the new voter, or null if no candidate can serve.
   */
  private @Nullable String addReplacementVoter(String leavingName, Deadline deadline) {
    List<Member> stayingVoters =
        directory.getDirectory().listVoters().stream()
            .filter(voter -> !voter.name().equals(leavingName))
            .toList();
    List<Member> candidates =
        Releases.listCurrentMembers(directory.listMembers()).stream()
            .filter(member -> !member.hasRole(Role.VOTER))
            .filter(
                member ->
                    !AddressValidator.isLastGateway(directory.getDirectory(), leavingName, member))
            .sorted(
                Comparator.comparing((Member member) -> member.address().usesGateways())
                    .thenComparing(member -> !member.isEligible(Role.VOTER))
                    .thenComparing(member -> !member.offer().roles().contains(Role.VOTER))
                    .thenComparingLong(member -> Sites.countColocated(stayingVoters, member))
                    .thenComparing(member -> !member.hasRole(Role.COORDINATOR)))
            .limit(MAX_CANDIDATE_COUNT)
            .toList();
    for (Member candidate : candidates) {
      try {
        setRole(candidate.name(), Role.VOTER, true, deadline);
        return candidate.name();
      } catch (PeerQueryException e) {
        if (deadline.isExpired()) {
          throw e;
        }
        LOGGER.warn("peer '{}' cannot replace a voter: {}", candidate.name(), e.getMessage());
      }
    }
    return null;
  }

  /**
   * Undoes {@link #addReplacementVoter}. As an automatic change, it keeps the member's approval.
   */
  private void removeReplacementVoter(String name, Deadline deadline) {
    while (true) {
      Tasks.awaitResultOrNull(directory.refreshMembers());
      try {
        sender.sendChange(
            new ChangeCommand.SetRole(
                name, Role.VOTER, false, OptionalLong.of(directory.getVersion())),
            deadline);
        return;
      } catch (PeerQueryException e) {
        if (e.getCode() != ErrorCode.PRECONDITION_FAILED) {
          throw new PeerQueryException(
              ErrorCode.OUTCOME_UNKNOWN,
              "the removal was refused, but peer '"
                  + name
                  + "' may keep the voter role that it got as a replacement: "
                  + e.getMessage(),
              e);
        }
      }
    }
  }
}
