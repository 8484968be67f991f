package org.peerquery.registry.voter;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.FileStamp;
import org.peerquery.registry.witness.MarkReading;
import org.peerquery.registry.witness.MarkRegister;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;

/**
 * Brings a voter's log up to date before its Raft node starts. A voter cannot tell a restart from a
 * return with an old disk by itself, so every start goes through this.
 *
 * <p>With a quorum of its witnesses, it starts from any log that reaches its mark. Otherwise it
 * compares its log with the other voters' (see {@link StartRule}), and with the versions that the
 * members have seen, which are all committed.
 */
final class Recovery {
  /** How long a voter waits for its witnesses, before it relies on the other voters alone. */
  private static final long GRACE_MILLIS = 10_000;

  private final Transport transport;
  private final LogStore store;
  private final MarkRegister marks;
  private final Supplier<Directory> directories;
  private final FileStamp memberFileStamp;
  private final String localName;
  private final Map<String, Versions> seenVersionByMember = new HashMap<>();
  private @Nullable Deadline gracePeriod;
  private boolean hasRecovered;

  /** Whether the log in memory holds all that this voter has acknowledged. */
  private boolean isLogComplete;

  Recovery(
      Transport transport,
      LogStore store,
      MarkRegister marks,
      Supplier<Directory> directories,
      FileStamp memberFileStamp) {
    this.transport = transport;
    this.store = store;
    this.marks = marks;
    this.directories = directories;
    this.memberFileStamp = memberFileStamp;
    this.localName = transport.getLocalName();
  }

  /** Records that the leader counts entries as acknowledged which the log lacks. */
  void markLogIncomplete() {
    isLogComplete = false;
  }

  /** Makes one attempt. It returns the endpoint to start as, or throws with what is missing. */
  Endpoint recoverLog() throws IOException {
    if (gracePeriod == null) {
      gracePeriod = Deadline.afterMillis(GRACE_MILLIS);
    }
    boolean hasWaited = gracePeriod.isExpired();
    long directoryVersion = directories.get().version();
    MarkReading reading = marks.readMarks();
    reading
        .getSeenVersions()
        .forEach(
            (member, version) ->
                seenVersionByMember.merge(
                    member, version, BinaryOperator.maxBy(Versions::compareTo)));
    StartRule rule = new StartRule(localName, collectStatuses(reading), reading.getPosition());
    LogImage image = findWitnessedLog(rule, reading);
    if (image == null) {
      image = getComparedLog(rule, reading, hasWaited);
    }
    checkLogVersion(image, localName, new Versions(directoryVersion, 0));
    checkSoleMemberNotRestored();
    Endpoint endpoint = getEndpoint(image);
    // A lost disk may have held a vote in the newest term, so this voter casts no other in it.
    // Without witnesses, a vote in a later term is not counted; see VoteVerifier.
    int term = Math.max(image.vote().term(), Math.max(rule.findHighestTerm(), reading.getTerm()));
    store.openLog(image, new LogRecord.Vote(term, endpoint));
    marks.openRegister(reading, endpoint.incarnation(), term, image.highestPosition());
    hasRecovered = true;
    isLogComplete = true;
    gracePeriod = null;
    return endpoint;
  }

  private @Nullable LogImage findWitnessedLog(StartRule rule, MarkReading reading)
      throws IOException {
    if (!reading.isComplete(rule.statuses().keySet())) {
      return null;
    }
    String source = rule.chooseWitnessedSource();
    // An old disk has forgotten any 'peer resume', of which only the other voters need to know.
    if (!isLogComplete
        && !marks.isResuming()
        && (rule.isLocalLogOld() || marks.isPolicyFileRestored())
        && !reading.excludesResumption(rule.listUnrestoredVoters())) {
      return null;
    }
    LogImage image = loadLog(rule, source);
    return getEndpoint(image).incarnation() == reading.getIncarnation() ? image : null;
  }

  private LogImage getComparedLog(StartRule rule, MarkReading reading, boolean hasWaited) {
    if (isLogComplete && !rule.hasRunningLeader()) {
      return loadLog(rule, rule.chooseLocalSource());
    }
    boolean isResuming = marks.isResuming() && !rule.hasRunningLeader();
    String source = isResuming ? rule.chooseResumedSource() : rule.chooseComparedSource();
    if (rule.hasRunningLeader()) {
      return loadLog(rule, source);
    }
    if (reading.hasWitnesses() && !hasWaited && !isResuming) {
      throw StartRule.createWaitError("it waits up to " + GRACE_MILLIS + " ms for its witnesses");
    }
    LogImage image = loadLog(rule, source);
    Configuration configuration = rule.getStatus(source).configuration();
    if (!hasRecovered
        && !isResuming
        && configuration.canBeRolledBack()
        && !InitialLog.isUnusedSurvivorLog(image)
        && rule.statuses().values().stream().noneMatch(ReplicaStatus::running)) {
      checkMemberAnswered(configuration.voters());
    }
    Versions stored = image.computeState(Long.MAX_VALUE).getVersions();
    seenVersionByMember.entrySet().stream()
        .filter(seen -> seen.getValue().exceedsEither(stored))
        .max(Map.Entry.comparingByValue())
        .ifPresent(seen -> checkLogVersion(image, seen.getKey(), seen.getValue()));
    return image;
  }

  /** Old disks from a time of one or two voters name no voter that could contradict them. */
  private void checkMemberAnswered(List<String> voters) {
    if (voters.containsAll(seenVersionByMember.keySet())
        && directories.get().members().stream()
            .anyMatch(member -> !voters.contains(member.name()))) {
      throw StartRule.createWaitError(
          "the voters "
              + voters
              + " are too few to detect an old disk, and no other member answered; start one, or copy registry/members to a stopped one whose gateway has moved. If no voter was restored from a backup, run 'peerquery peer resume' at a voter, or else see 'peerquery peer recover --help'");
    }
  }

  /** A founder's backup from before all joins equals a new network, except for its stamp. */
  private void checkSoleMemberNotRestored() throws IOException {
    if (hasRecovered
        || directories.get().members().size() > 1
        || !memberFileStamp.isFileRestored()) {
      return;
    }
    if (!marks.isResuming()) {
      throw StartRule.createWaitError(
          "its state directory was restored or copied, and lists no other member. If any has joined since, stop this peer and copy registry/members from one; otherwise run 'peerquery peer resume'");
    }
    memberFileStamp.saveStamp();
  }

  private static void checkLogVersion(LogImage image, String member, Versions seen) {
    String missingVersion = describeMissingVersion(image, member, seen);
    if (missingVersion != null) {
      throw StartRule.createWaitError(
          missingVersion + "; start the current voters, or see 'peerquery peer recover --help'");
    }
  }

  /** Returns null if {@code image} reaches the versions that {@code member} has {@code seen}. */
  static @Nullable String describeMissingVersion(LogImage image, String member, Versions seen) {
    Versions stored = image.computeState(Long.MAX_VALUE).getVersions();
    if (seen.exceedsEither(stored)) {
      boolean lacksVersion = stored.version() < seen.version();
      return "the log ends at "
          + (lacksVersion ? "version " + stored.version() : "data version " + stored.dataVersion())
          + ", but peer '"
          + member
          + "' has seen "
          + (lacksVersion ? "version " + seen.version() : "data version " + seen.dataVersion());
    }
    return null;
  }

  /**
   * Leaves out a voter whose copy of the mark is unread, since it may name this voter's witnesses.
   */
  private Map<String, ReplicaStatus> collectStatuses(MarkReading reading) {
    List<String> voters =
        directories.get().listVoters().stream()
            .map(Member::name)
            .filter(reading.getSeenVersions()::containsKey)
            .toList();
    Map<String, ReplicaStatus> statuses =
        Tasks.collectReplies(voters, voter -> ReplicaStatus.fetchStatus(transport, voter));
    statuses.put(localName, ReplicaStatus.describeStore(store, false, false, false));
    return statuses;
  }

  private LogImage loadLog(StartRule rule, String source) {
    LogImage image =
        source.equals(localName) ? store.getImage() : new LogTransfer(transport).copyLog(source);
    ReplicaStatus status = rule.getStatus(source);
    if (image.getLastPosition().compareTo(status.lastPosition()) < 0
        || image.highestPosition().compareTo(status.highestPosition()) < 0) {
      throw StartRule.createWaitError("the log of " + source + " changed while it was copied");
    }
    return image;
  }

  private Endpoint getEndpoint(LogImage image) {
    Endpoint endpoint = Endpoint.findByName(image.getLastMembers().getMembers(), localName);
    if (endpoint == null) {
      throw StartRule.createWaitError(
          "the leader has removed " + localName + " from the Raft group");
    }
    return endpoint;
  }
}
