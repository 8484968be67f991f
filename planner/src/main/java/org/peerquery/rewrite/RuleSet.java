package org.peerquery.rewrite;

import java.util.function.IntFunction;
import org.peerquery.model.Layout;

/**
 * The rules through which a goal unfolds.
 *
 * @param sourceLayout the layout that the rules read
 * @param singlePath whether all atoms of a result match on one path, unlike in a query or under
 *     network scope
 * @param merging for the identity rules of a layout, the atoms to merge
 */
record RuleSet(
    IntFunction<CompiledRule[]> rulesByTable,
    Layout sourceLayout,
    boolean singlePath,
    RowMerging merging) {}
