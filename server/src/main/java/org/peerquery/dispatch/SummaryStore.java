package org.peerquery.dispatch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.proto.SummaryProto;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.FilterDirectory;
import org.peerquery.storage.summary.FilterWriter;
import org.peerquery.storage.summary.SummaryTransfer;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.NettyTransport;

/**
 * A coordinator's copies of the peers' summaries, which it fetches in the background.
 *
 * <p>It asks for a live member's summary again once the subqueries that it has sent that member
 * have cost more than the last fetch, and waits longer after each fetch that brings nothing new. So
 * it notices new filters, and a member that commits all the time costs little more than one without
 * a summary. Of the filters that a member offers, it holds the small and the needed ones.
 *
 * <p>A snapshot's replica also builds filters on request. Large filters of snapshots are files.
 * Once those have half of their limit, the ones that this coordinator does not use are evicted, and
 * are not fetched.
 */
final class SummaryStore {
  /** Numbers of subqueries between two fetches. */
  private static final int MIN_BACKOFF = 8;

  private static final int MAX_BACKOFF = 256;
  private static final int BACKOFF_FACTOR = 3;

  /** Fetching this much counts as one subquery. */
  private static final int BYTES_PER_SUBQUERY = 8 << 10;

  /** Missing summaries overload a cold network, in which each fetch is slow in turn. */
  private static final int MAX_CONCURRENT_FETCHES = 64;

  /** The filters that no query has needed yet may take this fraction of the budget. */
  private static final int SPECULATIVE_SHARE_DIVISOR = 16;

  /** The requested filters leave this fraction of the budget to the filters of columns. */
  private static final int RESERVED_SHARE_DIVISOR = 4;

  /** A filter of joins or dates is requested after one avoidable request for so many bytes. */
  private static final int SNAPSHOT_BYTES_PER_REQUEST = 1 << 20;

  /** The interval between two polls for a first summary or for requested filters grows. */
  private static final long MIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MAX_POLL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A filter counts as unused after one to two of these intervals. */
  private static final long EVICTION_INTERVAL_MINUTES = 10;

  private static final class Entry {
    final String peer;

    /** The subqueries until the next fetch. It is 0 or less during one. */
    final AtomicInteger countdown = new AtomicInteger(MIN_BACKOFF);

    /** The keys of the filters that a summary has lacked. */
    final Set<Long> neededKeys = ConcurrentHashMap.newKeySet(1);

    /** Null if {@code stored} is known to be outdated. */
    volatile @Nullable DataSummary current;

    /** The size of the last fetch, in subqueries. */
    volatile int fetchCost;

    @Nullable DataSummary stored;

    /** The keys of the filters that the last fetch has left out. */
    volatile Set<Long> omittedKeys = Set.of();

    final FilterDemand demand = new FilterDemand();
    long pollIntervalNanos = MIN_POLL_NANOS;
    long lastPollNanos = System.nanoTime();
    boolean isPollScheduled;

    /** An earlier process can have left some. */
    boolean mayHaveFiles = true;

    int backoff = MIN_BACKOFF;

    Entry(String peer) {
      this.peer = peer;
    }
  }

  private final NettyTransport transport;
  private final TargetRouter router;
  private final RecordCarryOver carryOver;
  private final MemoryPool budget;
  private final DispatchCounters counters;
  private final @Nullable FilterDirectory directory;
  private final long speculativeBytes;
  private final long reservedBytes;
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final ArrayDeque<Entry> queuedFetches = new ArrayDeque<>();
  private int activeFetchCount;
  private boolean prefetches;
  private boolean isEvictionScheduled;
  private volatile Runnable manifestListener = () -> {};

  /** Only the event loop writes it. */
  private volatile Manifests manifests = Manifests.EMPTY;

  /**
   * A summary is held without the filters that do not fit in {@code budget}. With a {@code
   * directory}, that does not count the large filters of snapshots.
   */
  SummaryStore(
      NettyTransport transport,
      TargetRouter router,
      RecordCache records,
      MemoryPool budget,
      @Nullable FilterDirectory directory,
      DispatchCounters counters) {
    this.carryOver = new RecordCarryOver(transport, router, records, counters);
    this.counters = counters;
    this.transport = transport;
    this.router = router;
    this.budget = budget;
    this.directory = directory;
    this.reservedBytes = budget.getFreeBytes() / RESERVED_SHARE_DIVISOR;
    this.speculativeBytes = budget.getFreeBytes() / SPECULATIVE_SHARE_DIVISOR;
  }

  Manifests getManifests() {
    return manifests;
  }

  /** {@code listener} runs on the event loop after each change of {@link #getManifests}. */
  void setManifestListener(Runnable listener) {
    manifestListener = listener;
  }

  /** Returns a summary that is not known to be outdated. Thread-safe. */
  @Nullable DataSummary findSummary(String peer) {
    Entry entry = entries.get(peer);
    return entry == null ? null : entry.current;
  }

  /** Counts a subquery that is sent for {@code peer}. Thread-safe. */
  void recordSubquery(String peer) {
    Entry entry = entries.computeIfAbsent(peer, Entry::new);
    if (entry.countdown.decrementAndGet() == 0) {
      runOnEventLoop(() -> queueFetch(entry));
    }
  }

  /**
   * Counts a request that the {@code missingFilters} of a snapshot might have avoided. Thread-safe.
   */
  void recordAvoidableRequest(Manifest manifest, List<FilterDefinition> missingFilters) {
    Entry entry = missingFilters.isEmpty() ? null : entries.get(manifest.member());
    if (entry != null) {
      for (FilterDefinition definition : missingFilters) {
        recordDemand(entry, definition, manifest.byteCount() / SNAPSHOT_BYTES_PER_REQUEST);
      }
    }
  }

  private void recordDemand(Entry entry, FilterDefinition definition, long filterCost) {
    if (entry.demand.recordRequest(definition, filterCost)) {
      runOnEventLoop(() -> schedulePoll(entry));
    }
  }

  /** Thread-safe. {@code key} is that of a column. */
  private void recordMissingFilter(Entry entry, long key, boolean isSnapshot) {
    if (!entry.omittedKeys.contains(key)) {
      if (isSnapshot) {
        recordDemand(entry, DataSummary.defineFilter(key), 0);
      }
    } else if (entry.neededKeys.add(key)) {
      entry.countdown.accumulateAndGet(1, Math::min);
    }
  }

  /** Thread-safe. A race with a fetch only causes another fetch. */
  void markOutdated(String peer, DataSummary summary) {
    Entry entry = entries.get(peer);
    if (entry != null && summary.equals(entry.current)) {
      entry.current = null;
      entry.countdown.accumulateAndGet(1 + entry.fetchCost, Math::min);
    }
  }

  /** Fetches the summaries of the snapshots that are new in {@code offered}. Thread-safe. */
  void offerManifests(Manifests offered) {
    if (offered.dataVersion() > manifests.dataVersion()) {
      runOnEventLoop(() -> adoptManifests(offered));
    }
  }

  /**
   * Drops the summaries of former members, and if {@code isCoordinator}, fetches those of new ones
   * ahead of need. On the event loop.
   */
  void updateMembers(AddressBook addressBook, boolean isCoordinator) {
    prefetches = isCoordinator;
    for (Entry entry : List.copyOf(entries.values())) {
      if (addressBook.findMember(entry.peer) == null) {
        entries.remove(entry.peer);
        replaceSummary(entry, null);
      }
    }
    for (Member member : addressBook.listMembers()) {
      if (prefetches && !entries.containsKey(member.name())) {
        requestFetch(member.name());
      }
    }
    if (!addressBook.listMembers().isEmpty()) {
      deleteFiles(member -> !entries.containsKey(member));
    }
  }

  /** Deletes the files of the members that {@code selector} accepts, on another thread. */
  private void deleteFiles(Predicate<String> selector) {
    if (directory != null) {
      Thread.startVirtualThread(() -> directory.deleteMembers(selector));
    }
  }

  private void adoptManifests(Manifests offered) {
    Manifests previous = manifests;
    if (offered.dataVersion() <= previous.dataVersion()) {
      return;
    }
    manifests = offered;
    manifestListener.run();
    for (Manifest manifest : offered.byMember().values()) {
      Manifest replaced = previous.byMember().get(manifest.member());
      if ((replaced == null || replaced.revision() != manifest.revision())
          && (entries.containsKey(manifest.member()) || (prefetches && manifest.hasSnapshot()))) {
        requestFetch(manifest.member());
      }
    }
  }

  private void requestFetch(String peer) {
    Entry entry = entries.computeIfAbsent(peer, Entry::new);
    if (entry.countdown.getAndSet(0) > 0) {
      queueFetch(entry);
    }
  }

  private void queueFetch(Entry entry) {
    queuedFetches.add(entry);
    startFetches();
  }

  private void startFetches() {
    while (activeFetchCount < MAX_CONCURRENT_FETCHES && !queuedFetches.isEmpty()) {
      activeFetchCount++;
      startFetch(queuedFetches.remove(), List.of());
    }
  }

  /** Asks a live member, or the replicas of a snapshot but {@code failedReplicas} in turn. */
  private void startFetch(Entry entry, List<String> failedReplicas) {
    Manifest manifest = manifests.findSnapshotManifest(entry.peer);
    var request = SummaryProto.SummaryRequest.newBuilder().setPeer(entry.peer);
    if (manifest != null) {
      request
          .setPeer(
              router
                  .getHealth()
                  .selectReplica(manifest, PeerHealth.ReplicaJob.SUMMARY, failedReplicas))
          .setSnapshotOwner(entry.peer)
          .setSnapshotId(manifest.snapshotId());
    } else if (entry.stored != null) {
      request.setBaseSummaryId(entry.stored.getId());
    }
    SummaryFetch fetch =
        new SummaryFetch(
            transport,
            manifest == null
                ? router.selectNextHop(request.getPeer())
                : router.selectDirectHop(request.getPeer()),
            request.build(),
            manifest == null ? transport.getEventLoop() : Thread::startVirtualThread);
    var _ =
        fetch
            .fetchSummary(
                () -> manifest == null ? List.of() : listDefinitions(entry, manifest),
                outline -> createTransfer(entry, outline, manifest != null))
            .thenAccept(
                summary -> {
                  counters.summaryBytes.add(fetch.getReceivedBytes());
                  if (!Objects.equals(manifest, manifests.findSnapshotManifest(entry.peer))) {
                    startFetch(entry, List.of());
                  } else if (summary == null
                      && manifest != null
                      && failedReplicas.size() < manifest.mirrors().holders().size()) {
                    router
                        .getHealth()
                        .recordReplicaFailure(request.getPeer(), PeerHealth.ReplicaJob.SUMMARY);
                    startFetch(
                        entry,
                        Stream.concat(failedReplicas.stream(), Stream.of(request.getPeer()))
                            .toList());
                  } else {
                    entry.fetchCost = (int) (fetch.getReceivedBytes() / BYTES_PER_SUBQUERY);
                    DataSummary base = entry.stored;
                    if (manifest == null
                        && base != null
                        && summary != null
                        && base.getId() != summary.getId()) {
                      carryOver.replaceState(entry.peer, base, summary, fetch.findChange());
                    }
                    finishFetch(entry, summary, manifest);
                  }
                });
  }

  /** Lists the due filters, and for a new snapshot also those whose files can be updated. */
  private List<FilterDefinition> listDefinitions(Entry entry, Manifest manifest) {
    List<FilterDefinition> definitions = new ArrayList<>(entry.demand.drainDueFilters());
    if (directory != null && !isSummaryOf(entry.stored, manifest)) {
      directory.listFilters(entry.peer).keySet().stream()
          .filter(definition -> definition.kind() == FilterDefinition.Kind.VALUES)
          .forEach(definitions::add);
    }
    return definitions;
  }

  private static boolean isSummaryOf(@Nullable DataSummary summary, Manifest manifest) {
    return summary != null && summary.getStateId() == manifest.snapshotId();
  }

  /**
   * Takes the needed filters of columns first, and small ones before large ones, as long as they
   * fit. The requested filters follow.
   */
  private SummaryTransfer createTransfer(
      Entry entry, SummaryProto.Outline outline, boolean isSnapshot) {
    FilterDirectory files = isSnapshot ? directory : null;
    Set<Long> neededKeys = Set.copyOf(entry.neededKeys);
    List<SummaryProto.Outline.Filter> filters = new ArrayList<>(outline.getFiltersList());
    filters.sort(
        Comparator.comparing(
                (SummaryProto.Outline.Filter filter) -> !neededKeys.contains(filter.getKey()))
            .thenComparingInt(SummaryProto.Outline.Filter::getWordCount));
    long freeBytes = budget.getFreeBytes() + countBytes(entry.stored);
    long freeSpeculativeBytes = speculativeBytes / Math.max(1, entries.size());
    SummaryProto.Outline.Builder selected =
        outline.toBuilder().clearFilters().clearRequestedFilters();
    Set<Long> omittedKeys = new HashSet<>();
    for (SummaryProto.Outline.Filter filter : filters) {
      long byteCount = Integer.toUnsignedLong(filter.getWordCount()) * Long.BYTES;
      boolean isNeeded = neededKeys.contains(filter.getKey());
      long heapBytes = countHeapBytes(filter, files);
      if (heapBytes <= freeBytes && (isNeeded || byteCount <= freeSpeculativeBytes)) {
        selected.addFilters(filter);
        freeBytes -= heapBytes;
        freeSpeculativeBytes -= isNeeded ? 0 : byteCount;
      } else {
        omittedKeys.add(filter.getKey());
      }
    }
    Predicate<SummaryProto.Outline.Filter> takesFile = createFileSelector(entry, files);
    for (SummaryProto.Outline.Filter filter : outline.getRequestedFiltersList()) {
      long heapBytes = countHeapBytes(filter, files);
      if (heapBytes == 0 ? takesFile.test(filter) : heapBytes <= freeBytes - reservedBytes) {
        selected.addRequestedFilters(filter);
        freeBytes -= heapBytes;
      }
    }
    entry.omittedKeys = Set.copyOf(omittedKeys);
    return new SummaryTransfer(
        selected.build(),
        entry.stored,
        files,
        entry.peer,
        key -> recordMissingFilter(entry, key, isSnapshot));
  }

  /** A replica also lists the filters that other coordinators have requested. */
  private static Predicate<SummaryProto.Outline.Filter> createFileSelector(
      Entry entry, @Nullable FilterDirectory files) {
    if (files == null || !files.isHalfFull()) {
      return _ -> true;
    }
    Set<FilterDefinition> stored = files.listFilters(entry.peer).keySet();
    return filter -> {
      FilterDefinition definition = FilterDefinition.decodeDefinition(filter.getDefinition());
      return stored.contains(definition) || entry.demand.hasRequests(definition);
    };
  }

  private void scheduleEviction(FilterDirectory files) {
    if (!isEvictionScheduled && !transport.getEventLoop().isShuttingDown()) {
      isEvictionScheduled = true;
      Runnable check =
          () -> {
            if (files.isHalfFull()) {
              runOnEventLoop(() -> evictUnusedFilters(files));
            }
          };
      var _ =
          transport
              .getEventLoop()
              .scheduleWithFixedDelay(
                  () -> Thread.startVirtualThread(check),
                  EVICTION_INTERVAL_MINUTES,
                  EVICTION_INTERVAL_MINUTES,
                  TimeUnit.MINUTES);
    }
  }

  /** Skips the members whose summary is being fetched. */
  private void evictUnusedFilters(FilterDirectory files) {
    for (Entry entry : entries.values()) {
      DataSummary summary = entry.countdown.get() > 0 ? entry.current : null;
      Set<FilterDefinition> unused = summary == null ? Set.of() : summary.takeUnusedFilters();
      if (summary != null && !unused.isEmpty()) {
        replaceSummary(entry, summary.withoutFilters(unused));
        entry.demand.resetCounts();
        Thread.startVirtualThread(() -> files.deleteFilters(entry.peer, unused));
      }
    }
  }

  private static long countHeapBytes(
      SummaryProto.Outline.Filter filter, @Nullable FilterDirectory files) {
    long byteCount = Integer.toUnsignedLong(filter.getWordCount()) * Long.BYTES;
    return files != null && byteCount >= FilterWriter.MIN_FILE_BYTES ? 0 : byteCount;
  }

  /**
   * @param summary null if the peer has none, or if the fetch failed
   * @param manifest null if the peer is live
   */
  private void finishFetch(
      Entry entry, @Nullable DataSummary summary, @Nullable Manifest manifest) {
    boolean isLive = manifest == null;
    boolean isMember = entry.equals(entries.get(entry.peer));
    boolean holdsReplacedSnapshot =
        manifest == null
            ? entry.mayHaveFiles
            : summary == null && entry.stored != null && !isSummaryOf(entry.stored, manifest);
    if (holdsReplacedSnapshot || !isMember) {
      deleteFiles(entry.peer::equals);
    }
    entry.mayHaveFiles = !isLive;
    if (!isLive && directory != null) {
      scheduleEviction(directory);
    }
    DataSummary previous = entry.current;
    boolean isNew =
        summary != null
            && (previous == null
                || previous.getId() != summary.getId()
                || previous.getByteCount() != summary.getByteCount());
    if (summary != null && previous != null && previous.getId() != summary.getId()) {
      entry.demand.resetCounts();
    }
    if (summary != null && isMember) {
      replaceSummary(entry, summary);
    }
    entry.backoff = isNew ? MIN_BACKOFF : Math.min(MAX_BACKOFF, BACKOFF_FACTOR * entry.backoff);
    entry.countdown.set(Integer.MAX_VALUE);
    if (isLive
        || summary == null
        || entry.current == null
        || !Collections.disjoint(entry.omittedKeys, entry.neededKeys)) {
      entry.countdown.accumulateAndGet(entry.backoff + entry.fetchCost, Math::min);
    }
    activeFetchCount--;
    startFetches();
    // A live member that starts after its coordinator would otherwise get every first query.
    if (isLive
        ? prefetches && entry.stored == null
        : summary != null && (summary.isBuilding() || entry.demand.hasDueFilters())) {
      schedulePoll(entry);
    }
  }

  /** One fetch requests all filters that are due by then, and brings those that are built. */
  private void schedulePoll(Entry entry) {
    if (entry.isPollScheduled || transport.getEventLoop().isShuttingDown()) {
      return;
    }
    entry.isPollScheduled = true;
    long idleNanos = System.nanoTime() - entry.lastPollNanos;
    entry.pollIntervalNanos =
        idleNanos > MAX_POLL_NANOS
            ? MIN_POLL_NANOS
            : Math.min(MAX_POLL_NANOS, entry.pollIntervalNanos * 3 / 2);
    var _ =
        transport
            .getEventLoop()
            .schedule(
                () -> {
                  entry.isPollScheduled = false;
                  entry.lastPollNanos = System.nanoTime();
                  if (entry.equals(entries.get(entry.peer))) {
                    requestFetch(entry.peer);
                  }
                },
                Math.max(0, entry.pollIntervalNanos - idleNanos),
                TimeUnit.NANOSECONDS);
  }

  /** Holds no summary if concurrent fetches have used up the budget. */
  private void replaceSummary(Entry entry, @Nullable DataSummary summary) {
    budget.releaseBytes(countBytes(entry.stored));
    entry.stored = budget.tryReserve(countBytes(summary)) ? summary : null;
    entry.current = entry.stored;
  }

  private void runOnEventLoop(Runnable task) {
    if (!transport.getEventLoop().isShuttingDown()) {
      transport.getEventLoop().execute(task);
    }
  }

  private static long countBytes(@Nullable DataSummary summary) {
    return summary == null ? 0 : summary.getHeapByteCount();
  }
}
