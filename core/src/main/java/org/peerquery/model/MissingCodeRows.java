package org.peerquery.model;

import java.util.Map;
import java.util.Set;

/**
 * The code tables from which {@link WithdrawnCodeRows} has removed rows.
 *
 * @param tablesByPeer the indexes of those tables in each layout
 * @param isUnconfirmed whether their members have only failed to confirm the rows
 */
public record MissingCodeRows(Map<String, Set<Integer>> tablesByPeer, boolean isUnconfirmed) {
  public static final MissingCodeRows NONE = new MissingCodeRows(Map.of(), false);

  public MissingCodeRows {
    tablesByPeer = Map.copyOf(tablesByPeer);
  }

  /**
   * Throws if {@code query} joins one of those tables of its {@code asker}. Any member could lose
   * rows in that join, and the plan would not show which.
   */
  public void checkQuery(MappingGraph graph, String asker, Query query) {
    Set<Integer> tables = tablesByPeer.getOrDefault(asker, Set.of());
    for (Select branch : query.branches()) {
      for (Select.From from : branch.from()) {
        if (tables.contains(from.tableIndex()) && (isUnconfirmed || branch.from().size() > 1)) {
          String table = graph.getLayout(asker).tables().get(from.tableIndex()).name();
          throw isUnconfirmed
              ? new PeerQueryException(
                  ErrorCode.VERSION_UNCONFIRMED,
                  "peer '%s' has not confirmed the rows of its code table '%s'; start a majority of the voters, or after 'peerquery peer recover' publish again"
                      .formatted(asker, table))
              : new PeerQueryException(
                  ErrorCode.PRECONDITION_FAILED,
                  "peer '%s' has withdrawn rows of its code table '%s' since version %d; name a later version"
                      .formatted(asker, table, graph.version()));
        }
      }
    }
  }
}
