package org.peerquery.rewrite.search;

import java.util.List;
import org.peerquery.rewrite.factor.FactoredGoal;

/**
 * A cycle on which rewriting does not close.
 *
 * @param rewriting the first goal that came back around it
 * @param mappings the cycle, against the direction of its mappings
 * @param rounds a goal at the node of {@code rewriting} after each round, from none on
 */
public record Recursion(Rewriting rewriting, List<String> mappings, List<FactoredGoal> rounds) {}
