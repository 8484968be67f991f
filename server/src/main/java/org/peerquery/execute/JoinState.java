package org.peerquery.execute;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;
import org.peerquery.rewrite.JoinPlan;
import org.peerquery.rewrite.JoinPlan.Component;
import org.peerquery.rewrite.RootGoal;

/**
 * A join after some of its components. Each binding is a row with a cell for every variable, in
 * which the variables that nothing reads any more are NULL, so that such bindings merge. Immutable
 * apart from a cache, and confined to the query's thread.
 */
final class JoinState {
  private static final int CHECK_INTERVAL = 1024;

  private final Execution execution;
  private final JoinPlan join;
  private final List<Component> remaining;
  private final BitSet boundVariables;
  private final List<Constraint> pendingConstraints;
  private final SourcedRows bindings;
  private final Map<Component, Filters> filtersByComponent = new HashMap<>();

  private JoinState(
      Execution execution,
      JoinPlan join,
      List<Component> remaining,
      BitSet boundVariables,
      List<Constraint> pendingConstraints,
      SourcedRows bindings) {
    this.execution = execution;
    this.join = join;
    this.remaining = remaining;
    this.boundVariables = boundVariables;
    this.pendingConstraints = pendingConstraints;
    this.bindings = bindings;
  }

  /** Returns the state before any component, for the result rows that pass {@code demand}. */
  static JoinState startJoin(Execution execution, JoinPlan join, Filters demand) {
    List<Constraint> constraints = new ArrayList<>(join.constraints());
    boolean satisfiable = true;
    for (Map.Entry<Integer, Domain> entry : demand.domains().entrySet()) {
      Output output = findOutput(join, entry.getKey());
      if (output == null) {
        satisfiable = false;
      } else {
        constraints.add(new Constraint.Member(output.term(), entry.getValue()));
        constraints.addAll(output.guards());
      }
    }
    @Nullable Object[] noValues = new Object[join.variableCount()];
    List<Constraint> ground = Bindings.removeDecidable(constraints, new BitSet());
    SourcedRows bindings = new SourcedRows();
    if (satisfiable && Bindings.testConstraints(ground, noValues)) {
      bindings.addRow(new Row(noValues), new BitSet());
    }
    return new JoinState(execution, join, join.components(), new BitSet(), constraints, bindings);
  }

  static @Nullable Output findOutput(JoinPlan join, int column) {
    return join.outputs().stream()
        .filter(output -> output.column() == column)
        .findFirst()
        .orElse(null);
  }

  List<Component> getRemaining() {
    return remaining;
  }

  int getBindingCount() {
    return bindings.size();
  }

  boolean isFinished() {
    return remaining.isEmpty() || bindings.size() == 0;
  }

  /** Returns whether an equality links {@code component} to the components joined so far. */
  boolean isConnected(Component component) {
    return !listKeys(component, boundVariables).isEmpty();
  }

  /**
   * Returns whether joining other components first could narrow the filters of {@code component}.
   */
  boolean canNarrowLater(Component component) {
    BitSet laterVariables = new BitSet();
    for (Component other : listOthers(component)) {
      other.variables().forEach(laterVariables::set);
    }
    laterVariables.andNot(boundVariables);
    for (JoinKey key : listKeys(component, laterVariables)) {
      Domain domain =
          key.componentSide() instanceof Term.Variable(int variable)
              ? getFilters(component).domains().get(component.variables().indexOf(variable))
              : null;
      if (domain == null || domain.getPoints() == null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns filters that every row of {@code component} must pass to join: the constraints and the
   * bound values.
   */
  Filters getFilters(Component component) {
    return filtersByComponent.computeIfAbsent(component, this::computeFilters);
  }

  /** Hash-joins {@code rows} of {@code component} with the bindings. */
  JoinState joinRows(Component component, SourcedRows rows) {
    BitSet nextBound = (BitSet) boundVariables.clone();
    component.variables().forEach(nextBound::set);
    List<Constraint> nextPending = new ArrayList<>(pendingConstraints);
    List<Constraint> decidable = Bindings.removeDecidable(nextPending, nextBound);
    JoinState next =
        new JoinState(
            execution, join, listOthers(component), nextBound, nextPending, new SourcedRows());
    BitSet liveVariables = next.findLiveVariables();
    List<JoinKey> keys = listKeys(component, boundVariables);
    int[] variableCodes = Bindings.encodeVariables(component);
    Map<List<Object>, List<Map.Entry<Row, BitSet>>> rowsByKey =
        indexRows(variableCodes, rows, keys);
    List<Term> boundSides = keys.stream().map(JoinKey::boundSide).toList();
    Set<Row> unsourcedRows = findUnsourcedRows(component);
    long pairCount = 0;
    for (Map.Entry<Row, BitSet> binding : bindings.getEntries()) {
      @Nullable Object[] values = binding.getKey().toList().toArray();
      List<Object> key = Bindings.evaluateKey(boundSides, values);
      for (Map.Entry<Row, BitSet> match :
          key == null
              ? List.<Map.Entry<Row, BitSet>>of()
              : rowsByKey.getOrDefault(key, List.of())) {
        Bindings.bindRow(variableCodes, match.getKey(), values);
        if (Bindings.testConstraints(decidable, values)) {
          next.bindings.addRow(
              Bindings.keepVariables(values, liveVariables),
              unsourcedRows.contains(match.getKey())
                  ? binding.getValue()
                  : SourcedRows.uniteSources(binding.getValue(), match.getValue()));
        }
        UnreachedReason refusal =
            ++pairCount % CHECK_INTERVAL == 0
                ? checkProgress(next.bindings.size(), pairCount - rows.size())
                : null;
        if (refusal != null) {
          execution.markSourcesUnreached(
              SourcedRows.uniteSources(bindings.collectAllSources(), rows.collectAllSources()),
              refusal);
          return next;
        }
      }
    }
    return next;
  }

  /**
   * Returns the rows of {@code component} that add no source. Every path has a layout's code rows,
   * so they name their peer only in a result that has no other rows.
   */
  private Set<Row> findUnsourcedRows(Component component) {
    Map<RootGoal, Set<Row>> codeRows = execution.getCodeRows();
    return codeRows.isEmpty()
            || join.components().stream().allMatch(each -> codeRows.containsKey(each.root()))
        ? Collections.emptySet()
        : codeRows.getOrDefault(component.root(), Collections.emptySet());
  }

  /**
   * Adds the result rows of a finished join to {@code target}, and returns whether that changed it.
   */
  boolean projectRows(SourcedRows target) {
    boolean changed = false;
    EvaluationMeter meter = EvaluationMeter.getCurrent();
    for (Map.Entry<Row, BitSet> binding : bindings.getEntries()) {
      if (target.size() > execution.getLimits().maxRowCount()) {
        execution.markSourcesUnreached(binding.getValue(), UnreachedReason.ROW_LIMIT);
        continue;
      }
      @Nullable Object[] values = binding.getKey().toList().toArray();
      @Nullable Object[] cells = new Object[join.columnCount()];
      long heldBytes = meter.getHeldBytes();
      int rowCount = target.size();
      for (Output output : join.outputs()) {
        cells[output.column()] = Terms.evaluateOutput(output, values);
      }
      changed |= target.addRow(new Row(cells), binding.getValue());
      if (target.size() == rowCount) {
        // The texts of a duplicate row are garbage.
        meter.setHeldBytes(heldBytes);
      }
    }
    return changed;
  }

  /**
   * Work that is linear in the rows received may pass the deadline, or a stalled peer would cost
   * the rows of all.
   */
  private @Nullable UnreachedReason checkProgress(int resultRowCount, long surplusPairCount) {
    return surplusPairCount > bindings.size() + CHECK_INTERVAL && execution.isExpired()
        ? UnreachedReason.TIMEOUT
        : execution.checkJoinSize(resultRowCount);
  }

  private Map<List<Object>, List<Map.Entry<Row, BitSet>>> indexRows(
      int[] variableCodes, SourcedRows rows, List<JoinKey> keys) {
    List<Term> componentSides = keys.stream().map(JoinKey::componentSide).toList();
    Map<List<Object>, List<Map.Entry<Row, BitSet>>> rowsByKey = new HashMap<>();
    @Nullable Object[] values = new Object[join.variableCount()];
    for (Map.Entry<Row, BitSet> row : rows.getEntries()) {
      List<Object> key =
          Bindings.bindRow(variableCodes, row.getKey(), values)
              ? Bindings.evaluateKey(componentSides, values)
              : null;
      if (key != null) {
        rowsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(row);
      }
    }
    return rowsByKey;
  }

  private Filters computeFilters(Component component) {
    SortedMap<Integer, Domain> domains = new TreeMap<>();
    for (Constraint constraint : pendingConstraints) {
      if (constraint instanceof Constraint.Member(Term term, Domain domain)) {
        Filters.pushDomain(component, term, domain, domains);
      }
    }
    for (JoinKey key : listKeys(component, boundVariables)) {
      Set<Object> values = new HashSet<>();
      for (Row binding : bindings.getRows()) {
        Object value = Terms.evaluateTerm(key.boundSide(), binding.toList().toArray());
        if (value != null) {
          values.add(value);
        }
      }
      Filters.pushDomain(component, key.componentSide(), Domain.ofPoints(values), domains);
    }
    return new Filters(domains);
  }

  /** Lists the equalities between {@code component} and terms over {@code otherVariables}. */
  private List<JoinKey> listKeys(Component component, BitSet otherVariables) {
    List<JoinKey> keys = new ArrayList<>();
    BitSet ownVariables = new BitSet();
    component.variables().forEach(ownVariables::set);
    ownVariables.stream()
        .filter(otherVariables::get)
        .mapToObj(Term.Variable::new)
        .forEach(variable -> keys.add(new JoinKey(variable, variable)));
    for (Constraint constraint : pendingConstraints) {
      if (constraint instanceof Constraint.Equal(Term left, Term right)) {
        if (Bindings.readsOnly(left, otherVariables) && Bindings.readsOnly(right, ownVariables)) {
          keys.add(new JoinKey(left, right));
        } else if (Bindings.readsOnly(right, otherVariables)
            && Bindings.readsOnly(left, ownVariables)) {
          keys.add(new JoinKey(right, left));
        }
      }
    }
    return keys;
  }

  private List<Component> listOthers(Component component) {
    List<Component> others = new ArrayList<>(remaining);
    others.remove(component);
    return others;
  }

  private BitSet findLiveVariables() {
    BitSet live = new BitSet();
    remaining.forEach(component -> component.variables().forEach(live::set));
    pendingConstraints.forEach(constraint -> Terms.visitVariables(constraint, live::set));
    join.outputs().forEach(output -> Terms.visitVariables(output, live::set));
    return live;
  }

  private record JoinKey(Term boundSide, Term componentSide) {}
}
