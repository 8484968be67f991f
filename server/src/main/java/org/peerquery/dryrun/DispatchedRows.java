package org.peerquery.dryrun;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.registry.ManifestRegistry;

/**
 * Reads sample rows with ordinary subqueries, so that a check sees what a query would: published
 * columns, and a snapshot member's snapshot. While a member is down, its last replies stand in,
 * unless it has published since.
 */
public final class DispatchedRows implements RowSource {
  private static final long READ_TIMEOUT_MILLIS = 2_000;
  private static final long MAX_RETAINED_BYTES = MemoryBudget.SAMPLED_ROWS.getBytes();
  private static final int CELL_BYTES = 32;

  private record RetainedRequest(
      String peer, long layoutFingerprint, long snapshotId, Request request) {}

  private final String asker;
  private final Dispatcher dispatcher;
  private final ManifestRegistry registry;
  private @Nullable Cache<RetainedRequest, List<Row>> replies;

  public DispatchedRows(String asker, Dispatcher dispatcher, ManifestRegistry registry) {
    this.asker = asker;
    this.dispatcher = dispatcher;
    this.registry = registry;
  }

  /** Most members never run a check, and need not load the cache's classes. */
  private synchronized Cache<RetainedRequest, List<Row>> getReplies() {
    if (replies == null) {
      replies =
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .expireAfterWrite(Duration.ofDays(1))
              .maximumWeight(MAX_RETAINED_BYTES)
              .weigher((RetainedRequest _, List<Row> rows) -> estimateBytes(rows))
              .build();
    }
    return replies;
  }

  @Override
  public Reader openReader(String peer, Layout layout, Deadline deadline) {
    return new PeerReader(peer, layout, deadline, null);
  }

  @Override
  public RowSource withManifest(Manifest draft) {
    return (peer, layout, deadline) ->
        new PeerReader(peer, layout, deadline, peer.equals(draft.member()) ? draft : null);
  }

  private static int estimateBytes(List<Row> rows) {
    long byteCount = 1_024;
    for (Row row : rows) {
      for (int column = 0; column < row.size(); column++) {
        byteCount += CELL_BYTES + (row.get(column) instanceof String text ? 2L * text.length() : 0);
      }
    }
    return (int) Math.min(Integer.MAX_VALUE, byteCount);
  }

  private final class PeerReader implements Reader {
    private final String peer;
    private final Layout layout;
    private final long layoutFingerprint;
    private final Deadline deadline;
    private final CompletableFuture<Manifests> manifests;

    /** After one failure the member is not asked again, so that it costs one timeout at most. */
    private volatile boolean hasFailed;

    private volatile boolean hasStaleRows;

    PeerReader(String peer, Layout layout, Deadline deadline, @Nullable Manifest draft) {
      this.peer = peer;
      this.layout = layout;
      this.deadline = deadline;
      layoutFingerprint = layout.computeFingerprint();
      manifests =
          draft == null
              ? registry.readManifests(peer, createReadDeadline())
              : CompletableFuture.completedFuture(new Manifests(0, Map.of(peer, draft)));
    }

    @Override
    public boolean hasStaleRows() {
      return hasStaleRows;
    }

    private Deadline createReadDeadline() {
      return Deadline.afterMillis(Math.min(READ_TIMEOUT_MILLIS, deadline.getRemainingMillis()));
    }

    @Override
    public CompletableFuture<List<Row>> readRows(Request request) {
      return manifests.thenCompose(
          current -> {
            Manifest manifest = current.byMember().get(peer);
            if (manifest != null && manifest.isSuspended()) {
              throw createFailure();
            }
            // Data version 0 keeps the dispatcher from taking this selection for all manifests.
            return (hasFailed
                    ? CompletableFuture.completedFuture(
                        SubqueryResult.ofFailure(UnreachedReason.UNREACHABLE))
                    : dispatchRequest(new Manifests(0, current.byMember()), request))
                .thenApply(
                    result ->
                        selectRows(request, manifest == null ? 0 : manifest.snapshotId(), result));
          });
    }

    private List<Row> selectRows(Request request, long snapshotId, SubqueryResult result) {
      RetainedRequest key = new RetainedRequest(peer, layoutFingerprint, snapshotId, request);
      if (result.failure() == null
          || (result.failure() == UnreachedReason.ROW_LIMIT && !result.rows().isEmpty())) {
        getReplies().put(key, result.rows());
        return result.rows();
      }
      hasFailed = true;
      List<Row> earlier = getReplies().getIfPresent(key);
      if (earlier == null) {
        throw createFailure();
      }
      if (snapshotId == 0) {
        hasStaleRows = true;
      }
      return earlier;
    }

    private PeerQueryException createFailure() {
      return new PeerQueryException(ErrorCode.UNAVAILABLE, "peer '" + peer + "' gave no sample");
    }

    private CompletableFuture<SubqueryResult> dispatchRequest(Manifests pinned, Request request) {
      int columnCount = layout.tables().get(request.tableIndex()).columns().size();
      int[] variables = new int[columnCount];
      Arrays.fill(variables, Atom.UNUSED);
      List<Output> outputs = new ArrayList<>();
      for (int column : request.columns()) {
        variables[column] = outputs.size();
        outputs.add(new Output(column, new Term.Variable(outputs.size())));
      }
      Goal goal =
          new Goal(
              outputs.size(),
              columnCount,
              new Conjunction(
                  List.of(new Atom(request.tableIndex(), variables, false)), List.of(), outputs),
              List.of());
      PeerSubquery subquery =
          new PeerSubquery(
              peer,
              GoalCodec.encodeSubquery(new Subquery(layoutFingerprint, List.of(goal))),
              List.of());
      var filter = request.filter();
      List<Selection.Filter> filters =
          filter == null
              ? List.of()
              : List.of(new Selection.Filter(filter.column(), Domain.ofPoints(filter.values())));
      return dispatcher
          .pinManifests(pinned)
          .dispatchSubqueries(
              asker,
              List.of(subquery),
              new Selection(filters, null, request.rowLimit()),
              createReadDeadline())
          .thenApply(List::getFirst);
    }
  }
}
