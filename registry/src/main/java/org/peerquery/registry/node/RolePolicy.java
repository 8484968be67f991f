package org.peerquery.registry.node;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.registry.RoleTargets;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.peerquery.transport.Sites;

/**
 * Chooses the next change of one role. It does no I/O.
 *
 * <p>A holder is <i>outgoing</i> if it is lost or has withdrawn its offer. A volunteer gets the
 * role before an outgoing holder loses it, so the number of voters that vote never falls below the
 * target. Each step for voters follows from the directory, so any leader continues what another
 * began.
 *
 * @param lostHolders the holders that have not served for the replacement delay
 * @param replacedHolders the lost holders for which this leader has chosen a replacement. Other
 *     lost relays and coordinators keep their roles, since an administrator may want more than the
 *     target.
 * @param pendingHolders the holders of the voter role that are not voting members of the Raft group
 * @param candidates the eligible members without the role that answer, the preferred one first
 */
record RolePolicy(
    Directory directory,
    Role role,
    Set<String> lostHolders,
    Set<String> replacedHolders,
    Set<String> pendingHolders,
    List<String> candidates) {
  /** Returns null if nothing should change. */
  ChangeCommand.@Nullable SetRole chooseChange() {
    List<Member> holders = listHolders();
    List<Member> outgoing =
        holders.stream()
            .filter(
                holder ->
                    role == Role.VOTER
                        ? isOutgoing(holder)
                        : replacedHolders.contains(holder.name()) || hasWithdrawn(holder))
            .sorted(Comparator.comparing(member -> !lostHolders.contains(member.name())))
            .toList();
    for (Member holder : holders) {
      if (pendingHolders.contains(holder.name())
          && (holder.approvedRoles().contains(role) || isOutgoing(holder))) {
        return createChange(holder.name(), !isOutgoing(holder));
      }
    }
    int holderCount = holders.size() - pendingHolders.size();
    int targetCount = getTargetCount(holderCount);
    if (!outgoing.isEmpty()
        && holderCount > targetCount
        && holders.stream().anyMatch(holder -> holder.approvedRoles().contains(role))) {
      return createChange(outgoing.getFirst().name(), false);
    }
    long stayingCount =
        holders.stream()
            .filter(holder -> !isOutgoing(holder) && !pendingHolders.contains(holder.name()))
            .count();
    return stayingCount < targetCount && !candidates.isEmpty()
        ? createChange(candidates.getFirst(), true)
        : null;
  }

  /**
   * Returns the next step that moves the role from a volunteer to a site with fewer holders, or
   * null. A grant by an administrator is never moved.
   */
  ChangeCommand.@Nullable SetRole chooseMove() {
    List<Member> holders = listHolders();
    Member source = findMoveSource();
    if (source == null) {
      return null;
    }
    int surplusCount = holders.size() - getTargetCount(holders.size());
    if (surplusCount == 1
        && holders.stream()
            .anyMatch(
                holder ->
                    Sites.countColocated(holders, holder)
                        < Sites.countColocated(holders, source))) {
      return createChange(source.name(), false);
    }
    List<String> targets = listMoveTargets();
    return surplusCount == 0 && !targets.isEmpty() ? createChange(targets.getFirst(), true) : null;
  }

  /** Lists the candidates whose named site has at least two holders fewer than a volunteer's. */
  List<String> listMoveTargets() {
    List<Member> holders = listHolders();
    Member source = findMoveSource();
    long maxCount = source == null ? -1 : Sites.countColocated(holders, source) - 2;
    Set<String> targets =
        directory.members().stream()
            .filter(member -> !member.offer().site().isEmpty())
            .filter(member -> Sites.countColocated(holders, member) <= maxCount)
            .map(Member::name)
            .collect(Collectors.toSet());
    return candidates.stream().filter(targets::contains).toList();
  }

  /**
   * Returns a volunteer at the site with the most holders, or null while a holder does not serve.
   */
  private @Nullable Member findMoveSource() {
    List<Member> holders = listHolders();
    return lostHolders.isEmpty() && pendingHolders.isEmpty()
        ? holders.stream()
            .filter(holder -> holder.isEligible(role))
            .max(Comparator.comparingLong(holder -> Sites.countColocated(holders, holder)))
            .orElse(null)
        : null;
  }

  private List<Member> listHolders() {
    return directory.listHolders(role);
  }

  private int getTargetCount(int holderCount) {
    return RoleTargets.getTargetCount(
        role, role == Role.VOTER ? holderCount + candidates.size() : directory.members().size());
  }

  private boolean isOutgoing(Member holder) {
    return lostHolders.contains(holder.name()) || hasWithdrawn(holder);
  }

  private boolean hasWithdrawn(Member holder) {
    return holder.approvedRoles().contains(role) && !holder.isEligible(role);
  }

  private ChangeCommand.SetRole createChange(String name, boolean granted) {
    return new ChangeCommand.SetRole(name, role, granted, OptionalLong.of(directory.version()));
  }
}
