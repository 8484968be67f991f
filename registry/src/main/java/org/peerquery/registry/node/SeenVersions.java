package org.peerquery.registry.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.protocol.VersionStamp;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.peerquery.registry.witness.MarkRegister;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest committed state that this member has seen. Its requests carry that, which exposes
 * voters with old disks. It is stored unless the voters have witnesses for this purpose.
 * Thread-safe.
 */
final class SeenVersions implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SeenVersions.class);

  /** A slow disk delays a query or an acknowledgement by at most this time. */
  private static final long WRITE_TIMEOUT_MILLIS = 250;

  private final MemberDirectory directory;
  private final Path file;
  private final Versions versionsAtStart;
  private final ExecutorService writeThread = Tasks.createPool("registry-seen", 1, 1);
  private volatile VersionStamp stamp;
  private CompletableFuture<Boolean> pendingWrite = CompletableFuture.completedFuture(true);
  private boolean isWriteQueued;

  // Confined to writeThread.
  private boolean hasWriteFailed;

  SeenVersions(MemberDirectory directory) {
    this.directory = directory;
    file = resolveFile(directory.getStateDirectory());
    try {
      stamp =
          RecordFile.readRecords(file).stream()
              .map(VersionStamp::decodeStamp)
              .findFirst()
              .orElse(VersionStamp.NONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    versionsAtStart = stamp.versions();
  }

  /** Prepares {@code stateDirectory} for another network. */
  static void deleteFile(Path stateDirectory) throws IOException {
    Files.deleteIfExists(resolveFile(stateDirectory));
  }

  VersionStamp getStamp() {
    return stamp;
  }

  Versions getVersionsAtStart() {
    return versionsAtStart;
  }

  /**
   * Completes once the newest stamp is stored, or its write has failed or timed out. It does not
   * fail.
   */
  synchronized CompletableFuture<Boolean> getPendingWrite() {
    return pendingWrite;
  }

  /**
   * Takes {@code seen} if it is newer. Its voter must have compared this member's stamp with its
   * history.
   */
  synchronized void recordStamp(VersionStamp seen) {
    if (!seen.versions().isNewerThan(stamp.versions())
        || stamp.versions().exceedsEither(seen.versions())) {
      return;
    }
    stamp = seen;
    if (!isWriteQueued && !MarkRegister.supportsWitnesses(directory.getDirectory())) {
      pendingWrite =
          Tasks.submitTask(writeThread, this::writeStamp)
              .exceptionally(_ -> false)
              .completeOnTimeout(false, WRITE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      isWriteQueued = true;
    }
  }

  @Override
  public void close() {
    writeThread.close();
  }

  private boolean writeStamp() {
    synchronized (this) {
      isWriteQueued = false;
    }
    try {
      DurableFiles.replaceFile(file, RecordFile.encodeFile(List.of(stamp.toProto().toByteArray())));
      hasWriteFailed = false;
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOGGER.warn("cannot write {}: {}", file, e.toString());
      }
      hasWriteFailed = true;
    }
    return !hasWriteFailed;
  }

  private static Path resolveFile(Path stateDirectory) {
    return DurableFiles.resolveRegistryDirectory(stateDirectory).resolve("seen");
  }
}
