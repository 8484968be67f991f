package org.peerquery.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.conformance.LocalNetwork;
import org.peerquery.execute.Answer;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.UnreachedReason;
import org.peerquery.reference.CaseFile;

/**
 * Each round of the cycle between a and b doubles the self-joins of a goal, so no finite plan is
 * complete.
 */
final class GrowingCycleTest {
  @TempDir Path directory;

  @Test
  void answerHasRowsOfEveryPeerAndReportsTheRewritingLimit() {
    CaseFile caseFile =
        new CaseFile(
            "growing",
            null,
            new TreeMap<>(Map.of("a", createPeer("a"), "b", createPeer("b"), "c", createPeer("c"))),
            new TreeMap<>(
                Map.of(
                    "a_to_b",
                        "INSERT INTO b.edge (x, y) SELECT l.x, r.y FROM a.edge l JOIN a.edge r ON r.x = l.y",
                    "b_to_a", "INSERT INTO a.edge (x, y) SELECT x, y FROM b.edge",
                    "c_to_b", "INSERT INTO b.edge (x, y) SELECT x, y FROM c.edge")),
            List.of());
    try (LocalNetwork network = new LocalNetwork(caseFile.writeNetwork(directory))) {
      Answer answer =
          network.executeQuery(
              "a",
              network.parseQuery("a", "SELECT x, y FROM edge", List.of()),
              Map.of(),
              ExecutionLimits.DEFAULT);
      assertThat(answer.rows().stream().map(row -> row.get(0) + "-" + row.get(1)))
          .containsExactlyInAnyOrder(
              "a1-a2", "a2-a3", "a1-a3", "b1-b2", "b2-b3", "b1-b3", "c1-c2", "c2-c3", "c1-c3");
      assertThat(answer.unreached()).containsOnlyKeys("a", "b", "c");
      assertThat(answer.unreached().values()).containsOnly(UnreachedReason.REWRITING_LIMIT);
    }
  }

  private static CaseFile.Peer createPeer(String name) {
    return new CaseFile.Peer(
        "CREATE TABLE edge (x TEXT, y TEXT); INSERT INTO edge VALUES ('?1', '?2'), ('?2', '?3');"
            .replace("?", name),
        "tables: all\n");
  }
}
