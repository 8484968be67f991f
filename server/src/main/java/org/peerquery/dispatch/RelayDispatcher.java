package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto;
import org.peerquery.transport.NettyTransport;

/**
 * Sends each subquery through the first usable relay of its peer's route. When a relay fails, its
 * unanswered subqueries move on to the next, as do those of a relay that sends nothing while others
 * answer. This peer is the last relay of every route, so without relays the dispatch is direct.
 */
final class RelayDispatcher implements Dispatcher {
  /** Batches the calls to one relay under load, as {@link Relay} batches those to one peer. */
  private static final long INTERVAL_MILLIS = 2;

  private final NettyTransport transport;
  private final Relay localRelay;
  private final Supplier<RelayGroups> groupSupplier;
  private final Map<String, RelayChannel> channels = new HashMap<>();
  private final GroupCache groupCache = new GroupCache();
  private final SlowStart slowStart = new SlowStart();
  private final FlushScheduler scheduler;

  RelayDispatcher(NettyTransport transport, Relay localRelay, Supplier<RelayGroups> groupSupplier) {
    this.transport = transport;
    this.localRelay = localRelay;
    this.groupSupplier = groupSupplier;
    this.scheduler =
        new FlushScheduler(transport.getEventLoop(), BatchInterval.ofFixedMillis(INTERVAL_MILLIS));
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker, List<PeerSubquery> subqueries, Selection selection, Deadline deadline) {
    return dispatchSubqueries(asker, subqueries, selection, deadline, _ -> {});
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    Dispatch dispatch =
        new Dispatch(
            RequestHeader.encodeHeader(asker, selection, deadline),
            subqueries,
            groupSupplier.get());
    dispatch.collector.setOverflowListener(index -> listener.handleOverflow(subqueries.get(index)));
    dispatch.collector.setStragglerListener(listener::handleStragglers);
    // The caller's thread does the grouping, which the event loop then need not do.
    List<TargetGroup> groups = dispatch.groupAllSubqueries();
    return dispatch.collector.collectResults(
        transport.getEventLoop(),
        deadline,
        () -> {
          dispatch.sendGroups(groups);
          // A peer counts the requests of a shared snapshot, so they must not arrive twice.
          if (selection.snapshot() == null) {
            dispatch.scheduleHedge();
          }
        });
  }

  private final class Dispatch {
    private final RequestHeader header;
    private final List<PeerSubquery> subqueries;
    private final RelayGroups routes;
    private final ResultCollector collector;
    private final List<RelayCall> relayCalls = new ArrayList<>();

    /** Excludes the relays that slow start avoids, because they remain available for failover. */
    private final BitSet downRelays = new BitSet();

    Dispatch(RequestHeader header, List<PeerSubquery> subqueries, RelayGroups routes) {
      this.header = header;
      this.subqueries = subqueries;
      this.routes = routes;
      this.collector = new ResultCollector(subqueries.size(), MemoryPool.SHARED);
    }

    List<TargetGroup> groupAllSubqueries() {
      markSuspectedRelays();
      BitSet excludedRelays =
          slowStart.selectAvoidedRelays(
              routes.getRelays(),
              downRelays,
              System.nanoTime(),
              ThreadLocalRandom.current().nextDouble());
      excludedRelays.or(downRelays);
      return groupCache.getGroups(
          subqueries,
          routes,
          excludedRelays,
          () -> groupSubqueries(IntStream.range(0, subqueries.size()).toArray(), excludedRelays));
    }

    void scheduleHedge() {
      if (!relayCalls.isEmpty()) {
        collector.scheduleTask(
            this::hedgeCalls, QueryBudget.computeHedgeDelayMillis(header.deadline()));
      }
    }

    /**
     * Failure detection can take longer than the round, and a relay's peers must not time out with
     * it. If many relays are silent, the network is slow, and a second route would add to its load.
     */
    private void hedgeCalls() {
      List<RelayCall> silentCalls =
          relayCalls.stream()
              .filter(
                  call ->
                      !call.hasFailedOver && call.pendingCount == call.group.getIndexes().length)
              .toList();
      if (collector.hasAnyResult() && silentCalls.size() <= Math.max(1, relayCalls.size() / 4)) {
        silentCalls.forEach(RelayCall::failOver);
      }
    }

    private void markSuspectedRelays() {
      List<String> relays = routes.getRelays();
      for (int relay = 0; relay < relays.size(); relay++) {
        if (transport.isSuspected(relays.get(relay))) {
          downRelays.set(relay);
        }
      }
    }

    /** Returns the group of each relay, then the group that this peer sends itself. */
    private List<TargetGroup> groupSubqueries(int[] indexes, BitSet excludedRelays) {
      IntStream.Builder[] groups = new IntStream.Builder[routes.getRelays().size() + 1];
      Arrays.setAll(groups, _ -> IntStream.builder());
      for (int index : indexes) {
        groups[routes.selectRelay(subqueries.get(index).peer(), excludedRelays)].accept(index);
      }
      return Arrays.stream(groups).map(group -> new TargetGroup(group.build().toArray())).toList();
    }

    void sendGroups(List<TargetGroup> groups) {
      List<String> relays = routes.getRelays();
      for (int relay = 0; relay < groups.size(); relay++) {
        TargetGroup group = groups.get(relay);
        if (group.getIndexes().length == 0) {
          continue;
        }
        if (relay == relays.size() || relays.get(relay).equals(transport.getLocalName())) {
          Relay.ResultListener listener =
              (targetIndex, result) -> collector.addResult(group.getIndexes()[targetIndex], result);
          collector.addCancellation(
              actsAsRelay(relay)
                  ? localRelay.startBatchedCalls(
                      header,
                      group.listTargets(subqueries),
                      header.deadline().getStartNanos(),
                      listener)
                  : localRelay.startImmediateCalls(
                      header, group.listTargets(subqueries), listener));
        } else {
          RelayChannel channel =
              channels.computeIfAbsent(
                  relays.get(relay), name -> new RelayChannel(transport, name));
          RelayCall call = new RelayCall(relay, group);
          relayCalls.add(call);
          channel.submitCall(call, scheduler);
          collector.addCancellation(
              () -> {
                if (call.pendingCount > 0) {
                  channel.cancelCall(call, scheduler);
                }
              });
        }
      }
    }

    /**
     * Returns whether this peer batches and predicts the calls of its group {@code relay}. While
     * any relay is up, the last group holds only the excluded relays themselves. Predicting their
     * results would make each send its summary to every coordinator just as it returns; see
     * journal/real-machines.md.
     */
    private boolean actsAsRelay(int relay) {
      int relayCount = routes.getRelays().size();
      return relay < relayCount || (relayCount > 0 && downRelays.cardinality() == relayCount);
    }

    private final class RelayCall extends CallChannel.Call implements Relay.ResultListener {
      private final int relay;
      private final TargetGroup group;
      private int pendingCount;
      private boolean hasFailedOver;

      RelayCall(int relay, TargetGroup group) {
        this.relay = relay;
        this.group = group;
        this.pendingCount = group.getIndexes().length;
      }

      @Override
      boolean isExpired() {
        return header.deadline().isExpired();
      }

      @Override
      void writeRequest(
          DispatchProto.Call.Builder request, StreamDictionary dictionary, long messageNanos) {
        header.writeTo(request);
        request.setAgeNanos(messageNanos - header.deadline().getStartNanos());
        pendingCount = group.getIndexes().length;
        request.setTargets(group.encodeTargets(dictionary, subqueries));
      }

      @Override
      boolean readReply(DispatchProto.Reply reply) {
        GroupReply.readFrom(reply.getGroup(), group.getIndexes().length, this);
        return pendingCount == 0;
      }

      @Override
      public void handleResult(int targetIndex, byte[] result) {
        pendingCount--;
        collector.addResult(group.getIndexes()[targetIndex], result);
      }

      @Override
      void handleFailure(UnreachedReason reason) {
        if (hasFailedOver) {
          return;
        }
        if (reason == UnreachedReason.OVERLOADED || header.deadline().isExpired()) {
          // Failing over would only pass the overload on.
          for (int index : listPendingIndexes()) {
            collector.addResult(index, Results.encodeFailure(reason));
          }
        } else {
          failOver();
        }
      }

      private void failOver() {
        if (!hasFailedOver) {
          hasFailedOver = true;
          downRelays.set(relay);
          markSuspectedRelays();
          sendGroups(groupSubqueries(listPendingIndexes(), downRelays));
        }
      }

      private int[] listPendingIndexes() {
        return Arrays.stream(group.getIndexes()).filter(collector::isPending).toArray();
      }
    }
  }

  private static final class RelayChannel extends CallChannel {
    RelayChannel(NettyTransport transport, String relay) {
      // A relay holds every message for its own interval, so unanswered ones are normal.
      super(transport, relay, Dispatchers.RELAY, Integer.MAX_VALUE);
    }

    @Override
    StreamDictionary createDictionary() {
      return StreamDictionary.createForRelay();
    }
  }
}
