package org.peerquery.dispatch;

import static org.peerquery.wire.Messages.parseMessage;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.proto.SummaryProto;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.StateChange;
import org.peerquery.storage.summary.SummaryTransfer;
import org.peerquery.transport.Message;
import org.peerquery.transport.RequestHandler;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Answers the requests of a {@link SummaryTransfer}, for this peer or as the relay of another. A
 * relay caches the blocks, so that a peer sends each once however many coordinators there are.
 * Confined to the event loop.
 */
final class SummaryService implements RequestHandler {
  static final long TIMEOUT_MILLIS = 10_000;
  private static final long CACHE_BYTES = MemoryBudget.ENCODED_SUMMARIES.getBytes();
  private static final Duration CACHE_DURATION = Duration.ofMinutes(1);

  private final Transport transport;
  private final SubqueryEvaluator evaluator;
  private final SnapshotSource snapshots;

  /** By request, which holds the hashes of its blocks. Most peers never create it. */
  private @Nullable AsyncCache<ByteString, byte[]> blocks;

  SummaryService(Transport transport, SubqueryEvaluator evaluator, SnapshotSource snapshots) {
    this.snapshots = snapshots;
    this.transport = transport;
    this.evaluator = evaluator;
  }

  @Override
  public CompletableFuture<byte[]> handleRequest(Message message) {
    var request = parseMessage(SummaryProto.SummaryRequest.parser(), message.payload());
    if (request.getPeer().equals(transport.getLocalName())) {
      CompletableFuture<byte[]> reply = new CompletableFuture<>();
      SubqueryEvaluator source =
          request.getSnapshotOwner().isEmpty()
              ? evaluator
              : snapshots.findSnapshot(request.getSnapshotOwner(), request.getSnapshotId());
      if (source == null) {
        reply.complete(new byte[0]);
      } else {
        for (ByteString encoding : request.getFilterDefinitionsList()) {
          source.requestFilter(FilterDefinition.decodeDefinition(encoding));
        }
        source.awaitChange(
            change ->
                source.findCurrentSummary(
                    summary ->
                        reply.completeAsync(
                            () -> readSummary(summary, change, request), Runnable::run)));
      }
      return reply;
    }
    if (request.getBlocksCount() == 0) {
      return forwardRequest(request.getPeer(), message.payload());
    }
    return getBlocks()
        .get(
            Messages.wrapBytes(message.payload()),
            (_, _) -> forwardRequest(request.getPeer(), message.payload()))
        .thenApply(
            bytes -> {
              if (bytes.length == 0) {
                getBlocks().synchronous().invalidate(Messages.wrapBytes(message.payload()));
              }
              return bytes;
            });
  }

  private static byte[] readSummary(
      @Nullable DataSummary summary,
      @Nullable StateChange change,
      SummaryProto.SummaryRequest request) {
    if (summary == null) {
      return new byte[0];
    }
    if (request.getBlocksCount() > 0) {
      return SummaryTransfer.readBlocks(summary, request.getBlocksList());
    }
    SummaryProto.Outline outline = SummaryTransfer.createOutline(summary);
    return change != null && change.connectsSummaries(request.getBaseSummaryId(), summary.getId())
        ? outline.toBuilder().setChange(change.toProto()).build().toByteArray()
        : outline.toByteArray();
  }

  private CompletableFuture<byte[]> forwardRequest(String peer, byte[] payload) {
    return transport
        .sendRequest(peer, Dispatchers.SUMMARY, payload, Deadline.afterMillis(TIMEOUT_MILLIS))
        .exceptionally(_ -> new byte[0]);
  }

  private AsyncCache<ByteString, byte[]> getBlocks() {
    if (blocks == null) {
      blocks =
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .maximumWeight(CACHE_BYTES)
              .weigher((ByteString key, byte[] value) -> key.size() + value.length)
              .expireAfterWrite(CACHE_DURATION)
              .buildAsync();
    }
    return blocks;
  }
}
