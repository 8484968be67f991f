package org.peerquery.transport;

import io.netty.channel.EventLoopGroup;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.peerquery.security.Identity;

/** A transport with its own event loop on a loopback port, which a test can pause and stop. */
public final class TestPeer implements AutoCloseable {
  private final EventLoopGroup eventLoops = EventLoops.createGroup(1);
  private final Semaphore resumption = new Semaphore(0);
  private final Identity identity;
  private final NettyTransport transport;
  private int port;

  public TestPeer(Identity identity, AddressBook addressBook) {
    this(identity, addressBook, Egress.DIRECT);
  }

  public TestPeer(Identity identity, AddressBook addressBook, Egress egress) {
    this.identity = identity;
    this.transport = new NettyTransport(identity, addressBook, egress, eventLoops);
  }

  /** Listens on {@code requestedPort}, or on a free port if that is 0. */
  public Member bindPort(int requestedPort, Role... roles) {
    port = transport.bindPort("127.0.0.1", requestedPort);
    return new Member(
        identity.getName(), "127.0.0.1", port, Set.of(roles), identity.getFingerprint());
  }

  public NettyTransport getTransport() {
    return transport;
  }

  public Identity getIdentity() {
    return identity;
  }

  public int getPort() {
    return port;
  }

  /** Blocks the event loop. The sockets stay open, as those of a stopped process do. */
  public void pauseEventLoop() {
    CompletableFuture<Boolean> hasPaused = new CompletableFuture<>();
    eventLoops.execute(
        () -> {
          hasPaused.complete(true);
          resumption.acquireUninterruptibly();
        });
    hasPaused.join();
  }

  public void resumeEventLoop() {
    resumption.release();
  }

  @Override
  public void close() {
    resumeEventLoop();
    transport.close();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
