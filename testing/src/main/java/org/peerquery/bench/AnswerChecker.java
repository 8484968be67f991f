package org.peerquery.bench;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.peerquery.generate.ExpectedAnswer;
import org.peerquery.generate.ExpectedAnswer.Derivation;
import org.peerquery.generate.LetterQuery;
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
        .or(this::checkOrder)
        .or(complete ? this::checkCompleteRows : this::checkPartialRows)
        .or(this::checkSources)
        .orElseGet(() -> complete ? Verdict.COMPLETE : classifyPartial(wasDown));
  }

  private Optional<Verdict> checkColumns() {
    List<String> columns =
        expected.query().outputs().stream().map(LetterQuery::getColumnName).toList();
    boolean matches =
        answer.columns().equals(columns)
            && answer.rows().stream().allMatch(row -> row.size() == columns.size())
            && answer.sources().size() == answer.rows().size();
    return matches
        ? Optional.empty()
        : reportWrong("wrong columns or array lengths", answer.columns());
  }

  private Optional<Verdict> checkCoverage() {
    BitSet unlisted = (BitSet) expected.requiredPeers().clone();
    unlisted.andNot(answer.covered());
    for (int peer : answer.unreached().keySet()) {
      if (answer.covered().get(peer)) {
        return reportWrong("peer both covered and unreached", peerNames.get(peer));
      }
      unlisted.clear(peer);
    }
    return unlisted.isEmpty()
        ? Optional.empty()
        : reportWrong("peer missing from coverage", peerNames.get(unlisted.nextSetBit(0)));
  }

  private Optional<Verdict> checkOrder() {
    List<Row> rows = answer.rows();
    if (rows.size() > expected.query().limit()) {
      return reportWrong("more rows than the limit", rows.size());
    }
    for (int index = 1; expected.query().orderBy() != null && index < rows.size(); index++) {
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

  private Optional<Verdict> checkPartialRows() {
    List<Row> rows = answer.rows().stream().sorted(expected::compareRows).toList();
    List<Row> derivableRows = expected.derivations().stream().map(Derivation::row).toList();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      if (!ExpectedAnswer.isSubsumedByAny(row, derivableRows)
          || ExpectedAnswer.isSubsumedByAny(row, rows.subList(0, index))) {
        return reportWrong("unexpected row", row);
      }
    }
    boolean truncated = rows.size() == expected.query().limit();
    for (Row row : expected.listRows(answer.covered()::get)) {
      boolean pastLimit = truncated && expected.compareRows(row, rows.getLast()) > 0;
      if (!pastLimit && !ExpectedAnswer.isSubsumedByAny(row, rows)) {
        return reportWrong("missing row of a covered peer", row);
      }
    }
    return Optional.empty();
  }

  /** The sources of a row must suffice to derive it. */
  private Optional<Verdict> checkSources() {
    for (int index = 0; index < answer.rows().size(); index++) {
      Row row = answer.rows().get(index);
      BitSet sources = answer.sources().get(index);
      if (expected.derivations().stream()
          .noneMatch(
              derivation ->
                  sources.get(derivation.letterPeer())
                      && sources.get(derivation.biographyPeer())
                      && ExpectedAnswer.isSubsumed(row, derivation.row()))) {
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
