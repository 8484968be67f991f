package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.TermSimplifier;
import org.peerquery.rewrite.unfold.Workspace;

/** Converts a {@link FactoredGoal} back into a goal. Used once. */
public final class GoalAssembler {
  private static final int REQUIRED = -1;

  private final FactoredGoal factored;
  private final Goal slotGoal;

  /** For each factor, the column of {@code slotGoal} that holds its first slot. */
  private final int[] firstColumns;

  /** For each column of {@code slotGoal}, the index in {@code groups} of its group. */
  private final int[] owners;

  private final List<List<Conjunction>> groups;

  private GoalAssembler(FactoredGoal factored) {
    this.factored = factored;
    Factor[] factors = factored.getFactors();
    slotGoal = Anchors.joinGoals(Arrays.stream(factors).map(Factor::getGoal).toList());
    firstColumns = new int[factors.length];
    for (int index = 0, column = 1; index < factors.length; index++) {
      firstColumns[index] = column;
      column += factors[index].getSlotCount();
    }
    groups = new ArrayList<>(slotGoal.groups());
    owners = new int[slotGoal.columnCount()];
    Arrays.fill(owners, REQUIRED);
    for (int index = 0; index < groups.size(); index++) {
      for (Conjunction alternative : groups.get(index)) {
        for (Output output : alternative.getOutputArray()) {
          owners[output.column()] = index;
        }
      }
    }
  }

  /** Returns a goal that need not be minimal, or null if {@code factored} has no row. */
  public static @Nullable Goal assembleGoal(
      FactoredGoal factored, BitSet strictColumns, Workspace workspace) {
    Goal goal = new GoalAssembler(factored).buildGoal(strictColumns);
    // The canonical form drops the anchor's row variable, which nothing reads any more.
    return goal == null ? null : workspace.canonicalizeGoal(goal);
  }

  private @Nullable Goal buildGoal(BitSet strictColumns) {
    int columnCount = factored.getColumns().getColumnCount();
    for (int column = 0; column < columnCount; column++) {
      mergeGroups(column);
    }
    List<Constraint.Member> tests = new ArrayList<>();
    List<Output> outputs = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      Output output =
          findOwner(column) == REQUIRED ? convertSlots(column, slotGoal.required()) : null;
      if (strictColumns.get(column)) {
        if (output == null || !TermSimplifier.simplifyMember(output.term(), Domain.VALUES, tests)) {
          return null;
        }
        tests.addAll(output.guards());
        outputs.add(new Output(column, output.term(), List.of()));
      } else if (output != null) {
        outputs.add(output);
      }
    }
    ConjunctionBuilder builder = new ConjunctionBuilder();
    builder.addBody(slotGoal.required(), IntUnaryOperator.identity());
    tests.forEach(builder::addAnyConstraint);
    Conjunction required = builder.buildConjunction(outputs.toArray(Output[]::new));
    if (Arrays.stream(required.getDomains()).anyMatch(Domain::isEmpty)) {
      return null;
    }
    List<List<Conjunction>> converted = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      List<Conjunction> alternatives = convertGroup(index);
      if (!alternatives.isEmpty()) {
        converted.add(alternatives);
      }
    }
    return new Goal(slotGoal.variableCount(), columnCount, required, converted);
  }

  private List<Conjunction> convertGroup(int groupIndex) {
    List<Conjunction> alternatives = new ArrayList<>();
    for (Conjunction alternative : groups.get(groupIndex)) {
      List<Output> outputs = new ArrayList<>();
      for (int column = 0; column < factored.getColumns().getColumnCount(); column++) {
        Output output = findOwner(column) == groupIndex ? convertSlots(column, alternative) : null;
        if (output != null) {
          outputs.add(output);
        }
      }
      if (!outputs.isEmpty()) {
        alternatives.add(alternative.withOutputs(outputs.toArray(Output[]::new)));
      }
    }
    return alternatives;
  }

  /** Replaces the groups that hold arguments of {@code column} by their product. */
  private void mergeGroups(int column) {
    int owner = findOwner(column);
    for (int slotColumn : listSlotColumns(column)) {
      int other = owners[slotColumn];
      if (other != REQUIRED && other != owner) {
        List<Conjunction> product = new ArrayList<>(groups.get(owner));
        for (Conjunction right : groups.get(other)) {
          product.add(right);
          groups.get(owner).forEach(left -> product.add(Goals.joinParts(left, right)));
        }
        groups.set(owner, product);
        groups.set(other, List.of());
        Arrays.setAll(owners, each -> owners[each] == other ? owner : owners[each]);
      }
    }
  }

  private int findOwner(int column) {
    int owner = REQUIRED;
    for (int slotColumn : listSlotColumns(column)) {
      owner = Math.max(owner, owners[slotColumn]);
    }
    return owner;
  }

  /** Returns null unless {@code part} or the required part outputs each argument. */
  private @Nullable Output convertSlots(int column, Conjunction part) {
    List<Output> arguments = new ArrayList<>();
    for (int slotColumn : listSlotColumns(column)) {
      Conjunction source = owners[slotColumn] == REQUIRED ? slotGoal.required() : part;
      Output argument = Outputs.findOutput(source.getOutputArray(), slotColumn);
      if (argument == null) {
        return null;
      }
      arguments.add(argument);
    }
    Conversion conversion = factored.getColumns().getConversion(column);
    return conversion == null ? null : conversion.applyTo(column, arguments::get);
  }

  private int[] listSlotColumns(int column) {
    Conversion conversion = factored.getColumns().getConversion(column);
    int[] slotColumns = new int[conversion == null ? 0 : conversion.getArity()];
    for (int index = 0; index < slotColumns.length; index++) {
      int cell = factored.getColumns().getCell(column, index);
      slotColumns[index] = firstColumns[ColumnMap.getFactorIndex(cell)] + ColumnMap.getSlot(cell);
    }
    return slotColumns;
  }
}
