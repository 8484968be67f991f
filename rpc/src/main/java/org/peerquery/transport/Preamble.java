package org.peerquery.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * The exchange that precedes TLS on each TCP connection of a tunnel: a magic number and a ticket
 * from the connecting end, then another magic number and the same ticket from the accepting end.
 *
 * <p>A gateway forwards no byte before that reply. A member therefore cannot publish the address of
 * some other service in the gateway's network, and reach it through a tunnel.
 */
final class Preamble extends ByteToMessageDecoder {
  /** "PQT?" in ASCII. No TLS record starts with its first byte. */
  static final int REQUEST_MAGIC = 0x5051543F;

  /** "PQT!" in ASCII. */
  static final int REPLY_MAGIC = 0x50515421;

  /** Asks for the accepting member itself. */
  static final UUID NO_TICKET = new UUID(0, 0);

  private final int expectedMagic;
  private final CompletableFuture<UUID> ticket = new CompletableFuture<>();

  private Preamble(int expectedMagic) {
    this.expectedMagic = expectedMagic;
  }

  /** Completes with {@code channel} once the other end has accepted {@code ticket}. */
  static CompletableFuture<Channel> presentTicket(Channel channel, UUID ticket) {
    writePreamble(channel, REQUEST_MAGIC, ticket);
    return readPreamble(channel, REPLY_MAGIC).thenApply(_ -> channel);
  }

  static CompletableFuture<UUID> readTicket(Channel channel) {
    return readPreamble(channel, REQUEST_MAGIC);
  }

  static void acceptTicket(Channel channel, UUID ticket) {
    writePreamble(channel, REPLY_MAGIC, ticket);
  }

  private static void writePreamble(Channel channel, int magic, UUID ticket) {
    SocketOpener.markIndirect(channel);
    var _ =
        channel.writeAndFlush(
            channel
                .alloc()
                .buffer()
                .writeInt(magic)
                .writeLong(ticket.getMostSignificantBits())
                .writeLong(ticket.getLeastSignificantBits()));
  }

  /** Any failure closes {@code channel}. Later bytes go to the handlers that the caller adds. */
  private static CompletableFuture<UUID> readPreamble(Channel channel, int magic) {
    Preamble decoder = new Preamble(magic);
    channel.pipeline().addFirst(decoder);
    String description = "the process at " + channel.remoteAddress();
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.close();
                },
                SocketOpener.CONNECT_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ ->
                    decoder.ticket.completeExceptionally(
                        new PeerQueryException(
                            ErrorCode.UNAVAILABLE, description + " did not accept the tunnel")));
    return decoder.ticket.whenComplete((_, _) -> timeout.cancel(false));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> output) {
    if (bytes.readableBytes() < Integer.BYTES + 2 * Long.BYTES) {
      return;
    }
    if (bytes.readInt() == expectedMagic) {
      ticket.complete(new UUID(bytes.readLong(), bytes.readLong()));
      context.pipeline().remove(this);
    } else {
      bytes.skipBytes(bytes.readableBytes());
      var _ = context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    var _ = context.close();
  }
}
