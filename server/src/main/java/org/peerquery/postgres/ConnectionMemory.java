package org.peerquery.postgres;

import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.postgres.protocol.SqlState;

/** The memory that one connection holds in messages, statements and results. Thread-safe. */
final class ConnectionMemory implements AutoCloseable {
  /** Each connection has this much, whatever the others hold. */
  private static final long GUARANTEED_BYTES = 64 << 10;

  private final AtomicLong totalBytes;
  private final long maxTotalBytes;
  private long ownBytes;
  private boolean isClosed;

  /** {@code totalBytes} counts the memory of all connections. */
  ConnectionMemory(AtomicLong totalBytes, long maxTotalBytes) {
    this.totalBytes = totalBytes;
    this.maxTotalBytes = maxTotalBytes;
  }

  synchronized void reserveBytes(long byteCount) {
    long requestedBytes = ownBytes + byteCount;
    if (requestedBytes > maxTotalBytes / 2
        || (requestedBytes > GUARANTEED_BYTES && totalBytes.get() + byteCount > maxTotalBytes)) {
      throw SqlState.INSUFFICIENT_RESOURCES.createError(
          "statements and unread results may take %d MiB, and half of that for one connection; close some, or retry later"
              .formatted(maxTotalBytes >> 20));
    }
    releaseBytes(-byteCount);
  }

  synchronized void releaseBytes(long byteCount) {
    if (!isClosed) {
      ownBytes -= byteCount;
      totalBytes.addAndGet(-byteCount);
    }
  }

  @Override
  public synchronized void close() {
    releaseBytes(ownBytes);
    isClosed = true;
  }
}
