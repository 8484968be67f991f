package org.peerquery.logic;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Aggregation;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;

/**
 * The rows of a subquery that one request asks for. Query parameters and the values of a bind join
 * both arrive as filters, so neither changes the subquery.
 *
 * @param rowLimit the most rows to return; without a page, more is {@code ROW_LIMIT}
 * @param isProbe whether a result that fails with {@code ROW_LIMIT} omits its rows
 * @param count null for the rows themselves
 * @param snapshot null if any snapshot that began after the query will do
 */
public record Selection(
    List<Filter> filters,
    @Nullable Page page,
    int rowLimit,
    boolean isProbe,
    @Nullable Count count,
    @Nullable SharedSnapshot snapshot) {
  public Selection {
    filters = List.copyOf(filters);
  }

  public Selection(List<Filter> filters, @Nullable Page page, int rowLimit) {
    this(filters, page, rowLimit, false);
  }

  public Selection(List<Filter> filters, @Nullable Page page, int rowLimit, boolean isProbe) {
    this(filters, page, rowLimit, isProbe, null, null);
  }

  public Selection withFilters(List<Filter> newFilters) {
    return new Selection(newFilters, page, rowLimit, isProbe, count, snapshot);
  }

  public Selection withSnapshot(SharedSnapshot sharedSnapshot) {
    return new Selection(filters, page, rowLimit, isProbe, count, sharedSnapshot);
  }

  public Selection withCount(@Nullable Count newCount) {
    return new Selection(filters, page, rowLimit, isProbe, newCount, snapshot);
  }

  /**
   * Asks for the number of distinct record ids in each group, without a page. A record is not in a
   * group that another of its groups subsumes.
   *
   * <p>A result row has the group values, the {@linkplain org.peerquery.model.Records#getOrigin
   * origin} of its records, and their number. A row without an origin reports that some row had no
   * record.
   *
   * <p>A cell for each of {@code aggregates} follows: the group's least or greatest value, or one
   * of its distinct values. The other distinct values are in further rows, whose number of records
   * is 0.
   */
  public record Count(
      List<Integer> groupColumns, int recordColumn, List<Aggregation.Output> aggregates) {
    public Count {
      groupColumns = List.copyOf(groupColumns);
      aggregates = List.copyOf(aggregates);
    }
  }

  /**
   * Asks a peer to evaluate all requests with one {@code id} on one snapshot. The {@linkplain
   * SubqueryResult#stateId results} show whether it has.
   *
   * @param groupSize how many requests open the snapshot together, or 0 in a later request
   * @param isHeld whether the snapshot stays open for later requests
   */
  public record SharedSnapshot(long id, int groupSize, boolean isHeld) {
    public static SharedSnapshot ofHeld(long id) {
      return new SharedSnapshot(id, 0, true);
    }

    /** A request with this ends the held snapshot, and is not evaluated. */
    public static SharedSnapshot ofRelease(long id) {
      return new SharedSnapshot(id, 0, false);
    }
  }

  /** Keeps the rows whose cell in {@code column} is in {@code domain}. */
  public record Filter(int column, Domain domain) {}

  /**
   * Asks for the first {@code rowLimit} distinct rows that sort after the row {@code after}. A peer
   * may omit each that an earlier one subsumes, so a page can be short although more follow.
   *
   * @param order the leading sort keys; the other columns break ties, ascending from left to right
   * @param totalRowCount how many rows of all peers together are probably needed, or 0; never sent
   */
  public record Page(List<SortKey> order, @Nullable Row after, int totalRowCount) {
    public Page(List<SortKey> order, @Nullable Row after) {
      this(order, after, 0);
    }

    public Page {
      order = List.copyOf(order);
    }
  }
}
