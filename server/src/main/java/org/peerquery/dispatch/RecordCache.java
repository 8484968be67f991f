package org.peerquery.dispatch;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RecordProto.SharedRecords;
import org.peerquery.record.FetchKey;
import org.peerquery.record.FetchOutcome;
import org.peerquery.record.FetchedRecordsCodec;
import org.peerquery.record.KeyEncoder;
import org.peerquery.record.MemberCopy;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordRequest;
import org.peerquery.record.RecordSet;
import org.peerquery.record.RecordSource;
import org.peerquery.record.RecordStore;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;

/**
 * The records that a coordinator has fetched, of one state of each member. They name no asker or
 * mapping, so they serve every query for the same values. Thread-safe.
 */
final class RecordCache {
  /** Bounds how long an idle coordinator holds rows that a live member has deleted. */
  private static final Duration MAX_IDLE_DURATION = Duration.ofMinutes(10);

  /** Rows are shared within a segment, and a segment is evicted as a whole. */
  private static final long MAX_SEGMENT_BYTES = 16 << 20;

  /** Eviction keeps this fraction of the budget free, for the outcomes that arrive meanwhile. */
  private static final int RESERVE_DIVISOR = 16;

  /** Copied tables leave this fraction of the budget to the records of larger members. */
  private static final int UNCOPIED_SHARE_DIVISOR = 3;

  /** One committed state of a member, compared by identity. */
  static final class State {
    private final String peer;
    private final long id;

    /** A repaired snapshot keeps its id, so only this evicts the rows of a damaged file. */
    private final long manifestRevision;

    /** An upgrade of one keeps the id too, and can correct how rows are read. */
    private final List<Member> replicas;

    private final int replicaHash;
    private final RecordStore store;
    private volatile long lastUseNanos = System.nanoTime();

    /** Whether the previous state's changed tables may still arrive, so that none is scanned. */
    volatile boolean isUpdatingCopy;

    private State(
        String peer, long id, long manifestRevision, List<Member> replicas, RecordStore store) {
      this.peer = peer;
      this.id = id;
      replicaHash =
          replicas.stream()
              .map(member -> Arrays.hashCode(member.toProto().toByteArray()))
              .toList()
              .hashCode();
      this.manifestRevision = manifestRevision;
      this.replicas = replicas;
      this.store = store;
    }

    RecordStore getStore() {
      return store;
    }
  }

  record RecordKey(State state, FetchKey fetchKey) {}

  private final AddressBook addressBook;
  private final long maxBytes;
  private final Map<String, State> states = new ConcurrentHashMap<>();

  /** The other queries that wait for each running fetch. Confined to the event loop. */
  private final Map<RecordKey, List<Consumer<@Nullable FetchOutcome>>> fetchWaiters =
      new HashMap<>();

  private final AtomicLong totalBytes = new AtomicLong();
  private final AtomicBoolean isEvicting = new AtomicBoolean();
  private volatile Consumer<Supplier<SharedRecords.Entry>> fetchListener = _ -> {};
  private boolean isExpiryScheduled;
  private volatile Manifests manifests = Manifests.EMPTY;

  RecordCache(AddressBook addressBook, long maxBytes) {
    this.addressBook = addressBook;
    this.maxBytes = maxBytes;
  }

  /**
   * Returns the state to cache the records of {@code peer} under, and drops its other one. Returns
   * null if a newer manifest has replaced it.
   *
   * @param id that of a snapshot, or of a live member's summary
   * @param manifestRevision 0 for a live member
   */
  @Nullable State findState(String peer, long id, long manifestRevision) {
    State state = states.get(peer);
    return state != null && state.id == id && state.manifestRevision == manifestRevision
        ? state
        : replaceState(peer, id, manifestRevision);
  }

  @Nullable FetchOutcome findEntry(RecordKey key) {
    key.state.lastUseNanos = System.nanoTime();
    return key.state.store.findOutcome(key.fetchKey);
  }

  /** See {@link RecordStore#findWiderRecords}. */
  @Nullable RecordSet findWiderRecords(State state, RecordFetch fetch, KeyEncoder encoder) {
    return state.store.findWiderRecords(fetch, encoder);
  }

  /** Keeps the records of {@code key} if {@code entry} has none. A full cache ignores it. */
  void putEntry(RecordKey key, FetchOutcome entry) {
    if (totalBytes.get() < maxBytes) {
      key.state.store.putOutcome(key.fetchKey, entry);
    }
    startEviction();
  }

  /** Like {@link #putEntry}, and offers the records that {@code request} has returned to others. */
  void putFetchedEntry(RecordKey key, RecordRequest request, FetchOutcome entry) {
    putEntry(key, entry);
    RecordSet records = entry.records();
    State state = key.state;
    if (records != null && state.equals(states.get(state.peer))) {
      fetchListener.accept(
          () ->
              SharedRecords.Entry.newBuilder()
                  .setMember(state.peer)
                  .setStateId(state.id)
                  .setManifestRevision(state.manifestRevision)
                  .setReplicaHash(state.replicaHash)
                  .setRecords(FetchedRecordsCodec.encodeRecords(key.fetchKey, request, records))
                  .build());
    }
  }

  void setFetchListener(Consumer<Supplier<SharedRecords.Entry>> listener) {
    fetchListener = listener;
  }

  /** Returns whether another coordinator's {@code entry} is new, and of the state cached here. */
  boolean putSharedEntry(SharedRecords.Entry entry) {
    State state = states.get(entry.getMember());
    startEviction();
    try {
      return state != null
          && state.id == entry.getStateId()
          && state.manifestRevision == entry.getManifestRevision()
          && state.replicaHash == entry.getReplicaHash()
          && totalBytes.get() < maxBytes
          && FetchedRecordsCodec.storeRecords(entry.getRecords(), state.store);
    } catch (PeerQueryException otherLayoutOrRelease) {
      return false;
    }
  }

  /** Returns whether a further table may be copied. */
  boolean admitsCopy() {
    return states.values().stream().mapToLong(state -> state.store.getCopyByteCount()).sum()
        < maxBytes - maxBytes / UNCOPIED_SHARE_DIVISOR;
  }

  /** Returns false if {@code state} has been dropped. */
  boolean putCopy(State state, MemberCopy copy) {
    boolean isStored = state.store.setCopy(copy);
    startEviction();
    return isStored;
  }

  /** See {@link MemberCopy#findRecords}. */
  @Nullable RecordSource findCopiedRecords(State state, RecordFetch fetch, int maxRecordCount) {
    state.lastUseNanos = System.nanoTime();
    return state.store.getCopy().findRecords(fetch, maxRecordCount);
  }

  /** Returns the waiters of each running fetch that other queries may join. On the event loop. */
  Map<RecordKey, List<Consumer<@Nullable FetchOutcome>>> getFetchWaiters() {
    return fetchWaiters;
  }

  long getByteCount() {
    return totalBytes.get();
  }

  /** Drops the states that {@code offered} replaces, if it is newer than any before. */
  void offerManifests(Manifests offered) {
    if (offered.dataVersion() > manifests.dataVersion()) {
      synchronized (this) {
        if (offered.dataVersion() > manifests.dataVersion()) {
          manifests = offered;
          dropStates((peer, state) -> state.manifestRevision != getManifestRevision(peer));
        }
      }
    }
  }

  /** Drops the states whose owner or mirror has left or changed. */
  void updateMembers() {
    dropStates((peer, state) -> !state.replicas.equals(listReplicas(peer)));
  }

  /** Drops the state of {@code peer} if it has {@code id}. The caller closes the returned store. */
  @Nullable RecordStore takeStore(String peer, long id) {
    State state = states.get(peer);
    return state != null && state.id == id && states.remove(peer, state) ? state.store : null;
  }

  /** Drops the states of live members that no query has read since {@code sinceNanos}. */
  void dropIdleStates(long sinceNanos) {
    dropStates((_, state) -> state.manifestRevision == 0 && state.lastUseNanos - sinceNanos < 0);
  }

  private synchronized @Nullable State replaceState(String peer, long id, long manifestRevision) {
    if (manifestRevision != getManifestRevision(peer)) {
      return null;
    }
    if (manifestRevision == 0) {
      scheduleExpiry();
    }
    State previous = states.get(peer);
    if (previous != null) {
      if (previous.id == id) {
        return previous;
      }
      removeState(peer, previous);
    }
    State state =
        new State(
            peer,
            id,
            manifestRevision,
            listReplicas(peer),
            new RecordStore(Math.min(MAX_SEGMENT_BYTES, maxBytes / RESERVE_DIVISOR), totalBytes));
    states.put(peer, state);
    return state;
  }

  private List<Member> listReplicas(String peer) {
    Manifest manifest = manifests.findSnapshotManifest(peer);
    return Stream.concat(
            Stream.of(peer),
            manifest == null ? Stream.empty() : manifest.mirrors().holders().stream())
        .flatMap(name -> Stream.ofNullable(addressBook.findMember(name)))
        .toList();
  }

  private long getManifestRevision(String peer) {
    Manifest manifest = manifests.findSnapshotManifest(peer);
    return manifest == null ? 0 : manifest.revision();
  }

  private void dropStates(BiPredicate<String, State> isOutdated) {
    states.forEach(
        (peer, state) -> {
          if (isOutdated.test(peer, state)) {
            removeState(peer, state);
          }
        });
  }

  private void removeState(String peer, State state) {
    states.remove(peer, state);
    state.store.close();
  }

  private synchronized void scheduleExpiry() {
    if (!isExpiryScheduled) {
      isExpiryScheduled = true;
      long intervalNanos = MAX_IDLE_DURATION.toNanos() / 2;
      long sinceNanos = System.nanoTime();
      CompletableFuture.delayedExecutor(intervalNanos, TimeUnit.NANOSECONDS)
          .execute(() -> expireStates(sinceNanos));
    }
  }

  private synchronized void expireStates(long sinceNanos) {
    isExpiryScheduled = false;
    dropIdleStates(sinceNanos);
    if (states.values().stream().anyMatch(state -> state.manifestRevision == 0)) {
      scheduleExpiry();
    }
  }

  private void startEviction() {
    if (needsEviction() && isEvicting.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::evictSegments);
    }
  }

  private boolean needsEviction() {
    return totalBytes.get() > maxBytes - maxBytes / RESERVE_DIVISOR;
  }

  /** Visits the segments of all members from the oldest, as the hand of a clock does. */
  private void evictSegments() {
    try {
      while (needsEviction()) {
        long nowNanos = System.nanoTime();
        State oldest =
            states.values().stream()
                .max(Comparator.comparingLong(state -> state.store.computeAgeNanos(nowNanos)))
                .orElse(null);
        if (oldest == null || oldest.store.computeAgeNanos(nowNanos) < 0) {
          return;
        }
        oldest.store.evictOldestSegment();
      }
    } finally {
      isEvicting.set(false);
    }
  }
}
