package org.peerquery.rewrite.factor;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.model.IndexedSet;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Guards;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.Variables;

/**
 * Takes the value functions out of a goal's outputs, which leaves a goal whose columns are {@link
 * Factor slots}. A column whose alternatives apply different functions keeps them. Used once.
 */
final class ConversionLifter {
  private final ConversionTable table;
  private final List<Conjunction> parts;

  /** The slots, each as its output or null in each of {@code parts}. */
  private final IndexedSet<List<@Nullable Output>> slots = new IndexedSet<>();

  private final List<Conversion.Application> applications = new ArrayList<>();
  private final BitSet strictSlots = new BitSet();
  private final Goal slotGoal;

  /** Column 0 of {@code goal} is for an anchor, and {@code strictColumns} counts from column 1. */
  ConversionLifter(Goal goal, BitSet strictColumns, ConversionTable table) {
    this.table = table;
    parts = Goals.listParts(goal);
    List<Constraint> constraints = new ArrayList<>(goal.required().constraints());
    for (int column = 1; column < goal.columnCount(); column++) {
      applications.add(liftColumn(column));
      Output output = Outputs.findOutput(goal.required().getOutputArray(), column);
      if (strictColumns.get(column - 1) && output != null) {
        for (int slot : applications.getLast().arguments()) {
          strictSlots.set(slot);
        }
        // The goal has no row where this column's conversion fails.
        constraints.removeIf(
            constraint ->
                constraint instanceof Constraint.Member member
                    && member.term() instanceof Term.Call
                    && Guards.impliesTest(output, member));
      }
    }
    // NullTests can have removed the test of a strict slot, which a LEFT JOIN would make optional.
    BitSet testedVariables = new BitSet();
    for (int slot = strictSlots.nextSetBit(0); slot >= 0; slot = strictSlots.nextSetBit(slot + 1)) {
      Output output = slots.getElement(slot).getFirst();
      int variable = output == null ? Output.COMPUTED : output.getCopiedVariable();
      if (variable != Output.COMPUTED
          && !testedVariables.get(variable)
          && Goals.findDomain(goal.required(), variable) == null) {
        testedVariables.set(variable);
        constraints.add(new Constraint.Member(Variables.getVariable(variable), Domain.VALUES));
      }
    }
    Conjunction required =
        new Conjunction(goal.required().atoms(), constraints, goal.required().outputs());
    int[] partIndex = {0};
    slotGoal =
        Goals.mapParts(
            Goals.replaceRequired(goal, required),
            goal.variableCount(),
            slots.size() + 1,
            part -> part.withOutputs(listSlotOutputs(partIndex[0]++)));
  }

  Goal getSlotGoal() {
    return slotGoal;
  }

  /** Returns the conversion of slots for each column from column 1. */
  List<Conversion.Application> getApplications() {
    return applications;
  }

  BitSet getStrictSlots() {
    return strictSlots;
  }

  private Conversion.Application liftColumn(int column) {
    List<@Nullable Output> outputs = new ArrayList<>();
    List<Conversion.Application> calls = new ArrayList<>();
    Set<Conversion> conversions = new HashSet<>();
    for (Conjunction part : parts) {
      Output output = Outputs.findOutput(part.getOutputArray(), column);
      outputs.add(output == null ? null : Outputs.moveOutput(output, 0));
      calls.add(table.internOutput(output));
      if (calls.getLast().conversion() != null) {
        conversions.add(calls.getLast().conversion());
      }
    }
    if (conversions.isEmpty()) {
      return calls.getFirst();
    }
    Conversion common = conversions.iterator().next();
    // An optional constant has no argument that could tell whether its alternative matched.
    if (conversions.size() > 1 || (common.getArity() == 0 && outputs.getFirst() == null)) {
      return new Conversion.Application(table.getIdentity(), new int[] {slots.addElement(outputs)});
    }
    int[] arguments = new int[common.getArity()];
    for (int index = 0; index < arguments.length; index++) {
      List<@Nullable Output> copies = new ArrayList<>();
      for (Conversion.Application call : calls) {
        copies.add(
            call.conversion() == null
                ? null
                : new Output(0, Variables.getVariable(call.arguments()[index])));
      }
      arguments[index] = slots.addElement(copies);
    }
    return new Conversion.Application(common, arguments);
  }

  private Output[] listSlotOutputs(int partIndex) {
    List<Output> outputs = new ArrayList<>();
    Output anchor =
        Outputs.findOutput(parts.get(partIndex).getOutputArray(), Anchors.ANCHOR_COLUMN);
    if (anchor != null) {
      outputs.add(anchor);
    }
    for (int slot = 0; slot < slots.size(); slot++) {
      Output output = slots.getElement(slot).get(partIndex);
      if (output != null) {
        outputs.add(Outputs.moveOutput(output, slot + 1));
      }
    }
    return outputs.toArray(ConjunctionBuilder.NO_OUTPUTS);
  }
}
