package org.peerquery.storage.bulk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An unlinked temporary file that is appended to, and read in ranges. It is created once its
 * content exceeds a buffer. Used by one thread.
 */
public final class SpillFile implements AutoCloseable {
  public static final String SUFFIX = ".tmp";
  private static final int BUFFER_BYTES = 128 << 10;

  private final Path directory;
  private final ByteArrayBuilder buffer = new ByteArrayBuilder();
  private @Nullable FileChannel channel;
  private long writtenBytes;

  public SpillFile(Path directory) {
    this.directory = directory;
  }

  public long getSize() {
    return writtenBytes + buffer.size;
  }

  /** {@code value} must be from 0 to 2^56 - 1. */
  public void writeVarint(long value) throws IOException {
    buffer.appendVarint(value);
    if (buffer.size >= BUFFER_BYTES) {
      flushBuffer();
    }
  }

  public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
    if (buffer.size + length < BUFFER_BYTES) {
      buffer.appendBytes(bytes, offset, length);
    } else {
      flushBuffer();
      writeToChannel(bytes, offset, length);
    }
  }

  /** Reads from offset {@code start} up to {@code end}. Nothing may be written afterwards. */
  public Reader openReader(long start, long end, int bufferBytes) throws IOException {
    if (channel != null) {
      flushBuffer();
    }
    return new Reader(start, end, (int) Math.min(bufferBytes, end - start));
  }

  public Reader openReader() throws IOException {
    return openReader(0, getSize(), BUFFER_BYTES);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void flushBuffer() throws IOException {
    writeToChannel(buffer.bytes, 0, buffer.size);
    buffer.clear();
  }

  /** Writes in pieces, since the JDK copies each to a direct buffer that it keeps. */
  private void writeToChannel(byte[] bytes, int offset, int length) throws IOException {
    if (channel == null) {
      channel =
          FileChannel.open(
              Files.createTempFile(directory, "", SUFFIX),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    for (int count = 0; count < length; ) {
      count +=
          channel.write(
              ByteBuffer.wrap(bytes, offset + count, Math.min(length - count, BUFFER_BYTES)));
    }
    writtenBytes += length;
  }

  /** Reads one range of the file in order. */
  public final class Reader {
    private final long end;
    private final byte[] bytes;
    private long fileOffset;
    private int position;
    private int limit;

    private Reader(long start, long end, int bufferBytes) {
      this.end = end;
      fileOffset = start;
      bytes = new byte[bufferBytes];
    }

    public boolean hasRemaining() {
      return position < limit || fileOffset < end;
    }

    public long readVarint() throws IOException {
      for (long value = 0; ; ) {
        if (position == limit) {
          fillBuffer();
        }
        byte next = bytes[position++];
        value = value << 7 | (next & 0x7F);
        if (next >= 0) {
          return value;
        }
      }
    }

    public void readBytes(byte[] target, int length) throws IOException {
      for (int offset = 0; offset < length; ) {
        if (position == limit) {
          fillBuffer();
        }
        int count = Math.min(length - offset, limit - position);
        System.arraycopy(bytes, position, target, offset, count);
        position += count;
        offset += count;
      }
    }

    private void fillBuffer() throws IOException {
      position = 0;
      limit = (int) Math.min(bytes.length, end - fileOffset);
      if (writtenBytes == 0) {
        System.arraycopy(buffer.bytes, (int) fileOffset, bytes, 0, limit);
      } else {
        limit = Objects.requireNonNull(channel).read(ByteBuffer.wrap(bytes, 0, limit), fileOffset);
      }
      if (limit <= 0) {
        throw new EOFException("a temporary file ends at offset " + fileOffset);
      }
      fileOffset += limit;
    }
  }
}
