package org.peerquery.record;

import java.util.ArrayList;
import java.util.List;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;

/**
 * Lists the locators that select at least the anchor rows of another, and that other queries are
 * likely to have fetched. The records of the word {@code forster} in any role also serve the sender
 * {@code Forster, Georg}.
 */
final class WiderLocators {
  /** Bounds the lookups for a long text. */
  private static final int MAX_WORD_COUNT = 4;

  private final Locator original;
  private final List<Locator> locators = new ArrayList<>();

  private WiderLocators(Locator original) {
    this.original = original;
  }

  /** Each has one branch of {@code locator}, one of its terms, or one word of that term. */
  static List<Locator> listLocators(Locator locator) {
    WiderLocators wider = new WiderLocators(locator);
    int domainIndex = 0;
    for (Locator.Branch branch : locator.structure().branches()) {
      int termCount = branch.terms().size();
      wider.addBranch(branch, locator.domains().subList(domainIndex, domainIndex + termCount));
      domainIndex += termCount;
    }
    return wider.locators;
  }

  private void addBranch(Locator.Branch branch, List<Domain> domains) {
    addPaths(branch.path(), branch.terms(), domains);
    for (int index = 0; index < domains.size(); index++) {
      List<Term> terms = List.of(branch.terms().get(index));
      Domain domain = domains.get(index);
      if (domains.size() > 1) {
        addPaths(branch.path(), terms, List.of(domain));
      }
      List<WordPattern.Word> words = domain.listImpliedWords();
      for (WordPattern.Word word : words.subList(0, Math.min(words.size(), MAX_WORD_COUNT))) {
        Domain wordDomain = Domain.ofWord(word);
        if (!wordDomain.equals(domain)) {
          addPaths(branch.path(), terms, List.of(wordDomain));
        }
      }
    }
  }

  private void addPaths(JoinPath path, List<Term> terms, List<Domain> domains) {
    addLocator(path, terms, domains);
    if (!path.getUntestedPath().equals(path)) {
      addLocator(path.getUntestedPath(), terms, domains);
    }
  }

  private void addLocator(JoinPath path, List<Term> terms, List<Domain> domains) {
    Locator locator =
        new Locator(
            new Locator.Structure(
                original.structure().anchor(), List.of(new Locator.Branch(path, terms))),
            domains);
    if (!locator.equals(original)) {
      locators.add(locator);
    }
  }
}
