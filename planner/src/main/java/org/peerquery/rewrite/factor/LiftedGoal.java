package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Guards;
import org.peerquery.rewrite.term.Variables;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * A goal as conversions of a goal whose columns, the <i>slots</i>, are unconverted and unfiltered.
 * "The year of each postcard" thus reads the date and the kind of each letter.
 *
 * @param slotGoal minimal, with a value in each of {@code strictSlots}
 * @param columns for each column, its conversion of slots
 * @param conditions the conversions that have a value in each row, but that no column shows
 */
public record LiftedGoal(
    Goal slotGoal,
    BitSet strictSlots,
    List<Conversion.Application> columns,
    List<Conversion.Application> conditions) {

  /** Returns null if the minimal {@code goal} has no anchor. */
  public static @Nullable LiftedGoal liftGoal(
      Goal goal, BitSet strictColumns, int mainTable, FactorTable table, Workspace workspace) {
    int columnCount = goal.columnCount();
    Goal shifted = Goals.selectColumns(goal, IntStream.range(-1, columnCount).toArray());
    Atom anchor = Anchors.findAnchor(GoalRelaxer.markAnchor(shifted, mainTable, table.getLayout()));
    if (anchor == null) {
      return null;
    }
    Goal widened = outputConditions(shifted, strictColumns, anchor);
    BitSet strict = (BitSet) strictColumns.clone();
    strict.set(columnCount, widened.columnCount() - 1);
    ConversionLifter lifter = new ConversionLifter(widened, strict, table.getConversions());
    Goal slotGoal = lifter.getSlotGoal();
    List<Conversion.Application> applications = lifter.getApplications();
    return new LiftedGoal(
        workspace.minimizeGoal(
            Goals.selectColumns(slotGoal, IntStream.range(1, slotGoal.columnCount()).toArray())),
        lifter.getStrictSlots(),
        applications.subList(0, columnCount),
        applications.subList(columnCount, applications.size()));
  }

  /**
   * Moves each filter on {@code anchor}, and each test for a value, to a further column that is
   * NULL where it fails. A filter on another atom mostly selects a role, and stays with its join.
   */
  private static Goal outputConditions(Goal goal, BitSet strictColumns, Atom anchor) {
    Conjunction required = goal.required();
    BitSet boundVariables = new BitSet();
    BitSet joinVariables = new BitSet();
    for (Atom atom : required.getAtomArray()) {
      Variables.visitAtom(
          atom,
          variable ->
              (boundVariables.get(variable) ? joinVariables : boundVariables).set(variable));
    }
    BitSet anchorVariables = Variables.collectFromAtoms(List.of(anchor));
    List<Constraint> constraints = new ArrayList<>(required.constraints());
    List<Output> outputs = new ArrayList<>(required.outputs());
    List<Output> strictOutputs = new ArrayList<>(outputs);
    strictOutputs.removeIf(output -> !strictColumns.get(output.column() - 1));
    int columnCount = goal.columnCount();
    for (int index = 0; index < constraints.size(); index++) {
      if (!(constraints.get(index) instanceof Constraint.Member member)
          || member.domain().allowsKeys()) {
        continue;
      }
      BitSet variables = new BitSet();
      Terms.visitVariables(member, variables::set);
      boolean needsAnyValue = member.domain().containsAll(Domain.VALUES);
      if (variables.intersects(joinVariables)
          || !(needsAnyValue || variables.stream().allMatch(anchorVariables::get))) {
        continue;
      }
      if (strictOutputs.stream().noneMatch(output -> Guards.impliesTest(output, member))) {
        outputs.add(
            new Output(columnCount++, member.term(), needsAnyValue ? List.of() : List.of(member)));
        strictOutputs.add(outputs.getLast());
      }
      if (member.term() instanceof Term.Variable) {
        constraints.set(index, new Constraint.Member(member.term(), Domain.VALUES));
      }
    }
    return new Goal(
        goal.variableCount(),
        columnCount,
        new Conjunction(required.atoms(), constraints, outputs),
        goal.getGroupArrays());
  }

  /** Returns {@code applications} over the columns that {@code columnsBySlot} lists. */
  public static List<Conversion.Application> moveArguments(
      List<Conversion.Application> applications, List<Integer> columnsBySlot) {
    return applications.stream()
        .map(
            application ->
                new Conversion.Application(
                    application.conversion(),
                    Arrays.stream(application.arguments()).map(columnsBySlot::get).toArray()))
        .toList();
  }
}
