package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.Goal;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.Output;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.SelectionCodec;
import org.peerquery.logic.Subquery;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Term;
import org.peerquery.model.Deadline;
import org.peerquery.model.UnreachedReason;
import org.peerquery.record.FetchOutcome;
import org.peerquery.record.KeyEncoder;
import org.peerquery.record.MemberCopy;
import org.peerquery.record.RecordBody;
import org.peerquery.record.RecordFetch;
import org.peerquery.record.RecordPlan;
import org.peerquery.record.RecordRequest;
import org.peerquery.record.RecordSet;
import org.peerquery.record.RecordSource;
import org.peerquery.record.RecordStore;
import org.peerquery.record.TableCopy;
import org.peerquery.record.TableScan;
import org.peerquery.storage.operator.PageBound;
import org.peerquery.storage.operator.RecordEvaluation;
import org.peerquery.storage.scheduler.SubqueryEvaluator;

/**
 * Calls the evaluators directly, and passes selections and results through their wire format. It
 * also asserts that a subquery has no row where an exact summary would have excluded it. Where a
 * subquery can run on fetched records, it returns that result, which must equal the peer's own.
 */
final class LocalDispatcher implements Dispatcher {
  private static final int MAX_FETCHED_ROW_COUNT = 2_000;
  private static final int SEGMENT_BYTES = 4 << 10;

  private final Map<String, ? extends SubqueryEvaluator> evaluators;

  /** For each failing peer, how many more requests it answers. */
  private final Map<String, Integer> remainingReplies = new ConcurrentHashMap<>();

  private final Map<String, RecordStore> recordStores = new ConcurrentHashMap<>();
  private final AtomicLong nextTaskId = new AtomicLong();

  LocalDispatcher(Map<String, ? extends SubqueryEvaluator> evaluators) {
    this.evaluators = evaluators;
  }

  /**
   * Makes each peer of {@code failures} unreachable after that many replies, and all others
   * reachable.
   */
  void setFailures(Map<String, Integer> failures) {
    remainingReplies.clear();
    remainingReplies.putAll(failures);
  }

  @Override
  public CompletableFuture<List<SubqueryResult>> dispatchSubqueries(
      String asker,
      List<PeerSubquery> subqueries,
      Selection selection,
      Deadline deadline,
      ProgressListener listener) {
    Selection received = SelectionCodec.decodeSelection(SelectionCodec.encodeSelection(selection));
    PageBound bound = PageBound.createBound(selection);
    List<SubqueryResult> results = new ArrayList<>();
    for (PeerSubquery subquery : subqueries) {
      Integer replyCount =
          remainingReplies.computeIfPresent(subquery.peer(), (_, count) -> count - 1);
      if (replyCount != null && replyCount < 0) {
        results.add(SubqueryResult.ofFailure(UnreachedReason.UNREACHABLE));
        continue;
      }
      SubqueryResult result =
          evaluateSubquery(asker, subquery.peer(), subquery.subquery(), received, deadline);
      if (!result.rows().isEmpty()) {
        assertNotExcluded(subquery, received, deadline);
      }
      results.add(SelectionCodec.decodeResult(SelectionCodec.encodeResult(result)));
      SubqueryResult translated =
          result.failure() == null ? translateRecords(subquery, received, bound, deadline) : null;
      if (translated != null) {
        if (received.count() == null) {
          assertSameRows(subquery, received, translated, results.getLast());
        } else {
          assertSameCountedRows(subquery, received, deadline);
        }
        results.set(results.size() - 1, translated.withStateId(result.stateId()));
      }
    }
    return CompletableFuture.completedFuture(results);
  }

  /** Returns null if the subquery cannot run on fetched records. */
  private SubqueryResult translateRecords(
      PeerSubquery subquery, Selection selection, PageBound bound, Deadline deadline) {
    RecordPlan plan = selection.snapshot() == null ? RecordBody.findRecordPlan(subquery) : null;
    List<RecordFetch> fetches =
        plan == null ? null : plan.listFetches(selection.filters(), (_, _, _) -> false);
    if (fetches == null) {
      return null;
    }
    List<RecordSet> recordSets = new ArrayList<>();
    List<RecordSource> copiedRecords = new ArrayList<>();
    for (RecordFetch fetch : fetches) {
      RecordStore store =
          recordStores.computeIfAbsent(
              subquery.peer(), _ -> new RecordStore(SEGMENT_BYTES, new AtomicLong()));
      FetchOutcome cached = store.findOutcome(fetch.createKey(new KeyEncoder()));
      RecordSet records =
          cached == null ? store.findWiderRecords(fetch, new KeyEncoder()) : cached.records();
      if (records == null || !fetch.isServedBy(records)) {
        RecordRequest request = fetch.createRequest();
        SubqueryResult fetched =
            evaluateSubquery(
                subquery.peer(),
                subquery.peer(),
                request.getSubquery(),
                new Selection(request.getFilters(), null, MAX_FETCHED_ROW_COUNT, true),
                deadline);
        if (fetched.failure() != null) {
          assertThat(fetched.failure()).isIn(UnreachedReason.ROW_LIMIT, UnreachedReason.TIMEOUT);
          return null;
        }
        store.putOutcome(
            fetch.createKey(new KeyEncoder()),
            new FetchOutcome(request.readRecords(fetched.rows()), 0));
        records = store.findOutcome(fetch.createKey(new KeyEncoder())).records();
      }
      recordSets.add(records);
      copiedRecords.add(
          Objects.requireNonNullElse(
              findCopiedRecords(subquery.peer(), store, fetch, deadline), records));
    }
    SubqueryResult result =
        RecordEvaluation.evaluateRecords(plan, fetches, recordSets, selection, bound, deadline);
    Selection rows = new Selection(selection.filters(), null, Integer.MAX_VALUE / 2);
    SubqueryResult fromFetches =
        RecordEvaluation.evaluateRecords(plan, fetches, recordSets, rows, null, deadline);
    SubqueryResult fromCopies =
        RecordEvaluation.evaluateRecords(plan, fetches, copiedRecords, rows, null, deadline);
    if (fromFetches != null && fromCopies != null) {
      assertSameRows(subquery, rows, fromCopies, fromFetches);
    }
    return result;
  }

  /** Returns null if a table is too large, or if no index serves {@code fetch}. */
  private RecordSource findCopiedRecords(
      String peer, RecordStore store, RecordFetch fetch, Deadline deadline) {
    MemberCopy copy = store.getCopy();
    for (TableScan scan : copy.listMissingTables(fetch)) {
      SubqueryResult scanned =
          evaluateSubquery(
              peer,
              peer,
              scan.encodeSubquery(),
              new Selection(List.of(), null, TableCopy.MAX_ROW_COUNT, true),
              deadline);
      if (scanned.failure() != null) {
        return null;
      }
      copy = copy.withTable(fetch, scan.readCopy(scanned.rows()));
    }
    copy.buildIndexes(fetch);
    store.setCopy(copy);
    return copy.findRecords(fetch, MAX_FETCHED_ROW_COUNT);
  }

  /**
   * One count has several encodings, which depend on the order of the rows and on the subsumed
   * ones. The rows that are counted must be the same.
   */
  private void assertSameCountedRows(PeerSubquery subquery, Selection count, Deadline deadline) {
    Selection rows = new Selection(count.filters(), null, Integer.MAX_VALUE / 2);
    SubqueryResult translated = translateRecords(subquery, rows, null, deadline);
    SubqueryResult expected =
        evaluateSubquery(subquery.peer(), subquery.peer(), subquery.subquery(), rows, deadline);
    if (translated != null && expected.failure() == null) {
      assertSameRows(subquery, rows, translated, expected);
    }
  }

  /** Pages that end early can differ, since each side may omit subsumed rows. */
  private static void assertSameRows(
      PeerSubquery subquery,
      Selection selection,
      SubqueryResult translated,
      SubqueryResult expected) {
    if (selection.page() == null && translated.failure() == null) {
      assertThat(Subsumption.removeSubsumed(new HashSet<>(translated.rows())))
          .as("the rows of peer %s from its records", subquery.peer())
          .containsExactlyInAnyOrderElementsOf(
              Subsumption.removeSubsumed(new HashSet<>(expected.rows())));
    }
  }

  private void assertNotExcluded(PeerSubquery subquery, Selection selection, Deadline deadline) {
    long fingerprint = GoalCodec.decodeSubquery(subquery.subquery()).layoutFingerprint();
    boolean isExcluded =
        subquery.excludesFilters(
            fingerprint,
            selection.filters(),
            (tableIndex, column, domain) -> {
              SubqueryResult values =
                  evaluateSubquery(
                      subquery.peer(),
                      subquery.peer(),
                      encodeColumnScan(fingerprint, tableIndex, column),
                      new Selection(List.of(), null, Integer.MAX_VALUE / 2),
                      deadline);
              return values.failure() == null
                  && values.rows().stream().noneMatch(row -> domain.contains(row.get(0)));
            });
    assertThat(isExcluded).as("peer %s is excluded, but has rows", subquery.peer()).isFalse();
  }

  private static EncodedSubquery encodeColumnScan(long fingerprint, int tableIndex, int column) {
    int[] variables = new int[column + 1];
    Arrays.setAll(variables, index -> index == column ? 0 : Atom.UNUSED);
    Conjunction required =
        new Conjunction(
            List.of(new Atom(tableIndex, variables, false)),
            List.of(),
            List.of(new Output(0, new Term.Variable(0))));
    return GoalCodec.encodeSubquery(
        new Subquery(fingerprint, List.of(new Goal(1, 1, required, List.of()))));
  }

  private SubqueryResult evaluateSubquery(
      String asker, String peer, EncodedSubquery subquery, Selection selection, Deadline deadline) {
    CompletableFuture<SubqueryResult> reply = new CompletableFuture<>();
    evaluators
        .get(peer)
        .submitBatch(
            List.of(
                new SubqueryEvaluator.Task(
                    nextTaskId.incrementAndGet(), asker, subquery, selection, deadline)),
            completions -> reply.complete(completions.getFirst().result()));
    return reply
        .completeOnTimeout(
            SubqueryResult.ofFailure(UnreachedReason.TIMEOUT),
            deadline.getRemainingMillis(),
            TimeUnit.MILLISECONDS)
        .join();
  }
}
