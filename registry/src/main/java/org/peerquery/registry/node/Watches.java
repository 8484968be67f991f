package org.peerquery.registry.node;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.protocol.VersionStamp;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.ManifestDelta;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.transport.Message;

/**
 * The long polls that this member holds. A publish ends only those of the members that follow the
 * graph, of its owner and of its mirrors. Thread-safe.
 */
final class Watches {
  private final ScheduledExecutorService timer;
  private final Supplier<NodeStatus> statuses;
  private final Supplier<RegistryState> states;
  private final BiConsumer<String, VersionStamp> stampListener;
  private final ContactLog contacts = new ContactLog();

  /** A message's first hash loads protobuf's descriptors, which would stall the event loop. */
  private final Map<Object, Watch> watchesByKey = new ConcurrentHashMap<>();

  private volatile ManifestIndex index = new ManifestIndex(0, Map.of());
  private volatile CachedProblems cachedProblems = new CachedProblems(ProblemIndex.EMPTY, Map.of());
  private final AmbiguousKeyScanner keyScanner;

  private record CachedProblems(
      ProblemIndex index, Map<Change.MappingChange, String> keyProblems) {}

  private record Watch(
      String sender, RegistryProto.WatchRequest known, CompletableFuture<byte[]> reply) {}

  /** For each member, the manifests that name it as owner or mirror. */
  private record ManifestIndex(long dataVersion, Map<String, List<Manifest>> byInvolvedMember) {
    /** Returns null unless the manifests that name the sender differ from those that it knows. */
    @Nullable ManifestDelta findChangedManifests(Watch watch) {
      long knownVersion = watch.known.getLocalDataVersion();
      List<Manifest> involved = byInvolvedMember.getOrDefault(watch.sender, List.of());
      boolean hasChanged =
          dataVersion > knownVersion
              && (involved.size() != watch.known.getLocalManifestCount()
                  || involved.stream().anyMatch(manifest -> manifest.revision() > knownVersion));
      // A mirror that has just started needs one version, to erase the copies that no manifest
      // names.
      return hasChanged || (knownVersion == 0 && dataVersion > 0)
          ? new ManifestDelta(0, dataVersion, involved)
          : null;
    }
  }

  Watches(
      ScheduledExecutorService timer,
      Supplier<NodeStatus> statuses,
      Supplier<RegistryState> states,
      BiConsumer<String, VersionStamp> stampListener) {
    this.stampListener = stampListener;
    this.timer = timer;
    this.statuses = statuses;
    this.states = states;
    keyScanner =
        new AmbiguousKeyScanner(
            states,
            task -> Thread.ofPlatform().daemon().name("registry-key-scan").start(task),
            this::answerOutdatedWatches);
  }

  CompletableFuture<byte[]> handleWatch(Message request) {
    Watch watch =
        new Watch(
            request.sender(),
            parseMessage(RegistryProto.WatchRequest.parser(), request.payload()),
            new CompletableFuture<>());
    stampListener.accept(watch.sender, VersionStamp.fromProto(watch.known.getSeen()));
    contacts.recordContact(
        watch.sender,
        new ContactLog.Contact(
            System.nanoTime(),
            watch.known.getRelease(),
            OptionalInt.of(watch.known.getReleaseNumber()),
            watch.known.getLacksSnapshot()));
    Runnable answer = () -> answerWatch(watch, statuses.get(), getIndex());
    Object key = new Object();
    watchesByKey.put(key, watch);
    var _ = watch.reply.whenComplete((reply, failure) -> watchesByKey.remove(key));
    NodeStatus status = statuses.get();
    if (!status.hasLeader() || isOutdated(watch, status, getIndex())) {
      answer.run();
    } else {
      request.deadline().addCancelListener(answer);
      Tasks.scheduleUnlessDone(watch.reply, timer, Protocol.WATCH_MILLIS, answer);
    }
    return watch.reply;
  }

  ContactLog getContacts() {
    return contacts;
  }

  void answerOutdatedWatches() {
    NodeStatus status = statuses.get();
    ManifestIndex current = getIndex();
    for (Watch watch : watchesByKey.values()) {
      if (isOutdated(watch, status, current)) {
        answerWatch(watch, status, current);
      }
    }
  }

  private boolean isOutdated(Watch watch, NodeStatus status, ManifestIndex current) {
    return status.directoryVersion() > watch.known.getDirectoryVersion()
        || status.version() > watch.known.getVersion()
        || (watch.known.hasDataVersion() && status.dataVersion() > watch.known.getDataVersion())
        || current.findChangedManifests(watch) != null
        || (watch.known.hasOwnVersion() && findOwnVersion(watch) > watch.known.getOwnVersion())
        || findChangedProblems(watch) != null;
  }

  /** Returns the last version that changed the sender's entry or layout, or 0. */
  private long findOwnVersion(Watch watch) {
    RegistryState state = states.get();
    return Stream.of(Change.Kind.MEMBER, Change.Kind.LAYOUT)
        .map(kind -> state.findLastRevision(new Change.Key(kind, watch.sender)))
        .filter(Objects::nonNull)
        .mapToLong(Revision::version)
        .max()
        .orElse(0);
  }

  private void answerWatch(Watch watch, NodeStatus status, ManifestIndex current) {
    var reply = status.toProto().toBuilder().setOwnVersion(findOwnVersion(watch));
    ManifestDelta changed = current.findChangedManifests(watch);
    if (changed != null) {
      reply.setLocalManifests(changed.toProto());
    }
    Optional.ofNullable(findChangedProblems(watch)).ifPresent(reply::setMappingProblems);
    watch.reply.complete(reply.build().toByteArray());
  }

  private RegistryProto.@Nullable MappingProblems findChangedProblems(Watch watch) {
    return watch.known.hasKnownProblems()
        ? getProblemIndex().findChangedProblems(watch.sender, watch.known.getKnownProblems())
        : null;
  }

  ProblemIndex getProblemIndex() {
    RegistryState state = states.get();
    Map<Change.MappingChange, String> keyProblems = keyScanner.getProblems();
    CachedProblems cached = cachedProblems;
    if (state.getVersion() == 0) {
      return ProblemIndex.EMPTY;
    }
    if (cached.index().version() != state.getVersion()
        || !cached.keyProblems().equals(keyProblems)) {
      cached = new CachedProblems(ProblemIndex.ofState(state, keyProblems), keyProblems);
      cachedProblems = cached;
      keyScanner.startScan();
    }
    return cached.index();
  }

  private ManifestIndex getIndex() {
    Manifests current = states.get().getManifests();
    ManifestIndex known = index;
    if (known.dataVersion == current.dataVersion()) {
      return known;
    }
    Map<String, List<Manifest>> byInvolvedMember = new HashMap<>();
    for (Manifest manifest : current.byMember().values()) {
      Stream.concat(Stream.of(manifest.member()), manifest.mirrors().assigned().stream())
          .forEach(
              name -> byInvolvedMember.computeIfAbsent(name, _ -> new ArrayList<>()).add(manifest));
    }
    known = new ManifestIndex(current.dataVersion(), byInvolvedMember);
    index = known;
    return known;
  }
}
