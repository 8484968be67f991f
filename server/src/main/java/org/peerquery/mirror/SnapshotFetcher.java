package org.peerquery.mirror;

import static org.peerquery.wire.Messages.parseMessage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifest;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.SubqueryPriority;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.storage.snapshot.DiffFile;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.transport.Transport;
import org.peerquery.wire.Messages;

/**
 * Copies a snapshot from another member into a store: as a diff if the store has its base, and else
 * whole. The store accepts it only if its rows hash to the id. Methods block. Thread-safe.
 */
final class SnapshotFetcher {
  private static final long CHUNK_TIMEOUT_MILLIS = 30_000;
  private static final int CHUNK_ATTEMPT_COUNT = 3;
  private static final long CHUNK_RETRY_MILLIS = 500;
  private static final Duration MIN_PERMIT_TIMEOUT = Duration.ofSeconds(5);

  /** The snapshot to fetch. {@code byteCount} is the size of the owner's copy. */
  record Target(String owner, long snapshotId, long byteCount) {
    static Target fromManifest(Manifest manifest) {
      return new Target(manifest.member(), manifest.snapshotId(), manifest.byteCount());
    }
  }

  /** Follows the steps of a fetch, which start again if a source or a diff fails. */
  interface Listener {
    /** Prepares the disk, or throws. {@code base} is null for a transfer of all rows. */
    default void beginTransfer(long transferByteCount, @Nullable Snapshot base)
        throws IOException {}

    /** Runs repeatedly while another snapshot is built, and throws to end the wait. */
    default void checkWait(boolean hasTimedOut) throws IOException {}

    /** Returns the size that the new file may reach. */
    default long beginBuild() throws IOException {
      return Long.MAX_VALUE;
    }

    /** Runs after each {@link #beginTransfer}, whatever the outcome. */
    default void endTransfer() throws IOException {}
  }

  private record Chunk(long offset, long startNanos, CompletableFuture<Reply> reply) {}

  private record Reply(ByteString bytes, long endNanos) {}

  private final Transport transport;

  /** Indexing takes memory and a core, so one snapshot is built at a time. */
  private final Semaphore buildPermit = new Semaphore(1, true);

  SnapshotFetcher(Transport transport) {
    this.transport = transport;
  }

  /**
   * Lists the members that may have the snapshot of {@code manifest}. Only its owner keeps a diff.
   */
  List<String> listSources(Manifest manifest) {
    return Stream.of(
            List.of(manifest.member()), manifest.mirrors().holders(), manifest.mirrors().assigned())
        .flatMap(List::stream)
        .distinct()
        .filter(name -> !name.equals(transport.getLocalName()))
        .toList();
  }

  /** Tries {@code sources} in turn, and throws {@code UNAVAILABLE} with each one's problem. */
  Snapshot fetchSnapshot(
      Target target, List<String> sources, SnapshotStore store, Listener listener)
      throws IOException {
    List<String> problems = new ArrayList<>();
    for (String source : sources) {
      try {
        return fetchFrom(
            source,
            target,
            store,
            store.listSnapshots().stream().filter(Snapshot::canBeBase).toList(),
            listener);
      } catch (PeerQueryException e) {
        if (e.getCode() == ErrorCode.TOO_LARGE || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        problems.add("peer '" + source + "': " + e.getMessage());
      }
    }
    throw new PeerQueryException(
        ErrorCode.UNAVAILABLE,
        "no member supplied the snapshot "
            + Snapshot.formatId(target.snapshotId)
            + " of peer '"
            + target.owner
            + "'; "
            + (problems.isEmpty() ? "it has no mirror" : String.join("; ", problems)));
  }

  private Snapshot fetchFrom(
      String source, Target target, SnapshotStore store, List<Snapshot> bases, Listener listener)
      throws IOException {
    byte[] request =
        MirrorProto.TransferRequest.newBuilder()
            .setOwner(target.owner)
            .setSnapshotId(target.snapshotId)
            .addAllBaseIds(bases.stream().map(Snapshot::getId).toList())
            .build()
            .toByteArray();
    var transfer =
        parseMessage(
            MirrorProto.Transfer.parser(),
            Tasks.awaitResult(
                transport.sendRequest(
                    source,
                    MirrorProtocol.TRANSFER,
                    request,
                    MirrorProtocol.createWorkDeadline(target.byteCount))));
    Path file = store.createTemporaryFile();
    try {
      listener.beginTransfer(transfer.getByteCount(), findBase(transfer, bases));
      long startNanos = System.nanoTime();
      downloadFile(source, transfer, file);
      return buildSnapshot(target, store, file, listener, System.nanoTime() - startNanos);
    } catch (IOException | PeerQueryException e) {
      if (!transfer.getHasBase() || bases.isEmpty() || Thread.currentThread().isInterrupted()) {
        throw e;
      }
    } finally {
      listener.endTransfer();
      Files.deleteIfExists(file);
    }
    // The diff is damaged, or its base is damaged, deleted or too large to copy.
    return fetchFrom(source, target, store, List.of(), listener);
  }

  private static @Nullable Snapshot findBase(MirrorProto.Transfer transfer, List<Snapshot> bases) {
    return bases.stream()
        .filter(base -> transfer.getHasBase() && transfer.getBaseId() == base.getId())
        .findAny()
        .orElse(null);
  }

  private Snapshot buildSnapshot(
      Target target, SnapshotStore store, Path file, Listener listener, long downloadNanos)
      throws IOException {
    try (DiffFile diff = new DiffFile(file)) {
      if (diff.getSnapshotId() != target.snapshotId) {
        throw Messages.createError(
            "the transfer holds the snapshot " + Snapshot.formatId(diff.getSnapshotId()));
      }
    }
    try {
      // A short wait must not discard a long download.
      for (long timeoutNanos = 0;
          !buildPermit.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS);
          timeoutNanos = Math.max(downloadNanos, MIN_PERMIT_TIMEOUT.toNanos())) {
        listener.checkWait(/* hasTimedOut= */ timeoutNanos > 0);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Tasks.createStoppedError();
    }
    try {
      return store.applyDiff(file, SnapshotProgress.IGNORED, listener.beginBuild());
    } finally {
      buildPermit.release();
    }
  }

  private void downloadFile(String source, MirrorProto.Transfer transfer, Path file)
      throws IOException {
    TransferWindow window = new TransferWindow();
    ArrayDeque<Chunk> pending = new ArrayDeque<>();
    long nextOffset = 0;
    try (OutputStream output = Files.newOutputStream(file)) {
      while (nextOffset < transfer.getByteCount() || !pending.isEmpty()) {
        for (;
            nextOffset < transfer.getByteCount() && pending.size() < window.getSize();
            nextOffset += MirrorProtocol.CHUNK_BYTES) {
          pending.add(requestChunk(source, transfer, nextOffset));
        }
        Chunk chunk = pending.remove();
        // A connection that is lost for a moment must not restart a transfer of hours.
        for (int attempt = 1;
            attempt < CHUNK_ATTEMPT_COUNT && Tasks.awaitResultOrNull(chunk.reply) == null;
            attempt++) {
          Tasks.sleepMillis((attempt - 1) * CHUNK_RETRY_MILLIS);
          chunk = requestChunk(source, transfer, chunk.offset);
        }
        Reply reply = Tasks.awaitResult(chunk.reply);
        SubqueryPriority.yieldToSubqueries();
        ChunkReply decoded =
            ChunkReply.decodeReply(
                reply.bytes,
                (int) Math.min(MirrorProtocol.CHUNK_BYTES, transfer.getByteCount() - chunk.offset));
        window.recordRoundTrip(reply.endNanos - chunk.startNanos - decoded.serviceNanos());
        decoded.content().writeTo(output);
      }
    }
  }

  private Chunk requestChunk(String source, MirrorProto.Transfer transfer, long offset) {
    byte[] request =
        MirrorProto.ChunkRequest.newBuilder()
            .setTransferId(transfer.getTransferId())
            .setOffset(offset)
            .build()
            .toByteArray();
    return new Chunk(
        offset,
        System.nanoTime(),
        transport
            .sendRequest(
                source, MirrorProtocol.CHUNK, request, Deadline.afterMillis(CHUNK_TIMEOUT_MILLIS))
            .thenApply(bytes -> new Reply(Messages.wrapBytes(bytes), System.nanoTime())));
  }
}
