package org.peerquery.mirror;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/** The bytes of a transfer. One thread reads them, and any thread may close them. */
interface TransferContent extends Closeable {
  long getByteCount() throws IOException;

  /** Returns {@link MirrorProtocol#CHUNK_BYTES} from {@code offset} on, or fewer at the end. */
  byte[] readChunk(long offset) throws IOException;

  /** An open file, which may have been unlinked. */
  record OfFile(FileChannel channel) implements TransferContent {
    @Override
    public long getByteCount() throws IOException {
      return channel.size();
    }

    @Override
    public byte[] readChunk(long offset) throws IOException {
      return Channels.newInputStream(channel.position(offset))
          .readNBytes(MirrorProtocol.CHUNK_BYTES);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
