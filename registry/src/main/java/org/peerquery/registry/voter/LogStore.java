package org.peerquery.registry.voter;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.RecordFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's Raft log, in one append-only file that each snapshot replaces atomically. A record is
 * durable once {@link #flush} returns. After a failed write nothing is appended until {@link
 * #replaceImage} has rewritten the file, so a partial record can only be the last. Thread-safe.
 */
final class LogStore implements RaftStore, AutoCloseable {
  /** Free space that changes leave unused, so that elections can be logged. */
  static final long RESERVE_BYTES = Long.getLong("peerquery.registry.diskReserveBytes", 8L << 20);

  private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);

  private final Path file;
  private final Consumer<LogImage> flushListener;
  private volatile @Nullable LogImage image;
  private volatile boolean damaged;
  private @Nullable FileChannel channel;

  /**
   * Whether the file is as this process found it, in the current format and without a torn record.
   */
  private boolean isResumable;

  private long fileId = ThreadLocalRandom.current().nextLong();

  /**
   * Bytes of the file.
   *
   * @param fileId changes whenever the file is replaced
   */
  @SuppressWarnings("ArrayRecordComponent") // The bytes are handed over, never compared.
  record Range(long fileId, long fileLength, byte[] bytes) {}

  LogStore(Path stateDirectory) throws IOException {
    this(stateDirectory, _ -> {});
  }

  /**
   * Reads the file, if it exists, and does not change it.
   *
   * @param flushListener receives the durable image before a flush returns, and may block or fail
   *     it
   */
  LogStore(Path stateDirectory, Consumer<LogImage> flushListener) throws IOException {
    this.flushListener = flushListener;
    file = resolveFile(stateDirectory);
    if (Files.exists(file)) {
      RecordFile content = RecordFile.readReplicatedFile(file);
      image = LogImage.replayFile(content);
      damaged = content.damaged() || image == null;
      isResumable =
          !damaged
              && content.hasCurrentFormat()
              && RecordFile.countBytes(content.records()) == Files.size(file);
      if (damaged) {
        LOGGER.error(
            "{} fails its checksum after {} records; the rest must come from other voters",
            file,
            content.records().size());
      }
    }
  }

  static Path resolveFile(Path stateDirectory) {
    return DurableFiles.resolveRegistryDirectory(stateDirectory).resolve("raft.log");
  }

  /**
   * Renames the log to {@code raft.log.retired}, which nothing reads. It may hold changes that
   * 'peer recover' gave up.
   */
  static void retireFile(Path stateDirectory) throws IOException {
    Path file = resolveFile(stateDirectory);
    if (Files.exists(file)) {
      Files.move(file, rotateRetiredFile(stateDirectory), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Returns the path {@code raft.log.retired}, after giving an existing file a numeric suffix. */
  static Path rotateRetiredFile(Path stateDirectory) throws IOException {
    Path retiredFile = resolveFile(stateDirectory).resolveSibling("raft.log.retired");
    for (int suffix = 1; Files.exists(retiredFile); suffix++) {
      Path target = retiredFile.resolveSibling(retiredFile.getFileName() + "." + suffix);
      if (!Files.exists(target)) {
        Files.move(retiredFile, target);
      }
    }
    return retiredFile;
  }

  /** Returns null if the file is missing or its snapshot is damaged. */
  @Nullable LogImage findImage() {
    return image;
  }

  LogImage getImage() {
    return Objects.requireNonNull(image);
  }

  /** Returns false if the file is known to have lost entries. An old copy counts as intact. */
  boolean isIntact() {
    return image != null && !damaged;
  }

  long getSpareByteCount() {
    return readSpareByteCount(file.resolveSibling("."));
  }

  static long readSpareByteCount(Path directory) {
    return directory.toFile().getUsableSpace() - RESERVE_BYTES;
  }

  private long getUsableByteCount() {
    return file.resolveSibling(".").toFile().getUsableSpace();
  }

  /**
   * Opens the file for appending, with {@code recovered} and {@code vote} as its durable content.
   * It rewrites the file, since an earlier sync may have failed, unless the disk is too full for
   * that.
   */
  @SuppressWarnings("ReferenceEquality") // Only this file's own image can be continued.
  synchronized void openLog(LogImage recovered, LogRecord.Vote vote) throws IOException {
    if (isResumable
        && recovered == image
        && getUsableByteCount() < Files.size(file) + Protocol.PAGE_BYTES) {
      isResumable = false;
      channel = FileChannel.open(file, StandardOpenOption.APPEND);
      appendRecord(vote);
      syncFile();
    } else {
      replaceImage(recovered.applyRecord(vote));
    }
  }

  /** Replaces the whole file durably. A damaged file is kept beside the new one. */
  synchronized void replaceImage(LogImage nextImage) throws IOException {
    close();
    if (damaged) {
      Files.copy(
          file, file.resolveSibling("raft.log.damaged"), StandardCopyOption.REPLACE_EXISTING);
    }
    fileId++;
    isResumable = false;
    DurableFiles.replaceFile(file, nextImage.encodeFile());
    image = nextImage;
    damaged = false;
    channel = FileChannel.open(file, StandardOpenOption.APPEND);
  }

  synchronized Range readRange(long offset) throws IOException {
    try (FileChannel input = FileChannel.open(file)) {
      ByteBuffer bytes = ByteBuffer.allocate(Protocol.PAGE_BYTES);
      int length = Math.max(0, input.read(bytes, offset));
      return new Range(fileId, input.size(), Arrays.copyOf(bytes.array(), length));
    }
  }

  /**
   * Appends a mark that need not be durable, since the leader repeats the commit index. Large
   * entries are compacted at once, also if the Raft node keeps them.
   */
  synchronized void markCommitted(long index) throws IOException {
    if (index > getImage().commitIndex()) {
      appendRecord(new LogRecord.Commit(index));
      LogImage compacted = getImage().compactLargeEntries();
      if (compacted.entries().size() < getImage().entries().size()) {
        replaceImage(compacted);
      }
    }
  }

  /** Does nothing: the endpoint is found by name in the log's last configuration. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  /** Does nothing: every log starts with a snapshot, which holds a configuration. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) throws IOException {
    appendRecord(new LogRecord.Vote(term.getTerm(), term.getVotedFor()));
    flush();
  }

  @Override
  public synchronized void persistLogEntries(List<LogEntry> entries) throws IOException {
    for (LogEntry entry : entries) {
      appendRecord(new LogRecord.Entry(entry));
    }
  }

  @Override
  public synchronized void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
    replaceImage(getImage().applyRecord(new LogRecord.Snapshot(chunk)));
  }

  @Override
  public synchronized void truncateLogEntriesFrom(long firstIndex) throws IOException {
    appendRecord(new LogRecord.Truncation(firstIndex));
  }

  /** Does nothing: {@link #persistSnapshotChunk} has dropped those entries. */
  @Override
  public void truncateLogEntriesUntil(long lastIndex) {}

  /** Does nothing: a snapshot has one chunk, so it is never partial. */
  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void flush() throws IOException {
    flushListener.accept(syncFile());
  }

  @Override
  public synchronized void close() throws IOException {
    FileChannel openChannel = channel;
    channel = null;
    if (openChannel != null) {
      openChannel.close();
    }
  }

  private synchronized LogImage syncFile() throws IOException {
    getChannel().force(false);
    appendPayload(RecordFile.createSyncMarker());
    return getImage();
  }

  private synchronized void appendRecord(LogRecord record) throws IOException {
    LogImage nextImage = getImage().applyRecord(record);
    appendPayload(record.encodeRecord());
    image = nextImage;
  }

  private void appendPayload(byte[] payload) throws IOException {
    try {
      DurableFiles.writeFully(getChannel(), RecordFile.encodeRecord(payload));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private FileChannel getChannel() throws IOException {
    if (channel == null) {
      throw new IOException(file + " is closed");
    }
    return channel;
  }
}
