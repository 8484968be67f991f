package org.peerquery.mirror;

import static org.peerquery.wire.Messages.parseMessage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.Registry;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.Transport;

/**
 * Keeps the copies that this member holds for others, and has others keep copies of its own
 * snapshot. Every member runs one. Thread-safe. docs/snapshots.md describes the protocol.
 */
public final class MirrorService implements AutoCloseable {
  private final String localName;
  private final Registry registry;
  private final SnapshotStore ownStore;
  private final MirroredMember.Context context;
  private final SnapshotStager stager;
  private final SnapshotSender sender;
  private final DiskWatchdog diskWatchdog;
  private final ExecutorService supervisorThread = Tasks.createPool("mirror-supervisor", 1, 2);
  private final RepeatedTask supervision;
  private final RepeatedTask capacityOffer;
  private final Map<String, MirroredMember> membersByOwner = new ConcurrentHashMap<>();
  private volatile Predicate<Snapshot> ownSnapshotCheck = _ -> true;
  private Manifests handledManifests = Manifests.EMPTY;

  /**
   * Opens the stored copies, and registers the handlers with {@code transport}.
   *
   * @param ownStore this member's own snapshots
   * @param hasLeft whether this process is no longer a member; it then erases all copies
   * @param timer runs short tasks that do not block
   */
  public MirrorService(
      MirrorSettings settings,
      SnapshotStore ownStore,
      EvaluatorCounters counters,
      Transport transport,
      Registry registry,
      BooleanSupplier hasLeft,
      ScheduledExecutorService timer)
      throws IOException {
    this.localName = transport.getLocalName();
    this.registry = registry;
    this.ownStore = ownStore;
    MirrorCapacity capacity =
        new MirrorCapacity(
            settings.publishing().mirrorCapacityBytes(),
            Objects.requireNonNull(settings.directory().toAbsolutePath().getParent()));
    context =
        new MirroredMember.Context(
            localName,
            settings,
            registry,
            hasLeft,
            new SnapshotFetcher(transport),
            new ManifestProbe(transport, registry),
            capacity,
            counters,
            timer);
    MirrorChooser chooser = new MirrorChooser(transport, registry.getAddressBook());
    stager =
        new SnapshotStager(
            transport,
            registry.getAddressBook(),
            ownStore,
            chooser,
            settings.publishing().mirrors());
    sender = new SnapshotSender(this::authorizeRead, timer);
    diskWatchdog = new DiskWatchdog(timer);
    MirrorSupervisor supervisor =
        new MirrorSupervisor(
            localName,
            settings,
            registry,
            stager,
            chooser,
            manifest -> findSnapshot(manifest.member(), manifest.snapshotId()) != null);
    supervision =
        new RepeatedTask(
            "complete the mirrors of a snapshot",
            supervisor::superviseMirrors,
            supervisorThread,
            timer);
    capacityOffer =
        new RepeatedTask(
            "save mirror_capacity in the registry", this::offerCapacity, supervisorThread, timer);
    loadCopies(settings.directory());
    transport.registerRequestHandler(MirrorProtocol.STAGE, this::handleStageRequest);
    transport.registerRequestHandler(MirrorProtocol.PROBE, this::handleProbeRequest);
    transport.registerRequestHandler(MirrorProtocol.TRANSFER, sender::handleTransferRequest);
    transport.registerRequestHandler(MirrorProtocol.CHUNK, sender::handleChunkRequest);
  }

  /** Lets mirrors fetch only those of this member's own snapshots that pass {@code check}. */
  public void setOwnSnapshotCheck(Predicate<Snapshot> check) {
    ownSnapshotCheck = check;
  }

  /** Starts to follow the manifests, once the transport listens. */
  public void startFollowing() {
    registry.addManifestListener(this::handleManifests);
    registry.getAddressBook().addChangeListener(this::handleMembers);
    handleManifests();
    handleMembers();
    membersByOwner.values().forEach(MirroredMember::requestReconciliation);
  }

  /** Returns this member's own snapshot or its copy of another's, or null. Does not block. */
  public @Nullable Snapshot findSnapshot(String owner, long snapshotId) {
    SnapshotStore store = findStore(owner);
    return store == null ? null : store.findSnapshot(snapshotId);
  }

  /**
   * Has the mirrors store this member's {@code snapshot}, and returns them for its manifest. Blocks
   * while they work. One that is down, full or too slow is not a holder, and catches up later.
   *
   * @param base the manifest that the publish replaces, if there is one
   * @param buildDuration how long this member took to write {@code snapshot}
   */
  public MirrorSet stageSnapshot(
      @Nullable Manifest base, Snapshot snapshot, Duration buildDuration) {
    // A mirror may have been replaced during the export.
    Manifest latest = registry.getLocalManifests().findSnapshotManifest(localName);
    return stager.stageSnapshot(
        base != null && latest != null && latest.version() == base.version() ? latest : base,
        snapshot,
        buildDuration);
  }

  /**
   * Fetches the snapshot of this member's {@code manifest} from a mirror into its own store.
   * Blocks, and must run on the thread that changes that store.
   */
  public Snapshot restoreSnapshot(Manifest manifest) throws IOException {
    Snapshot snapshot =
        context
            .fetcher()
            .fetchSnapshot(
                SnapshotFetcher.Target.fromManifest(manifest),
                context.fetcher().listSources(manifest),
                ownStore,
                new SnapshotFetcher.Listener() {});
    supervision.requestRun();
    return snapshot;
  }

  @Override
  public void close() {
    supervisorThread.shutdownNow();
    sender.close();
    diskWatchdog.close();
    // One member's thread can wait for another's build.
    membersByOwner.values().forEach(MirroredMember::cancelWork);
    membersByOwner.values().forEach(MirroredMember::close);
  }

  private void loadCopies(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.filter(Files::isReadable).toList()) {
          // A mounted disk can have other directories, such as lost+found.
          if (!SnapshotStore.listStoreFiles(file).isEmpty()) {
            getMirroredMember(String.valueOf(file.getFileName())).loadCopies();
          }
        }
      }
    }
  }

  private synchronized void handleManifests() {
    Manifests manifests = registry.getLocalManifests();
    Stream.of(handledManifests, manifests)
        .flatMap(known -> known.byMember().keySet().stream())
        .filter(
            owner ->
                !owner.equals(localName)
                    && !Objects.equals(
                        handledManifests.byMember().get(owner), manifests.byMember().get(owner)))
        .forEach(owner -> getMirroredMember(owner).requestReconciliation());
    handledManifests = manifests;
    if (!manifests.byMember().isEmpty()) {
      supervision.requestRun();
    }
  }

  private void handleMembers() {
    if (!isCapacitySaved()) {
      capacityOffer.requestRun();
    }
    Manifest own = registry.getLocalManifests().findSnapshotManifest(localName);
    if (own != null
        && own.mirrors().assigned().size() < context.settings().publishing().mirrors().count()) {
      supervision.requestRun();
    }
  }

  private boolean isCapacitySaved() {
    Member member = registry.getAddressBook().findMember(localName);
    return member == null
        || member.mirrorCapacityBytes() == context.settings().publishing().mirrorCapacityBytes();
  }

  private long offerCapacity() {
    if (!isCapacitySaved() && !context.hasLeft().getAsBoolean()) {
      Tasks.awaitResult(
          registry.offerMirrorCapacity(
              context.settings().publishing().mirrorCapacityBytes(),
              MirrorProtocol.createRegistryDeadline()));
    }
    return RepeatedTask.NEVER;
  }

  /** The owner is the authenticated sender, so no member can stage a snapshot for another. */
  private CompletableFuture<byte[]> handleStageRequest(Message message) {
    var request = parseMessage(MirrorProto.StageRequest.parser(), message.payload());
    if (message.sender().equals(localName)) {
      throw new PeerQueryException(ErrorCode.INVALID_REQUEST, "a member cannot be its own mirror");
    }
    MirroredMember member = getMirroredMember(message.sender());
    return diskWatchdog
        .watchStaging(member.stageSnapshot(request), member::writeTestFile)
        .thenApply(_ -> new byte[0]);
  }

  private CompletableFuture<byte[]> handleProbeRequest(Message message) {
    var request = parseMessage(MirrorProto.ProbeRequest.parser(), message.payload());
    CompletableFuture<Manifests> manifests =
        request.getReadsRegistry()
            ? registry.readManifests(request.getOwner(), MirrorProtocol.createRegistryDeadline())
            : CompletableFuture.completedFuture(registry.getLocalManifests());
    return manifests.thenApply(
        known ->
            encodeProbeReply(request, message.sender(), known.byMember().get(request.getOwner())));
  }

  private byte[] encodeProbeReply(
      MirrorProto.ProbeRequest request, String sender, @Nullable Manifest manifest) {
    return MirrorProto.ProbeReply.newBuilder()
        .setManifestRevision(manifest == null ? 0 : manifest.revision())
        .setManifestVersion(manifest == null ? 0 : manifest.version())
        .setSnapshotId(
            manifest == null || !manifest.involvesMember(sender) ? 0 : manifest.snapshotId())
        .setLacksSnapshot(
            manifest == null || findSnapshot(manifest.member(), manifest.snapshotId()) == null)
        .setCanHold(context.capacity().canHold(request.getOwner(), request.getByteCount()))
        .setLacksUpdateCapacity(
            context.capacity().countAvailableBytes(request.getOwner()) / 2 < request.getByteCount())
        .setOwnerCount(context.capacity().countOwners())
        .build()
        .toByteArray();
  }

  /** Reads the registry before a refusal, since the reader may know of its assignment first. */
  private CompletableFuture<SnapshotStore> authorizeRead(
      String reader, String owner, long snapshotId) {
    boolean isStaged =
        owner.equals(localName)
            && stager.isStagedAt(
                reader, snapshotId, registry.getLocalManifests().getManifestVersion(owner));
    CompletableFuture<Boolean> permission =
        isStaged || permitsRead(registry.getLocalManifests(), reader, owner, snapshotId)
            ? CompletableFuture.completedFuture(true)
            : registry
                .readLocalManifests(MirrorProtocol.createRegistryDeadline())
                .thenApply(manifests -> permitsRead(manifests, reader, owner, snapshotId));
    return permission.thenApply(
        isPermitted -> {
          SnapshotStore store = findStore(owner);
          Snapshot own = owner.equals(localName) ? ownStore.findSnapshot(snapshotId) : null;
          if (!isPermitted || store == null || (own != null && !ownSnapshotCheck.test(own))) {
            throw new PeerQueryException(
                isPermitted ? ErrorCode.NOT_FOUND : ErrorCode.FORBIDDEN,
                "it holds no current snapshot "
                    + Snapshot.formatId(snapshotId)
                    + " of peer '"
                    + owner
                    + "' that peer '"
                    + reader
                    + "' may fetch");
          }
          return store;
        });
  }

  private static boolean permitsRead(
      Manifests manifests, String reader, String owner, long snapshotId) {
    Manifest manifest = manifests.findSnapshotManifest(owner);
    return manifest != null
        && manifest.snapshotId() == snapshotId
        && !manifest.isSuspended()
        && manifest.involvesMember(reader);
  }

  private @Nullable SnapshotStore findStore(String owner) {
    MirroredMember member = membersByOwner.get(owner);
    return owner.equals(localName) ? ownStore : member == null ? null : member.findStore();
  }

  private MirroredMember getMirroredMember(String owner) {
    return membersByOwner.computeIfAbsent(owner, _ -> new MirroredMember(owner, context));
  }
}
