package org.peerquery.mirror;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.storage.snapshot.Snapshot;
import org.slf4j.LoggerFactory;

/**
 * All rows of a snapshot for one reader, which a thread writes to a pipe as they are requested. It
 * takes no disk space, so a mirror whose disk is full can still return its copy.
 */
final class StreamedRows implements TransferContent {
  /** A reader requests or repeats only the chunks of its window. */
  private static final long WINDOW_BYTES =
      (long) TransferWindow.MAX_SIZE * MirrorProtocol.CHUNK_BYTES;

  private final Pipe.SourceChannel source;
  private final ByteCounter counter = new ByteCounter();
  private final Map<Long, byte[]> recentChunksByOffset = new HashMap<>();
  private long nextOffset;

  /** Reads {@code snapshot} once to count the bytes, unless {@code earlier} has its rows. */
  StreamedRows(Snapshot snapshot, @Nullable TransferContent earlier) throws IOException {
    Pipe pipe = Pipe.open();
    source = pipe.source();
    boolean isCounted = false;
    try {
      // The writer opens the file first, since a publish can delete it during the count.
      Thread.ofPlatform().name("mirror-stream").daemon().start(() -> writeRows(snapshot, pipe));
      if (earlier == null) {
        snapshot.writeRows(counter);
      } else {
        counter.byteCount = earlier.getByteCount();
      }
      isCounted = true;
    } finally {
      if (!isCounted) {
        source.close();
        pipe.sink().close();
      }
    }
  }

  @Override
  public long getByteCount() {
    return counter.byteCount;
  }

  @Override
  public byte[] readChunk(long offset) throws IOException {
    while (nextOffset <= offset && offset - nextOffset < WINDOW_BYTES) {
      recentChunksByOffset.put(
          nextOffset, Channels.newInputStream(source).readNBytes(MirrorProtocol.CHUNK_BYTES));
      recentChunksByOffset.remove(nextOffset - WINDOW_BYTES);
      nextOffset += MirrorProtocol.CHUNK_BYTES;
    }
    byte[] chunk = recentChunksByOffset.get(offset);
    if (chunk == null) {
      throw new IOException("the offset " + offset + " is no chunk of the transfer's window");
    }
    return chunk;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  private static void writeRows(Snapshot snapshot, Pipe pipe) {
    try {
      snapshot.writeRows(Channels.newOutputStream(pipe.sink()));
    } catch (IOException e) {
      if (pipe.source().isOpen()) {
        LoggerFactory.getLogger(StreamedRows.class)
            .warn("Sending a snapshot failed: {}", e.toString());
      }
    }
  }

  private static final class ByteCounter extends OutputStream {
    long byteCount;

    @Override
    public void write(int value) {
      byteCount++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      byteCount += length;
    }
  }
}
