package org.peerquery.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Carries a connection's data through an {@link SSLEngine} and Netty's channel: during the
 * handshake, and afterwards unless a {@link DirectTlsSocket} takes over. Confined to the event
 * loop.
 */
final class EngineTlsSocket {
  private final TlsChannelHandler handler;
  private final TlsBuffers buffers;
  private final Channel channel;
  private final SSLEngine engine;
  private byte @Nullable [] partialRecord;
  private boolean isHandshakeFinished;

  EngineTlsSocket(
      TlsChannelHandler handler, TlsBuffers buffers, Channel channel, SSLEngine engine) {
    this.handler = handler;
    this.buffers = buffers;
    this.channel = channel;
    this.engine = engine;
  }

  SSLEngine getEngine() {
    return engine;
  }

  /** Returns the start of a record that the last read left, and forgets it. */
  byte @Nullable [] takePartialRecord() {
    byte[] bytes = partialRecord;
    partialRecord = null;
    return bytes;
  }

  void startHandshake() throws IOException {
    if (engine.getUseClientMode()) {
      engine.beginHandshake();
      advanceHandshake(HandshakeStatus.NEED_WRAP);
    }
  }

  /** Decrypts {@code bytes}, which continue the part of a record that the last read left. */
  void readRecords(ByteBuf bytes) throws IOException {
    while (bytes.isReadable() && handler.isOpen()) {
      ByteBuffer records = buffers.inboundRecords.clear();
      if (partialRecord != null) {
        records.put(partialRecord);
        partialRecord = null;
      }
      if (!records.hasRemaining()) {
        throw new SSLException("a TLS record exceeds " + records.capacity() + " bytes");
      }
      bytes.readBytes(
          records.limit(Math.min(records.capacity(), records.position() + bytes.readableBytes())));
      decryptRecords(records.flip());
    }
  }

  private void decryptRecords(ByteBuffer records) throws IOException {
    for (boolean hasProgress = true; hasProgress && handler.isOpen(); ) {
      SSLEngineResult result = checkResult(engine.unwrap(records, buffers.nativePlaintext.clear()));
      byte[] plaintext = buffers.readPlaintext(result.bytesProduced());
      hasProgress =
          advanceHandshake(result.getHandshakeStatus())
              || (result.bytesConsumed() > 0 && records.hasRemaining());
      if (result.bytesProduced() > 0) {
        handler.handlePlaintext(plaintext, result.bytesProduced());
      }
    }
    if (records.hasRemaining() && handler.isOpen()) {
      partialRecord = new byte[records.remaining()];
      records.get(partialRecord);
    }
  }

  /** Encrypts and sends the first {@code length} bytes of the native plaintext buffer. */
  void sendPlaintext(int length) throws IOException {
    ByteBuffer plaintext = buffers.nativePlaintext.slice(0, length);
    ByteBuffer records = buffers.outboundRecords.clear();
    while (plaintext.hasRemaining()) {
      wrapRecord(plaintext, records);
    }
    sendRecords(records);
  }

  private static SSLEngineResult checkResult(SSLEngineResult result) throws SSLException {
    SSLEngineResult.Status status = result.getStatus();
    if (status == SSLEngineResult.Status.CLOSED
        || status == SSLEngineResult.Status.BUFFER_OVERFLOW) {
      throw new SSLException("the TLS engine reported " + status);
    }
    return result;
  }

  /** Runs the engine's tasks and sends its own messages. Returns whether there were any. */
  private boolean advanceHandshake(HandshakeStatus initialStatus) throws IOException {
    if (initialStatus == HandshakeStatus.NOT_HANDSHAKING
        || initialStatus == HandshakeStatus.NEED_UNWRAP) {
      return false;
    }
    ByteBuffer records = buffers.outboundRecords.clear();
    HandshakeStatus status = initialStatus;
    while (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) {
      for (Runnable task = engine.getDelegatedTask();
          task != null;
          task = engine.getDelegatedTask()) {
        task.run();
      }
      status = wrapRecord(buffers.nativePlaintext.slice(0, 0), records);
    }
    sendRecords(records);
    if (status == HandshakeStatus.FINISHED && !isHandshakeFinished) {
      isHandshakeFinished = true;
      handler.finishHandshake((X509Certificate) engine.getSession().getPeerCertificates()[0]);
    }
    return true;
  }

  private HandshakeStatus wrapRecord(ByteBuffer plaintext, ByteBuffer records) throws IOException {
    if (records.remaining() < TlsBuffers.MAX_RECORD_BYTES) {
      sendRecords(records);
    }
    SSLEngineResult result = checkResult(engine.wrap(plaintext, records));
    if (plaintext.hasRemaining() && result.bytesProduced() == 0) {
      throw new SSLException("the TLS engine accepts no data");
    }
    return result.getHandshakeStatus();
  }

  /** Sends the bytes before the position of {@code records}, and clears it. */
  private void sendRecords(ByteBuffer records) throws IOException {
    int length = records.position();
    if (length > 0) {
      handler.recordPendingWrite();
      var _ =
          channel
              .writeAndFlush(channel.alloc().ioBuffer(length).writeBytes(records.flip()))
              .addListener(_ -> handler.handleWriteCompletion());
    }
    records.clear();
  }
}
