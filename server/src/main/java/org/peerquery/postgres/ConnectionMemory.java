package org.peerquery.postgres;

import org.peerquery.coordinate.admission.ClientQuota;
import org.peerquery.postgres.protocol.SqlState;

/** The memory that one connection holds in messages, statements and results. Thread-safe. */
final class ConnectionMemory implements AutoCloseable {
  /** Each connection has this much, whatever the others hold. */
  private static final long GUARANTEED_BYTES = 64 << 10;

  private final ClientQuota quota;
  private long clientId;
  private long ownBytes;
  private boolean isClosed;

  /** {@code quota} counts the memory of all connections. */
  ConnectionMemory(ClientQuota quota) {
    this.quota = quota;
  }

  /** Moves the connection's memory to the share of the client that has signed in. */
  synchronized void setClientId(long signedInId) {
    long byteCount = ownBytes;
    releaseBytes(byteCount);
    clientId = signedInId;
    releaseBytes(-byteCount);
  }

  synchronized void reserveBytes(long byteCount) {
    if (isClosed) {
      return;
    }
    long requestedBytes = ownBytes + byteCount;
    if (requestedBytes <= Math.min(GUARANTEED_BYTES, quota.getCapacity() / 2)) {
      quota.forceReserve(clientId, byteCount);
    } else if (requestedBytes > quota.getCapacity() / 2 || !quota.tryReserve(clientId, byteCount)) {
      throw SqlState.INSUFFICIENT_RESOURCES.createError(
          "statements and unread results may take %d MiB, of which one token gets three quarters and one connection half; close some, or retry later"
              .formatted(quota.getCapacity() >> 20));
    }
    ownBytes = requestedBytes;
  }

  synchronized void releaseBytes(long byteCount) {
    if (!isClosed) {
      ownBytes -= byteCount;
      quota.releaseAmount(clientId, byteCount);
    }
  }

  @Override
  public synchronized void close() {
    releaseBytes(ownBytes);
    isClosed = true;
  }
}
