package org.peerquery.transport;

import java.nio.ByteBuffer;

/**
 * The scratch space of all connections of an event loop. Nothing stays in it after a read or a
 * write has returned.
 */
final class TlsBuffers {
  static final int MAX_RECORD_BYTES = 18 << 10;

  /** The most bytes that one call encrypts or decrypts. */
  static final int TRANSFER_BYTES = 48 << 10;

  /** Leaves space for the records' overhead, or for the rest of a record of an earlier read. */
  static final int CAPACITY_BYTES = TRANSFER_BYTES + MAX_RECORD_BYTES;

  /** Up to this length a loop is cheaper than a bulk copy, which C1 code runs as a JVM call. */
  private static final int MAX_LOOP_BYTES = 256;

  final ByteBuffer inboundRecords = ByteBuffer.allocateDirect(2 * MAX_RECORD_BYTES);
  final ByteBuffer outboundRecords = ByteBuffer.allocateDirect(CAPACITY_BYTES);
  final ByteBuffer nativePlaintext = ByteBuffer.allocateDirect(CAPACITY_BYTES);
  private final byte[] inboundPlaintext = new byte[CAPACITY_BYTES];

  /** Returns a shared array that starts with the first {@code length} bytes of plaintext. */
  byte[] readPlaintext(int length) {
    if (length > MAX_LOOP_BYTES) {
      nativePlaintext.get(0, inboundPlaintext, 0, length);
    } else {
      for (int index = 0; index < length; index++) {
        inboundPlaintext[index] = nativePlaintext.get(index);
      }
    }
    return inboundPlaintext;
  }

  void writePlaintext(int position, byte[] bytes, int offset, int length) {
    if (length > MAX_LOOP_BYTES) {
      nativePlaintext.put(position, bytes, offset, length);
    } else {
      for (int index = 0; index < length; index++) {
        nativePlaintext.put(position + index, bytes[offset + index]);
      }
    }
  }
}
