package org.peerquery.storage.summary;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Selection;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;

/**
 * The {@link BloomFilter value filters} of one version of a database. They prove most subqueries
 * empty for that version, at the peer or at its relay. Immutable, and compared by identity.
 */
public final class DataSummary {
  static final int MAX_FILTERS = 256;

  /** A live database rebuilds its filters after each commit, and so has fewer. */
  private static final int MAX_LIVE_FILTERS = 12;

  private final long stateId;
  private final long fingerprint;
  private final boolean hasRepeatableResults;

  /** The column of each filter: its table's index in the high half, and its own in the low half. */
  private final long[] keys;

  private final BloomFilter[] filters;
  private final LongConsumer missingFilterListener;
  private final OutputSources.SourceTest sourceTest = this::excludesDomain;

  private DataSummary(
      long stateId,
      long fingerprint,
      boolean hasRepeatableResults,
      long[] keys,
      BloomFilter[] filters,
      LongConsumer missingFilterListener) {
    this.stateId = stateId;
    this.fingerprint = fingerprint;
    this.hasRepeatableResults = hasRepeatableResults;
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
        new long[0],
        new BloomFilter[0],
        missingFilterListener);
  }

  public static DataSummary fromProto(SummaryProto.DataSummary summary) {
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
        keys,
        filters,
        _ -> {});
  }

  public SummaryProto.DataSummary toProto() {
    SummaryProto.DataSummary.Builder summary =
        SummaryProto.DataSummary.newBuilder()
            .setStateId(stateId)
            .setLayoutFingerprint(fingerprint)
            .setHasRepeatableResults(hasRepeatableResults);
    for (int index = 0; index < keys.length; index++) {
      summary.addFilters(
          SummaryProto.DataSummary.Filter.newBuilder()
              .setKey(keys[index])
              .setBits(filters[index].encodeFilter()));
    }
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

  public long getByteCount() {
    return Arrays.stream(filters).mapToLong(BloomFilter::getByteCount).sum();
  }

  /** Returns true only if {@code subquery} has no row in {@code selection}. */
  public boolean excludesRequest(EncodedSubquery subquery, Selection selection) {
    try {
      return OutputSources.excludesFilters(subquery, fingerprint, selection.filters(), sourceTest);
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
        other.keys,
        other.filters,
        missingFilterListener);
  }

  DataSummary withFilter(long key, BloomFilter filter) {
    if (keys.length == MAX_LIVE_FILTERS) {
      return this;
    }
    long[] newKeys = Arrays.copyOf(keys, keys.length + 1);
    BloomFilter[] newFilters = Arrays.copyOf(filters, keys.length + 1);
    newKeys[keys.length] = key;
    newFilters[keys.length] = filter;
    return new DataSummary(
        stateId, fingerprint, hasRepeatableResults, newKeys, newFilters, missingFilterListener);
  }

  private boolean excludesDomain(int tableIndex, int column, Domain domain) {
    long key = (long) tableIndex << Integer.SIZE | column;
    for (int index = 0; index < keys.length; index++) {
      if (keys[index] == key) {
        return filters[index].excludesDomain(domain);
      }
    }
    if (keys.length < MAX_LIVE_FILTERS && BloomFilter.appliesTo(domain)) {
      missingFilterListener.accept(key);
    }
    return false;
  }
}
