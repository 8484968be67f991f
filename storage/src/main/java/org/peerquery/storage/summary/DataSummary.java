package org.peerquery.storage.summary;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Words;
import org.peerquery.model.ColumnId;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.ValueType;
import org.peerquery.proto.SummaryProto;
import org.peerquery.record.FilterDefinition;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.wire.Messages;

/**
 * The {@link BloomFilter value filters} of one version of a database. They prove most subqueries
 * empty for that version, at the peer or at a coordinator. Immutable.
 */
public final class DataSummary {
  static final int MAX_FILTERS = 256;

  /**
   * {@code hasSpellings} tells whether the filters hold the spellings that this JVM gives words.
   */
  private record Header(
      long stateId,
      long fingerprint,
      boolean hasRepeatableResults,
      boolean hasSpellings,
      int periodRevision) {}

  /**
   * The filters that a snapshot's replica has built on request.
   *
   * @param filters in the order of their addition
   * @param filtersByColumn those that are of a whole column, by its key
   * @param isBuilding whether the replica is building more
   */
  private record Requested(
      Map<FilterDefinition, SummaryFilter> filters,
      Map<Long, BloomFilter> filtersByColumn,
      boolean isBuilding) {
    static final Requested NONE = new Requested(Map.of(), Map.of(), false);
  }

  private final Header header;
  private final SubqueryResult emptyResult;

  /** The column of each filter: its table's index in the high half, and its own in the low half. */
  private final long[] keys;

  private final BloomFilter[] filters;
  private final Requested requested;
  private final LongConsumer missingFilterListener;

  private DataSummary(
      Header header,
      long[] keys,
      BloomFilter[] filters,
      Requested requested,
      LongConsumer missingFilterListener) {
    this.header = header;
    this.emptyResult = SubqueryResult.EMPTY.withStateId(header.stateId);
    this.keys = keys;
    this.filters = filters;
    this.requested = requested;
    this.missingFilterListener = missingFilterListener;
  }

  /** {@code missingFilterListener} receives the key of each column whose filter a test lacks. */
  static DataSummary createEmpty(long stateId, Schema schema, LongConsumer missingFilterListener) {
    return new DataSummary(
        new Header(
            stateId,
            schema.fingerprint(),
            schema.tables().stream().noneMatch(PublishedTable::isVolatile),
            /* hasSpellings= */ true,
            Messages.PERIOD_REVISION),
        new long[0],
        new BloomFilter[0],
        Requested.NONE,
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
        new Header(
            summary.getStateId(),
            summary.getLayoutFingerprint(),
            summary.getHasRepeatableResults(),
            summary.getSpellingVersion().equals(Words.VERSION),
            summary.getPeriodRevision()),
        keys,
        filters,
        Requested.NONE,
        missingFilterListener);
  }

  /** Omits the requested filters. */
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
    return header.hasRepeatableResults;
  }

  /** Returns the {@code SubqueryResult.stateId} of the version. */
  public long getStateId() {
    return header.stateId;
  }

  /**
   * Returns a number other than 0 that names the version and its layout. Summaries that differ only
   * in which filters they have share it.
   */
  public long getId() {
    long id = header.stateId ^ BloomFilter.mixHash(header.fingerprint);
    return id == 0 ? 1 : id;
  }

  public boolean hasPeriods() {
    return header.periodRevision >= Messages.PERIOD_REVISION;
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
    return streamWords().mapToLong(FilterWords::getByteCount).sum();
  }

  /** Counts the bytes of the filters that map no file. */
  public long getHeapByteCount() {
    return streamWords().mapToLong(FilterWords::getHeapByteCount).sum();
  }

  private Stream<FilterWords> streamWords() {
    return Stream.concat(Arrays.stream(filters), requested.filters.values().stream())
        .map(SummaryFilter::getWords);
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
    return header.fingerprint;
  }

  /** Keeps the requested filters. A summary without a column's filter excludes less. */
  public DataSummary withoutColumnFilters() {
    return new DataSummary(
        header, new long[0], new BloomFilter[0], requested, missingFilterListener);
  }

  /** Takes all but the requested filters from {@code other}, which must be of the same state. */
  public DataSummary withFiltersOf(DataSummary other) {
    return new DataSummary(header, other.keys, other.filters, requested, missingFilterListener);
  }

  DataSummary withFilter(long key, BloomFilter filter) {
    if (keys.length == MAX_FILTERS) {
      return this;
    }
    long[] newKeys = Arrays.copyOf(keys, keys.length + 1);
    BloomFilter[] newFilters = Arrays.copyOf(filters, keys.length + 1);
    newKeys[keys.length] = key;
    newFilters[keys.length] = filter;
    return new DataSummary(header, newKeys, newFilters, requested, missingFilterListener);
  }

  public DataSummary withFilter(FilterDefinition definition, SummaryFilter filter) {
    return withFilters(Map.of(definition, filter));
  }

  DataSummary withFilters(Map<FilterDefinition, SummaryFilter> added) {
    Map<FilterDefinition, SummaryFilter> all = new LinkedHashMap<>(requested.filters);
    Map<Long, BloomFilter> byColumn = new HashMap<>(requested.filtersByColumn);
    all.putAll(added);
    added.forEach(
        (definition, filter) -> {
          ColumnId column = filter instanceof BloomFilter ? definition.findColumn() : null;
          if (column != null) {
            byColumn.put(
                createKey(column.tableIndex(), column.columnIndex()), (BloomFilter) filter);
          }
        });
    return withRequested(new Requested(all, byColumn, requested.isBuilding));
  }

  public DataSummary withBuilding(boolean isBuilding) {
    return withRequested(new Requested(requested.filters, requested.filtersByColumn, isBuilding));
  }

  private DataSummary withRequested(Requested next) {
    return new DataSummary(header, keys, filters, next, missingFilterListener);
  }

  /** Returns whether the replica was still building a requested filter. */
  public boolean isBuilding() {
    return requested.isBuilding;
  }

  /** Returns whether the filters of {@code other} also hold for this summary. */
  boolean hasHeaderOf(DataSummary other) {
    return header.equals(other.header);
  }

  SummaryProto.DataSummary.Builder encodeHeader() {
    return SummaryProto.DataSummary.newBuilder()
        .setStateId(header.stateId)
        .setLayoutFingerprint(header.fingerprint)
        .setHasRepeatableResults(header.hasRepeatableResults)
        .setPeriodRevision(header.periodRevision)
        .setSpellingVersion(header.hasSpellings ? Words.VERSION : "");
  }

  /** Returns a map not to be modified. */
  Map<FilterDefinition, SummaryFilter> getRequestedFilters() {
    return requested.filters;
  }

  /** Omits the requested filters. */
  void visitFilters(BiConsumer<Long, BloomFilter> visitor) {
    for (int index = 0; index < keys.length; index++) {
      visitor.accept(keys[index], filters[index]);
    }
  }

  public boolean hasFilter(int tableIndex, int column) {
    return findFilter(createKey(tableIndex, column)) != null;
  }

  public boolean hasFilter(FilterDefinition definition) {
    ColumnId column = definition.findColumn();
    return column == null
        ? findFilter(definition) != null
        : hasFilter(column.tableIndex(), column.columnIndex());
  }

  @Nullable SummaryFilter findFilter(FilterDefinition definition) {
    return markUsed(requested.filters.get(definition));
  }

  @Nullable BloomFilter findFilter(long key) {
    for (int index = 0; index < keys.length; index++) {
      if (keys[index] == key) {
        return markUsed(filters[index]);
      }
    }
    return markUsed(requested.filtersByColumn.get(key));
  }

  /** A damaged filter counts as missing, so that it is requested again. */
  private static <T extends SummaryFilter> @Nullable T markUsed(@Nullable T filter) {
    if (filter == null || filter.getWords().isDamaged()) {
      return null;
    }
    filter.getWords().markUsed();
    return filter;
  }

  /** Lists the requested filters in whose files a read has failed. */
  public Set<FilterDefinition> listDamagedFilters() {
    Set<FilterDefinition> damaged = new HashSet<>();
    requested.filters.forEach(
        (definition, filter) -> {
          if (filter.getWords().isDamaged()) {
            damaged.add(definition);
          }
        });
    return damaged;
  }

  /** Lists the requested filters in files that no test has used since the previous call. */
  public Set<FilterDefinition> takeUnusedFilters() {
    Set<FilterDefinition> unused = new HashSet<>();
    requested.filters.forEach(
        (definition, filter) -> {
          if (!filter.getWords().clearUsed() && filter.getWords().findFile() != null) {
            unused.add(definition);
          }
        });
    return unused;
  }

  /** Omits the requested filters that have one of {@code definitions}. */
  public DataSummary withoutFilters(Set<FilterDefinition> definitions) {
    Map<FilterDefinition, SummaryFilter> kept = new LinkedHashMap<>(requested.filters);
    kept.keySet().removeAll(definitions);
    return withRequested(Requested.NONE).withFilters(kept).withBuilding(isBuilding());
  }

  /** Returns the definition of the filter of the column with {@code key}. */
  public static FilterDefinition defineFilter(long key) {
    return FilterDefinition.ofColumn((int) (key >>> Integer.SIZE), (int) key);
  }

  static long createKey(int tableIndex, int column) {
    return (long) tableIndex << Integer.SIZE | column;
  }

  boolean hasSpellings() {
    return header.hasSpellings;
  }

  void recordMissingFilter(long key) {
    missingFilterListener.accept(key);
  }
}
