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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SemiJoin;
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

    final SemiJoinDemand semiJoins = new SemiJoinDemand();
    int backoff = MIN_BACKOFF;

    Entry(String peer) {
      this.peer = peer;
    }

    void recordMissingFilter(long key) {
      if (omittedKeys.contains(key) && neededKeys.add(key)) {
        countdown.accumulateAndGet(1, Math::min);
      }
    }
  }

  private final NettyTransport transport;
  private final TargetRouter router;
  private final ReplicaSelector replicas = new ReplicaSelector();
  private final RecordCarryOver carryOver;
  private final MemoryPool budget;
  private final DispatchCounters counters;
  private final long speculativeBytes;
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final ArrayDeque<Entry> queuedFetches = new ArrayDeque<>();
  private int activeFetchCount;
  private boolean prefetches;
  private volatile Runnable manifestListener = () -> {};

  /** Only the event loop writes it. */
  private volatile Manifests manifests = Manifests.EMPTY;

  /** A summary is held without the filters that do not fit in {@code budget}. */
  SummaryStore(
      NettyTransport transport,
      TargetRouter router,
      RecordCache records,
      MemoryPool budget,
      DispatchCounters counters) {
    this.carryOver = new RecordCarryOver(transport, router, records, counters);
    this.counters = counters;
    this.transport = transport;
    this.router = router;
    this.budget = budget;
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
   * Counts an empty result of {@code peer} that a filter of {@code semiJoin}, of at most {@code
   * filterBytes}, might have avoided. On the event loop.
   */
  void recordEmptyResult(String peer, SemiJoin semiJoin, int filterBytes) {
    Entry entry = entries.get(peer);
    if (entry != null
        && entry.semiJoins.recordEmptyResult(semiJoin, filterBytes / BYTES_PER_SUBQUERY)) {
      entry.neededKeys.add(semiJoin.computeKey());
      requestFetch(peer);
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
          .setPeer(replicas.selectReplica(manifest, failedReplicas, System.nanoTime()))
          .setSnapshotOwner(entry.peer)
          .setSnapshotId(manifest.snapshotId());
      entry.semiJoins.drainRequests().forEach(each -> request.addSemiJoins(each.encoding()));
    } else if (entry.stored != null) {
      request.setBaseSummaryId(entry.stored.getId());
    }
    SummaryFetch fetch = new SummaryFetch(transport, router, request.build());
    var _ =
        fetch
            .fetchSummary(outline -> createTransfer(entry, outline))
            .thenAccept(
                summary -> {
                  counters.summaryBytes.add(fetch.getReceivedBytes());
                  if (!Objects.equals(manifest, manifests.findSnapshotManifest(entry.peer))) {
                    startFetch(entry, List.of());
                  } else if (summary == null
                      && manifest != null
                      && failedReplicas.size() < manifest.mirrors().holders().size()) {
                    replicas.recordFailure(request.getPeer());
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
                    finishFetch(entry, summary, manifest == null);
                  }
                });
  }

  /** Takes the needed filters first, and small ones before large ones, as long as they fit. */
  private SummaryTransfer createTransfer(Entry entry, SummaryProto.Outline outline) {
    Set<Long> neededKeys = Set.copyOf(entry.neededKeys);
    List<SummaryProto.Outline.Filter> filters = new ArrayList<>(outline.getFiltersList());
    filters.sort(
        Comparator.comparing(
                (SummaryProto.Outline.Filter filter) -> !neededKeys.contains(filter.getKey()))
            .thenComparingInt(SummaryProto.Outline.Filter::getWordCount));
    long freeBytes = budget.getFreeBytes() + countBytes(entry.stored);
    long freeSpeculativeBytes = speculativeBytes / Math.max(1, entries.size());
    SummaryProto.Outline.Builder selected = outline.toBuilder().clearFilters();
    Set<Long> omittedKeys = new HashSet<>();
    for (SummaryProto.Outline.Filter filter : filters) {
      long byteCount = Integer.toUnsignedLong(filter.getWordCount()) * Long.BYTES;
      boolean isNeeded = neededKeys.contains(filter.getKey());
      if (byteCount <= freeBytes && (isNeeded || byteCount <= freeSpeculativeBytes)) {
        selected.addFilters(filter);
        freeBytes -= byteCount;
        freeSpeculativeBytes -= isNeeded ? 0 : byteCount;
      } else {
        omittedKeys.add(filter.getKey());
      }
    }
    entry.omittedKeys = Set.copyOf(omittedKeys);
    return new SummaryTransfer(selected.build(), entry.stored, entry::recordMissingFilter);
  }

  /** {@code summary} is null if the peer has none, or if the fetch failed. */
  private void finishFetch(Entry entry, @Nullable DataSummary summary, boolean isLive) {
    DataSummary previous = entry.current;
    boolean isNew =
        summary != null
            && (previous == null
                || previous.getId() != summary.getId()
                || previous.getByteCount() != summary.getByteCount());
    if (summary != null && previous != null && previous.getId() != summary.getId()) {
      entry.semiJoins.resetCounts();
      entry.neededKeys.removeIf(key -> key < 0);
    }
    if (summary != null && entries.get(entry.peer) == entry) {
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
    return summary == null ? 0 : summary.getByteCount();
  }
}
