package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;

/** Collects the parts of one conjunction at a time, in buffers that it reuses. */
public final class ConjunctionBuilder {
  public static final Output[] NO_OUTPUTS = new Output[0];

  private static final Atom[] NO_ATOMS = new Atom[0];
  private static final Constraint[] NO_CONSTRAINTS = new Constraint[0];

  private final ArrayList<Constraint> otherConstraints = new ArrayList<>();
  private Atom[] atoms = new Atom[8];
  private int[] variables = new int[8];
  private Domain[] domains = new Domain[8];
  private int atomCount;
  private int domainCount;

  /** Keeps atoms in order of their tables. */
  public void addAtom(Atom atom) {
    if (atomCount == atoms.length) {
      atoms = Arrays.copyOf(atoms, 2 * atomCount);
    }
    int index = atomCount++;
    for (; index > 0 && atoms[index - 1].getTableIndex() > atom.getTableIndex(); index--) {
      atoms[index] = atoms[index - 1];
    }
    atoms[index] = atom;
  }

  /** Keeps variables in order, with one domain each. */
  public void addDomain(int variable, Domain domain) {
    int index = domainCount;
    while (index > 0 && variables[index - 1] > variable) {
      index--;
    }
    if (index > 0 && variables[index - 1] == variable) {
      domains[index - 1] = domains[index - 1].intersectDomain(domain);
      return;
    }
    if (domainCount == domains.length) {
      variables = Arrays.copyOf(variables, 2 * domainCount);
      domains = Arrays.copyOf(domains, 2 * domainCount);
    }
    for (int moved = domainCount++; moved > index; moved--) {
      variables[moved] = variables[moved - 1];
      domains[moved] = domains[moved - 1];
    }
    variables[index] = variable;
    domains[index] = domain;
  }

  /** Adds a constraint on a function call, and keeps one domain for each term. */
  public void addConstraint(Constraint constraint) {
    for (int index = 0; index < otherConstraints.size(); index++) {
      if (constraint instanceof Constraint.Member member
          && otherConstraints.get(index) instanceof Constraint.Member other
          && member.term().equals(other.term())) {
        otherConstraints.set(
            index,
            new Constraint.Member(member.term(), other.domain().intersectDomain(member.domain())));
        return;
      }
    }
    if (!otherConstraints.contains(constraint)) {
      otherConstraints.add(constraint);
    }
  }

  /** Adds the atoms and constraints of {@code part}, with its variables renamed. */
  public void addBody(Conjunction part, IntUnaryOperator renaming) {
    for (Atom atom : part.getAtomArray()) {
      addAtom(Variables.renameAtom(atom, renaming));
    }
    for (int index = 0; index < part.getDomains().length; index++) {
      addDomain(renaming.applyAsInt(part.getBoundedVariables()[index]), part.getDomains()[index]);
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      addConstraint(Variables.renameConstraint(constraint, renaming));
    }
  }

  /** Adds a constraint of any kind. */
  public void addAnyConstraint(Constraint constraint) {
    if (constraint instanceof Constraint.Member(Term.Variable variable, Domain domain)) {
      addDomain(variable.index(), domain);
    } else {
      addConstraint(constraint);
    }
  }

  /** Returns what was added, and empties this builder. */
  public Conjunction buildConjunction(Output[] outputs) {
    Atom[] builtAtoms = atomCount == 0 ? NO_ATOMS : new Atom[atomCount];
    Domain[] builtDomains = new Domain[domainCount];
    System.arraycopy(atoms, 0, builtAtoms, 0, atomCount);
    System.arraycopy(domains, 0, builtDomains, 0, domainCount);
    Conjunction built =
        new Conjunction(
            builtAtoms,
            Arrays.copyOf(variables, domainCount),
            builtDomains,
            otherConstraints.isEmpty() ? NO_CONSTRAINTS : otherConstraints.toArray(NO_CONSTRAINTS),
            outputs);
    atomCount = 0;
    domainCount = 0;
    otherConstraints.clear();
    return built;
  }
}
