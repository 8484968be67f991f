package org.peerquery.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainPushdown;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.TemplateComposition;
import org.peerquery.logic.Term;
import org.peerquery.model.ValueFunction;

/**
 * A join through a function has no match unless a stored {@code column} has a value in {@code
 * domain}. For {@code a.mark = 'Jena ' || b.mark}, some mark must start with {@code 'Jena '}.
 * Records do not follow such a join, but a member's summary mostly shows that it is empty.
 */
record JoinPrecondition(int tableIndex, int column, Domain domain) {
  /** Returns null if no join of {@code part}, which is in a goal with {@code required}, has one. */
  static @Nullable JoinPrecondition findPrecondition(
      Conjunction part, Conjunction required, int variableCount) {
    @Nullable Domain[] domains = new Domain[variableCount];
    for (Constraint constraint : part.getOtherConstraints()) {
      if (constraint instanceof Constraint.Equal(Term left, Term right)) {
        DomainPushdown.pushDomain(left, findImage(right), domains);
        DomainPushdown.pushDomain(right, findImage(left), domains);
      }
    }
    for (Conjunction binder : List.of(part, required)) {
      for (Atom atom : binder.getAtomArray()) {
        for (int column = 0; column < atom.getWidth(); column++) {
          int variable = atom.getVariable(column);
          Domain domain = variable == Atom.UNUSED ? null : domains[variable];
          if (domain != null) {
            return new JoinPrecondition(atom.getTableIndex(), column, domain);
          }
        }
      }
    }
    return null;
  }

  /** Returns a domain that has all values of {@code term}. */
  private static Domain findImage(Term term) {
    String prefix =
        term instanceof Term.Call call && call.function() instanceof ValueFunction.FormatText format
            ? format.segments().getFirst()
            : "";
    while (TemplateComposition.canComposeAtEnd(prefix)) {
      prefix = prefix.substring(0, prefix.offsetByCodePoints(prefix.length(), -1));
    }
    return prefix.isEmpty()
        ? Domain.VALUES
        : Domain.ofIntervals(List.of(Prefixes.toInterval(prefix)));
  }
}
