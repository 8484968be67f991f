package org.peerquery.rewrite.containment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.rewrite.term.TermSimplifier;

/** A stack of atoms and constraints that are known to hold: the target of a homomorphism. */
public final class Premises {
  /** Variables from here on stand for unused positions, each of which differs from all else. */
  private static final int FIRST_UNUSED_VARIABLE = 1 << 30;

  private final ArrayList<Constraint> callConstraints = new ArrayList<>();
  private @Nullable Atom[] atoms = new Atom[64];
  private @Nullable Domain[] domains = new Domain[256];
  private @Nullable Domain[] previousDomains = new Domain[64];
  private int atomCount;
  private int previousDomainCount;

  static int getUnusedVariable(int atomIndex, int column) {
    return FIRST_UNUSED_VARIABLE + (atomIndex << 16) + column;
  }

  int getAtomCount() {
    return atomCount;
  }

  /** Returns null for a hidden atom. */
  @Nullable Atom getAtom(int index) {
    return atoms[index];
  }

  void setAtom(int index, @Nullable Atom atom) {
    atoms[index] = atom;
  }

  @Nullable Domain getDomain(int variable) {
    return variable < domains.length ? domains[variable] : null;
  }

  public void pushConjunction(Conjunction part) {
    Atom[] added = part.getAtomArray();
    int[] variables = part.getBoundedVariables();
    if (atomCount + added.length > atoms.length) {
      atoms = Arrays.<@Nullable Atom>copyOf(atoms, 2 * (atomCount + added.length));
    }
    if (previousDomainCount + variables.length > previousDomains.length) {
      previousDomains =
          Arrays.<@Nullable Domain>copyOf(
              previousDomains, 2 * (previousDomainCount + variables.length));
    }
    for (Atom atom : added) {
      atoms[atomCount++] = atom;
    }
    for (int index = 0; index < variables.length; index++) {
      if (variables[index] >= domains.length) {
        domains = Arrays.<@Nullable Domain>copyOf(domains, 2 * variables[index]);
      }
      Domain previous = domains[variables[index]];
      previousDomains[previousDomainCount++] = previous;
      domains[variables[index]] =
          previous == null
              ? part.getDomains()[index]
              : previous.intersectDomain(part.getDomains()[index]);
    }
    for (Constraint constraint : part.getOtherConstraints()) {
      callConstraints.add(constraint);
    }
  }

  /** Removes {@code part}, which must be the last one pushed. */
  void popConjunction(Conjunction part) {
    atomCount -= part.getAtomArray().length;
    int[] variables = part.getBoundedVariables();
    for (int index = variables.length - 1; index >= 0; index--) {
      domains[variables[index]] = previousDomains[--previousDomainCount];
    }
    for (int count = part.getOtherConstraints().length; count > 0; count--) {
      callConstraints.removeLast();
    }
  }

  boolean impliesDomain(int variable, Domain domain) {
    Domain known = getDomain(variable);
    return known != null && domain.containsAll(known);
  }

  /** Tests implication syntactically. A true result is certain, and a false one is conservative. */
  boolean impliesConstraint(Constraint constraint) {
    return switch (constraint) {
      case Constraint.Member(Term.Variable variable, Domain domain) ->
          impliesDomain(variable.index(), domain);
      case Constraint.Member member -> impliesTest(callConstraints, member);
      case Constraint.Equal equal ->
          equal.left().equals(equal.right())
              ? impliesValue(equal.left())
              : callConstraints.contains(equal)
                  || callConstraints.contains(
                      new Constraint.Equal(/* left= */ equal.right(), /* right= */ equal.left()));
    };
  }

  public boolean impliesValue(Term term) {
    List<Constraint.Member> members = new ArrayList<>();
    return TermSimplifier.simplifyMember(term, Domain.VALUES, members)
        && members.stream().allMatch(this::impliesConstraint);
  }

  /** Returns whether {@code test} restricts a call, and one of {@code premises} implies that. */
  static boolean impliesTest(List<Constraint> premises, Constraint test) {
    if (!(test instanceof Constraint.Member(Term term, Domain domain))) {
      return false;
    }
    boolean needsAnyValue = domain.containsAll(Domain.VALUES);
    for (Constraint premise : premises) {
      if (premise instanceof Constraint.Member known
          && (needsAnyValue
              ? TermSimplifier.isDefinedBy(term, known.term())
              : term.equals(known.term()) && domain.containsAll(known.domain()))) {
        return true;
      }
    }
    return false;
  }
}
