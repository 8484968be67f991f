package org.peerquery.registry.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.wire.Checksums;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The framing of the registry's files: a magic number and a format version, then records. A record
 * is its length, the CRC-32C of that length, the CRC-32C of its payload, and the payload, which is
 * a Protocol Buffers message from format version 2 on.
 *
 * @param records the payloads before the first record that is incomplete or fails a checksum
 * @param damaged whether that record had been synced, so that no interrupted append explains it
 */
public record RecordFile(List<byte[]> records, boolean damaged, int formatVersion) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordFile.class);
  private static final int MAGIC = 0x50515247;
  private static final int FORMAT_VERSION = 2;
  private static final int FILE_HEADER_BYTES = 2 * Integer.BYTES;
  private static final int RECORD_HEADER_BYTES = 3 * Integer.BYTES;

  /**
   * Returns the payload of a sync marker, which says that all before it had been synced when it was
   * written. A power loss can keep any pages of the later records.
   */
  public static byte[] createSyncMarker() {
    return new byte[0];
  }

  /** Returns the intact records of {@code file}, which are none if it does not exist. */
  public static List<byte[]> readRecords(Path file) throws IOException {
    return Files.exists(file) ? readReplicatedFile(file).records() : List.of();
  }

  /**
   * Reads a file whose content other members can supply again. No checksum covers the format
   * version, so an unknown one counts as damage.
   */
  public static RecordFile readReplicatedFile(Path file) throws IOException {
    try {
      return decodeFile(Files.readAllBytes(file), file.toString());
    } catch (PeerQueryException unknownFormat) {
      LOGGER.warn(
          "treating a file as damaged, unless a later release wrote it: {}",
          unknownFormat.getMessage());
      return new RecordFile(List.of(), true, FORMAT_VERSION);
    }
  }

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
        return new RecordFile(
            payloads, wasSynced(content, file.position(), formatVersion), formatVersion);
      }
      if (length > file.remaining()) {
        break;
      }
      byte[] payload = new byte[length];
      file.get(payload);
      if (payloadChecksum != Checksums.computeChecksum(payload)) {
        return new RecordFile(
            payloads, wasSynced(content, file.position(), formatVersion), formatVersion);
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

  /**
   * Searches the rest of {@code content} for a sync marker, or in format 1, which has none, for any
   * data.
   */
  private static boolean wasSynced(byte[] content, int startOffset, int formatVersion) {
    byte[] marker = encodeRecord(createSyncMarker());

    return IntStream.range(startOffset, content.length)
        .anyMatch(
            offset ->
                formatVersion == 1
                    ? content[offset] != 0
                    : Arrays.equals(
                        content,
                        offset,
                        Math.min(content.length, offset + marker.length),
                        marker,
                        0,
                        marker.length));
  }

  private static int computeLengthChecksum(int length) {
    return Checksums.computeChecksum(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
  }
}
