package org.peerquery.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.peerquery.cluster.ClusterFile;
import org.peerquery.registry.RoleTargets;

/**
 * Replaces voters, and grants and revokes the other roles, while the other faults run.
 *
 * <p>It is off by default, because it changes which peers those faults hit, and so the fault
 * sequence of each seed. Turn it on to test the membership code; see journal/history-checker.md.
 */
final class RoleChanger {
  static final String VOTER = "voter";

  private static final int MAX_HOLDER_COUNT = 3;

  private final RecordingClient client;

  RoleChanger(RecordingClient client) {
    this.client = client;
  }

  void changeRole(Random random) {
    String role = Recorder.pickElement(List.of(VOTER, VOTER, "relay", "coordinator"), random);
    List<String> voters = client.listRoleHolders(VOTER);
    if (voters.isEmpty()) {
      return;
    }
    ClusterFile.Peer author = client.cluster.getPeer(Recorder.pickElement(voters, random));
    if (!role.equals(VOTER)) {
      toggleRole(author, role, random);
    } else if (client.listLocalPeers().contains(client.cluster.peers().getFirst())) {
      // Recorders do not coordinate, and several of them could together remove too many voters.
      replaceVoter(author, voters, random);
    }
  }

  private void toggleRole(ClusterFile.Peer author, String role, Random random) {
    List<String> holders = client.listRoleHolders(role);
    List<String> others = listOtherPeers(holders);
    boolean grants = !others.isEmpty() && holders.size() <= random.nextInt(MAX_HOLDER_COUNT);
    setRole(author, Recorder.pickElement(grants ? others : holders, random), role, grants);
  }

  /** Also completes a replacement that a fault has interrupted. */
  private void replaceVoter(ClusterFile.Peer author, List<String> voters, Random random) {
    List<String> nextVoters = new ArrayList<>(voters);
    List<String> others = listOtherPeers(voters);
    if (voters.size() <= RoleTargets.VOTER_COUNT && !others.isEmpty()) {
      nextVoters.add(Recorder.pickElement(others, random));
    }
    String oldVoter = Recorder.pickElement(voters, random);
    boolean revokes = nextVoters.size() > RoleTargets.VOTER_COUNT;
    if (revokes) {
      nextVoters.remove(oldVoter);
    }
    // A member has the role before it votes. Only an acknowledged grant shows that it does.
    for (String voter : nextVoters) {
      if (!setRole(author, voter, VOTER, true)) {
        return;
      }
    }
    if (revokes) {
      setRole(author, oldVoter, VOTER, false);
    }
  }

  private List<String> listOtherPeers(List<String> excludedNames) {
    return client.cluster.peers().stream()
        .map(ClusterFile.Peer::name)
        .filter(name -> !excludedNames.contains(name))
        .toList();
  }

  private boolean setRole(ClusterFile.Peer author, String peer, String role, boolean granted) {
    Response response =
        client.history.recordOperation(
            new Request.SetRole(peer, role, granted),
            () ->
                client.sendChange(
                    author,
                    granted ? "PUT" : "DELETE",
                    "/v1/peers/" + peer + "/roles/" + role,
                    ""));
    return response.status() == 200;
  }
}
