package org.peerquery.model;

import java.util.Arrays;

/**
 * Every share of a process's heap. The caches fill in ordinary operation, so they and the running
 * queries together leave the garbage collector room to work. See journal/memory-budget.md.
 */
public enum MemoryBudget {
  MEMOS(Kind.CACHE, 21),
  PLANS(Kind.CACHE, 10),
  PROJECTED_PLANS(Kind.CACHE, 1),
  RECORDS(Kind.CACHE, 14),
  SUMMARIES(Kind.CACHE, 8),

  /** The large requests, rows and replies of all queries, and all unsent messages and responses. */
  QUERIES(Kind.QUERIES, 15),

  /** The results that a member's connections to its database compute at once. */
  EVALUATION(Kind.LIMIT, 50),
  EXPRESSIONS(Kind.LIMIT, 100.0 / 6, 0, 256),
  VALUE_INDEXES(Kind.LIMIT, 20, 16, 1024),
  ROW_ARRAYS(Kind.LIMIT, 12.5, 16, 1024),
  WORD_DICTIONARIES(Kind.LIMIT, 20, 16, 1024),
  ROW_DIGESTS(Kind.LIMIT, 6.25),
  ENCODED_SUMMARIES(Kind.LIMIT, 6.25),
  SNAPSHOT_SUMMARIES(Kind.LIMIT, 12.5, 16, 1024),
  NORMAL_FORM_SAMPLES(Kind.LIMIT, 3.125),
  SPELLINGS(Kind.LIMIT, 12.5),
  SCAN_INDEX(Kind.LIMIT, 12.5),
  STORED_VALUE(Kind.LIMIT, 6.25, 4, 64),
  STORED_ROW(Kind.LIMIT, 12.5),
  EXPORTED_ROW(Kind.LIMIT, 100.0 / 12),

  /** What a publish sorts or looks up at once. */
  PUBLISH(Kind.LIMIT, 12.5, 0, 32),

  /** Outside the heap. */
  ROW_HASHES(Kind.LIMIT, 100, 0, 256),
  ENCODED_RESULT(Kind.LIMIT, 6.25, 0, 48),
  FAST_REPLIES(Kind.LIMIT, 6.25, 0, 32),
  SLOW_REPLIES(Kind.LIMIT, 12.5, 0, 96),
  ANSWER(Kind.LIMIT, 12.5),
  COVERAGE(Kind.LIMIT, 12.5, 0, 64),

  /** What one HTTP client may hold in request bodies, and again in small responses. */
  HTTP_CLIENT(Kind.LIMIT, 6.25, 0, 32),
  LARGE_HTTP_RESPONSES(Kind.LIMIT, 25),
  POSTGRES_CONNECTIONS(Kind.LIMIT, 25),
  CHASE(Kind.LIMIT, 10),
  SAMPLED_ROWS(Kind.LIMIT, 3.125),

  /** The part of the heap of which the planner of one trace, reach or check takes its shares. */
  TEMPORARY_PLANNER(Kind.LIMIT, 25);

  private enum Kind {
    CACHE,
    QUERIES,

    /** Bounds one unusual value, request or task. These are not reserved, and may overlap. */
    LIMIT
  }

  public static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A small heap gives the queries up to 40%, so that an answer of the full size fits. */
  private static final long MIN_QUERY_BYTES = 512 << 20;

  /**
   * Set for a process that coordinates only as a stand-in. Its registry and its own data come
   * first, so the caches and {@link #MIN_QUERY_BYTES} are halved.
   */
  public static final String STAND_IN_PROPERTY = "peerquery.standIn";

  private static final boolean IS_STAND_IN = Boolean.getBoolean(STAND_IN_PROPERTY);

  private final Kind kind;
  private final double percentage;
  private final long minBytes;
  private final long maxBytes;

  MemoryBudget(Kind kind, double percentage) {
    this(kind, percentage, 0, Integer.MAX_VALUE);
  }

  MemoryBudget(Kind kind, double percentage, long minMebibytes, long maxMebibytes) {
    this.kind = kind;
    this.percentage = percentage;
    minBytes = minMebibytes << 20;
    maxBytes = maxMebibytes << 20;
  }

  public long getBytes() {
    return computeBytes(HEAP_BYTES);
  }

  public long computeBytes(long heapBytes) {
    return computeBytes(heapBytes, IS_STAND_IN);
  }

  private long computeBytes(long heapBytes, boolean isStandIn) {
    int divisor = isStandIn ? 2 : 1;
    return Math.clamp(
        Math.round(heapBytes * percentage / 100 / (kind == Kind.CACHE ? divisor : 1)),
        kind == Kind.QUERIES ? Math.min(MIN_QUERY_BYTES / divisor, heapBytes / 5 * 2) : minBytes,
        maxBytes);
  }

  /** Returns what the full caches and the running queries hold together. */
  public static long computeReservedBytes(long heapBytes, boolean isStandIn) {
    return Arrays.stream(values())
        .filter(share -> share.kind != Kind.LIMIT)
        .mapToLong(share -> share.computeBytes(heapBytes, isStandIn))
        .sum();
  }
}
