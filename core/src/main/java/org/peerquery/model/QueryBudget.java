package org.peerquery.model;

/**
 * Every cut of a query's timeout, in the order of the query's path. Each stage takes its share of
 * the time that remains, so it also gets what the earlier stages did not use. journal/deadlines.md
 * has the reasons for the values.
 */
public final class QueryBudget {
  /** The most that a coordinator spends on a version confirmation if another could be asked. */
  public static final long FIRST_CONFIRMATION_MILLIS = 1_000;

  /** How long a record fetch may outlast its round, for the cache and for other queries. */
  public static final long FETCH_GRACE_MILLIS = 1_000;

  /** A distant client can spend most of a shorter timeout on its handshake and upload. */
  private static final long MIN_TIMEOUT_WITH_TRANSFER_MILLIS = 1_000;

  /** Covers a pause of the asking peer's process just as the deadline passes. */
  private static final long MAX_RESPONSE_MARGIN_MILLIS = 250;

  private static final long MAX_REPLY_MARGIN_MILLIS = 100;
  private static final long MIN_EXECUTION_MILLIS = 400;
  private static final long MIN_CUTOFF_DELAY_MILLIS = 50;
  private static final long MIN_ABORT_DELAY_MILLIS = 100;
  private static final long MAX_MERGE_MARGIN_MILLIS = 500;

  /** A shorter reserve would not suffice for another round. */
  private static final long MIN_ROUND_RESERVE_MILLIS = 100;

  /** A query with more time left waits for a member that is stalled or silent. */
  private static final long MAX_SHORT_TIMEOUT_MILLIS = 10_000;

  /** A longer silence is an outage, and no shortage of CPU time. */
  private static final long MAX_SILENCE_MILLIS = 15_000;

  private QueryBudget() {}

  /**
   * Returns the asking peer's deadline for a request that arrived {@code ageMillis} ago, after a
   * handshake and upload of {@code transferMillis}.
   */
  public static Deadline createAskerDeadline(
      long timeoutMillis, long transferMillis, long ageMillis) {
    return Deadline.afterMillis(
        timeoutMillis
            - (timeoutMillis < MIN_TIMEOUT_WITH_TRANSFER_MILLIS ? 0 : transferMillis)
            - Math.min(MAX_RESPONSE_MARGIN_MILLIS, timeoutMillis / 8)
            - ageMillis);
  }

  /** Reserves the time for the reply to the asking peer. */
  public static Deadline createCoordinatorDeadline(Deadline asker) {
    return asker.shortenBy(Math.min(MAX_REPLY_MARGIN_MILLIS, asker.getRemainingMillis() / 20));
  }

  /** Reserves the time to try another coordinator, if this one is cut off from the voters. */
  public static Deadline createFirstConfirmationDeadline(Deadline coordinator) {
    long remainingMillis = coordinator.getRemainingMillis();
    return coordinator.shortenBy(
        Math.max(remainingMillis / 2, remainingMillis - FIRST_CONFIRMATION_MILLIS));
  }

  /** Returns whether a query that has been delayed still has the time to ask peers. */
  public static boolean hasTimeToExecute(Deadline coordinator, long timeoutMillis) {
    return coordinator.getRemainingMillis() >= Math.min(MIN_EXECUTION_MILLIS, timeoutMillis / 5);
  }

  /** Returns whether a delay has left a query under three fifths of {@code timeoutMillis}. */
  public static boolean isDelayed(Deadline coordinator, long timeoutMillis) {
    return coordinator.getRemainingMillis() < 3 * timeoutMillis / 5;
  }

  /** Returns how long a query may wait for permits before it is refused. */
  public static long computeQueueMillis(Deadline coordinator) {
    return coordinator.getRemainingMillis() / 2;
  }

  /** Reserves a quarter for execution, or up to half if that is needed to reach 400 ms. */
  public static Deadline createPlanningDeadline(Deadline coordinator) {
    long remainingMillis = coordinator.getRemainingMillis();
    return coordinator.shortenBy(
        Math.clamp(MIN_EXECUTION_MILLIS, remainingMillis / 4, remainingMillis / 2));
  }

  /** Returns until when a search that has timed out still gives a goal to each peer without one. */
  public static Deadline createCutoffDeadline(Deadline planning) {
    return planning.shortenBy(
        -Math.max(MIN_CUTOFF_DELAY_MILLIS, planning.getRemainingMillis() / 8));
  }

  /**
   * Returns when a search ends even within one unfolding. Until then it can still turn the goals
   * that it has into subqueries.
   */
  public static Deadline createAbortDeadline(Deadline planning) {
    return planning.shortenBy(-Math.max(MIN_ABORT_DELAY_MILLIS, planning.getRemainingMillis() / 6));
  }

  /** Reserves a third for the subqueries of the peers that a chase cannot finish. */
  public static Deadline createChaseDeadline(Deadline coordinator) {
    return coordinator.shortenBy(coordinator.getRemainingMillis() / 3);
  }

  /** Reserves the time to merge and write a partial answer. */
  public static Deadline createPeerDeadline(Deadline coordinator) {
    return coordinator.shortenBy(
        Math.min(MAX_MERGE_MARGIN_MILLIS, coordinator.getRemainingMillis() / 10));
  }

  /** Reserves a quarter, so that a peer that stalls in one round leaves time for the later ones. */
  public static Deadline createRoundDeadline(Deadline peers) {
    long reserveMillis = peers.getRemainingMillis() / 4;
    return reserveMillis < MIN_ROUND_RESERVE_MILLIS ? peers : peers.shortenBy(reserveMillis);
  }

  /** Returns a deadline for repeated reads. Their rows are merged, so they may use that margin. */
  public static Deadline createRepetitionDeadline(Deadline coordinator, Deadline peers) {
    Deadline extended = coordinator.shortenBy(coordinator.getRemainingMillis() / 3);
    return extended.getRemainingMillis() > peers.getRemainingMillis() ? extended : peers;
  }

  /** Returns the deadline of a record fetch, which is not cancelled with {@code round}. */
  public static Deadline createFetchDeadline(Deadline round) {
    return Deadline.afterMillis(
        Math.min(MAX_SHORT_TIMEOUT_MILLIS, round.getRemainingMillis() + FETCH_GRACE_MILLIS));
  }

  /** Returns how long a slow call can run before it must be hedged, to leave time for that. */
  public static long computeFirstAttemptMillis(Deadline round) {
    return round.getRemainingMillis() / 3;
  }

  /** Returns whether a round has so much time left that it waits for a stalled member. */
  public static boolean waitsForSlowPeers(Deadline round) {
    return round.getRemainingMillis() > MAX_SHORT_TIMEOUT_MILLIS;
  }

  /** Returns for how long a member may have been suspected of silence before its subquery fails. */
  public static long computeMaxSilenceMillis(Deadline round) {
    return waitsForSlowPeers(round)
        ? Math.min(MAX_SILENCE_MILLIS, round.getRemainingMillis() / 8)
        : 0;
  }

  /** Returns the longest that a relay may hold results while it waits for a slow peer. */
  public static long computeMaxHoldMillis(Deadline round) {
    return round.getRemainingMillis() / 2;
  }
}
