package org.peerquery.importer.xml;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Reports the number of bytes that a parser has read in blocks. */
public final class ProgressStream extends FilterInputStream {
  private final LongConsumer progress;
  private long byteCount;

  public ProgressStream(InputStream input, LongConsumer progress) {
    super(input);
    this.progress = progress;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    byteCount += Math.max(count, 0);
    progress.accept(byteCount);
    return count;
  }
}
