package org.peerquery.bench;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.peerquery.generate.ExpectedAnswer;
import org.peerquery.generate.ExpectedAnswer.Derivation;
import org.peerquery.generate.RowIndex;
import org.peerquery.model.Row;

/** Compares one answer with the expected answer for the version that it names. */
record AnswerChecker(ReceivedAnswer answer, ExpectedAnswer expected, List<String> peerNames) {
  /**
   * Returns the first violation, or the kind of right answer.
   *
   * @param minVersion the version of the last edit acknowledged before the query was sent
   * @param wasDown accepts the peers that were down during the query or the 2 s before it
   */
  Verdict checkAnswer(long minVersion, IntPredicate wasDown) {
    if (answer.version() < minVersion) {
      return Verdict.createWrong("stale version", answer.version() + " is below " + minVersion);
    }
    boolean complete = answer.unreached().isEmpty();
    if (!answer.status().equals(complete ? "complete" : "partial")) {
      return Verdict.createWrong("status contradicts coverage", answer.status());
    }
    return checkColumns()
        .or(this::checkCoverage)
        .or(
            () ->
                expected.query().grouping() == null
                    ? checkRows(complete)
                    : new CountChecker(answer, expected).checkCounts())
        .orElseGet(() -> complete ? Verdict.COMPLETE : classifyPartial(wasDown));
  }

  private Optional<Verdict> checkRows(boolean complete) {
    RowIndex<Derivation> derivations = new RowIndex<>(expected.derivations(), Derivation::row);
    return checkOrder()
        .or(() -> complete ? checkCompleteRows() : checkPartialRows(derivations))
        .or(() -> checkSources(derivations));
  }

  private Optional<Verdict> checkColumns() {
    List<String> columns = expected.query().listColumnNames();
    boolean matches =
        answer.columns().equals(columns)
            && answer.rows().stream().allMatch(row -> row.size() == columns.size())
            && answer.sources().size() == answer.rows().size();
    return matches
        ? Optional.empty()
        : reportWrong("wrong columns or array lengths", answer.columns());
  }

  /** Every member is covered, unreached or excluded, and only one of these. */
  private Optional<Verdict> checkCoverage() {
    for (int peer = 0; peer < peerNames.size(); peer++) {
      int listingCount = answer.listingCounts().get(peer);
      if (listingCount != 1) {
        return reportWrong(
            listingCount == 0 ? "peer missing from coverage" : "peer listed more than once",
            peerNames.get(peer));
      }
      if (expected.requiredPeers().get(peer)
          && !answer.covered().get(peer)
          && !answer.unreached().containsKey(peer)) {
        return reportWrong("excluded peer can contribute a row", peerNames.get(peer));
      }
    }
    return Optional.empty();
  }

  private Optional<Verdict> checkOrder() {
    List<Row> rows = answer.rows();
    if (rows.size() > expected.query().getLimit()) {
      return reportWrong("more rows than the limit", rows.size());
    }
    for (int index = 1; expected.query().page() != null && index < rows.size(); index++) {
      if (expected.compareRows(rows.get(index - 1), rows.get(index)) > 0) {
        return reportWrong("rows out of order", rows.get(index));
      }
    }
    return Optional.empty();
  }

  private Optional<Verdict> checkCompleteRows() {
    Set<Row> missingRows = new LinkedHashSet<>(expected.listRows());
    for (Row row : answer.rows()) {
      if (!missingRows.remove(row)) {
        return reportWrong("unexpected row", row);
      }
    }
    return missingRows.isEmpty()
        ? Optional.empty()
        : reportWrong("missing row", missingRows.iterator().next());
  }

  private Optional<Verdict> checkPartialRows(RowIndex<Derivation> derivations) {
    List<Row> rows = answer.rows();
    Set<Row> distinctRows = new HashSet<>();
    RowIndex<Row> index = new RowIndex<>(rows, row -> row);
    for (Row row : rows) {
      if (!distinctRows.add(row)
          || index.hasSubsuming(row, other -> !other.equals(row))
          || !derivations.hasSubsuming(row, _ -> true)) {
        return reportWrong("unexpected row", row);
      }
    }
    boolean truncated = rows.size() == expected.query().getLimit();
    for (Row row : expected.listRows(answer.covered()::get)) {
      boolean pastLimit = truncated && expected.compareRows(row, rows.getLast()) > 0;
      if (!pastLimit && !index.hasSubsuming(row, _ -> true)) {
        return reportWrong("missing row of a covered peer", row);
      }
    }
    return Optional.empty();
  }

  /** The sources of a row must suffice to derive it, and must not be excluded. */
  private Optional<Verdict> checkSources(RowIndex<Derivation> derivations) {
    BitSet listedPeers = (BitSet) answer.covered().clone();
    answer.unreached().keySet().forEach(listedPeers::set);
    for (int index = 0; index < answer.rows().size(); index++) {
      Row row = answer.rows().get(index);
      BitSet sources = answer.sources().get(index);
      if (!sources.stream().allMatch(listedPeers::get)
          || !derivations.hasSubsuming(
              row,
              derivation ->
                  sources.get(derivation.letterPeer())
                      && sources.get(derivation.biographyPeer()))) {
        return reportWrong(
            "wrong sources", row + " from " + sources.stream().mapToObj(peerNames::get).toList());
      }
    }
    return Optional.empty();
  }

  private Verdict classifyPartial(IntPredicate wasDown) {
    for (Map.Entry<Integer, String> entry : answer.unreached().entrySet()) {
      if (!wasDown.test(entry.getKey())) {
        return new Verdict(
            Outcome.UNEXPLAINED_PARTIAL,
            entry.getValue(),
            peerNames.get(entry.getKey()) + " was up; " + answer.unreached().size() + " unreached");
      }
    }
    return Verdict.PARTIAL;
  }

  private static Optional<Verdict> reportWrong(String reason, Object detail) {
    return Optional.of(Verdict.createWrong(reason, detail));
  }
}
