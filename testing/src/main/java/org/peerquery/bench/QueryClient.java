package org.peerquery.bench;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.transport.EventLoops;

/**
 * Posts queries over keep-alive connections, and opens another whenever all of a peer's are busy,
 * so that no query waits in the client. Each peer's state belongs to one event loop.
 */
final class QueryClient implements AutoCloseable {
  private static final int MAX_RESPONSE_BYTES = 64 << 20;

  private final EventLoopGroup group = EventLoops.createGroup(4);
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Duration responseTimeout;
  private final boolean gzip;

  /**
   * A response, or a failure to get one.
   *
   * @param status the HTTP status, or 0 with the cause as {@code body}
   */
  @SuppressWarnings("ArrayRecordComponent") // A body has one reader, and copying it costs CPU.
  record Response(int status, byte[] body, long finishedNanos) {}

  QueryClient(
      List<ClusterFile.Peer> peers, @Nullable Path caFile, Duration responseTimeout, boolean gzip)
      throws IOException {
    this.gzip = gzip;
    this.responseTimeout = responseTimeout;
    SslContext tls =
        caFile == null ? null : SslContextBuilder.forClient().trustManager(caFile.toFile()).build();
    for (ClusterFile.Peer peer : peers) {
      endpoints.add(new Endpoint(peer, tls));
    }
  }

  CompletableFuture<Response> postQuery(int peer, byte[] body) {
    Endpoint endpoint = endpoints.get(peer);
    CompletableFuture<Response> response = new CompletableFuture<>();
    endpoint.eventLoop.execute(() -> endpoint.sendRequest(body, response));
    return response;
  }

  /** Fails the requests in flight at {@code peer}. */
  void closeConnections(int peer) {
    Endpoint endpoint = endpoints.get(peer);
    endpoint.eventLoop.execute(
        () ->
            List.copyOf(endpoint.connections)
                .forEach(connection -> connection.failRequest("the peer is down")));
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class Endpoint {
    private final EventLoop eventLoop = group.next();
    private final Set<Connection> connections = new HashSet<>();
    private final Deque<Connection> idleConnections = new ArrayDeque<>();
    private final URI url;
    private final InetSocketAddress address;
    private final String authorization;
    private final @Nullable SslContext tls;

    Endpoint(ClusterFile.Peer peer, @Nullable SslContext tls) {
      url = URI.create(peer.url());
      address = new InetSocketAddress(url.getHost(), url.getPort());
      authorization = "Bearer " + peer.queryToken();
      this.tls = url.getScheme().equals("https") ? Objects.requireNonNull(tls) : null;
    }

    void sendRequest(byte[] body, CompletableFuture<Response> response) {
      FullHttpRequest request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/query", Unpooled.wrappedBuffer(body));
      request
          .headers()
          .set(HttpHeaderNames.HOST, url.getAuthority())
          .set(HttpHeaderNames.AUTHORIZATION, authorization)
          .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
      if (gzip) {
        request.headers().set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP);
      }
      Connection idle = idleConnections.pollLast();
      (idle == null ? new Connection(this) : idle).sendRequest(request, response);
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Endpoint endpoint;
    private final ChannelFuture connected;
    private @Nullable CompletableFuture<Response> pending;
    private @Nullable Future<?> timer;

    Connection(Endpoint endpoint) {
      this.endpoint = endpoint;
      endpoint.connections.add(this);
      connected =
          new Bootstrap()
              .group(endpoint.eventLoop)
              .channel(EventLoops.getChannelClass())
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      if (endpoint.tls != null) {
                        channel
                            .pipeline()
                            .addLast(
                                endpoint.tls.newHandler(
                                    channel.alloc(),
                                    endpoint.url.getHost(),
                                    endpoint.url.getPort()));
                      }
                      channel
                          .pipeline()
                          .addLast(
                              new HttpClientCodec(
                                  new HttpDecoderConfig().setMaxChunkSize(MAX_RESPONSE_BYTES),
                                  false,
                                  false),
                              new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                              Connection.this);
                    }
                  })
              .connect(endpoint.address);
    }

    void sendRequest(FullHttpRequest request, CompletableFuture<Response> response) {
      pending = response;
      timer =
          endpoint.eventLoop.schedule(
              () -> failRequest("no response"), responseTimeout.toNanos(), TimeUnit.NANOSECONDS);
      connected.addListener(
          _ -> {
            if (connected.isSuccess()) {
              connected
                  .channel()
                  .writeAndFlush(request)
                  .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
            } else {
              failRequest("cannot connect");
            }
          });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (!response.decoderResult().isSuccess()) {
        failRequest("incomplete response");
        return;
      }
      if (HttpUtil.isKeepAlive(response)) {
        endpoint.idleConnections.addLast(this);
      }
      completeRequest(response.status().code(), ByteBufUtil.getBytes(response.content()));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failRequest("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failRequest(cause.getClass().getSimpleName());
    }

    void failRequest(String cause) {
      endpoint.connections.remove(this);
      endpoint.idleConnections.remove(this);
      completeRequest(0, cause.getBytes(StandardCharsets.UTF_8));
      var _ = connected.channel().close();
    }

    private void completeRequest(int status, byte[] body) {
      CompletableFuture<Response> response = pending;
      if (response != null) {
        pending = null;
        Objects.requireNonNull(timer).cancel(false);
        response.complete(new Response(status, body, System.nanoTime()));
      }
    }
  }
}
