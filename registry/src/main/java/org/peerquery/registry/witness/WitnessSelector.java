package org.peerquery.registry.witness;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.peerquery.registry.state.Directory;
import org.peerquery.transport.Member;
import org.peerquery.transport.Releases;
import org.peerquery.transport.Role;
import org.peerquery.transport.Sites;

/** Chooses the witnesses of {@code voter} among the members of {@code directory}. */
record WitnessSelector(Directory directory, String voter) {
  private static final int MAX_ORDINARY_CANDIDATE_COUNT = 32;

  /**
   * Takes the sites in turn. It lists the voters last, so that a restore of all of them changes the
   * fewest witnesses.
   */
  List<String> listCandidates() {
    List<Member> nonVoters =
        directory.rankMembers(voter).stream()
            .filter(member -> !member.hasRole(Role.VOTER))
            .toList();
    List<Member> ordinaryMembers =
        Sites.spreadMembers(nonVoters, List.of()).stream()
            .limit(MAX_ORDINARY_CANDIDATE_COUNT)
            .toList();
    List<Member> otherVoters =
        directory.listVoters().stream().filter(member -> !member.name().equals(voter)).toList();
    return Stream.concat(
            ordinaryMembers.stream(), Sites.spreadMembers(otherVoters, ordinaryMembers).stream())
        .map(Member::name)
        .toList();
  }

  /** Returns the best group among {@code runningMembers}, which has too few if they are. */
  WitnessGroup selectGroup(Collection<String> runningMembers) {
    List<String> running = listCandidates().stream().filter(runningMembers::contains).toList();
    List<String> voters = listOtherVoters();
    // Release 0 would ignore the reserves of its marks, and so miss the writes that rely on them.
    boolean hasReserves = Releases.getMinimum(directory.members()) >= 1;
    return new WitnessGroup(
        running.stream().limit(WitnessGroup.WITNESS_COUNT).toList(),
        voters,
        running.stream()
            .skip(WitnessGroup.WITNESS_COUNT)
            .filter(name -> hasReserves && !voters.contains(name))
            .toList());
  }

  /** Returns {@code group} filled up to nine witnesses with stopped candidates. */
  WitnessGroup completeGroup(WitnessGroup group) {
    return new WitnessGroup(
        Stream.concat(group.witnesses().stream(), listCandidates().stream())
            .distinct()
            .limit(WitnessGroup.WITNESS_COUNT)
            .toList(),
        group.voters(),
        group.reserves());
  }

  private List<String> listOtherVoters() {
    return directory.listVoters().stream()
        .map(Member::name)
        .filter(name -> !name.equals(voter))
        .toList();
  }
}
