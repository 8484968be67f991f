package org.peerquery.execute;

import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import org.peerquery.logic.PeerSubquery;
import org.peerquery.model.MappingPath;
import org.peerquery.model.Row;
import org.peerquery.model.UnreachedReason;

/**
 * The rows of a query and the peers that they cover.
 *
 * @param rows in the order of the query, if it has {@code ORDER BY}, {@code LIMIT} or {@code
 *     OFFSET}
 * @param sources for each row, the sorted names of the peers whose stored rows derive it
 * @param paths gives for a subquery of the plan the paths that derive its rows
 * @param isTruncated whether {@code LIMIT} has cut off rows that follow these
 * @param coverage the peers that the plan involves
 * @param unreached the peers of {@code coverage} whose rows may be missing
 * @param warnings those that depend on the rows; the plan has the others
 * @param hasAssembledSubquery whether a member was sent its subquery, which is the slower path
 */
public record Answer(
    List<Row> rows,
    List<List<String>> sources,
    Function<PeerSubquery, List<MappingPath>> paths,
    boolean isTruncated,
    Coverage coverage,
    SortedMap<String, UnreachedReason> unreached,
    List<String> warnings,
    boolean hasAssembledSubquery) {
  public boolean isComplete() {
    return unreached.isEmpty();
  }

  /** Returns the sorted names of the peers whose rows are all accounted for. */
  public List<String> listCoveredPeers() {
    return coverage.getPeers().stream().filter(peer -> !unreached.containsKey(peer)).toList();
  }
}
