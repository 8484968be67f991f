package org.peerquery.mirror;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import org.peerquery.wire.Messages;

/**
 * The reply to a {@code ChunkRequest} of mirror.proto.
 *
 * @param serviceNanos the time from the request's arrival to its reply, or 0 if it is unknown
 */
record ChunkReply(ByteString content, long serviceNanos) {
  /** {@code startNanos} is the {@link System#nanoTime} of the request's arrival. */
  static byte[] encodeReply(byte[] content, long startNanos) throws IOException {
    ByteArrayOutputStream reply = new ByteArrayOutputStream(content.length / 2);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(reply, deflater, 8_192)) {
      output.write(content);
    }
    new DataOutputStream(reply).writeLong(System.nanoTime() - startNanos);
    return reply.toByteArray();
  }

  /** Throws {@code MALFORMED_MESSAGE} unless the content has {@code expectedLength} bytes. */
  static ChunkReply decodeReply(ByteString reply, int expectedLength) {
    ByteBuffer input = reply.asReadOnlyByteBuffer();
    byte[] content = new byte[expectedLength + 1];
    try (Inflater inflater = new Inflater()) {
      inflater.setInput(input);
      int length = inflater.inflate(content);
      if (length != expectedLength || !inflater.finished()) {
        throw Messages.createError("a chunk has " + length + " bytes, expected " + expectedLength);
      }
    } catch (DataFormatException e) {
      throw Messages.createError("a chunk is damaged: " + e.getMessage());
    }
    return new ChunkReply(
        Messages.wrapBytes(content).substring(0, expectedLength),
        input.remaining() >= Long.BYTES ? input.getLong() : 0);
  }
}
