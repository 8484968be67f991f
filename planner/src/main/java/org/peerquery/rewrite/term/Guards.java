package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Output;
import org.peerquery.logic.Term;

/** Simplifies the guards of an {@link Output}. */
public final class Guards {
  private Guards() {}

  /**
   * Returns the output with one guard for each term and without implied guards, or null if it never
   * shows a value. {@code knownDomains} gives the domain that a variable has anyway, or null.
   */
  public static @Nullable Output reduceGuards(
      int column,
      Term term,
      List<Constraint.Member> guards,
      IntFunction<@Nullable Domain> knownDomains) {
    Map<Term, Domain> domains = new LinkedHashMap<>();
    for (Constraint.Member guard : guards) {
      domains.merge(guard.term(), guard.domain(), Domain::intersectDomain);
    }
    List<Constraint.Member> kept = new ArrayList<>();
    for (Map.Entry<Term, Domain> entry : domains.entrySet()) {
      Domain domain = entry.getValue();
      Domain known =
          entry.getKey() instanceof Term.Variable variable
              ? knownDomains.apply(variable.index())
              : null;
      if ((known == null ? domain : known.intersectDomain(domain)).isEmpty()) {
        return null;
      }
      if (known == null || !domain.containsAll(known)) {
        kept.add(new Constraint.Member(entry.getKey(), domain));
      }
    }
    for (int index = kept.size() - 1; index >= 0; index--) {
      if (impliesTest(new Output(column, term, Lists.copyWithout(kept, index)), kept.get(index))) {
        kept.remove(index);
      }
    }
    return new Output(column, term, kept);
  }

  /** Returns whether {@code output} is NULL wherever {@code test} fails. */
  public static boolean impliesTest(Output output, Constraint.Member test) {
    List<Constraint.Member> premises = new ArrayList<>(output.guards());
    if (!TermSimplifier.simplifyMember(output.term(), Domain.VALUES, premises)) {
      return true;
    }
    boolean needsAnyValue = test.domain().containsAll(Domain.VALUES);
    for (Constraint.Member premise : premises) {
      if (premise.term().equals(test.term())
          ? test.domain().containsAll(premise.domain())
          : needsAnyValue && TermSimplifier.isDefinedBy(test.term(), premise.term())) {
        return true;
      }
    }
    return needsAnyValue && TermSimplifier.isDefinedBy(test.term(), output.term());
  }
}
