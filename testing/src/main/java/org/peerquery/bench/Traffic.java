package org.peerquery.bench;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.Accession;

/** The queries and changes of one run, and the way in which its answers are checked. */
interface Traffic {
  /** One query of a run. */
  interface Request {
    int asker();

    QueryLine line();

    /** Returns a query to send instead, at a peer that {@code isDown} rejects if there is one. */
    Request redirectRequest(IntPredicate isDown);

    CompletableFuture<Verdict> checkAnswer(ReceivedAnswer answer, byte[] body, Context context);
  }

  /**
   * What the check of one answer needs to know about the run.
   *
   * @param scheduledNanos identifies the query
   * @param minVersion the version of the last edit acknowledged before the query was sent
   * @param editCount how many edits the answer's version includes
   * @param wasDown accepts the peers that were down during the query or the 2 s before it
   */
  record Context(
      long scheduledNanos,
      long minVersion,
      int editCount,
      DataHistory dataHistory,
      IntPredicate wasDown) {}

  /** A new text of a mapping, and a query whose answer it changes, if any. */
  record Edit(Topology.Link mapping, @Nullable Request affectedQuery) {}

  /** A commit before a publish, with the letter that it adds and a query that finds it, if any. */
  record Publication(
      List<String> statements, @Nullable Accession accession, @Nullable Request affectedQuery) {}

  Topology getTopology();

  /** Returns the kinds of query, in the order of the report. */
  List<String> listKinds();

  /** Only the scheduling thread calls this. */
  Request drawQuery();

  /** Draws the edits of the run, in order. None has its target among {@code downPeers}. */
  List<Edit> drawEdits(int count, List<Integer> downPeers, Random random);

  /** Returns whether {@link #formatWrite} has statements for any peer. */
  boolean hasWrites();

  /** Returns statements that change the database of {@code peer}, and no answer. */
  List<String> formatWrite(int peer, int revision);

  Publication drawPublication(int peer, int turn);

  /**
   * Returns the statements that undo the changes of answers by all publications of {@code peer}.
   */
  List<String> formatRemoval(int peer);

  /** Runs the checks that are too slow for the run, if there are any. */
  default RowAudit.@Nullable Result auditAnswers() {
    return null;
  }
}
