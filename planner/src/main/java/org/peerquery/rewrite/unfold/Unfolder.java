package org.peerquery.rewrite.unfold;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.model.Layout;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.term.Lists;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.VariableSet;
import org.peerquery.rewrite.term.Variables;
import org.peerquery.rewrite.term.WorkMeter;

/**
 * Rewrites a goal over a mapping's target into goals over its source, with one rule for each atom.
 *
 * <p>The required part unfolds first. A {@code LEFT JOIN} that it joins or filters on becomes an
 * inner join. What remains optional is the goal's groups and the outputs that read another {@code
 * LEFT JOIN}. Those that share an optional table form one new group, whose alternatives are the
 * combinations of their choices. Independent optional fields therefore add to a goal's size and do
 * not multiply the number of goals.
 *
 * <p>The results are neither minimal nor numbered densely; {@code Minimizer} does both.
 */
public final class Unfolder {
  /** The most rule choices and alternatives that one unfolding may try. */
  private static final int WORK_LIMIT = 100_000;

  /** The most required parts in a goal before it is minimized, which takes quadratic time. */
  private static final int MAX_PART_COUNT = 2_000;

  /** The same with its alternatives, which are minimized one by one and are mostly redundant. */
  private static final int MAX_TOTAL_PART_COUNT = 30_000;

  /** The most combinations of alternatives in groups that become one group without a split. */
  private static final int MAX_COMBINATION_COUNT = 4;

  private static final int MAX_RESULT_COUNT = 1024;

  /** The rewritten goals. Unless {@code complete}, a work limit cut the enumeration short. */
  public record Unfolding(List<Goal> goals, boolean complete) {}

  /** Outputs and groups that share optional tables, as {@link Substitution} numbers them. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record OptionalPart(Output[] outputs, Conjunction[][] groups, long tables) {}

  private final WorkMeter meter;
  private final Unifier unifier = new Unifier();
  private final Substitution substitution = new Substitution(unifier);
  private final ConjunctionBuilder builder = new ConjunctionBuilder();
  private final VariableSet readVariables = new VariableSet();

  Unfolder(WorkMeter meter) {
    this.meter = meter;
  }

  Unfolding unfoldGoal(Goal goal, RuleSet rules) {
    substitution.reserveVariables(goal.variableCount());
    unifier.setIgnoresFilters(rules.ignoresFilters());
    PrefixPruner pruner = PrefixPruner.createPruner(goal, rules, meter);
    Enumeration enumeration = new Enumeration(rules, goal.columnCount(), pruner);
    enumeration.unfoldAtoms(
        pruner == null ? rules.moveCodeAtomsLast(goal.required()) : pruner.getOrderedPart(),
        0,
        () -> {
          readVariables.clear();
          enumeration.buildGoal(goal.required().getOutputArray(), goal.getGroupArrays());
        });
    return new Unfolding(enumeration.results, enumeration.complete);
  }

  private static Conjunction[][] concatenateGroups(Conjunction[][] left, Conjunction[][] right) {
    Conjunction[][] result = Arrays.copyOf(left, left.length + right.length);
    System.arraycopy(right, 0, result, left.length, right.length);
    return result;
  }

  private static void addPart(List<OptionalPart> parts, OptionalPart part) {
    OptionalPart merged = part;
    for (int index = parts.size() - 1; index >= 0; index--) {
      if ((parts.get(index).tables() & merged.tables()) != 0) {
        OptionalPart other = parts.remove(index);
        merged =
            new OptionalPart(
                Outputs.concatenateOutputs(other.outputs(), merged.outputs()),
                concatenateGroups(other.groups(), merged.groups()),
                other.tables() | merged.tables());
      }
    }
    parts.add(merged);
  }

  /** The backtracking search of one unfolding. */
  private final class Enumeration {
    private final RuleSet rules;
    private final int columnCount;
    private final @Nullable PrefixPruner pruner;
    private final long workLimit = meter.getSpentWork() + WORK_LIMIT;
    private final List<Goal> results = new ArrayList<>(2);
    private boolean complete = true;
    private int peakVariableCount;

    Enumeration(RuleSet rules, int columnCount, @Nullable PrefixPruner pruner) {
      this.pruner = pruner;
      this.rules = rules;
      this.columnCount = columnCount;
    }

    private boolean spendWork() {
      complete &= meter.spendWork() <= workLimit && results.size() < MAX_RESULT_COUNT;
      return complete;
    }

    /** Runs {@code continuation} for each way to unfold {@code part}, and undoes all changes. */
    void unfoldAtoms(Conjunction part, int atomIndex, Runnable continuation) {
      int mark = unifier.getMark();
      if (atomIndex == part.getAtomArray().length) {
        Layout storedLayout = rules.storedLayout();
        if (substitution.addConstraints(part, storedLayout == null)
            && (storedLayout == null || unifier.mergeUniqueRows(storedLayout))) {
          continuation.run();
        }
        unifier.undoChanges(mark);
        return;
      }
      Atom atom = part.getAtomArray()[atomIndex];
      if (atom.isStoredOnly() && rules.storedLayout() == null) {
        return;
      }
      Runnable next =
          () -> {
            if (substitution.addAtomDomains(atom, part) && acceptsPrefix(part, atomIndex)) {
              unfoldAtoms(part, atomIndex + 1, continuation);
            }
          };
      tryRules(rules.findRules(atom), atom, part, next);
      CodeTable codeTable = rules.codeTables().get(atom.getTableIndex());
      int lookupColumn = codeTable == null ? -1 : substitution.findLookupColumn(atom, codeTable);
      if (codeTable != null && lookupColumn < 0) {
        tryRules(codeTable.getRowRules(), atom, part, next);
      } else if (codeTable != null) {
        int bindingMark = substitution.getMark();
        if (spendWork() && substitution.bindCodeRow(atom, codeTable, lookupColumn)) {
          next.run();
        }
        unifier.undoChanges(mark);
        substitution.undoBindings(bindingMark);
      }
    }

    private void tryRules(CompiledRule[] candidates, Atom atom, Conjunction part, Runnable next) {
      int mark = unifier.getMark();
      for (CompiledRule rule : candidates) {
        if ((rules.ignoresFilters() || !rule.contradictsAtom(atom, part)) && spendWork()) {
          RuleInstance instance = new RuleInstance(rule, unifier);
          peakVariableCount = Math.max(peakVariableCount, unifier.getVariableCount());
          if (instance.addBody()) {
            bindAtom(atom, instance, next);
          }
          unifier.undoChanges(mark);
        }
      }
    }

    private void bindAtom(Atom atom, RuleInstance instance, Runnable next) {
      int mark = unifier.getMark();
      CompiledRule.Head undecided = substitution.findUndecidedChoice(atom, instance);
      if (undecided != null) {
        for (CompiledRule.Head key : Objects.requireNonNull(undecided.choice()).alternatives()) {
          instance.chooseKey(undecided, key.keyLabel());
          bindAtom(atom, instance, next);
          unifier.undoChanges(mark);
        }
        return;
      }
      int bindingMark = substitution.getMark();
      if (substitution.bindAtom(atom, instance)) {
        next.run();
      }
      unifier.undoChanges(mark);
      substitution.undoBindings(bindingMark);
    }

    @SuppressWarnings("ReferenceEquality") // Only the required part is pruned.
    private boolean acceptsPrefix(Conjunction part, int atomIndex) {
      return pruner == null
          || part != pruner.getOrderedPart()
          || pruner.addPrefix(atomIndex, unifier, substitution);
    }

    /** Emits the goal whose required part is the unifier's current state. */
    void buildGoal(Output[] outputs, Conjunction[][] groups) {
      Output[] requiredOutputs = outputs;
      ArrayList<OptionalPart> parts = new ArrayList<>(4);
      for (int index = outputs.length - 1; index >= 0; index--) {
        long tables = substitution.findOptionalTables(outputs[index]);
        if (tables != 0) {
          requiredOutputs = Outputs.copyWithout(requiredOutputs, index);
          addPart(parts, new OptionalPart(new Output[] {outputs[index]}, Goals.NO_GROUPS, tables));
        }
      }
      for (Conjunction[] group : groups) {
        addPart(
            parts,
            new OptionalPart(
                ConjunctionBuilder.NO_OUTPUTS,
                new Conjunction[][] {group},
                substitution.findOptionalTables(group)));
      }

      for (OptionalPart part : parts) {
        int variable = findSplitVariable(part);
        if (variable != Variables.NONE) {
          substitution.splitOnVariable(variable, () -> buildGoal(outputs, groups));
          return;
        }
      }
      int mark = unifier.getMark();
      int outerPeak = peakVariableCount;
      peakVariableCount = unifier.getVariableCount();
      BodySnapshot snapshot = new BodySnapshot(unifier, builder, readVariables);
      int outerRequiredCount = unifier.swapRequiredAtomCount(unifier.getAtomCount());
      Conjunction[][] unfoldedGroups = new Conjunction[parts.size()][];
      int groupCount = 0;
      for (int index = 0; index < parts.size(); index++) {
        GroupBuilder group = new GroupBuilder(snapshot, requiredOutputs, parts, index);
        group.chooseAlternatives(0, parts.get(index).outputs());
        if (!group.alternatives.isEmpty()) {
          unfoldedGroups[groupCount++] =
              group.alternatives.toArray(new Conjunction[group.alternatives.size()]);
        }
        // Groups can match together, so the next one must not reuse this one's variables.
        unifier.allocateVariables(peakVariableCount - unifier.getVariableCount());
      }
      Conjunction required = snapshot.buildRequired(substitution.resolveOutputs(requiredOutputs));
      Goal goal =
          new Goal(
              peakVariableCount,
              columnCount,
              required,
              groupCount == parts.size()
                  ? unfoldedGroups
                  : Arrays.copyOf(unfoldedGroups, groupCount));
      Goal withoutGroups = new Goal(peakVariableCount, columnCount, required, Goals.NO_GROUPS);
      if (Goals.countParts(withoutGroups) > MAX_PART_COUNT) {
        complete = false;
      } else if (Goals.countParts(goal) > MAX_TOTAL_PART_COUNT) {
        complete = false;
        results.add(withoutGroups);
      } else {
        results.add(goal);
      }
      unifier.swapRequiredAtomCount(outerRequiredCount);
      unifier.undoChanges(mark);
      peakVariableCount = Math.max(outerPeak, unifier.getVariableCount());
    }

    /**
     * Groups that all join through one optional table would multiply. If there are many, it is
     * cheaper to have one goal in which that table matched and one in which it did not.
     */
    private int findSplitVariable(OptionalPart part) {
      double combinationCount = 1;
      for (Conjunction[] group : part.groups()) {
        combinationCount *= 1 + group.length;
      }
      return combinationCount > MAX_COMBINATION_COUNT && spendWork()
          ? substitution.findSharedOptionalVariable(part.groups())
          : Variables.NONE;
    }

    /** Enumerates the alternatives of the group that one optional part becomes. */
    private final class GroupBuilder {
      private final BodySnapshot snapshot;
      private final Output[] requiredOutputs;
      private final List<OptionalPart> parts;
      private final int partIndex;
      private final ArrayList<Conjunction> alternatives = new ArrayList<>(2);

      GroupBuilder(
          BodySnapshot snapshot,
          Output[] requiredOutputs,
          List<OptionalPart> parts,
          int partIndex) {
        this.snapshot = snapshot;
        this.requiredOutputs = requiredOutputs;
        this.parts = parts;
        this.partIndex = partIndex;
      }

      /** Takes none or one alternative from each of the part's groups. */
      void chooseAlternatives(int groupIndex, Output[] outputs) {
        Conjunction[][] groups = parts.get(partIndex).groups();
        if (!complete) {
          return;
        }
        if (groupIndex == groups.length) {
          chooseTables(outputs, 0, ConjunctionBuilder.NO_OUTPUTS);
          return;
        }
        chooseAlternatives(groupIndex + 1, outputs);
        for (Conjunction alternative : groups[groupIndex]) {
          Output[] extended = Outputs.concatenateOutputs(outputs, alternative.getOutputArray());
          unfoldAtoms(
              rules.moveCodeAtomsLast(alternative),
              0,
              () -> chooseAlternatives(groupIndex + 1, extended));
        }
      }

      /** Joins or omits the optional tables of each output from {@code outputIndex} on. */
      private void chooseTables(Output[] outputs, int outputIndex, Output[] omitted) {
        if (outputs.length == 0 || !spendWork()) {
          return;
        }
        for (Output output : omitted) {
          if (substitution.findOptionalTables(output) == 0) {
            // The choice that joined this output's tables gives the same alternative.
            return;
          }
        }
        int index = outputIndex;
        while (index < outputs.length && substitution.findOptionalTables(outputs[index]) == 0) {
          index++;
        }
        if (index == outputs.length) {
          addAlternative(outputs);
          return;
        }
        chooseTables(
            Outputs.copyWithout(outputs, index),
            index,
            Outputs.appendOutput(omitted, outputs[index]));
        int mark = unifier.getMark();
        if (substitution.addTables(outputs[index])) {
          chooseTables(outputs, index + 1, omitted);
        }
        unifier.undoChanges(mark);
      }

      private void addAlternative(Output[] outputs) {
        Output[] resolved = substitution.resolveOutputs(outputs);
        if (resolved.length == 0) {
          return;
        }
        Conjunction alternative = snapshot.buildAlternative(resolved);
        if (alternative != null) {
          alternatives.add(alternative);
          return;
        }
        Output[] promotedOutputs = Outputs.concatenateOutputs(requiredOutputs, outputs);
        Conjunction[][] otherGroups = Goals.NO_GROUPS;
        for (OptionalPart other : Lists.copyWithout(parts, partIndex)) {
          promotedOutputs = Outputs.concatenateOutputs(promotedOutputs, other.outputs());
          otherGroups = concatenateGroups(otherGroups, other.groups());
        }
        buildGoal(promotedOutputs, otherGroups);
      }
    }
  }
}
