package org.peerquery.rewrite.containment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Goal;
import org.peerquery.logic.Output;
import org.peerquery.logic.Terms;
import org.peerquery.rewrite.term.ConjunctionBuilder;
import org.peerquery.rewrite.term.Outputs;
import org.peerquery.rewrite.term.VariableSet;
import org.peerquery.rewrite.term.Variables;
import org.peerquery.rewrite.term.WorkMeter;

/**
 * Reduces a goal to its core: it removes each atom that a homomorphism folds onto the others, each
 * implied constraint and each subsumed alternative. The not-NULL constraint of a removed join
 * stays. Primary keys play no part, because they do not hold for derived rows.
 */
public final class Minimizer {
  /** The most work on one group of alternatives, which past it stays as it is. */
  private static final int GROUP_WORK_LIMIT = 200_000;

  private final WorkMeter meter;
  private final Premises premises = new Premises();
  private final ConjunctionBuilder builder = new ConjunctionBuilder();
  private final CanonicalForm canonicalForm = new CanonicalForm();

  private final VariableSet remainingVariables = new VariableSet();
  private final IntConsumer pinning = this::pinVariable;
  private final Homomorphism homomorphism;
  private final OutputCover cover;

  public Minimizer(WorkMeter meter) {
    this.meter = meter;
    homomorphism = new Homomorphism(premises, meter);
    cover = new OutputCover(homomorphism, premises);
  }

  /** Returns an equivalent minimal goal in {@link CanonicalForm}. */
  public Goal minimizeGoal(Goal goal) {
    Conjunction required = goal.required();
    ArrayList<Conjunction[]> groups = new ArrayList<>(goal.getGroupArrays().length);
    homomorphism.resetImages(goal.variableCount());
    premises.pushConjunction(required);
    for (Atom atom : required.getAtomArray()) {
      Variables.visitAtom(atom, pinning);
    }
    Output[] outputs = required.getOutputArray();
    for (Conjunction[] group : goal.getGroupArrays()) {
      Conjunction[] kept = minimizeGroup(group, required);
      if (kept.length == 1
          && kept[0].getAtomArray().length
                  + kept[0].getDomains().length
                  + kept[0].getOtherConstraints().length
              == 0) {
        outputs = Outputs.concatenateOutputs(outputs, kept[0].getOutputArray());
      } else {
        groups.add(kept);
      }
    }
    premises.popConjunction(required);

    homomorphism.undoMappings(0);
    for (Conjunction[] group : groups) {
      for (Conjunction alternative : group) {
        Variables.visitConjunction(alternative, pinning);
      }
    }
    return canonicalForm.canonicalizeGoal(
        new Goal(
            goal.variableCount(),
            goal.columnCount(),
            minimizeConjunction(required.withOutputs(outputs)),
            groups.toArray(new Conjunction[groups.size()][])));
  }

  private Conjunction[] minimizeGroup(Conjunction[] group, Conjunction required) {
    List<Conjunction> kept = new ArrayList<>(group.length);
    long workLimit = meter.getSpentWork() + GROUP_WORK_LIMIT;
    for (Conjunction candidate : group) {
      if (meter.getSpentWork() > workLimit) {
        return group;
      }
      // A large group has many redundant alternatives, which need not be minimized.
      if (!isSubsumed(candidate, kept)) {
        addAlternative(minimizeConjunction(candidate), kept);
      }
    }
    List<Conjunction> relaxed = new ArrayList<>(kept.size());
    for (Conjunction alternative : kept) {
      Conjunction wider =
          NullTests.removeTests(
              alternative,
              List.of(required),
              rest -> rest.getOutputArray().length == 0 || isSubsumed(rest, kept));
      if (!isSubsumed(wider, relaxed)) {
        addAlternative(wider, relaxed);
      }
    }
    return relaxed.toArray(new Conjunction[relaxed.size()]);
  }

  private boolean isSubsumed(Conjunction alternative, List<Conjunction> others) {
    for (Conjunction candidate : others) {
      if (subsumesAlternative(/* alternative= */ candidate, /* other= */ alternative)) {
        return true;
      }
    }
    return false;
  }

  private void addAlternative(Conjunction alternative, List<Conjunction> kept) {
    kept.removeIf(other -> subsumesAlternative(alternative, other));
    kept.add(alternative);
  }

  private boolean subsumesAlternative(Conjunction alternative, Conjunction other) {
    homomorphism.resetWorkLimit();
    premises.pushConjunction(other);
    boolean subsumes = cover.findCoveringExtension(alternative, other.getOutputArray());
    premises.popConjunction(other);
    return subsumes;
  }

  /** Minimizes {@code part} given the current premises, without moving a pinned variable. */
  private Conjunction minimizeConjunction(Conjunction part) {
    int mark = homomorphism.getMark();
    for (Output output : part.getOutputArray()) {
      Terms.visitVariables(output, pinning);
    }
    int firstIndex = premises.getAtomCount();
    premises.pushConjunction(part);
    boolean foldable = homomorphism.requireDomains(part);
    homomorphism.resetWorkLimit();
    Atom[] atoms = part.getAtomArray();
    Conjunction remaining = part;
    for (int index = atoms.length - 1; index >= 0 && foldable; index--) {
      premises.setAtom(firstIndex + index, null);
      if (!hasSameTable(atoms[index])
          || !homomorphism.findRetraction(remaining, listAtoms(atoms[index], firstIndex))) {
        premises.setAtom(firstIndex + index, atoms[index]);
      } else if (remaining.getOtherConstraints().length > 0) {
        remaining = removeStaleConstraints(remaining);
      }
    }
    homomorphism.releaseDomains(part);
    homomorphism.undoMappings(mark);

    collectRemainingVariables();
    for (int index = firstIndex; index < premises.getAtomCount(); index++) {
      Atom atom = premises.getAtom(index);
      if (atom != null) {
        builder.addAtom(atom);
      }
    }
    premises.popConjunction(part);
    return buildRemainder(remaining);
  }

  private boolean hasSameTable(Atom atom) {
    for (int index = 0; index < premises.getAtomCount(); index++) {
      Atom other = premises.getAtom(index);
      if (other != null && other.getTableIndex() == atom.getTableIndex()) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code first}, then the premises from {@code firstIndex} on that are not hidden. */
  private Atom[] listAtoms(Atom first, int firstIndex) {
    int count = 1;
    for (int index = firstIndex; index < premises.getAtomCount(); index++) {
      count += premises.getAtom(index) == null ? 0 : 1;
    }
    Atom[] atoms = new Atom[count];
    atoms[0] = first;
    for (int index = premises.getAtomCount() - 1; count > 1; index--) {
      Atom atom = premises.getAtom(index);
      if (atom != null) {
        atoms[--count] = atom;
      }
    }
    return atoms;
  }

  private void collectRemainingVariables() {
    remainingVariables.clear();
    for (int index = 0; index < premises.getAtomCount(); index++) {
      Atom atom = premises.getAtom(index);
      if (atom != null) {
        remainingVariables.addAtom(atom);
      }
    }
  }

  /** Removes the constraints on function calls that read a variable of no remaining atom. */
  private Conjunction removeStaleConstraints(Conjunction part) {
    collectRemainingVariables();
    Constraint[] constraints =
        Arrays.stream(part.getOtherConstraints())
            .filter(
                constraint -> {
                  BitSet variables = new BitSet();
                  Terms.visitVariables(constraint, variables::set);
                  return variables.stream().allMatch(remainingVariables::contains);
                })
            .toArray(Constraint[]::new);
    return new Conjunction(
        part.getAtomArray(),
        part.getBoundedVariables(),
        part.getDomains(),
        constraints,
        part.getOutputArray());
  }

  private Conjunction buildRemainder(Conjunction part) {
    int[] variables = part.getBoundedVariables();
    for (int index = 0; index < variables.length; index++) {
      if (remainingVariables.contains(variables[index])
          && !premises.impliesDomain(variables[index], part.getDomains()[index])) {
        builder.addDomain(variables[index], part.getDomains()[index]);
      }
    }
    List<Constraint> constraints = new ArrayList<>(Arrays.asList(part.getOtherConstraints()));
    for (int index = constraints.size() - 1; index >= 0; index--) {
      Constraint constraint = constraints.remove(index);
      if (!premises.impliesConstraint(constraint)
          && !Premises.impliesTest(constraints, constraint)) {
        constraints.add(index, constraint);
      }
    }
    constraints.forEach(builder::addConstraint);
    return builder.buildConjunction(part.getOutputArray());
  }

  private void pinVariable(int variable) {
    homomorphism.mapVariable(variable, variable);
  }
}
