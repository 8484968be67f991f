package org.peerquery.registry.witness;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.peerquery.proto.WitnessProto;

/**
 * The members that hold one voter's marks: nine {@code witnesses}, the other {@code voters}, and
 * any {@code reserves}, which are neither.
 *
 * <p>Six witnesses share three with any other six, so a read finds a mark although two of them have
 * old disks. If too few witnesses answer, a write can rely on the voters instead, of which every
 * read includes one. With a bare majority of the voters, it relies on four witnesses and a majority
 * of the reserves. See journal/site-loss.md.
 */
record WitnessGroup(List<String> witnesses, List<String> voters, List<String> reserves) {
  static final int WITNESS_COUNT = 9;
  static final int WITNESS_QUORUM = 6;

  /** The group of a voter without witnesses. Every write to it succeeds, and no read does. */
  static final WitnessGroup NONE = new WitnessGroup(List.of(), List.of(), List.of());

  WitnessGroup {
    witnesses = witnesses.stream().sorted().toList();
    voters = voters.stream().sorted().toList();
    reserves = reserves.stream().sorted().toList();
  }

  static WitnessGroup fromProto(WitnessProto.WitnessGroup group) {
    return new WitnessGroup(
        group.getWitnessesList(), group.getVotersList(), group.getReservesList());
  }

  WitnessProto.WitnessGroup toProto() {
    return WitnessProto.WitnessGroup.newBuilder()
        .addAllWitnesses(witnesses)
        .addAllVoters(voters)
        .addAllReserves(reserves)
        .build();
  }

  Stream<String> streamHolders() {
    return Stream.concat(witnesses.stream(), voters.stream());
  }

  boolean hasWitnessQuorum(Collection<String> names) {
    return countNames(witnesses, names) >= WITNESS_QUORUM;
  }

  boolean hasVoterQuorum(Collection<String> names) {
    return voters.isEmpty() || countNames(voters, names) > voters.size() - getVoterReadCount();
  }

  /**
   * Returns whether {@code names} complete a majority of the voters with the owner of the marks.
   */
  boolean hasVoterMajority(Collection<String> names) {
    return countNames(voters, names) >= getVoterReadCount();
  }

  /**
   * Returns whether a write without six witnesses counts. Every read must include two of its {@code
   * holders}, since one of them can have an old disk besides the owner. Three voters cannot
   * tolerate that, and need all.
   */
  boolean hasFallbackQuorum(Collection<String> holders) {
    return hasVoterQuorum(holders)
        && (countNames(voters, holders) > voters.size() - getVoterReadCount() + 1
            || holders.containsAll(voters)
            || intersectsEachWitnessQuorum(holders));
  }

  /**
   * Returns whether a write counts that only a bare majority of the voters has stored. Every read
   * includes one of its witnesses and one more of its {@code holders}.
   */
  boolean hasReserveQuorum(Collection<String> holders) {
    return intersectsEachWitnessQuorum(holders)
        && hasVoterMajority(holders)
        && 2 * countNames(reserves, holders) > reserves.size();
  }

  boolean hasReadQuorum(Collection<String> members, Collection<String> replicas) {
    return hasWitnessQuorum(members)
        && hasVoterMajority(replicas)
        && (countNames(witnesses, members) > WITNESS_QUORUM || intersectsEachReserveWrite(members));
  }

  /** Returns whether {@code names} include a holder of each stored mark, unless its disk is old. */
  boolean intersectsEachWrite(Collection<String> names) {
    return equals(NONE)
        || (countNames(witnesses, names) > witnesses.size() - WITNESS_QUORUM
            && hasVoterMajority(names)
            && (hasWitnessQuorum(names) || intersectsEachReserveWrite(names)));
  }

  /** Leaves out the witnesses that are voters, which a read would count twice. */
  private boolean intersectsEachWitnessQuorum(Collection<String> names) {
    return countNames(witnesses.stream().filter(name -> !voters.contains(name)).toList(), names)
        > WITNESS_COUNT - WITNESS_QUORUM;
  }

  /** Looks only at the voters and the reserves among {@code names}. */
  private boolean intersectsEachReserveWrite(Collection<String> names) {
    return hasVoterQuorum(names) || 2 * countNames(reserves, names) >= reserves.size();
  }

  /** Returns how many of {@code voters} complete a majority with the owner of the marks. */
  private int getVoterReadCount() {
    return (voters.size() + 1) / 2;
  }

  private static long countNames(List<String> holders, Collection<String> names) {
    return holders.stream().filter(names::contains).count();
  }
}
