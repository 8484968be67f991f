package org.peerquery.registry.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.wire.Checksums;

/**
 * The framing of the registry's files: a magic number and a format version, then records. A record
 * is its length, the CRC-32C of that length, the CRC-32C of its payload, and the payload, which is
 * a Protocol Buffers message from format version 2 on.
 *
 * @param records the payloads before the first record that is incomplete or fails a checksum
 * @param damaged whether data follows that record, which an interrupted append does not explain
 */
public record RecordFile(List<byte[]> records, boolean damaged, int formatVersion) {
  private static final int MAGIC = 0x50515247;
  private static final int FORMAT_VERSION = 2;
  private static final int FILE_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int RECORD_HEADER_BYTES = 3 * Integer.BYTES;

  /** Returns the length of a file that holds {@code payloads}. */
  public static int countBytes(List<byte[]> payloads) {
    return FILE_HEADER_BYTES
        + payloads.stream().mapToInt(payload -> RECORD_HEADER_BYTES + payload.length).sum();
  }

  public static byte[] encodeFile(List<byte[]> payloads) {
    ByteBuffer file = ByteBuffer.allocate(countBytes(payloads));
    file.putInt(MAGIC).putInt(FORMAT_VERSION);
    payloads.forEach(payload -> putRecord(file, payload));
    return file.array();
  }

  public static byte[] encodeRecord(byte[] payload) {
    ByteBuffer record = ByteBuffer.allocate(RECORD_HEADER_BYTES + payload.length);
    putRecord(record, payload);
    return record.array();
  }

  /** Decodes {@code content}. The error for an unknown format version names {@code origin}. */
  public static RecordFile decodeFile(byte[] content, String origin) {
    ByteBuffer file = ByteBuffer.wrap(content);
    if (content.length < FILE_HEADER_BYTES || file.getInt() != MAGIC) {
      return new RecordFile(List.of(), true, FORMAT_VERSION);
    }
    int formatVersion = file.getInt();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          origin
              + " has format version "
              + formatVersion
              + ", but this program reads 1 to "
              + FORMAT_VERSION
              + "; run the release that wrote it");
    }
    List<byte[]> payloads = new ArrayList<>();
    while (file.remaining() >= RECORD_HEADER_BYTES) {
      int length = file.getInt();
      int lengthChecksum = file.getInt();
      int payloadChecksum = file.getInt();
      if (length < 0 || lengthChecksum != computeLengthChecksum(length)) {
        return new RecordFile(payloads, hasNonZeroByte(file), formatVersion);
      }
      if (length > file.remaining()) {
        break;
      }
      byte[] payload = new byte[length];
      file.get(payload);
      if (payloadChecksum != Checksums.computeChecksum(payload)) {
        return new RecordFile(payloads, hasNonZeroByte(file), formatVersion);
      }
      payloads.add(payload);
    }
    return new RecordFile(payloads, false, formatVersion);
  }

  /** Returns whether records of this release may be appended to the file. */
  public boolean hasCurrentFormat() {
    return formatVersion == FORMAT_VERSION;
  }

  private static void putRecord(ByteBuffer buffer, byte[] payload) {
    buffer
        .putInt(payload.length)
        .putInt(computeLengthChecksum(payload.length))
        .putInt(Checksums.computeChecksum(payload))
        .put(payload);
  }

  private static boolean hasNonZeroByte(ByteBuffer buffer) {
    while (buffer.hasRemaining()) {
      if (buffer.get() != 0) {
        return true;
      }
    }
    return false;
  }

  private static int computeLengthChecksum(int length) {
    return Checksums.computeChecksum(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
  }
}
