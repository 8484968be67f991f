package org.peerquery.dispatch;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.RecordProto.SharedRecords;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Message;
import org.peerquery.transport.RequestHandler;
import org.peerquery.transport.Role;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Sends the records that this coordinator has fetched to its <i>partners</i>, and caches theirs.
 * The coordinators form pairs in the order of their names, and an odd one joins the last pair. A
 * lost batch only costs fetches. See journal/record-sharing.md. Thread-safe.
 */
final class RecordSharing implements RequestHandler {
  private static final long INTERVAL_MILLIS = 50;
  private static final long TIMEOUT_MILLIS = 5_000;

  /** Further entries are dropped while the partners work on the previous batch. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** After a failure, as at a partner of an earlier release, nothing is sent for this long. */
  private static final long PAUSE_MILLIS = 5_000;

  private final Transport transport;
  private final AddressBook addressBook;
  private final RecordCache cache;
  private final DispatchCounters counters;
  private volatile List<String> partners = List.of();
  private volatile Deadline pause = Deadline.afterMillis(0);
  private SharedRecords.Builder batch = SharedRecords.newBuilder();
  private long batchBytes;

  /** Whether a batch is scheduled or unanswered. */
  private boolean isSending;

  RecordSharing(
      Transport transport, AddressBook addressBook, RecordCache cache, DispatchCounters counters) {
    this.transport = transport;
    this.addressBook = addressBook;
    this.cache = cache;
    this.counters = counters;
  }

  /** {@code coordinators} are sorted. */
  static List<String> listPartners(List<String> coordinators, String localName) {
    int index = coordinators.indexOf(localName);
    if (index < 0 || coordinators.size() < 2) {
      return List.of();
    }
    int lastStart = coordinators.size() / 2 * 2 - 2;
    int start = Math.min(index / 2 * 2, lastStart);
    return coordinators
        .subList(start, start == lastStart ? coordinators.size() : start + 2)
        .stream()
        .filter(name -> !name.equals(localName))
        .toList();
  }

  synchronized void updateMembers() {
    partners =
        listPartners(
            addressBook.listMembers().stream()
                .filter(member -> member.hasRole(Role.COORDINATOR))
                .map(Member::name)
                .toList(),
            transport.getLocalName());
  }

  /** Calls {@code encoder} only if the entry has a receiver. */
  void offerEntry(Supplier<SharedRecords.Entry> encoder) {
    if (!partners.isEmpty() && pause.isExpired()) {
      SharedRecords.Entry entry = encoder.get();
      addEntry(entry, entry.getSerializedSize());
    }
  }

  @Override
  public CompletableFuture<byte[]> handleRequest(Message request) {
    if (!partners.contains(request.sender())) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer "
              + request.sender()
              + " is no partner of this coordinator, so it may not share records");
    }
    return CompletableFuture.supplyAsync(
        () -> {
          for (SharedRecords.Entry entry :
              Messages.parseMessage(SharedRecords.parser(), request.payload()).getEntriesList()) {
            if (cache.putSharedEntry(entry)) {
              counters.receivedFetches.increment();
            }
          }
          return new byte[0];
        },
        RecordReads.DECODERS);
  }

  private synchronized void addEntry(SharedRecords.Entry entry, int byteCount) {
    if (batchBytes < MAX_BATCH_BYTES) {
      batch.addEntries(entry);
      batchBytes += byteCount;
      scheduleBatch();
    }
  }

  private synchronized void scheduleBatch() {
    if (!isSending && batchBytes > 0) {
      isSending = true;
      CompletableFuture.delayedExecutor(
              INTERVAL_MILLIS, TimeUnit.MILLISECONDS, RecordReads.DECODERS)
          .execute(this::sendBatch);
    }
  }

  private synchronized SharedRecords.Builder takeBatch() {
    SharedRecords.Builder taken = batch;
    batch = SharedRecords.newBuilder();
    batchBytes = 0;
    return taken;
  }

  private void sendBatch() {
    byte[] payload = takeBatch().build().toByteArray();
    List<CompletableFuture<byte[]>> replies =
        partners.stream()
            .map(
                partner ->
                    transport.sendRequest(
                        partner,
                        Dispatchers.SHARED_RECORDS,
                        payload,
                        Deadline.afterMillis(TIMEOUT_MILLIS)))
            .toList();
    var _ =
        CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) ->
                    finishBatch(
                        replies.stream().allMatch(CompletableFuture::isCompletedExceptionally)));
  }

  private synchronized void finishBatch(boolean hasFailed) {
    if (hasFailed) {
      pause = Deadline.afterMillis(PAUSE_MILLIS);
    }
    isSending = false;
    scheduleBatch();
  }
}
