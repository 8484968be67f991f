package org.peerquery.storage.operator;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Domain;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.MergedSubquery.Expression;
import org.peerquery.logic.MergedSubquery.Part;
import org.peerquery.model.IndexedSet;
import org.peerquery.model.Row;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;
import org.peerquery.storage.lookup.ColumnAccess;
import org.peerquery.storage.lookup.IndexLayout;

/**
 * The plan of a record fetch. Each goal but the anchor's extends another by one atom, and outputs
 * only that atom's cells. So its rows follow from the other's result, with one lookup for each
 * distinct key. Immutable once planned.
 */
final class RecordTree {
  /** Planning compares each goal with each other. */
  private static final int MAX_GOAL_COUNT = 256;

  private static final int NO_COLUMN = -1;

  /** The equality of a stored column with a column of the parent's result. */
  private record Equality(int column, int parentColumn) {}

  private record Check(int column, Domain domain) {}

  /** A lookup that the goals of {@code branches} share. The first equality is indexed. */
  private record Join(int tableIndex, List<Equality> equalities, List<Branch> branches) {}

  /** One goal. */
  private static final class Branch {
    final List<Check> checks = new ArrayList<>(0);
    final List<Join> joins = new ArrayList<>(0);

    /** By result column, the stored column or {@link #NO_COLUMN}. */
    final int[] sourceColumns;

    final @Nullable Object[] constants;

    Branch(int columnCount) {
      sourceColumns = new int[columnCount];
      Arrays.fill(sourceColumns, NO_COLUMN);
      constants = new Object[columnCount];
    }

    /** Returns null if {@code stored} fails a check. */
    @Nullable Row projectRow(Row stored) {
      for (int index = 0; index < checks.size(); index++) {
        Check check = checks.get(index);
        if (!check.domain.contains(stored.get(check.column))) {
          return null;
        }
      }
      @Nullable Object[] cells = new Object[constants.length];
      for (int column = 0; column < cells.length; column++) {
        int source = sourceColumns[column];
        cells[column] = source == NO_COLUMN ? constants[column] : stored.get(source);
      }
      return new Row(cells);
    }
  }

  private final MergedSubquery subquery;
  private final IndexLayout layout;
  private final Branch[] branches;
  private int anchorGoal = -1;

  private RecordTree(MergedSubquery subquery, IndexLayout layout) {
    this.subquery = subquery;
    this.layout = layout;
    branches = new Branch[subquery.goals().length];
    for (int goal = 0; goal < branches.length; goal++) {
      branches[goal] = new Branch(subquery.columnCount());
    }
  }

  /** Returns null if the goals of {@code subquery} form no such tree, or a join has no index. */
  static @Nullable RecordTree planTree(MergedSubquery subquery, IndexLayout layout) {
    if (subquery.goals().length > MAX_GOAL_COUNT) {
      return null;
    }
    RecordTree tree = new RecordTree(subquery, layout);
    for (int goal = 0; goal < subquery.goals().length; goal++) {
      if (subquery.goals()[goal].length > 1) {
        return null;
      }
      int parent = tree.findParent(goal);
      if (parent < 0 && tree.anchorGoal < 0) {
        tree.anchorGoal = goal;
      } else if (parent < 0 || !tree.addBranch(goal, parent)) {
        return null;
      }
    }
    return tree.anchorGoal < 0 ? null : tree;
  }

  int getAnchorGoal() {
    return anchorGoal;
  }

  /** Collects the rows of the other goals, given all rows of the anchor's. */
  void joinRows(TaskState task, List<Row> anchorRows) throws SQLException {
    joinBranch(task, branches[anchorGoal], anchorRows);
  }

  private static void joinBranch(TaskState task, Branch parent, List<Row> parentRows)
      throws SQLException {
    for (int index = 0; index < parent.joins.size() && !parentRows.isEmpty(); index++) {
      Join join = parent.joins.get(index);
      List<List<Row>> rowsByBranch = lookUpRows(task, join, parentRows);
      for (int branch = 0; branch < rowsByBranch.size(); branch++) {
        joinBranch(task, join.branches.get(branch), rowsByBranch.get(branch));
      }
    }
  }

  /** Collects the rows of each branch of {@code join}, and returns them. */
  private static List<List<Row>> lookUpRows(TaskState task, Join join, List<Row> parentRows)
      throws SQLException {
    List<List<Row>> rowsByBranch = new ArrayList<>(join.branches.size());
    while (rowsByBranch.size() < join.branches.size()) {
      rowsByBranch.add(new ArrayList<>());
    }
    Equality indexed = join.equalities.get(0);
    IndexedSet<Object> keys = new IndexedSet<>();
    for (int index = 0; index < parentRows.size(); index++) {
      Row parentRow = parentRows.get(index);
      Object key = parentRow.get(indexed.parentColumn);
      int keyCount = keys.size();
      if (key == null
          || keys.addElement(join.equalities.size() == 1 ? key : listKeys(join, parentRow))
              < keyCount) {
        continue;
      }
      task.fetcher()
          .visitKeyRows(
              join.tableIndex,
              indexed.column,
              key,
              stored -> {
                if (hasKeysOf(join, stored, parentRow)) {
                  collectRow(task, join, stored, rowsByBranch);
                }
                return true;
              });
    }
    return rowsByBranch;
  }

  private static Row listKeys(Join join, Row parentRow) {
    return new Row(
        join.equalities.stream().map(each -> parentRow.get(each.parentColumn)).toArray());
  }

  private static boolean hasKeysOf(Join join, Row stored, Row parentRow) {
    for (int index = 0; index < join.equalities.size(); index++) {
      Equality equality = join.equalities.get(index);
      Object cell = stored.get(equality.column);
      if (cell == null || !cell.equals(parentRow.get(equality.parentColumn))) {
        return false;
      }
    }
    return true;
  }

  private static void collectRow(
      TaskState task, Join join, Row stored, List<List<Row>> rowsByBranch) {
    for (int index = 0; index < join.branches.size(); index++) {
      Branch branch = join.branches.get(index);
      Row row = branch.projectRow(stored);
      if (row != null) {
        Row collected = task.collector().addFetchedRow(row);
        if (!branch.joins.isEmpty()) {
          rowsByBranch.get(index).add(collected);
        }
      }
    }
  }

  /** Returns the goal that has all but the last atom of {@code goal}, and no other condition. */
  private int findParent(int goal) {
    Part part = subquery.getRequiredPart(goal);
    int atomCount = part.atoms().length - 1;
    for (int other = 0; other < branches.length; other++) {
      Part parent = subquery.getRequiredPart(other);
      if (parent.atoms().length == atomCount
          && Arrays.equals(parent.atoms(), 0, atomCount, part.atoms(), 0, atomCount)
          && includesConditions(part, parent)) {
        return other;
      }
    }
    return -1;
  }

  private boolean includesConditions(Part part, Part parent) {
    for (int constraint : parent.constraints()) {
      if (!containsIndex(part.constraints(), constraint)) {
        return false;
      }
    }
    for (int column = 0; column < subquery.locatorColumnCount(); column++) {
      if (part.findOutput(column) != parent.findOutput(column)) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if {@code goal} needs more than its last atom and its parent's result. */
  private boolean addBranch(int goal, int parentGoal) {
    Part part = subquery.getRequiredPart(goal);
    Part parent = subquery.getRequiredPart(parentGoal);
    Atom atom = subquery.atoms()[part.atoms()[parent.atoms().length]];
    List<Equality> equalities = listEqualities(atom, parent);
    Branch branch = branches[goal];
    if (equalities == null
        || !addChecks(branch, atom, part, parent)
        || !addOutputs(branch, atom, part)) {
      return false;
    }
    for (Join join : branches[parentGoal].joins) {
      if (join.tableIndex == atom.getTableIndex() && join.equalities.equals(equalities)) {
        return join.branches.add(branch);
      }
    }
    return branches[parentGoal].joins.add(
        new Join(atom.getTableIndex(), equalities, new ArrayList<>(List.of(branch))));
  }

  /** Returns null unless {@code parent} outputs each joined variable, and one has an index. */
  private @Nullable List<Equality> listEqualities(Atom atom, Part parent) {
    List<Equality> equalities = new ArrayList<>(1);
    int bestRank = 0;
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable == Atom.UNUSED) {
        continue;
      }
      if (!bindsVariable(parent, variable)) {
        if (atom.findColumn(variable) < column) {
          return null;
        }
        continue;
      }
      int parentColumn = findResultColumn(parent, variable);
      if (parentColumn == NO_COLUMN) {
        return null;
      }
      int rank = layout.getColumn(atom.getTableIndex(), column).rankKey();
      equalities.add(rank > bestRank ? 0 : equalities.size(), new Equality(column, parentColumn));
      bestRank = Math.max(bestRank, rank);
    }
    return bestRank == ColumnAccess.UNINDEXED_RANK ? null : equalities;
  }

  private boolean bindsVariable(Part part, int variable) {
    for (int atom : part.atoms()) {
      if (subquery.atoms()[atom].findColumn(variable) >= 0) {
        return true;
      }
    }
    return false;
  }

  private int findResultColumn(Part part, int variable) {
    for (int column : part.columns()) {
      if (column >= subquery.locatorColumnCount() && part.findOutput(column) == variable) {
        return column;
      }
    }
    return NO_COLUMN;
  }

  private boolean addChecks(Branch branch, Atom atom, Part part, Part parent) {
    for (int constraint : part.constraints()) {
      if (containsIndex(parent.constraints(), constraint)) {
        continue;
      }
      Expression test = subquery.expressions()[constraint];
      int column = test.kind() == Kind.MEMBER ? atom.findColumn(test.arguments()[0]) : NO_COLUMN;
      if (column < 0) {
        return false;
      }
      branch.checks.add(new Check(column, (Domain) Objects.requireNonNull(test.operand())));
    }
    return true;
  }

  private boolean addOutputs(Branch branch, Atom atom, Part part) {
    for (int column : part.columns()) {
      if (column < subquery.locatorColumnCount()) {
        continue;
      }
      int output = part.findOutput(column);
      Expression expression = subquery.expressions()[output];
      if (expression.kind() == Kind.CONSTANT) {
        branch.constants[column] = expression.operand();
      } else if (atom.findColumn(output) >= 0) {
        branch.sourceColumns[column] = atom.findColumn(output);
      } else {
        return false;
      }
    }
    return true;
  }

  private static boolean containsIndex(int[] indexes, int expected) {
    for (int index : indexes) {
      if (index == expected) {
        return true;
      }
    }
    return false;
  }
}
