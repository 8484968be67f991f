package org.peerquery.transport;

/** The transport's counters. Only the event loop writes them, and any thread may read them. */
@SuppressWarnings("NonAtomicVolatileUpdate") // There is a single writer.
final class TrafficMeter {
  private volatile long framesSent;
  private volatile long framesReceived;
  private volatile long bytesSent;
  private volatile long bytesReceived;
  private volatile long openConnections;
  private volatile long handshakes;
  private volatile long suspicions;

  void recordSentFrame() {
    framesSent++;
  }

  void addSentBytes(int byteCount) {
    bytesSent += byteCount;
  }

  void recordReceivedFrame() {
    framesReceived++;
  }

  void addReceivedBytes(int byteCount) {
    bytesReceived += byteCount;
  }

  void recordHandshake() {
    handshakes++;
    openConnections++;
  }

  void recordClose() {
    openConnections--;
  }

  void recordSuspicion() {
    suspicions++;
  }

  TransportCounters getCounters() {
    return new TransportCounters(
        framesSent,
        framesReceived,
        bytesSent,
        bytesReceived,
        openConnections,
        handshakes,
        suspicions);
  }
}
