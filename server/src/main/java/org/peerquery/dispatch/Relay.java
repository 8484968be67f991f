package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.peerquery.dispatch.PeerChannel.PeerCall;
import org.peerquery.logic.Selection;
import org.peerquery.transport.NettyTransport;

/**
 * Sends subqueries to the peers that evaluate them, for relayed queries and for this peer's own.
 *
 * <p>Waking a peer costs far more than a subquery does, so under load each peer gets one message an
 * interval for all queries. It holds a check of the results that the {@link PeerChannel} predicts,
 * and the other subqueries. Confined to the event loop.
 */
final class Relay {
  private static final long MIN_INTERVAL_MILLIS =
      Long.getLong("peerquery.minBatchIntervalMillis", 25);
  private static final long MAX_INTERVAL_MILLIS =
      Long.getLong("peerquery.maxBatchIntervalMillis", 200);

  /** A larger gain leaves a shared machine more idle time, and makes each round wait longer. */
  private static final long INTERVAL_GAIN = Long.getLong("peerquery.batchIntervalGain", 4);

  private static final int URGENT_FLUSHES_PER_INTERVAL = 4;

  /** Decoding a larger selection would block the event loop, and a filter seldom excludes it. */
  private static final int MAX_PREDICTED_SELECTION_BYTES = 32 << 10;

  private static final long SUMMARY_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 6;

  /**
   * Receives the encoded result of each target once, possibly before the calls have all started.
   */
  interface ResultListener {
    void handleResult(int targetIndex, byte[] result);
  }

  private final Map<String, PeerChannel> channels = new HashMap<>();
  private final PeerChannel.Context context;
  private final FlushScheduler immediateScheduler;

  Relay(NettyTransport transport) {
    this(transport, new MemoryPool(SUMMARY_BUDGET_BYTES));
  }

  Relay(NettyTransport transport, MemoryPool summaryBudget) {
    EventLoop eventLoop = transport.getEventLoop();
    BatchInterval interval =
        new BatchInterval(MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS, INTERVAL_GAIN);
    this.context =
        new PeerChannel.Context(
            transport,
            new FlushScheduler(eventLoop, interval),
            new FlushScheduler(eventLoop, interval, URGENT_FLUSHES_PER_INTERVAL),
            summaryBudget,
            new ResultCache());
    this.immediateScheduler = new FlushScheduler(eventLoop, BatchInterval.ofFixedMillis(0));
  }

  int getChannelCount() {
    return channels.size();
  }

  long getIntervalMillis() {
    return TimeUnit.NANOSECONDS.toMillis(context.batchingScheduler().getInterval().getNanos());
  }

  /** Sends each target its subquery, and returns the action that cancels the unanswered ones. */
  Runnable startImmediateCalls(
      RequestHeader header, List<Target> targets, ResultListener listener) {
    List<PeerCall> calls = new ArrayList<>(targets.size());
    for (Target target : targets) {
      PeerCall call =
          getChannel(target).new PeerCall(header, target.subquery(), calls.size(), listener);
      calls.add(call);
      call.sendSubquery(immediateScheduler);
    }
    return () -> calls.forEach(PeerCall::cancelSubquery);
  }

  /**
   * Obtains each target's result with the fewest messages, and returns the action that cancels the
   * unanswered ones.
   *
   * @param startNanos the results hold every commit before this {@link System#nanoTime}
   */
  Runnable startBatchedCalls(
      RequestHeader header, List<Target> targets, long startNanos, ResultListener listener) {
    Selection selection =
        header.selection().length <= MAX_PREDICTED_SELECTION_BYTES
            ? header.decodeSelection()
            : null;
    List<PeerCall> calls = new ArrayList<>(targets.size());
    List<PeerCall> remainingCalls = new ArrayList<>(targets.size());
    for (Target target : targets) {
      PeerCall call =
          getChannel(target).new PeerCall(header, target.subquery(), calls.size(), listener);
      calls.add(call);
      if (selection == null
          || selection.snapshot() != null
          || !call.tryEarlierCheck(selection, startNanos)) {
        remainingCalls.add(call);
      }
    }
    // A later round, or one after slow planning, has seen a batch pass and needs few messages.
    // So does a round that involves few of the peers.
    boolean isUrgent = 2 * remainingCalls.size() < Math.max(calls.size(), channels.size() / 4);
    FlushScheduler scheduler = isUrgent ? context.urgentScheduler() : context.batchingScheduler();
    if (!isUrgent) {
      scheduler.recordQuery();
    }
    for (PeerCall call : remainingCalls) {
      call.requestResult(scheduler);
    }
    return () -> calls.forEach(PeerCall::cancelSubquery);
  }

  private PeerChannel getChannel(Target target) {
    PeerChannel channel = channels.get(target.peer());
    if (channel == null) {
      String peer = target.peer();
      channel = new PeerChannel(context, peer, evicted -> channels.remove(peer, evicted));
      channels.put(peer, channel);
    }
    return channel;
  }
}
