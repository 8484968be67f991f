package org.peerquery.registry.node;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;
import org.peerquery.transport.Sites;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At the leader, keeps each role filled from the approved volunteers. It sends the same commands as
 * an administrator, one at a time, so the leader's checks of a change of the Raft group apply. It
 * sends nothing for a role without an approval, except to undo a grant to a member that never got
 * to vote. Methods block. Not thread-safe.
 */
final class RoleKeeper {
  /** The system property with the time for which a holder may be down before it is replaced. */
  static final String DELAY_PROPERTY = "peerquery.registry.replaceAfterSeconds";

  private static final Logger LOGGER = LoggerFactory.getLogger(RoleKeeper.class);
  private static final long PROBE_TIMEOUT_MILLIS = 2_000;
  private static final long CHANGE_TIMEOUT_MILLIS = 15_000;

  private final long delayMillis = TimeUnit.SECONDS.toMillis(Long.getLong(DELAY_PROPERTY, 60));
  private final String localName;
  private final MemberDirectory members;
  private final QuorumReader quorumReader;
  private final ChangeSender sender;

  /** When each holder that has failed all its recent probes, or is outdated, counts as lost. */
  private final Map<Assignment, Deadline> outages = new HashMap<>();

  /**
   * Puts a member that answers but cannot serve, as with a full disk, behind the other candidates.
   */
  private final Map<Assignment, Integer> attemptCounts = new HashMap<>();

  /** The lost holders for which a replacement was chosen. */
  private final Map<Role, Set<String>> replacedHoldersByRole = new HashMap<>();

  private String lastFailure = "";

  private record Assignment(String member, Role role) {}

  RoleKeeper(
      String localName, MemberDirectory members, QuorumReader quorumReader, ChangeSender sender) {
    this.localName = localName;
    this.members = members;
    this.quorumReader = quorumReader;
    this.sender = sender;
  }

  /** Makes at most one change of each role. */
  void adjustRoles(boolean isLeader) {
    if (!isLeader) {
      outages.clear();
      return;
    }
    for (Role role : Role.values()) {
      ChangeCommand.SetRole change = chooseChange(members.getDirectory(), role);
      if (change != null && !Thread.currentThread().isInterrupted()) {
        sendChange(change);
      }
    }
  }

  private ChangeCommand.@Nullable SetRole chooseChange(Directory directory, Role role) {
    boolean hasApproval =
        directory.members().stream().anyMatch(member -> member.approvedRoles().contains(role));
    List<String> holders = directory.listHolders(role).stream().map(Member::name).toList();
    NodeStatus local =
        hasApproval || role == Role.VOTER ? probeMembers(List.of(localName)).get(localName) : null;
    Set<String> pendingHolders = new HashSet<>();
    if (local != null && role == Role.VOTER) {
      pendingHolders.addAll(holders);
      pendingHolders.removeAll(local.configuration().voters());
    }
    List<String> watchedHolders = hasApproval ? holders : List.copyOf(pendingHolders);
    outages
        .keySet()
        .removeIf(outage -> outage.role() == role && !watchedHolders.contains(outage.member()));
    if (local == null || !local.canConfirm() || (!hasApproval && watchedHolders.isEmpty())) {
      return null;
    }
    Set<String> lostHolders = findLostHolders(role, watchedHolders, pendingHolders);
    Set<String> replacedHolders = replacedHoldersByRole.computeIfAbsent(role, _ -> new HashSet<>());
    replacedHolders.retainAll(lostHolders);
    Function<List<String>, RolePolicy> policies =
        names ->
            new RolePolicy(directory, role, lostHolders, replacedHolders, pendingHolders, names);
    RolePolicy unprobed = policies.apply(listCandidates(directory, role, lostHolders));
    // Hundreds of members may volunteer, so they are probed only if their answers could matter.
    if (lostHolders.isEmpty() && unprobed.chooseChange() == null) {
      return unprobed.chooseMove() == null
              || outages.keySet().stream().anyMatch(outage -> outage.role() == role)
          ? null
          : policies.apply(listRunning(directory, role, unprobed.listMoveTargets())).chooseMove();
    }
    ChangeCommand.SetRole change =
        policies.apply(listRunning(directory, role, unprobed.candidates())).chooseChange();
    if (change != null && change.granted()) {
      lostHolders.stream()
          .filter(holder -> !replacedHolders.contains(holder))
          .findFirst()
          .ifPresent(replacedHolders::add);
    }
    return change;
  }

  private List<String> listRunning(Directory directory, Role role, List<String> candidates) {
    Map<String, NodeStatus> running = probeMembers(candidates);
    // A former voter must first learn of its revocation, and retire its log.
    running
        .values()
        .removeIf(
            status ->
                status.directoryVersion() < directory.version()
                    || (role == Role.VOTER && status.term() > 0));
    return candidates.stream().filter(running::containsKey).toList();
  }

  private Set<String> findLostHolders(Role role, List<String> holders, Set<String> pendingHolders) {
    Map<String, NodeStatus> statuses = probeMembers(holders);
    Set<String> lostHolders = new HashSet<>();
    for (String holder : holders) {
      NodeStatus status = statuses.get(holder);
      Assignment assignment = new Assignment(holder, role);
      if (status != null
          && !pendingHolders.contains(holder)
          && !members.isOutdated(holder)
          && (role != Role.VOTER || (status.canConfirm() && status.hasLeader()))) {
        outages.remove(assignment);
      } else if (outages
          .computeIfAbsent(assignment, _ -> Deadline.afterMillis(delayMillis))
          .isExpired()) {
        lostHolders.add(holder);
      }
    }
    return lostHolders;
  }

  /**
   * Prefers members at the sites with the fewest serving holders, then those with an inbound port,
   * then those with few roles, so that one outage costs few. Omits those that would fail together
   * with their only gateway.
   */
  private List<String> listCandidates(Directory directory, Role role, Set<String> lostHolders) {
    List<Member> serving =
        directory.listHolders(role).stream()
            .filter(holder -> !lostHolders.contains(holder.name()))
            .toList();
    return Releases.listCurrentMembers(directory.members()).stream()
        .filter(member -> member.isEligible(role) && !member.hasRole(role))
        .filter(member -> member.address().gateways().size() != 1)
        .sorted(
            Comparator.comparingInt(
                    (Member member) ->
                        attemptCounts.getOrDefault(new Assignment(member.name(), role), 0))
                .thenComparingLong(member -> Sites.countColocated(serving, member))
                .thenComparing(member -> member.address().usesGateways())
                .thenComparingInt(member -> member.roles().size()))
        .map(Member::name)
        .toList();
  }

  private Map<String, NodeStatus> probeMembers(List<String> names) {
    return Tasks.collectReplies(
        names, name -> quorumReader.readStatus(name, Deadline.afterMillis(PROBE_TIMEOUT_MILLIS)));
  }

  private void sendChange(ChangeCommand.SetRole change) {
    String description =
        "%s of the role %s of peer '%s'"
            .formatted(
                change.granted() ? "grant" : "revocation",
                change.role().getWireName(),
                change.peer());
    attemptCounts.merge(new Assignment(change.peer(), change.role()), 1, Integer::sum);
    try {
      long version =
          sender.sendChange(change, Deadline.afterMillis(CHANGE_TIMEOUT_MILLIS)).change().version();
      LOGGER.info("saved the automatic {} in version {}", description, version);
      lastFailure = "";
    } catch (PeerQueryException e) {
      if (!description.equals(lastFailure) && e.getCode() != ErrorCode.PRECONDITION_FAILED) {
        LOGGER.warn("the automatic {} is incomplete: {}", description, e.getMessage());
        lastFailure = description;
      }
    }
  }
}
