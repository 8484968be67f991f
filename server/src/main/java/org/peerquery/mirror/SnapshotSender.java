package org.peerquery.mirror;

import static org.peerquery.wire.Messages.parseMessage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.SubqueryPriority;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.snapshot.DiffFile;
import org.peerquery.storage.snapshot.RowHashFile;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.Message;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the allowed members read the diff that leads to a snapshot, or all its rows. Files are read
 * and compressed off the event loop. Thread-safe.
 */
final class SnapshotSender implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);
  private static final long IDLE_TRANSFER_MILLIS = 30_000;

  /** Decides who may read which snapshot. */
  interface AccessCheck {
    /**
     * Completes with the store of {@code owner}, or fails with {@code FORBIDDEN} or {@code
     * NOT_FOUND}.
     */
    CompletableFuture<SnapshotStore> authorizeRead(String reader, String owner, long snapshotId);
  }

  private static final class Transfer {
    final long id = new SecureRandom().nextLong();
    final Snapshot snapshot;
    final long baseId;
    final TransferContent content;
    final Set<String> readers = ConcurrentHashMap.newKeySet();
    volatile Deadline expiry = Deadline.afterMillis(IDLE_TRANSFER_MILLIS);

    Transfer(Snapshot snapshot, long baseId, TransferContent content) {
      this.snapshot = snapshot;
      this.baseId = baseId;
      this.content = content;
    }
  }

  private final AccessCheck accessCheck;
  private final ScheduledExecutorService timer;
  private final Map<Long, Transfer> transfers = new ConcurrentHashMap<>();
  private final ExecutorService exportThread = Tasks.createPool("mirror-export", 1, 64);
  private final ExecutorService readThread =
      Tasks.createPool("mirror-read", 1, 16 * TransferWindow.MAX_SIZE);

  /** Confined to {@code exportThread}. */
  private final SentSnapshots sentSnapshots = new SentSnapshots();

  private final RepeatedTask hashExpiry;

  SnapshotSender(AccessCheck accessCheck, ScheduledExecutorService timer) {
    hashExpiry =
        new RepeatedTask(
            "delete the row hashes of sent snapshots",
            sentSnapshots::deleteExpired,
            exportThread,
            timer);
    this.accessCheck = accessCheck;
    this.timer = timer;
  }

  CompletableFuture<byte[]> handleTransferRequest(Message message) {
    var request = parseMessage(MirrorProto.TransferRequest.parser(), message.payload());
    return accessCheck
        .authorizeRead(message.sender(), request.getOwner(), request.getSnapshotId())
        .thenCompose(
            store ->
                BlockingWork.submitWork(
                        readThread, () -> Optional.ofNullable(openDiff(store, request)))
                    .thenCompose(
                        diff ->
                            diff.map(CompletableFuture::completedFuture)
                                .orElseGet(
                                    () ->
                                        BlockingWork.submitWork(
                                            exportThread,
                                            () -> openRows(store, request, message.sender())))))
        .thenApply(transfer -> admitReader(transfer, message.sender()));
  }

  CompletableFuture<byte[]> handleChunkRequest(Message message) {
    var request = parseMessage(MirrorProto.ChunkRequest.parser(), message.payload());
    Transfer transfer = transfers.get(request.getTransferId());
    if (transfer == null
        || !transfer.readers.contains(message.sender())
        || request.getOffset() < 0) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND, "peer '" + message.sender() + "' has no such transfer open");
    }
    transfer.expiry = Deadline.afterMillis(IDLE_TRANSFER_MILLIS);
    long startNanos = System.nanoTime();
    return BlockingWork.submitWork(
        readThread,
        () -> {
          SubqueryPriority.yieldToSubqueries();
          return ChunkReply.encodeReply(
              transfer.content.readChunk(request.getOffset()), startNanos);
        });
  }

  @Override
  public void close() {
    exportThread.shutdownNow();
    readThread.shutdownNow();
    exportThread.close();
    sentSnapshots.close();
    transfers.values().forEach(this::closeTransfer);
  }

  /** Returns null unless the store has a diff from one of the reader's snapshots. */
  private @Nullable Transfer openDiff(SnapshotStore store, MirrorProto.TransferRequest request)
      throws IOException {
    Snapshot snapshot = getSnapshot(store, request);
    Path file = store.findDiffFile(snapshot.getId());
    if (file == null) {
      return null;
    }
    long baseId;
    try (DiffFile diff = new DiffFile(file)) {
      baseId = diff.getBaseId();
    } catch (PeerQueryException e) {
      LOGGER.warn("Ignoring the diff file {}: {}", file, e.getMessage());
      return null;
    }
    if (!request.getBaseIdsList().contains(baseId)) {
      return null;
    }
    Transfer open = findTransfer(snapshot, baseId);
    return open != null ? open : addFileTransfer(snapshot, baseId, file);
  }

  /**
   * Sends the rows that differ from the snapshot that {@code reader} was last sent, or else all.
   */
  private Transfer openRows(SnapshotStore store, MirrorProto.TransferRequest request, String reader)
      throws IOException {
    Snapshot snapshot = getSnapshot(store, request);
    RowHashFile base =
        sentSnapshots.findHashes(request.getOwner(), reader, request.getBaseIdsList());
    // The snapshot can be deleted during the export, so its hashes are copied first.
    RowHashFile hashes = sentSnapshots.copyHashes(request.getOwner(), reader, store, snapshot);
    try {
      Transfer diff =
          base != null && snapshot.hasColumnsOf(base) ? exportDiff(store, snapshot, base) : null;
      if (diff != null) {
        return diff;
      }
      Transfer earlier = findTransfer(snapshot, DiffFile.NO_BASE);
      StreamedRows rows = new StreamedRows(snapshot, earlier == null ? null : earlier.content);
      return addTransfer(new Transfer(snapshot, DiffFile.NO_BASE, rows));
    } finally {
      if (hashes != null) {
        sentSnapshots.recordTransfer(request.getOwner(), reader, hashes, snapshot.getByteCount());
        hashExpiry.requestRun();
      }
    }
  }

  /** Returns null if the diff cannot be written, as on a full disk. */
  private @Nullable Transfer exportDiff(SnapshotStore store, Snapshot snapshot, RowHashFile base) {
    try {
      Path file = store.createTemporaryFile();
      try {
        snapshot.writeDiff(file, base);
        return addFileTransfer(snapshot, base.getSnapshotId(), file);
      } finally {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      LOGGER.warn("Sending all rows, since the diff cannot be written: {}", e.toString());
      return null;
    }
  }

  private Transfer addFileTransfer(Snapshot snapshot, long baseId, Path file) throws IOException {
    return addTransfer(
        new Transfer(snapshot, baseId, new TransferContent.OfFile(FileChannel.open(file))));
  }

  private static Snapshot getSnapshot(SnapshotStore store, MirrorProto.TransferRequest request) {
    Snapshot snapshot = store.findSnapshot(request.getSnapshotId());
    if (snapshot == null) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND,
          "it lacks the snapshot "
              + Snapshot.formatId(request.getSnapshotId())
              + " of peer '"
              + request.getOwner()
              + "'");
    }
    return snapshot;
  }

  private @Nullable Transfer findTransfer(Snapshot snapshot, long baseId) {
    return transfers.values().stream()
        .filter(transfer -> transfer.snapshot.equals(snapshot) && transfer.baseId == baseId)
        .findAny()
        .orElse(null);
  }

  private Transfer addTransfer(Transfer transfer) {
    transfers.put(transfer.id, transfer);
    closeWhenIdle(transfer);
    return transfer;
  }

  private static byte[] admitReader(Transfer transfer, String reader) {
    transfer.readers.add(reader);
    transfer.expiry = Deadline.afterMillis(IDLE_TRANSFER_MILLIS);
    try {
      return MirrorProto.Transfer.newBuilder()
          .setTransferId(transfer.id)
          .setByteCount(transfer.content.getByteCount())
          .setHasBase(transfer.baseId != DiffFile.NO_BASE)
          .setBaseId(transfer.baseId)
          .build()
          .toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void closeWhenIdle(Transfer transfer) {
    if (transfer.expiry.isExpired()) {
      var _ = Tasks.submitTask(exportThread, () -> closeTransfer(transfer));
    } else {
      Tasks.scheduleUnlessDone(
          new CompletableFuture<>(),
          timer,
          transfer.expiry.getRemainingMillis() + 1,
          () -> closeWhenIdle(transfer));
    }
  }

  /** Closing frees the blocks of a large file, which can take seconds. */
  private boolean closeTransfer(Transfer transfer) {
    try {
      transfer.content.close();
    } catch (IOException e) {
      LOGGER.warn("Closing the file of a transfer failed: {}", e.toString());
    }
    return transfers.remove(transfer.id) != null;
  }
}
