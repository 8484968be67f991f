package org.peerquery.coordinate;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A part of a response body that is compressed at most once, however many responses include it.
 * Thread-safe.
 *
 * <p>A fresh deflater that ends with a sync flush emits whole bytes and refers to nothing outside
 * its input. Such outputs concatenate into one valid stream, which needs only a new checksum.
 */
final class Segment {
  /** The magic number, the deflate method, no flags, no time and an unknown system. */
  private static final byte[] GZIP_HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};

  private static final byte[] EMPTY_FINAL_BLOCK = {3, 0};

  private final byte[] plain;
  private volatile byte @Nullable [] deflated;

  /** Takes ownership of {@code plain}. */
  Segment(byte[] plain) {
    this.plain = plain;
  }

  static Segment ofText(String text) {
    return new Segment(text.getBytes(StandardCharsets.UTF_8));
  }

  static byte[] joinSegments(List<Segment> segments, boolean gzip) {
    List<byte[]> parts = new ArrayList<>();
    segments.forEach(segment -> parts.add(gzip ? segment.getDeflated() : segment.plain));
    if (gzip) {
      CRC32 checksum = new CRC32();
      int plainLength = 0;
      for (Segment segment : segments) {
        checksum.update(segment.plain);
        plainLength += segment.plain.length;
      }
      parts.addFirst(GZIP_HEADER);
      parts.add(EMPTY_FINAL_BLOCK);
      parts.add(
          ByteBuffer.allocate(2 * Integer.BYTES)
              .order(ByteOrder.LITTLE_ENDIAN)
              .putInt((int) checksum.getValue())
              .putInt(plainLength)
              .array());
    }
    ByteBuffer body = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(body::put);
    return body.array();
  }

  boolean isEmpty() {
    return plain.length == 0;
  }

  private byte[] getDeflated() {
    byte[] result = deflated;
    if (result == null) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
          DeflaterOutputStream stream = new DeflaterOutputStream(bytes, deflater, 4096, true)) {
        stream.write(plain);
        stream.flush();
        // Closing the stream appends a final block, so the bytes are taken before.
        result = bytes.toByteArray();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      deflated = result;
    }
    return result;
  }
}
