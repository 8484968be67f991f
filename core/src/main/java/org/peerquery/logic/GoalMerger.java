package org.peerquery.logic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.proto.SubqueryProto;

/**
 * Encodes goals as a {@link MergedSubquery}. Used once.
 *
 * <p>Goals number their variables independently. Atoms are therefore identified by how they are
 * joined, outward from the one for the record: "the link with role 2 to that letter". Every
 * identification is correct that keeps the atoms of one goal apart, and a good one saves work.
 */
final class GoalMerger {
  private static final int SINGLE_OCCURRENCE_SCORE = 1 << 10;

  // What the key of an atom says about a column.
  private static final int JOINED = 0;
  private static final int REPEATED = 1;
  private static final int FIXED = 2;

  /** The variables of the columns that any goal uses. */
  private static final class SharedAtom {
    final int tableIndex;
    int[] variables = {};

    SharedAtom(int tableIndex) {
      this.tableIndex = tableIndex;
    }
  }

  private final ExpressionEncoder expressions = new ExpressionEncoder();
  private final TupleTable atomKeys = new TupleTable();
  private final List<SharedAtom> atoms = new ArrayList<>();
  private final TupleTable parts = new TupleTable();
  private final TupleTable groups = new TupleTable();
  private final TupleTable goals = new TupleTable();

  /** Highest for a wide table that each goal reads once. */
  private final Map<Integer, Long> rootScores = new HashMap<>();

  /** All of {@code goals} must have one column count. */
  static SubqueryProto.Subquery.Builder encodeGoals(List<Goal> goals) {
    GoalMerger merger = new GoalMerger();
    int columnCount = goals.isEmpty() ? 0 : goals.getFirst().columnCount();
    for (Goal goal : goals) {
      if (goal.columnCount() != columnCount) {
        throw new IllegalArgumentException(
            "goals have " + columnCount + " and " + goal.columnCount() + " columns");
      }
      merger.scoreRoots(goal.required().getAtomArray());
    }
    goals.forEach(merger::addGoal);
    return merger.buildMessage().setColumnCount(columnCount);
  }

  private void scoreRoots(Atom[] required) {
    for (Atom atom : required) {
      int occurrenceCount = 0;
      for (Atom other : required) {
        occurrenceCount += other.getTableIndex() == atom.getTableIndex() ? 1 : 0;
      }
      if (occurrenceCount == 1) {
        rootScores.merge(
            atom.getTableIndex(), (long) SINGLE_OCCURRENCE_SCORE + atom.getWidth(), Long::sum);
      }
    }
  }

  private void addGoal(Goal goal) {
    int[] variables = new int[goal.variableCount()];
    Arrays.fill(variables, Atom.UNUSED);
    BitSet takenAtoms = new BitSet();
    int[] tuple = new int[1 + goal.getGroupArrays().length];
    tuple[0] = addPart(goal.required(), variables, takenAtoms);
    for (int group = 1; group < tuple.length; group++) {
      Conjunction[] alternatives = goal.getGroupArrays()[group - 1];
      int[] partIndexes = new int[alternatives.length];
      // A row uses one alternative of a group, so these may share atoms.
      BitSet earlierAtoms = alternatives.length > 1 ? (BitSet) takenAtoms.clone() : takenAtoms;
      for (int index = 0; index < alternatives.length; index++) {
        BitSet taken = index == 0 ? takenAtoms : (BitSet) earlierAtoms.clone();
        partIndexes[index] = addPart(alternatives[index], variables.clone(), taken);
        takenAtoms.or(taken);
      }
      tuple[group] = groups.addTuple(partIndexes);
    }
    goals.addTuple(tuple);
  }

  /** Adds the atoms and variables of {@code part} to {@code takenAtoms} and {@code variables}. */
  private int addPart(Conjunction part, int[] variables, BitSet takenAtoms) {
    Atom[] partAtoms = part.getAtomArray();
    int constraintCount = part.getDomains().length + part.getOtherConstraints().length;
    int[] tuple =
        new int[2 + partAtoms.length + constraintCount + 2 * part.getOutputArray().length];
    tuple[0] = partAtoms.length;
    boolean[] isAdded = new boolean[partAtoms.length];
    for (int count = 0; count < partAtoms.length; count++) {
      int index = chooseAtom(partAtoms, isAdded, variables);
      isAdded[index] = true;
      tuple[1 + index] = addAtom(partAtoms[index], part, variables, takenAtoms);
    }
    int position = 1 + partAtoms.length;
    tuple[position++] = constraintCount;
    for (int index = 0; index < part.getDomains().length; index++) {
      tuple[position++] =
          expressions.addMember(
              expressions.findVariable(part.getBoundedVariables()[index], variables),
              part.getDomains()[index]);
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      tuple[position++] = expressions.addConstraint(constraint, variables);
    }
    for (Output output : part.getOutputArray()) {
      tuple[position++] = output.column();
      tuple[position++] = expressions.addOutput(output, variables);
    }
    return parts.addTuple(tuple);
  }

  /** Returns the index of an atom that joins an added one, and else that of the best root. */
  private int chooseAtom(Atom[] partAtoms, boolean[] isAdded, int[] variables) {
    for (int index = 0; index < partAtoms.length; index++) {
      if (!isAdded[index] && isJoined(partAtoms[index], variables)) {
        return index;
      }
    }
    int bestIndex = 0;
    long bestScore = -1;
    for (int index = 0; index < partAtoms.length; index++) {
      long score = rootScores.getOrDefault(partAtoms[index].getTableIndex(), 0L);
      if (!isAdded[index] && score > bestScore) {
        bestIndex = index;
        bestScore = score;
      }
    }
    return bestIndex;
  }

  private static boolean isJoined(Atom atom, int[] variables) {
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED && variables[variable] != Atom.UNUSED) {
        return true;
      }
    }
    return false;
  }

  private int addAtom(Atom atom, Conjunction part, int[] variables, BitSet takenAtoms) {
    int[] key = createKey(atom, part, variables);
    int atomIndex = atomKeys.addTuple(key);
    while (takenAtoms.get(atomIndex)) {
      key = key.clone();
      key[0]++;
      atomIndex = atomKeys.addTuple(key);
    }
    takenAtoms.set(atomIndex);
    if (atomIndex == atoms.size()) {
      atoms.add(new SharedAtom(atom.getTableIndex()));
    }
    SharedAtom shared = atoms.get(atomIndex);
    int oldWidth = shared.variables.length;
    if (oldWidth < atom.getWidth()) {
      shared.variables = Arrays.copyOf(shared.variables, atom.getWidth());
      Arrays.fill(shared.variables, oldWidth, atom.getWidth(), Atom.UNUSED);
    }
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED) {
        if (shared.variables[column] == Atom.UNUSED) {
          shared.variables[column] = expressions.findVariable(variable, variables);
        }
        variables[variable] = shared.variables[column];
      }
    }
    return atomIndex;
  }

  /**
   * Returns a copy number, the table, and three integers for each column that is joined to an added
   * atom, repeats an earlier column, or has a constant that tells a joined atom from its siblings.
   */
  private int[] createKey(Atom atom, Conjunction part, int[] variables) {
    boolean isJoined = isJoined(atom, variables);
    int[] key = new int[2 + 3 * atom.getWidth()];
    key[1] = atom.getTableIndex();
    int length = 2;
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable == Atom.UNUSED) {
        continue;
      }
      int firstColumn = atom.findColumn(variable);
      int kind = JOINED;
      int operand = variables[variable];
      if (operand == Atom.UNUSED) {
        kind = firstColumn < column ? REPEATED : FIXED;
        operand = kind == REPEATED ? firstColumn : isJoined ? findConstant(part, variable) : -1;
      }
      if (operand >= 0) {
        key[length++] = column;
        key[length++] = kind;
        key[length++] = operand;
      }
    }
    return Arrays.copyOf(key, length);
  }

  /** Returns the index of the domain of {@code variable} if that has one value, and else -1. */
  private int findConstant(Conjunction part, int variable) {
    for (int index = 0; index < part.getDomains().length; index++) {
      if (part.getBoundedVariables()[index] == variable) {
        Domain domain = part.getDomains()[index];
        return domain.intervals().size() == 1 && domain.intervals().get(0).isPoint()
            ? expressions.findDomainIndex(domain)
            : -1;
      }
    }
    return -1;
  }

  private SubqueryProto.Subquery.Builder buildMessage() {
    SubqueryProto.Subquery.Builder encoded =
        SubqueryProto.Subquery.newBuilder().setExpressions(expressions.buildMessage());
    encoded.getHeaderBuilder().setRequiredRevision(expressions.getRequiredRevision());
    for (SharedAtom atom : atoms) {
      encoded.addAtoms(1 + atom.variables.length).addAtoms(atom.tableIndex);
      for (int variable : atom.variables) {
        encoded.addAtoms(variable + 1);
      }
    }
    parts.writeTuples(encoded::addParts);
    groups.writeTuples(encoded::addGroups);
    goals.writeTuples(encoded::addGoals);
    return encoded;
  }
}
