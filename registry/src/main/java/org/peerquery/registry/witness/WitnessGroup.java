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
 * read includes one. With a bare majority of the voters, it relies on four or five witnesses and a
 * majority of the reserves. See journal/site-loss.md.
 */
record WitnessGroup(List<String> witnesses, List<String> voters, List<String> reserves) {
  static final int WITNESS_COUNT = 9;
  static final int WITNESS_QUORUM = 6;

  /**
   * Half of fewer reserves are too often down, so a start with six witnesses needs none of those.
   */
  private static final int MIN_START_RESERVE_COUNT = 12;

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
            || countOrdinaryWitnesses(holders) > WITNESS_COUNT - WITNESS_QUORUM);
  }

  /**
   * Returns whether a write counts that only a bare majority of the voters has stored. Every read
   * includes two of its {@code holders}.
   */
  boolean hasReserveQuorum(Collection<String> holders) {
    return countOrdinaryWitnesses(holders) >= getReserveWitnessCount()
        && hasVoterMajority(holders)
        && 2 * countNames(reserves, holders) > reserves.size();
  }

  boolean hasReadQuorum(Collection<String> members, Collection<String> replicas) {
    return hasWitnessQuorum(members)
        && hasVoterMajority(replicas)
        && countSharedReserveHolders(members) >= 2;
  }

  /** Returns whether {@code names} include a holder of each stored mark, unless its disk is old. */
  boolean intersectsEachWrite(Collection<String> names) {
    return equals(NONE)
        || (countNames(witnesses, names) > witnesses.size() - WITNESS_QUORUM
            && hasVoterMajority(names)
            && countSharedReserveHolders(names) >= 1);
  }

  /** Leaves out the witnesses that are voters, which a read would count twice. */
  private long countOrdinaryWitnesses(Collection<String> names) {
    return countNames(witnesses.stream().filter(name -> !voters.contains(name)).toList(), names);
  }

  /** Returns the witnesses that a write needs beside the reserves. */
  private int getReserveWitnessCount() {
    return WITNESS_COUNT - WITNESS_QUORUM + (reserves.size() >= MIN_START_RESERVE_COUNT ? 1 : 2);
  }

  /** Returns a lower bound on the members of {@code names} in any {@link #hasReserveQuorum}. */
  private long countSharedReserveHolders(Collection<String> names) {
    return Math.max(0, countNames(witnesses, names) + getReserveWitnessCount() - WITNESS_COUNT)
        + (hasVoterQuorum(names) || 2 * countNames(reserves, names) >= reserves.size() ? 1 : 0);
  }

  /** Returns how many of {@code voters} complete a majority with the owner of the marks. */
  private int getVoterReadCount() {
    return (voters.size() + 1) / 2;
  }

  private static long countNames(List<String> holders, Collection<String> names) {
    return holders.stream().filter(names::contains).count();
  }
}
