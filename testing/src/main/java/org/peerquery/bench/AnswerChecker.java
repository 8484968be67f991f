package org.peerquery.bench;

import static org.peerquery.bench.FormChecker.reportWrong;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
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
    FormChecker form = new FormChecker(answer, peerNames);
    boolean complete = answer.unreached().isEmpty();
    return form.checkForm(minVersion, expected.query().listColumnNames())
        .or(this::checkExclusions)
        .or(
            () ->
                expected.query().grouping() == null
                    ? checkRows(complete)
                    : new CountChecker(answer, expected).checkCounts())
        .orElseGet(() -> form.classifyAnswer(wasDown));
  }

  private Optional<Verdict> checkRows(boolean complete) {
    RowIndex<Derivation> derivations = new RowIndex<>(expected.derivations(), Derivation::row);
    return checkOrder()
        .or(() -> complete ? checkCompleteRows() : checkPartialRows(derivations))
        .or(() -> checkSources(derivations));
  }

  private Optional<Verdict> checkExclusions() {
    return expected.requiredPeers().stream()
        .filter(peer -> !answer.isListed(peer))
        .mapToObj(
            peer -> Verdict.createWrong("excluded peer can contribute a row", peerNames.get(peer)))
        .findFirst();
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
    for (int index = 0; index < answer.rows().size(); index++) {
      Row row = answer.rows().get(index);
      BitSet sources = answer.sources().get(index);
      if (!sources.stream().allMatch(answer::isListed)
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
}
