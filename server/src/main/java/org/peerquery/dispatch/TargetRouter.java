package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.PeerHealth.Route;
import org.peerquery.model.Deadline;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.transport.NettyTransport;

/**
 * Chooses the route of each {@link Delivery}. Immediate calls are direct. Batched ones take the
 * relays, but for those that are down, silent, slow or recovering. A peer that its usual route does
 * not reach gets a detour. Without relays all calls are direct. Confined to the event loop.
 */
final class TargetRouter {
  /** Batches the calls to one relay under load, as {@link Relay} batches those to one peer. */
  private static final long INTERVAL_MILLIS = 2;

  private static final long PROBE_TIMEOUT_MILLIS = 3_000;
  private static final long SLOW_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NettyTransport transport;
  private final Supplier<RelayGroups> groupSupplier;
  private final Delivery.Context context;
  private final Map<String, CallChannel> channels = new HashMap<>();
  private final PeerHealth health;
  private final HedgePolicy hedgePolicy = new HedgePolicy(System::nanoTime);
  private final DetourProber prober;
  private long slowProbeNanos = System.nanoTime();

  TargetRouter(NettyTransport transport, Relay localRelay, Supplier<RelayGroups> groupSupplier) {
    this.transport = transport;
    this.groupSupplier = groupSupplier;
    this.health = new PeerHealth(transport::isSuspected, System::nanoTime);
    this.context =
        new Delivery.Context(
            transport,
            localRelay,
            new FlushScheduler(
                transport.getEventLoop(), BatchInterval.ofFixedMillis(INTERVAL_MILLIS)),
            relay -> channels.computeIfAbsent(relay, RelayChannel::new),
            health);
    this.prober =
        new DetourProber(
            transport.getEventLoop(),
            transport.getLocalName(),
            health,
            this::probePeers,
            this::listDetourRelays);
  }

  PeerHealth getHealth() {
    return health;
  }

  HedgePolicy getHedgePolicy() {
    return hedgePolicy;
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
    boolean isDirect = header.priority() == Priority.IMMEDIATE;
    Route route = isDirect ? Route.DIRECT : Route.RELAYED;
    RelayGroups routes =
        isDirect && !health.hasRouteFailures() ? RelayGroups.NONE : groupSupplier.get();
    long startNanos = System.nanoTime();
    probeAvoidedRelays(routes);
    BitSet excluded =
        health.selectAvoidedRelays(routes.getRelays(), ThreadLocalRandom.current().nextDouble());
    List<Runnable> cancellations = new ArrayList<>();
    Delivery delivery =
        new Delivery(
            context,
            routes,
            peer -> {
              String detour = health.findDetour(peer, route);
              return detour == null && isDirect ? transport.getLocalName() : detour;
            },
            header,
            targets,
            (index, result) -> {
              if (Results.isLinkFailure(result)) {
                Target target = targets.get(index);
                health.recordRouteFailure(target.peer(), route, startNanos);
                prober.scheduleProbes();
                // A detour that remains was found while this call waited for a silent peer.
                if (hedgeDelayMillis > 0
                    && health.findDetour(target.peer(), route) != null
                    && !header.deadline().isExpired()) {
                  cancellations.add(
                      sendTargets(
                          header,
                          List.of(target),
                          hedgeDelayMillis,
                          (_, detourResult) -> listener.handleResult(index, detourResult)));
                  return;
                }
              }
              listener.handleResult(index, result);
            });
    delivery.startCalls(excluded, hedgeDelayMillis);
    return () -> {
      delivery.cancelCalls();
      List.copyOf(cancellations).forEach(Runnable::run);
    };
  }

  /** Returns the relay that a request for {@code peer} takes, or else {@code peer}. */
  String selectNextHop(String peer) {
    String relay = health.findDetour(peer, Route.RELAYED);
    if (relay == null) {
      RelayGroups routes = groupSupplier.get();
      int index = routes.selectRelay(peer, routes.findRelays(health::isUnusable));
      relay = index < routes.getRelays().size() ? routes.getRelays().get(index) : peer;
    }
    return relay.equals(transport.getLocalName()) ? peer : relay;
  }

  /** Returns the detour that immediate calls to {@code peer} take, or else {@code peer}. */
  String selectDirectHop(String peer) {
    String relay = health.findDetour(peer, Route.DIRECT);
    return relay == null || relay.equals(transport.getLocalName()) ? peer : relay;
  }

  private List<String> listDetourRelays() {
    return Stream.concat(
            groupSupplier.get().getRelays().stream().filter(relay -> !transport.isSuspected(relay)),
            Stream.of(transport.getLocalName()))
        .distinct()
        .toList();
  }

  private void probeAvoidedRelays(RelayGroups routes) {
    if (!routes.getRelays().isEmpty()
        && System.nanoTime() - slowProbeNanos > SLOW_PROBE_INTERVAL_NANOS) {
      slowProbeNanos = System.nanoTime();
      for (String relay : routes.getRelays()) {
        if (health.needsProbe(relay)) {
          sendProbes(List.of(relay), relay, new BitSet(), (_, _) -> {});
        }
      }
    }
  }

  private void probePeers(
      List<String> peers, @Nullable String relay, BiConsumer<String, Boolean> listener) {
    if (!peers.isEmpty()) {
      sendProbes(peers, relay, groupSupplier.get().findRelays(health::isUnusable), listener);
    }
  }

  private void sendProbes(
      List<String> peers,
      @Nullable String relay,
      BitSet excludedRelays,
      BiConsumer<String, Boolean> listener) {
    Delivery delivery =
        new Delivery(
            context,
            groupSupplier.get(),
            _ -> relay,
            RequestHeader.createCheckHeader(Deadline.afterMillis(PROBE_TIMEOUT_MILLIS), 0),
            peers.stream().map(Target::ofCheck).toList(),
            (index, result) -> listener.accept(peers.get(index), Results.isEmpty(result)));
    delivery.startCalls(excludedRelays, 0);
    var _ =
        transport
            .getEventLoop()
            .schedule(delivery::cancelCalls, PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private final class RelayChannel extends CallChannel {
    private final String relay;

    RelayChannel(String relay) {
      // A relay holds every message for its own interval, so unanswered ones are normal.
      super(transport, relay, Dispatchers.RELAY, Integer.MAX_VALUE);
      this.relay = relay;
    }

    @Override
    StreamDictionary createDictionary() {
      return StreamDictionary.createForRelay();
    }

    @Override
    void recordRoundTrip(long roundTripNanos) {
      health.recordRoundTrip(relay, roundTripNanos);
    }
  }
}
