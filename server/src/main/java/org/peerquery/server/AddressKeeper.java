package org.peerquery.server;

import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.Registry;
import org.peerquery.registry.SavedChange;
import org.peerquery.registry.node.MemberDirectory;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Routes;
import org.peerquery.transport.Address;
import org.peerquery.transport.AddressProber;
import org.peerquery.transport.Member;
import org.peerquery.transport.NettyTransport;
import org.peerquery.transport.Reachability;
import org.peerquery.transport.Reachability.State;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes this peer's address, and knows whether other members reach it there.
 *
 * <p>Of two running processes with one key, the one whose address was confirmed first has
 * precedence, so an original that was paused or cut off takes its address back from a copy. The
 * other process closes its transport, so that it neither votes, answers, nor takes over at the
 * original's next restart. Checks repeat only until one succeeds. The mutable state is confined to
 * the transport's event loop, except the volatile fields.
 */
final class AddressKeeper {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressKeeper.class);
  private static final long CHANGE_TIMEOUT_MILLIS = 5_000;
  private static final long DUPLICATE_CHECK_MILLIS = 3_000;
  private static final long MIN_RETRY_MILLIS = 500;
  private static final long MAX_RETRY_MILLIS = 15_000;

  private final Address address;
  private final Registry registry;
  private final MemberDirectory members;
  private final NettyTransport transport;
  private final AddressProber prober;
  private final ScheduledExecutorService eventLoop;
  private @Nullable CompletableFuture<Reachability> lastCheck;
  private boolean isCheckScheduled;
  private long retryMillis = MIN_RETRY_MILLIS;
  private volatile Runnable restorationListener = () -> {};
  private volatile boolean isDuplicate;
  private volatile Reachability lastResult = new Reachability(State.UNKNOWN, "");

  AddressKeeper(
      Address address, Registry registry, MemberDirectory members, NettyTransport transport) {
    this.address = address;
    this.registry = registry;
    this.members = members;
    this.transport = transport;
    prober = transport.getAddressProber();
    eventLoop = transport.getEventLoop();
  }

  /** Saves the address, unless a process with precedence has answered at the saved one. */
  CompletableFuture<SavedChange> publishAddress(long timeoutMillis) {
    if (isDuplicate) {
      return CompletableFuture.failedFuture(
          new PeerQueryException(ErrorCode.NAME_TAKEN, lastResult.problem()));
    }
    Member saved = findSavedMember();
    if (saved == null
        || (saved.address().equals(address) && lastResult.state() == State.REACHABLE)) {
      return replaceAddress(address, timeoutMillis);
    }
    if (saved.address().equals(address)) {
      return checkNotDuplicate(saved).thenCompose(_ -> replaceAddress(address, timeoutMillis));
    }
    // A process behind NAT often cannot reach the public address of another in its own network.
    return prober
        .probeAddress(saved)
        .thenCombine(
            prober.requestProbe(saved),
            (direct, indirect) -> direct.state() == State.DUPLICATE ? direct : indirect)
        .thenComposeAsync(
            result -> {
              if (result.hasPrecedence()) {
                LOGGER.warn(
                    "Taking this peer's address back from a copy that runs at {}; stop that copy",
                    saved.address());
              } else if (result.state() == State.DUPLICATE) {
                recordResult(result);
                throw new PeerQueryException(ErrorCode.NAME_TAKEN, result.problem());
              }
              // With an outdated directory, this changes nothing if the original has that address.
              return replaceAddress(saved.address(), timeoutMillis)
                  .thenCompose(
                      change ->
                          checkNotDuplicate(saved.replaceAddress(address)).thenApply(_ -> change));
            },
            eventLoop);
  }

  /**
   * Checks the address now, and again whenever the directory lists another one or a gateway is
   * lost.
   *
   * @param listener runs whenever a copy may have served in the meantime and published its layout
   */
  void startChecks(Runnable listener) {
    restorationListener = listener;
    transport.setGatewayLossListener(
        () -> {
          scheduleCheck();
          listener.run();
        });
    members.addChangeListener(
        () -> {
          if (isAddressReplaced()) {
            eventLoop.execute(this::scheduleCheck);
          }
        });
    if (lastResult.state() != State.REACHABLE || isAddressReplaced() || address.usesGateways()) {
      var _ = checkAddress();
    }
  }

  boolean isUnreachable() {
    return lastResult.hasProblem() || isDisconnected();
  }

  void addRoutes(Routes routes) {
    routes.addRoute(
        "GET", "/v1/reachability", Access.QUERY, _ -> checkAddress().thenApply(this::encodeResult));
  }

  private ApiResponse encodeResult(Reachability result) {
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeStringField("state", result.state().name().toLowerCase(Locale.ROOT));
          json.writeStringField("problem", result.problem().isEmpty() ? null : result.problem());
          JsonArrays.writeObjects(
              json,
              "gateways",
              address.gateways(),
              gateway -> {
                json.writeStringField("name", gateway);
                json.writeBooleanField(
                    "connected", transport.listConnectedGateways().contains(gateway));
              });
        });
  }

  /** Fails if other members reach another process at this peer's own host and port. */
  private CompletableFuture<?> checkNotDuplicate(Member saved) {
    return prober
        .requestProbe(saved)
        .completeOnTimeout(
            new Reachability(State.UNKNOWN, ""), DUPLICATE_CHECK_MILLIS, TimeUnit.MILLISECONDS)
        .thenAcceptAsync(
            result -> {
              if (result.state() == State.REACHABLE || result.state() == State.DUPLICATE) {
                recordResult(result);
              }
              if (isDuplicate) {
                throw new PeerQueryException(ErrorCode.NAME_TAKEN, lastResult.problem());
              }
            },
            eventLoop);
  }

  private CompletableFuture<SavedChange> replaceAddress(Address replaced, long timeoutMillis) {
    return registry
        .publishAddress(address, replaced, Deadline.afterMillis(timeoutMillis))
        .thenApply(
            change -> {
              prober.recordConfirmation();
              return change;
            });
  }

  /** Concurrent calls share one check. */
  private CompletableFuture<Reachability> checkAddress() {
    return CompletableFuture.completedFuture(true)
        .thenComposeAsync(
            _ -> {
              if (isDuplicate) {
                return CompletableFuture.completedFuture(lastResult);
              }
              if (lastCheck == null || lastCheck.isDone()) {
                lastCheck =
                    restoreAddress()
                        .thenCompose(_ -> probeSavedAddress())
                        .thenApplyAsync(this::recordResult, eventLoop);
              }
              return lastCheck;
            },
            eventLoop);
  }

  /** The future does not fail, since the probe that follows reports the outcome. */
  private CompletableFuture<?> restoreAddress() {
    return isAddressReplaced()
        ? publishAddress(CHANGE_TIMEOUT_MILLIS)
            .thenCompose(_ -> members.refreshMembers())
            .thenRun(restorationListener)
            .handle((_, _) -> true)
        : CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<Reachability> probeSavedAddress() {
    Member saved = findSavedMember();
    if (saved == null) {
      return CompletableFuture.completedFuture(
          new Reachability(State.UNKNOWN, "this peer is not a member"));
    }
    // Without a gateway no member can be asked, and a direct probe names the cause.
    return isDisconnected() ? prober.probeAddress(saved) : prober.requestProbe(saved);
  }

  private Reachability recordResult(Reachability result) {
    if (isDuplicate) {
      return lastResult;
    }
    if (result.hasProblem() && result.state() != lastResult.state()) {
      LOGGER.warn("This peer is unreachable: {}", result.problem());
    } else if (result.state() == State.REACHABLE && lastResult.hasProblem()) {
      LOGGER.info("This peer is reachable at {}", address);
    }
    lastResult = result;
    if (result.state() == State.DUPLICATE && !result.hasPrecedence()) {
      isDuplicate = true;
      transport.close();
    } else if (result.state() == State.REACHABLE && !isAddressReplaced()) {
      retryMillis = MIN_RETRY_MILLIS;
    } else {
      scheduleCheck();
    }
    return result;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      var _ =
          eventLoop.schedule(
              () -> {
                isCheckScheduled = false;
                var _ = checkAddress();
              },
              retryMillis,
              TimeUnit.MILLISECONDS);
      retryMillis = Math.min(2 * retryMillis, MAX_RETRY_MILLIS);
    }
  }

  private boolean isDisconnected() {
    return address.usesGateways() && transport.listConnectedGateways().isEmpty();
  }

  private boolean isAddressReplaced() {
    Member saved = findSavedMember();
    return saved != null && !saved.address().equals(address);
  }

  private @Nullable Member findSavedMember() {
    return members.findSavedMember(transport.getLocalName());
  }
}
