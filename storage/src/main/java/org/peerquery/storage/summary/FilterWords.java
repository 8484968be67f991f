package org.peerquery.storage.summary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.connector.sqlite.CLibrary;
import org.peerquery.wire.Messages;

/** The immutable big-endian 64-bit words of one filter, on the heap or in a mapped file. */
public final class FilterWords {
  /** The unit of a {@link SummaryTransfer}. It is part of the protocol, as its hash is. */
  static final int BLOCK_WORDS = 256;

  static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;

  /** 64 MiB. */
  static final int MAX_WORD_COUNT = 1 << 23;

  private final ByteBuffer bytes;
  private final int wordCount;
  private final @Nullable Path file;
  private volatile long @Nullable [] blockHashes;

  /** Unsynchronized, since a lost update only evicts a file earlier or later. */
  private boolean isUsed = true;

  /** Takes ownership of {@code bytes}. {@code file} is null unless they map one that has a name. */
  FilterWords(ByteBuffer bytes, @Nullable Path file, long @Nullable [] blockHashes) {
    this.bytes = bytes;
    this.wordCount = checkWordCount(bytes.limit() / Long.BYTES);
    this.file = file;
    this.blockHashes = blockHashes;
  }

  FilterWords(ByteBuffer bytes) {
    this(bytes, null, null);
  }

  /** Maps the first {@code byteCount} bytes of a file for lookups of single words. */
  static MappedByteBuffer mapFile(FileChannel channel, long byteCount) throws IOException {
    MappedByteBuffer mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount);
    if (System.getProperty("os.name", "").equals("Linux")) {
      CLibrary.disableReadahead(mapping);
    }
    return mapping;
  }

  static int checkWordCount(int wordCount) {
    if (wordCount < 1 || wordCount > MAX_WORD_COUNT) {
      throw Messages.createError("invalid value filter length of " + wordCount + " words");
    }
    return wordCount;
  }

  void markUsed() {
    if (!isUsed) {
      isUsed = true;
    }
  }

  /** Returns whether the words are new or were marked since the previous call. */
  boolean clearUsed() {
    boolean wasUsed = isUsed;
    isUsed = false;
    return wasUsed;
  }

  long getWord(int index) {
    return bytes.getLong(index * Long.BYTES);
  }

  byte getByte(int offset) {
    return bytes.get(offset);
  }

  int getWordCount() {
    return wordCount;
  }

  int getByteCount() {
    return wordCount * Long.BYTES;
  }

  int getHeapByteCount() {
    return bytes.isDirect() ? 0 : getByteCount();
  }

  @Nullable Path findFile() {
    return file;
  }

  /** Returns a view of all bytes, with its own position. */
  ByteBuffer getBytes() {
    return bytes.slice(0, getByteCount());
  }

  ByteBuffer getBlock(int blockIndex) {
    int offset = blockIndex * BLOCK_BYTES;
    return bytes.slice(offset, Math.min(BLOCK_BYTES, getByteCount() - offset));
  }

  /** Returns an array not to be modified. The first call can read all words. */
  long[] getBlockHashes() {
    long[] hashes = blockHashes;
    if (hashes == null) {
      if (file != null && bytes instanceof MappedByteBuffer mapping) {
        mapping.load();
      }
      hashes = new long[Math.ceilDiv(wordCount, BLOCK_WORDS)];
      Arrays.setAll(hashes, blockIndex -> hashBlock(getBlock(blockIndex)));
      blockHashes = hashes;
    }
    return hashes;
  }

  static long hashBlock(ByteBuffer block) {
    long hash = 1;
    for (int offset = block.position(); offset < block.limit(); offset += Long.BYTES) {
      hash = BloomFilter.mixHash(hash ^ block.getLong(offset)) + 1;
    }
    return hash;
  }
}
