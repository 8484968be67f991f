package org.peerquery.rewrite;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.rewrite.factor.GoalFactorizer;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.Variables;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * A goal as its <i>core</i>, which decides whether it has a row, and the cell of each column.
 * Neither depends on the goal's other columns, so the cells of goals with one core combine into a
 * wider goal, of which each is a projection.
 *
 * <p>A variable is named by the first <i>position</i> that binds it, an atom and a column. An atom
 * lists only the variables of other positions.
 */
record GoalOutline(Core core, List<Cell> cells) {
  private static final int COLUMN_BITS = 16;

  /** The required atoms and constraints, and the cells that have a value in each row. */
  record Core(Conjunction body, Set<Cell> strictCells) {}

  /**
   * The alternatives of a group, without outputs. No alternatives stand for the required part.
   *
   * @param repeatIndex tells apart the equal groups of one goal
   */
  record Branch(List<Conjunction> alternatives, int repeatIndex) {
    static final Branch REQUIRED = new Branch(List.of(), 0);
  }

  /** One column: its output, with column 0, by the index of each alternative that has one. */
  record Cell(Branch branch, Map<Integer, Output> outputs) {
    static final Cell ALWAYS_NULL = new Cell(Branch.REQUIRED, Map.of());

    /**
     * Returns the cell that the smallest alternative with an output gives by itself. A goal that
     * reads more of the branch's tables has further alternatives, but the same source.
     */
    Cell getSource() {
      List<Conjunction> parts = branch.alternatives();
      return outputs.entrySet().stream()
          .filter(_ -> parts.size() > 1)
          .min(
              Comparator.comparingInt(
                      (Map.Entry<Integer, Output> entry) ->
                          parts.get(entry.getKey()).getAtomArray().length)
                  .thenComparing(Map.Entry::getKey))
          .map(
              entry ->
                  new Cell(
                      new Branch(List.of(parts.get(entry.getKey())), branch.repeatIndex()),
                      Map.of(0, entry.getValue())))
          .orElse(this);
    }
  }

  /** {@code goal} must be minimal. */
  static GoalOutline outlineGoal(Goal goal) {
    Cell[] cells = new Cell[goal.columnCount()];
    Arrays.fill(cells, Cell.ALWAYS_NULL);
    Map<Integer, Integer> positions = new HashMap<>();
    Conjunction required = renameByPositions(goal.required(), 0, positions);
    addCells(Branch.REQUIRED, List.of(required), cells);
    Map<List<Conjunction>, Integer> repeatCounts = new HashMap<>();
    for (List<Conjunction> group : goal.groups()) {
      List<Conjunction> parts =
          group.stream()
              .map(
                  part ->
                      renameByPositions(
                          part, required.getAtomArray().length, new HashMap<>(positions)))
              .toList();
      List<Conjunction> bodies = parts.stream().map(GoalOutline::removeOutputs).toList();
      addCells(new Branch(bodies, repeatCounts.merge(bodies, 1, Integer::sum)), parts, cells);
    }
    BitSet strictColumns = GoalFactorizer.findStrictColumns(goal);
    Set<Cell> strictCells = new HashSet<>();
    strictColumns.stream().forEach(column -> strictCells.add(cells[column]));
    return new GoalOutline(new Core(removeOutputs(required), strictCells), List.of(cells));
  }

  private static Conjunction removeOutputs(Conjunction part) {
    return part.withOutputs(ConjunctionBuilder.NO_OUTPUTS);
  }

  private static void addCells(Branch branch, List<Conjunction> parts, Cell[] cells) {
    Map<Integer, Map<Integer, Output>> outputsByColumn = new HashMap<>();
    for (int index = 0; index < parts.size(); index++) {
      for (Output output : parts.get(index).getOutputArray()) {
        outputsByColumn
            .computeIfAbsent(output.column(), _ -> new HashMap<>())
            .put(index, Outputs.moveOutput(output, 0));
      }
    }
    outputsByColumn.forEach(
        (column, outputs) -> cells[column] = new Cell(branch, Map.copyOf(outputs)));
  }

  /** Adds the position of each further variable to {@code positions}. */
  private static Conjunction renameByPositions(
      Conjunction part, int firstAtomIndex, Map<Integer, Integer> positions) {
    List<Atom> atoms = new ArrayList<>(part.atoms());
    atoms.sort(
        Comparator.comparingInt(Atom::getTableIndex)
            .thenComparingInt(atom -> hashCodes(atom, part)));
    ConjunctionBuilder builder = new ConjunctionBuilder();
    for (int index = 0; index < atoms.size(); index++) {
      Atom atom = atoms.get(index);
      int[] variables = new int[atom.getWidth()];
      for (int column = 0; column < variables.length; column++) {
        Integer earlier =
            atom.getVariable(column) == Atom.UNUSED
                ? null
                : positions.putIfAbsent(
                    atom.getVariable(column), getPosition(firstAtomIndex + index, column));
        variables[column] = earlier == null ? Atom.UNUSED : earlier;
      }
      builder.addAtom(
          Variables.renameAtom(
              new Atom(atom.getTableIndex(), variables, atom.isStoredOnly()),
              IntUnaryOperator.identity()));
    }
    return renameTerms(part, variable -> Objects.requireNonNull(positions.get(variable)), builder);
  }

  /** Orders the atoms of one table, such as two properties, whichever of their columns are read. */
  private static int hashCodes(Atom atom, Conjunction part) {
    int hash = 0;
    for (int column = 0; column < atom.getWidth(); column++) {
      Domain domain = Goals.findDomain(part, atom.getVariable(column));
      hash += domain == null ? 0 : (column + 1) * domain.hashCode();
    }
    return hash;
  }

  private static int getPosition(int atomIndex, int column) {
    return atomIndex << COLUMN_BITS | column;
  }

  /** Returns the atoms of {@code builder} with the constraints and outputs of {@code part}. */
  private static Conjunction renameTerms(
      Conjunction part, IntUnaryOperator renaming, ConjunctionBuilder builder) {
    builder.addBody(Goals.replaceAtoms(part, new Atom[0]), renaming);
    return builder.buildConjunction(
        part.outputs().stream()
            .map(output -> Variables.renameOutput(output, renaming))
            .toArray(Output[]::new));
  }

  /**
   * Returns for each cell of {@code narrow}, which has the same core, the index of the cell here
   * that shows its values. Returns null unless {@code narrow} is such a projection.
   */
  @Nullable List<Integer> findColumns(GoalOutline narrow) {
    List<Integer> columns = narrow.cells.stream().map(cells::indexOf).toList();
    if (!columns.contains(-1)) {
      return columns;
    }
    List<Cell> sources = cells.stream().map(Cell::getSource).toList();
    columns =
        narrow.cells.stream()
            .map(
                cell ->
                    cells.contains(cell) ? cells.indexOf(cell) : sources.indexOf(cell.getSource()))
            .toList();
    if (columns.contains(-1)) {
      return null;
    }
    Workspace workspace = new Workspace();
    Goal expected = workspace.minimizeGoal(narrow.buildGoal());
    Goal projected =
        workspace.minimizeGoal(
            Goals.selectColumns(
                buildGoal(), columns.stream().mapToInt(Integer::intValue).toArray()));
    return workspace.containsGoal(expected, projected)
            && workspace.containsGoal(projected, expected)
        ? columns
        : null;
  }

  /** Returns the goal with this outline, which need not be minimal. */
  Goal buildGoal() {
    Map<Branch, List<Conjunction>> partsByBranch = new LinkedHashMap<>();
    partsByBranch.put(Branch.REQUIRED, new ArrayList<>(List.of(core.body())));
    for (int column = 0; column < cells.size(); column++) {
      List<Conjunction> parts =
          partsByBranch.computeIfAbsent(
              cells.get(column).branch(), branch -> new ArrayList<>(branch.alternatives()));
      for (Map.Entry<Integer, Output> entry : cells.get(column).outputs().entrySet()) {
        Conjunction part = parts.get(entry.getKey());
        parts.set(
            entry.getKey(),
            part.withOutputs(
                Outputs.appendOutput(
                    part.getOutputArray(), Outputs.moveOutput(entry.getValue(), column))));
      }
    }
    int requiredCount = core.body().getAtomArray().length;
    // The key is the index of the part that binds the position, and the position.
    Map<List<Integer>, Integer> variables = new HashMap<>();
    List<Conjunction> allParts = partsByBranch.values().stream().flatMap(List::stream).toList();
    List<Conjunction> numbered = new ArrayList<>();
    for (Conjunction part : allParts) {
      int partIndex = numbered.size();
      IntUnaryOperator numbering =
          position ->
              variables.computeIfAbsent(
                  List.of(position >> COLUMN_BITS < requiredCount ? 0 : partIndex, position),
                  _ -> variables.size());
      ConjunctionBuilder builder = new ConjunctionBuilder();
      part.atoms().forEach(atom -> builder.addAtom(Variables.renameAtom(atom, numbering)));
      numbered.add(renameTerms(part, numbering, builder));
    }
    variables.forEach(
        (key, variable) ->
            numbered.set(
                key.getFirst(),
                bindVariable(
                    numbered.get(key.getFirst()),
                    key.getLast() - getPosition(key.getFirst() == 0 ? 0 : requiredCount, 0),
                    variable)));
    List<List<Conjunction>> groups = new ArrayList<>();
    int start = 0;
    for (List<Conjunction> parts : partsByBranch.values()) {
      groups.add(numbered.subList(start, start + parts.size()));
      start += parts.size();
    }
    Conjunction required = groups.removeFirst().getFirst();
    return new Goal(variables.size(), cells.size(), required, groups);
  }

  /** {@code position} counts the atoms of {@code part} from 0. */
  private static Conjunction bindVariable(Conjunction part, int position, int variable) {
    Atom[] atoms = part.getAtomArray().clone();
    Atom atom = atoms[position >> COLUMN_BITS];
    int boundColumn = position & ((1 << COLUMN_BITS) - 1);
    int[] variables = new int[Math.max(atom.getWidth(), boundColumn + 1)];
    Arrays.setAll(variables, column -> column == boundColumn ? variable : atom.getVariable(column));
    atoms[position >> COLUMN_BITS] = new Atom(atom.getTableIndex(), variables, atom.isStoredOnly());
    return Goals.replaceAtoms(part, atoms);
  }
}
