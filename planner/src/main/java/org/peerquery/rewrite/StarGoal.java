package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.model.Column;
import org.peerquery.model.Layout;

/**
 * A goal, described as a central table and the branches that join it: a letter, with its sender and
 * its place. Queries that follow the same join have equal branches, whatever they select from them.
 *
 * <p>The description omits what it cannot express, such as function calls, so its user must check
 * that it is equivalent to the goal.
 */
final class StarGoal {
  /**
   * A column of a branch, or a constant that shows that the branch has a match. Column i of the
   * central table is variable i, and belongs to {@link #CENTER}.
   */
  record Cell(Conjunction branch, Term term) {}

  static final Conjunction CENTER = new Conjunction(List.of(), List.of(), List.of());

  /** A table with more columns offers only those in use, since each can be lost on another path. */
  private static final int MAX_WHOLE_TABLE_WIDTH = 16;

  private final Layout layout;
  private final Conjunction required;
  private final int centralTable;
  private final Map<Integer, Integer> centralVariables = new HashMap<>();
  private final List<Cell> likelyCells = new ArrayList<>();
  private final SortedMap<Integer, Cell> cellsByColumn = new TreeMap<>();
  private final List<Map.Entry<Cell, Domain>> filters = new ArrayList<>();

  /** Takes the widest table of {@code goal}, which must have an atom, as the center. */
  StarGoal(Goal goal, Layout layout) {
    this.layout = layout;
    required = goal.required();
    List<Atom> atoms = new ArrayList<>(required.atoms());
    Atom center =
        Collections.max(atoms, Comparator.comparingInt(atom -> getColumns(layout, atom).size()));
    atoms.remove(center);
    centralTable = center.getTableIndex();
    addSharedColumns(CENTER, numberColumns(center, 0, centralVariables, new BitSet()));
    addUses(CENTER, required, centralVariables, Variables.collectFromAtoms(atoms));

    BitSet branchVariables = Variables.collectFromAtoms(atoms);
    centralVariables.keySet().forEach(branchVariables::clear);
    int[] components = GoalSplitter.findComponents(atoms, branchVariables);
    SortedMap<Integer, List<Atom>> atomsByComponent = new TreeMap<>();
    for (int index = 0; index < components.length; index++) {
      atomsByComponent
          .computeIfAbsent(components[index], _ -> new ArrayList<>())
          .add(atoms.get(index));
    }
    atomsByComponent.values().forEach(branchAtoms -> addBranch(branchAtoms, required, false));
    for (Conjunction[] group : goal.getGroupArrays()) {
      addBranch(group[0].atoms(), group[0], true);
    }
  }

  int getCentralTable() {
    return centralTable;
  }

  List<Cell> listUsedCells() {
    return Stream.concat(cellsByColumn.values().stream(), filters.stream().map(Map.Entry::getKey))
        .toList();
  }

  /** Returns the shared columns of the required tables, which a similar goal may use. */
  List<Cell> getLikelyCells() {
    return likelyCells;
  }

  /**
   * Returns the columns of branches that have a value in each row, such as a name that is looked
   * up.
   */
  List<Cell> listRequiredCells() {
    return filters.stream()
        .map(Map.Entry::getKey)
        .filter(cell -> cell.term() instanceof Term.Variable && !cell.branch().equals(CENTER))
        .toList();
  }

  /** Returns the goal as a projection of one whose columns are {@code wideCells}. */
  Projection projectFrom(List<Cell> wideCells) {
    return new Projection(
        cellsByColumn.values().stream().map(wideCells::indexOf).toList(),
        filters.stream()
            .map(
                filter ->
                    new Selection.Filter(wideCells.indexOf(filter.getKey()), filter.getValue()))
            .toList());
  }

  /** Joins and codes belong to the branch. Other constraints of a required one become filters. */
  private void addBranch(List<Atom> atoms, Conjunction part, boolean optional) {
    Map<Integer, Integer> variables = new HashMap<>(centralVariables);
    BitSet fixedVariables = new BitSet();
    List<Atom> numbered = new ArrayList<>();
    int variableCount = layout.tables().get(centralTable).columns().size();
    for (Atom atom : atoms) {
      numbered.add(numberColumns(atom, variableCount, variables, fixedVariables));
      variableCount += numbered.getLast().getWidth();
    }
    SortedMap<Integer, Domain> domains = new TreeMap<>();
    for (Constraint constraint : part.constraints()) {
      if (constraint instanceof Constraint.Member(Term.Variable(int variable), Domain domain)
          && variables.containsKey(variable)
          && (optional
              || (!centralVariables.containsKey(variable) && !domain.containsAll(Domain.VALUES)))) {
        fixedVariables.set(variable);
      }
    }
    for (Constraint constraint :
        Lists.concatenateLists(required.constraints(), part.constraints())) {
      if (constraint instanceof Constraint.Member(Term.Variable(int variable), Domain domain)
          && fixedVariables.get(variable)) {
        domains.merge(
            Objects.requireNonNull(variables.get(variable)), domain, Domain::intersectDomain);
      }
    }
    List<Constraint> constraints = new ArrayList<>();
    domains.forEach(
        (variable, domain) ->
            constraints.add(new Constraint.Member(Variables.getVariable(variable), domain)));
    Conjunction branch = new Conjunction(numbered, constraints, List.of());
    if (!optional) {
      numbered.forEach(atom -> addSharedColumns(branch, atom));
      variables.keySet().removeAll(centralVariables.keySet());
    }
    int filterCount = filters.size();
    addUses(branch, part, variables, fixedVariables);
    if (!optional && filters.size() == filterCount) {
      filters.add(Map.entry(new Cell(branch, new Term.Constant(true)), Domain.VALUES));
    }
  }

  /** Records the outputs and filters of {@code part} on {@code variables}. */
  private void addUses(
      Conjunction branch,
      Conjunction part,
      Map<Integer, Integer> variables,
      BitSet fixedVariables) {
    for (Output output : part.getOutputArray()) {
      Integer number = variables.get(output.getCopiedVariable());
      if (number != null) {
        cellsByColumn.put(output.column(), new Cell(branch, Variables.getVariable(number)));
      }
    }
    for (int index = 0; index < part.getDomains().length; index++) {
      int variable = part.getBoundedVariables()[index];
      Integer number = variables.get(variable);
      if (number != null && !fixedVariables.get(variable)) {
        filters.add(
            Map.entry(
                new Cell(branch, Variables.getVariable(number)),
                part.getDomains()[index].intersectDomain(Domain.VALUES)));
      }
    }
  }

  private void addSharedColumns(Conjunction branch, Atom atom) {
    List<Column> columns = getColumns(layout, atom);
    BitSet constrained = new BitSet();
    Variables.visitTerms(branch, constrained::set);
    for (int column = 0;
        column < columns.size() && columns.size() <= MAX_WHOLE_TABLE_WIDTH;
        column++) {
      if (!columns.get(column).local() && !constrained.get(atom.getVariable(column))) {
        likelyCells.add(new Cell(branch, Variables.getVariable(atom.getVariable(column))));
      }
    }
  }

  /**
   * Gives each column its own variable, from {@code firstVariable} on, unless it joins an earlier
   * one.
   */
  private Atom numberColumns(
      Atom atom, int firstVariable, Map<Integer, Integer> variables, BitSet joinVariables) {
    int[] numbers = new int[getColumns(layout, atom).size()];
    for (int column = 0; column < numbers.length; column++) {
      int variable = atom.getVariable(column);
      Integer earlier =
          variable == Atom.UNUSED ? null : variables.putIfAbsent(variable, firstVariable + column);
      numbers[column] = earlier == null ? firstVariable + column : earlier;
      if (earlier != null) {
        joinVariables.set(variable);
      }
    }
    return new Atom(atom.getTableIndex(), numbers, false);
  }

  private static List<Column> getColumns(Layout layout, Atom atom) {
    return layout.tables().get(atom.getTableIndex()).columns();
  }
}
