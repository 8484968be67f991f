package org.peerquery.registry.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;

class GraphFollowerTest {
  @Test
  void newVersionWaitsForOneEarlierVersionAtMost() {
    List<RegistryState> states = new ArrayList<>(List.of(RegistryState.EMPTY));
    for (int version = 1; version <= 6; version++) {
      states.add(
          states
              .getLast()
              .appendVersion(
                  "a",
                  0,
                  version,
                  List.of(
                      new Change.LayoutChange(
                          "a", RegistryNetwork.createLayout("column" + version)))));
    }
    List<Long> compiledVersions = new CopyOnWriteArrayList<>();
    try (GraphFollower follower = new GraphFollower(null)) {
      List<CompletableFuture<?>> requests = new ArrayList<>();
      requests.add(
          follower.requestGraph(6).thenAccept(graph -> compiledVersions.add(graph.version())));
      for (int version = 1; version <= 4; version++) {
        requests.add(
            follower
                .requestGraph(version)
                .thenAccept(
                    graph -> {
                      compiledVersions.add(graph.version());
                      follower.offerState(states.get(6));
                    }));
      }
      follower.offerState(states.get(5));
      follower.startFollowing();
      requests.forEach(CompletableFuture::join);
    }
    assertThat(compiledVersions).element(1).isEqualTo(6L);
  }
}
