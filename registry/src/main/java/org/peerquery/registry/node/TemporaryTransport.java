package org.peerquery.registry.node;

import io.netty.channel.EventLoopGroup;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.peerquery.security.Identity;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Egress;
import org.peerquery.transport.EventLoops;
import org.peerquery.transport.NettyTransport;

/** The transport of a command that acts for a peer which is not running. */
public final class TemporaryTransport {
  private TemporaryTransport() {}

  /** Returns the result of {@code action}, and closes the transport. */
  public static <T> T runAction(
      Identity identity, AddressBook members, Egress egress, Function<NettyTransport, T> action) {
    EventLoopGroup eventLoops = EventLoops.createGroup(1);
    try (NettyTransport transport = new NettyTransport(identity, members, egress, eventLoops)) {
      return action.apply(transport);
    } finally {
      var _ = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
