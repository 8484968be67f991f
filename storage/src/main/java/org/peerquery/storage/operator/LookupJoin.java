package org.peerquery.storage.operator;

import static org.peerquery.storage.operator.VariableMasks.containsVariable;
import static org.peerquery.storage.operator.VariableMasks.findVariables;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Interval;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Row;
import org.peerquery.storage.catalog.PublishedColumn;

/**
 * Evaluates a goal that has few rows by index nested loops, without a plan. It touches far less
 * code and memory than the block joins, which is what counts on a peer with cold CPU caches
 * (journal/subquery-cost.md). Used once.
 *
 * <p>It aborts if an atom has no indexed column with a bound variable, or after too many rows. The
 * rows that it has collected are right, and the caller finds the rest with block joins.
 *
 * <p>Sets of variables and of atoms are bit masks.
 */
final class LookupJoin {
  private static final int MAX_ROW_COUNT = 512;
  private static final int REQUIRED_PART = -1;

  private final GoalRequest request;
  private final Goal goal;
  private @Nullable Object[] binding;
  private long requiredVariables;
  private int rowCount;
  private boolean aborted;

  LookupJoin(GoalRequest request) {
    this.request = request;
    this.goal = request.compiled().getGoal();
    this.binding = new Object[goal.variableCount()];
  }

  /** On a server each lookup would be a round trip. */
  static boolean appliesTo(GoalRequest request) {
    return request.compiled().supportsLookupJoin() && request.fetcher().isEmbedded();
  }

  /** Starts from the filters that fix a variable. Returns whether it collected all rows. */
  boolean joinFilterValues() throws SQLException {
    long boundVariables = 0;
    for (int index = 0; index < request.filters().size(); index++) {
      Selection.Filter filter = request.filters().get(index);
      List<Interval> intervals = filter.domain().intervals();
      if (intervals.size() == 1
          && intervals.get(0).isPoint()
          && Objects.requireNonNull(request.compiled().findRequiredOutput(filter.column())).term()
              instanceof Term.Variable variable) {
        binding[variable.index()] = intervals.get(0).low();
        boundVariables |= 1L << variable.index();
      }
    }
    if (boundVariables != 0 && testDomains(goal.required(), boundVariables)) {
      joinRequiredAtoms(0, boundVariables);
    }
    return boundVariables != 0 && !aborted;
  }

  /** Starts from all candidate rows of one required atom. Returns whether it collected all rows. */
  boolean joinStartRows(int atomIndex, List<Row> rows) throws SQLException {
    aborted = rows.size() > RowFetcher.MAX_LOOKUP_ROWS;
    Atom atom = goal.required().getAtomArray()[atomIndex];
    long atomVariables = findVariables(atom);
    for (int index = 0; index < rows.size() && !aborted; index++) {
      if (bindRow(atom, rows.get(index), 0) && testDomains(goal.required(), atomVariables)) {
        joinRequiredAtoms(1 << atomIndex, atomVariables);
      }
    }
    return !aborted;
  }

  private void joinRequiredAtoms(int joinedAtoms, long boundVariables) throws SQLException {
    joinAtoms(
        REQUIRED_PART,
        goal.required(),
        joinedAtoms,
        boundVariables,
        new Object[goal.columnCount()]);
  }

  /**
   * Continues each match of {@code part} with the groups after {@code groupIndex}, and returns
   * whether there was one.
   */
  private boolean joinAtoms(
      int groupIndex,
      Conjunction part,
      int joinedAtoms,
      long boundVariables,
      @Nullable Object[] cells)
      throws SQLException {
    Atom[] atoms = part.getAtomArray();
    if (joinedAtoms == (1 << atoms.length) - 1) {
      return completePart(groupIndex, part, boundVariables, cells);
    }
    int atomIndex = -1;
    int keyColumn = -1;
    boolean unique = false;
    for (int index = 0; index < atoms.length && !unique; index++) {
      int width = (joinedAtoms & 1 << index) == 0 ? atoms[index].getWidth() : 0;
      for (int column = 0; column < width && !unique; column++) {
        if (containsVariable(boundVariables, atoms[index].getVariable(column))) {
          PublishedColumn candidate =
              request.fetcher().getColumn(atoms[index].getTableIndex(), column);
          if (candidate.supportsLookups() && (atomIndex < 0 || candidate.stored().unique())) {
            atomIndex = index;
            keyColumn = column;
            unique = candidate.stored().unique();
          }
        }
      }
    }
    long newVariables = atomIndex < 0 ? 0 : findVariables(atoms[atomIndex]) & ~boundVariables;
    // A block join stops an existence test at the first match.
    if (newVariables == 0 && !unique) {
      aborted = true;
      return false;
    }
    Atom atom = atoms[atomIndex];
    Object key = binding[atom.getVariable(keyColumn)];
    if (key == null) {
      return false;
    }
    List<Row> rows = request.fetcher().lookUpRows(atom.getTableIndex(), keyColumn, key);
    if (rows == null) {
      aborted = true;
      return false;
    }
    boolean matched = false;
    for (int index = 0; index < rows.size() && chargeRow(); index++) {
      matched |=
          bindRow(atom, rows.get(index), boundVariables)
              && testDomains(part, newVariables)
              && joinAtoms(
                  groupIndex,
                  part,
                  joinedAtoms | 1 << atomIndex,
                  boundVariables | newVariables,
                  cells);
    }
    return matched;
  }

  private boolean completePart(
      int groupIndex, Conjunction part, long boundVariables, @Nullable Object[] earlierCells)
      throws SQLException {
    for (Constraint constraint : part.getOtherConstraints()) {
      if (!Terms.testConstraint(constraint, binding)) {
        return false;
      }
    }
    @Nullable Object[] cells = BlockOperator.copyBinding(earlierCells);
    for (Output output : part.getOutputArray()) {
      int variable = output.getCopiedVariable();
      cells[output.column()] =
          variable == Output.COMPUTED ? Terms.evaluateOutput(output, binding) : binding[variable];
    }
    if (groupIndex == REQUIRED_PART) {
      for (int index = 0; index < request.filters().size(); index++) {
        Selection.Filter filter = request.filters().get(index);
        if (!filter.domain().contains(cells[filter.column()])) {
          return false;
        }
      }
      requiredVariables = boundVariables;
    }
    joinGroup(groupIndex + 1, cells);
    return true;
  }

  private void joinGroup(int groupIndex, @Nullable Object[] cells) throws SQLException {
    if (groupIndex == goal.getGroupArrays().length) {
      request.collector().addRow(new Row(cells));
      return;
    }
    // Alternatives of different groups can number their own variables alike.
    @Nullable Object[] outerBinding = binding;
    binding = BlockOperator.copyBinding(outerBinding);
    boolean matched = false;
    for (Conjunction alternative : goal.getGroupArrays()[groupIndex]) {
      matched |=
          chargeRow()
              && testDomains(alternative, requiredVariables)
              && joinAtoms(groupIndex, alternative, 0, requiredVariables, cells);
    }
    binding = outerBinding;
    if (!matched && !aborted) {
      joinGroup(groupIndex + 1, cells);
    }
  }

  /** Returns false once the join has aborted. */
  private boolean chargeRow() {
    request.budget().chargeRows(1);
    aborted |= ++rowCount > MAX_ROW_COUNT;
    return !aborted;
  }

  /** Binds the atom's new variables, and returns whether {@code row} agrees with the others. */
  private boolean bindRow(Atom atom, Row row, long boundVariables) {
    long seenVariables = boundVariables;
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable == Atom.UNUSED) {
        continue;
      }
      Object value = row.get(column);
      if (!containsVariable(seenVariables, variable)) {
        binding[variable] = value;
        seenVariables |= 1L << variable;
      } else if (value == null || !value.equals(binding[variable])) {
        return false;
      }
    }
    return true;
  }

  @SuppressWarnings("ReferenceEquality") // A shortcut for the domain of each join variable.
  private boolean testDomains(Conjunction part, long variables) {
    int[] constrained = part.getBoundedVariables();
    for (int index = 0; index < constrained.length; index++) {
      if (containsVariable(variables, constrained[index])) {
        Object value = binding[constrained[index]];
        Domain domain = part.getDomains()[index];
        if (value == null || (domain != Domain.NOT_NULL && !domain.contains(value))) {
          return false;
        }
      }
    }
    return true;
  }
}
