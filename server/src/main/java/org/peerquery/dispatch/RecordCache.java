package org.peerquery.dispatch;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.record.RecordSet;
import org.peerquery.storage.operator.MemoryEstimates;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;

/**
 * The records that a coordinator has fetched, of one state of each member. They name no asker or
 * mapping, so they serve every query for the same values. Thread-safe.
 */
final class RecordCache {
  /** Bounds how long an idle coordinator holds rows that a live member has deleted. */
  private static final Duration MAX_IDLE_DURATION = Duration.ofMinutes(10);

  private static final int ENTRY_OVERHEAD_BYTES = 400;

  /** A key holds the values of a selection as objects. */
  private static final int KEY_BYTES_PER_ENCODED_BYTE = 6;

  /** One committed state of a member, compared by identity. */
  static final class State {
    private final long id;

    /** A repaired snapshot keeps its id, so only this evicts the rows of a damaged file. */
    private final long manifestRevision;

    /** An upgrade of one keeps the id too, and can correct how rows are read. */
    private final List<Member> replicas;

    private final Set<RecordKey> keys = ConcurrentHashMap.newKeySet();
    private volatile boolean isDropped;

    private State(long id, long manifestRevision, List<Member> replicas) {
      this.id = id;
      this.manifestRevision = manifestRevision;
      this.replicas = replicas;
    }
  }

  record RecordKey(State state, Object fetchKey) {}

  /**
   * The outcome of one fetch.
   *
   * @param records null if the member could not supply them
   * @param exceededRowLimit the highest row limit with which a fetch has failed, or 0
   * @param selectionBytes the encoded size of the fetch's selection
   */
  record FetchOutcome(@Nullable RecordSet records, int exceededRowLimit, int selectionBytes) {
    int estimateBytes() {
      return Math.clamp(
          ENTRY_OVERHEAD_BYTES
              + (long) KEY_BYTES_PER_ENCODED_BYTE * selectionBytes
              + (records == null ? 0 : records.estimateBytes(MemoryEstimates::estimateBytes)),
          0,
          Integer.MAX_VALUE);
    }
  }

  private final AddressBook addressBook;
  private final long maxBytes;
  private final Map<String, State> states = new ConcurrentHashMap<>();

  /** The other queries that wait for each running fetch. Confined to the event loop. */
  private final Map<RecordKey, List<Consumer<@Nullable FetchOutcome>>> fetchWaiters =
      new HashMap<>();

  /** Created with the first state, since most peers never coordinate. */
  private volatile @Nullable Cache<RecordKey, FetchOutcome> entries;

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
    return getEntries().getIfPresent(key);
  }

  /** Keeps the records of {@code key} if {@code entry} has none. */
  void putEntry(RecordKey key, FetchOutcome entry) {
    getEntries()
        .asMap()
        .compute(
            key,
            (_, previous) -> {
              // A concurrent drop either sees this key, or is seen here.
              key.state.keys.add(key);
              if (key.state.isDropped) {
                return null;
              }
              return entry.records == null && previous != null && previous.records != null
                  ? new FetchOutcome(previous.records, entry.exceededRowLimit, entry.selectionBytes)
                  : entry;
            });
  }

  /** Returns the waiters of each running fetch that other queries may join. On the event loop. */
  Map<RecordKey, List<Consumer<@Nullable FetchOutcome>>> getFetchWaiters() {
    return fetchWaiters;
  }

  long getByteCount() {
    Cache<RecordKey, FetchOutcome> cache = entries;
    return cache == null ? 0 : cache.policy().eviction().orElseThrow().weightedSize().orElseThrow();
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

  /** Drops the state of {@code peer} if it has {@code id}, and returns its entries by fetch key. */
  Map<Object, FetchOutcome> takeEntries(String peer, long id) {
    Map<Object, FetchOutcome> taken = new IdentityHashMap<>();
    State state = states.get(peer);
    if (state != null && state.id == id) {
      for (RecordKey key : state.keys) {
        FetchOutcome entry = getEntries().policy().getIfPresentQuietly(key);
        if (entry != null) {
          taken.put(key.fetchKey, entry);
        }
      }
      removeState(peer, state);
    }
    return taken;
  }

  private synchronized @Nullable State replaceState(String peer, long id, long manifestRevision) {
    if (manifestRevision != getManifestRevision(peer)) {
      return null;
    }
    if (entries == null) {
      entries = createEntries();
    }
    State previous = states.get(peer);
    if (previous != null) {
      if (previous.id == id) {
        return previous;
      }
      removeState(peer, previous);
    }
    State state = new State(id, manifestRevision, listReplicas(peer));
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
    state.isDropped = true;
    getEntries().invalidateAll(state.keys);
  }

  private Cache<RecordKey, FetchOutcome> getEntries() {
    return Objects.requireNonNull(entries);
  }

  private Cache<RecordKey, FetchOutcome> createEntries() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .scheduler(Scheduler.systemScheduler())
        .maximumWeight(maxBytes)
        .weigher((RecordKey _, FetchOutcome entry) -> entry.estimateBytes())
        .expireAfterAccess(MAX_IDLE_DURATION)
        .evictionListener(
            (key, _, _) -> {
              if (key != null) {
                key.state.keys.remove(key);
              }
            })
        .build();
  }
}
