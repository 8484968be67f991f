package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Variables;

/**
 * Makes stored rows from a goal that has been around a cycle, in two ways. Each returns the rows by
 * table, which can break a unique column.
 */
final class ExampleRows {
  private static final int MAX_FROZEN_ATOM_COUNT = 150;

  /** A round can double the distance over which records are linked. */
  private static final int RECORD_COUNT = 12;

  private final Goal goal;
  private final Layout layout;
  private final Goal record;

  /**
   * Copies of {@code record} that share only the goal's literals. The second half supplies spare
   * keys.
   */
  private final List<List<Row>> copies = new ArrayList<>();

  ExampleRows(Goal goal, Layout layout) {
    this.goal = goal;
    this.layout = layout;
    record = foldGoal(goal);
    Map<Object, Integer> markerCounts = new HashMap<>();
    for (int index = 0; index < 2 * RECORD_COUNT; index++) {
      copies.add(GoalFreezer.freezeGoal(record, layout, markerCounts));
    }
  }

  /** Returns a row for each atom of the goal, or null if they are too many. */
  @Nullable List<List<Row>> freezeGoal() {
    List<Atom> atoms = goal.required().atoms();
    List<Set<Row>> tables = createTables();
    List<Row> rows = GoalFreezer.freezeGoal(goal, layout, new HashMap<>());
    for (int index = 0; index < atoms.size(); index++) {
      tables.get(atoms.get(index).getTableIndex()).add(rows.get(index));
    }
    return atoms.size() > MAX_FROZEN_ATOM_COUNT ? null : finishTables(tables);
  }

  /**
   * Returns a chain of records in which some cells agree between records 0 and 1, 2 and 3, and so
   * on, and others between 1 and 2, 3 and 4. No value spans more than two records, so only a
   * recursion links the ends. Goals often grow exponentially, and this stays linear.
   *
   * @param seed chooses the cells
   */
  List<List<Row>> chainRecords(int seed) {
    // Such records can become valid at a later peer, whose layout has no such constraint.
    boolean sharesNaturalKeys = seed % 3 == 0;
    RandomGenerator random = new SplittableRandom(seed);
    List<Set<Row>> tables = createTables();
    List<Atom> atoms = record.required().atoms();
    for (int atomIndex = 0; atomIndex < atoms.size(); atomIndex++) {
      Atom atom = atoms.get(atomIndex);
      Table table = layout.tables().get(atom.getTableIndex());
      // 0 and 1 are the two ways to pair records, and 2 keeps a cell to its record.
      int[] phases = random.ints(table.columns().size(), 0, seed % 2 == 0 ? 3 : 2).toArray();
      // Adjacent columns, such as the parts of a name, often form one identifier.
      for (int column = 1; column < phases.length; column++) {
        phases[column] = random.nextInt(4) == 0 ? phases[column - 1] : phases[column];
      }
      boolean isChild =
          IntStream.range(0, phases.length)
              .noneMatch(column -> isKey(table, column) && atom.getVariable(column) != Atom.UNUSED);
      boolean keepsOriginal = isChild && random.nextBoolean();
      for (int index = 0; index < RECORD_COUNT; index++) {
        @Nullable Object[] cells = new Object[phases.length];
        for (int column = 0; column < cells.length; column++) {
          int phase = phases[column];
          int owner;
          boolean isFree = sharesNaturalKeys && !table.columns().get(column).local();
          if (!isFree && isKey(table, column)) {
            owner = keepsOriginal ? RECORD_COUNT + index : index;
          } else if (phase == 2 || (!isFree && !keepsOriginal && isJoined(atom, column))) {
            owner = index;
          } else {
            owner = Math.max(0, index - (index + phase) % 2);
          }
          cells[column] = copies.get(owner).get(atomIndex).get(column);
        }
        Row original = copies.get(index).get(atomIndex);
        tables.get(atom.getTableIndex()).add(new Row(cells));
        if (keepsOriginal) {
          tables.get(atom.getTableIndex()).add(original);
        }
      }
    }
    return finishTables(tables);
  }

  private static boolean isKey(Table table, int column) {
    return table.columns().get(column).unique() || table.primaryKey().contains(column);
  }

  private boolean isJoined(Atom atom, int column) {
    int variable = atom.getVariable(column);
    return variable != Atom.UNUSED
        && record.required().atoms().stream()
            .anyMatch(
                other ->
                    !other.equals(atom)
                        && IntStream.range(0, other.getWidth())
                            .anyMatch(each -> other.getVariable(each) == variable));
  }

  /** Merges the atoms with the same table and literals, which leaves one complete record. */
  private static Goal foldGoal(Goal goal) {
    Conjunction part = goal.required();
    int[] images = IntStream.range(0, goal.variableCount()).toArray();
    Map<List<Object>, Atom> atomsByKind = new LinkedHashMap<>();
    for (Atom atom : part.atoms()) {
      List<Object> kind = new ArrayList<>(List.of(atom.getTableIndex()));
      for (int column = 0; column < atom.getWidth(); column++) {
        Domain domain = Goals.findDomain(part, atom.getVariable(column));
        List<Object> points = domain == null ? null : domain.getPoints();
        if (points != null && points.size() == 1) {
          kind.add(List.of(column, points));
        }
      }
      atomsByKind.merge(kind, atom, (left, right) -> mergeAtoms(left, right, images));
    }
    ConjunctionBuilder builder = new ConjunctionBuilder();
    builder.addBody(
        Goals.replaceAtoms(part, atomsByKind.values().toArray(Atom[]::new)),
        variable -> images[variable]);
    Output[] outputs =
        part.outputs().stream()
            .map(output -> Variables.renameOutput(output, variable -> images[variable]))
            .toArray(Output[]::new);
    return new Goal(
        goal.variableCount(), goal.columnCount(), builder.buildConjunction(outputs), List.of());
  }

  private static Atom mergeAtoms(Atom left, Atom right, int[] images) {
    int[] variables = new int[Math.max(left.getWidth(), right.getWidth())];
    for (int column = 0; column < variables.length; column++) {
      variables[column] = Math.max(left.getVariable(column), right.getVariable(column));
      int other = Math.min(left.getVariable(column), right.getVariable(column));
      if (other != Atom.UNUSED) {
        int replaced = images[other];
        int kept = images[variables[column]];
        Arrays.setAll(images, each -> images[each] == replaced ? kept : images[each]);
      }
    }
    return new Atom(left.getTableIndex(), variables, false);
  }

  private List<Set<Row>> createTables() {
    return layout.tables().stream().<Set<Row>>map(_ -> new LinkedHashSet<>()).toList();
  }

  private List<List<Row>> finishTables(List<Set<Row>> tables) {
    return IntStream.range(0, tables.size())
        .mapToObj(
            index ->
                Objects.requireNonNullElse(
                    layout.tables().get(index).codeRows(), List.copyOf(tables.get(index))))
        .toList();
  }

  /** Returns whether {@code tables} respect the keys and the code rows of {@code layout}. */
  static boolean canStore(Layout layout, List<List<Row>> tables) {
    for (int index = 0; index < tables.size(); index++) {
      Table table = layout.tables().get(index);
      List<Row> rows = tables.get(index);
      List<Row> codeRows = table.codeRows();
      if ((codeRows != null && !codeRows.containsAll(rows))
          || hasDuplicates(rows, table.primaryKey())
          || IntStream.range(0, table.columns().size())
              .anyMatch(
                  column ->
                      table.columns().get(column).unique()
                          && hasDuplicates(rows, List.of(column)))) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasDuplicates(List<Row> rows, List<Integer> key) {
    Set<List<Object>> seen = new HashSet<>();
    return !key.isEmpty()
        && rows.stream()
            .map(row -> key.stream().flatMap(column -> Stream.ofNullable(row.get(column))).toList())
            .anyMatch(cells -> cells.size() == key.size() && !seen.add(cells));
  }
}
