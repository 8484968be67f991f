package org.peerquery.storage.operator;

import static org.peerquery.storage.operator.RecordTree.NO_COLUMN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Domain;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.MergedSubquery.Expression;
import org.peerquery.logic.MergedSubquery.Part;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;
import org.peerquery.storage.lookup.ColumnAccess;
import org.peerquery.storage.lookup.IndexLayout;
import org.peerquery.storage.operator.RecordTree.Check;
import org.peerquery.storage.operator.RecordTree.Equality;
import org.peerquery.storage.operator.RecordTree.Join;
import org.peerquery.storage.operator.RecordTree.Node;

/** Finds the {@link RecordTree} that the goals of a record fetch form. Used once. */
final class RecordTreePlanner {
  /** Planning compares each goal with each other. */
  private static final int MAX_GOAL_COUNT = 256;

  private final MergedSubquery subquery;
  private final IndexLayout layout;
  private final Node[] nodes;

  private RecordTreePlanner(MergedSubquery subquery, IndexLayout layout) {
    this.subquery = subquery;
    this.layout = layout;
    nodes = new Node[subquery.goals().length];
    for (int goal = 0; goal < nodes.length; goal++) {
      nodes[goal] = new Node();
    }
  }

  /** Returns null if the goals of {@code subquery} form no such tree, or a join has no index. */
  static @Nullable RecordTree planTree(MergedSubquery subquery, IndexLayout layout) {
    return subquery.goals().length > MAX_GOAL_COUNT
        ? null
        : new RecordTreePlanner(subquery, layout).joinGoals();
  }

  private @Nullable RecordTree joinGoals() {
    int anchorGoal = -1;
    for (int goal = 0; goal < nodes.length; goal++) {
      if (subquery.goals()[goal].length > 1) {
        return null;
      }
      int parent = findParent(goal);
      if (parent < 0 && anchorGoal < 0) {
        anchorGoal = goal;
      } else if (parent < 0 || !addChild(goal, parent)) {
        return null;
      }
    }
    return anchorGoal < 0
        ? null
        : new RecordTree(anchorGoal, nodes[anchorGoal], planLocator(anchorGoal));
  }

  /** Returns the goal that has all but the last atom of {@code goal}, and no other condition. */
  private int findParent(int goal) {
    Part part = subquery.getRequiredPart(goal);
    int atomCount = part.atoms().length - 1;
    for (int other = 0; other < nodes.length; other++) {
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
  private boolean addChild(int goal, int parentGoal) {
    Part part = subquery.getRequiredPart(goal);
    Part parent = subquery.getRequiredPart(parentGoal);
    Atom atom = subquery.atoms()[part.atoms()[parent.atoms().length]];
    for (int constraint : part.constraints()) {
      if (!containsIndex(parent.constraints(), constraint)
          && !addCheck(nodes[goal], atom, constraint)) {
        return false;
      }
    }
    return addOutputs(nodes[goal], atom, part)
        && addJoin(
            nodes[parentGoal],
            nodes[goal],
            atom,
            listEqualities(atom, parent.atoms(), variable -> findResultColumn(parent, variable)));
  }

  /** Follows the atoms of the anchor's goal from the last, which is filtered, to the first. */
  private RecordTree.@Nullable Start planLocator(int anchorGoal) {
    Part part = subquery.getRequiredPart(anchorGoal);
    int[] atoms = part.atoms();
    if (subquery.locatorColumnCount() != 1
        || atoms.length == 0
        || !addOutputs(nodes[anchorGoal], subquery.atoms()[atoms[0]], part)) {
      return null;
    }
    boolean[] isChecked = new boolean[part.constraints().length];
    Node node = nodes[anchorGoal];
    for (int index = 0; ; index++) {
      Atom atom = subquery.atoms()[atoms[index]];
      for (int position = 0; position < isChecked.length; position++) {
        isChecked[position] |= addCheck(node, atom, part.constraints()[position]);
      }
      if (index == atoms.length - 1) {
        int column = atom.findColumn(part.findOutput(0));
        return column >= 0 && areAllTrue(isChecked) && !repeatsVariable(atom)
            ? new RecordTree.Start(atom.getTableIndex(), column, node)
            : null;
      }
      Node parent = new Node();
      int[] laterAtoms = Arrays.copyOfRange(atoms, index + 1, atoms.length);
      Atom parentAtom = subquery.atoms()[laterAtoms[0]];
      if (!addJoin(parent, node, atom, listEqualities(atom, laterAtoms, parentAtom::findColumn))) {
        return null;
      }
      node = parent;
    }
  }

  private static boolean addJoin(
      Node parent, Node node, Atom atom, @Nullable List<Equality> equalities) {
    if (equalities == null) {
      return false;
    }
    for (Join join : parent.joins) {
      if (join.tableIndex() == atom.getTableIndex() && hasEqualities(join, equalities)) {
        return join.nodes().add(node);
      }
    }
    return parent.joins.add(
        new Join(atom.getTableIndex(), equalities, new ArrayList<>(List.of(node))));
  }

  /** Compares the fields, since the generated method of a record is slow to link. */
  private static boolean hasEqualities(Join join, List<Equality> expected) {
    boolean isEqual = join.equalities().size() == expected.size();
    for (int index = 0; isEqual && index < expected.size(); index++) {
      Equality equality = join.equalities().get(index);
      isEqual =
          equality.column() == expected.get(index).column()
              && equality.parentColumn() == expected.get(index).parentColumn();
    }
    return isEqual;
  }

  /**
   * Returns null unless {@code parentColumns} finds each variable that {@code atom} shares with
   * {@code boundAtoms}, and one of them has an index.
   */
  private @Nullable List<Equality> listEqualities(
      Atom atom, int[] boundAtoms, IntUnaryOperator parentColumns) {
    List<Equality> equalities = new ArrayList<>(1);
    int bestRank = ColumnAccess.UNINDEXED_RANK;
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (bindsVariable(boundAtoms, variable)) {
        int parentColumn = parentColumns.applyAsInt(variable);
        if (parentColumn < 0) {
          return null;
        }
        int rank = layout.getColumn(atom.getTableIndex(), column).rankKey();
        equalities.add(rank > bestRank ? 0 : equalities.size(), new Equality(column, parentColumn));
        bestRank = Math.max(bestRank, rank);
      }
    }
    return bestRank == ColumnAccess.UNINDEXED_RANK || repeatsVariable(atom) ? null : equalities;
  }

  private static boolean repeatsVariable(Atom atom) {
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED && atom.findColumn(variable) < column) {
        return true;
      }
    }
    return false;
  }

  private boolean bindsVariable(int[] atoms, int variable) {
    for (int atom : atoms) {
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

  /** Returns false unless {@code constraint} tests one cell of {@code atom}. */
  private boolean addCheck(Node node, Atom atom, int constraint) {
    Expression test = subquery.expressions()[constraint];
    int column = test.kind() == Kind.MEMBER ? atom.findColumn(test.arguments()[0]) : NO_COLUMN;
    return column >= 0
        && node.checks.add(new Check(column, (Domain) Objects.requireNonNull(test.operand())));
  }

  /** Returns false if an output of {@code part} is neither a constant nor a cell of the atom. */
  private boolean addOutputs(Node node, Atom atom, Part part) {
    int[] sourceColumns = new int[subquery.columnCount()];
    Arrays.fill(sourceColumns, NO_COLUMN);
    node.sourceColumns = sourceColumns;
    node.constants = new Object[sourceColumns.length];
    for (int column : part.columns()) {
      if (column < subquery.locatorColumnCount()) {
        continue;
      }
      int output = part.findOutput(column);
      Expression expression = subquery.expressions()[output];
      if (expression.kind() == Kind.CONSTANT) {
        node.constants[column] = expression.operand();
      } else if (atom.findColumn(output) >= 0) {
        sourceColumns[column] = atom.findColumn(output);
      } else {
        return false;
      }
    }
    return true;
  }

  private static boolean areAllTrue(boolean[] flags) {
    for (boolean flag : flags) {
      if (!flag) {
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
