package org.peerquery.logic;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;

/**
 * The rows of a subquery that one request asks for. Query parameters and the values of a bind join
 * both arrive as filters, so neither changes the subquery.
 *
 * @param rowLimit the most rows to return; without a page, more is {@code ROW_LIMIT}
 * @param isProbe whether a result that fails with {@code ROW_LIMIT} omits its rows
 */
public record Selection(List<Filter> filters, @Nullable Page page, int rowLimit, boolean isProbe) {
  public Selection {
    filters = List.copyOf(filters);
  }

  public Selection(List<Filter> filters, @Nullable Page page, int rowLimit) {
    this(filters, page, rowLimit, false);
  }

  /** Keeps the rows whose cell in {@code column} is in {@code domain}. */
  public record Filter(int column, Domain domain) {}

  /**
   * Asks for the first {@code rowLimit} distinct rows that sort after the row {@code after}.
   *
   * @param order the leading sort keys; the other columns break ties, ascending from left to right
   */
  public record Page(List<SortKey> order, @Nullable Row after) {
    public Page {
      order = List.copyOf(order);
    }
  }
}
