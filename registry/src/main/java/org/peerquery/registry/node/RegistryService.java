package org.peerquery.registry.node;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Release;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.RegistryStatus;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.ChangeReply;
import org.peerquery.registry.protocol.ChangeRequest;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.StateReads;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.protocol.VersionStamp;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.voter.DiskSpaceCheck;
import org.peerquery.registry.voter.Voter;
import org.peerquery.security.Identity;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the registry's requests at this member, and runs a {@link Voter} while the directory
 * gives it that role. Every member answers for its status and its directory, so that a peer finds
 * the current voters through former ones. Thread-safe.
 */
final class RegistryService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegistryService.class);

  private final MemberDirectory directory;
  private final Identity identity;
  private final GraphValidator graphValidator;
  private final Transport transport;

  private final QuorumReader quorumReader;
  private final Consumer<RegistryState> stateListener;
  private final Watches watches;
  private final ExecutorService diskPool = Tasks.createPool("registry-disk-space", 1, 4);
  private volatile @Nullable Voter voter;
  private boolean closed;

  RegistryService(
      MemberDirectory directory,
      Identity identity,
      GraphValidator graphValidator,
      Transport transport,
      ScheduledExecutorService timer,
      QuorumReader quorumReader,
      Consumer<RegistryState> stateListener) {
    this.directory = directory;
    this.identity = identity;
    this.graphValidator = graphValidator;
    this.transport = transport;

    this.quorumReader = quorumReader;
    this.stateListener = stateListener;
    watches = new Watches(timer, this::getStatus, this::getState, this::checkSeenVersions);
  }

  boolean hasResumed() {
    Voter running = voter;
    return running != null && running.hasResumed();
  }

  void registerHandlers() {
    transport.registerRequestHandler(
        Protocol.STATUS,
        request -> {
          checkSeenVersions(request.sender(), VersionStamp.decodeStamp(request.payload()));
          return CompletableFuture.completedFuture(getStatus().encodeStatus());
        });
    transport.registerRequestHandler(
        Protocol.CHECKED_STATUS,
        _ -> getVoter().checkMark().handle((_, failure) -> encodeCheckedStatus(failure)));
    transport.registerRequestHandler(
        Protocol.DISK_SPACE,
        _ ->
            Tasks.submitTask(
                diskPool, () -> DiskSpaceCheck.encodeDiskSpace(directory.getStateDirectory())));
    transport.registerRequestHandler(Protocol.WATCH, watches::handleWatch);
    transport.registerRequestHandler(
        Protocol.SURVEY, _ -> CompletableFuture.completedFuture(encodeSurveyReply()));
    transport.registerRequestHandler(
        Protocol.DIRECTORY,
        _ -> CompletableFuture.completedFuture(directory.getDirectory().toProto().toByteArray()));
    transport.registerRequestHandler(
        Protocol.VOTERS,
        _ -> {
          Directory known = directory.getDirectory();
          return CompletableFuture.completedFuture(
              new Directory(known.version(), known.listVoters()).toProto().toByteArray());
        });
    transport.registerRequestHandler(
        Protocol.DELTA, request -> getVoter().answerRead(request, StateReads::answerDelta));
    transport.registerRequestHandler(
        Protocol.HISTORY, request -> getVoter().answerRead(request, StateReads::answerHistory));
    transport.registerRequestHandler(
        Protocol.LISTING, request -> getVoter().answerRead(request, StateReads::answerListing));
    transport.registerRequestHandler(
        Protocol.MANIFESTS, request -> getVoter().answerRead(request, StateReads::answerManifests));
    transport.registerRequestHandler(
        Protocol.INVITATIONS,
        request ->
            getVoter()
                .answerRead(
                    request,
                    (state, payload) ->
                        StateReads.answerInvitations(state, request.sender(), payload)));
    transport.registerRequestHandler(
        Protocol.REPLICA_STATUS, request -> getVoter().handleReplicaStatus(request));
    transport.registerRequestHandler(
        Protocol.LOG_RANGE, request -> getVoter().handleLogRange(request));
    transport.registerRequestHandler(
        Protocol.RESUME,
        request -> {
          VoterResumer.checkVoter(directory, request.sender());
          return getVoter().resumeVoter(request.sender());
        });
    // The leader authenticates the sender of a change against the state that it validates it on.
    transport.registerJoinHandler(Protocol.CHANGE, this::handleChange);
    transport.registerJoinHandler(
        Protocol.JOIN_RECEIPT, request -> getVoter().handleJoinReceipt(request));
    transport.registerMessageHandler(
        Protocol.RAFT,
        message -> {
          Voter running = voter;
          if (running != null) {
            running.handleRaftMessage(message);
          }
        });
    directory.addChangeListener(watches::answerOutdatedWatches);
  }

  /** Starts or stops the voter, as the directory says. It blocks on the disk. */
  synchronized void applyVoterRole() throws IOException {
    boolean hasRole = directory.hasRole(transport.getLocalName(), Role.VOTER);
    if (closed) {
      return;
    }
    if (hasRole && voter == null) {
      Voter created =
          new Voter(
              directory.getStateDirectory(),
              identity,
              graphValidator,
              transport,
              quorumReader,
              directory::getDirectory,
              this::handleState);
      voter = created;
      created.startThreads();
    } else if (!hasRole && voter != null) {
      // The role is revoked only after the Raft group has dropped this member.
      stopVoter();
      Voter.retireLog(directory.getStateDirectory());
      LOGGER.info("this peer is no longer a voter, and has renamed its log to raft.log.retired");
    }
  }

  RegistryStatus describeVoter(long highestVersion) {
    Voter running = voter;
    if (running == null) {
      return new RegistryStatus(highestVersion, RegistryStatus.VoterState.NONE, null);
    }
    String leader = running.findLeader();
    RegistryStatus.VoterState role =
        transport.getLocalName().equals(leader)
            ? RegistryStatus.VoterState.LEADER
            : RegistryStatus.VoterState.FOLLOWER;
    return new RegistryStatus(
        highestVersion,
        running.getStatus().canConfirm() ? role : RegistryStatus.VoterState.RECOVERING,
        leader);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    diskPool.shutdownNow();
    stopVoter();
  }

  ContactLog getContacts() {
    return watches.getContacts();
  }

  /** Returns null unless this member is a voter that can confirm. */
  RegistryProto.@Nullable JoinReceipt signReceipt() {
    Voter running = voter;
    return running == null ? null : running.signReceipt();
  }

  private byte[] encodeCheckedStatus(@Nullable Throwable failure) {
    var status = getStatus().toProto().toBuilder().setNeedsMarkCheck(false);
    if (failure != null && status.getCanConfirm()) {
      status
          .setCanConfirm(false)
          .setProblem(String.valueOf(Tasks.convertFailure(failure).getMessage()));
    }
    return status.build().toByteArray();
  }

  private byte[] encodeSurveyReply() {
    var reply =
        RegistryProto.SurveyReply.newBuilder()
            .setStatus(getStatus().toProto())
            .setIsLeader(describeVoter(0).voterState() == RegistryStatus.VoterState.LEADER)
            .setReleaseNumber(Release.NUMBER)
            .addAllContacts(getContacts().encodeContacts());
    watches
        .getProblemIndex()
        .problemsByTarget()
        .forEach(
            (target, problems) ->
                reply.putProblemsByTarget(
                    target,
                    RegistryProto.MappingProblems.newBuilder().addAllProblems(problems).build()));
    return reply.build().toByteArray();
  }

  private void stopVoter() throws IOException {
    Voter running = voter;
    voter = null;
    if (running != null) {
      running.close();
    }
  }

  private Voter getVoter() {
    Voter running = voter;
    if (running == null) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "peer '" + transport.getLocalName() + "' holds no replica of the registry");
    }
    return running;
  }

  private void checkSeenVersions(String member, VersionStamp seen) {
    Voter running = voter;
    if (running != null) {
      running.checkSeenVersions(member, seen);
    }
  }

  /** A former voter redirects a join, whose invitation names the voters of its time. */
  private CompletableFuture<byte[]> handleChange(Message request) {
    if (voter == null
        && ChangeRequest.decodeRequest(request.payload()).command() instanceof ChangeCommand.Join) {
      List<Member> voters = directory.getDirectory().listVoters();
      return CompletableFuture.completedFuture(
          new ChangeReply.Retry(
                  voters.get(ThreadLocalRandom.current().nextInt(voters.size())),
                  false,
                  "peer '" + transport.getLocalName() + "' is no longer a voter")
              .encodeReply());
    }
    return getVoter().handleChange(request);
  }

  private NodeStatus getStatus() {
    Voter running = voter;
    if (running == null) {
      return NodeStatus.createWithoutReplica(directory.getVersion());
    }
    // The state is visible before its listener runs, and the directory must not trail the status.
    NodeStatus status = running.getStatus();
    directory.offerDirectory(running.getState().getDirectory());
    return status.replaceDirectoryVersion(directory.getVersion());
  }

  private void handleState(RegistryState state) {
    directory.offerDirectory(state.getDirectory());
    stateListener.accept(state);
    watches.answerOutdatedWatches();
  }

  private RegistryState getState() {
    Voter running = voter;
    return running == null ? RegistryState.EMPTY : running.getState();
  }
}
