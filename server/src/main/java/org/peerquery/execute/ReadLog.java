package org.peerquery.execute;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerquery.dispatch.Dispatcher;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Selection.SharedSnapshot;
import org.peerquery.logic.SubqueryResult;
import org.peerquery.model.Deadline;
import org.peerquery.model.MappingPath;
import org.peerquery.model.UnreachedReason;

/**
 * Makes all results that one query uses of a peer come from one committed state. Confined to the
 * query's thread.
 *
 * <p>Each result names its state, so a peer without a commit costs nothing. Any other repeats its
 * requests on one snapshot. If the results are the same, the commits did not matter. Otherwise the
 * query runs again, on the new results and on those that it has of the other peers. A peer whose
 * results change twice holds its snapshot for the next attempt. See journal/read-consistency.md.
 */
final class ReadLog implements AutoCloseable {
  /** Only a peer that cannot hold a snapshot needs more than four. */
  private static final int MAX_ATTEMPTS = 10;

  /** A held snapshot occupies one of the peer's few connections for whole round trips. */
  private static final int CHANGES_BEFORE_HOLD = 2;

  private static final long RELEASE_TIMEOUT_MILLIS = 1000;

  /** Sends requests without consulting this log. */
  interface Sender {
    CompletableFuture<List<SubqueryResult>> sendSubqueries(
        List<PeerSubquery> subqueries, Selection selection);
  }

  private record Round(
      List<PeerSubquery> subqueries, Selection selection, List<SubqueryResult> results) {}

  private record Read(int roundIndex, PeerSubquery subquery, SubqueryResult result) {}

  /** The repeated requests that can share a dispatch. */
  private record Repetition(int roundIndex, SharedSnapshot snapshot) {}

  private record Hold(long snapshotId, PeerSubquery subquery) {}

  private final Dispatcher dispatcher;
  private final String asker;

  /** The rounds of the current attempt. */
  private final List<Round> rounds = new ArrayList<>();

  /**
   * The results of the previous attempt, and those of the current one if it is not the first. All
   * attempts share one plan, so its subqueries are compared by identity and not assembled.
   */
  private final Map<Selection, Map<PeerSubquery, SubqueryResult>> knownResults = new HashMap<>();

  /** The peers that later attempts do not ask, and why. */
  private final Map<String, UnreachedReason> failedPeers = new HashMap<>();

  /** How often the repeated reads of each peer had other results. */
  private final Map<String, Integer> changeCounts = new HashMap<>();

  private final Map<String, Hold> holds = new HashMap<>();
  private int attemptCount = 1;
  private volatile boolean hasAssembledSubquery;

  ReadLog(Dispatcher dispatcher, String asker) {
    this.dispatcher = dispatcher;
    this.asker = asker;
  }

  /** Returns one result for each subquery. {@code sender} gets those that are not known. */
  CompletableFuture<List<SubqueryResult>> readResults(
      List<PeerSubquery> subqueries, Selection selection, Sender sender) {
    return (attemptCount == 1
            ? sender.sendSubqueries(subqueries, selection)
            : reuseResults(subqueries, selection, sender))
        .thenApply(
            results -> {
              rounds.add(new Round(subqueries, selection, results));
              return results;
            });
  }

  /**
   * Returns true if the finished attempt {@code execution} has used one state of each peer, and
   * otherwise prepares the next.
   */
  boolean confirmAttempt(Execution execution) {
    Map<String, List<Read>> conflicts = findConflicts();
    if (conflicts.isEmpty()) {
      return true;
    }
    Map<String, List<Read>> reachedConflicts = new HashMap<>(conflicts);
    reachedConflicts.keySet().removeAll(execution.getUnreached().keySet());
    Map<String, List<Read>> repeated = repeatReads(execution, reachedConflicts);
    boolean isConfirmed = true;
    for (Map.Entry<String, List<Read>> conflict : conflicts.entrySet()) {
      isConfirmed &=
          resolveConflict(
              execution, conflict.getKey(), conflict.getValue(), repeated.get(conflict.getKey()));
    }
    if (!isConfirmed) {
      prepareAttempt(execution, repeated);
    }
    return isConfirmed;
  }

  /** Thread-safe. */
  void recordAssembledSubquery() {
    hasAssembledSubquery = true;
  }

  boolean hasAssembledSubquery() {
    return hasAssembledSubquery;
  }

  /** Returns the state of each peer that the current attempt has read. */
  Map<String, Long> collectStateIds() {
    Map<String, Long> stateIds = new HashMap<>();
    visitReads((_, subquery, result) -> stateIds.put(subquery.peer(), result.stateId()));
    return stateIds;
  }

  /** Returns for a subquery the paths that derive the rows which the current attempt has read. */
  Function<PeerSubquery, List<MappingPath>> collectPaths() {
    IdentityHashMap<PeerSubquery, List<SubqueryResult>> results = new IdentityHashMap<>();
    visitReads(
        (_, subquery, result) -> {
          if (!result.rows().isEmpty()) {
            results.computeIfAbsent(subquery, _ -> new ArrayList<>(1)).add(result);
          }
        });
    return subquery -> {
      List<MappingPath> paths = new ArrayList<>();
      for (SubqueryResult result : results.getOrDefault(subquery, List.of())) {
        paths.addAll(Objects.requireNonNullElse(result.paths(), subquery.paths()));
      }
      return paths;
    };
  }

  /** Keeps the results of this attempt, except that a peer's repeated reads replace its others. */
  private void prepareAttempt(Execution execution, Map<String, List<Read>> repeated) {
    knownResults.clear();
    for (Round round : rounds) {
      Map<PeerSubquery, SubqueryResult> known = getKnownResults(round.selection());
      for (int index = 0; index < round.results().size(); index++) {
        PeerSubquery subquery = round.subqueries().get(index);
        if (!repeated.containsKey(subquery.peer())) {
          known.put(subquery, round.results().get(index));
        }
      }
    }
    for (List<Read> reads : repeated.values()) {
      for (Read read : reads) {
        if (read.result().failure() == null) {
          getKnownResults(rounds.get(read.roundIndex()).selection())
              .put(read.subquery(), read.result());
        }
      }
    }
    execution.getTimedOutPeers().forEach(peer -> failedPeers.put(peer, UnreachedReason.TIMEOUT));
    rounds.clear();
    attemptCount++;
  }

  @Override
  public void close() {
    List.copyOf(holds.keySet()).forEach(this::releaseHold);
  }

  private CompletableFuture<List<SubqueryResult>> reuseResults(
      List<PeerSubquery> subqueries, Selection selection, Sender sender) {
    Map<PeerSubquery, SubqueryResult> known = getKnownResults(selection);
    Map<Selection, List<PeerSubquery>> missing = new HashMap<>();
    List<PeerSubquery> unheld = new ArrayList<>();
    for (PeerSubquery subquery : subqueries) {
      UnreachedReason failure = failedPeers.get(subquery.peer());
      Hold hold = holds.get(subquery.peer());
      if (failure != null) {
        known.put(subquery, SubqueryResult.ofFailure(failure));
      } else if (!known.containsKey(subquery)) {
        (hold == null
                ? unheld
                : missing.computeIfAbsent(
                    selection.withSnapshot(SharedSnapshot.ofHeld(hold.snapshotId())),
                    _ -> new ArrayList<>()))
            .add(subquery);
      }
    }
    missing.put(selection, unheld);
    List<CompletableFuture<Void>> replies = new ArrayList<>();
    missing.forEach(
        (sentSelection, sent) ->
            replies.add(
                sender
                    .sendSubqueries(sent, sentSelection)
                    .thenAccept(
                        results -> {
                          for (int index = 0; index < sent.size(); index++) {
                            known.put(sent.get(index), results.get(index));
                          }
                        })));
    return Execution.combineFutures(replies)
        .thenApply(_ -> subqueries.stream().map(known::get).toList());
  }

  /** Returns the reads of each peer whose results name several states. */
  private Map<String, List<Read>> findConflicts() {
    if (rounds.size() < 2) {
      return Map.of();
    }
    Map<String, SubqueryResult> firstResults =
        HashMap.newHashMap(rounds.getFirst().results().size());
    Map<String, List<Read>> conflicts = new HashMap<>();
    visitReads(
        (_, subquery, result) -> {
          SubqueryResult first = firstResults.putIfAbsent(subquery.peer(), result);
          if (first != null && first.stateId() != result.stateId()) {
            conflicts.putIfAbsent(subquery.peer(), new ArrayList<>());
          }
        });
    if (!conflicts.isEmpty()) {
      visitReads(
          (roundIndex, subquery, result) -> {
            List<Read> reads = conflicts.get(subquery.peer());
            if (reads != null) {
              reads.add(new Read(roundIndex, subquery, result));
            }
          });
    }
    return conflicts;
  }

  private interface ReadVisitor {
    void visitRead(int roundIndex, PeerSubquery subquery, SubqueryResult result);
  }

  /** Skips the failures without rows, which say nothing about a state. */
  private void visitReads(ReadVisitor visitor) {
    for (int roundIndex = 0; roundIndex < rounds.size(); roundIndex++) {
      Round round = rounds.get(roundIndex);
      for (int index = 0; index < round.results().size(); index++) {
        SubqueryResult result = round.results().get(index);
        if (result.failure() == null || !result.rows().isEmpty()) {
          visitor.visitRead(roundIndex, round.subqueries().get(index), result);
        }
      }
    }
  }

  /** Repeats the reads of each peer on one snapshot, and returns them in the same order. */
  private Map<String, List<Read>> repeatReads(
      Execution execution, Map<String, List<Read>> readsByPeer) {
    execution.extendDeadlineForRepetition();
    long snapshotId = ThreadLocalRandom.current().nextLong();
    Map<Repetition, List<PeerSubquery>> dispatches = new LinkedHashMap<>();
    Map<String, List<Read>> repeated = new HashMap<>();
    readsByPeer.forEach(
        (peer, reads) -> {
          boolean isHeld = changeCounts.getOrDefault(peer, 0) >= CHANGES_BEFORE_HOLD;
          if (isHeld) {
            releaseHold(peer);
            holds.put(peer, new Hold(snapshotId, reads.getFirst().subquery()));
          }
          SharedSnapshot snapshot = new SharedSnapshot(snapshotId, reads.size(), isHeld);
          for (Read read : reads) {
            dispatches
                .computeIfAbsent(
                    new Repetition(read.roundIndex(), snapshot), _ -> new ArrayList<>())
                .add(read.subquery());
          }
        });
    List<CompletableFuture<Void>> replies = new ArrayList<>();
    dispatches.forEach(
        (repetition, sent) ->
            replies.add(
                execution
                    .sendSubqueries(
                        sent,
                        rounds
                            .get(repetition.roundIndex())
                            .selection()
                            .withSnapshot(repetition.snapshot()),
                        _ -> {})
                    .thenAccept(
                        results -> {
                          for (int index = 0; index < sent.size(); index++) {
                            repeated
                                .computeIfAbsent(sent.get(index).peer(), _ -> new ArrayList<>())
                                .add(
                                    new Read(
                                        repetition.roundIndex(),
                                        sent.get(index),
                                        results.get(index)));
                          }
                        })));
    execution.awaitFuture(Execution.combineFutures(replies));
    repeated.values().forEach(reads -> reads.sort(Comparator.comparingInt(Read::roundIndex)));
    return repeated;
  }

  /**
   * Returns whether the attempt can keep the rows of {@code peer}.
   *
   * @param repeated null if the peer is unreached
   */
  private boolean resolveConflict(
      Execution execution, String peer, List<Read> reads, @Nullable List<Read> repeated) {
    UnreachedReason failure = execution.getUnreached().get(peer);
    if (repeated != null) {
      Set<Long> stateIds = new HashSet<>();
      boolean isUnchanged = true;
      for (int index = 0; index < repeated.size(); index++) {
        SubqueryResult result = repeated.get(index).result();
        stateIds.add(result.stateId());
        isUnchanged &= result.hasSameRows(reads.get(index).result());
        // A probe that now has too many rows is a change like any other.
        if (result.failure() != null && result.failure() != UnreachedReason.ROW_LIMIT) {
          failure = result.failure();
        }
      }
      if (isUnchanged && stateIds.size() == 1) {
        return true;
      }
      if (failure == null && attemptCount < MAX_ATTEMPTS) {
        changeCounts.merge(peer, 1, Integer::sum);
        return false;
      }
    }
    failure = failure == null ? UnreachedReason.DATABASE_ERROR : failure;
    failedPeers.put(peer, failure);
    execution.markUnreached(peer, failure);
    // Rows of one state are true, and an unreached peer need not have sent them all.
    return reads.stream()
            .map(Read::result)
            .filter(result -> !result.rows().isEmpty())
            .mapToLong(SubqueryResult::stateId)
            .distinct()
            .count()
        <= 1;
  }

  private Map<PeerSubquery, SubqueryResult> getKnownResults(Selection selection) {
    return knownResults.computeIfAbsent(selection, _ -> new IdentityHashMap<>());
  }

  private void releaseHold(String peer) {
    Hold hold = holds.remove(peer);
    if (hold != null) {
      var _ =
          dispatcher.dispatchSubqueries(
              asker,
              List.of(hold.subquery()),
              new Selection(List.of(), null, 0)
                  .withSnapshot(SharedSnapshot.ofRelease(hold.snapshotId())),
              Deadline.afterMillis(RELEASE_TIMEOUT_MILLIS));
    }
  }
}
