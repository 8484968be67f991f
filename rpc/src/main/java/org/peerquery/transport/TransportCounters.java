package org.peerquery.transport;

/** Totals since the process started, except {@code openConnections}. Bytes exclude TLS overhead. */
public record TransportCounters(
    long framesSent,
    long framesReceived,
    long bytesSent,
    long bytesReceived,
    long openConnections,
    long handshakes,
    long suspicions) {}
