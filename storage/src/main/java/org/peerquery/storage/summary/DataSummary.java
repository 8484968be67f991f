package org.peerquery.storage.summary;

import static org.peerquery.wire.Messages.checkIndex;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.WordPattern;
import org.peerquery.logic.Words;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;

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

  /** The column of each filter: its table's index in the high half, and its own in the low half. */
  private final long[] keys;

  private final BloomFilter[] filters;
  private final LongConsumer missingFilterListener;
  private final OutputSources.SourceTest sourceTest = this::excludesDomain;

  private DataSummary(
      long stateId,
      long fingerprint,
      boolean hasRepeatableResults,
      boolean hasSpellings,
      long[] keys,
      BloomFilter[] filters,
      LongConsumer missingFilterListener) {
    this.stateId = stateId;
    this.emptyResult = SubqueryResult.EMPTY.withStateId(stateId);
    this.fingerprint = fingerprint;
    this.hasRepeatableResults = hasRepeatableResults;
    this.hasSpellings = hasSpellings;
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
      return OutputSources.excludesFilters(subquery, fingerprint, selection.filters(), sourceTest);
    } catch (PeerQueryException malformed) {
      // The worker decodes the subquery and reports it.
      return false;
    }
  }

  /**
   * Returns filters that select the same rows of {@code subquery} in this version as {@code
   * requested}, without the listed values that it cannot have. Returns null if it has no such row,
   * and {@code requested} itself if no value is dropped.
   */
  public @Nullable List<Selection.Filter> narrowFilters(
      PeerSubquery subquery, List<Selection.Filter> requested) {
    if (subquery.excludesFilters(fingerprint, requested, sourceTest)) {
      return null;
    }
    List<Selection.Filter> narrowed = requested;
    for (int index = 0; index < requested.size(); index++) {
      Domain domain = narrowDomain(subquery, requested.get(index));
      if (domain != null) {
        narrowed = new ArrayList<>(narrowed);
        narrowed.set(index, new Selection.Filter(requested.get(index).column(), domain));
      }
    }
    return narrowed;
  }

  /** Returns null unless the domain of {@code filter} has an interval to drop. */
  @SuppressWarnings("ReferenceEquality") // An equal preimage can be of a permutation of the values.
  private @Nullable Domain narrowDomain(PeerSubquery subquery, Selection.Filter filter) {
    Domain domain = filter.domain();
    if (domain.intervals().size() < 2) {
      return null;
    }
    // If excluding the collected columns excludes the subquery, each value is from one of them.
    Set<BloomFilter> sources = new HashSet<>();
    OutputSources.SourceTest collector =
        (tableIndex, column, preimage) -> {
          BloomFilter source = findFilter(createKey(tableIndex, column));
          if (source == null || preimage != domain) {
            return false;
          }
          sources.add(source);
          return true;
        };
    if (!subquery.excludesFilters(fingerprint, List.of(filter), collector)) {
      return null;
    }
    BitSet remaining = new BitSet();
    for (BloomFilter source : sources) {
      for (int index = source.findNextInterval(domain, 0);
          index >= 0;
          index = source.findNextInterval(domain, index + 1)) {
        remaining.set(index);
      }
    }
    return remaining.cardinality() == domain.intervals().size()
        ? null
        : new Domain(
            domain.allowsKeys(),
            remaining.stream().mapToObj(domain.intervals()::get).toList(),
            domain.patterns());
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
        newKeys,
        newFilters,
        missingFilterListener);
  }

  SummaryProto.DataSummary.Builder encodeHeader() {
    return SummaryProto.DataSummary.newBuilder()
        .setStateId(stateId)
        .setLayoutFingerprint(fingerprint)
        .setHasRepeatableResults(hasRepeatableResults)
        .setSpellingVersion(hasSpellings ? Words.VERSION : "");
  }

  void visitFilters(BiConsumer<Long, BloomFilter> visitor) {
    for (int index = 0; index < keys.length; index++) {
      visitor.accept(keys[index], filters[index]);
    }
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

  private boolean excludesDomain(int tableIndex, int column, Domain domain) {
    long key = createKey(tableIndex, column);
    BloomFilter filter = findFilter(key);
    if (filter == null && BloomFilter.appliesTo(domain)) {
      missingFilterListener.accept(key);
    }
    if (filter == null) {
      return false;
    }
    if (hasSpellings && !domain.patterns().isEmpty()) {
      for (WordPattern.Word word : domain.listRequiredWords()) {
        if (filter.excludesWord(word)) {
          return true;
        }
      }
    }
    return filter.excludesDomain(domain);
  }
}
