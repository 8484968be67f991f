package org.peerquery.storage.summary;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Words;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.wire.Messages;

/**
 * The {@link BloomFilter value filters} of one version of a database. They prove most subqueries
 * empty for that version, at the peer or at a coordinator. Immutable.
 */
public final class DataSummary {
  static final int MAX_FILTERS = 256;

  private final long stateId;
  private final SubqueryResult emptyResult;
  private final long fingerprint;
  private final boolean hasRepeatableResults;

  /** Whether the filters hold the spellings that this JVM gives words. */
  private final boolean hasSpellings;

  private final int periodRevision;

  /** The column of each filter: its table's index in the high half, and its own in the low half. */
  private final long[] keys;

  private final BloomFilter[] filters;
  private final LongConsumer missingFilterListener;

  private DataSummary(
      long stateId,
      long fingerprint,
      boolean hasRepeatableResults,
      boolean hasSpellings,
      int periodRevision,
      long[] keys,
      BloomFilter[] filters,
      LongConsumer missingFilterListener) {
    this.stateId = stateId;
    this.emptyResult = SubqueryResult.EMPTY.withStateId(stateId);
    this.fingerprint = fingerprint;
    this.hasRepeatableResults = hasRepeatableResults;
    this.hasSpellings = hasSpellings;
    this.periodRevision = periodRevision;
    this.keys = keys;
    this.filters = filters;
    this.missingFilterListener = missingFilterListener;
  }

  /** {@code missingFilterListener} receives the key of each column whose filter a test lacks. */
  static DataSummary createEmpty(long stateId, Schema schema, LongConsumer missingFilterListener) {
    return new DataSummary(
        stateId,
        schema.fingerprint(),
        schema.tables().stream().noneMatch(PublishedTable::isVolatile),
        /* hasSpellings= */ true,
        Messages.PERIOD_REVISION,
        new long[0],
        new BloomFilter[0],
        missingFilterListener);
  }

  public static DataSummary fromProto(SummaryProto.DataSummary summary) {
    return fromProto(summary, _ -> {});
  }

  static DataSummary fromProto(
      SummaryProto.DataSummary summary, LongConsumer missingFilterListener) {
    long[] keys = new long[checkIndex(summary.getFiltersCount(), MAX_FILTERS + 1)];
    BloomFilter[] filters = new BloomFilter[keys.length];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = summary.getFilters(index).getKey();
      filters[index] = BloomFilter.decodeFilter(summary.getFilters(index).getBits());
    }
    return new DataSummary(
        summary.getStateId(),
        summary.getLayoutFingerprint(),
        summary.getHasRepeatableResults(),
        summary.getSpellingVersion().equals(Words.VERSION),
        summary.getPeriodRevision(),
        keys,
        filters,
        missingFilterListener);
  }

  public SummaryProto.DataSummary toProto() {
    SummaryProto.DataSummary.Builder summary = encodeHeader();
    visitFilters(
        (key, filter) -> summary.addFiltersBuilder().setKey(key).setBits(filter.encodeFilter()));
    return summary.build();
  }

  /**
   * Returns whether a request has the same result until the next commit, which a {@linkplain
   * PublishedTable#isVolatile volatile} table rules out.
   */
  public boolean hasRepeatableResults() {
    return hasRepeatableResults;
  }

  /** Returns the {@code SubqueryResult.stateId} of the version. */
  public long getStateId() {
    return stateId;
  }

  /**
   * Returns a number other than 0 that names the version and its layout. Summaries that differ only
   * in which filters they have share it.
   */
  public long getId() {
    long id = stateId ^ BloomFilter.mixHash(fingerprint);
    return id == 0 ? 1 : id;
  }

  public boolean hasPeriods() {
    return periodRevision >= Messages.PERIOD_REVISION;
  }

  /** Returns whether the filters may lack a period that this release reads in {@code layout}. */
  public boolean mayLackPeriods(Layout layout) {
    return !hasPeriods()
        && layout.tables().stream()
            .flatMap(table -> table.columns().stream())
            .anyMatch(column -> column.type() == ValueType.PERIOD);
  }

  /** Returns the result of a subquery that this summary excludes. */
  public SubqueryResult getEmptyResult() {
    return emptyResult;
  }

  int getFilterCount() {
    return keys.length;
  }

  public long getByteCount() {
    return Arrays.stream(filters).mapToLong(BloomFilter::getByteCount).sum();
  }

  /** Returns true only if {@code subquery} has no row in {@code selection}. */
  public boolean excludesRequest(EncodedSubquery subquery, Selection selection) {
    try {
      return new RequestScreen(selection.filters()).excludesSubquery(subquery, this);
    } catch (PeerQueryException malformed) {
      // The worker decodes the subquery and reports it.
      return false;
    }
  }

  long getFingerprint() {
    return fingerprint;
  }

  DataSummary withFiltersOf(DataSummary other) {
    return new DataSummary(
        stateId,
        fingerprint,
        hasRepeatableResults,
        hasSpellings,
        periodRevision,
        other.keys,
        other.filters,
        missingFilterListener);
  }

  DataSummary withFilter(long key, BloomFilter filter) {
    if (keys.length == MAX_FILTERS) {
      return this;
    }
    long[] newKeys = Arrays.copyOf(keys, keys.length + 1);
    BloomFilter[] newFilters = Arrays.copyOf(filters, keys.length + 1);
    newKeys[keys.length] = key;
    newFilters[keys.length] = filter;
    return new DataSummary(
        stateId,
        fingerprint,
        hasRepeatableResults,
        hasSpellings,
        periodRevision,
        newKeys,
        newFilters,
        missingFilterListener);
  }

  SummaryProto.DataSummary.Builder encodeHeader() {
    return SummaryProto.DataSummary.newBuilder()
        .setStateId(stateId)
        .setLayoutFingerprint(fingerprint)
        .setHasRepeatableResults(hasRepeatableResults)
        .setPeriodRevision(periodRevision)
        .setSpellingVersion(hasSpellings ? Words.VERSION : "");
  }

  void visitFilters(BiConsumer<Long, BloomFilter> visitor) {
    for (int index = 0; index < keys.length; index++) {
      visitor.accept(keys[index], filters[index]);
    }
  }

  public boolean hasFilter(int tableIndex, int column) {
    return findFilter(createKey(tableIndex, column)) != null;
  }

  @Nullable BloomFilter findFilter(long key) {
    for (int index = 0; index < keys.length; index++) {
      if (keys[index] == key) {
        return filters[index];
      }
    }
    return null;
  }

  static long createKey(int tableIndex, int column) {
    return (long) tableIndex << Integer.SIZE | column;
  }

  boolean hasSpellings() {
    return hasSpellings;
  }

  void recordMissingFilter(long key) {
    missingFilterListener.accept(key);
  }
}
