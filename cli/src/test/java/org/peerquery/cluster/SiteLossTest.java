package org.peerquery.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerquery.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.cli.CommandResult;
import org.peerquery.proto.WitnessProto;
import org.peerquery.reference.CaseFile;
import org.peerquery.registry.state.RecordFile;

/** Kills two of five voters, and ever more of the ten other members, for good. */
class SiteLossTest {
  @Test
  void runningMajorityGoesOnUnaidedAndThenByOneCommand(@TempDir Path directory) throws Exception {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    for (char name = 'a'; name < 'a' + 15; name++) {
      peers.put(
          String.valueOf(name),
          new CaseFile.Peer(
              "CREATE TABLE item (title TEXT); INSERT INTO item VALUES ('" + name + "');",
              "tables: [item]\n"));
    }
    try (TestCluster cluster =
        TestCluster.startCluster(
            new CaseFile("site", null, peers, new TreeMap<>(), List.of())
                .writeNetwork(directory.resolve("network")),
            directory.resolve("state"),
            new RoleCounts(5, 0, 0))) {
      List<ClusterFile.Peer> voters =
          ClusterFile.readFile(cluster.getStateDirectory()).peers().stream()
              .filter(ClusterFile.Peer::voter)
              .toList();
      for (ClusterFile.Peer voter : voters) {
        waitUntil(voter.name() + " has a reserve", () -> readGroup(voter).getReservesCount() == 1);
      }
      String target = voters.get(0).name();
      String source = voters.get(1).name();
      List<String> witnesses = readGroup(voters.get(0)).getWitnessesList();
      killPeers(cluster, List.of(voters.get(3).name(), voters.get(4).name()));
      killPeers(cluster, witnesses.subList(0, 4));
      String sql = "INSERT INTO %s.item SELECT title FROM %s.item".formatted(target, source);
      long version = cluster.getClient(target).putMapping("link", sql).path("version").asLong();

      killPeers(cluster, witnesses.subList(4, 9));
      assertThatThrownBy(() -> cluster.getClient(target).deleteMapping("link"))
          .hasMessageContaining("peerquery peer resume");
      CommandResult result =
          CommandResult.runCommand(
              "peer",
              "resume",
              "--url",
              voters.get(2).url(),
              "--token",
              voters.get(2).adminToken());
      assertThat(result.out()).as(result.err()).startsWith("resumed the voters");
      cluster.getClient(target).putMapping("link", sql + " WHERE title <> ''");
      assertThat(
              cluster
                  .getClient(target)
                  .requestText("GET", "/v1/mappings/link?version=" + version, ""))
          .isEqualTo(sql);
      assertThat(cluster.runQuery(target, "SELECT title FROM item", List.of()).path("rows"))
          .hasSize(2);
    }
  }

  private static void killPeers(TestCluster cluster, List<String> names) throws Exception {
    for (String name : names) {
      cluster.killPeer(name);
    }
  }

  private static WitnessProto.WitnessGroup readGroup(ClusterFile.Peer voter) throws IOException {
    List<byte[]> records = RecordFile.readRecords(Path.of(voter.stateDir(), "registry/witnesses"));
    return records.isEmpty()
        ? WitnessProto.WitnessGroup.getDefaultInstance()
        : WitnessProto.Mark.parseFrom(
                WitnessProto.SignedMark.parseFrom(records.getFirst()).getMark())
            .getGroups(0);
  }
}
