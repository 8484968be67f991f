package org.peerquery;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Allocates loopback ports that no other test JVM uses, even while a test's server is down. A JVM
 * holds a block of ports until it exits, by listening on the block's lock port. All blocks lie
 * below the ephemeral range.
 */
public final class TestPorts {
  private static final int BLOCK_COUNT = 100;
  private static final int BLOCK_SIZE = 100;
  private static final int FIRST_LOCK_PORT = 22_000;
  private static final int FIRST_PORT = FIRST_LOCK_PORT + BLOCK_COUNT;
  private static final List<ServerSocket> LOCKS = new ArrayList<>();

  private static int nextPort;
  private static int endPort;

  private TestPorts() {}

  /** Returns the first of {@code portCount} consecutive free ports. */
  public static synchronized int allocatePorts(int portCount) {
    while (true) {
      if (nextPort + portCount > endPort) {
        reserveBlocks(Math.ceilDiv(portCount, BLOCK_SIZE));
      }
      int firstPort = nextPort;
      nextPort += portCount;
      if (IntStream.range(firstPort, nextPort).allMatch(TestPorts::isFree)) {
        return firstPort;
      }
    }
  }

  private static void reserveBlocks(int blockCount) {
    List<ServerSocket> locks = new ArrayList<>();
    for (int block = 0; block < BLOCK_COUNT; block++) {
      try {
        locks.add(openListener(FIRST_LOCK_PORT + block));
      } catch (IOException blockInUse) {
        locks.forEach(TestPorts::releaseLock);
        locks.clear();
      }
      if (locks.size() == blockCount) {
        LOCKS.addAll(locks);
        endPort = FIRST_PORT + (block + 1) * BLOCK_SIZE;
        nextPort = endPort - blockCount * BLOCK_SIZE;
        return;
      }
    }
    throw new IllegalStateException(
        "no " + blockCount + " consecutive free blocks of ports from " + FIRST_PORT);
  }

  private static void releaseLock(ServerSocket lock) {
    try {
      lock.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static boolean isFree(int port) {
    try (var _ = openListener(port)) {
      return true;
    } catch (IOException portInUse) {
      return false;
    }
  }

  private static ServerSocket openListener(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
