package org.peerquery.storage.snapshot;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.storage.bulk.SpillFile;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.connector.sqlite.PageFile;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.sqlite.SQLiteErrorCode;

/**
 * The snapshots of one member, at that member or at a mirror. Thread-safe, but only one thread at a
 * time may add or verify snapshots. Interrupting that thread cancels its work.
 *
 * <p>Each snapshot is one file, named by its id, which gets that name once it is complete and
 * synced. So a crash or a full disk loses no snapshot, and any number can be read at once. After a
 * small change the file is an {@linkplain PageFile overlay}, until {@link OverlayMerger} ends that.
 */
public final class SnapshotStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotStore.class);
  private static final String SNAPSHOT_SUFFIX = ".db";
  private static final String BASE_SUFFIX = ".base";
  private static final String DIFF_SUFFIX = ".diff";
  private static final String TEMPORARY_SUFFIX = SpillFile.SUFFIX;

  /** Matches the names of the files that a store creates. It leaves all others alone. */
  private static final Pattern FILE_NAME_PATTERN =
      Pattern.compile("[0-9a-f]{16}\\.(db|db\\.base|diff|[0-9]+\\.kept)|[0-9]{10,20}\\.tmp");

  private final Path directory;
  private final EvaluatorCounters counters;
  private final Map<Long, Snapshot> snapshots = new ConcurrentHashMap<>();

  /** Guarded by {@code this}. */
  private final OverlayMerger merger = new OverlayMerger(this);

  private final WordIndexRebuilder rebuilder = new WordIndexRebuilder(this);

  /** Guarded by {@code this}. */
  private boolean isClosed;

  /** Whether a build reads a base file, which no merge may then change. Guarded by {@code this}. */
  private boolean isBuildingOverlay;

  private SnapshotExporter.@Nullable ExportedState lastExport;

  /**
   * Opens the snapshots in {@code directory}, which need not exist, and deletes unfinished ones.
   */
  public SnapshotStore(Path directory, EvaluatorCounters counters) throws IOException {
    this.directory = directory.toAbsolutePath();
    this.counters = counters;
    for (Path file : listStoreFiles(this.directory)) {
      if (file.toString().endsWith(TEMPORARY_SUFFIX)) {
        Files.delete(file);
      } else if (file.toString().endsWith(SNAPSHOT_SUFFIX)) {
        openSavedSnapshot(file);
      }
    }
    deleteUnusedBaseFiles();
    scheduleRebuilds();
  }

  private synchronized void scheduleRebuilds() {
    snapshots.values().stream()
        .filter(Snapshot::hasUnreliableWordIndex)
        .forEach(rebuilder::scheduleRebuild);
  }

  /** Lists the files that a store has created in {@code directory}, which need not exist. */
  public static List<Path> listStoreFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> FILE_NAME_PATTERN.matcher(String.valueOf(file.getFileName())).matches())
          .toList();
    }
  }

  public @Nullable Snapshot findSnapshot(long snapshotId) {
    return snapshots.get(snapshotId);
  }

  /**
   * Like {@link #findSnapshot}, but deletes a snapshot whose file is damaged or missing. Blocks
   * while it reads the whole file.
   *
   * @param forcesCheck whether to read a verified file that has no new modification time or read
   *     error
   */
  public @Nullable Snapshot findIntactSnapshot(long snapshotId, boolean forcesCheck)
      throws IOException {
    Snapshot snapshot = findSnapshot(snapshotId);
    if (snapshot == null
        || !(forcesCheck || snapshot.needsVerification())
        || snapshot.verifyFile()) {
      return snapshot;
    }
    LOGGER.warn("Discarding the snapshot file {}, which is damaged or missing", snapshot.getFile());
    deleteSnapshot(snapshotId);
    return null;
  }

  public List<Snapshot> listSnapshots() {
    return List.copyOf(snapshots.values());
  }

  /** Returns the diff from which {@link #exportSnapshot} built a snapshot, if that had a base. */
  public @Nullable Path findDiffFile(long snapshotId) {
    Path file = resolveFile(snapshotId, DIFF_SUFFIX);
    return Files.exists(file) ? file : null;
  }

  /** Creates an empty file, which the caller deletes. After a crash the next start deletes it. */
  public Path createTemporaryFile() throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      syncFile(Objects.requireNonNull(directory.getParent()));
    }
    return createTemporaryFile(directory);
  }

  static Path createTemporaryFile(Path directory) throws IOException {
    return Files.createTempFile(directory, "", TEMPORARY_SUFFIX);
  }

  /**
   * Returns the durable snapshot of all that the database has committed, which is an existing one
   * if that has the same rows and layout. Only the rows that differ from {@code base} are written.
   * Throws {@code DATABASE_ERROR} if the database cannot be read.
   */
  public Snapshot exportSnapshot(
      Catalog catalog, @Nullable Snapshot base, SnapshotProgress progress) throws IOException {
    Snapshot intactBase =
        base != null && base.canBeBase()
            ? findIntactSnapshot(base.getId(), /* forcesCheck= */ true)
            : null;
    Path diffFile = createTemporaryFile();
    try {
      lastExport =
          new SnapshotExporter(catalog, intactBase, diffFile, progress).exportDiff(lastExport);
      if (intactBase != null
          && intactBase.getId() == lastExport.snapshotId()
          && !intactBase.isOutdated()
          && !intactBase.needsVerification()) {
        return intactBase;
      }
      Snapshot snapshot = applyDiff(diffFile, progress, Long.MAX_VALUE, intactBase);
      long baseId;
      try (DiffFile diff = new DiffFile(diffFile)) {
        baseId = diff.getBaseId();
      }
      if (baseId != DiffFile.NO_BASE && baseId != snapshot.getId()) {
        moveDurably(diffFile, resolveFile(snapshot.getId(), DIFF_SUFFIX));
      }
      return snapshot;
    } finally {
      Files.deleteIfExists(diffFile);
    }
  }

  /**
   * Returns the durable snapshot that {@code diffFile} leads to. The base stays as it is. Throws
   * {@code NOT_FOUND} if this store lacks the base, and {@code MALFORMED_MESSAGE} unless the
   * resulting rows hash to the diff's snapshot id.
   */
  public Snapshot applyDiff(Path diffFile, SnapshotProgress progress) throws IOException {
    return applyDiff(diffFile, progress, Long.MAX_VALUE);
  }

  /** Also throws {@code TOO_LARGE} instead of growing the new file past {@code maxByteCount}. */
  public Snapshot applyDiff(Path diffFile, SnapshotProgress progress, long maxByteCount)
      throws IOException {
    return applyDiff(diffFile, progress, maxByteCount, null);
  }

  /** The pages of {@code verifiedBase} are not verified again. */
  private Snapshot applyDiff(
      Path diffFile, SnapshotProgress progress, long maxByteCount, @Nullable Snapshot verifiedBase)
      throws IOException {
    Path file = createTemporaryFile();
    try (DiffFile diff = new DiffFile(diffFile)) {
      Snapshot existing = findSnapshot(diff.getSnapshotId());
      if (existing != null && !existing.isOutdated() && existing.verifyFile()) {
        return existing;
      }
      Snapshot base = findSnapshot(diff.getBaseId());
      if (base == null && diff.getBaseId() != DiffFile.NO_BASE) {
        throw new PeerQueryException(
            ErrorCode.NOT_FOUND,
            "the diff needs the snapshot " + Snapshot.formatId(diff.getBaseId()));
      }
      SnapshotBuilder builder = new SnapshotBuilder(diff, base, progress);
      if (base != null
          && existing == null
          && builder.prefersOverlay(Files.size(diffFile))
          && (base.equals(verifiedBase) || base.verifyFile())
          && beginOverlay(base, diff.getSnapshotId())) {
        try {
          builder.buildOverlay(file, findPagesToMerge(base), maxByteCount);
          return addSnapshot(file, diff.getSnapshotId());
        } finally {
          endOverlay();
        }
      }
      builder.buildFile(file, maxByteCount);
      return addSnapshot(file, diff.getSnapshotId());
    } catch (SQLException e) {
      if (maxByteCount != Long.MAX_VALUE
          && StoreConnection.hasErrorCode(e, SQLiteErrorCode.SQLITE_FULL)) {
        throw new PeerQueryException(
            ErrorCode.TOO_LARGE,
            "the snapshot does not fit in the " + maxByteCount + " bytes that are free for it",
            e);
      }
      throw new IOException("cannot write a snapshot in " + directory + ": " + e.getMessage(), e);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /**
   * Returns the durable snapshot that has the rows of {@code source} in the tables of {@code
   * layout}. It reads no database.
   */
  public Snapshot copyTables(Snapshot source, Layout layout, SnapshotProgress progress)
      throws IOException {
    Path diffFile = createTemporaryFile();
    try {
      source.writeTables(diffFile, layout);
      return applyDiff(diffFile, progress);
    } finally {
      Files.deleteIfExists(diffFile);
    }
  }

  /** Links the base file durably. Returns false if the file system has no hard links. */
  private synchronized boolean beginOverlay(Snapshot base, long snapshotId) throws IOException {
    Path link = PageFile.resolveBase(resolveFile(snapshotId, SNAPSHOT_SUFFIX));
    Files.deleteIfExists(link);
    try {
      Files.createLink(link, base.getBaseFile());
    } catch (FileSystemException | UnsupportedOperationException e) {
      LOGGER.debug("Copying {}, which cannot be linked", base.getBaseFile(), e);
      return false;
    }
    syncFile(directory);
    isBuildingOverlay = true;
    return true;
  }

  private synchronized BitSet findPagesToMerge(Snapshot base) throws IOException {
    return merger.findPagesToMerge(base);
  }

  private synchronized void endOverlay() throws IOException {
    isBuildingOverlay = false;
    deleteUnusedBaseFiles();
  }

  /** Deletes the links that a failed build, a replaced overlay or a crash has left. */
  private synchronized void deleteUnusedBaseFiles() throws IOException {
    for (Path link : listStoreFiles(directory)) {
      String name = String.valueOf(link.getFileName());
      if (name.endsWith(BASE_SUFFIX)) {
        Snapshot user = findSnapshot(parseId(link));
        // A file that did not open may do so after the next start.
        if (user != null
            ? !user.isOverlay()
            : Files.notExists(resolveFile(parseId(link), SNAPSHOT_SUFFIX))) {
          Files.delete(link);
        }
      }
    }
  }

  /**
   * Merges the overlays whose base file no other snapshot needs, which erases the rows of deleted
   * snapshots from it. Returns whether a later call may merge more.
   */
  synchronized boolean mergeOverlays() {
    return isBuildingOverlay || merger.mergeOverlays();
  }

  /** Makes {@code rebuiltFile} the file of {@code snapshot}, unless this store has dropped that. */
  synchronized void replaceFile(Snapshot snapshot, Path rebuiltFile)
      throws IOException, SQLException {
    if (!isClosed && snapshot.equals(findSnapshot(snapshot.getId()))) {
      rebuilder.cancelRebuild(snapshot, /* interruptsAttempt= */ false);
      addSnapshot(rebuiltFile, snapshot.getId());
    }
  }

  private void closeSnapshot(Snapshot snapshot) {
    rebuilder.cancelRebuild(snapshot, /* interruptsAttempt= */ true);
    snapshot.closeEvaluator();
  }

  /** Replaces an outdated or damaged file of the same {@code snapshotId}. */
  private synchronized Snapshot addSnapshot(Path builtFile, long snapshotId)
      throws IOException, SQLException {
    Path snapshotFile = resolveFile(snapshotId, SNAPSHOT_SUFFIX);
    moveDurably(builtFile, snapshotFile);
    Snapshot snapshot = new Snapshot(snapshotFile, snapshotId, counters);
    snapshot.markVerified();
    Snapshot replaced = snapshots.put(snapshotId, snapshot);
    if (replaced != null) {
      closeSnapshot(replaced);
    }
    // The link of a running build has no snapshot yet.
    if (!isBuildingOverlay) {
      deleteUnusedBaseFiles();
    }
    return snapshot;
  }

  /** Fails the snapshot's running subqueries, and deletes its file and its diff. */
  public synchronized void deleteSnapshot(long snapshotId) throws IOException {
    Snapshot snapshot = snapshots.get(snapshotId);
    if (snapshot != null) {
      closeSnapshot(snapshot);
    }
    Files.deleteIfExists(resolveFile(snapshotId, DIFF_SUFFIX));
    Path file = resolveFile(snapshotId, SNAPSHOT_SUFFIX);
    if (Files.deleteIfExists(file)) {
      merger.addDeletedFile(file);
    }
    Files.deleteIfExists(PageFile.resolveBase(file));
    snapshots.remove(snapshotId);
    var _ = mergeOverlays();
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    snapshots.values().forEach(this::closeSnapshot);
  }

  Path getDirectory() {
    return directory;
  }

  private void openSavedSnapshot(Path file) throws IOException {
    try {
      long snapshotId = parseId(file);
      snapshots.put(snapshotId, new Snapshot(file, snapshotId, counters));
    } catch (SQLException | PeerQueryException e) {
      LOGGER.warn("Ignoring the snapshot file {}, which can be deleted: {}", file, e.getMessage());
    }
  }

  private static long parseId(Path file) {
    String name = String.valueOf(file.getFileName());
    return HexFormat.fromHexDigitsToLong(name, 0, name.indexOf('.'));
  }

  private Path resolveFile(long snapshotId, String suffix) {
    return directory.resolve(Snapshot.formatId(snapshotId) + suffix);
  }

  void moveDurably(Path source, Path target) throws IOException {
    syncFile(source);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncFile(directory);
  }

  static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }
}
