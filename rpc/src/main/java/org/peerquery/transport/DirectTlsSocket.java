package org.peerquery.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.SSL;
import java.io.IOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Carries an established connection's data with direct calls to epoll, the socket and BoringSSL.
 * Confined to the event loop.
 *
 * <p>On cold CPU caches each distinct method costs about a microsecond, and Netty's channel and
 * {@code SSLEngine} run dozens for a message; journal/transport.md has the measurements. The
 * channel still owns the descriptor and the engine the native session, but neither may read or
 * write again.
 */
final class DirectTlsSocket implements EpollIoHandle {
  private static final int MAX_READS_PER_EVENT = 16;

  /** Holds the alert that BoringSSL may write while it reads. */
  private static final int ALERT_BUFFER_BYTES = 256;

  private final TlsChannelHandler handler;
  private final TlsBuffers buffers;
  private final FileDescriptor socket;
  private final long session;
  private final long bio;
  private final long recordsAddress;
  private final long plaintextAddress;
  private final IoRegistration registration;

  /** The encrypted bytes that wait for space in the socket. */
  private byte @Nullable [] unsentRecords;

  private boolean isReading;

  /** {@code channel} must be open and deregistered, and the handshake must have finished. */
  DirectTlsSocket(
      TlsChannelHandler handler,
      TlsBuffers buffers,
      EpollSocketChannel channel,
      ReferenceCountedOpenSslEngine engine) {
    this.handler = handler;
    this.buffers = buffers;
    this.socket = channel.fd();
    this.session = engine.sslPointer();
    // This frees the engine's own BIO. The session frees the new one.
    this.bio = SSL.bioNewByteBuffer(session, ALERT_BUFFER_BYTES);
    this.recordsAddress = Buffer.memoryAddress(buffers.outboundRecords.clear());
    this.plaintextAddress = Buffer.memoryAddress(buffers.nativePlaintext.clear());
    this.registration =
        ((IoEventLoop) channel.eventLoop()).register(this).syncUninterruptibly().getNow();
    var _ = channel.closeFuture().addListener(_ -> registration.cancel());
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void close() {
    handler.closeChannel();
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    try {
      if (unsentRecords != null) {
        sendUnsentRecords(unsentRecords);
        if (((EpollIoEvent) event).ops().value() == Native.EPOLLOUT) {
          return;
        }
      }
      readRecords();
    } catch (IOException | RuntimeException | Error e) {
      handler.reportFailure(e);
    }
  }

  /** The end of the stream is read even while {@code isEnabled} is false. */
  void setReading(boolean isEnabled) {
    isReading = isEnabled;
    updateInterest();
  }

  /** Decrypts the start of a record, which the engine had received. */
  void acceptPartialRecord(byte[] bytes) throws SSLException {
    buffers.outboundRecords.clear().put(bytes);
    decryptRecords(bytes.length);
  }

  /**
   * Encrypts and sends the first {@code length} bytes of the native plaintext buffer. Returns false
   * if the socket is full; {@link TlsChannelHandler#handleWriteCompletion} then follows.
   */
  boolean sendPlaintext(int length) throws IOException {
    // A closed channel may have freed the session.
    if (!socket.isOpen()) {
      return true;
    }
    SSL.bioSetByteBuffer(bio, recordsAddress, TlsBuffers.CAPACITY_BYTES, true);
    for (int offset = 0; offset < length; ) {
      int writtenLength = SSL.writeToSSL(session, plaintextAddress + offset, length - offset);
      if (writtenLength <= 0) {
        throw createError("write", writtenLength);
      }
      offset += writtenLength;
    }
    return sendRecords(TlsBuffers.CAPACITY_BYTES - SSL.bioLengthByteBuffer(bio));
  }

  private void readRecords() throws IOException {
    for (int readCount = 0; readCount < MAX_READS_PER_EVENT && socket.isOpen(); readCount++) {
      int length = socket.readAddress(recordsAddress, 0, TlsBuffers.TRANSFER_BYTES);
      if (length < 0) {
        close();
      } else if (length > 0) {
        handler.deliverPlaintext(decryptRecords(length));
      }
      if (length < TlsBuffers.TRANSFER_BYTES || !isReading) {
        return;
      }
    }
  }

  /** Returns the length of the plaintext. BoringSSL keeps an incomplete record. */
  private int decryptRecords(int length) throws SSLException {
    SSL.bioSetByteBuffer(bio, recordsAddress, length, false);
    int plaintextLength = 0;
    do {
      int readLength =
          SSL.readFromSSL(
              session,
              plaintextAddress + plaintextLength,
              TlsBuffers.CAPACITY_BYTES - plaintextLength);
      if (readLength <= 0) {
        if (SSL.getError(session, readLength) == SSL.SSL_ERROR_WANT_READ) {
          break;
        }
        throw createError("read", readLength);
      }
      plaintextLength += readLength;
    } while (SSL.bioLengthByteBuffer(bio) > 0);
    return plaintextLength;
  }

  private boolean sendRecords(int length) throws IOException {
    int sentLength = socket.writeAddress(recordsAddress, 0, length);
    if (sentLength < length) {
      unsentRecords = new byte[length - sentLength];
      buffers.outboundRecords.clear().get(sentLength, unsentRecords);
      updateInterest();
    }
    return sentLength == length;
  }

  private void sendUnsentRecords(byte[] records) throws IOException {
    unsentRecords = null;
    buffers.outboundRecords.clear().put(records);
    if (sendRecords(records.length)) {
      updateInterest();
      handler.handleWriteCompletion();
    }
  }

  private void updateInterest() {
    registration.submit(
        EpollIoOps.valueOf(
            Native.EPOLLRDHUP
                | (isReading ? Native.EPOLLIN : 0)
                | (unsentRecords != null ? Native.EPOLLOUT : 0)));
  }

  /** Also empties the thread's error queue, which all sessions share. */
  private SSLException createError(String operation, int returnValue) {
    String message =
        "the TLS "
            + operation
            + " failed with code "
            + SSL.getError(session, returnValue)
            + ": "
            + SSL.getLastError();
    SSL.clearError();
    return new SSLException(message);
  }
}
