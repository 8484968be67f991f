package org.peerquery.bench;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.peerquery.model.Row;

/**
 * An answer as the checker needs it. Peers are indexes into the {@link Topology}.
 *
 * @param unreached the reason for each unreached peer
 * @param listingCounts for each peer, how often covered, unreached and excluded name it
 */
record ReceivedAnswer(
    String queryId,
    String status,
    long version,
    long dataVersion,
    List<String> columns,
    List<Row> rows,
    List<BitSet> sources,
    BitSet covered,
    Map<Integer, String> unreached,
    List<Integer> listingCounts) {
  /** Returns whether {@code peer} is covered or unreached. */
  boolean isListed(int peer) {
    return covered.get(peer) || unreached.containsKey(peer);
  }
}
