package org.peerquery.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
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
      handlePlaintext(Unpooled.wrappedBuffer(bytes));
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
  final void handlePlaintext(ByteBuf plaintext) {
    while (isOpen() && deferredBytes == null && (header != null || plaintext.isReadable())) {
      if (header == null) {
        fillBytes(headerBytes, plaintext);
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
      fillBytes(payload, plaintext);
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
      deferredBytes.writeBytes(ByteBufUtil.getBytes(plaintext));
    }
  }

  @Override
  public final void channelActive(ChannelHandlerContext handlerContext) {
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
    if (error instanceof IOException || error instanceof DecoderException || !isAuthenticated) {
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

  /** Continues to fill {@code destination}. */
  private void fillBytes(byte[] destination, ByteBuf source) {
    int length = Math.min(source.readableBytes(), destination.length - readLength);
    source.readBytes(destination, readLength, length);
    readLength += length;
  }
}
