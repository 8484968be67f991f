package org.peerquery.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NetworkViewTest {
  @Test
  void successorIsUnreachableUntilTheDirectoryListsIt() {
    Layout layout = new Layout(List.of());
    MappingGraph graph =
        new MappingGraph(
            9,
            new TreeMap<>(Map.of("bonn", layout, "gotha", layout)),
            new TreeMap<>(),
            new TreeMap<>());
    NetworkView view =
        NetworkView.createView(graph, Manifests.EMPTY)
            .withDepartures(Map.of("gotha", 5L, "ulm", 6L));
    Map<String, UnreachedReason> expected = Map.of("gotha", UnreachedReason.UNREACHABLE);
    assertThat(view.omitUnlistedSuccessors(4, _ -> true).unreadablePeers()).isEqualTo(expected);
    assertThat(view.omitUnlistedSuccessors(5, _ -> false).unreadablePeers()).isEqualTo(expected);
    assertThat(view.omitUnlistedSuccessors(8, "gotha"::equals)).isSameAs(view);
  }
}
