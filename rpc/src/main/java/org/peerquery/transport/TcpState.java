package org.peerquery.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * What happened to a connection while the event loop was busy, from Linux's {@code TCP_INFO}. On
 * other systems every connection counts as open, and all data as new.
 */
public final class TcpState {
  private static final int CLOSED = 7;
  private static final int CLOSE_WAIT = 8;

  private TcpState() {}

  /** Returns the {@link System#nanoTime} at which the kernel last received data, to a few ms. */
  public static long getArrivalNanos(Channel channel) {
    long ageMillis =
        channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataRecv() : 0;
    return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
  }

  /** Returns whether the other end's kernel is known to have acknowledged all that was sent. */
  static boolean isAcknowledged(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && socket.isOpen()
        && socket.tcpInfo().unacked() == 0;
  }

  public static boolean isClosedByClient(Channel channel) {
    int state = channel instanceof EpollSocketChannel socket ? socket.tcpInfo().state() : 0;
    return state == CLOSED || state == CLOSE_WAIT;
  }
}
