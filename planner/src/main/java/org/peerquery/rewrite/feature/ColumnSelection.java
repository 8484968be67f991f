package org.peerquery.rewrite.feature;

import java.util.BitSet;
import java.util.List;

/**
 * How a root goal follows from a wider one: it has some of that one's columns, and only the rows
 * with a value in each of its strict columns.
 *
 * @param wideColumns for each column, the one of the wide goal; no two are equal
 * @param strictColumns must include those that are strict in the wide goal
 */
public record ColumnSelection(
    List<Integer> wideColumns,
    BitSet strictColumns,
    int wideColumnCount,
    BitSet wideStrictColumns) {}
