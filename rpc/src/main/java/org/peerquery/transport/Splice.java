package org.peerquery.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies one direction of a tunnel. It reads only while the other channel is writable, so a slow
 * reader costs the gateway no more than Netty's write buffer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel.
final class Splice extends ChannelInboundHandlerAdapter {
  private static final long FLUSH_TIMEOUT_SECONDS = 10;

  private @Nullable Channel other;

  /** Joins {@code caller} to {@code destination}, whose pipeline already holds a splice. */
  static void joinChannels(Channel caller, Channel destination) {
    Splice callerSplice = new Splice();
    callerSplice.other = destination;
    caller.pipeline().addLast(callerSplice);
    destination.pipeline().get(Splice.class).other = caller;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (other == null) {
      // A TLS server sends nothing before its client does.
      ReferenceCountUtil.release(bytes);
      context.close();
    } else {
      other.writeAndFlush(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (other != null) {
      other.config().setAutoRead(context.channel().isWritable());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (other != null && other.isOpen()) {
      other.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      context.executor().schedule((Runnable) other::close, FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    context.close();
  }
}
