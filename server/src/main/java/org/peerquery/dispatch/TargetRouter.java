package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.transport.NettyTransport;

/**
 * Sends each target through the first usable relay of its peer's route. When a relay fails, its
 * unanswered targets move on to the next, as do those of a relay that sends nothing while others
 * answer. This peer is the last relay of every route, so without relays the calls are direct.
 * Confined to the event loop.
 */
final class TargetRouter {
  /** Batches the calls to one relay under load, as {@link Relay} batches those to one peer. */
  private static final long INTERVAL_MILLIS = 2;

  private final NettyTransport transport;
  private final Relay localRelay;
  private final Supplier<RelayGroups> groupSupplier;
  private final Map<String, RelayChannel> channels = new HashMap<>();
  private final SlowStart slowStart = new SlowStart();
  private final FlushScheduler scheduler;

  TargetRouter(NettyTransport transport, Relay localRelay, Supplier<RelayGroups> groupSupplier) {
    this.transport = transport;
    this.localRelay = localRelay;
    this.groupSupplier = groupSupplier;
    this.scheduler =
        new FlushScheduler(transport.getEventLoop(), BatchInterval.ofFixedMillis(INTERVAL_MILLIS));
  }

  /**
   * Starts the calls, and returns the action that ends them. The caller must run it by the deadline
   * of {@code header}, after which {@code listener} receives nothing.
   *
   * @param hedgeDelayMillis how long a relay may send nothing before its targets take the next
   *     route too, or 0 if they must not arrive twice
   */
  Runnable sendTargets(
      RequestHeader header, List<Target> targets, long hedgeDelayMillis, ResultListener listener) {
    Delivery delivery = new Delivery(header, targets, listener);
    delivery.startCalls(hedgeDelayMillis);
    return delivery::cancelCalls;
  }

  /** Returns the relay that a request for {@code peer} takes, or else {@code peer}. */
  String selectNextHop(String peer) {
    RelayGroups routes = groupSupplier.get();
    List<String> relays = routes.getRelays();
    int relay = routes.selectRelay(peer, findSuspectedRelays(relays));
    return relay == relays.size() || relays.get(relay).equals(transport.getLocalName())
        ? peer
        : relays.get(relay);
  }

  private BitSet findSuspectedRelays(List<String> relays) {
    BitSet suspected = new BitSet();
    for (int relay = 0; relay < relays.size(); relay++) {
      suspected.set(relay, transport.isSuspected(relays.get(relay)));
    }
    return suspected;
  }

  private final class Delivery {
    private final RequestHeader header;
    private final List<Target> targets;
    private final ResultListener listener;
    private final RelayGroups routes = groupSupplier.get();
    private final BitSet pendingTargets = new BitSet();
    private final List<RelayCall> relayCalls = new ArrayList<>();
    private final List<Runnable> cancellations = new ArrayList<>();

    /** Excludes the relays that slow start avoids, because they remain available for failover. */
    private final BitSet downRelays = findSuspectedRelays(routes.getRelays());

    Delivery(RequestHeader header, List<Target> targets, ResultListener listener) {
      this.header = header;
      this.targets = targets;
      this.listener = listener;
      pendingTargets.set(0, targets.size());
    }

    void startCalls(long hedgeDelayMillis) {
      BitSet excludedRelays =
          slowStart.selectAvoidedRelays(
              routes.getRelays(),
              downRelays,
              System.nanoTime(),
              ThreadLocalRandom.current().nextDouble());
      excludedRelays.or(downRelays);
      sendGroups(IntStream.range(0, targets.size()).toArray(), excludedRelays);
      if (hedgeDelayMillis > 0 && !relayCalls.isEmpty()) {
        Future<?> timer =
            transport
                .getEventLoop()
                .schedule(this::hedgeCalls, hedgeDelayMillis, TimeUnit.MILLISECONDS);
        cancellations.add(() -> timer.cancel(false));
      }
    }

    void cancelCalls() {
      pendingTargets.clear();
      cancellations.forEach(Runnable::run);
      cancellations.clear();
    }

    /**
     * Failure detection can take longer than the round, and a relay's peers must not time out with
     * it. If many relays are silent, the network is slow, and a second route would add to its load.
     */
    private void hedgeCalls() {
      List<RelayCall> silentCalls =
          relayCalls.stream().filter(call -> !call.hasFailedOver && !call.hasReply).toList();
      if (silentCalls.size() <= Math.max(1, relayCalls.size() / 4)) {
        silentCalls.forEach(RelayCall::failOver);
      }
    }

    private void sendGroups(int[] indexes, BitSet excludedRelays) {
      List<String> relays = routes.getRelays();
      IntStream.Builder[] groups = new IntStream.Builder[relays.size() + 1];
      Arrays.setAll(groups, _ -> IntStream.builder());
      for (int index : indexes) {
        groups[routes.selectRelay(targets.get(index).peer(), excludedRelays)].accept(index);
      }
      for (int relay = 0; relay < groups.length; relay++) {
        int[] group = groups[relay].build().toArray();
        if (group.length == 0) {
          continue;
        }
        if (relay == relays.size() || relays.get(relay).equals(transport.getLocalName())) {
          sendLocally(relay, group);
        } else {
          sendToRelay(relay, group);
        }
      }
    }

    private void sendToRelay(int relay, int[] group) {
      RelayChannel channel =
          channels.computeIfAbsent(
              routes.getRelays().get(relay), name -> new RelayChannel(transport, name));
      RelayCall call = new RelayCall(relay, group);
      relayCalls.add(call);
      channel.submitCall(call, scheduler);
      addCancellation(
          () -> {
            if (call.pendingCount > 0) {
              channel.cancelCall(call, scheduler);
            }
          });
    }

    /** While any relay is up, the last group holds only the excluded relays, and is not batched. */
    private void sendLocally(int relay, int[] group) {
      int relayCount = routes.getRelays().size();
      boolean isBatched =
          relay < relayCount || (relayCount > 0 && downRelays.cardinality() == relayCount);
      addCancellation(
          localRelay.startCalls(
              isBatched ? header : header.withPriority(Priority.IMMEDIATE),
              Arrays.stream(group).mapToObj(targets::get).toList(),
              (index, result, isCached) -> deliverResult(group[index], result, isCached)));
    }

    private void addCancellation(Runnable cancellation) {
      if (pendingTargets.isEmpty()) {
        cancellation.run();
      } else {
        cancellations.add(cancellation);
      }
    }

    private void deliverResult(int index, byte[] result, boolean isCached) {
      if (pendingTargets.get(index)) {
        pendingTargets.clear(index);
        listener.handleResult(index, result, isCached);
      }
    }

    private final class RelayCall extends CallChannel.Call implements ResultListener {
      private final int relay;
      private final int[] group;
      private int pendingCount;
      private boolean hasReply;
      private boolean hasFailedOver;

      RelayCall(int relay, int[] group) {
        this.relay = relay;
        this.group = group;
        this.pendingCount = group.length;
      }

      @Override
      boolean isExpired() {
        return header.deadline().isExpired();
      }

      @Override
      void writeRequest(DispatchProto.Call.Builder request, StreamDictionary dictionary) {
        header.writeTo(request);
        pendingCount = group.length;
        for (int index : group) {
          request.addTargets(dictionary.encodeTarget(targets.get(index)));
        }
      }

      @Override
      boolean readReply(DispatchProto.Reply reply) {
        hasReply = true;
        GroupReply.readFrom(reply.getGroup(), group.length, this);
        return pendingCount == 0;
      }

      @Override
      public void handleResult(int targetIndex, byte[] result, boolean isCached) {
        pendingCount--;
        deliverResult(group[targetIndex], result, isCached);
      }

      @Override
      void handleFailure(UnreachedReason reason) {
        if (hasFailedOver) {
          return;
        }
        if (reason == UnreachedReason.OVERLOADED || header.deadline().isExpired()) {
          // Failing over would only pass the overload on.
          byte[] failure = Results.encodeFailure(reason);
          for (int index : group) {
            deliverResult(index, failure, /* isCached= */ false);
          }
        } else {
          failOver();
        }
      }

      private void failOver() {
        if (!hasFailedOver) {
          hasFailedOver = true;
          downRelays.set(relay);
          downRelays.or(findSuspectedRelays(routes.getRelays()));
          sendGroups(Arrays.stream(group).filter(pendingTargets::get).toArray(), downRelays);
        }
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
