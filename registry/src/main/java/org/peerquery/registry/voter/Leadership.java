package org.peerquery.registry.voter;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftNode;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Versions;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.protocol.NodeStatus;
import org.peerquery.registry.protocol.QuorumReader;
import org.peerquery.registry.protocol.Tasks;
import org.peerquery.registry.state.Delta;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Member;

/**
 * What the leader of one term can do. Methods block, and throw a {@link PeerQueryException} if the
 * term ends or no majority answers.
 *
 * <p>A change of the Raft group takes several log entries. Each call makes the next one from what
 * the log shows, so the request's retries complete the change under any leader.
 */
final class Leadership {
  private static final long MAJORITY_TIMEOUT_MILLIS = 5_000;
  private static final long STATUS_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_VOTER_COUNT = 9;

  private final Replica replica;
  private final RaftNode node;
  private final int term;
  private final AppliedState applied;
  private final QuorumReader quorumReader;

  Leadership(Replica replica, int term, AppliedState applied, QuorumReader quorumReader) {
    this.replica = replica;
    this.node = replica.getNode();
    this.term = term;
    this.applied = applied;
    this.quorumReader = quorumReader;
  }

  /**
   * Returns once a majority has applied {@code delta}. The wait for the commit has no timeout, so
   * no later request is validated while this one is undecided. It ends when the node steps down.
   */
  void saveDelta(Delta delta) {
    if (replica.getTerm() != term) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE, "term " + term + " ended during validation");
    }
    if (!Tasks.awaitResult(node.<Boolean>replicate(delta)).getResult()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "the registry moved past version " + delta.baseVersion() + " during validation");
    }
    // In a later term, a voter may have applied another leader's entry under the same version.
    RegistryState state = applied.getState();
    awaitMajority(
        status ->
            status.term() <= term
                || (status.versionHash().isPresent()
                    && status.versionHash().equals(state.findVersionHash(status.version()))));
  }

  /** Returns once a majority has applied this node's state and knows no later term. */
  void confirmState() {
    awaitMajority(status -> status.term() <= term);
  }

  int getTerm() {
    return term;
  }

  String getLeaderName() {
    return replica.getEndpoint().name();
  }

  boolean isInGroup(String peer) {
    return Endpoint.findByName(node.getEffectiveMembers().getMembers(), peer) != null;
  }

  /** Returns why {@code peer} cannot become a voter now, or null if it can. */
  @Nullable String findAdditionProblem(String peer) {
    if (isInGroup(peer)) {
      return null;
    }
    RaftGroupMembers members = node.getCommittedMembers();
    List<String> learners = new ArrayList<>(Endpoint.listNames(members.getMembers()));
    learners.removeAll(Endpoint.listNames(members.getVotingMembers()));
    if (learners.size() >= RaftGroupMembers.MAX_LEARNER_COUNT) {
      return "peers " + learners + " are still becoming voters; grant or revoke their role again";
    }
    if (members.getMembers().size() >= MAX_VOTER_COUNT) {
      return "the registry has " + MAX_VOTER_COUNT + " voters, which is the limit";
    }
    return readStatuses(List.of(peer)).isEmpty()
        ? "peer '" + peer + "' does not answer; start it first"
        : null;
  }

  /**
   * Adds {@code peer} as a learner, or promotes it once it has caught up. Returns whether it votes.
   */
  boolean advanceAddition(String peer) {
    confirmState();
    RaftGroupMembers members = node.getCommittedMembers();
    Endpoint endpoint = Endpoint.findByName(members.getMembers(), peer);
    if (endpoint == null) {
      changeGroup(new Endpoint(peer, members.getLogIndex() + 1), MembershipChangeMode.ADD_LEARNER);
      return false;
    }
    if (!members.getVotingMembers().contains(endpoint)) {
      if (listCaughtUpVoters(List.of(peer)).isEmpty()) {
        return false;
      }
      changeGroup(endpoint, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
    }
    return true;
  }

  /**
   * Returns why no running majority would remain without the voters whose last gateway is {@code
   * peer}, or null if one would, or if there is no such voter.
   */
  @Nullable String findGatewayRemovalProblem(String peer) {
    Directory directory = applied.getState().getDirectory();
    List<Member> remainingVoters =
        directory.listVoters().stream().filter(voter -> !voter.name().equals(peer)).toList();
    List<String> reachableVoters =
        remainingVoters.stream()
            .filter(voter -> !AddressValidator.isLastGateway(directory, peer, voter))
            .map(Member::name)
            .toList();
    if (reachableVoters.size() == remainingVoters.size()) {
      return null;
    }
    List<String> liveVoters =
        readStatuses(reachableVoters).entrySet().stream()
            .filter(entry -> entry.getValue().canConfirm())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    List<String> names = remainingVoters.stream().map(Member::name).toList();
    return new Configuration(0, names).isMajorityIn(liveVoters)
        ? null
        : "peer '%s' is the last gateway of a voter, and without it only %s of the voters %s would be up; first start the stopped voters, or give that voter another gateway"
            .formatted(peer, liveVoters, names);
  }

  /** Removes {@code peer} from the group, and returns false if a new leader has to do that. */
  boolean advanceRemoval(String peer) {
    confirmState();
    RaftGroupMembers members = node.getCommittedMembers();
    Endpoint endpoint = Endpoint.findByName(members.getMembers(), peer);
    if (endpoint == null) {
      return true;
    }
    List<String> remainingVoters =
        Endpoint.listNames(members.getVotingMembers()).stream()
            .filter(voter -> !voter.equals(peer))
            .toList();
    List<String> liveVoters = listCaughtUpVoters(remainingVoters);
    if (!new Configuration(0, remainingVoters).isMajorityIn(liveVoters)) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "without '"
              + peer
              + "', only "
              + liveVoters
              + " of the voters "
              + remainingVoters
              + " would be up; remove the stopped voters first");
    }
    if (endpoint.equals(replica.getEndpoint())) {
      transferTo(liveVoters.getFirst());
      return false;
    }
    changeGroup(endpoint, MembershipChangeMode.REMOVE_MEMBER);
    return true;
  }

  Configuration getConfiguration() {
    return Replica.convertMembers(node.getEffectiveMembers());
  }

  void transferTo(String voter) {
    Tasks.awaitResult(
        node.transferLeadership(
            Objects.requireNonNull(
                Endpoint.findByName(node.getCommittedMembers().getMembers(), voter))));
  }

  private void changeGroup(Endpoint endpoint, MembershipChangeMode mode) {
    Tasks.awaitResult(
        node.changeMembership(endpoint, mode, node.getCommittedMembers().getLogIndex()));
    awaitMajority(status -> true);
  }

  private void awaitMajority(Predicate<NodeStatus> condition) {
    Tasks.awaitResult(
        quorumReader.readMajority(
            createCaughtUpCondition().and(condition), MAJORITY_TIMEOUT_MILLIS));
  }

  private Predicate<NodeStatus> createCaughtUpCondition() {
    Versions versions = applied.getState().getVersions();
    long configurationIndex = node.getCommittedMembers().getLogIndex();
    return status ->
        status.canConfirm()
            && !versions.isNewerThan(status.getVersions())
            && status.configuration().logIndex() >= configurationIndex;
  }

  private List<String> listCaughtUpVoters(List<String> peers) {
    Predicate<NodeStatus> caughtUp = createCaughtUpCondition();
    return readStatuses(peers).entrySet().stream()
        .filter(entry -> caughtUp.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<String, NodeStatus> readStatuses(List<String> peers) {
    return Tasks.collectReplies(
        peers, peer -> quorumReader.readStatus(peer, Deadline.afterMillis(STATUS_TIMEOUT_MILLIS)));
  }
}
