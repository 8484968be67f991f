package org.peerquery.bench;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.server.StateDirectory;
import org.peerquery.transport.EventLoops;

/**
 * Makes local peers reply late to other members. Each is restarted on another {@code listen_port},
 * behind a proxy on its published port. Its HTTP API and its own requests are not delayed.
 */
final class LatePeers {
  private final ClusterUnderTest cluster;
  private final Duration delay;
  private final EventLoopGroup group = EventLoops.createGroup(1);
  private final Map<Integer, Channel> listenersByPeer = new ConcurrentHashMap<>();

  LatePeers(ClusterUnderTest cluster, Duration delay) {
    this.cluster = cluster;
    this.delay = delay;
  }

  void delayPeers(List<Integer> peers) {
    peers.parallelStream().forEach(this::delayPeer);
  }

  /** Restarts the delayed peers on their published ports. */
  synchronized void restorePeers() {
    listenersByPeer.values().forEach(listener -> listener.close().syncUninterruptibly());
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    listenersByPeer.keySet().parallelStream()
        .forEach(
            peer -> {
              setListenPort(peer, cluster.getPeers().get(peer).port());
              cluster.restartPeer(peer);
            });
    listenersByPeer.clear();
  }

  private void delayPeer(int peer) {
    ClusterFile.Peer member = cluster.getPeers().get(peer);
    int listenPort = findFreePort();
    setListenPort(peer, listenPort);
    listenersByPeer.put(
        peer,
        new ServerBootstrap()
            .group(group)
            .channel(EventLoops.getServerChannelClass())
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    connectCaller(caller, member.host(), listenPort);
                  }
                })
            .bind(member.host(), member.port())
            .syncUninterruptibly()
            .channel());
    cluster.restartPeer(peer);
  }

  private void connectCaller(Channel caller, String host, int port) {
    ChannelFuture callee =
        new Bootstrap()
            .group(caller.eventLoop())
            .channel(EventLoops.getChannelClass())
            .handler(new Forwarder(caller, delay))
            .connect(host, port);
    caller.pipeline().addLast(new Forwarder(callee.channel(), Duration.ZERO));
    callee.addListener(
        _ -> {
          if (callee.isSuccess()) {
            caller.config().setAutoRead(true);
          } else {
            var _ = caller.close();
          }
        });
  }

  /** Leaves {@code peer} stopped. */
  private void setListenPort(int peer, int port) {
    cluster.stopPeer(peer);
    StateDirectory state = new StateDirectory(Path.of(cluster.getPeers().get(peer).stateDir()));
    try {
      state.writeSettings(state.readSettings().withListenPort(port));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static int findFreePort() {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** An event loop runs tasks with one delay in the order of their scheduling. */
  private static final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel destination;
    private final Duration delay;

    Forwarder(Channel destination, Duration delay) {
      this.destination = destination;
      this.delay = delay;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      scheduleTask(
          () -> {
            var _ = destination.writeAndFlush(bytes);
          });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      scheduleTask(
          () -> {
            var _ = destination.close();
          });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }

    private void scheduleTask(Runnable task) {
      var _ = destination.eventLoop().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }
  }
}
