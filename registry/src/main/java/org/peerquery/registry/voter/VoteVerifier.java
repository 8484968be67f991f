package org.peerquery.registry.voter;

import io.microraft.model.message.VoteResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.transport.Transport;

/**
 * Withholds granted votes from a candidate until a majority is known to have held them at the same
 * time. Confined to the Raft node's thread.
 *
 * <p>A voter can grant a vote, lose its disk, and recover from a majority that has not seen that
 * term. It is then free to vote again, or to acknowledge entries of an earlier term. So once a
 * majority has voted, the candidate asks each of them for its stored vote. Recovery overwrites the
 * vote, and a candidate requests it once a term, so a voter that still has it has held it since.
 * The whole majority was thus in the term when the check began, and every later recovery hears of
 * that term.
 */
final class VoteVerifier {
  private final Transport transport;
  private final Executor nodeThread;
  private final Supplier<Configuration> configurations;
  private final Consumer<VoteResponse> voteConsumer;
  private final Map<String, VoteResponse> votesByVoter = new HashMap<>();

  VoteVerifier(
      Transport transport,
      Executor nodeThread,
      Supplier<Configuration> configurations,
      Consumer<VoteResponse> voteConsumer) {
    this.transport = transport;
    this.nodeThread = nodeThread;
    this.configurations = configurations;
    this.voteConsumer = voteConsumer;
  }

  /** Takes a vote that {@code voter} granted in the candidate's current term. */
  void addVote(String voter, VoteResponse vote) {
    votesByVoter.values().removeIf(earlier -> earlier.getTerm() != vote.getTerm());
    votesByVoter.put(voter, vote);
    if (!isMajorityWithCandidate(votesByVoter.keySet())) {
      return;
    }
    // Replies to different checks are not combined, since they vouch for different times.
    Map<String, VoteResponse> verifiedVotes = new HashMap<>();
    votesByVoter.forEach((name, granted) -> verifyVote(name, granted, verifiedVotes));
  }

  private void verifyVote(
      String voter, VoteResponse vote, Map<String, VoteResponse> verifiedVotes) {
    var _ =
        ReplicaStatus.fetchStatus(transport, voter)
            .thenAcceptAsync(
                status -> {
                  if (status.holdsVote(vote.getTerm(), transport.getLocalName())) {
                    verifiedVotes.put(voter, vote);
                    if (isMajorityWithCandidate(verifiedVotes.keySet())) {
                      verifiedVotes.values().forEach(voteConsumer);
                    }
                  }
                },
                nodeThread);
  }

  private boolean isMajorityWithCandidate(Set<String> voters) {
    Set<String> names = new HashSet<>(voters);
    names.add(transport.getLocalName());
    return configurations.get().isMajorityIn(names);
  }
}
