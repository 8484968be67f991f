package org.peerquery.execute;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.SearchInput;
import org.peerquery.logic.Subsumption;
import org.peerquery.logic.Term;
import org.peerquery.model.Query;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.rewrite.GoalPlan;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.QueryPlan;

/**
 * Evaluates a {@link SearchInput} with witnesses in two rounds: the candidates, and then the
 * witnesses of their records. Confined to the query's thread.
 */
final class WitnessSearch {
  /**
   * The unreached peers that may hold witnesses in one component of a join.
   *
   * @param recordColumns the candidates' columns for the tables that this component reads. A peer
   *     has no witness for a candidate with another peer's record there.
   */
  private record MissingWitnesses(Set<String> peers, List<Integer> recordColumns) {}

  private final Execution execution;
  private final JoinEvaluator evaluator;
  private final QueryPlan plan;
  private final SearchInput input;
  private final Query query;
  private final int branchColumn;

  WitnessSearch(
      Execution execution, RootTables tables, QueryPlan plan, SearchInput input, Query query) {
    this.execution = execution;
    this.evaluator = new JoinEvaluator(tables, tables::loadRows, true);
    this.plan = plan;
    this.input = input;
    this.query = query;
    branchColumn = query.columnNames().size();
  }

  /** See {@link SearchFilter#selectMatches}. */
  List<SourcedRow> selectMatches(SourcedRows target) {
    List<Long> branches = LongStream.range(0, input.testsByBranch().size()).boxed().toList();
    SourcedRows candidates = fetchRows(startJoins(branches, Filters.NONE));
    Map<List<SearchFilter>, List<Row>> rowsByFilters = new LinkedHashMap<>();
    List<JoinState> witnessJoins = new ArrayList<>();
    for (int branch = 0; branch < input.testsByBranch().size(); branch++) {
      List<SearchFilter> filters = new ArrayList<>();
      List<Row> rows = listBranchRows(candidates, branch);
      for (SearchInput.Test test : input.testsByBranch().get(branch)) {
        SearchFilter filter = new SearchFilter(test, execution::checkAnswerDeadline);
        filters.add(filter);
        rows.removeIf(row -> !test.isRecordScoped() && !filter.matchesRow(row));
      }
      filters.forEach(filter -> witnessJoins.addAll(startWitnessJoins(filter, rows)));
      rowsByFilters.computeIfAbsent(filters, _ -> new ArrayList<>()).addAll(rows);
    }
    SourcedRows witnesses = fetchRows(witnessJoins);
    rowsByFilters.forEach(
        (filters, rows) -> {
          filters.forEach(filter -> removeMismatches(filter, witnesses, rows, candidates));
          rows.forEach(
              row -> target.addRow(row.getPrefix(branchColumn), candidates.getSources(row)));
        });
    return SearchFilter.sortMatches(query, target, execution::checkAnswerDeadline);
  }

  private List<JoinPlan> listJoins(List<Long> branches) {
    return plan.joins().stream().filter(join -> branches.contains(findBranch(join))).toList();
  }

  /** The branch number is a constant of {@code join}, or of the root goal that exports it. */
  private Long findBranch(JoinPlan join) {
    Term term = Objects.requireNonNull(JoinState.findOutput(join, branchColumn)).term();
    for (JoinPlan.Component component : join.components()) {
      if (term instanceof Term.Variable(int variable) && component.variables().contains(variable)) {
        int column = component.variables().indexOf(variable);
        term =
            component.root().goal().required().outputs().stream()
                .filter(output -> output.column() == column)
                .findFirst()
                .orElseThrow()
                .term();
      }
    }
    return (Long) ((Term.Constant) term).value();
  }

  private List<JoinState> startJoins(List<Long> branches, Filters demand) {
    return listJoins(branches).stream()
        .map(join -> JoinState.startJoin(execution, join, demand))
        .toList();
  }

  private SourcedRows fetchRows(List<JoinState> joins) {
    SourcedRows rows = new SourcedRows();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (JoinState join : joins) {
      reads.add(
          evaluator.joinComponents(join, null).thenAccept(finished -> finished.projectRows(rows)));
    }
    execution.awaitFuture(Execution.combineFutures(reads));
    return rows;
  }

  /** Omits the subsumed rows, so that the result does not depend on which the planner prunes. */
  private List<Row> listBranchRows(SourcedRows rows, long branch) {
    Long branchNumber = branch;
    return new ArrayList<>(
        Subsumption.removeSubsumed(
            rows.getRows().stream()
                .filter(row -> branchNumber.equals(row.get(branchColumn)))
                .toList(),
            execution::checkAnswerDeadline));
  }

  /** Starts the joins for each table in which a witness can share a record with {@code rows}. */
  private List<JoinState> startWitnessJoins(SearchFilter filter, List<Row> rows) {
    SearchInput.Test test = filter.getTest();
    List<JoinState> joins = new ArrayList<>();
    for (int index = test.cellCount(); test.isRecordIndex(index); index++) {
      int column = test.keyColumns().get(index);
      List<Object> records =
          rows.stream()
              .filter(filter::needsWitnesses)
              .map(row -> row.get(column))
              .filter(Objects::nonNull)
              .distinct()
              .toList();
      if (!records.isEmpty()) {
        Filters demand =
            Filters.NONE.withDomain(branchColumn + 1 + index, Domain.ofPoints(records));
        joins.addAll(startJoins(test.witnessBranches(), demand));
      }
    }
    return joins;
  }

  /** Also removes each of {@code rows} that an unreached peer could exclude. */
  private void removeMismatches(
      SearchFilter filter, SourcedRows witnesses, List<Row> rows, SourcedRows candidates) {
    SearchInput.Test test = filter.getTest();
    int start = branchColumn + 1;
    Map<@Nullable Object, BitSet> sourcesByRecord = new HashMap<>();
    for (long branch : test.witnessBranches()) {
      for (Row row : listBranchRows(witnesses, branch)) {
        sourcesByRecord.merge(
            row.get(start + test.cellCount()),
            witnesses.getSources(row),
            SourcedRows::uniteSources);
        filter.addWitness(
            new Row(row.toList().subList(start, start + test.keyColumns().size()).toArray()));
      }
    }
    rows.removeIf(row -> !filter.matchesRow(row));
    if (test.isRecordScoped()) {
      // A match follows from its witnesses too.
      for (Row row : rows) {
        Object record = row.get(test.keyColumns().get(test.cellCount()));
        candidates.addRow(row, sourcesByRecord.getOrDefault(record, candidates.getSources(row)));
      }
    }
    if (test.pattern().hasExclusions()) {
      for (MissingWitnesses missing : listMissingWitnesses(test)) {
        rows.removeIf(
            row ->
                filter.needsWitnesses(row)
                    && filter.dependsOnExclusions(row)
                    && couldExcludeRow(missing, row, candidates));
      }
    }
  }

  private boolean couldExcludeRow(MissingWitnesses missing, Row row, SourcedRows candidates) {
    List<String> recordPeers = new ArrayList<>();
    for (int column : missing.recordColumns) {
      if (row.get(column) instanceof String record) {
        recordPeers.add(Records.getPeer(record));
      }
    }
    return recordPeers.isEmpty()
        || recordPeers.stream().anyMatch(missing.peers::contains)
        || execution.listPeers(candidates.getSources(row)).stream()
            .anyMatch(missing.peers::contains);
  }

  private Set<MissingWitnesses> listMissingWitnesses(SearchInput.Test test) {
    Set<MissingWitnesses> missing = new HashSet<>();
    for (JoinPlan join : listJoins(test.witnessBranches())) {
      for (JoinPlan.Component component : join.components()) {
        GoalPlan goalPlan = Objects.requireNonNull(plan.goalPlans().get(component.root()));
        missing.add(
            new MissingWitnesses(
                findUnreachedPeers(goalPlan), listRecordColumns(test, join, component)));
        // A derived row combines the rows of several peers, whatever its record.
        List<JoinPlan> derivations =
            goalPlan.derivations().stream().map(GoalPlan.Derivation::join).toList();
        for (RootUse use : RootUse.listUses(new QueryPlan(derivations, plan.goalPlans()))) {
          missing.add(new MissingWitnesses(findUnreachedPeers(use.plan()), List.of()));
        }
      }
    }
    missing.removeIf(each -> each.peers.isEmpty());
    return missing;
  }

  private List<Integer> listRecordColumns(
      SearchInput.Test test, JoinPlan join, JoinPlan.Component component) {
    List<Integer> columns = new ArrayList<>();
    for (int index = test.cellCount(); test.isRecordIndex(index); index++) {
      Output output = JoinState.findOutput(join, branchColumn + 1 + index);
      if (output != null
          && output.term() instanceof Term.Variable(int variable)
          && component.variables().contains(variable)) {
        columns.add(test.keyColumns().get(index));
      }
    }
    return columns;
  }

  private Set<String> findUnreachedPeers(GoalPlan goalPlan) {
    Set<String> peers = new HashSet<>(Coverage.listPeers(goalPlan));
    peers.retainAll(execution.getUnreached().keySet());
    goalPlan.listAllUnplannedPeers().forEach(each -> peers.add(each.peer()));
    return peers;
  }
}
