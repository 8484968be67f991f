package org.peerquery.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;
import org.peerquery.transport.EventLoopStalls;

/**
 * Tells whether more data had arrived behind the request that the HTTP codec is decoding. After a
 * stall of the event loop, it passes on the last byte of each read separately, so any request that
 * ends before that byte is followed by another. Confined to the channel's event loop.
 */
final class PipeliningDetector extends ChannelInboundHandlerAdapter {
  private @Nullable ByteBuf lastByte;
  private boolean hasLaterData;

  boolean hasLaterData() {
    return hasLaterData;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf data = (ByteBuf) message;
    EventLoopStalls.recordRead();
    if (!data.isReadable() || (lastByte == null && !EventLoopStalls.hasRecentStall())) {
      context.fireChannelRead(data);
      return;
    }
    hasLaterData = true;
    fireLastByte(context);
    int lastIndex = data.writerIndex() - 1;
    lastByte = data.copy(lastIndex, 1);
    context.fireChannelRead(data.writerIndex(lastIndex));
    hasLaterData = false;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    fireLastByte(context);
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fireLastByte(context);
    context.fireChannelInactive();
  }

  private void fireLastByte(ChannelHandlerContext context) {
    ByteBuf data = lastByte;
    if (data != null) {
      lastByte = null;
      context.fireChannelRead(data);
    }
  }
}
