package org.peerquery.registry.voter;

import io.microraft.model.message.AppendEntriesSuccessResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerquery.registry.protocol.Configuration;

/**
 * Makes a leader commit only what a majority has stored. MicroRaft commits with half of an even
 * number of voters, so a query could see a version that the loss of two disks erases. The filter
 * withholds a follower's acknowledgement until a majority has reached its index. Confined to the
 * Raft node's thread.
 */
final class MajorityCommitFilter {
  private final String localName;
  private final Map<String, Long> storedIndexByVoter = new HashMap<>();
  private final Map<String, AppendEntriesSuccessResponse> withheldByVoter = new HashMap<>();
  private int term;

  MajorityCommitFilter(String localName) {
    this.localName = localName;
  }

  /** Takes a {@code response} in the leader's current term, and returns those to deliver now. */
  List<AppendEntriesSuccessResponse> addResponse(
      String sender,
      AppendEntriesSuccessResponse response,
      Configuration configuration,
      long commitIndex) {
    if (response.getTerm() != term) {
      term = response.getTerm();
      storedIndexByVoter.clear();
      withheldByVoter.clear();
    }
    storedIndexByVoter.merge(sender, response.getLastLogIndex(), Math::max);
    withheldByVoter.put(sender, response);
    List<AppendEntriesSuccessResponse> deliverable = new ArrayList<>();
    for (Map.Entry<String, AppendEntriesSuccessResponse> entry :
        Map.copyOf(withheldByVoter).entrySet()) {
      long index = entry.getValue().getLastLogIndex();
      if (configuration.voters().size() % 2 == 1
          || !configuration.voters().contains(entry.getKey())
          || index <= commitIndex
          || configuration.isMajorityIn(listHolders(index))) {
        deliverable.add(entry.getValue());
        withheldByVoter.remove(entry.getKey());
      }
    }
    return deliverable;
  }

  /** The leader's own flush is queued on its thread before any response to the same entry. */
  private List<String> listHolders(long index) {
    List<String> holders = new ArrayList<>(List.of(localName));
    storedIndexByVoter.forEach(
        (voter, storedIndex) -> {
          if (storedIndex >= index) {
            holders.add(voter);
          }
        });
    return holders;
  }
}
