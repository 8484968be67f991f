package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.SearchInput;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Conditions;
import org.peerquery.model.Query;
import org.peerquery.model.SortKey;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.JoinPlan.Component;
import org.peerquery.rewrite.QueryPlan;

/**
 * Reads one page of an export: a range of each join's leading component at one or all members,
 * joined with the other components. The client unites the pages, removes subsumed rows, and sorts
 * (journal/export.md). Confined to the query's thread.
 */
public final class ExportPage {
  /** The ordinary execution of a smaller {@code LIMIT} reads less than all rows. */
  private static final long MAX_UNPAGED_ROW_COUNT = 10_000;

  private final ExportRequest request;
  private final @Nullable ExportCursor start;
  private final List<ExportCursor> nextCursors = new ArrayList<>();
  private boolean isSeparable;
  private Map<String, Long> stateIds = Map.of();

  private ExportPage(ExportRequest request) {
    this.request = request;
    start = request.cursor() == null ? null : ExportCursor.parseCursor(request.cursor());
  }

  /** Returns null if {@code query} needs all its rows at once, or only a few. */
  public static @Nullable ExportPage planPage(Query query, ExportRequest request) {
    boolean hasSmallLimit =
        query.limit().orElse(Long.MAX_VALUE) <= MAX_UNPAGED_ROW_COUNT - query.offset();
    return allowsPages(query) && !hasSmallLimit ? new ExportPage(request) : null;
  }

  /** Groups, scores and the exclusions of a search in several columns need all rows at once. */
  public static boolean allowsPages(Query query) {
    return query.aggregation() == null
        && !query.orderBy().contains(SortKey.RELEVANCE)
        && query.branches().stream()
            .flatMap(branch -> Conditions.listSearches(branch).stream())
            .allMatch(search -> search.records().isEmpty());
  }

  public List<ExportCursor> getNextCursors() {
    return nextCursors;
  }

  /** Returns whether each row follows from one member, which can then be read again by itself. */
  public boolean isSeparable() {
    return isSeparable;
  }

  /** Returns the state in which this page has read {@code peer}, or null if it has not. */
  public @Nullable Long findStateId(String peer) {
    return stateIds.get(peer);
  }

  void setStateIds(Map<String, Long> stateIds) {
    this.stateIds = stateIds;
  }

  boolean readsAllPeers() {
    return start == null && request.peers() == null;
  }

  /**
   * Returns the rows of this page. The subsumed ones stay, because the client may replace the rows
   * that subsume them. A repeated call starts the page again.
   */
  List<SourcedRow> readRows(
      Execution execution,
      RootTables tables,
      QueryPlan plan,
      boolean isChased,
      Query query,
      @Nullable SearchInput search) {
    SourcedRows rows = SourcedRows.createAnswerRows();
    SourcedRows target = search == null ? rows : new SourcedRows();
    List<JoinPlan> joins = plan.joins();
    nextCursors.clear();
    isSeparable =
        !isChased
            && joins.stream().allMatch(join -> join.components().size() == 1)
            && plan.goalPlans().values().stream().allMatch(each -> each.derivations().isEmpty());
    if (start != null
        && (start.joinCount() != joins.size()
            || start.joinIndex() < 0
            || start.joinIndex() >= joins.size())) {
      throw ExportCursor.createError();
    }
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (int index = 0; index < joins.size(); index++) {
      if (start == null || start.joinIndex() == index) {
        reads.add(readJoin(execution, tables, joins, index, target));
      }
    }
    execution.awaitFuture(Execution.combineFutures(reads));
    if (search != null) {
      SearchFilter.addMatches(query, search, target, rows, execution::checkAnswerDeadline);
    }
    return rows.getRows().stream().map(row -> new SourcedRow(row, rows.getSources(row))).toList();
  }

  private CompletableFuture<Void> readJoin(
      Execution execution,
      RootTables tables,
      List<JoinPlan> joins,
      int joinIndex,
      SourcedRows target) {
    JoinState state = JoinState.startJoin(execution, joins.get(joinIndex), Filters.NONE);
    // The choice uses no statistics, so that it is the same for all pages.
    Component leading =
        joins.get(joinIndex).components().stream()
            .min(
                Comparator.comparing(
                        (Component each) -> Selectivity.classifyFilters(state.getFilters(each)))
                    .thenComparingInt(each -> -each.variables().size()))
            .orElse(null);
    if (leading == null) {
      state.projectRows(target);
      return CompletableFuture.completedFuture(null);
    }
    RootTable table = tables.getTable(leading.root());
    Filters filters = state.getFilters(leading);
    List<PeerSubquery> subqueries = listSubqueries(execution, table, leading);
    int readCount = Math.max(1, subqueries.size() * (start == null ? joins.size() : 1));
    Selection selection =
        filters.createSelection(
            new Selection.Page(List.of(), start == null ? null : start.lastRow()),
            Math.max(
                1, Math.min(request.rowCount(), execution.getLimits().maxRowCount()) / readCount));
    SourcedRows rows = new SourcedRows();
    CompletableFuture<Void> storedRows =
        execution
            .dispatchSubqueries(subqueries, selection)
            .thenAccept(
                results -> {
                  for (int index = 0; index < results.size(); index++) {
                    String peer = subqueries.get(index).peer();
                    SubqueryResult result = results.get(index);
                    if (execution.acceptResult(peer, result, rows) == null
                        && result.failure() == null
                        && result.hasMore()) {
                      nextCursors.add(
                          new ExportCursor(peer, joinIndex, joins.size(), result.rows().getLast()));
                    }
                  }
                });
    // Derived rows have no pages, so the first page has them all.
    return (start != null
            ? storedRows
            : CompletableFuture.allOf(storedRows, tables.loadDerivedRows(table, filters))
                .thenAccept(_ -> table.getDerivedRows().copyMatches(filters, rows)))
        .thenCompose(
            _ ->
                new JoinEvaluator(tables, tables::loadRows, true)
                    .joinComponents(state.joinRows(leading, rows), null))
        .thenAccept(finished -> finished.projectRows(target));
  }

  private List<PeerSubquery> listSubqueries(
      Execution execution, RootTable table, Component leading) {
    List<PeerSubquery> all = table.getPlan().subqueries();
    Set<String> peers = start == null ? request.peers() : Set.of(start.peer());
    List<PeerSubquery> selected =
        peers == null ? all : all.stream().filter(each -> peers.contains(each.peer())).toList();
    if (start != null && start.lastRow().size() != leading.variables().size()) {
      throw ExportCursor.createError();
    }
    if (start != null && selected.isEmpty()) {
      // This coordinator's plan was cut short.
      execution.markUnreached(start.peer(), UnreachedReason.REWRITING_LIMIT);
    }
    return selected;
  }
}
