package org.peerquery.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.security.cert.X509Certificate;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.security.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The framing and authentication that both ends of a connection share. The end that connected sends
 * requests, and the end that accepted answers them. Confined to the event loop.
 */
abstract class Connection extends TlsChannelHandler implements FrameReader.Listener {
  static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  /** How long a revoked connection stays open, so that the response to a leave request arrives. */
  static final long REVOCATION_DELAY_MILLIS = 3_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

  final TransportContext context;
  final FrameReader reader;
  private boolean isAuthenticated;

  Connection(TransportContext context) {
    super(context);
    this.context = context;
    reader = new FrameReader(this, context.codec());
  }

  /** Called once, when the other end has proved that it holds the key {@code fingerprint}. */
  abstract void handleAuthentication(String name, String fingerprint);

  abstract void routeFrame(Frame frame);

  abstract void handleDisconnect();

  boolean hasFinishedHandshake() {
    return isAuthenticated;
  }

  final void attachChannel(Channel channel, SslContext tlsContext) {
    var _ =
        context.scheduleTask(
            () -> {
              if (!hasFinishedHandshake() && isOpen()) {
                closeChannel();
              }
            },
            HANDSHAKE_TIMEOUT_MILLIS);
    attachEngine(channel, tlsContext.newEngine(channel.alloc()));
  }

  /** Offers the header that was not admitted again, and reads the bytes that followed it. */
  final void resumeReading() {
    try {
      reader.resumeReading();
    } catch (RuntimeException e) {
      reportFailure(e);
    }
  }

  @Override
  final void handleHandshake(X509Certificate certificate) {
    isAuthenticated = true;
    context.meter().recordHandshake();
    handleAuthentication(
        Identity.extractName(certificate), Identity.computeFingerprint(certificate));
  }

  @Override
  final void handlePlaintext(byte[] bytes, int length) {
    context.meter().addReceivedBytes(length);
    reader.readBytes(bytes, length);
  }

  @Override
  public final void handleFrame(Frame frame) {
    context.meter().recordReceivedFrame();
    routeFrame(frame);
  }

  @Override
  final void handleClose() {
    if (isAuthenticated) {
      context.meter().recordClose();
    }
    handleDisconnect();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext handlerContext, Throwable error) {
    if (error instanceof IOException || !isAuthenticated) {
      LOGGER.debug("connection with {} failed", getChannel().remoteAddress(), error);
    } else if (error instanceof PeerQueryException coded
        && coded.getCode() == ErrorCode.MALFORMED_MESSAGE) {
      // A peer of another release reconnects several times a second.
      context
          .mismatchLog()
          .logMismatch(
              new PeerQueryException(
                  coded.getCode(),
                  "closing the connection with "
                      + getChannel().remoteAddress()
                      + ": "
                      + coded.getMessage()));
    } else {
      LOGGER.warn("closing the connection with {}", getChannel().remoteAddress(), error);
    }
    closeChannel();
  }
}
