package org.peerquery.execute;

import java.util.Comparator;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.TextPattern;

/**
 * A guess at how few rows a component has, from the form of its filters. The most selective is
 * first.
 */
enum Selectivity {
  /** The rows were requested already, so they cost no round trip. */
  REQUESTED,
  POINTS,
  /** Bounded ranges, words or a pattern with a prefix, which an index can serve. */
  RANGE,
  SCAN,
  UNFILTERED;

  /** A goal's own constants do not count. They are codes, such as a role, that many rows have. */
  static Selectivity classifyFilters(Filters filters) {
    return filters.domains().values().stream()
        .map(Selectivity::classifyDomain)
        .min(Comparator.naturalOrder())
        .orElse(UNFILTERED);
  }

  private static Selectivity classifyDomain(Domain domain) {
    if (domain.containsAll(Domain.VALUES) || domain.allowsKeys()) {
      return UNFILTERED;
    }
    if (domain.intervals().stream().allMatch(Interval::isPoint)) {
      return POINTS;
    }
    boolean bounded =
        domain.intervals().stream()
            .allMatch(interval -> interval.low() != null && interval.high() != null);
    boolean hasPrefix = domain.patterns().stream().anyMatch(TextPattern::hasPrefix);
    return bounded
            || hasPrefix
            || !domain.listRequiredWords().isEmpty()
            || domain.findRequiredPeriod() != null
        ? RANGE
        : SCAN;
  }
}
