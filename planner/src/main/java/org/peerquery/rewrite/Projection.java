package org.peerquery.rewrite;

import java.util.List;
import org.peerquery.logic.Selection;

/**
 * Keeps the rows of a goal that pass {@code filters}, and shows their {@code columns} in order.
 *
 * <p>A filter rejects NULL, so a row that subsumes another passes whenever the other does.
 * Projecting each rewriting of a goal therefore rewrites the goal's projection.
 */
record Projection(List<Integer> columns, List<Selection.Filter> filters) {}
