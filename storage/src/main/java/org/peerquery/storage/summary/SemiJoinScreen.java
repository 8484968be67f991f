package org.peerquery.storage.summary;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.peerquery.logic.Domain;
import org.peerquery.record.RecordFetch;

/**
 * Tests record fetches against the filters of a snapshot's {@link SemiJoin semi-joins}.
 *
 * @param request only memoizes the conversions and hashes of values
 * @param missingFilters receives each semi-join whose filter a test lacks, with the bytes of its
 *     column's filter
 */
public record SemiJoinScreen(
    RequestScreen request, DataSummary summary, Map<SemiJoin, Integer> missingFilters) {

  /** Returns true only if {@code fetch}, which is for the summary's layout, has no record. */
  public boolean excludesFetch(RecordFetch fetch) {
    return fetch.isExcludedBy(request.createTest(null), this::excludesDomain);
  }

  private boolean excludesDomain(int tableIndex, int column, ByteString encoding, Domain domain) {
    BloomFilter columnFilter = summary.findFilter(DataSummary.createKey(tableIndex, column));
    if (columnFilter == null || !request.getProbe(domain).isApplicable()) {
      return false;
    }
    SemiJoin semiJoin = new SemiJoin(encoding);
    BloomFilter filter = summary.findFilter(semiJoin.computeKey());
    if (filter == null) {
      missingFilters.put(semiJoin, columnFilter.getByteCount());
    }
    return request
        .getProbe(domain)
        .isExcludedBy(filter == null ? columnFilter : filter, summary.hasSpellings());
  }
}
