package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * The CRC-32C of a snapshot's file, which SQLite does not check by itself. It is stored in the
 * header's user version, and computed with that field as 0.
 */
final class FileChecksum {
  private static final int USER_VERSION_OFFSET = 60;
  private static final int BUFFER_BYTES = 256 << 10;

  private FileChecksum() {}

  static void writeChecksum(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer field = ByteBuffer.allocate(Integer.BYTES).putInt(0, computeChecksum(channel));
      while (field.hasRemaining()) {
        channel.write(field, USER_VERSION_OFFSET + field.position());
      }
    }
  }

  /**
   * Returns false if {@code file} is missing, has an unreadable block or has changed. A failure to
   * open it is thrown, since that can be transient.
   */
  static boolean verifyChecksum(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      try {
        ByteBuffer field = ByteBuffer.allocate(Integer.BYTES);
        return channel.read(field, USER_VERSION_OFFSET) == Integer.BYTES
            && field.getInt(0) == computeChecksum(channel);
      } catch (ClosedByInterruptException e) {
        throw e;
      } catch (IOException unreadableBlock) {
        return false;
      }
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static int computeChecksum(FileChannel channel) throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    for (long position = 0;
        channel.read(buffer.clear(), position) > 0;
        position += buffer.limit()) {
      if (position == 0) {
        buffer.putInt(USER_VERSION_OFFSET, 0);
      }
      checksum.update(buffer.flip());
    }
    return (int) checksum.getValue();
  }
}
