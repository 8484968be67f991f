package org.peerquery.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainPushdown;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.model.SortKey;

/** Evaluates one goal for one request. Every filtered column must be a required output. */
final class GoalExecution {
  private static final long MAX_BLOCK_BYTES = 8 << 20;

  /**
   * A frequent name has thousands of rows in a large table. Once they are all buffered, no other
   * index is tried, and the task's other goals reuse them.
   */
  private static final int SELECTIVE_READ_AHEAD_BYTES = 512 << 10;

  private final CompiledGoal compiled;
  private final Goal goal;
  private final RowFetcher fetcher;
  private final WorkBudget budget;
  private final ResultCollector collector;
  private final List<Selection.Filter> filters;
  private final @Nullable Domain[] variableDomains;

  GoalExecution(
      CompiledGoal compiled,
      List<Selection.Filter> filters,
      RowFetcher fetcher,
      WorkBudget budget,
      ResultCollector collector) {
    this.compiled = compiled;
    this.goal = compiled.getGoal();
    this.filters = filters;
    this.fetcher = fetcher;
    this.budget = budget;
    this.collector = collector;
    this.variableDomains = new Domain[goal.variableCount()];
    System.arraycopy(compiled.getConstantDomains(), 0, variableDomains, 0, variableDomains.length);
    for (int index = 0; index < filters.size(); index++) {
      Selection.Filter filter = filters.get(index);
      DomainPushdown.pushDomain(
          Objects.requireNonNull(compiled.findRequiredOutput(filter.column())).term(),
          filter.domain(),
          variableDomains);
    }
  }

  /** Adds all rows to the collector. */
  void collectRows() throws SQLException {
    if (goal.required().atoms().isEmpty()) {
      Operator groups = buildGroups();
      projectBinding(compiled.planRequiredPart(0).entry(), createBinding(), groups);
      groups.flushBindings();
      return;
    }
    List<AccessPath> paths = listPaths();
    if (paths == null) {
      return;
    }
    AccessPath best = paths.isEmpty() ? null : paths.get(0);
    boolean isSelective = best != null && best.cost() < AccessPath.RANGE_COST;
    try (RowStream rows =
        openRows(best, isSelective ? SELECTIVE_READ_AHEAD_BYTES : RowStream.READ_AHEAD_BYTES)) {
      if (rows.isFullyBuffered() || !joinAlternativePath(paths)) {
        joinRows(best == null ? 0 : best.atomIndex(), rows, false);
      }
    }
  }

  /**
   * The ranks are guesses. If the first of {@code paths} has many rows, another index may have few.
   * Returns whether one had.
   */
  private boolean joinAlternativePath(List<AccessPath> paths) throws SQLException {
    for (int index = 1; index < paths.size(); index++) {
      AccessPath path = paths.get(index);
      if (path.usesIndex()) {
        try (RowStream rows = openRows(path, RowStream.READ_AHEAD_BYTES)) {
          if (rows.isFullyBuffered()) {
            joinRows(path.atomIndex(), rows, false);
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Adds rows in about the order of {@code key} until the page is full, if an index has that order
   * and no filter is more selective. The page's last row then bounds the rows that matter.
   */
  void sampleRows(SortKey key, Interval remaining) throws SQLException {
    Output output = compiled.findRequiredOutput(key.column());
    List<AccessPath> paths = listPaths();
    if (output == null
        || !(output.term() instanceof Term.Variable variable)
        || paths == null
        || (!paths.isEmpty() && paths.get(0).cost() < AccessPath.RANGE_COST)) {
      return;
    }
    Domain domain =
        Objects.requireNonNullElse(variableDomains[variable.index()], Domain.VALUES)
            .intersect(Domain.ofIntervals(List.of(remaining)));
    List<Atom> atoms = goal.required().atoms();
    for (int atomIndex = 0;
        atomIndex < atoms.size() && !domain.intervals().isEmpty();
        atomIndex++) {
      Atom atom = atoms.get(atomIndex);
      for (int index = 0; index < atom.getWidth(); index++) {
        PublishedColumn column = fetcher.getTable(atom.getTableIndex()).columns().get(index);
        if (atom.getVariable(index) == variable.index()
            && column.stored().indexed()
            && column.probeMethod().supportsRanges()) {
          Interval hull =
              new Interval(
                  domain.intervals().getFirst().low(),
                  true,
                  domain.intervals().getLast().high(),
                  true);
          List<Probe> probes =
              List.of(ProbePlanner.planOrderedProbe(column, index, hull, key.descending()));
          try (RowStream rows =
              fetcher.openProbes(
                  atom.getTableIndex(), new AccessPath(atomIndex, index, domain, 0), probes)) {
            joinRows(atomIndex, rows, true);
          }
          return;
        }
      }
    }
  }

  /** Returns the paths to start from, the best first, or null if the goal has no row. */
  @SuppressWarnings("ReferenceEquality") // A filter replaces the domain that it narrows.
  private @Nullable List<AccessPath> listPaths() {
    List<AccessPath> paths = new ArrayList<>(2);
    List<Atom> atoms = goal.required().atoms();
    for (int atomIndex = 0; atomIndex < atoms.size(); atomIndex++) {
      Atom atom = atoms.get(atomIndex);
      for (int column = 0; column < atom.getWidth(); column++) {
        int variable = atom.getVariable(column);
        Domain domain = variable == Atom.UNUSED ? null : variableDomains[variable];
        if (domain == null) {
          continue;
        }
        if (domain.intervals().isEmpty()) {
          return null;
        }
        paths.add(
            AccessPath.estimatePath(
                atomIndex,
                column,
                fetcher.getTable(atom.getTableIndex()).columns().get(column),
                domain,
                domain != compiled.getConstantDomains()[variable]));
        if (paths.getLast().cost() < paths.get(0).cost()) {
          Collections.swap(paths, 0, paths.size() - 1);
        }
      }
    }
    return paths;
  }

  private RowStream openRows(@Nullable AccessPath path, int readAheadBytes) throws SQLException {
    return fetcher.openRows(
        goal.required().atoms().get(path == null ? 0 : path.atomIndex()).getTableIndex(),
        path,
        readAheadBytes);
  }

  private void joinRows(int atomIndex, RowStream rows, boolean stopsAtFullPage)
      throws SQLException {
    if (rows.isFullyBuffered() && joinFewRows(atomIndex, rows.getBufferedRows())) {
      return;
    }
    JoinSequence sequence = compiled.planRequiredPart(atomIndex);
    @Nullable Object[] binding = createBinding();
    if (!applyProjection(sequence.entry(), binding)) {
      return;
    }
    List<JoinSequence.Step> steps = sequence.steps();
    JoinOperator start =
        new JoinOperator(
            this,
            steps.get(0),
            variableDomains,
            buildJoins(steps.subList(1, steps.size()), variableDomains, buildGroups()));
    boolean finished;
    long rowCount = stopsAtFullPage ? collector.getRowLimit() + 1L : Long.MAX_VALUE;
    do {
      finished = start.joinStartRows(rows, binding, rowCount);
      start.flushBindings();
      rowCount *= 2;
    } while (!finished && collector.findPageBound() == null);
  }

  /** Returns false if {@code startRows} need block joins. */
  private boolean joinFewRows(int atomIndex, List<Row> startRows) throws SQLException {
    return startRows.isEmpty()
        || (LookupJoin.appliesTo(compiled, fetcher)
            && new LookupJoin(compiled, filters, fetcher, budget, collector)
                .joinStartRows(atomIndex, startRows));
  }

  Operator buildJoins(List<JoinSequence.Step> steps, @Nullable Domain[] domains, Operator exit) {
    Operator operator = exit;
    for (int index = steps.size() - 1; index >= 0; index--) {
      operator = new JoinOperator(this, steps.get(index), domains, operator);
    }
    return operator;
  }

  private Operator buildGroups() {
    Operator operator =
        new Operator() {
          @Override
          public void acceptBinding(@Nullable Object[] binding) {
            collector.addRow(
                new Row(Arrays.copyOfRange(binding, goal.variableCount(), binding.length - 1)));
          }

          @Override
          public void flushBindings() {
            // The collector has no buffer.
          }
        };
    List<List<JoinSequence>> groups = compiled.planGroups();
    for (int index = groups.size() - 1; index >= 0; index--) {
      operator = new GroupOperator(this, groups.get(index), operator);
    }
    return operator;
  }

  private @Nullable Object[] createBinding() {
    return new Object[goal.variableCount() + goal.columnCount() + 1];
  }

  /**
   * Modifies {@code binding}, and passes it to {@code next} if it satisfies the constraints and
   * filters.
   */
  boolean projectBinding(
      JoinSequence.Projection projection, @Nullable Object[] binding, Operator next)
      throws SQLException {
    budget.chargeRows(1);
    boolean matches = applyProjection(projection, binding);
    if (matches) {
      next.acceptBinding(binding);
    }
    return matches;
  }

  private boolean applyProjection(JoinSequence.Projection projection, @Nullable Object[] binding) {
    if (!testConstraints(projection.constraints(), binding)) {
      return false;
    }
    for (int index = 0; index < projection.outputs().size(); index++) {
      Output output = projection.outputs().get(index);
      Object value = Terms.evaluateOutput(output, binding);
      for (int filterIndex = 0; filterIndex < filters.size(); filterIndex++) {
        Selection.Filter filter = filters.get(filterIndex);
        if (filter.column() == output.column() && !filter.domain().contains(value)) {
          return false;
        }
      }
      binding[goal.variableCount() + output.column()] = value;
    }
    for (int variable : projection.droppedVariables()) {
      binding[variable] = null;
    }
    return true;
  }

  static boolean testConstraints(List<Constraint> constraints, @Nullable Object[] binding) {
    for (int index = 0; index < constraints.size(); index++) {
      if (!Terms.testConstraint(constraints.get(index), binding)) {
        return false;
      }
    }
    return true;
  }

  RowFetcher getFetcher() {
    return fetcher;
  }

  /** Gives all the goal's buffers together less memory than the result can take. */
  long getBlockBytes() {
    return Math.min(
        MAX_BLOCK_BYTES, collector.getMemoryLimit() / (2L * compiled.getPartCount() + 1));
  }
}
