package org.peerquery.record;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;

/**
 * A condition on stored cells that selects a superset of the anchor rows with which a goal passes
 * the filters of a request. It names no asker, result column or mapping.
 *
 * @param domains one for each term of the branches, in their order
 */
record Locator(Structure structure, List<Domain> domains) {
  /** Returns a filter on the value of each term, which is that column of a fetch's result. */
  List<Selection.Filter> listFilters() {
    List<Selection.Filter> filters = new ArrayList<>(domains.size());
    for (Domain domain : domains) {
      filters.add(new Selection.Filter(filters.size(), domain));
    }
    return filters;
  }

  /** A locator without its values. Each branch needs one row that passes all its terms. */
  record Structure(JoinPath anchor, List<Branch> branches, int hash) {
    Structure(JoinPath anchor, List<Branch> branches) {
      this(anchor, branches, 31 * anchor.hashCode() + branches.hashCode());
    }

    int countTerms() {
      return branches.stream().mapToInt(branch -> branch.terms().size()).sum();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Structure structure
          && anchor.equals(structure.anchor)
          && branches.equals(structure.branches);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** Variable i of each of {@code terms} is column i of the row that {@code path} leads to. */
  record Branch(JoinPath path, List<Term> terms) {}
}
