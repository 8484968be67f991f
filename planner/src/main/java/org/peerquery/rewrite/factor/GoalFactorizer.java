package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.rewrite.containment.Premises;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.Workspace;

/** Converts goals into {@link FactoredGoal}s. */
public final class GoalFactorizer {
  private GoalFactorizer() {}

  /** Returns the columns of a minimal goal that have a value in each of its rows. */
  public static BitSet findStrictColumns(Goal goal) {
    BitSet columns = new BitSet();
    Premises premises = new Premises();
    premises.pushConjunction(goal.required());
    for (Output output : goal.required().getOutputArray()) {
      columns.set(
          output.column(),
          !(output.term() instanceof Term.Constant)
              && output.guards().isEmpty()
              && premises.impliesValue(output.term()));
    }
    return columns;
  }

  /** Factorizes a goal without an anchor column. */
  public static FactoredGoal factorizeRoot(
      Goal goal, BitSet strictColumns, FactorTable table, Workspace workspace) {
    int[] columns = IntStream.range(-1, goal.columnCount()).toArray();
    return factorizeGoal(Goals.selectColumns(goal, columns), strictColumns, table, workspace);
  }

  /**
   * Factorizes a goal whose column 0 is for an anchor, and chooses one if it has none. The result
   * and {@code strictColumns} count columns from the next one.
   */
  public static FactoredGoal factorizeGoal(
      Goal goal, BitSet strictColumns, FactorTable table, Workspace workspace) {
    ConversionLifter lifter = new ConversionLifter(goal, strictColumns, table.getConversions());
    BitSet strictSlots = lifter.getStrictSlots();
    Goal slotGoal = lifter.getSlotGoal();
    if (Anchors.findAnchor(slotGoal) == null) {
      slotGoal = AnchorChoice.markBestAnchor(slotGoal, table.getLayout());
    }
    List<Goal> components = FactorSplitter.splitGoal(slotGoal, strictSlots);
    Factor[] factors = new Factor[components.size()];
    int[] cellsBySlot = new int[slotGoal.columnCount() - 1];
    // The factors without slots, which the transfers of one rule mostly share, come last.
    List<Factor> filters = new ArrayList<>();
    int index = 0;
    for (Goal component : components) {
      int[] slotColumns = FactorOrder.orderColumns(component);
      int[] columns = new int[slotColumns.length + 1];
      BitSet strict = new BitSet(0);
      for (int slot = 0; slot < slotColumns.length; slot++) {
        columns[slot + 1] = slotColumns[slot];
        cellsBySlot[slotColumns[slot] - 1] = ColumnMap.packCell(index, slot);
        strict.set(slot, strictSlots.get(slotColumns[slot] - 1));
      }
      Goal ordered = FactorOrder.orderParts(Goals.selectColumns(component, columns));
      Factor factor = table.internFactor(workspace.canonicalizeGoal(ordered), strict);
      if (slotColumns.length == 0) {
        filters.add(factor);
      } else {
        factors[index++] = factor;
      }
    }
    for (Factor filter : filters) {
      factors[index++] = filter;
    }
    List<Conversion.Application> applications = lifter.getApplications();
    @Nullable Conversion[] conversions = new Conversion[applications.size()];
    int[] firstCells = new int[conversions.length];
    int argumentCount = 0;
    for (Conversion.Application application : applications) {
      argumentCount += application.arguments().length;
    }
    int[] cells = new int[argumentCount];
    for (int column = 0, cellCount = 0; column < conversions.length; column++) {
      conversions[column] = applications.get(column).conversion();
      firstCells[column] = cellCount;
      for (int slot : applications.get(column).arguments()) {
        cells[cellCount++] = cellsBySlot[slot];
      }
    }
    return new FactoredGoal(factors, new ColumnMap(conversions, firstCells, cells));
  }
}
