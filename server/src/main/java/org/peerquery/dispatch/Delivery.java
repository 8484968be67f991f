package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.transport.NettyTransport;

/**
 * Carries some targets through their relays. When a relay fails, its unanswered targets move on to
 * the next of their routes, as do those of a relay that sends nothing while others answer. This
 * peer is the last relay of every route. Confined to the event loop.
 */
final class Delivery {
  /** What the deliveries of one peer share. */
  record Context(
      NettyTransport transport,
      Relay localRelay,
      FlushScheduler scheduler,
      Function<String, CallChannel> channelSupplier,
      PeerHealth health) {}

  /** A hedge that would add to an overload is considered again at this interval. */
  private static final long HEDGE_RETRY_MILLIS = 100;

  private final Context context;
  private final NettyTransport transport;
  private final RequestHeader header;
  private final List<Target> targets;
  private final ResultListener listener;
  private final RelayGroups routes;
  private final BitSet pendingTargets = new BitSet();
  private final List<RelayCall> relayCalls = new ArrayList<>();
  private final List<Runnable> cancellations = new ArrayList<>();

  private final Function<String, @Nullable String> detourFinder;

  /** Excludes the relays that are only avoided, because they remain available for failover. */
  private final BitSet downRelays;

  /**
   * {@code detourFinder} returns the relay to try before a peer's route, which may be this peer.
   */
  Delivery(
      Context context,
      RelayGroups routes,
      Function<String, @Nullable String> detourFinder,
      RequestHeader header,
      List<Target> targets,
      ResultListener listener) {
    this.context = context;
    this.transport = context.transport;
    this.routes = routes;
    this.detourFinder = detourFinder;
    this.header = header;
    this.targets = targets;
    this.listener = listener;
    this.downRelays = routes.findRelays(transport::isSuspected);
    pendingTargets.set(0, targets.size());
  }

  void startCalls(BitSet excludedRelays, long hedgeDelayMillis) {
    sendGroups(IntStream.range(0, targets.size()).toArray(), excludedRelays);
    if (hedgeDelayMillis > 0 && !relayCalls.isEmpty()) {
      scheduleHedge(hedgeDelayMillis);
    }
  }

  private void scheduleHedge(long delayMillis) {
    Future<?> timer =
        transport.getEventLoop().schedule(this::hedgeCalls, delayMillis, TimeUnit.MILLISECONDS);
    addCancellation(() -> timer.cancel(false));
  }

  void cancelCalls() {
    pendingTargets.clear();
    cancellations.forEach(Runnable::run);
    cancellations.clear();
  }

  /**
   * Failure detection can take longer than the round, and a relay's peers must not time out with
   * it. If many relays are silent or late, the network is slow, and a second route would add to its
   * load.
   */
  private void hedgeCalls() {
    List<RelayCall> silentCalls =
        relayCalls.stream().filter(call -> !call.hasFailedOver && !call.hasReply).toList();
    int targetCount = silentCalls.stream().mapToInt(call -> call.group.length).sum();
    if (HedgePolicy.isIsolated(silentCalls.size(), targetCount, relayCalls.size())) {
      for (RelayCall call : silentCalls) {
        if (context.health.tryMarkSilent(routes.getRelays().get(call.relay))) {
          call.failOver();
        }
      }
    }
    if (silentCalls.stream().anyMatch(call -> !call.hasFailedOver)
        && !header.deadline().isExpired()) {
      scheduleHedge(HEDGE_RETRY_MILLIS);
    }
  }

  private void sendGroups(int[] indexes, BitSet excludedRelays) {
    List<String> relays = routes.getRelays();
    IntStream.Builder[] groups = new IntStream.Builder[relays.size() + 1];
    Arrays.setAll(groups, _ -> IntStream.builder());
    for (int index : indexes) {
      groups[selectRelay(targets.get(index).peer(), excludedRelays)].accept(index);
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

  private int selectRelay(String peer, BitSet excludedRelays) {
    String detour = detourFinder.apply(peer);
    if (transport.getLocalName().equals(detour)) {
      return routes.getRelays().size();
    }
    int relay = detour == null ? -1 : routes.getRelays().indexOf(detour);
    return relay < 0 || excludedRelays.get(relay)
        ? routes.selectRelay(peer, excludedRelays)
        : relay;
  }

  private void sendToRelay(int relay, int[] group) {
    CallChannel channel = context.channelSupplier.apply(routes.getRelays().get(relay));
    RelayCall call = new RelayCall(relay, group);
    relayCalls.add(call);
    channel.submitCall(call, context.scheduler);
    addCancellation(
        () -> {
          if (call.pendingCount > 0) {
            channel.cancelCall(call, context.scheduler);
          }
        });
  }

  /**
   * While any relay is up, the last group holds only detours and the excluded relays, and is not
   * batched.
   */
  private void sendLocally(int relay, int[] group) {
    int relayCount = routes.getRelays().size();
    boolean isBatched =
        relay < relayCount || (relayCount > 0 && downRelays.cardinality() == relayCount);
    addCancellation(
        context.localRelay.startCalls(
            isBatched ? header : header.withPriority(Priority.IMMEDIATE),
            Arrays.stream(group).mapToObj(targets::get).toList(),
            (index, result) -> deliverResult(group[index], result)));
  }

  private void addCancellation(Runnable cancellation) {
    if (pendingTargets.isEmpty()) {
      cancellation.run();
    } else {
      cancellations.add(cancellation);
    }
  }

  private void deliverResult(int index, byte[] result) {
    if (pendingTargets.get(index)) {
      pendingTargets.clear(index);
      listener.handleResult(index, result);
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
        Target target = targets.get(index);
        request.addTargets(dictionary.encodeTarget(target, transport.getKeyHash(target.peer())));
      }
    }

    @Override
    boolean readReply(DispatchProto.Reply reply) {
      hasReply = true;
      GroupReply.readFrom(reply.getGroup(), group.length, this);
      return pendingCount == 0;
    }

    @Override
    public void handleResult(int targetIndex, byte[] result) {
      pendingCount--;
      deliverResult(group[targetIndex], result);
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
          deliverResult(index, failure);
        }
      } else {
        failOver();
      }
    }

    private void failOver() {
      if (!hasFailedOver) {
        hasFailedOver = true;
        downRelays.set(relay);
        downRelays.or(routes.findRelays(transport::isSuspected));
        sendGroups(Arrays.stream(group).filter(pendingTargets::get).toArray(), downRelays);
      }
    }
  }
}
