package org.peerquery.dispatch;

import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.transport.NettyTransport;

/** Reads a member's rows for the coordinator's cache, outside any query. Thread-safe. */
record MemberReader(NettyTransport transport, TargetRouter router) {
  /** A decoded reply takes several times its size, which no query's memory counts. */
  private static final long MAX_REPLY_BYTES =
      Math.clamp(MemoryBudget.RECORDS.getBytes() / 64, 1 << 20, 16 << 20);

  /** Blocks. More than {@code rowLimit} rows, or too many bytes, fail with {@code ROW_LIMIT}. */
  SubqueryResult readRows(Target target, int rowLimit, long timeoutMillis) {
    RequestHeader header =
        RequestHeader.encodeHeader(
                transport.getLocalName(),
                new Selection(List.of(), null, rowLimit, /* isProbe= */ true),
                Deadline.afterMillis(timeoutMillis))
            .withPriority(target.snapshotOwner().isEmpty() ? Priority.URGENT : Priority.IMMEDIATE);
    EventLoop eventLoop = transport.getEventLoop();
    if (eventLoop.isShuttingDown()) {
      return SubqueryResult.ofFailure(UnreachedReason.UNREACHABLE);
    }
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    eventLoop.execute(
        () -> {
          Runnable cancellation =
              router.sendTargets(header, List.of(target), 0, (_, result) -> reply.complete(result));
          var _ = reply.thenRunAsync(cancellation, eventLoop);
        });
    byte[] encodedResult =
        reply
            .completeOnTimeout(
                Results.encodeFailure(UnreachedReason.TIMEOUT),
                timeoutMillis,
                TimeUnit.MILLISECONDS)
            .join();
    return encodedResult.length > MAX_REPLY_BYTES
        ? SubqueryResult.ofFailure(UnreachedReason.ROW_LIMIT)
        : Results.decodeOrFail(encodedResult);
  }
}
