package org.peerquery.storage.snapshot;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Words;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.model.ValueType;
import org.peerquery.proto.LayoutProto;
import org.peerquery.proto.SnapshotProto;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.config.PeerConfig;
import org.peerquery.storage.connector.Session;
import org.peerquery.storage.connector.sqlite.ImmutableSession;
import org.peerquery.storage.connector.sqlite.PageChecksums;
import org.peerquery.storage.connector.sqlite.PageFile;
import org.peerquery.storage.scheduler.DatabaseEvaluator;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.scheduler.SubqueryEvaluator;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.wire.LayoutCodec;
import org.peerquery.wire.Messages;
import org.peerquery.wire.PackedValues;
import org.slf4j.LoggerFactory;

/**
 * One immutable state of a member's published tables, in a file of a {@link SnapshotStore}. It
 * evaluates subqueries with its id as the state id. Thread-safe.
 */
public final class Snapshot implements SubqueryEvaluator {

  private static final long UNVERIFIED = -1;

  /** Subqueries wait for the verification of a file without page checksums until it is this old. */
  private static final long VERIFICATION_TIMEOUT_MILLIS = 5_000;

  private final Path file;
  private final SnapshotProto.SnapshotMetadata metadata;
  private final Layout layout;
  private final RequestedFilters filters;
  private final RowArrays arrays = new RowArrays(this);
  private volatile long byteCount;
  private final EvaluatorCounters counters;

  /**
   * The columns in which the export of an earlier release may have lost values: period columns with
   * a NULL, and the record column of a table with a row without a key.
   */
  private final List<ColumnId> incompleteColumns = new ArrayList<>();

  /** False for a file of release 0.2.0, until its content is verified. */
  private volatile boolean hasPageChecksums;

  /** See {@link PageFile}. */
  private volatile boolean isOverlay;

  /** Whether subqueries may read the file. */
  private volatile boolean isReadable;

  /** Whether the summary and the word indexes may be used, which needs a verification too. */
  private volatile boolean hasIntactSearchIndexes;

  private final boolean hasUnreliableWordIndex;

  /** The latest verification of a file without page checksums. Guarded by {@code this}. */
  private @Nullable CompletableFuture<Boolean> contentVerification;

  /** Completes with {@link #contentVerification}, or at its timeout. Guarded by {@code this}. */
  private CompletableFuture<Boolean> verificationWait = CompletableFuture.completedFuture(true);

  /** Started by the first subquery, since a mirror may never get one. Guarded by {@code this}. */
  private @Nullable DatabaseEvaluator evaluator;

  private boolean isClosed;
  private volatile boolean isDamaged;
  private volatile boolean hasReadError;

  /** The modification time that the file had when it was built or last verified. */
  private volatile long verifiedModificationMillis = UNVERIFIED;

  private final AtomicInteger runningTaskCount = new AtomicInteger();
  private volatile long lastCompletionNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);

  Snapshot(Path file, long snapshotId, EvaluatorCounters counters)
      throws IOException, SQLException {
    this.file = file;
    this.counters = counters;
    this.byteCount = Files.size(file);
    try (PageFile pages = PageFile.openFile(file)) {
      hasPageChecksums = pages.getContentId() == snapshotId;
      isOverlay = pages.isOverlay();
    }
    isReadable = hasPageChecksums;
    hasIntactSearchIndexes = hasPageChecksums;
    try (StoreConnection connection = openConnection()) {
      metadata = connection.readMetadata();
      if (metadata.getSnapshotId() != snapshotId) {
        throw new SQLException("it holds the snapshot " + formatId(metadata.getSnapshotId()));
      }
      if (metadata.getFormatVersion() != StoreSchema.FORMAT_VERSION) {
        throw new SQLException("unknown format version " + metadata.getFormatVersion());
      }
      layout = LayoutCodec.decodeLayout(metadata.getLayout());
      filters =
          new RequestedFilters(
              file, layout, metadata, connection.readSummary(), RequestedFilters.SHARED_EXECUTOR);
      for (int index = 0; index < layout.tables().size(); index++) {
        addIncompleteColumns(connection, index);
      }
      hasUnreliableWordIndex =
          metadata.getFileRevision() < StoreSchema.CHECKED_DELETION_REVISION
              && WordIndex.hasDeletedInPlace(connection, layout);
    }
  }

  private void addIncompleteColumns(StoreConnection connection, int tableIndex)
      throws SQLException {
    List<Column> columns = layout.tables().get(tableIndex).columns();
    if (!metadata.getKeepsEqualRows()
        && connection.queryNumber(StoreSchema.formatKeylessRowQuery(layout, tableIndex)) != 0) {
      incompleteColumns.add(new ColumnId(tableIndex, columns.size()));
    }
    for (int index = 0; index < columns.size(); index++) {
      if (metadata.getPeriodRevision() < Messages.PERIOD_REVISION
          && columns.get(index).type() == ValueType.PERIOD
          && connection.queryNumber(StoreSchema.formatNullQuery(tableIndex, index)) != 0) {
        incompleteColumns.add(new ColumnId(tableIndex, index));
      }
    }
  }

  public static String formatId(long snapshotId) {
    return HexFormat.of().toHexDigits(snapshotId);
  }

  /** Returns {@code layout} as a snapshot of it has it: with an index on every column. */
  public static Layout toSnapshotLayout(Layout layout) {
    LayoutProto.Layout.Builder encoded = LayoutCodec.encodeLayout(layout).toBuilder();
    for (int tableIndex = 0; tableIndex < encoded.getTablesCount(); tableIndex++) {
      LayoutProto.Table.Builder table = encoded.getTables(tableIndex).toBuilder();
      for (int column = 0; column < table.getColumnsCount(); column++) {
        table.setColumns(column, table.getColumns(column).toBuilder().setIndexed(true));
      }
      encoded.setTables(tableIndex, table);
    }
    return LayoutCodec.decodeLayout(encoded.build());
  }

  /** Returns the hash of the rows and the layout, which is never 0. */
  public long getId() {
    return metadata.getSnapshotId();
  }

  public Layout getLayout() {
    return layout;
  }

  public DataSummary getSummary() {
    return filters.getSummary();
  }

  public long getRowCount() {
    return metadata.getTablesList().stream()
        .mapToLong(SnapshotProto.SnapshotMetadata.Table::getRowCount)
        .sum();
  }

  /** Returns the size of the file, indexes included. */
  public long getByteCount() {
    return byteCount;
  }

  /** Writes a diff without a base, from which another store builds this snapshot. */
  public void writeRows(Path diffFile) throws IOException {
    writeRows(Files.newOutputStream(diffFile));
  }

  /** Writes the same bytes in each call, and closes {@code output}. */
  public void writeRows(OutputStream output) throws IOException {
    writeDiff(output, null, layout);
  }

  /** Returns the id of the snapshot that has only the tables of {@code subset}. */
  public long computeSubsetId(Layout subset) {
    return TableDigest.computeSnapshotId(
        subset,
        listTables(subset).stream().map(table -> metadata.getTables(table.index())).toList());
  }

  /** Writes the diff without a base that leads to {@link #computeSubsetId}. */
  void writeTables(Path diffFile, Layout subset) throws IOException {
    writeDiff(Files.newOutputStream(diffFile), null, subset);
  }

  private List<PublishedTable> listTables(Layout subset) {
    List<String> names = subset.tables().stream().map(Table::name).toList();
    return StoreSchema.createSchema(layout, metadata).tables().stream()
        .filter(table -> names.contains(layout.tables().get(table.index()).name()))
        .toList();
  }

  /** Writes the diff from {@code base}, which must pass {@link #hasColumnsOf}. */
  public void writeDiff(Path diffFile, RowHashFile base) throws IOException {
    writeDiff(Files.newOutputStream(diffFile), base, layout);
  }

  private void writeTable(
      StoreConnection connection, int tableIndex, @Nullable RowHashFile base, DiffWriter diff)
      throws IOException, SQLException {
    Path directory = Objects.requireNonNull(file.getParent());
    List<ValueType> types = StoreSchema.listTypes(layout, tableIndex);
    StoredRows rows = StoredRows.ofFile(connection, tableIndex, types, new BitSet());
    if (base == null) {
      try (RowNumberer numberer = new RowNumberer(directory)) {
        rows.visitRows(
            (cells, hash) -> {
              ByteString packed = PackedValues.packRow(StoredCells.decodeRow(cells, types));
              diff.insertRow(
                  RowHash.hashRow(packed).equals(hash)
                      ? packed
                      : numberer.numberRepetition(packed));
            },
            Long.MAX_VALUE);
      }
      return;
    }
    try (TableDiffer differ =
        new TableDiffer(
            base.openTable(tableIndex),
            base.getMetadata().getTables(tableIndex),
            diff,
            directory,
            TableDiffer.DEFAULT_MAX_HASH_COUNT)) {
      // Only rows without a key are stored twice.
      rows.visitRows(
          (cells, _) ->
              differ.addRow(
                  PackedValues.packRow(StoredCells.decodeRow(cells, types)), /* lacksKey= */ true),
          Long.MAX_VALUE);
      differ.finishTable(Snapshot::checkInterruption);
    }
  }

  private void writeDiff(OutputStream output, @Nullable RowHashFile base, Layout subset)
      throws IOException {
    try (DiffWriter diff = new DiffWriter(output);
        StoreConnection connection = openConnection()) {
      for (PublishedTable table : listTables(subset)) {
        writeTable(connection, table.index(), base, diff);
        diff.finishTable();
      }
      diff.writeFooter(
          base == null ? DiffFile.NO_BASE : base.getSnapshotId(),
          computeSubsetId(subset),
          subset,
          metadata.getKeepsEqualRows(),
          metadata.getPeriodRevision());
    } catch (SQLException e) {
      throw recordReadError(e);
    } finally {
      // A receiver that refuses the rows does not report that.
      verifiedModificationMillis = UNVERIFIED;
    }
  }

  public boolean hasColumnsOf(RowHashFile base) {
    return StoreSchema.hasSameColumns(
        LayoutCodec.decodeLayout(base.getMetadata().getLayout()), layout);
  }

  /** Returns whether a diff may be applied to a copy of the file, which needs its checksum. */
  public boolean canBeBase() {
    return metadata.getFileRevision() > 0 && hasPageChecksums && !isDamaged;
  }

  /** Returns whether a publish of the same rows builds the file again. */
  public boolean isOutdated() {
    return !canBeBase() || !hasCurrentTokenizer() || mayLackValues() || hasUnreliableWordIndex;
  }

  /**
   * Returns whether an earlier release has deleted from a word index without the check of {@link
   * DoclistIndexes}. Searches then scan.
   */
  boolean hasUnreliableWordIndex() {
    return hasUnreliableWordIndex;
  }

  /** Returns whether some subqueries fail, since the export may have lost records or periods. */
  public boolean mayLackValues() {
    return !incompleteColumns.isEmpty();
  }

  /** Reads all rows, and returns the id that they have if equal ones are stored once. */
  public long computeDeduplicatedId() throws IOException {
    try (Session session = createSession()) {
      return SnapshotContent.computeId(
          session, file, layout, metadata, SnapshotContent.EqualRows.OMITTED);
    } catch (SQLException e) {
      throw recordReadError(e);
    }
  }

  /** Loads and compiles the subquery path with a few lookups. Blocks for up to a second. */
  public void runWarmUp() {
    DatabaseEvaluator started = isReadable ? startEvaluator() : null;
    if (started != null) {
      started.runWarmUp();
    }
  }

  /**
   * Builds the value indexes and row arrays that subqueries of {@code previous} have needed. Scans
   * their tables.
   */
  public void rebuildIndexes(Snapshot previous) {
    DatabaseEvaluator used = previous.findEvaluator();
    DatabaseEvaluator started = used != null && isReadable ? startEvaluator() : null;
    if (used != null && started != null) {
      try (Session session = createSession()) {
        started.rebuildIndexes(used, session);
      }
      arrays.rebuildArrays(previous.arrays);
    }
  }

  @Override
  public void submitBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    List<Task> accepted = mayLackValues() ? refuseIncompleteReads(tasks, listener) : tasks;
    if (accepted.isEmpty()) {
      return;
    }
    if (isReadable) {
      evaluateBatch(accepted, listener);
    } else {
      var _ = joinContentVerification().whenComplete((_, _) -> evaluateBatch(accepted, listener));
    }
  }

  @Override
  public void submitInlineBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    DatabaseEvaluator started = isReadable && !mayLackValues() ? startEvaluator() : null;
    if (started == null) {
      submitBatch(tasks, listener);
    } else {
      started.submitInlineBatch(tasks, trackTasks(tasks, listener));
    }
  }

  /** Fails the tasks that read one of {@link #incompleteColumns}, and returns the others. */
  private List<Task> refuseIncompleteReads(List<Task> tasks, Consumer<List<Completion>> listener) {
    List<Task> accepted = new ArrayList<>();
    for (Task task : tasks) {
      if (readsIncompleteColumn(task)) {
        listener.accept(Completion.failTasks(List.of(task), UnreachedReason.DATABASE_ERROR));
      } else {
        accepted.add(task);
      }
    }
    return accepted;
  }

  private boolean readsIncompleteColumn(Task task) {
    try {
      return Arrays.stream(GoalCodec.decodeMergedSubquery(task.subquery()).atoms())
          .anyMatch(
              atom ->
                  incompleteColumns.stream()
                      .anyMatch(
                          column ->
                              column.tableIndex() == atom.getTableIndex()
                                  && atom.getVariable(column.columnIndex()) != Atom.UNUSED));
    } catch (PeerQueryException e) {
      // The evaluator reports a malformed subquery.
      return false;
    }
  }

  private void evaluateBatch(List<Task> tasks, Consumer<List<Completion>> listener) {
    DatabaseEvaluator started = isReadable ? startEvaluator() : null;
    if (started != null) {
      started.submitBatch(tasks, trackTasks(tasks, listener));
    } else {
      listener.accept(Completion.failTasks(tasks, UnreachedReason.UNREACHABLE));
    }
  }

  /** Counts {@code tasks} as running until the returned listener gets their completions. */
  private Consumer<List<Completion>> trackTasks(
      List<Task> tasks, Consumer<List<Completion>> listener) {
    runningTaskCount.addAndGet(tasks.size());
    return completions -> {
      for (Completion completion : completions) {
        if (completion.result().failure() == UnreachedReason.DATABASE_ERROR) {
          hasReadError = true;
        }
      }
      lastCompletionNanos = System.nanoTime();
      runningTaskCount.addAndGet(-completions.size());
      listener.accept(completions);
    };
  }

  @Override
  public void findCurrentSummary(Consumer<@Nullable DataSummary> listener) {
    listener.accept(hasIntactSearchIndexes ? getSummary() : null);
  }

  @Override
  public void requestFilter(FilterDefinition definition) {
    // All filters of a summary must have the spellings of one tokenizer.
    if (!isDamaged && hasPageChecksums && hasCurrentTokenizer()) {
      filters.requestFilter(definition);
    }
  }

  /** Returns whether no subquery runs, and none has ended within {@code millis}. */
  boolean isIdleFor(long millis) {
    return runningTaskCount.get() == 0
        && System.nanoTime() - lastCompletionNanos >= TimeUnit.MILLISECONDS.toNanos(millis);
  }

  Path getFile() {
    return file;
  }

  SnapshotProto.SnapshotMetadata getMetadata() {
    return metadata;
  }

  boolean isOverlay() {
    return isOverlay;
  }

  /** Returns a name of the complete file that holds most pages. */
  Path getBaseFile() {
    return isOverlay ? PageFile.resolveBase(file) : file;
  }

  /** Renames {@code completeFile}, which has the same pages, to the file of this overlay. */
  void replaceOverlay(Path completeFile) throws IOException {
    boolean isVerified = !needsVerification();
    Files.move(completeFile, file, StandardCopyOption.ATOMIC_MOVE);
    isOverlay = false;
    byteCount = Files.size(file);
    if (isVerified) {
      markVerified();
    }
  }

  void markVerified() {
    verifiedModificationMillis = file.toFile().lastModified();
  }

  /**
   * Returns whether the file is unverified, was modified or deleted since, or has failed a read.
   */
  boolean needsVerification() {
    return isDamaged || hasReadError || file.toFile().lastModified() != verifiedModificationMillis;
  }

  /** Reads the whole file, and returns whether it is intact. */
  boolean verifyFile() throws IOException {
    long modificationMillis = file.toFile().lastModified();
    if (isDamaged
        || (hasPageChecksums ? !PageFile.verifyFile(file) : !awaitContentVerification())) {
      isDamaged = true;
      return false;
    }
    hasReadError = false;
    verifiedModificationMillis = modificationMillis;
    return true;
  }

  private boolean awaitContentVerification() throws IOException {
    try {
      return startContentVerification().get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the verification of " + file + " was cancelled");
    } catch (ExecutionException e) {
      throw new IOException("cannot verify " + file + ": " + e.getCause(), e);
    }
  }

  /** Returns the running verification, or starts one. */
  private synchronized CompletableFuture<Boolean> startContentVerification() {
    if (contentVerification == null || contentVerification.isDone()) {
      contentVerification =
          isClosed || isDamaged || hasPageChecksums
              ? CompletableFuture.completedFuture(!isDamaged)
              : SnapshotContent.submitVerification(this::verifyContent);
      verificationWait =
          contentVerification.copy().orTimeout(VERIFICATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
    return contentVerification;
  }

  private synchronized CompletableFuture<Boolean> joinContentVerification() {
    var _ = startContentVerification();
    return verificationWait;
  }

  /** Adds the page checksums if the file is intact, so that no later start repeats this. */
  private boolean verifyContent() throws IOException {
    if (!SnapshotContent.verifyContent(file, layout, metadata)) {
      isDamaged = true;
      isReadable = false;
      return false;
    }
    hasIntactSearchIndexes = SnapshotContent.verifySearchIndexes(file, layout, metadata);
    try {
      if (hasIntactSearchIndexes) {
        PageChecksums.writeTrailer(file, getId());
        byteCount = Files.size(file);
        hasPageChecksums = true;
      } else {
        LoggerFactory.getLogger(Snapshot.class)
            .warn(
                "Reading {} without its summary and word indexes until the next publish, since they fail their verification",
                file);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(Snapshot.class)
          .warn(
              "Reading {} without page checksums, which cannot be written: {}", file, e.toString());
    }
    isReadable = true;
    return true;
  }

  private Session createSession() {
    return new ImmutableSession(
        file, getId(), hasPageChecksums, getRowCount() < RowArrays.MIN_ROW_COUNT ? null : arrays);
  }

  StoreConnection openConnection() throws SQLException {
    return hasPageChecksums
        ? StoreConnection.openVerified(file)
        : StoreConnection.openForReading(file);
  }

  private static void checkInterruption() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException("the diff was cancelled");
    }
  }

  private boolean hasCurrentTokenizer() {
    return metadata.getTokenizerVersion().equals(Words.VERSION);
  }

  /** Fails the running subqueries and all later ones. */
  void closeEvaluator() {
    filters.cancelBuilds();
    arrays.dropArrays();
    DatabaseEvaluator closing;
    synchronized (this) {
      isClosed = true;
      closing = evaluator;
      evaluator = null;
    }
    if (closing != null) {
      closing.close();
    }
  }

  private synchronized @Nullable DatabaseEvaluator findEvaluator() {
    return evaluator;
  }

  private synchronized @Nullable DatabaseEvaluator startEvaluator() {
    if (evaluator == null && !isClosed) {
      PeerConfig config =
          PeerConfig.ofDatabase(file, new PeerConfig.Database(file.toString(), null, null, null));
      SnapshotProto.SnapshotMetadata usable =
          hasIntactSearchIndexes && !hasUnreliableWordIndex
              ? metadata
              : metadata.toBuilder().clearTokenizerVersion().build();
      evaluator =
          DatabaseEvaluator.forImmutableData(
              Catalog.ofFixedSchema(config, StoreSchema.createSchema(layout, usable)),
              this::createSession,
              counters);
    }
    return evaluator;
  }

  private IOException recordReadError(SQLException cause) {
    hasReadError = true;
    return new IOException("cannot read " + file + ": " + cause.getMessage(), cause);
  }
}
