package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.execute.Answer;
import org.peerquery.logic.SearchPattern;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expressions;
import org.peerquery.model.Query;
import org.peerquery.model.Row;
import org.peerquery.model.Select;
import org.peerquery.model.UnreachedReason;
import org.peerquery.reference.ReferenceAnswer;
import org.peerquery.reference.ReferenceEvaluator;
import org.peerquery.reference.Rows;

/** Checks the answers to one query against all that the reference evaluator says of them. */
public record AnswerChecker(ReferenceEvaluator reference, String peer, Query query) {
  /** Matches {@code OR} outside quotes. */
  private static final Pattern ALTERNATIVE_SEPARATOR =
      Pattern.compile(" OR (?=[^\"]*(?:\"[^\"]*\"[^\"]*)*$)");

  /** Returns the first broken guarantee, which is named before a colon, or null. */
  public @Nullable String findViolation(Answer answer, Set<String> failingPeers) {
    ReferenceAnswer expected = reference.evaluateQuery(peer, query);
    List<Row> rows = answer.rows();
    if (answer.isComplete()
        && expected.isFinal()
        && query.aggregation() == null
        && answer.isTruncated()
            != (!rows.isEmpty()
                && expected.unlimitedRows().size() > query.offset() + rows.size())) {
      return "wrong limit_reached: " + rows + " of " + expected.unlimitedRows();
    }
    if (query.aggregation() != null) {
      return findWrongAggregates(answer, expected, failingPeers);
    }
    List<Row> invented =
        expected.isFinal() ? Rows.findUncovered(rows, expected.unlimitedRows()) : List.of();
    if (!invented.isEmpty()) {
      return "invented rows: " + invented + " are not in " + expected.unlimitedRows();
    }
    if (answer.isComplete() && expected.isFinal() && !rows.equals(expected.rows())) {
      return "wrong complete answer: " + rows + " instead of " + expected.rows();
    }
    if (!Rows.removeSubsumed(rows).stream().sorted(createComparator()).toList().equals(rows)) {
      return "unsorted or subsumed rows: " + rows;
    }
    String needlessFailure = findNeedlessFailure(answer, failingPeers);
    if (needlessFailure != null) {
      return needlessFailure;
    }
    // Each peer that can contribute is listed, so an unlisted one counts as covered.
    Set<String> covered = new TreeSet<>(reference.getOrigins());
    covered.removeAll(answer.unreached().keySet());
    Query required = answer.isComplete() ? query : omitWithholdableRows();
    List<Row> missing =
        findMissingRows(
            rows,
            reference.restrictToOrigins(covered).evaluateQuery(peer, required).unlimitedRows());
    if (!missing.isEmpty()) {
      return "missing rows of covered peers: " + missing + " of " + covered + " are not in " + rows;
    }
    return findWrongSources(answer);
  }

  /** Narrows the query to the rows that no data of an unreached peer could exclude. */
  private Query omitWithholdableRows() {
    List<Select> branches = new ArrayList<>();
    for (Select branch : query.branches()) {
      List<List<Condition>> variants =
          Conditions.listConjuncts(branch.where()).stream().map(this::listCertainVariants).toList();
      List<Condition> products = List.of(Condition.TRUE);
      for (List<Condition> alternatives : variants) {
        products =
            products.stream()
                .flatMap(
                    left ->
                        alternatives.stream()
                            .<Condition>map(right -> new Condition.And(List.of(left, right))))
                .toList();
      }
      products.forEach(
          where ->
              branches.add(
                  new Select(branch.from(), where, branch.outputs(), branch.storedOnly())));
    }
    return new Query(query.columnNames(), branches, List.of(), OptionalLong.empty(), 0);
  }

  /**
   * Another peer's words can reach a row only through a join or a network-scoped mapping. They
   * cannot exclude it from an alternative without {@code -word}, or if its searched cells are
   * known.
   */
  private List<Condition> listCertainVariants(Condition conjunct) {
    if (!(conjunct instanceof Condition.Search search)
        || search.records().isEmpty()
        || !SearchPattern.parsePattern(search.text()).hasExclusions()
        || (!reference.hasNetworkScope()
            && Expressions.listFromIndexes(search.listKeyExpressions()).size() == 1)) {
      return List.of(conjunct);
    }
    String textWithoutExclusions =
        ALTERNATIVE_SEPARATOR
            .splitAsStream(search.text())
            .filter(text -> !SearchPattern.parsePattern(text).hasExclusions())
            .collect(Collectors.joining(" OR "));
    Condition withoutExclusions =
        new Condition.Search(
            search.operands(),
            search.records(),
            search.distinguishingCells(),
            textWithoutExclusions,
            search.mode());
    if (search.isRecordScoped()) {
      return List.of(withoutExclusions);
    }
    List<Condition> withKnownCells = new ArrayList<>(List.of(search));
    search.operands().forEach(operand -> withKnownCells.add(new Condition.NotNull(operand)));
    return List.of(withoutExclusions, new Condition.And(withKnownCells));
  }

  private static @Nullable String findNeedlessFailure(Answer answer, Set<String> failingPeers) {
    for (Map.Entry<String, UnreachedReason> unreached : answer.unreached().entrySet()) {
      if (unreached.getValue() != UnreachedReason.REWRITING_LIMIT
          && !failingPeers.contains(unreached.getKey())) {
        return "unreached without a failure: " + unreached;
      }
    }
    return null;
  }

  /** A partial answer aggregates the rows that arrived, which the reference cannot know. */
  private static @Nullable String findWrongAggregates(
      Answer answer, ReferenceAnswer expected, Set<String> failingPeers) {
    return answer.isComplete() && expected.isFinal() && !answer.rows().equals(expected.rows())
        ? "wrong aggregates: " + answer.rows() + " instead of " + expected.rows()
        : findNeedlessFailure(answer, failingPeers);
  }

  /**
   * Returns the rows of {@code required} that belong on the page {@code rows} and are not there.
   */
  private List<Row> findMissingRows(List<Row> rows, List<Row> required) {
    boolean isPageFull = rows.size() == query.limit().orElse(-1);
    if (query.offset() > 0 || (isPageFull && rows.isEmpty())) {
      return List.of();
    }
    return Rows.findUncovered(required, rows).stream()
        .filter(row -> !isPageFull || createComparator().compare(row, rows.getLast()) < 0)
        .toList();
  }

  private @Nullable String findWrongSources(Answer answer) {
    Map<List<String>, List<Row>> rowsBySources = new LinkedHashMap<>();
    for (int index = 0; index < answer.rows().size(); index++) {
      rowsBySources
          .computeIfAbsent(answer.sources().get(index), _ -> new ArrayList<>())
          .add(answer.rows().get(index));
    }
    for (Map.Entry<List<String>, List<Row>> group : rowsBySources.entrySet()) {
      ReferenceAnswer derivable = evaluateOn(Set.copyOf(group.getKey()));
      List<Row> underivable = Rows.findUncovered(group.getValue(), derivable.unlimitedRows());
      if (derivable.isFinal() && !underivable.isEmpty()) {
        return "wrong sources: " + underivable + " do not follow from " + group.getKey();
      }
      if (!answer.coverage().getPeers().containsAll(group.getKey())) {
        return "unlisted sources: "
            + group.getKey()
            + " are not all in "
            + answer.coverage().getPeers();
      }
    }
    return null;
  }

  /** Returns whether one of {@code rows} follows from no single one of {@code origins} alone. */
  boolean needsOtherOrigins(List<Row> rows, Set<String> origins) {
    List<Row> remaining = rows;
    for (String origin : origins) {
      remaining =
          remaining.isEmpty()
              ? remaining
              : Rows.findUncovered(remaining, evaluateOn(Set.of(origin)).unlimitedRows());
    }
    return !remaining.isEmpty();
  }

  private ReferenceAnswer evaluateOn(Set<String> origins) {
    return reference.restrictToOrigins(origins).evaluateQuery(peer, query);
  }

  private Comparator<Row> createComparator() {
    return Rows.createComparator(query);
  }
}
