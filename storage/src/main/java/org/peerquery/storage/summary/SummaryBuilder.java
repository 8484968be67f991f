package org.peerquery.storage.summary;

import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Words;
import org.peerquery.proto.SummaryProto;

/** Builds the {@link DataSummary} of an immutable state, column by column. Used once. */
public final class SummaryBuilder {
  private static final long MAX_SUMMARY_BYTES = 16 << 20;

  /** Hashing more text than this for one filter would dominate a refresh. */
  private static final long MAX_COLUMN_CHARACTERS = 16 << 20;

  public interface ValueReader {
    /** Returns null after the last value. */
    @Nullable Object readValue() throws SQLException;
  }

  private final SummaryProto.DataSummary.Builder summary;
  private final Map<Long, ByteString> previousFilters = new HashMap<>();
  private long byteCount;

  public SummaryBuilder(
      long stateId, long layoutFingerprint, int periodRevision, @Nullable DataSummary previous) {
    summary =
        SummaryProto.DataSummary.newBuilder()
            .setStateId(stateId)
            .setLayoutFingerprint(layoutFingerprint)
            .setPeriodRevision(periodRevision)
            .setHasRepeatableResults(true)
            .setSpellingVersion(Words.VERSION);
    if (previous != null) {
      previous
          .toProto()
          .getFiltersList()
          .forEach(filter -> previousFilters.put(filter.getKey(), filter.getBits()));
    }
  }

  public boolean hasPreviousFilter(int tableIndex, int column) {
    return previousFilters.containsKey(DataSummary.createKey(tableIndex, column));
  }

  /** Keeps the previous summary's filter, if any, for a column whose values are unchanged. */
  public void keepFilter(int tableIndex, int column) {
    ByteString bits = previousFilters.get(DataSummary.createKey(tableIndex, column));
    if (bits != null) {
      addBits(tableIndex, column, bits);
    }
  }

  /** Adds a filter of all {@code values}, unless they are too many. */
  public void addFilter(int tableIndex, int column, ValueReader values) throws SQLException {
    BloomFilter filter = buildFilter(values);
    if (filter != null) {
      addBits(tableIndex, column, filter.encodeFilter());
    }
  }

  /** Returns whether {@code summary} has a filter of the column that admits all {@code values}. */
  public static boolean verifyFilter(
      DataSummary summary, int tableIndex, int column, ValueReader values) throws SQLException {
    BloomFilter filter = summary.findFilter(DataSummary.createKey(tableIndex, column));
    BloomFilter.Entries entries = new BloomFilter.Entries();
    for (Object value = values.readValue(); value != null; value = values.readValue()) {
      if (!entries.addValue(value)) {
        return false;
      }
    }
    return filter != null && entries.areContainedIn(filter);
  }

  /** Returns null if {@code values} are too many. */
  private static @Nullable BloomFilter buildFilter(ValueReader values) throws SQLException {
    BloomFilter.Entries entries = new BloomFilter.Entries();
    long characterCount = 0;
    for (Object value = values.readValue(); value != null; value = values.readValue()) {
      characterCount += value instanceof String text ? text.length() : 0;
      if (characterCount > MAX_COLUMN_CHARACTERS || !entries.addValue(value)) {
        return null;
      }
    }
    return entries.createFilter();
  }

  public DataSummary buildSummary() {
    return DataSummary.fromProto(summary.build());
  }

  private void addBits(int tableIndex, int column, ByteString bits) {
    if (summary.getFiltersCount() < DataSummary.MAX_FILTERS
        && byteCount + bits.size() <= MAX_SUMMARY_BYTES) {
      byteCount += bits.size();
      summary.addFilters(
          SummaryProto.DataSummary.Filter.newBuilder()
              .setKey(DataSummary.createKey(tableIndex, column))
              .setBits(bits));
    }
  }
}
