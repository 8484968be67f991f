package org.peerquery.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.Manifest;
import org.peerquery.model.Manifests;
import org.peerquery.model.QueryBudget;
import org.peerquery.model.UnreachedReason;
import org.peerquery.proto.DispatchProto.Call.Priority;
import org.peerquery.record.KeyEncoder;
import org.peerquery.storage.summary.DataSummary;
import org.peerquery.storage.summary.RequestScreen;

/**
 * Obtains each member's result in one dispatch: from its summary, from its records, or else by
 * sending its subquery. It screens in a {@link SharedLoop}, under the monitor of this object where
 * results meet, and is then confined to the event loop.
 *
 * <p>A manifest fixes the state of a snapshot member. A live member's result that follows from a
 * summary or from cached records is <i>predicted</i>. It counts once the {@link SummaryChecker} has
 * confirmed that summary. Otherwise the subquery is sent after all.
 */
final class MemberReads {
  /** One core assembles so many goals in about 100 ms. */
  private static final int MIN_PARALLEL_GOAL_COUNT = 3_000;

  private final Dispatch dispatch;
  private final SummaryChecker checker;
  private final CallScope scope;
  private final RecordReads recordReads;
  private final ResultCollector collector;
  private final long startNanos;
  private final List<MemberRead> subqueryReads = new ArrayList<>();
  private final List<MemberRequest> firstRequests = new ArrayList<>();
  private final Predictions predictions;
  private final AtomicInteger liveCount = new AtomicInteger();
  private final AtomicInteger confirmedCount = new AtomicInteger();

  MemberReads(Dispatch dispatch, SummaryChecker checker, RecordCache cache, TableCopier copier) {
    this.dispatch = dispatch;
    this.checker = checker;
    this.scope = new CallScope(dispatch, dispatch.header());
    this.recordReads = new RecordReads(dispatch, this, cache, copier);
    this.collector = dispatch.collector();
    this.startNanos = dispatch.header().deadline().getStartNanos();
    this.predictions = new Predictions(checker, collector, startNanos, this::handleMismatch);
  }

  /** Ends early at the deadline, or once the results exceed their memory. */
  void screenSubqueries(List<PeerSubquery> subqueries, Manifests manifests) {
    Deadline deadline = dispatch.header().deadline();
    new SharedLoop(
            subqueries.size(),
            deadline,
            () -> {
              RequestScreen screen = new RequestScreen(dispatch.selection().filters());
              KeyEncoder encoder = new KeyEncoder();
              return index -> {
                if (deadline.isExpired() || collector.isFinished()) {
                  return false;
                }
                PeerSubquery subquery = subqueries.get(index);
                Manifest manifest = manifests.findSnapshotManifest(subquery.peer());
                MemberRead read = screenSubquery(index, subquery, manifest, screen);
                if (read != null && !recordReads.addRead(read, screen, encoder)) {
                  addSubqueryRead(read);
                }
                return true;
              };
            })
        .runLoop();
  }

  /**
   * Returns null if the member's summary gives the result.
   *
   * @param manifest null if the peer of {@code subquery} is live
   */
  private @Nullable MemberRead screenSubquery(
      int index, PeerSubquery subquery, @Nullable Manifest manifest, RequestScreen screen) {
    Selection selection = dispatch.selection();
    String peer = subquery.peer();
    // A peer counts the requests of a shared snapshot, so it must receive each.
    DataSummary summary = selection.snapshot() == null ? dispatch.findSummary(peer) : null;
    boolean isConfirmed = manifest != null;
    SummaryChecker.Entry entry =
        manifest == null && summary != null ? checker.getEntry(peer, startNanos) : null;
    if (manifest == null) {
      liveCount.incrementAndGet();
      SummaryChecker.Observation observation =
          entry == null ? null : entry.findObservation(startNanos);
      if (summary != null && observation != null && observation.failure() == null) {
        isConfirmed = observation.summaryId() == summary.getId();
        confirmedCount.addAndGet(isConfirmed ? 1 : 0);
        if (!isConfirmed) {
          markOutdated(peer, summary);
          summary = null;
        }
      }
    } else if (summary != null && summary.getStateId() != manifest.snapshotId()) {
      summary = null;
    }
    List<Selection.Filter> filters =
        summary == null ? selection.filters() : screen.narrowFilters(subquery.body(), summary);
    if (filters == null) {
      SubqueryResult empty = Objects.requireNonNull(summary).getEmptyResult();
      synchronized (this) {
        if (isConfirmed) {
          collector.presetResult(index, empty);
        } else {
          predictions.addResult(index, subquery, summary, Objects.requireNonNull(entry), empty);
        }
      }
      return null;
    }
    dispatch.counters().candidates.increment();
    return new MemberRead(index, subquery, manifest, summary, filters, isConfirmed);
  }

  private synchronized void addSubqueryRead(MemberRead read) {
    subqueryReads.add(read);
  }

  /** Receives a result that needed no request, during the screening. */
  synchronized void presetResult(MemberRead read, SubqueryResult result) {
    if (!collector.checkReservation(collector.tryReserveRows(read.index(), result))) {
      return;
    }
    if (read.isConfirmed()) {
      collector.presetResult(read.index(), result);
    } else {
      addPrediction(read, result);
    }
  }

  /** Ends the screening, and encodes the requests. Many goals are assembled on several cores. */
  void prepareRequests() {
    recordReads.prepareFetches(subqueryReads::add);
    int goalCount = 0;
    for (MemberRead read : subqueryReads) {
      goalCount += read.subquery().body().isAssembled() ? 0 : read.subquery().paths().size();
    }
    (goalCount < MIN_PARALLEL_GOAL_COUNT ? subqueryReads.stream() : subqueryReads.parallelStream())
        .filter(_ -> !dispatch.header().deadline().isExpired())
        .map(this::createSubqueryRequest)
        .forEachOrdered(firstRequests::add);
  }

  void startCalls() {
    collector.addCancellation(scope::close);
    // A later round, a repetition, or a round after slow planning has seen a batch pass.
    Priority livePriority =
        2 * confirmedCount.get() > liveCount.get() || dispatch.selection().snapshot() != null
            ? Priority.URGENT
            : Priority.BATCHED;
    scope.sendRequests(firstRequests, livePriority);
    recordReads.startFetches(scope, livePriority);
    predictions.confirmResults();
  }

  /**
   * Receives a result from records that have arrived, whose memory is reserved.
   *
   * @param isCurrent whether the member has read their state after the query began
   */
  void setResult(MemberRead read, SubqueryResult result, boolean isCurrent) {
    if (!collector.isPending(read.index())) {
      return;
    }
    if (isCurrent || read.isConfirmed()) {
      collector.setResult(read.index(), result);
    } else {
      addPrediction(read, result);
      predictions.confirmResults();
    }
  }

  /** Assembles the subquery of {@code read} on another thread, and sends it. */
  void sendSubquery(MemberRead read) {
    if (collector.isPending(read.index())) {
      var _ =
          CompletableFuture.supplyAsync(
                  () -> createSubqueryRequest(read), Thread::startVirtualThread)
              .thenAcceptAsync(this::sendLateRequest, dispatch::runOnEventLoop);
    }
  }

  /** Sends the subquery of {@code read}, whose member is no longer in the presumed state. */
  void resendSubquery(MemberRead read) {
    DataSummary summary = read.summary();
    if (summary != null && read.manifest() == null && !collector.isFinished()) {
      markOutdated(read.getPeer(), summary);
    }
    sendSubquery(read.omitSummary(dispatch.selection().filters()));
  }

  void sendLateRequest(MemberRequest request) {
    scope.sendRequests(List.of(request), Priority.URGENT);
  }

  private void markOutdated(String peer, DataSummary summary) {
    dispatch.summaries().markOutdated(peer, summary);
  }

  /** Assembles the subquery, so the event loop must not call this. Thread-safe. */
  @SuppressWarnings("ReferenceEquality") // narrowFilters returns its argument if it drops nothing.
  private MemberRequest createSubqueryRequest(MemberRead read) {
    dispatch.counters().assembled.increment();
    dispatch.assemblyListener().run();
    boolean isNarrowed = read.filters() != dispatch.selection().filters();
    return new MemberRequest(
        read,
        dispatch.createTarget(
            read,
            read.subquery().subquery(),
            isNarrowed ? SelectionCodec.encodeSelection(dispatch.selectRows(read)) : null),
        () -> collector.isPending(read.index()),
        encodedResult -> collector.decodeResult(read.index(), encodedResult),
        result -> {
          if (isNarrowed
              && result.failure() == null
              && !Objects.equals(read.findStateId(), result.stateId())) {
            // Another state can have the values that were dropped from the selection.
            resendSubquery(read);
          } else {
            collector.setResult(read.index(), result);
          }
        });
  }

  private void addPrediction(MemberRead read, SubqueryResult result) {
    predictions.addResult(
        read.index(),
        read.subquery(),
        Objects.requireNonNull(read.summary()),
        checker.getEntry(read.getPeer(), startNanos),
        result);
  }

  private void handleMismatch(
      int index, PeerSubquery subquery, DataSummary summary, @Nullable UnreachedReason failure) {
    List<Selection.Filter> filters = dispatch.selection().filters();
    MemberRead read = new MemberRead(index, subquery, null, summary, filters, false);
    if (failure == null) {
      resendSubquery(read);
    } else if (failure == UnreachedReason.TIMEOUT
        && QueryBudget.waitsForSlowPeers(dispatch.header().deadline())) {
      // A check fails as soon as its peer is silent, but a subquery waits.
      sendSubquery(read.omitSummary(filters));
    } else {
      collector.setResult(index, SubqueryResult.ofFailure(failure));
    }
  }
}
