package org.peerquery.chase;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.model.Deadline;
import org.peerquery.model.Row;
import org.peerquery.reference.Key;
import org.peerquery.reference.Rows;

/** Evaluates a {@link Goal} on the tables of one path, whose cells can be keys. Used once. */
public final class GoalMatcher {
  private static final class LimitException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private record IndexName(int tableIndex, int column) {}

  private final Goal goal;
  private final List<List<Row>> tables;
  private final boolean isStored;
  private final Set<Row> rows;
  private final int maxRowCount;
  private final Deadline deadline;
  private final Map<IndexName, Map<Object, List<Row>>> indexes = new HashMap<>();
  private final boolean[] isBound;
  private final @Nullable Object[] cells;

  /** {@code cells} with NULL for each key, as functions and outputs see them. */
  private final @Nullable Object[] values;

  private GoalMatcher(
      Goal goal,
      List<List<Row>> tables,
      boolean isStored,
      Set<Row> rows,
      int maxRowCount,
      Deadline deadline) {
    this.goal = goal;
    this.tables = tables;
    this.isStored = isStored;
    this.rows = rows;
    this.maxRowCount = maxRowCount;
    this.deadline = deadline;
    isBound = new boolean[goal.variableCount()];
    cells = new Object[goal.variableCount()];
    values = new Object[goal.variableCount()];
  }

  /**
   * Returns the rows of {@code goal} on all {@code instances}, or null past one of the two limits.
   *
   * @param startsWithStoredRows whether the first instance holds the stored rows of the goal's peer
   */
  public static @Nullable List<Row> matchGoal(
      Goal goal,
      List<List<List<Row>>> instances,
      boolean startsWithStoredRows,
      int maxRowCount,
      Deadline deadline) {
    Set<Row> rows = new LinkedHashSet<>();
    try {
      for (int index = 0; index < instances.size(); index++) {
        new GoalMatcher(
                goal,
                instances.get(index),
                startsWithStoredRows && index == 0,
                rows,
                maxRowCount,
                deadline)
            .addRows();
      }
      // Each path repeats most rows with fewer cells, which would multiply in a join across peers.
      return Rows.removeSubsumed(rows, () -> checkDeadline(deadline));
    } catch (LimitException e) {
      return null;
    }
  }

  private void addRows() {
    matchAtoms(goal.required(), new ArrayList<>(goal.required().atoms()), this::addMatch);
  }

  /** Groups output disjoint columns and share only bound variables, so their results multiply. */
  private void addMatch() {
    List<Row> product = List.of(evaluateOutputs(goal.required()));
    for (List<Conjunction> group : goal.groups()) {
      Set<Row> matches = new LinkedHashSet<>();
      for (Conjunction alternative : group) {
        matchAtoms(
            alternative,
            new ArrayList<>(alternative.atoms()),
            () -> matches.add(evaluateOutputs(alternative)));
      }
      if (!matches.isEmpty()) {
        List<Row> extensions = Rows.removeSubsumed(matches, () -> checkDeadline(deadline));
        checkRowCount((long) product.size() * extensions.size());
        product =
            product.stream()
                .flatMap(row -> extensions.stream().map(other -> mergeRows(row, other)))
                .toList();
      }
    }
    for (Row row : product) {
      if (row.toList().stream().anyMatch(Objects::nonNull)) {
        rows.add(row);
      }
    }
    checkRowCount(rows.size());
  }

  /** Runs {@code continuation} for each match of {@code part}, most selective atom first. */
  private void matchAtoms(Conjunction part, List<Atom> remaining, Runnable continuation) {
    if (!testDomains(part)) {
      return;
    }
    if (remaining.isEmpty()) {
      if (Arrays.stream(part.getOtherConstraints()).allMatch(this::testConstraint)) {
        continuation.run();
      }
      return;
    }
    int atomIndex = 0;
    List<Row> candidates = findCandidates(remaining.getFirst());
    for (int index = 1; index < remaining.size(); index++) {
      List<Row> others = findCandidates(remaining.get(index));
      if (others.size() < candidates.size()) {
        atomIndex = index;
        candidates = others;
      }
    }
    Atom atom = remaining.remove(atomIndex);
    BitSet boundHere = new BitSet();
    for (Row row : candidates) {
      checkDeadline(deadline);
      if (bindAtom(atom, row, boundHere)) {
        matchAtoms(part, remaining, continuation);
      }
      boundHere.stream().forEach(variable -> isBound[variable] = false);
    }
    remaining.add(atomIndex, atom);
  }

  /** Returns the fewest rows that agree with {@code atom} on one bound column, or else all. */
  private List<Row> findCandidates(Atom atom) {
    List<Row> fewest =
        atom.isStoredOnly() && !isStored ? List.of() : tables.get(atom.getTableIndex());
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED && isBound[variable]) {
        List<Row> matching =
            indexes
                .computeIfAbsent(new IndexName(atom.getTableIndex(), column), this::buildIndex)
                .getOrDefault(cells[variable], List.of());
        fewest = matching.size() < fewest.size() ? matching : fewest;
      }
    }
    return fewest;
  }

  private Map<Object, List<Row>> buildIndex(IndexName name) {
    Map<Object, List<Row>> index = new HashMap<>();
    for (Row row : tables.get(name.tableIndex())) {
      Object cell = row.get(name.column());
      if (cell != null) {
        index.computeIfAbsent(cell, _ -> new ArrayList<>(1)).add(row);
      }
    }
    return index;
  }

  private boolean bindAtom(Atom atom, Row row, BitSet boundHere) {
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      Object cell = row.get(column);
      if (variable != Atom.UNUSED && !isBound[variable]) {
        isBound[variable] = true;
        cells[variable] = cell;
        values[variable] = cell instanceof Key ? null : cell;
        boundHere.set(variable);
      } else if (variable != Atom.UNUSED && (cell == null || !cell.equals(cells[variable]))) {
        return false;
      }
    }
    return true;
  }

  private boolean testDomains(Conjunction part) {
    int[] variables = part.getBoundedVariables();
    for (int index = 0; index < variables.length; index++) {
      if (isBound[variables[index]] && !testVariable(variables[index], part.getDomains()[index])) {
        return false;
      }
    }
    return true;
  }

  private boolean testVariable(int variable, Domain domain) {
    return cells[variable] instanceof Key ? domain.allowsKeys() : domain.contains(cells[variable]);
  }

  private boolean testConstraint(Constraint constraint) {
    return constraint instanceof Constraint.Member(Term.Variable variable, Domain domain)
        ? testVariable(variable.index(), domain)
        : Terms.testConstraint(constraint, values);
  }

  private Row evaluateOutputs(Conjunction part) {
    @Nullable Object[] row = new Object[goal.columnCount()];
    for (Output output : part.getOutputArray()) {
      if (output.guards().stream().allMatch(this::testConstraint)) {
        row[output.column()] = Terms.evaluateTerm(output.term(), values);
      }
    }
    return new Row(row);
  }

  private static Row mergeRows(Row left, Row right) {
    @Nullable Object[] merged = new Object[left.size()];
    for (int column = 0; column < merged.length; column++) {
      merged[column] = left.get(column) != null ? left.get(column) : right.get(column);
    }
    return new Row(merged);
  }

  private void checkRowCount(long rowCount) {
    if (rowCount > maxRowCount) {
      throw new LimitException();
    }
  }

  private static void checkDeadline(Deadline deadline) {
    if (deadline.isExpired()) {
      throw new LimitException();
    }
  }
}
