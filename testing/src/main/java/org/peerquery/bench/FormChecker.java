package org.peerquery.bench;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.reference.Rows;

/** The checks of one answer that need no expected rows. */
record FormChecker(ReceivedAnswer answer, List<String> peerNames) {
  /**
   * Checks the version, the status, the columns, and that each member is listed once.
   *
   * @param minVersion the version of the last edit acknowledged before the query was sent
   */
  Optional<Verdict> checkForm(long minVersion, List<String> columns) {
    if (answer.version() < minVersion) {
      return reportWrong("stale version", answer.version() + " is below " + minVersion);
    }
    if (!answer.status().equals(answer.unreached().isEmpty() ? "complete" : "partial")) {
      return reportWrong("status contradicts coverage", answer.status());
    }
    if (!answer.columns().equals(columns)
        || answer.rows().stream().anyMatch(row -> row.size() != columns.size())
        || answer.sources().size() != answer.rows().size()) {
      return reportWrong("wrong columns or array lengths", answer.columns());
    }
    for (int peer = 0; peer < peerNames.size(); peer++) {
      int listingCount = answer.listingCounts().get(peer);
      if (listingCount != 1) {
        return reportWrong(
            listingCount == 0 ? "peer missing from coverage" : "peer listed more than once",
            peerNames.get(peer));
      }
    }
    return Optional.empty();
  }

  /** Checks the limit, the order, that no row is redundant, and that no source is excluded. */
  Optional<Verdict> checkRows(Query query) {
    List<Row> rows = answer.rows();
    if (rows.size() > query.limit().orElse(Long.MAX_VALUE)) {
      return reportWrong("more rows than the limit", rows.size());
    }
    Comparator<Row> order = Rows.createComparator(query);
    boolean isOrdered =
        !query.orderBy().isEmpty() || query.limit().isPresent() || query.offset() > 0;
    for (int index = 0; index < rows.size(); index++) {
      if (isOrdered && index > 0 && order.compare(rows.get(index - 1), rows.get(index)) > 0) {
        return reportWrong("rows out of order", rows.get(index));
      }
      if (!answer.sources().get(index).stream().allMatch(answer::isListed)) {
        return reportWrong("wrong sources", rows.get(index));
      }
    }
    return query.aggregation() == null && Rows.removeSubsumed(rows).size() < rows.size()
        ? reportWrong("repeated or subsumed row", rows.size() + " rows")
        : Optional.empty();
  }

  /**
   * Returns the verdict on an answer without a violation.
   *
   * @param wasDown accepts the peers that were down during the query or the 2 s before it
   */
  Verdict classifyAnswer(IntPredicate wasDown) {
    for (Map.Entry<Integer, String> entry : answer.unreached().entrySet()) {
      if (!wasDown.test(entry.getKey())) {
        return new Verdict(
            Outcome.UNEXPLAINED_PARTIAL,
            entry.getValue(),
            peerNames.get(entry.getKey()) + " was up; " + answer.unreached().size() + " unreached");
      }
    }
    return answer.unreached().isEmpty() ? Verdict.COMPLETE : Verdict.PARTIAL;
  }

  static Optional<Verdict> reportWrong(String reason, Object detail) {
    return Optional.of(Verdict.createWrong(reason, detail));
  }
}
