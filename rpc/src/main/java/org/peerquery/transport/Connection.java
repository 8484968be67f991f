package org.peerquery.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.security.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The framing and authentication that both ends of a connection share. The end that connected sends
 * requests, and the end that accepted answers them. Confined to the event loop.
 */
abstract class Connection extends TlsChannelHandler {

  static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  /** How long a revoked connection stays open, so that the response to a leave request arrives. */
  static final long REVOCATION_DELAY_MILLIS = 3_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

  final TransportContext context;
  private final byte[] headerBytes = new byte[Frame.HEADER_BYTES];
  private Frame.@Nullable Header header;
  private byte @Nullable [] payload;

  /** The bytes read of the header, or of the payload once the header is complete. */
  private int readLength;

  /** The bytes that arrived after a header that was not admitted. */
  private @Nullable ByteArrayOutputStream deferredBytes;

  private boolean isAuthenticated;

  Connection(TransportContext context) {
    super(context.buffers());
    this.context = context;
  }

  /** Called once, when the other end has proved that it holds the key {@code fingerprint}. */
  abstract void handleAuthentication(String name, String fingerprint);

  /**
   * Returns whether to read the payload. If not, it closes the channel or later resumes reading.
   */
  abstract boolean admitFrame(Frame.Header frameHeader);

  /** Called when the bytes received so far end within a payload. */
  abstract void handlePartialFrame();

  abstract void handleFrame(Frame frame);

  abstract void handleDisconnect();

  final void attachChannel(Channel channel, SslContext tlsContext) {
    attachEngine(channel, tlsContext.newEngine(channel.alloc()));
  }

  final void writeFrame(Frame frame) {
    if (isOpen()) {
      context.meter().recordSent(frame);
      writePlaintext(frame.encodeHeader(), frame.payload());
    }
  }

  /** Offers the header that was not admitted again, and reads the bytes that followed it. */
  final void resumeReading() {
    byte[] bytes = Objects.requireNonNull(deferredBytes).toByteArray();
    deferredBytes = null;
    try {
      handlePlaintext(bytes, bytes.length);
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
    int position = 0;
    while (isOpen() && deferredBytes == null && (header != null || position < length)) {
      if (header == null) {
        position += fillBytes(headerBytes, bytes, position, length);
        if (readLength < headerBytes.length) {
          return;
        }
        readLength = 0;
        header = Frame.decodeHeader(headerBytes);
      }
      if (payload == null) {
        if (!admitFrame(header)) {
          deferredBytes = new ByteArrayOutputStream();
          break;
        }
        payload = new byte[header.payloadLength()];
      }
      position += fillBytes(payload, bytes, position, length);
      if (readLength < payload.length) {
        handlePartialFrame();
        return;
      }
      Frame frame =
          new Frame(
              header.kind(),
              header.typeCode(),
              header.requestId(),
              header.timeoutMillis(),
              payload);
      readLength = 0;
      header = null;
      payload = null;
      context.meter().recordReceived(frame);
      handleFrame(frame);
    }
    if (deferredBytes != null) {
      deferredBytes.write(bytes, position, length - position);
    }
  }

  @Override
  public final void channelActive(ChannelHandlerContext handlerContext) throws IOException {
    var _ =
        context.scheduleTask(
            () -> {
              if (!isAuthenticated) {
                closeChannel();
              }
            },
            HANDSHAKE_TIMEOUT_MILLIS);
    super.channelActive(handlerContext);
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

  /** Continues to fill {@code destination}, and returns the number of bytes copied. */
  private int fillBytes(byte[] destination, byte[] source, int position, int limit) {
    int length = Math.min(limit - position, destination.length - readLength);
    System.arraycopy(source, position, destination, readLength, length);
    readLength += length;
    return length;
  }
}
