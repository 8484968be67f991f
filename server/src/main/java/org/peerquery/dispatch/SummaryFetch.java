package org.peerquery.dispatch;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;
import org.peerquery.storage.summary.SummaryTransfer;
import org.peerquery.transport.NettyTransport;

/** Runs one {@link SummaryTransfer}, through the peer's relay. Confined to the event loop. */
final class SummaryFetch {
  private final NettyTransport transport;
  private final TargetRouter router;
  private final SummaryProto.SummaryRequest request;
  private long receivedBytes;
  private @Nullable StateChange change;

  /** {@code request} names the summary, and has no blocks. */
  SummaryFetch(NettyTransport transport, TargetRouter router, SummaryProto.SummaryRequest request) {
    this.transport = transport;
    this.router = router;
    this.request = request;
  }

  /**
   * Completes on the event loop, with null if the peer has no summary or the transfer fails.
   *
   * @param transferFactory receives the outline of the peer's summary
   */
  CompletableFuture<@Nullable DataSummary> fetchSummary(
      Function<SummaryProto.Outline, SummaryTransfer> transferFactory) {
    return sendRequest(request)
        .thenCompose(
            reply ->
                reply.length == 0
                    ? CompletableFuture.<@Nullable DataSummary>completedFuture(null)
                    : requestBlocks(transferFactory.apply(readOutline(reply))))
        .handleAsync((summary, _) -> summary, transport.getEventLoop());
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  /** Returns what has changed since the request's base summary, or null if that is unknown. */
  @Nullable StateChange findChange() {
    return change;
  }

  private SummaryProto.Outline readOutline(byte[] reply) {
    SummaryProto.Outline outline = parseMessage(SummaryProto.Outline.parser(), reply);
    change = outline.hasChange() ? StateChange.fromProto(outline.getChange()) : null;
    return outline;
  }

  private CompletableFuture<@Nullable DataSummary> requestBlocks(SummaryTransfer transfer) {
    if (transfer.listNextBlocks().isEmpty()) {
      return CompletableFuture.completedFuture(transfer.getSummary());
    }
    return sendRequest(
            request.toBuilder()
                .clearSemiJoins()
                .clearBaseSummaryId()
                .addAllBlocks(transfer.listNextBlocks())
                .build())
        .thenCompose(
            reply -> {
              transfer.addBlocks(reply);
              return requestBlocks(transfer);
            });
  }

  private CompletableFuture<byte[]> sendRequest(SummaryProto.SummaryRequest sent) {
    return transport
        .sendRequest(
            router.selectNextHop(sent.getPeer()),
            Dispatchers.SUMMARY,
            sent.toByteArray(),
            Deadline.afterMillis(SummaryService.TIMEOUT_MILLIS))
        .thenApplyAsync(
            reply -> {
              receivedBytes += reply.length;
              return reply;
            },
            transport.getEventLoop());
  }
}
