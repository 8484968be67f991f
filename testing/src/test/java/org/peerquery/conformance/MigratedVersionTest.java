package org.peerquery.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.peerquery.execute.ExecutionLimits;
import org.peerquery.model.Layout;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;
import org.peerquery.model.Table;
import org.peerquery.model.UnreachedReason;
import org.peerquery.reference.CaseFile;

/** Queries a version that 0.1.0 saved, whose layouts name no primary keys. */
final class MigratedVersionTest {
  @TempDir Path directory;

  @Test
  void memberWithoutAKeyIsRead() {
    assertThat(findUnreachedPeers("CREATE TABLE letter (shelfmark TEXT, title TEXT);")).isEmpty();
  }

  @Test
  @ExpectedToFail("the layout of that version lacks the key, and so has another fingerprint")
  void memberWithANaturalKeyIsRead() {
    assertThat(findUnreachedPeers("CREATE TABLE letter (shelfmark TEXT PRIMARY KEY, title TEXT);"))
        .isEmpty();
  }

  private Map<String, UnreachedReason> findUnreachedPeers(String sql) {
    Map<String, CaseFile.Peer> peers = Map.of("a", new CaseFile.Peer(sql, "tables: all\n"));
    CaseFile file =
        new CaseFile("migrated", null, new TreeMap<>(peers), new TreeMap<>(), List.of());
    try (LocalNetwork network = new LocalNetwork(file.writeNetwork(directory))) {
      Table table = network.getGraph().getLayout("a").tables().getFirst();
      Layout migrated = new Layout(List.of(new Table(table.name(), table.columns())));
      network.setGraph(
          new MappingGraph(
              1, new TreeMap<>(Map.of("a", migrated)), new TreeMap<>(), new TreeMap<>()));
      Query query = network.parseQuery("a", "SELECT title FROM letter", List.of());
      return network.executeQuery("a", query, Map.of(), ExecutionLimits.DEFAULT).unreached();
    }
  }
}
