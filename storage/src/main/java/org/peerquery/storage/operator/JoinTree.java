package org.peerquery.storage.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Domain;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.logic.MergedSubquery.Expression;
import org.peerquery.logic.MergedSubquery.Part;
import org.peerquery.logic.Selection;
import org.peerquery.proto.SubqueryProto.Expressions.Kind;
import org.peerquery.storage.lookup.ColumnAccess;

/**
 * The plan of a {@link TreeJoin}: one step for each atom of a {@link GoalFamily}. The common atoms
 * come first, and each of the others follows those that it joins. Sets of the family's goals, and
 * of steps, are bit masks.
 */
final class JoinTree {
  static final int NO_KEY = -1;
  private static final int UNBOUND = Integer.MAX_VALUE;

  /** The lookup of one atom's rows. */
  static final class Step {
    final Atom atom;

    /** The indexed column that has a bound variable, or {@link #NO_KEY}. */
    int keyColumn = NO_KEY;

    /** For each column, whether its variable is bound before the column is read. */
    final boolean[] isJoined;

    long parentSteps;
    long requiringGoals;

    /** The goals that have the atom in any part. */
    long usingGoals;

    /** Whether an output reads this step or one that joins it. */
    boolean hasOutputs;

    final List<Check> checks = new ArrayList<>(4);
    private int partCount;

    Step(Atom atom) {
      this.atom = atom;
      this.isJoined = new boolean[atom.getWidth()];
    }
  }

  /** A constraint, or the filter {@code domain} on an output, that a step tests. */
  static final class Check {
    final int expression;
    final @Nullable Domain domain;

    /** The goals that have no row if it fails. */
    long goals;

    /** How many of the parts that have the step's atom have this constraint too. */
    private int partCount;

    Check(int expression, @Nullable Domain domain) {
      this.expression = expression;
      this.domain = domain;
    }

    /** Returns whether a row that fails is of no use to any part. */
    boolean rejectsRow(Step step) {
      return partCount == step.partCount;
    }
  }

  final List<Step> steps = new ArrayList<>();

  /** For each expression, the step that binds its last variable. */
  final int[] expressionSteps;

  /** For each part of the family, the steps of its atoms. */
  final long[] partSteps;

  private final MergedSubquery subquery;
  private final RowFetcher fetcher;
  private final int[] atomSteps;
  private final @Nullable Check[] constraintChecks;
  private final boolean[] isPartAdded;
  private boolean isValid = true;

  private JoinTree(MergedSubquery subquery, RowFetcher fetcher) {
    this.subquery = subquery;
    this.fetcher = fetcher;
    expressionSteps = new int[subquery.expressions().length];
    Arrays.fill(expressionSteps, UNBOUND);
    partSteps = new long[subquery.parts().length];
    isPartAdded = new boolean[partSteps.length];
    atomSteps = new int[subquery.atoms().length];
    Arrays.fill(atomSteps, UNBOUND);
    constraintChecks = new Check[expressionSteps.length];
  }

  /** Returns null if the family has more than 64 atoms, or a variable that is in none. */
  static @Nullable JoinTree planTree(
      MergedSubquery subquery,
      RowFetcher fetcher,
      int[] goals,
      int[] commonAtoms,
      int startAtom,
      List<Selection.Filter> filters) {
    JoinTree tree = new JoinTree(subquery, fetcher);
    if (!tree.orderAtoms(goals, commonAtoms, startAtom)) {
      return null;
    }
    tree.assignExpressions();
    for (int index = 0; index < goals.length; index++) {
      tree.addGoal(subquery.goals()[goals[index]], 1L << index, filters);
    }
    tree.markOutputParents();
    return tree.isValid ? tree : null;
  }

  private boolean orderAtoms(int[] goals, int[] commonAtoms, int startAtom) {
    for (int atom = startAtom; atom >= 0; atom = chooseAtom(commonAtoms)) {
      addStep(atom);
    }
    boolean[] isUsed = new boolean[atomSteps.length];
    for (int goalIndex : goals) {
      int[] goal = subquery.goals()[goalIndex];
      markAtoms(goal[0], isUsed);
      for (int index = 1; index < goal.length; index++) {
        for (int alternative : subquery.groups()[goal[index]]) {
          markAtoms(alternative, isUsed);
        }
      }
    }
    for (int atom = 0; atom < isUsed.length; atom++) {
      if (isUsed[atom] && atomSteps[atom] == UNBOUND) {
        addStep(atom);
      }
    }
    return steps.size() <= Long.SIZE;
  }

  private void markAtoms(int part, boolean[] isUsed) {
    for (int atom : subquery.parts()[part].atoms()) {
      isUsed[atom] = true;
    }
  }

  /** Returns the one of {@code atoms} without a step that has the best key, or -1. */
  private int chooseAtom(int[] atoms) {
    int bestAtom = -1;
    int bestRank = -1;
    for (int index : atoms) {
      if (atomSteps[index] == UNBOUND) {
        Atom atom = subquery.atoms()[index];
        int rank = rankKey(atom, chooseKey(atom));
        if (rank > bestRank) {
          bestAtom = index;
          bestRank = rank;
        }
      }
    }
    return bestAtom;
  }

  private int chooseKey(Atom atom) {
    int bestColumn = NO_KEY;
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable != Atom.UNUSED
          && expressionSteps[variable] != UNBOUND
          && rankKey(atom, column) > rankKey(atom, bestColumn)) {
        bestColumn = column;
      }
    }
    return bestColumn;
  }

  private int rankKey(Atom atom, int keyColumn) {
    return keyColumn == NO_KEY
        ? ColumnAccess.UNINDEXED_RANK
        : fetcher.getColumn(atom.getTableIndex(), keyColumn).rankKey();
  }

  private void addStep(int atomIndex) {
    Atom atom = subquery.atoms()[atomIndex];
    Step step = new Step(atom);
    int keyColumn = chooseKey(atom);
    boolean hasNewVariable = false;
    for (int column = 0; column < atom.getWidth(); column++) {
      int variable = atom.getVariable(column);
      if (variable == Atom.UNUSED) {
        continue;
      }
      step.isJoined[column] = expressionSteps[variable] != UNBOUND;
      if (!step.isJoined[column]) {
        expressionSteps[variable] = steps.size();
        hasNewVariable = true;
      } else if (expressionSteps[variable] < steps.size()) {
        step.parentSteps |= 1L << expressionSteps[variable];
      }
    }
    // A block join stops an existence test at the first match.
    step.keyColumn =
        hasNewVariable || rankKey(atom, keyColumn) == ColumnAccess.UNIQUE_RANK ? keyColumn : NO_KEY;
    atomSteps[atomIndex] = steps.size();
    steps.add(step);
  }

  private void assignExpressions() {
    Expression[] expressions = subquery.expressions();
    for (int index = 0; index < expressions.length; index++) {
      if (expressions[index].kind() != Kind.VARIABLE) {
        int lastStep = 0;
        for (int argument : expressions[index].arguments()) {
          lastStep = Math.max(lastStep, expressionSteps[argument]);
        }
        expressionSteps[index] = lastStep;
      }
    }
  }

  private void addGoal(int[] goal, long goalBit, List<Selection.Filter> filters) {
    long requiredSteps = addPart(goal[0]);
    long usedSteps = requiredSteps;
    for (int index = 1; index < goal.length; index++) {
      for (int alternative : subquery.groups()[goal[index]]) {
        usedSteps |= addPart(alternative);
      }
    }
    if (!isValid) {
      return;
    }
    for (long rest = usedSteps; rest != 0; rest &= rest - 1) {
      Step step = steps.get(Long.numberOfTrailingZeros(rest));
      step.usingGoals |= goalBit;
      step.requiringGoals |= (requiredSteps & Long.lowestOneBit(rest)) == 0 ? 0 : goalBit;
    }
    Part required = subquery.parts()[goal[0]];
    for (int constraint : required.constraints()) {
      getConstraintCheck(constraint).goals |= goalBit;
    }
    for (int index = 0; index < filters.size(); index++) {
      Selection.Filter filter = filters.get(index);
      getFilterCheck(required.findOutput(filter.column()), filter.domain()).goals |= goalBit;
    }
  }

  /** Returns the steps of the part's atoms. */
  private long addPart(int partIndex) {
    if (isPartAdded[partIndex]) {
      return partSteps[partIndex];
    }
    isPartAdded[partIndex] = true;
    Part part = subquery.parts()[partIndex];
    long ownSteps = 0;
    for (int atom : part.atoms()) {
      ownSteps |= 1L << atomSteps[atom];
      steps.get(atomSteps[atom]).partCount++;
    }
    for (int index = 0; index < part.constraints().length; index++) {
      int constraint = part.constraints()[index];
      isValid &= expressionSteps[constraint] != UNBOUND;
      if (isValid
          && (ownSteps & 1L << expressionSteps[constraint]) != 0
          && isFirstOccurrence(part.constraints(), index)) {
        getConstraintCheck(constraint).partCount++;
      }
    }
    for (int output : part.outputs()) {
      isValid &= expressionSteps[output] != UNBOUND;
      if (isValid) {
        steps.get(expressionSteps[output]).hasOutputs = true;
      }
    }
    partSteps[partIndex] = ownSteps;
    return ownSteps;
  }

  private static boolean isFirstOccurrence(int[] indexes, int position) {
    for (int earlier = 0; earlier < position; earlier++) {
      if (indexes[earlier] == indexes[position]) {
        return false;
      }
    }
    return true;
  }

  private Check getConstraintCheck(int constraint) {
    Check check = constraintChecks[constraint];
    if (check == null) {
      check = new Check(constraint, null);
      constraintChecks[constraint] = check;
      steps.get(expressionSteps[constraint]).checks.add(check);
    }
    return check;
  }

  /** A filter rejects more rows than a constraint, so it is tested first. */
  @SuppressWarnings("ReferenceEquality") // All goals get the filters of one request.
  private Check getFilterCheck(int output, Domain domain) {
    List<Check> checks = steps.get(expressionSteps[output]).checks;
    for (int index = 0; index < checks.size() && checks.get(index).domain != null; index++) {
      if (checks.get(index).expression == output && checks.get(index).domain == domain) {
        return checks.get(index);
      }
    }
    checks.addFirst(new Check(output, domain));
    return checks.getFirst();
  }

  private void markOutputParents() {
    for (int index = steps.size() - 1; index > 0; index--) {
      Step step = steps.get(index);
      for (long rest = step.hasOutputs ? step.parentSteps : 0; rest != 0; rest &= rest - 1) {
        steps.get(Long.numberOfTrailingZeros(rest)).hasOutputs = true;
      }
    }
  }
}
