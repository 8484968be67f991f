package org.peerquery.storage.summary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.EnumSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.bulk.MappedWords;

/** Receives the blocks of one filter in any order. Used once, by one thread at a time. */
public abstract sealed class FilterWriter implements AutoCloseable {
  /** A smaller filter stays on the heap, since a process has only about 65,000 mappings. */
  public static final int MIN_FILE_BYTES = 64 << 10;

  private FilterWriter() {}

  static FilterWriter createHeapWriter(int wordCount) {
    return new HeapWriter(wordCount);
  }

  /**
   * Creates {@code file}, which stays only if the filter is finished. {@code trailer} ends it.
   * {@code closeListener} runs when the writer is closed.
   */
  static FilterWriter createFileWriter(
      Path file, int wordCount, ByteBuffer trailer, Runnable closeListener) throws IOException {
    return new MappedWriter(file, wordCount, trailer, closeListener);
  }

  /**
   * Returns a copy of {@code words} with the hashes of its blocks. A large one maps a file in
   * {@code directory} that has no name, and so ends with its mapping.
   */
  static FilterWords copyWords(ByteBuffer words, Path directory) throws IOException {
    int wordCount = words.remaining() / Long.BYTES;
    try (FilterWriter writer =
        words.remaining() < MIN_FILE_BYTES
            ? new HeapWriter(wordCount)
            : new MappedWriter(
                directory.resolve(UUID.randomUUID() + ".tmp"), wordCount, null, () -> {})) {
      long[] blockHashes = new FilterWords(words).getBlockHashes();
      writer.writeBytes(0, words);
      return writer.finishWords(blockHashes);
    }
  }

  abstract void writeBytes(int offset, ByteBuffer bytes) throws IOException;

  abstract FilterWords finishWords(long[] blockHashes) throws IOException;

  @Override
  public void close() throws IOException {}

  private static final class HeapWriter extends FilterWriter {
    private final ByteBuffer words;

    HeapWriter(int wordCount) {
      words = ByteBuffer.allocate(wordCount * Long.BYTES);
    }

    @Override
    void writeBytes(int offset, ByteBuffer bytes) {
      words.put(offset, bytes, bytes.position(), bytes.remaining());
    }

    @Override
    FilterWords finishWords(long[] blockHashes) {
      return new FilterWords(words, blockHashes);
    }
  }

  private static final class MappedWriter extends FilterWriter {
    private final Path file;
    private final int byteCount;
    private final @Nullable ByteBuffer trailer;
    private final Runnable closeListener;
    private final FileChannel channel;
    private boolean isFinished;

    /** Without a {@code trailer}, the file loses its name at once. */
    MappedWriter(Path file, int wordCount, @Nullable ByteBuffer trailer, Runnable closeListener)
        throws IOException {
      this.file = file;
      this.byteCount = wordCount * Long.BYTES;
      this.trailer = trailer;
      this.closeListener = closeListener;
      Set<StandardOpenOption> options =
          EnumSet.of(
              StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE);
      if (trailer == null) {
        options.add(StandardOpenOption.DELETE_ON_CLOSE);
      }
      channel = FileChannel.open(file, options);
    }

    @Override
    void writeBytes(int offset, ByteBuffer bytes) throws IOException {
      MappedWords.writeBytes(channel, offset, bytes);
    }

    @Override
    FilterWords finishWords(long[] blockHashes) throws IOException {
      while (trailer != null && trailer.hasRemaining()) {
        channel.write(trailer, MappedWords.countFileBytes(byteCount) + trailer.position());
      }
      FilterWords words =
          new FilterWords(
              channel, byteCount / Long.BYTES, trailer == null ? null : file, blockHashes);
      isFinished = true;
      return words;
    }

    @Override
    public void close() throws IOException {
      closeListener.run();
      channel.close();
      if (!isFinished) {
        Files.deleteIfExists(file);
      }
    }
  }
}
