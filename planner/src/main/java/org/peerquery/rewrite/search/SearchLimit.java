package org.peerquery.rewrite.search;

/**
 * Bounds a search that no query depends on.
 *
 * @param maxCpuNanos catches the searches whose terms grow, which makes each rewriting slow
 */
public record SearchLimit(long maxRewritingCount, long maxCpuNanos) {
  public static final SearchLimit NONE = new SearchLimit(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Ends a search past its limit. It leaves no plan. */
  public static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private ExceededException(SearchLimit limit) {
      super("the search exceeded " + limit, null, false, false);
    }
  }

  /** Throws {@link ExceededException} if a search that began with {@code cpu} is past the limit. */
  void checkUsage(int rewritingCount, CpuShare cpu) {
    if (rewritingCount > maxRewritingCount
        || (maxCpuNanos != Long.MAX_VALUE && cpu.measureCpuNanos() > maxCpuNanos)) {
      throw new ExceededException(this);
    }
  }
}
