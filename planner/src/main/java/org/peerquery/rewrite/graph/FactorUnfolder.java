package org.peerquery.rewrite.graph;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.GoalCodec;
import org.peerquery.rewrite.factor.ColumnMap;
import org.peerquery.rewrite.factor.Conversion;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.factor.Transfer;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * Unfolds a {@link FactoredGoal} by composing the memoized {@link Transfer}s of its factors. Used
 * by one thread.
 */
public final class FactorUnfolder {
  /** The most goals that one unfolding may yield through one rule. */
  private static final int MAX_RESULT_COUNT = 4096;

  /** The deepest nesting of functions, within what peers accept. */
  private static final int MAX_DEPTH = GoalCodec.MAX_TERM_DEPTH - 1;

  private final Workspace workspace;
  private final BitSet strictColumns;

  // By factor of the goal: the first factor that it is joined with, and its first slot in the join.
  private int[] leaders = new int[0];
  private int[] firstSlots = new int[0];

  // By leading factor.
  private long[] branches = new long[0];
  private Factor[] joins = new Factor[0];
  private Transfer[] transfers = new Transfer[0];
  private Transfer[] choices = new Transfer[0];
  private int[] firstImages = new int[0];

  // The result under construction. factorImages numbers the factors of the chosen unfoldings.
  private Factor[] factors = new Factor[16];
  private int factorCount;
  private int[] factorImages = new int[16];
  private int[] cells = new int[32];
  private int cellCount;

  /** The arguments of the column in work. An old cell that awaits its conversion is inverted. */
  private int[] arguments = new int[8];

  private int[] candidates = new int[8];
  private boolean complete;

  /** A goal that loses one of {@code strictColumns} has no row. */
  public FactorUnfolder(Workspace workspace, BitSet strictColumns) {
    this.workspace = workspace;
    this.strictColumns = strictColumns;
  }

  /** Adds the rewritten goals to {@code results}. Returns false if a limit left some out. */
  public boolean unfoldGoal(FactoredGoal goal, Transition transition, List<FactoredGoal> results) {
    complete = true;
    int count = goal.getFactors().length;
    reserveFactors(count);
    long ruleIndexes = transition.getRuleIndexes(goal.getAnchorTable());
    for (int ruleNumber = 0; ruleNumber < ruleIndexes >> Integer.SIZE; ruleNumber++) {
      int ruleIndex = (int) ruleIndexes + ruleNumber;
      joinFactors(goal.getFactors(), transition, ruleIndex);
      if (transferFactors(count, transition, ruleIndex)) {
        int resultCount = 0;
        do {
          FactoredGoal result = composeGoal(goal);
          if (result != null) {
            results.add(result);
          }
          complete &= ++resultCount < MAX_RESULT_COUNT;
        } while (resultCount < MAX_RESULT_COUNT && advanceChoices(count));
      }
    }
    return complete;
  }

  private void reserveFactors(int count) {
    if (count > leaders.length) {
      leaders = new int[2 * count];
      firstSlots = new int[2 * count];
      branches = new long[2 * count];
      joins = new Factor[2 * count];
      transfers = new Transfer[2 * count];
      choices = new Transfer[2 * count];
      firstImages = new int[2 * count];
    }
  }

  private static AnchorRule getRule(Transition transition, Factor factor, int ruleIndex) {
    AnchorRule[] rules = transition.getAnchorRules(factor.getAnchorTable());
    return rules[ruleIndex - rules[0].getIndex()];
  }

  private static Transfer getTransfer(Transition transition, Factor factor, int ruleIndex) {
    Transfer known = factor.findTransfer(ruleIndex);
    return known != null ? known : getRule(transition, factor, ruleIndex).getTransfer(factor);
  }

  private boolean isIndependent(Transition transition, Factor factor, int ruleIndex) {
    Boolean known = getTransfer(transition, factor, ruleIndex).getIndependence();
    return known != null
        ? known
        : getRule(transition, factor, ruleIndex).decideIndependence(factor, workspace);
  }

  /** Joins the factors that share a branch of the rule. */
  private void joinFactors(Factor[] goalFactors, Transition transition, int ruleIndex) {
    long seenBranches = 0;
    long sharedBranches = 0;
    for (int index = 0; index < goalFactors.length; index++) {
      branches[index] = getTransfer(transition, goalFactors[index], ruleIndex).getBranches();
      sharedBranches |= seenBranches & branches[index];
      seenBranches |= branches[index];
    }
    seenBranches = 0;
    for (int index = 0; index < goalFactors.length; index++) {
      boolean isJoined =
          (branches[index] & sharedBranches) != 0
              && !isIndependent(transition, goalFactors[index], ruleIndex);
      long own = isJoined ? branches[index] : 0;
      leaders[index] = index;
      branches[index] = own;
      for (int other = index - 1; other >= 0 && (own & seenBranches) != 0; other--) {
        if (leaders[other] == other && (branches[other] & own) != 0) {
          int replaced = leaders[index];
          branches[other] |= branches[replaced];
          for (int member = replaced; member <= index; member++) {
            leaders[member] = leaders[member] == replaced ? other : leaders[member];
          }
        }
      }
      seenBranches |= own;
    }
    for (int index = 0; index < goalFactors.length; index++) {
      int leader = leaders[index];
      firstSlots[index] = leader == index ? 0 : joins[leader].getSlotCount();
      joins[leader] =
          leader == index ? goalFactors[index] : joins[leader].joinWith(goalFactors[index]);
    }
  }

  /** Returns whether each join of factors has an unfolding. */
  private boolean transferFactors(int count, Transition transition, int ruleIndex) {
    boolean isExact = true;
    for (int index = 0; index < count; index++) {
      if (leaders[index] == index) {
        Transfer transfer = joins[index].findTransfer(ruleIndex);
        if (transfer == null || !transfer.isUnfolded()) {
          transfer =
              getRule(transition, joins[index], ruleIndex).transferFactor(joins[index], workspace);
        }
        if (transfer.isEmpty()) {
          complete &= transfer.isComplete();
          return false;
        }
        isExact &= transfer.isComplete();
        transfers[index] = transfer;
        choices[index] = transfer;
      }
    }
    complete &= isExact;
    return true;
  }

  private boolean advanceChoices(int count) {
    for (int index = 0; index < count; index++) {
      if (leaders[index] == index) {
        Transfer next = choices[index].getNext();
        choices[index] = next != null ? next : transfers[index];
        if (next != null) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns null if the chosen unfoldings give no row with a known cell. */
  private @Nullable FactoredGoal composeGoal(FactoredGoal goal) {
    collectFactors(goal.getFactors().length);
    @Nullable Conversion[] conversions = new Conversion[goal.getColumns().getColumnCount()];
    int[] firstCells = new int[conversions.length];
    boolean hasKnownColumn = false;
    cellCount = 0;
    for (int column = 0; column < conversions.length; column++) {
      firstCells[column] = cellCount;
      conversions[column] = composeColumn(goal, column);
      if (conversions[column] == null && strictColumns.get(column)) {
        return null;
      }
      hasKnownColumn |= conversions[column] != null;
    }
    return hasKnownColumn
        ? new FactoredGoal(
            Arrays.copyOf(factors, factorCount),
            new ColumnMap(conversions, firstCells, Arrays.copyOf(cells, cellCount)))
        : null;
  }

  private void collectFactors(int count) {
    factorCount = 0;
    int imageCount = 0;
    for (int index = 0; index < count; index++) {
      if (leaders[index] == index) {
        Factor[] added = choices[index].getOtherFactors();
        if (imageCount + added.length >= factorImages.length) {
          factorImages = Arrays.copyOf(factorImages, 2 * (imageCount + added.length));
          factors = Arrays.copyOf(factors, factorImages.length);
        }
        firstImages[index] = imageCount;
        factorImages[imageCount++] = addFactor(choices[index].getFirstFactor());
        for (Factor factor : added) {
          factorImages[imageCount++] = addFactor(factor);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Factors are interned.
  private int addFactor(Factor factor) {
    for (int index = 0; index < factorCount; index++) {
      if (factors[index] == factor && factor.isFunctional()) {
        return index;
      }
    }
    factors[factorCount] = factor;
    return factorCount++;
  }

  /** Appends the column's cells, and returns their conversion or null for NULL. */
  private @Nullable Conversion composeColumn(FactoredGoal goal, int column) {
    Conversion conversion = goal.getColumns().getConversion(column);
    if (conversion == null) {
      return null;
    }
    reserveArguments(conversion.getArity());
    for (int index = 0; index < conversion.getArity(); index++) {
      arguments[index] = ~goal.getColumns().getCell(column, index);
    }
    for (int index = 0; conversion != null && index < conversion.getArity(); index++) {
      if (arguments[index] < 0) {
        conversion = replaceArgument(conversion, index);
        // A composition can reorder the arguments.
        index = -1;
      }
    }
    conversion = conversion == null ? null : mergeEqualArguments(conversion);
    if (conversion == null || conversion.getDepth() > MAX_DEPTH) {
      complete &= conversion == null;
      return null;
    }
    if (cellCount + conversion.getArity() > cells.length) {
      cells = Arrays.copyOf(cells, 2 * (cellCount + conversion.getArity()));
    }
    for (int index = 0; index < conversion.getArity(); index++) {
      cells[cellCount++] = arguments[index];
    }
    return conversion;
  }

  /** Replaces the old cell at {@code arguments[index]} by what the mapping makes it from. */
  private @Nullable Conversion replaceArgument(Conversion conversion, int index) {
    int factorIndex = ColumnMap.getFactorIndex(~arguments[index]);
    int leader = leaders[factorIndex];
    int slot = firstSlots[factorIndex] + ColumnMap.getSlot(~arguments[index]);
    ColumnMap unfolding = choices[leader].getColumns();
    Conversion inner = unfolding.getConversion(slot);
    if (inner == null) {
      return null;
    }
    int arity = conversion.getArity();
    boolean composes = !conversion.isIdentity() && !inner.isIdentity();
    reserveArguments(arity + inner.getArity());
    for (int innerIndex = 0; innerIndex < inner.getArity(); innerIndex++) {
      int cell = unfolding.getCell(slot, innerIndex);
      arguments[(composes ? arity : index) + innerIndex] =
          ColumnMap.packCell(
              factorImages[firstImages[leader] + ColumnMap.getFactorIndex(cell)],
              ColumnMap.getSlot(cell));
    }
    return composes
        ? selectArguments(conversion.substituteArgument(index, inner))
        : inner.isIdentity() ? conversion : inner;
  }

  private @Nullable Conversion mergeEqualArguments(Conversion conversion) {
    for (int index = 1; index < conversion.getArity(); index++) {
      for (int other = 0; other < index; other++) {
        if (arguments[index] == arguments[other]) {
          Conversion merged = selectArguments(conversion.equateArguments(index, other));
          return merged == null ? null : mergeEqualArguments(merged);
        }
      }
    }
    return conversion;
  }

  private @Nullable Conversion selectArguments(Conversion.Application application) {
    int[] previous = arguments;
    arguments = candidates;
    candidates = previous;
    for (int index = 0; index < application.arguments().length; index++) {
      arguments[index] = candidates[application.arguments()[index]];
    }
    return application.conversion();
  }

  private void reserveArguments(int count) {
    if (count > arguments.length) {
      arguments = Arrays.copyOf(arguments, 2 * count);
      candidates = new int[arguments.length];
    }
  }
}
