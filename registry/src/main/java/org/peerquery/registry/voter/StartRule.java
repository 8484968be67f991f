package org.peerquery.registry.voter;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.LogPosition;
import org.peerquery.registry.witness.MarkRegister;

/**
 * Decides whose log a voter may start from, given the {@code statuses} of itself and of the voters
 * that answered. Methods throw with what is missing.
 *
 * @param markPosition a position that the voter's log is known to have held
 */
record StartRule(String localName, Map<String, ReplicaStatus> statuses, LogPosition markPosition) {
  static PeerQueryException createWaitError(String reason) {
    return new PeerQueryException(ErrorCode.UNAVAILABLE, reason);
  }

  /**
   * Chooses for a voter whose witnesses vouch for {@code markPosition}: any log that reaches it.
   */
  String chooseWitnessedSource() {
    return checkSource(findMostAdvanced(this::reachesMark));
  }

  /**
   * Chooses the most advanced log, for a voter without a quorum of witnesses. With all voters, or a
   * running majority that includes the leader, that log holds every committed entry unless a
   * majority lost their disks. The leader's log also covers all that this voter ever acknowledged,
   * which MicroRaft requires of a follower.
   */
  String chooseComparedSource() {
    String source = findMostAdvanced(_ -> true);
    Configuration configuration = getStatus(source).configuration();
    List<String> absentVoters =
        listRequiredMembers(getStatus(source)).stream()
            .filter(voter -> !statuses.containsKey(voter))
            .toList();
    List<String> emptyVoters =
        selectVoters(status -> !status.intact()).stream()
            .filter(configuration.voters()::contains)
            .toList();
    if (!absentVoters.isEmpty() && !hasRunningLeader()) {

      throw createWaitError(
          "it needs "
              + absentVoters
              + " to rule out an old disk; start them"
              + (configuration.isMajorityIn(selectVoters(ReplicaStatus::intact))
                  ? MarkRegister.RESUME_ADVICE
                  : ", or see 'peerquery peer recover --help'"));
    }
    if (configuration.isMajorityIn(emptyVoters)) {
      throw createWaitError(
          emptyVoters
              + " lost their logs and are a majority, so saved changes may be missing; see 'peerquery peer recover --help'");
    }
    return checkSource(source);
  }

  /**
   * Chooses for a voter whose administrator vouches for the disks, so that its own log stands in
   * for its mark. A majority must have intact logs, which can still expose an old one.
   */
  String chooseResumedSource() {
    ReplicaStatus local = getStatus(localName);
    String source =
        new StartRule(localName, statuses, markPosition.selectHigher(local.highestPosition()))
            .chooseWitnessedSource();
    List<String> intactVoters = selectVoters(ReplicaStatus::intact);
    if (!local.intact() || !getStatus(source).configuration().isMajorityIn(intactVoters)) {
      throw createWaitError(
          "only "
              + intactVoters
              + " answer with an intact log; start the other voters, or see 'peerquery peer recover --help'");
    }
    return source;
  }

  /** Chooses for a voter that has held its whole log in memory since its last recovery. */
  String chooseLocalSource() {
    return checkSource(localName);
  }

  List<String> listUnrestoredVoters() {
    return selectVoters(status -> status.intact() && !status.restored());
  }

  /** Returns whether this voter's own log is damaged, or ends before its mark. */
  boolean isLocalLogOld() {
    return !getStatus(localName).intact() || !reachesMark(getStatus(localName));
  }

  boolean hasRunningLeader() {
    int highestTerm = findHighestTerm();
    return statuses.values().stream()
            .anyMatch(status -> status.leading() && status.term() == highestTerm)
        && getStatus(findMostAdvanced(_ -> true))
            .configuration()
            .isMajorityIn(selectVoters(ReplicaStatus::running));
  }

  int findHighestTerm() {
    return statuses.values().stream().mapToInt(ReplicaStatus::term).max().orElse(0);
  }

  ReplicaStatus getStatus(String voter) {
    return Objects.requireNonNull(statuses.get(voter));
  }

  /**
   * The learner of four voters may have been promoted. It then forms a majority with two of them,
   * and has the only copy of their changes if both have old disks.
   */
  private static List<String> listRequiredMembers(ReplicaStatus source) {
    List<String> voters = source.configuration().voters();
    return voters.size() == 2 * Configuration.MAX_LOST_DISK_COUNT ? source.members() : voters;
  }

  private String findMostAdvanced(Predicate<ReplicaStatus> condition) {
    return selectVoters(condition).stream()
        .max(
            Comparator.comparing((String voter) -> getStatus(voter).lastPosition())
                .thenComparing(localName::equals))
        .orElse(localName);
  }

  private String checkSource(String source) {
    ReplicaStatus status = getStatus(source);
    if (!reachesMark(status)) {
      throw createWaitError(
          "its log once reached "
              + markPosition
              + ", and that of no voter that answered does; start the others, or see 'peerquery peer recover --help'");
    }
    if (status.configuration().voters().isEmpty()) {
      throw createWaitError("no voter that answered has a log");
    }
    if (!status.members().contains(localName)) {
      throw createWaitError("the leader has not added " + localName + " to the Raft group");
    }
    return source;
  }

  private boolean reachesMark(ReplicaStatus status) {
    return status.highestPosition().compareTo(markPosition) >= 0;
  }

  private List<String> selectVoters(Predicate<ReplicaStatus> condition) {
    return statuses.keySet().stream()
        .filter(voter -> condition.test(getStatus(voter)))
        .sorted()
        .toList();
  }
}
