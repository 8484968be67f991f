package org.peerquery.record;

import java.util.List;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.model.Row;

/**
 * The ordinary subquery and filters with which a member answers a {@link RecordFetch}. Immutable.
 */
public final class RecordRequest {
  private final RecordQuery query;
  private final List<Selection.Filter> filters;

  RecordRequest(RecordQuery query, List<Selection.Filter> filters) {
    this.query = query;
    this.filters = List.copyOf(filters);
  }

  /** Requests that differ only in their values mostly return the same instance. */
  public EncodedSubquery getSubquery() {
    return query.getSubquery();
  }

  RecordQuery getQuery() {
    return query;
  }

  public List<Selection.Filter> getFilters() {
    return filters;
  }

  /** Requires all rows of the result. Throws {@code MALFORMED_MESSAGE} for those of another. */
  public RecordSet readRecords(List<Row> resultRows) {
    return query.readRecords(resultRows);
  }
}
