package org.peerquery.registry.node;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NetworkView;
import org.peerquery.model.Versions;
import org.peerquery.registry.MappingProblem;
import org.peerquery.registry.MappingRevision;
import org.peerquery.registry.NetworkListing;
import org.peerquery.registry.NetworkStatus;
import org.peerquery.registry.OpenInvitation;
import org.peerquery.registry.Registry;
import org.peerquery.registry.RegistryStatus;
import org.peerquery.registry.RemovalMode;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.protocol.VersionStamp;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.witness.MarkRegister;
import org.peerquery.registry.witness.MarkStore;
import org.peerquery.security.Identity;
import org.peerquery.transport.Address;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Offer;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;

/**
 * The registry as one member runs it. Every member keeps the directory. A coordinator, or a process
 * that was asked for a graph, also follows the graph, and a voter also replicates the log.
 *
 * <p>Any status that a voter reports, to a long poll or to a confirmation, starts the fetch of what
 * this process lacks.
 */
public final class RegistryNode implements Registry, AutoCloseable {
  private static final long REFRESH_TIMEOUT_MILLIS = 3_000;
  private static final long NOTICE_TIMEOUT_MILLIS = 30_000;

  private final MemberDirectory directory;
  private final Transport transport;
  private final GraphFollower graphFollower;
  private final DirectoryFollower directoryFollower;
  private final GraphLoader graphLoader;
  private final QuorumReader quorumReader;
  private final VersionConfirmer confirmer;
  private final Watcher watcher;
  private final RegistryService service;
  private final MarkStore markStore;
  private final SeenVersions seenVersions;
  private final Announcer announcer;
  private final RemoteReads reads;
  private final ChangeSender sender;
  private final MemberChanges memberChanges;
  private final SuspectedMappings suspectedMappings;
  private final VoterDuties voterDuties;
  private final NetworkSurvey survey;
  private final VoterReceipts voterReceipts;
  private final LocalManifests localManifests = new LocalManifests();
  private final AtomicReference<Versions> highestVersions =
      new AtomicReference<>(new Versions(0, 0));
  private final ExecutorService receiptPool = Tasks.createPool("registry-receipts", 1, 2);
  private final ExecutorService requestPool =
      Tasks.createVirtualPool("registry-request", 16, 1_024);

  /** A change can wait for a leader until its deadline, and reads need none. */
  private final ExecutorService changePool = Tasks.createVirtualPool("registry-change", 16, 1_024);

  /**
   * Registers the registry's handlers with {@code transport}.
   *
   * @param timer runs short tasks that do not block; the transport's event loops will do
   */
  public RegistryNode(
      MemberDirectory directory,
      Identity identity,
      GraphValidator graphValidator,
      Transport transport,
      ScheduledExecutorService timer) {
    this.directory = directory;
    this.transport = transport;
    directory.applyStoredAddresses(transport.getLocalName());
    seenVersions = new SeenVersions(directory);
    graphFollower = new GraphFollower(transport);
    directoryFollower = new DirectoryFollower(directory, transport, timer, this::applyRoles);
    quorumReader =
        new QuorumReader(
            transport,
            timer,
            directory::listVoterNames,
            seenVersions::getStamp,
            reply -> {
              var _ = fetchMissingData(reply);
            });
    watcher =
        new Watcher(
            transport,
            timer,
            directory,
            graphFollower,
            localManifests,
            seenVersions,
            this::fetchMissingData);
    confirmer =
        new VersionConfirmer(
            quorumReader,
            timer,
            directory::getVersion,
            seenVersions.getVersionsAtStart(),
            watcher::isLockedOut);
    graphLoader =
        new GraphLoader(
            graphFollower, watcher, confirmer, timer, () -> highestVersions.get().version());
    service =
        new RegistryService(
            directory,
            identity,
            graphValidator,
            transport,
            timer,
            quorumReader,
            this::handleVoterState);
    reads = new RemoteReads(transport, directory, confirmer, () -> highestVersions.get().version());
    sender = new ChangeSender(transport, directory, seenVersions, confirmer::checkQuorum);
    memberChanges =
        new MemberChanges(
            transport.getLocalName(),
            directory,
            sender,
            reads,
            deadline ->
                Tasks.awaitResult(confirmer.confirmStatus(deadline)).status().configuration());
    voterReceipts = new VoterReceipts(transport, directory);
    transport.registerRequestHandler(
        Protocol.RECEIPTS,
        _ -> Tasks.submitTask(requestPool, () -> voterReceipts.encodeReply(service.signReceipt())));
    survey = new NetworkSurvey(transport, directory, service.getContacts(), voterReceipts);
    voterDuties =
        new VoterDuties(
            () -> {
              RoleKeeper keeper =
                  new RoleKeeper(transport.getLocalName(), directory, quorumReader, sender);
              ReleaseRecorder recorder = new ReleaseRecorder(directory, sender);
              return () -> {
                requestReceipts();
                survey.refreshIfDue();
                boolean isLeader = getStatus().voterState() == RegistryStatus.VoterState.LEADER;
                if (isLeader) {
                  recorder.recordReleases(survey.takeReleaseNumbers());
                }
                keeper.adjustRoles(isLeader);
              };
            });
    markStore =
        new MarkStore(
            directory.getStateDirectory(), directory::getDirectory, this::getSeenVersions);
    transport.registerRequestHandler(Protocol.MARK, markStore::handleRequest);
    announcer = new Announcer(transport, timer, directory, directoryFollower);
    transport.registerRequestHandler(Protocol.ANNOUNCE, announcer::handleAnnouncement);
    transport.registerRequestHandler(Protocol.FENCE, directoryFollower::handleFence);
    suspectedMappings = new SuspectedMappings(transport, directory);
    transport.registerRequestHandler(Protocol.SUSPECT, suspectedMappings::handleNotice);
    service.registerHandlers();
    directory.setRefresher(this::refreshDirectory);
  }

  /** Takes up this member's roles. It reads a voter's log, but waits for no other member. */
  public void startRoles() throws IOException {
    directoryFollower.startFollowing();
    watcher.startPolling();
  }

  @Override
  public void close() throws IOException {
    watcher.close();
    voterDuties.close();
    announcer.close();
    requestPool.shutdownNow();
    changePool.shutdownNow();
    service.close();
    markStore.close();
    receiptPool.shutdownNow();
    receiptPool.close();
    directoryFollower.close();
    graphFollower.close();
    seenVersions.close();
  }

  @Override
  public AddressBook getAddressBook() {
    return directory;
  }

  @Override
  public @Nullable NetworkView getLatestView() {
    NetworkView view = graphFollower.getLatestView();
    return view == null ? null : omitUnlistedSuccessors(view);
  }

  /** The graph and the directory are fetched separately, so either can arrive first. */
  private NetworkView omitUnlistedSuccessors(NetworkView view) {
    return view.omitUnlistedSuccessors(
        directory.getVersion(), peer -> directory.findSavedMember(peer) != null);
  }

  @Override
  public CompletableFuture<Versions> confirmVersions(Deadline deadline) {
    return confirmer
        .confirmStatus(deadline)
        .thenCompose(
            reply -> {
              graphFollower.checkHistory(reply.status());
              Versions versions = reply.status().getVersions();
              return seenVersions
                  .getPendingWrite()
                  .thenApply(_ -> versions)
                  .completeOnTimeout(
                      versions, deadline.getRemainingMillis() / 4, TimeUnit.MILLISECONDS);
            });
  }

  @Override
  public CompletableFuture<MappingGraph> getGraph(long version, Deadline deadline) {
    return graphLoader.loadGraph(version, deadline);
  }

  @Override
  public CompletableFuture<NetworkView> getView(Versions minVersions, Deadline deadline) {
    return graphLoader.loadView(minVersions, deadline).thenApply(this::omitUnlistedSuccessors);
  }

  @Override
  public void addGraphListener(Consumer<MappingGraph> listener) {
    graphFollower.addListener(listener);
  }

  @Override
  public void addViewListener(Consumer<NetworkView> listener) {
    graphFollower.addViewListener(listener);
  }

  @Override
  public CompletableFuture<NetworkListing> listNetwork(OptionalLong version, Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.listNetwork(version, deadline));
  }

  @Override
  public CompletableFuture<Layout> getLayout(String peer, OptionalLong version, Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.getLayout(peer, version, deadline));
  }

  @Override
  public CompletableFuture<List<Layout>> listLayouts(String peer, Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.listLayouts(peer, deadline));
  }

  @Override
  public CompletableFuture<Long> findIntactVersion(String name, long version, Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.findIntactVersion(name, version, deadline));
  }

  @Override
  public CompletableFuture<MappingRevision> getMapping(
      String name, OptionalLong version, Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.getMapping(name, version, deadline));
  }

  @Override
  public CompletableFuture<List<MappingRevision>> getMappingHistory(
      String name, Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.getMappingHistory(name, deadline));
  }

  @Override
  public CompletableFuture<SavedChange> putMapping(
      String name, String sql, OptionalLong ifMatch, Deadline deadline) {
    return submitChange(new ChangeCommand.PutMappings(Map.of(name, sql), ifMatch, true), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> putMappings(
      Map<String, String> sqlByName, Deadline deadline) {
    return submitChange(
        new ChangeCommand.PutMappings(sqlByName, OptionalLong.empty(), false), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> deleteMapping(
      String name, OptionalLong ifMatch, Deadline deadline) {
    return submitChange(new ChangeCommand.DeleteMapping(name, ifMatch), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> applyMappings(
      Map<String, String> sqlByName,
      Set<String> deletedNames,
      OptionalLong ifMatch,
      Deadline deadline) {
    return submitChange(
        new ChangeCommand.PutMappings(sqlByName, ifMatch, true, deletedNames), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> suspendMapping(
      String name, String reason, Deadline deadline) {
    return submitChange(new ChangeCommand.SuspendMapping(name, reason), deadline);
  }

  @Override
  public List<MappingProblem> listMappingProblems() {
    return Stream.concat(
            watcher.listMappingProblems().stream(), suspectedMappings.listProblems().stream())
        .toList();
  }

  /**
   * Tells the owners of {@code suspects} of the {@code refusal} of a change by {@code author}. It
   * does not block.
   */
  public void reportSuspects(String author, List<String> suspects, String refusal) {
    Deadline deadline = Deadline.afterMillis(NOTICE_TIMEOUT_MILLIS);
    var _ =
        listNetwork(OptionalLong.empty(), deadline)
            .thenAccept(
                network ->
                    suspectedMappings.sendNotices(network, author, suspects, refusal, deadline));
  }

  @Override
  public CompletableFuture<SavedChange> publishLayout(Layout layout, Deadline deadline) {
    return submitChange(new ChangeCommand.PublishLayout(layout), deadline);
  }

  @Override
  public Manifests getLocalManifests() {
    return localManifests.getManifests();
  }

  @Override
  public boolean hasWitnesses() {
    return MarkRegister.supportsWitnesses(directory.getDirectory());
  }

  @Override
  public void addManifestListener(Runnable listener) {
    localManifests.addListener(listener);
  }

  @Override
  public CompletableFuture<Manifests> readLocalManifests(Deadline deadline) {
    return readManifests(transport.getLocalName(), deadline)
        .thenApply(
            manifests -> {
              localManifests.offerManifests(manifests);
              return manifests;
            });
  }

  @Override
  public CompletableFuture<Manifests> readManifests(@Nullable String member, Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.readManifests(member, deadline));
  }

  @Override
  public CompletableFuture<SavedChange> commitManifest(
      long baseVersion, Manifest draft, Layout layout, Deadline deadline) {
    return submitChange(new ChangeCommand.CommitManifest(baseVersion, draft, layout), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> assignMirrors(
      Manifest base, List<String> mirrors, Deadline deadline) {
    return submitChange(
        new ChangeCommand.AssignMirrors(base.member(), base.revision(), mirrors), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> reportCopy(
      Manifest manifest, boolean holdsCopy, Deadline deadline) {
    return submitChange(
        new ChangeCommand.ReportCopy(manifest.member(), manifest.snapshotId(), holdsCopy),
        deadline);
  }

  @Override
  public CompletableFuture<SavedChange> offerMirrorCapacity(long byteCount, Deadline deadline) {
    return submitChange(new ChangeCommand.OfferCapacity(byteCount), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> publishAddress(
      Address address, @Nullable Address replaced, Deadline deadline) {
    announcer.startAnnouncing(address, replaced);
    return submitChange(new ChangeCommand.PublishAddress(address, replaced), deadline)
        .thenApply(
            change -> {
              announcer.recordSavedAddress(change.version());
              return change;
            });
  }

  @Override
  public CompletableFuture<String> invitePeer(
      String name, boolean replacesKey, List<String> gateways, Deadline deadline) {
    return Tasks.submitTask(
        changePool, () -> memberChanges.invitePeer(name, replacesKey, gateways, deadline));
  }

  @Override
  public CompletableFuture<List<OpenInvitation>> listInvitations(Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.listInvitations(deadline));
  }

  @Override
  public CompletableFuture<SavedChange> revokeInvitation(String id, Deadline deadline) {
    return submitChange(new ChangeCommand.RevokeInvitation(id), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> removePeer(
      String name, RemovalMode mode, Deadline deadline) {
    return Tasks.submitTask(changePool, () -> memberChanges.removePeer(name, mode, deadline));
  }

  @Override
  public CompletableFuture<SavedChange> setRole(
      String name, Role role, boolean granted, Deadline deadline) {
    return Tasks.submitTask(changePool, () -> memberChanges.setRole(name, role, granted, deadline));
  }

  @Override
  public CompletableFuture<SavedChange> approveRole(String name, Role role, Deadline deadline) {
    return submitChange(new ChangeCommand.ApproveRole(name, role), deadline);
  }

  @Override
  public CompletableFuture<SavedChange> publishOffer(Offer offer, Deadline deadline) {
    return submitChange(new ChangeCommand.PublishOffer(offer), deadline);
  }

  @Override
  public CompletableFuture<List<String>> resumeVoters(Deadline deadline) {
    return Tasks.submitTask(
        requestPool, () -> new VoterResumer(transport, directory).resumeVoters(deadline));
  }

  @Override
  public CompletableFuture<NetworkStatus> readNetworkStatus() {
    return survey.startRead(requestPool);
  }

  @Override
  public @Nullable NetworkStatus findNetworkStatus() {
    return directory.hasRole(transport.getLocalName(), Role.VOTER) ? survey.findLastStatus() : null;
  }

  @Override
  public RegistryStatus getStatus() {
    return service.describeVoter(highestVersions.get().version());
  }

  /**
   * Runs {@code listener} when this member's saved entry or layout has changed. It must not block.
   */
  public void addOwnVersionListener(Runnable listener) {
    watcher.addOwnVersionListener(listener);
  }

  /** Each poll reports {@code lacksSnapshot} for the {@link NetworkStatus}. It must not block. */
  public void setSnapshotCheck(BooleanSupplier lacksSnapshot) {
    watcher.setSnapshotCheck(lacksSnapshot);
  }

  /** Completes with the ids of all acknowledged revocations of {@code owner}'s personal tokens. */
  public CompletableFuture<Set<Long>> readRevokedTokens(String owner, Deadline deadline) {
    return Tasks.submitTask(requestPool, () -> reads.readRevokedTokens(owner, deadline));
  }

  /** Adds {@code ids} to the revoked personal tokens of {@code owner}. */
  public CompletableFuture<SavedChange> revokeTokens(
      String owner, List<Long> ids, Deadline deadline) {
    return submitChange(new ChangeCommand.RevokeTokens(owner, ids), deadline);
  }

  /** Returns whether {@code peer resume} has let this process go on without the absent members. */
  boolean hasResumed() {
    return service.hasResumed();
  }

  /** Returns whether the voters no longer accept this peer's key. */
  public boolean isLockedOut() {
    return watcher.isLockedOut();
  }

  private CompletableFuture<SavedChange> submitChange(ChangeCommand command, Deadline deadline) {
    return Tasks.submitTask(
        changePool,
        () -> {
          SavedChange saved = sender.sendChange(command, deadline).change();
          Versions versions = new Versions(saved.version(), saved.dataVersion());
          recordVersions(versions);
          quorumReader.recordMajorityVersions(versions);
          suspectedMappings.dropNotices(command);
          return saved;
        });
  }

  private Versions getSeenVersions() {
    Versions stamped = seenVersions.getStamp().versions();
    Versions highest = highestVersions.get();
    return stamped.exceedsEither(highest) ? stamped : highest;
  }

  private void recordVersions(Versions seen) {
    highestVersions.accumulateAndGet(
        seen, (known, other) -> other.isNewerThan(known) ? other : known);
  }

  private void handleVoterState(RegistryState state) {
    recordVersions(state.getVersions());
    graphFollower.offerState(state);
  }

  private CompletableFuture<?> fetchMissingData(QuorumReader.Reply reply) {
    NodeStatus status = reply.status();
    recordVersions(status.getVersions());
    if (status.canConfirm()) {
      seenVersions.recordStamp(VersionStamp.fromStatus(status));
    }
    CompletableFuture<Long> directoryFetch = directoryFollower.fetchReportedVersion(reply);
    return graphFollower.isFollowing()
        ? CompletableFuture.allOf(
            directoryFetch, graphFollower.fetchVersions(reply.voter(), status.getVersions()))
        : directoryFetch;
  }

  private CompletableFuture<?> refreshDirectory() {
    return confirmer
        .confirmStatus(Deadline.afterMillis(REFRESH_TIMEOUT_MILLIS))
        .thenCompose(directoryFollower::fetchReportedVersion);
  }

  private void applyRoles() throws IOException {
    if (directory.hasRole(transport.getLocalName(), Role.COORDINATOR)) {
      graphLoader.startFollowing();
    }
    // A new voter asks at once, since the one that it replaces may stop within a second.
    requestReceipts();
    service.applyVoterRole();
    voterDuties.setEnabled(directory.hasRole(transport.getLocalName(), Role.VOTER));
  }

  private void requestReceipts() {
    List<String> voters = directory.listVoterNames();
    if (voters.contains(transport.getLocalName()) && voterReceipts.isFetchDue()) {
      var _ = Tasks.submitTask(receiptPool, () -> voterReceipts.fetchReceipts(voters));
    }
  }
}
