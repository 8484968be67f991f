package org.peerquery.dispatch;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.SummaryTransfer;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.NettyTransport;

/**
 * A coordinator's copies of the peers' summaries, which it fetches in the background.
 *
 * <p>It asks for a peer's summary again once the subqueries that it has sent that peer have cost
 * more than the last fetch, and waits longer after each fetch that brings nothing new. So it
 * notices new filters, and a peer that commits all the time costs little more than one without a
 * summary.
 */
final class SummaryStore {
  /** Numbers of subqueries between two fetches. */
  private static final int MIN_BACKOFF = 8;

  private static final int MAX_BACKOFF = 256;
  private static final int BACKOFF_FACTOR = 3;

  /** Fetching this much counts as one subquery. */
  private static final int BYTES_PER_SUBQUERY = 8 << 10;

  private static final int MAX_CONCURRENT_FETCHES = 16;

  private static final class Entry {
    final String peer;

    /** The subqueries until the next fetch. It is 0 or less during one. */
    final AtomicInteger countdown = new AtomicInteger(MIN_BACKOFF);

    /** Null if {@code stored} is known to be outdated. */
    volatile @Nullable DataSummary current;

    /** The size of the last fetch, in subqueries. */
    volatile int fetchCost;

    @Nullable DataSummary stored;
    int backoff = MIN_BACKOFF;

    Entry(String peer) {
      this.peer = peer;
    }
  }

  private final NettyTransport transport;
  private final TargetRouter router;
  private final MemoryPool budget;
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final ArrayDeque<Entry> queuedFetches = new ArrayDeque<>();
  private int activeFetchCount;

  /** A summary whose filters do not fit in {@code budget} is held without them. */
  SummaryStore(NettyTransport transport, TargetRouter router, MemoryPool budget) {
    this.transport = transport;
    this.router = router;
    this.budget = budget;
  }

  /** Returns a summary that is not known to be outdated. Thread-safe. */
  @Nullable DataSummary findSummary(String peer) {
    Entry entry = entries.get(peer);
    return entry == null ? null : entry.current;
  }

  /** Counts a subquery that is sent to {@code peer}. Thread-safe. */
  void recordSubquery(String peer) {
    Entry entry = entries.computeIfAbsent(peer, Entry::new);
    if (entry.countdown.decrementAndGet() == 0 && !transport.getEventLoop().isShuttingDown()) {
      transport.getEventLoop().execute(() -> queueFetch(entry));
    }
  }

  /** Thread-safe. A race with a fetch only causes another fetch. */
  void markOutdated(String peer, DataSummary summary) {
    Entry entry = entries.get(peer);
    if (entry != null && summary.equals(entry.current)) {
      entry.current = null;
      entry.countdown.accumulateAndGet(MIN_BACKOFF + entry.fetchCost, Math::min);
    }
  }

  /**
   * Drops the summaries of former members, and if {@code prefetches}, fetches those of the new
   * ones. On the event loop.
   */
  void updateMembers(AddressBook addressBook, boolean prefetches) {
    for (Entry entry : entries.values()) {
      if (addressBook.findMember(entry.peer) == null) {
        entries.remove(entry.peer);
        replaceSummary(entry, null);
      }
    }
    for (Member member : prefetches ? addressBook.listMembers() : List.<Member>of()) {
      Entry entry = new Entry(member.name());
      entry.countdown.set(0);
      if (entries.putIfAbsent(entry.peer, entry) == null) {
        queueFetch(entry);
      }
    }
  }

  private void queueFetch(Entry entry) {
    queuedFetches.add(entry);
    startFetches();
  }

  private void startFetches() {
    while (activeFetchCount < MAX_CONCURRENT_FETCHES && !queuedFetches.isEmpty()) {
      activeFetchCount++;
      new Fetch(queuedFetches.remove()).requestOutline();
    }
  }

  private void replaceSummary(Entry entry, @Nullable DataSummary summary) {
    budget.releaseBytes(countBytes(entry.stored));
    entry.stored = summary;
    entry.current = summary;
  }

  private static long countBytes(@Nullable DataSummary summary) {
    return summary == null ? 0 : summary.getByteCount();
  }

  /** Runs on the event loop. */
  private final class Fetch {
    private final Entry entry;
    private long receivedBytes;

    Fetch(Entry entry) {
      this.entry = entry;
    }

    void requestOutline() {
      var _ =
          sendRequest(List.of())
              .thenCompose(this::startTransfer)
              .whenCompleteAsync((summary, _) -> finishFetch(summary), transport.getEventLoop());
    }

    private CompletableFuture<@Nullable DataSummary> startTransfer(byte[] reply) {
      if (reply.length == 0) {
        return CompletableFuture.completedFuture(null);
      }
      var outline = parseMessage(SummaryProto.Outline.parser(), reply);
      long growthBytes = SummaryTransfer.countBytes(outline) - countBytes(entry.stored);
      return requestBlocks(
          new SummaryTransfer(
              growthBytes <= budget.getFreeBytes()
                  ? outline
                  : outline.toBuilder().clearFilters().build(),
              entry.stored));
    }

    private CompletableFuture<@Nullable DataSummary> requestBlocks(SummaryTransfer transfer) {
      if (transfer.listNextBlocks().isEmpty()) {
        return CompletableFuture.completedFuture(transfer.getSummary());
      }
      return sendRequest(transfer.listNextBlocks())
          .thenCompose(
              reply -> {
                transfer.addBlocks(reply);
                return requestBlocks(transfer);
              });
    }

    private CompletableFuture<byte[]> sendRequest(List<SummaryProto.SummaryRequest.Block> blocks) {
      var request = SummaryProto.SummaryRequest.newBuilder().setPeer(entry.peer);
      return transport
          .sendRequest(
              router.selectNextHop(entry.peer),
              Dispatchers.SUMMARY,
              request.addAllBlocks(blocks).build().toByteArray(),
              Deadline.afterMillis(SummaryService.TIMEOUT_MILLIS))
          .thenApplyAsync(
              reply -> {
                receivedBytes += reply.length;
                return reply;
              },
              transport.getEventLoop());
    }

    /** {@code summary} is null if the peer has none, or if the fetch failed. */
    private void finishFetch(@Nullable DataSummary summary) {
      DataSummary previous = entry.current;
      boolean isNew =
          summary != null
              && (previous == null
                  || previous.getId() != summary.getId()
                  || previous.getByteCount() != summary.getByteCount());
      if (summary != null && isNew && entries.get(entry.peer) == entry) {
        replaceSummary(entry, null);
        replaceSummary(entry, budget.tryReserve(summary.getByteCount()) ? summary : null);
      }
      entry.backoff = isNew ? MIN_BACKOFF : Math.min(MAX_BACKOFF, BACKOFF_FACTOR * entry.backoff);
      entry.fetchCost = (int) (receivedBytes / BYTES_PER_SUBQUERY);
      entry.countdown.set(entry.backoff + entry.fetchCost);
      activeFetchCount--;
      startFetches();
    }
  }
}
