package org.peerquery.dispatch;

import static org.peerquery.wire.Messages.parseMessage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.proto.SummaryProto;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;
import org.peerquery.storage.summary.SummaryTransfer;
import org.peerquery.transport.NettyTransport;
import org.peerquery.wire.Messages;

/** Runs one {@link SummaryTransfer}. Its steps run on one executor, one after another. */
final class SummaryFetch {
  private final NettyTransport transport;
  private final String nextHop;
  private final SummaryProto.SummaryRequest request;
  private final Executor executor;
  private long receivedBytes;
  private @Nullable StateChange change;

  /**
   * @param nextHop the peer of {@code request}, or its relay
   * @param request names the summary, and has no blocks
   */
  SummaryFetch(
      NettyTransport transport,
      String nextHop,
      SummaryProto.SummaryRequest request,
      Executor executor) {
    this.transport = transport;
    this.nextHop = nextHop;
    this.request = request;
    this.executor = executor;
  }

  /**
   * Completes on the event loop, with null if the peer has no summary or the transfer fails.
   *
   * @param definitionSupplier lists the filters that the peer is asked to build
   * @param transferFactory receives the outline of the peer's summary
   */
  CompletableFuture<@Nullable DataSummary> fetchSummary(
      Supplier<List<FilterDefinition>> definitionSupplier,
      Function<SummaryProto.Outline, SummaryTransfer> transferFactory) {
    return CompletableFuture.supplyAsync(definitionSupplier, executor)
        .thenCompose(
            definitions ->
                sendRequest(
                    request.toBuilder()
                        .addAllFilterDefinitions(
                            Messages.convertAll(definitions, FilterDefinition::encoding))))
        .thenComposeAsync(
            reply -> {
              receivedBytes += reply.length;
              if (reply.length == 0) {
                return CompletableFuture.<@Nullable DataSummary>completedFuture(null);
              }
              SummaryTransfer transfer = transferFactory.apply(readOutline(reply));
              CompletableFuture<@Nullable DataSummary> summary = new CompletableFuture<>();
              continueTransfer(transfer, new byte[0], summary);
              return summary;
            },
            executor)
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

  /** Adds the {@code blocks} that were last requested, and requests the next. */
  private void continueTransfer(
      SummaryTransfer transfer, byte[] blocks, CompletableFuture<@Nullable DataSummary> summary) {
    try {
      receivedBytes += blocks.length;
      transfer.addBlocks(blocks);
      List<SummaryProto.SummaryRequest.Block> next = transfer.listNextBlocks();
      if (next.isEmpty()) {
        summary.complete(transfer.finishSummary());
        return;
      }
      var _ =
          sendRequest(request.toBuilder().clearBaseSummaryId().addAllBlocks(next))
              .exceptionally(_ -> new byte[0])
              .thenAcceptAsync(reply -> continueTransfer(transfer, reply, summary), executor);
    } catch (RuntimeException e) {
      transfer.close();
      summary.completeExceptionally(e);
    }
  }

  private CompletableFuture<byte[]> sendRequest(SummaryProto.SummaryRequest.Builder sent) {
    return transport.sendRequest(
        nextHop,
        Dispatchers.SUMMARY,
        sent.build().toByteArray(),
        Deadline.afterMillis(SummaryService.TIMEOUT_MILLIS));
  }
}
