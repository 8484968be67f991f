package org.peerquery;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/**
 * Allocates loopback ports that no other test JVM uses, even while a test's server is down. Each
 * JVM reserves a block by listening on its first port. The blocks lie below the ephemeral range.
 */
public final class TestPorts {
  private static final int FIRST_PORT = 22_000;
  private static final int END_PORT = 32_768;
  private static final int BLOCK_SIZE = 400;
  private static final ServerSocket RESERVATION = reserveBlock();

  private static int nextOffset = 1;

  private TestPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static synchronized int allocatePorts(int portCount) {
    for (int attempt = 0; attempt < BLOCK_SIZE && portCount < BLOCK_SIZE; attempt++) {
      if (nextOffset + portCount > BLOCK_SIZE) {
        nextOffset = 1;
      }
      int firstPort = RESERVATION.getLocalPort() + nextOffset;
      nextOffset += portCount;
      if (IntStream.range(firstPort, firstPort + portCount).allMatch(TestPorts::isFree)) {
        return firstPort;
      }
    }
    throw new IllegalStateException(
        "no "
            + portCount
            + " consecutive free ports in the block at "
            + RESERVATION.getLocalPort());
  }

  private static ServerSocket reserveBlock() {
    for (int port = FIRST_PORT; ; port += BLOCK_SIZE) {
      try {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
      } catch (IOException exception) {
        if (port + 2 * BLOCK_SIZE > END_PORT) {
          throw new IllegalStateException("no free block of ports from " + FIRST_PORT, exception);
        }
      }
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException exception) {
      return false;
    }
  }
}
