package org.peerquery.rewrite;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Atom;
import org.peerquery.logic.Conjunction;
import org.peerquery.model.Table;
import org.peerquery.rewrite.factor.Factor;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.graph.AnchorRule;
import org.peerquery.rewrite.graph.CompiledGraph;
import org.peerquery.rewrite.graph.Transition;
import org.peerquery.rewrite.term.Goals;
import org.peerquery.rewrite.unfold.CompiledRule;
import org.peerquery.rewrite.unfold.Workspace;

/**
 * A mapping through which a search passed no goal on to the peers behind its source.
 *
 * @param goal the most general goal at the mapping's target
 * @param reachesStoredRows whether its {@code ONLY} rules passed a goal to the source
 */
record Stop(CompiledGraph.Edge edge, FactoredGoal goal, boolean reachesStoredRows) {

  /** Returns the cause as an exclusion without peers. */
  Exclusion explainStop(Workspace workspace) {
    if (reachesStoredRows) {
      return createExclusion(
          Exclusion.Reason.FILTERED,
          "reads ONLY its source's stored rows in the rules that the query needs");
    }
    Transition transition = Objects.requireNonNull(edge.transition());
    List<Factor> factors = List.of(goal.getFactors());
    for (AnchorRule rule : transition.getAnchorRules(goal.getAnchorTable())) {
      if (factors.stream().allMatch(factor -> rule.matchesWithoutFilters(factor, workspace))
          && factors.stream()
              .anyMatch(factor -> rule.transferFactor(factor, workspace).goals().length == 0)) {
        return createExclusion(
            Exclusion.Reason.FILTERED,
            "has a filter or a literal that admits no row that the query needs"
                + (rule.getLine() == 0 ? "" : ", in or beside the rule on line " + rule.getLine()));
      }
    }
    for (Factor factor : factors) {
      String missing = findUnfilledPart(factor.getGoal().required(), transition);
      if (missing != null) {
        return createExclusion(Exclusion.Reason.UNMAPPED, "does not fill " + missing);
      }
    }
    return createExclusion(
        Exclusion.Reason.UNMAPPED,
        "has no rules that together fill the columns that the query joins and selects");
  }

  private Exclusion createExclusion(Exclusion.Reason reason, String predicate) {
    return new Exclusion(
        reason, edge.mapping(), "mapping '" + edge.mapping() + "' " + predicate, List.of());
  }

  private static @Nullable String findUnfilledPart(Conjunction part, Transition transition) {
    for (Atom atom : part.getAtomArray()) {
      Table table = transition.getTargetLayout().tables().get(atom.getTableIndex());
      List<CompiledRule> rules = List.of(transition.getRules().findRules(atom));
      if (rules.isEmpty() && !table.isCodeTable()) {
        return "the table " + table.name();
      }
      for (int column = 0; column < table.columns().size() && !table.isCodeTable(); column++) {
        int index = column;
        if (Goals.findDomain(part, atom.getVariable(column)) != null
            && rules.stream().allMatch(rule -> rule.heads()[index] == null)) {
          return "the column " + table.name() + "." + table.columns().get(column).name();
        }
      }
    }
    return null;
  }
}
