package org.peerquery.transport;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.transport.MessageStream.CloseReason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The successive connections to one peer, and what their failures say about it.
 *
 * <p>A refusal is quick, so each request to a peer that refused makes a new attempt, and reaches it
 * as soon as it listens again. Silence is slow to detect, so requests to a silent peer fail at once
 * while one attempt is kept open, which completes the moment that the peer resumes.
 *
 * <p>Confined to the event loop, except {@link #isSuspected}.
 */
final class PeerLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final long PROBE_INTERVAL_MILLIS = 400;
  private static final long IDLE_PROBE_INTERVAL_MILLIS = 2_000;

  /** How long a suspected peer is probed after its last use. The suspicion then expires. */
  private static final long PROBE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final String peer;
  private final Supplier<@Nullable Member> destinationLookup;
  private final TransportContext context;
  private final Connector connector;
  private final OutageHistory outages = new OutageHistory();
  private @Nullable OutboundConnection connection;
  private @Nullable String lastGateway;
  private @Nullable String unexpectedFingerprint;
  private boolean isKeptConnected;
  private boolean isProbeScheduled;

  /** The start of the first suspicion since the last established connection. It does not expire. */
  private @Nullable Long suspicionStartNanos;

  private volatile @Nullable CloseReason suspicion;
  private volatile long lastUseNanos = System.nanoTime() - PROBE_PERIOD_NANOS;

  PeerLink(
      String peer,
      Supplier<@Nullable Member> destinationLookup,
      TransportContext context,
      Connector connector) {
    this.peer = peer;
    this.destinationLookup = destinationLookup;
    this.context = context;
    this.connector = connector;
  }

  String getPeer() {
    return peer;
  }

  OutageHistory getOutages() {
    return outages;
  }

  /** Returns the gateway of the latest connection, if another one could replace it. */
  @Nullable String getLastGateway() {
    return lastGateway;
  }

  void setLastGateway(@Nullable String gateway) {
    lastGateway = gateway;
  }

  /**
   * Returns the key of the latest handshake, if it was not the listed one. Nothing vouches for it.
   */
  @Nullable String getUnexpectedFingerprint() {
    return unexpectedFingerprint;
  }

  void setUnexpectedFingerprint(@Nullable String fingerprint) {
    unexpectedFingerprint = fingerprint;
  }

  @Nullable Member findDestination() {
    return destinationLookup.get();
  }

  boolean isSuspected() {
    if (suspicion == null) {
      return false;
    }
    lastUseNanos = System.nanoTime();
    return true;
  }

  /** Returns for how long the peer has been suspected without a connection since, or else 0. */
  long getSuspectedMillis() {
    return suspicionStartNanos == null
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - suspicionStartNanos);
  }

  /** Returns the connection for a message, or null if the message must fail at once. */
  @Nullable OutboundConnection acquireConnection(MessageType type) {
    lastUseNanos = System.nanoTime();
    return type.failsOnSilence() && suspicion == CloseReason.SILENT ? null : ensureConnection();
  }

  OutboundConnection ensureConnection() {
    if (connection == null) {
      connection = connector.startConnection(this);
    }
    return connection;
  }

  void setKeptConnected(boolean isKept) {
    if (isKept && !isKeptConnected) {
      ensureConnection();
    }
    isKeptConnected = isKept;
  }

  /** Stops using a connection to an address or a key that the address book no longer lists. */
  void checkDestination() {
    if (connection != null && connection.isOutdated(findDestination())) {
      connection.revokeConnection();
      connection = null;
      unexpectedFingerprint = null;
      suspicion = null;
      suspicionStartNanos = null;
      scheduleProbe(0);
    }
  }

  void closeConnection() {
    if (connection != null) {
      connection.closeConnection(CloseReason.REFUSED, "this process is stopping");
    }
  }

  void handleEstablishment(OutboundConnection established) {
    if (established.equals(connection) && suspicionStartNanos != null) {
      LOGGER.debug("peer {} is reachable", peer);
      suspicion = null;
      suspicionStartNanos = null;
    }
  }

  void handleSilence(OutboundConnection silent) {
    if (silent.equals(connection)) {
      suspectPeer(CloseReason.SILENT);
    }
  }

  void handleClose(OutboundConnection closed, CloseReason reason) {
    if (!closed.equals(connection)) {
      return;
    }
    connection = null;
    if (reason != CloseReason.RESET) {
      suspectPeer(reason);
    }
    if (suspicion == CloseReason.SILENT) {
      context.eventLoop().execute(this::probePeer);
    } else {
      scheduleProbe(wasUsedRecently() ? PROBE_INTERVAL_MILLIS : IDLE_PROBE_INTERVAL_MILLIS);
    }
  }

  PeerQueryException createUnavailableError(String cause) {
    return new PeerQueryException(
        ErrorCode.UNAVAILABLE, "peer " + peer + " is unreachable: " + cause);
  }

  PeerQueryException createDeadlineError(MessageType type) {
    return new PeerQueryException(
        ErrorCode.DEADLINE_EXCEEDED,
        "peer " + peer + " did not answer the " + type.name() + " request by its deadline");
  }

  private void suspectPeer(CloseReason reason) {
    if (suspicion == null) {
      context.meter().recordSuspicion();
    }
    if (suspicionStartNanos == null) {
      suspicionStartNanos = System.nanoTime();
    }
    if (reason == CloseReason.SILENT && suspicion != reason) {
      LOGGER.info("peer {} is silent", peer);
    }
    suspicion = reason;
  }

  private boolean wasUsedRecently() {
    return System.nanoTime() - lastUseNanos < PROBE_PERIOD_NANOS;
  }

  private void scheduleProbe(long delayMillis) {
    if (!isProbeScheduled) {
      isProbeScheduled = true;
      var _ =
          context.scheduleTask(
              () -> {
                isProbeScheduled = false;
                probePeer();
              },
              delayMillis);
    }
  }

  private void probePeer() {
    if (connection != null || connector.isClosed()) {
      return;
    }
    if (findDestination() != null && (isKeptConnected || wasUsedRecently())) {
      ensureConnection();
    } else {
      suspicion = null;
    }
  }
}
