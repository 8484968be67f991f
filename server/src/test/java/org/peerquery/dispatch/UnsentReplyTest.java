package org.peerquery.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerquery.Polling.waitUntil;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.Row;
import org.peerquery.security.Identity;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.transport.Member;
import org.peerquery.transport.MessageType;
import org.peerquery.transport.NettyTransport;
import org.peerquery.transport.StaticAddressBook;
import org.peerquery.transport.TestPeer;

/** Follows the large replies that a paused or distant receiver does not read in time. */
final class UnsentReplyTest {
  private static final MessageType READ = new MessageType(1, "read", false);
  private static final int RESPONSE_BYTES = 16 << 20;
  private static final int RESULT_BYTES = 15 << 20;

  private final StaticAddressBook addressBook = new StaticAddressBook();
  private final TestPeer receiver = new TestPeer(Identity.generateIdentity("bonn"), addressBook);
  private final TestPeer sender = new TestPeer(Identity.generateIdentity("kiel"), addressBook);
  private final List<AutoCloseable> resources = new ArrayList<>(List.of(receiver, sender));

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void responsesBeyondTheBoundAreRefusedWhileTheReceiverIsPaused() {
    int maxAcceptedCount = (int) (MemoryBudget.QUERIES.getBytes() / 4 / RESPONSE_BYTES) + 3;
    List<CompletableFuture<Integer>> lengths = requestWhilePaused(2 * maxAcceptedCount, 120_000);
    receiver.resumeEventLoop();
    assertThat(lengths.stream().map(length -> length.exceptionally(_ -> 0).join()))
        .filteredOn(length -> length == RESPONSE_BYTES)
        .hasSizeBetween(2, maxAcceptedCount);
  }

  @Test
  void unsentResponsesTakeTheMemoryOfQueriesUntilTheirTimeout() {
    long allButOneResponse = MemoryPool.SHARED.getBulkLimit() - RESPONSE_BYTES;
    var _ = requestWhilePaused(3, 6_000);
    assertThat(MemoryPool.SHARED.hasBulkSpace(allButOneResponse)).isFalse();
    waitUntil("the responses are dropped", () -> NettyTransport.getUnsentBytes() < RESPONSE_BYTES);
    receiver.resumeEventLoop();
    assertThat(sendRequest(60_000).join()).isEqualTo(RESPONSE_BYTES);
  }

  @Test
  void smallResultOvertakesALargeOneWhichItsCancellationEnds() throws IOException {
    Dispatcher dispatcher = startDispatcher(receiver);
    startDispatcher(sender);
    addressBook.putMember(receiver.bindPort(0));
    SlowLink link = new SlowLink(sender.bindPort(0).address().port());
    resources.add(link);
    addressBook.putMember(
        new Member(
            "kiel", "127.0.0.1", link.getPort(), Set.of(), sender.getIdentity().getFingerprint()));
    Deadline deadline = Deadline.afterMillis(120_000);
    var large = requestRows(dispatcher, RESULT_BYTES >> 10, deadline);
    waitUntil("the result has begun", () -> link.getReplyByteCount() > 64 << 10);
    assertThat(requestRows(dispatcher, 1, deadline).join().getFirst().rows()).hasSize(1);
    assertThat(large).isNotDone();

    deadline.cancel();
    // This result is too large to overtake the cancelled one.
    int rowCount = (RESULT_BYTES / 3) >> 10;
    assertThat(
            requestRows(dispatcher, rowCount, Deadline.afterMillis(120_000))
                .join()
                .getFirst()
                .rows()
                .size())
        .isEqualTo(rowCount);
    assertThat(link.getReplyByteCount()).isLessThan(RESULT_BYTES);
  }

  /** The member returns as many rows of 1 KiB as the selection allows. */
  private Dispatcher startDispatcher(TestPeer peer) {
    Row row = new Row(new Object[] {"x".repeat(1 << 10)});
    SubqueryEvaluator evaluator =
        (tasks, listener) ->
            listener.accept(
                tasks.stream()
                    .map(
                        task ->
                            new SubqueryEvaluator.Completion(
                                task.id(),
                                new SubqueryResult(
                                    Collections.nCopies(task.selection().rowLimit(), row),
                                    false,
                                    null)))
                    .toList());
    return Dispatchers.startDispatcher(
        DispatchMode.DIRECT, peer.getTransport(), addressBook, evaluator, SnapshotSource.NONE);
  }

  private static CompletableFuture<List<SubqueryResult>> requestRows(
      Dispatcher dispatcher, int rowCount, Deadline deadline) {
    EncodedSubquery subquery = new EncodedSubquery("rows".getBytes(StandardCharsets.UTF_8));
    return dispatcher.dispatchSubqueries(
        "bonn",
        List.of(new PeerSubquery("kiel", subquery, List.of())),
        new Selection(List.of(), null, rowCount),
        deadline);
  }

  /** Returns the responses' lengths, once the sender has finished all requests. */
  private List<CompletableFuture<Integer>> requestWhilePaused(int count, long timeoutMillis) {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    AtomicInteger requestCount = new AtomicInteger();
    sender
        .getTransport()
        .registerRequestHandler(
            READ,
            _ -> {
              requestCount.incrementAndGet();
              return response;
            });
    addressBook.putMember(receiver.bindPort(0));
    addressBook.putMember(sender.bindPort(0));
    List<CompletableFuture<Integer>> lengths =
        IntStream.range(0, count).mapToObj(_ -> sendRequest(timeoutMillis)).toList();
    waitUntil("all requests have arrived", () -> requestCount.get() == count);
    receiver.pauseEventLoop();
    sender.pauseEventLoop();
    response.complete(new byte[RESPONSE_BYTES]);
    sender.resumeEventLoop();
    sender.getTransport().getEventLoop().submit(() -> {}).syncUninterruptibly();
    return lengths;
  }

  private CompletableFuture<Integer> sendRequest(long timeoutMillis) {
    return receiver
        .getTransport()
        .sendRequest("kiel", READ, new byte[0], Deadline.afterMillis(timeoutMillis))
        .thenApply(payload -> payload.length);
  }
}
