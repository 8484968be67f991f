package org.peerquery.reference;

import java.util.List;
import org.peerquery.model.Row;

/**
 * The answer that defines a query's result.
 *
 * @param rows sorted by {@code ORDER BY} and then by all columns, after {@code LIMIT} and {@code
 *     OFFSET}
 * @param unlimitedRows the same before {@code LIMIT} and {@code OFFSET}
 * @param isFinal false if the chase stopped at a limit: the rows are then true, but more may follow
 */
public record ReferenceAnswer(
    List<String> columns, List<Row> rows, List<Row> unlimitedRows, boolean isFinal) {}
