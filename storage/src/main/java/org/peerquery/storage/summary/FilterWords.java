package org.peerquery.storage.summary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.bulk.DamagedFileException;
import org.peerquery.storage.bulk.MappedWords;
import org.peerquery.wire.Messages;

/**
 * The immutable big-endian 64-bit words of one filter, on the heap or in a mapped file. A read of a
 * damaged part of the file throws {@link DamagedFileException}.
 */
public final class FilterWords {
  /** The unit of a {@link SummaryTransfer}. It is part of the protocol, as its hash is. */
  static final int BLOCK_WORDS = 256;

  static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;

  /** 64 MiB. */
  static final int MAX_WORD_COUNT = 1 << 23;

  /** Either this or {@link #mapping} is null. */
  private final @Nullable ByteBuffer bytes;

  private final @Nullable MappedWords mapping;
  private final int wordCount;
  private final @Nullable Path file;
  private volatile long @Nullable [] blockHashes;

  /** Unsynchronized, since a lost update only evicts a file earlier or later. */
  private boolean isUsed = true;

  /** Takes ownership of {@code bytes}. */
  FilterWords(ByteBuffer bytes, long @Nullable [] blockHashes) {
    this.bytes = bytes;
    this.mapping = null;
    this.wordCount = checkWordCount(bytes.limit() / Long.BYTES);
    this.file = null;
    this.blockHashes = blockHashes;
  }

  FilterWords(ByteBuffer bytes) {
    this(bytes, null);
  }

  /** Maps the words at the start of {@code channel}. {@code file} is null if that has no name. */
  FilterWords(
      FileChannel channel, int wordCount, @Nullable Path file, long @Nullable [] blockHashes)
      throws IOException {
    this.bytes = null;
    this.wordCount = checkWordCount(wordCount);
    this.mapping = new MappedWords(channel, wordCount * Long.BYTES).disableReadahead();
    this.file = file;
    this.blockHashes = blockHashes;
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
    return bytes != null
        ? bytes.getLong(index * Long.BYTES)
        : Objects.requireNonNull(mapping).getWord(index);
  }

  boolean isDamaged() {
    return mapping != null && mapping.isDamaged();
  }

  byte getByte(int offset) {
    int shift = Byte.SIZE * (Long.BYTES - 1 - offset % Long.BYTES);
    return (byte) (getWord(offset / Long.BYTES) >>> shift);
  }

  int getWordCount() {
    return wordCount;
  }

  int getByteCount() {
    return wordCount * Long.BYTES;
  }

  int getHeapByteCount() {
    return bytes == null ? 0 : getByteCount();
  }

  @Nullable Path findFile() {
    return file;
  }

  /** Returns all bytes, with their own position. */
  ByteBuffer getBytes() {
    return getBytes(0, getByteCount());
  }

  ByteBuffer getBytes(int offset, int byteCount) {
    if (bytes != null) {
      return bytes.slice(offset, byteCount);
    }
    int skipCount = offset % Long.BYTES;
    return Objects.requireNonNull(mapping)
        .copyWords(offset / Long.BYTES, Math.ceilDiv(skipCount + byteCount, Long.BYTES))
        .slice(skipCount, byteCount);
  }

  ByteBuffer getBlock(int blockIndex) {
    int offset = blockIndex * BLOCK_BYTES;
    return getBytes(offset, Math.min(BLOCK_BYTES, getByteCount() - offset));
  }

  /** Returns null if the block is damaged. */
  @Nullable ByteBuffer findIntactBlock(int blockIndex) {
    try {
      return getBlock(blockIndex);
    } catch (DamagedFileException _) {
      return null;
    }
  }

  /** Returns an array not to be modified. The first call can read all words. */
  long[] getBlockHashes() {
    long[] hashes = blockHashes;
    if (hashes == null) {
      if (file != null && mapping != null) {
        mapping.loadPages();
      }
      hashes = new long[Math.ceilDiv(wordCount, BLOCK_WORDS)];
      for (int index = 0; index < hashes.length; index++) {
        ByteBuffer block = findIntactBlock(index);
        hashes[index] = block == null ? 0 : hashBlock(block);
      }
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
