package org.peerquery.logic;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What follows for the variables of a term whose value lies in a domain.
 *
 * @param byVariable a domain that each variable lies in, or null; never modified
 * @param words the words that one of several variables has, or null
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Preimages(@Nullable Domain[] byVariable, @Nullable WordDisjunction words) {
  public static final Preimages NONE = new Preimages(new Domain[0], null);

  public static Preimages invertTerm(Term term, int variableCount, Domain domain) {
    @Nullable Domain[] byVariable = new Domain[variableCount];
    DomainPushdown.pushDomain(term, domain, byVariable);
    return new Preimages(byVariable, WordDisjunction.findDisjunction(term, domain));
  }

  /**
   * Returns whether the term has no such value, given the domains that a variable cannot lie in.
   */
  public boolean isExcludedBy(BiPredicate<Integer, Domain> excludesDomain) {
    for (int variable = 0; variable < byVariable.length; variable++) {
      Domain domain = byVariable[variable];
      if (domain != null && excludesDomain.test(variable, domain)) {
        return true;
      }
    }
    return words != null && words.excludesColumns(words.variables(), excludesDomain);
  }
}
