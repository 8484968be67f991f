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

  void recordSent(Frame frame) {
    framesSent++;
    bytesSent += frame.getSize();
  }

  void recordReceived(Frame frame) {
    framesReceived++;
    bytesReceived += frame.getSize();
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
