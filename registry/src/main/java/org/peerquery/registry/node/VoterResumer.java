package org.peerquery.registry.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.Protocol;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.transport.Transport;

/** Carries out {@code peer resume} at all running voters. See journal/site-loss.md. */
record VoterResumer(Transport transport, MemberDirectory directory) {
  private static final long STATUS_TIMEOUT_MILLIS = 2_000;

  /** Blocks, and returns the voters that run with their new witnesses, which are a majority. */
  List<String> resumeVoters(Deadline deadline) {
    checkVoter(directory, transport.getLocalName());
    Configuration voters = new Configuration(0, directory.listVoterNames());
    Set<String> runningVoters =
        Tasks.collectReplies(
                voters.voters(),
                voter ->
                    transport.sendRequest(
                        voter,
                        Protocol.REPLICA_STATUS,
                        Protocol.encodeEmptyRequest(),
                        Deadline.afterMillis(STATUS_TIMEOUT_MILLIS)))
            .keySet();
    if (!voters.isMajorityIn(runningVoters)) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "only %s of the voters %s answer, which is no majority; start more, or see 'peerquery peer recover --help'"
              .formatted(runningVoters, voters.voters()));
    }
    Map<String, CompletableFuture<byte[]>> replies = new TreeMap<>();
    for (String voter : runningVoters) {
      replies.put(
          voter,
          transport.sendRequest(voter, Protocol.RESUME, Protocol.encodeEmptyRequest(), deadline));
    }
    List<String> resumedVoters = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    replies.forEach(
        (voter, reply) -> {
          try {
            Tasks.awaitResult(reply);
            resumedVoters.add(voter);
          } catch (PeerQueryException e) {
            problems.add("Voter '" + voter + "': " + e.getMessage());
          }
        });
    if (!voters.isMajorityIn(resumedVoters)) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "no majority of the voters has resumed. " + String.join(". ", problems));
    }
    return resumedVoters;
  }

  static void checkVoter(MemberDirectory directory, String peer) {
    if (!directory.listVoterNames().contains(peer)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer '%s' is not a voter, so it cannot resume the registry; send the request to one of %s"
              .formatted(peer, directory.listVoterNames()));
    }
  }
}
