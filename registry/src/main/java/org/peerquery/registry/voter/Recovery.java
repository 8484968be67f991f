package org.peerquery.registry.voter;

import static org.peerquery.wire.Messages.checkUnsigned;
import static org.peerquery.wire.Messages.parseMessage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RaftProto;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.transport.Member;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Brings a voter's log up to date before its Raft node starts. A voter cannot tell a plain restart
 * from one with an old disk, so every start goes through this.
 *
 * <p>The voter needs answers from a majority of running voters that includes the leader, or from
 * all the others. Either set holds every committed entry in its most advanced log, unless a
 * majority lost their disks. The voter copies that log if its own is behind. The leader's log also
 * covers all that this voter ever acknowledged, which MicroRaft requires of a follower.
 *
 * <p>Old disks from a time of one or two voters know no voter that could contradict them. They are
 * compared with the directories of the other members too, whose versions are all committed.
 */
final class Recovery {
  private static final long STATUS_TIMEOUT_MILLIS = 2_000;
  private static final long RANGE_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_ASKED_MEMBER_COUNT = 32;

  private final Transport transport;
  private final LogStore store;
  private final QuorumReader quorumReader;
  private final Supplier<Directory> directories;
  private final String localName;
  private boolean hasRecovered;
  private QuorumReader.@Nullable Reply newestMemberReply;

  Recovery(
      Transport transport,
      LogStore store,
      QuorumReader quorumReader,
      Supplier<Directory> directories) {
    this.transport = transport;
    this.store = store;
    this.quorumReader = quorumReader;
    this.directories = directories;
    this.localName = transport.getLocalName();
  }

  /** Makes one attempt. It returns the endpoint to start as, or throws with what is missing. */
  Endpoint recoverLog() throws IOException {
    Directory directory = directories.get();
    Map<String, ReplicaStatus> statuses = collectStatuses(directory);
    String source = chooseSource(localName, statuses);
    ReplicaStatus sourceStatus = Objects.requireNonNull(statuses.get(source));
    LogImage image = source.equals(localName) ? store.getImage() : copyLog(source);
    Endpoint endpoint = Endpoint.findByName(image.getLastMembers().getMembers(), localName);
    if (endpoint == null || image.getLastPosition().compareTo(sourceStatus.lastPosition()) < 0) {
      throw createWaitError("the log of " + source + " changed while it was copied");
    }
    long logVersion = image.computeState(Long.MAX_VALUE).getVersion();
    checkLogVersion(logVersion, localName, directory.version());
    if (!hasRecovered
        && sourceStatus.configuration().canBeRolledBack()
        && selectVoters(statuses, ReplicaStatus::running).isEmpty()
        && !InitialLog.isUnusedSurvivorLog(image)) {
      compareWithMembers(logVersion, directory, sourceStatus.configuration());
    }
    // A lost disk may have held a vote in the newest term, so this voter casts no other in it.
    // A vote in a later term is not counted; see VoteVerifier.
    int term = Math.max(image.vote().term(), findHighestTerm(statuses));
    store.openLog(image, new LogRecord.Vote(term, endpoint));
    hasRecovered = true;
    return endpoint;
  }

  /** Returns the voter whose log {@code localName} may start from, or throws if there is none. */
  static String chooseSource(String localName, Map<String, ReplicaStatus> statuses) {
    Map.Entry<String, ReplicaStatus> best =
        Collections.max(
            statuses.entrySet(),
            Comparator.comparing(
                    (Map.Entry<String, ReplicaStatus> entry) -> entry.getValue().lastPosition())
                .thenComparing(entry -> entry.getKey().equals(localName)));
    Configuration configuration = best.getValue().configuration();
    if (configuration.voters().isEmpty()) {
      throw createWaitError("no voter that answered has a log");
    }
    int highestTerm = findHighestTerm(statuses);
    boolean hasLeader =
        statuses.values().stream()
            .anyMatch(status -> status.leading() && status.term() == highestTerm);
    List<String> absentVoters =
        configuration.voters().stream().filter(voter -> !statuses.containsKey(voter)).toList();
    if (!absentVoters.isEmpty()
        && !(hasLeader
            && configuration.isMajorityIn(selectVoters(statuses, ReplicaStatus::running)))) {
      throw createWaitError(
          "no majority with a leader is running, and "
              + absentVoters
              + " did not answer; start them, or see 'peerquery peer recover --help'");
    }
    List<String> emptyVoters = selectVoters(statuses, status -> !status.intact());
    if (configuration.isMajorityIn(emptyVoters)) {
      throw createWaitError(
          emptyVoters
              + " lost their logs and are a majority, so saved changes may be missing; see 'peerquery peer recover --help'");
    }
    if (!best.getValue().members().contains(localName)) {
      throw createWaitError("the leader has not added " + localName + " to the Raft group");
    }
    return best.getKey();
  }

  static byte[] answerRange(LogStore store, byte[] request) {
    long offset =
        checkUnsigned(parseMessage(RaftProto.LogRangeRequest.parser(), request).getOffset());
    try {
      LogStore.Range range = store.readRange(offset);
      return RaftProto.LogRange.newBuilder()
          .setFileId(range.fileId())
          .setFileLength(range.fileLength())
          .setContent(Messages.wrapBytes(range.bytes()))
          .build()
          .toByteArray();
    } catch (IOException e) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "cannot read the registry's log: " + e, e);
    }
  }

  /** Takes no directory from these members, since only voters are trusted with the membership. */
  private void compareWithMembers(
      long logVersion, Directory directory, Configuration configuration) {
    List<String> members = new ArrayList<>(directory.members().stream().map(Member::name).toList());
    members.removeAll(configuration.voters());
    if (members.isEmpty()) {
      return;
    }
    Collections.shuffle(members);
    Deadline deadline = Deadline.afterMillis(STATUS_TIMEOUT_MILLIS);
    Tasks.collectReplies(
            members.stream().limit(MAX_ASKED_MEMBER_COUNT).toList(),
            member -> quorumReader.readStatus(member, deadline))
        .forEach(
            (member, status) -> {
              if (newestMemberReply == null
                  || status.directoryVersion() > newestMemberReply.status().directoryVersion()) {
                newestMemberReply = new QuorumReader.Reply(member, status);
              }
            });
    if (newestMemberReply == null) {
      throw createWaitError(
          "the voters "
              + configuration.voters()
              + " are too few to detect an old disk, and no other member answered; start one, or see 'peerquery peer recover --help'");
    }
    checkLogVersion(
        logVersion, newestMemberReply.voter(), newestMemberReply.status().directoryVersion());
  }

  private static void checkLogVersion(long logVersion, String member, long directoryVersion) {
    if (logVersion < directoryVersion) {
      throw createWaitError(
          "the log ends at version "
              + logVersion
              + ", but peer '"
              + member
              + "' has seen version "
              + directoryVersion
              + "; start the current voters and restart this peer with a current copy of registry/members, or see 'peerquery peer recover --help'");
    }
  }

  private Map<String, ReplicaStatus> collectStatuses(Directory directory) {
    ReplicaStatus localStatus = ReplicaStatus.describeStore(store, false, false);
    Set<String> voters = new TreeSet<>(directory.listVoters().stream().map(Member::name).toList());

    voters.remove(localName);
    Map<String, ReplicaStatus> statuses =
        Tasks.collectReplies(voters, voter -> ReplicaStatus.fetchStatus(transport, voter));
    statuses.put(localName, localStatus);
    return statuses;
  }

  private LogImage copyLog(String source) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    LogStore.Range firstRange = fetchRange(source, 0);
    content.writeBytes(firstRange.bytes());
    while (content.size() < firstRange.fileLength()) {
      LogStore.Range range = fetchRange(source, content.size());
      if (range.fileId() != firstRange.fileId() || range.bytes().length == 0) {
        throw createWaitError(source + " compacted its log while it was copied");
      }
      content.writeBytes(range.bytes());
    }
    LogImage image =
        LogImage.replayFile(RecordFile.decodeFile(content.toByteArray(), "the log of " + source));
    if (image == null) {
      throw createWaitError("the log of " + source + " is damaged");
    }
    return image;
  }

  private LogStore.Range fetchRange(String source, int offset) {
    byte[] request = RaftProto.LogRangeRequest.newBuilder().setOffset(offset).build().toByteArray();
    byte[] reply =
        Tasks.awaitResult(
            transport.sendRequest(
                source, Protocol.LOG_RANGE, request, Deadline.afterMillis(RANGE_TIMEOUT_MILLIS)));
    RaftProto.LogRange range = parseMessage(RaftProto.LogRange.parser(), reply);
    return new LogStore.Range(
        range.getFileId(), range.getFileLength(), range.getContent().toByteArray());
  }

  private static List<String> selectVoters(
      Map<String, ReplicaStatus> statuses, Predicate<ReplicaStatus> condition) {
    return statuses.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static int findHighestTerm(Map<String, ReplicaStatus> statuses) {
    return statuses.values().stream().mapToInt(ReplicaStatus::term).max().orElse(0);
  }

  private static PeerQueryException createWaitError(String reason) {
    return new PeerQueryException(ErrorCode.UNAVAILABLE, reason);
  }
}
