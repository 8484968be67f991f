package org.peerquery.registry.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifests;
import org.peerquery.model.Release;
import org.peerquery.model.Versions;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.MappingProblem;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.ManifestDelta;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Holds one long poll at one voter, so that changes reach this process at once and an idle process
 * sends one request every {@link Protocol#WATCH_MILLIS}. It moves on to the next voter when the
 * current one fails or has no leader. It needs no thread of its own. Thread-safe.
 */
final class Watcher implements AutoCloseable {
  private static final long REPLY_MARGIN_MILLIS = 5_000;

  private final Transport transport;
  private final ScheduledExecutorService timer;
  private final MemberDirectory directory;
  private final GraphFollower follower;
  private final LocalManifests localManifests;
  private final SeenVersions seenVersions;
  private final JoinReceiptSender receiptSender;
  private final VoterFinder finder;
  private final RemovalCheck removalCheck;
  private final List<Runnable> ownVersionListeners = new CopyOnWriteArrayList<>();
  private final Function<QuorumReader.Reply, CompletableFuture<?>> replyHandler;
  private final AtomicInteger voterIndex =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(Short.MAX_VALUE));
  private final PollBackoff backoff = new PollBackoff(new Random());
  private final Set<String> refusingVoters = ConcurrentHashMap.newKeySet();
  private volatile RegistryProto.MappingProblems problems =
      RegistryProto.MappingProblems.getDefaultInstance();
  private volatile BooleanSupplier lacksSnapshot = () -> false;
  private volatile long ownVersion;
  private volatile boolean lockedOut;
  private volatile Deadline runningPoll = Deadline.afterMillis(0);
  private volatile boolean closed;

  /** Creates a watcher whose {@code replyHandler} fetches what a reply shows to be new. */
  Watcher(
      Transport transport,
      ScheduledExecutorService timer,
      MemberDirectory directory,
      GraphFollower follower,
      LocalManifests localManifests,
      SeenVersions seenVersions,
      Function<QuorumReader.Reply, CompletableFuture<?>> replyHandler) {
    this.transport = transport;
    this.timer = timer;
    this.directory = directory;
    this.follower = follower;
    this.localManifests = localManifests;
    this.seenVersions = seenVersions;
    receiptSender = new JoinReceiptSender(transport, directory.getStateDirectory());
    finder = new VoterFinder(transport, directory);
    removalCheck = new RemovalCheck(transport, directory);
    transport.registerJoinHandler(Protocol.REMOVAL, removalCheck::handleRequest);
    this.replyHandler = replyHandler;
  }

  void startPolling() {
    pollVoter();
  }

  /** Ends the running poll, so that the next one also watches the graph. */
  void restartPoll() {
    runningPoll.cancel();
  }

  /**
   * Returns whether most other voters refuse this key, or in their absence most members. A removed
   * member learns of its removal in no other way.
   */
  boolean isLockedOut() {
    return lockedOut || finder.isRefused();
  }

  void setSnapshotCheck(BooleanSupplier lacksSnapshot) {
    this.lacksSnapshot = lacksSnapshot;
  }

  void addOwnVersionListener(Runnable listener) {
    ownVersionListeners.add(listener);
  }

  List<MappingProblem> listMappingProblems() {
    return ProblemIndex.decodeProblems(problems);
  }

  @Override
  public void close() {
    closed = true;
    finder.close();
    runningPoll.cancel();
  }

  private void recordOutcome(String voter, @Nullable Throwable failure) {
    List<String> otherVoters = new ArrayList<>(directory.listVoterNames());
    otherVoters.remove(transport.getLocalName());
    if (failure == null && otherVoters.contains(voter)) {
      refusingVoters.clear();
    } else if (failure != null && Tasks.convertFailure(failure).getCode() == ErrorCode.FORBIDDEN) {
      refusingVoters.add(voter);
      receiptSender.sendReceipt(voter);
    }
    lockedOut = new Configuration(0, otherVoters).isMajorityIn(refusingVoters);
  }

  private byte[] encodeRequest() {
    Manifests local = localManifests.getManifests();
    var request =
        RegistryProto.WatchRequest.newBuilder()
            .setDirectoryVersion(directory.getVersion())
            .setVersion(Long.MAX_VALUE)
            .setKnownProblems(problems)
            .setRelease(Release.VERSION)
            .setReleaseNumber(Release.NUMBER)
            .setLacksSnapshot(lacksSnapshot.getAsBoolean())
            .setSeen(seenVersions.getStamp().toProto())
            .setOwnVersion(ownVersion)
            .setLocalDataVersion(local.dataVersion())
            .setLocalManifestCount(local.byMember().size());
    if (follower.isFollowing()) {
      Versions known = follower.getVersions();
      request.setVersion(known.version()).setDataVersion(known.dataVersion());
    }
    return request.build().toByteArray();
  }

  private NodeStatus readReply(byte[] reply) {
    var status = Messages.parseMessage(RegistryProto.NodeStatus.parser(), reply);
    localManifests.offerManifests(
        ManifestDelta.fromProto(status.getLocalManifests()).applyTo(Manifests.EMPTY));
    if (status.hasMappingProblems()) {
      problems = status.getMappingProblems();
    }
    long knownVersion = ownVersion;
    ownVersion = Math.max(knownVersion, status.getOwnVersion());
    if (knownVersion > 0 && ownVersion > knownVersion) {
      ownVersionListeners.forEach(Runnable::run);
    }
    return NodeStatus.fromProto(status);
  }

  private void pollVoter() {
    Deadline deadline = Deadline.afterMillis(Protocol.WATCH_MILLIS + REPLY_MARGIN_MILLIS);
    runningPoll = deadline;
    if (closed) {
      return;
    }
    List<String> voters = directory.listVoterNames();
    String voter = voters.get(Math.floorMod(voterIndex.get(), voters.size()));
    var _ =
        transport
            .sendRequest(voter, Protocol.WATCH, encodeRequest(), deadline)
            .thenApply(this::readReply)
            .thenCompose(
                status ->
                    replyHandler
                        .apply(new QuorumReader.Reply(voter, status))
                        .thenApply(fetched -> status))
            .whenComplete(
                (status, failure) -> {
                  recordOutcome(voter, failure);
                  finder.recordPoll(failure == null && status.hasLeader());
                  removalCheck.recordPoll(isLockedOut());
                  if (failure == null && status.hasLeader()) {
                    backoff.recordLeader();
                    pollVoter();
                  } else {
                    scheduleRetry(failure, deadline);
                  }
                });
  }

  /**
   * A follower of the graph has its connections to the voters, a refused key must be reported soon,
   * and the timeouts of polls are spread already.
   */
  private void scheduleRetry(@Nullable Throwable failure, Deadline poll) {
    boolean isUrgent = follower.isFollowing() || !refusingVoters.isEmpty() || poll.isExpired();
    PollBackoff.Retry retry =
        backoff.chooseRetry(failure == null, isUrgent ? 0 : directory.listMembers().size());
    if (retry.changesVoter()) {
      voterIndex.incrementAndGet();
    }
    Tasks.scheduleUnlessDone(
        new CompletableFuture<>(), timer, retry.delayMillis(), this::pollVoter);
  }
}
