package org.peerquery.storage.bulk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import org.peerquery.storage.connector.sqlite.CLibrary;

/**
 * Immutable 64-bit words in a mapped file. The kernel can read a page from the disk again at any
 * time, so each read verifies the checksum that follows its group of 16 words. The checksum depends
 * on the group's position, so zeroed and misplaced pages fail too. Thread-safe.
 */
public final class MappedWords {
  private static final int GROUP_WORDS = 16;

  /** Each write begins at a multiple of this offset. */
  public static final int GROUP_BYTES = GROUP_WORDS * Long.BYTES;

  private static final int STORED_GROUP_BYTES = GROUP_BYTES + Long.BYTES;

  /** The limit of one mapping. */
  public static final int MAX_BYTE_COUNT = Integer.MAX_VALUE / STORED_GROUP_BYTES * GROUP_BYTES;

  private static final int WRITE_BUFFER_BYTES = 512 * STORED_GROUP_BYTES;
  private static final long POSITION_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final MappedByteBuffer mapping;
  private volatile boolean isDamaged;

  /** Maps the file to which {@link #writeBytes} has written {@code byteCount} bytes. */
  public MappedWords(FileChannel file, int byteCount) throws IOException {
    mapping = file.map(FileChannel.MapMode.READ_ONLY, 0, countFileBytes(byteCount));
    mapping.order(ByteOrder.LITTLE_ENDIAN);
  }

  public static long countFileBytes(long byteCount) {
    return Math.ceilDiv(byteCount, GROUP_BYTES) * STORED_GROUP_BYTES;
  }

  /**
   * Writes the remaining {@code bytes} as big-endian words, and pads the last group with zeros. It
   * uses the channel, since a full disk would crash a write to a mapping.
   *
   * @param offset the count of the bytes before them, a multiple of {@link #GROUP_BYTES}
   */
  public static void writeBytes(FileChannel file, int offset, ByteBuffer bytes) throws IOException {
    ByteBuffer source = bytes.slice();
    ByteBuffer stored =
        ByteBuffer.allocate((int) Math.min(WRITE_BUFFER_BYTES, countFileBytes(source.remaining())))
            .order(ByteOrder.LITTLE_ENDIAN);
    long position = countFileBytes(offset);
    for (int group = offset / GROUP_BYTES; source.hasRemaining(); group++) {
      if (source.remaining() < GROUP_BYTES) {
        source = ByteBuffer.allocate(GROUP_BYTES).put(source).clear();
      }
      long checksum = computeSeed(group);
      for (int index = 0; index < GROUP_WORDS; index++) {
        long word = source.getLong();
        stored.putLong(word);
        checksum += word;
      }
      stored.putLong(checksum);
      if (!stored.hasRemaining() || !source.hasRemaining()) {
        stored.flip();
        while (stored.hasRemaining()) {
          position += file.write(stored, position);
        }
        stored.clear();
      }
    }
  }

  /** Suits lookups of single words. */
  public MappedWords disableReadahead() {
    if (System.getProperty("os.name", "").equals("Linux")) {
      CLibrary.disableReadahead(mapping);
    }
    return this;
  }

  /** Reads the whole file into the page cache. */
  public void loadPages() {
    mapping.load();
  }

  /** Throws {@link DamagedFileException} if the word's group is damaged. */
  public long getWord(int index) {
    return mapping.getLong(verifyGroup(index / GROUP_WORDS) + index % GROUP_WORDS * Long.BYTES);
  }

  /** Returns {@code wordCount} big-endian words, or throws {@link DamagedFileException}. */
  public ByteBuffer copyWords(int startIndex, int wordCount) {
    ByteBuffer copy = ByteBuffer.allocate(wordCount * Long.BYTES);
    int groupOffset = verifyGroup(startIndex / GROUP_WORDS);
    for (int index = startIndex; copy.hasRemaining(); index++) {
      if (index % GROUP_WORDS == 0) {
        groupOffset = verifyGroup(index / GROUP_WORDS);
      }
      copy.putLong(mapping.getLong(groupOffset + index % GROUP_WORDS * Long.BYTES));
    }
    return copy.flip();
  }

  /** Returns whether a read has failed. */
  public boolean isDamaged() {
    return isDamaged;
  }

  /** Returns the offset of {@code group} in the file. */
  private int verifyGroup(int group) {
    int offset = group * STORED_GROUP_BYTES;
    long checksum = computeSeed(group);
    for (int index = 0; index < GROUP_WORDS; index++) {
      checksum += mapping.getLong(offset + index * Long.BYTES);
    }
    if (checksum != mapping.getLong(offset + GROUP_BYTES)) {
      isDamaged = true;
      throw new DamagedFileException(offset);
    }
    return offset;
  }

  private static long computeSeed(int group) {
    return (group + 1L) * POSITION_MULTIPLIER;
  }
}
