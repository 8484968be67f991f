package org.peerquery.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.server.PeerSettings;

/** Finds consecutive free loopback ports, below the range from which kernels pick source ports. */
public final class PortRange {
  private static final int FIRST_PORT = 7000;
  private static final int PORT_COUNT = 3000;
  private static final int ATTEMPT_COUNT = 50;

  private PortRange() {}

  /** Starts at a random port, so that clusters that start at the same time rarely collide. */
  public static int findFreeRange(int length) {
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      int basePort =
          FIRST_PORT + ThreadLocalRandom.current().nextInt(Math.max(1, PORT_COUNT - length));
      if (findUsedPort(basePort, length).isEmpty()) {
        return basePort;
      }
    }
    throw new PeerQueryException(
        ErrorCode.INVALID_CONFIGURATION,
        "found no " + length + " consecutive free ports from " + FIRST_PORT + "; pass --base-port");
  }

  static Optional<Integer> findUsedPort(int basePort, int length) {
    return IntStream.range(basePort, basePort + length)
        .filter(port -> !isFree(port))
        .boxed()
        .findFirst();
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral(PeerSettings.LOOPBACK_HOST), port));
      return true;
    } catch (IOException exception) {
      return false;
    }
  }
}
