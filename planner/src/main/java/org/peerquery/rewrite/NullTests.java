package org.peerquery.rewrite;

import java.util.List;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;

/**
 * Removes from an alternative each not-NULL test on a term that all its outputs need. A match that
 * fails such a test shows only NULL, as does no match. Mappings add these tests on some paths and
 * not on others, so goals that kept them would differ in every combination.
 */
final class NullTests {
  private final ConjunctionBuilder builder = new ConjunctionBuilder();
  private final VariableSet seenVariables = new VariableSet();

  /** The variables of joins and function calls, whose domains a {@code Goal} must state. */
  private final VariableSet constrainedVariables = new VariableSet();

  Conjunction removeRedundantTests(Conjunction alternative, Conjunction required) {
    seenVariables.clear();
    constrainedVariables.clear();
    for (Atom atom : required.getAtomArray()) {
      seenVariables.addAtom(atom);
    }
    for (Atom atom : alternative.getAtomArray()) {
      builder.addAtom(atom);
      Variables.visitAtom(atom, this::countOccurrence);
    }
    Output[] outputs = alternative.getOutputArray();
    for (Constraint constraint : alternative.getOtherConstraints()) {
      if (!(constraint instanceof Constraint.Member(Term term, Domain domain)
          && isRedundant(term, domain, outputs))) {
        builder.addConstraint(constraint);
        Terms.visitVariables(constraint, constrainedVariables);
      }
    }
    int[] variables = alternative.getBoundedVariables();
    for (int index = 0; index < variables.length; index++) {
      Domain domain = alternative.getDomains()[index];
      if (constrainedVariables.contains(variables[index])
          || !isRedundant(Variables.getVariable(variables[index]), domain, outputs)) {
        builder.addDomain(variables[index], domain);
      }
    }
    return builder.buildConjunction(outputs);
  }

  private void countOccurrence(int variable) {
    (seenVariables.contains(variable) ? constrainedVariables : seenVariables).add(variable);
  }

  private static boolean isRedundant(Term term, Domain domain, Output[] outputs) {
    boolean redundant = domain.containsAll(Domain.VALUES);
    for (int index = 0; redundant && index < outputs.length; index++) {
      redundant = needsValue(outputs[index], term);
    }
    return redundant;
  }

  private static boolean needsValue(Output output, Term term) {
    List<Constraint.Member> guards = output.guards();
    boolean needed = TermSimplifier.isDefinedBy(term, output.term());
    for (int index = 0; !needed && index < guards.size(); index++) {
      needed =
          !guards.get(index).domain().allowsKeys()
              && TermSimplifier.isDefinedBy(term, guards.get(index).term());
    }
    return needed;
  }
}
